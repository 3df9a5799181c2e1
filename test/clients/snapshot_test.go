package clients

import (
	"database/sql"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

// balanceCount is above the limit of the reads that a query validates.
const balanceCount = 30_000

// startLedger returns a cluster whose balances, of one split seller, add up to zero.
func startLedger(t *testing.T, paddingBytes int) (*clustertest.Cluster, *sql.DB) {
	c := clustertest.Start(t, cluster.Options{ControllerCount: 1})
	db := c.OpenDatabase(0, "bank")
	c.Execute(db, `CREATE TABLE balances (seller_id INT, id INT, amount BIGINT NOT NULL, padding TEXT, PRIMARY KEY (seller_id, id),
		INDEX by_amount (seller_id, amount)) PARTITION BY KEY (seller_id, id) PARTITIONS 2`,
		"ALTER TABLE balances SPLIT INTO PARTITIONS 4 BY HOT VALUE (1)",
		"CREATE TABLE reserves (id INT PRIMARY KEY, amount BIGINT NOT NULL) PARTITION BY KEY (id) PARTITIONS 2",
		"INSERT INTO reserves VALUES (0, 0)")
	for first := 0; first < balanceCount; first += 1000 {
		var rows []string
		for id := first; id < first+1000; id++ {
			rows = append(rows, fmt.Sprintf("(1, %d, 0, REPEAT('x', %d))", id, paddingBytes))
		}
		c.Execute(db, "INSERT INTO balances VALUES "+strings.Join(rows, ","))
	}
	return c, db
}

// repeatTransactions commits the statements that build returns, from several clients, until stop.
func repeatTransactions(t *testing.T, db *sql.DB, build func(number int) []string) (commitCount *atomic.Int64, stop func()) {
	var workers sync.WaitGroup
	var isStopped atomic.Bool
	var nextNumber atomic.Int64
	commitCount = &atomic.Int64{}
	commit := func() error {
		transaction, err := db.Begin()
		if err != nil {
			return err
		}
		defer transaction.Rollback() //nolint:errcheck // It fails after a commit.
		for _, statement := range build(int(nextNumber.Add(1))) {
			if _, err := transaction.Exec(statement); err != nil {
				return err
			}
		}
		return transaction.Commit()
	}
	for range 4 {
		workers.Go(func() {
			for !isStopped.Load() {
				if err := commit(); err == nil {
					commitCount.Add(1)
				} else if checkErrorCode(err, sqlerror.Retryable) != nil && checkErrorCode(err, sqlerror.OutcomeUnknown) != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	stop = func() {
		isStopped.Store(true)
		workers.Wait()
	}
	t.Cleanup(stop)
	return commitCount, stop
}

func formatAddition(number, amount int) string {
	return fmt.Sprintf("UPDATE balances SET amount = amount + %d WHERE seller_id = 1 AND id = %d", amount, number*7919%balanceCount)
}

func TestLargeQueryIsASnapshot(t *testing.T) {
	_, db := startLedger(t, 0)
	requireZeroSums := func(queries map[string]int, commitCount *atomic.Int64) {
		for query, expectedRowCount := range queries {
			for queryCount, firstCount := 0, commitCount.Load(); queryCount < 3 || commitCount.Load() < firstCount+20; queryCount++ {
				text := queryText(t, db, query)
				require.Equal(t, expectedRowCount, strings.Count(text, "\n")+1, query)
				require.Zero(t, sumLines(t, text), query)
			}
		}
	}
	commitCount, stop := repeatTransactions(t, db, func(number int) []string {
		return []string{formatAddition(2*number, number), formatAddition(2*number+1, -number)}
	})
	requireZeroSums(map[string]int{
		"SELECT SUM(amount) FROM balances WHERE seller_id = 1":                           1,
		"SELECT amount FROM balances WHERE seller_id = 1":                                balanceCount,
		"SELECT amount FROM balances WHERE seller_id = 1 ORDER BY amount":                balanceCount,
		"SELECT amount + 0 FROM balances WHERE seller_id IN (1, 2) ORDER BY id DESC":     balanceCount,
		"SELECT amount FROM balances WHERE seller_id = 1 ORDER BY id DESC LIMIT 1000000": balanceCount,
	}, commitCount)
	stop()

	// The increments of the one reserve are prepared together, in a table group that the queries reach late.
	commitCount, _ = repeatTransactions(t, db, func(number int) []string {
		return []string{"UPDATE reserves SET amount = amount - 5 WHERE id = 0", formatAddition(number, 5)}
	})
	requireZeroSums(map[string]int{
		"SELECT (SELECT SUM(amount) FROM balances) + (SELECT amount FROM reserves WHERE id = 0)": 1,
		"SELECT amount FROM balances WHERE seller_id = 1 UNION ALL SELECT amount FROM reserves":  balanceCount + 1,
	}, commitCount)
}

// The result is larger than all buffers, so most pages are read after the changes.
func TestStreamedSnapshotOutlastsChangesAndAStore(t *testing.T) {
	c, db := startLedger(t, 2000)
	rows, err := db.Query("SELECT amount, padding FROM balances WHERE seller_id = 1 ORDER BY id")
	require.NoError(t, err)
	defer rows.Close()
	require.True(t, rows.Next())

	for id := balanceCount - 100; id < balanceCount; id++ {
		c.Execute(db, fmt.Sprintf("UPDATE balances SET amount = 1 WHERE seller_id = 1 AND id = %d", id))
	}
	c.Execute(db, "DELETE FROM balances WHERE seller_id = 1 AND id >= 29000 AND id < 29100",
		"ALTER TABLE balances SPLIT INTO PARTITIONS 8 BY HOT VALUE (1)", "ALTER TABLE balances ADD COLUMN note INT")
	c.Stores[0].Kill()
	clustertest.WaitUntil(t, time.Minute, func() error { return db.QueryRow("SELECT SUM(amount) FROM balances").Scan(new(int)) })

	rowCount := 1
	for ; rows.Next(); rowCount++ {
		var amount int
		require.NoError(t, rows.Scan(&amount, new(sql.RawBytes)))
		require.Zero(t, amount)
	}
	require.NoError(t, rows.Err())
	require.Equal(t, balanceCount, rowCount)
}

// All stores restart while the queries are sending rows. One transaction has changed the first and the last row before.
func TestStreamedSnapshotBesideARollingRestart(t *testing.T) {
	c, db := startLedger(t, 2000)
	startQuery := func(columns string, firstID int) *sql.Rows {
		rows, err := db.Query(fmt.Sprintf("SELECT %s, padding FROM balances WHERE seller_id = 1 AND id >= %d ORDER BY id", columns, firstID))
		require.NoError(t, err)
		t.Cleanup(func() { _ = rows.Close() })
		return rows
	}
	// readRows requires each id from firstID on once.
	readRows := func(rows *sql.Rows, firstID int) (amountSum int, err error) {
		nextID := firstID
		for ; rows.Next(); nextID++ {
			var id, amount int
			require.NoError(t, rows.Scan(&id, &amount, new(sql.RawBytes)))
			require.Equal(t, nextID, id)
			amountSum += amount
		}
		require.True(t, rows.Err() != nil || nextID == balanceCount, "the result ends before id %d", nextID)
		return amountSum, rows.Err()
	}
	withFirstRow := startQuery("id, amount", 0)
	// The first runs from a template, and the second in the engine.
	withoutFirstRow := []*sql.Rows{startQuery("id, amount", 1), startQuery("id, amount + 0", 1)}
	c.Execute(db, fmt.Sprintf("UPDATE balances SET amount = IF(id = 0, -1, 1) WHERE seller_id = 1 AND id IN (0, %d)", balanceCount-1))
	for _, node := range c.Stores {
		require.NoError(t, node.Stop())
		c.Restart(node)
	}
	for _, rows := range withoutFirstRow {
		_, err := readRows(rows, 1)
		require.NoError(t, err)
	}
	amountSum, err := readRows(withFirstRow, 0)
	require.Zero(t, amountSum)
	require.NoError(t, err)
}
