package sqlengine

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

func TestBatchedCopyIsNotRestartedAfterACommit(t *testing.T) {
	f := startFixture(t)
	c, copier, holder := f.connectToNewDatabase(t, "restart"), f.connect(t, 0, "root"), f.connect(t, 0, "root")
	c.mustRun("CREATE TABLE source (id INT PRIMARY KEY, target_id INT)")
	c.mustRun("CREATE TABLE target (id INT AUTO_INCREMENT PRIMARY KEY, source_id INT NOT NULL)")
	c.mustRun("INSERT INTO source VALUES (1, NULL), (2, NULL), (3, -3), (4, NULL), (5, -5)")
	c.mustRun("INSERT INTO target VALUES (-5, 0)")
	holder.mustRun("BEGIN")
	holder.mustRun("SELECT * FROM restart.target WHERE id = -3 FOR UPDATE")
	copier.mustRun("SET hotsplit_insert_batch_rows = 2")
	result := make(chan error, 1)
	go func() {
		_, err := copier.run("INSERT INTO restart.target (id, source_id) SELECT target_id, id FROM restart.source ORDER BY id " +
			"ON DUPLICATE KEY UPDATE source_id = DEFAULT")
		result <- err
	}()
	for len(result) == 0 && c.mustRun("SELECT COUNT(*) FROM target") != "3" {
		time.Sleep(10 * time.Millisecond)
	}
	c.mustRun("CREATE DATABASE unrelated")
	require.Empty(t, result, "the second batch has not waited for its row")
	holder.mustRun("ROLLBACK")
	err := <-result
	require.True(t, sqlerror.HasCode(err, sqlerror.NoDefault), "%v", err)
	require.ErrorContains(t, err, "the first 4 rows are committed")
	c.expect("SELECT source_id FROM target ORDER BY source_id", "0\n1\n2\n3\n4")
}

func TestBatchedCopyReadsEachMovingRowOnce(t *testing.T) {
	checkCopyOfMovingRow(t, "status, rating", map[string]string{"status IN (1, 2)": "status = 1", "status = 2": "rating = -1"})
}

func TestBatchedCopyReadsRowThatMovesBetweenJoinedValuesOnce(t *testing.T) {
	checkCopyOfMovingRow(t, "status", map[string]string{"status IN (low, high)": "status = 1"})
}

// checkCopyOfMovingRow copies the rows of each condition, while its assignment moves the last one in an index.
func checkCopyOfMovingRow(t *testing.T, indexColumns string, movesByCondition map[string]string) {
	const rowCount = 3000
	f := startFixture(t)
	c, copier, holder := f.connectToNewDatabase(t, "moving"), f.connect(t, 0, "root"), f.connect(t, 0, "root")
	c.mustRun(`CREATE TABLE source (seller_id INT, id INT, status INT, rating INT, note VARCHAR(1000), PRIMARY KEY (seller_id, id),
		KEY (seller_id, ` + indexColumns + `)) PARTITION BY KEY (seller_id)`)
	c.mustRunAll("CREATE TABLE bounds (low INT PRIMARY KEY, high INT)", "INSERT INTO bounds VALUES (1, 2)")
	c.mustRun("CREATE TABLE target (id INT PRIMARY KEY)")
	for first := 0; first < rowCount; first += 1000 {
		c.mustRun(fmt.Sprintf(`INSERT INTO source WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 999)
			SELECT 1, %[1]d + i, 2, %[1]d + i, REPEAT('x', 1000) FROM n`, first))
	}
	copier.mustRun("SET hotsplit_insert_batch_rows = 100")
	for condition, move := range movesByCondition {
		c.mustRun("UPDATE source SET status = 2, rating = id WHERE seller_id = 1")
		c.mustRun("DELETE FROM target")
		c.mustRun("INSERT INTO target VALUES (150)")
		holder.mustRun("BEGIN")
		holder.mustRun("DELETE FROM moving.target WHERE id = 150") // The second batch waits for it.
		result := make(chan error, 1)
		go func() {
			_, err := copier.run("INSERT INTO moving.target SELECT id FROM moving.bounds STRAIGHT_JOIN moving.source WHERE seller_id = 1 AND note <> '' AND " + condition)
			result <- err
		}()
		for len(result) == 0 && c.mustRun("SELECT COUNT(*) FROM target") != "101" {
			time.Sleep(10 * time.Millisecond)
		}
		c.mustRun(fmt.Sprintf("UPDATE source SET %s WHERE seller_id = 1 AND id = %d", move, rowCount-1))
		holder.mustRun("COMMIT")
		require.NoError(t, <-result)
		c.expect("SELECT COUNT(*) FROM target", fmt.Sprint(rowCount))
	}
}

func TestBatchedCopyValidatesRangeWithMovingEntries(t *testing.T) {
	const rowCount, orderID = 400, 0x61626364 // Only a bound in the index has its bytes "bcd".
	f, network := startFixture(t), &hookedNetwork{}
	c, copier := f.connectToNewDatabase(t, "validated"), f.connectToEngine(t, f.startEngineWith(t, network, time.Minute), "root")
	c.mustRunAll("CREATE TABLE orders (id INT PRIMARY KEY)", fmt.Sprintf("INSERT INTO orders VALUES (%d)", orderID), "CREATE TABLE target (id INT PRIMARY KEY)",
		`CREATE TABLE items (seller_id INT, id INT, order_id INT, rating INT, note TEXT, PRIMARY KEY (seller_id, id),
			KEY (seller_id, order_id, rating)) PARTITION BY KEY (seller_id)`)
	c.mustRun(fmt.Sprintf(`INSERT INTO items WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d)
		SELECT 1, i - 1, %d, i - 1, REPEAT('x', 8000) FROM n`, rowCount, orderID))
	copier.mustRun("SET hotsplit_insert_batch_rows = 100")
	// Before each of the first maxMoveCount reads of the index, its last entry moves to its start.
	for _, maxMoveCount := range []int{0, 2, rowCount} {
		c.mustRunAll("UPDATE items SET rating = id WHERE seller_id = 1 AND rating < 0", "DELETE FROM target")
		indexReadCount := 0
		network.replaceHooks(requestHook{isDue: func(read *protocol.ReadRequest, _ *protocol.WriteRequest) bool {
			if bytes.Contains(read.GetScan().GetSelection().GetLower(), []byte("bcd")) {
				if indexReadCount++; indexReadCount <= maxMoveCount {
					c.mustRun(fmt.Sprintf("UPDATE items SET rating = -1 WHERE seller_id = 1 AND id = %d", rowCount-indexReadCount))
				}
			}
			return false
		}})
		copier.mustRun(`INSERT INTO validated.target SELECT i.id FROM validated.orders o
			STRAIGHT_JOIN validated.items i ON i.seller_id = 1 AND i.order_id = o.id WHERE i.note <> ''`)
		network.replaceHooks()
		c.expect("SELECT COUNT(*) FROM target", fmt.Sprint(rowCount))
		require.Greater(t, indexReadCount, 1)
	}
}
