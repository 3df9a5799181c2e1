package backup_test

import (
	"context"
	"database/sql"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/tool/backup"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

const (
	accountCount   = 200
	initialBalance = 1000
)

func runCommand(t *testing.T, c *clustertest.Cluster, arguments ...string) (string, error) {
	return clustertest.RunCommand(t, append(arguments, "--controllers", strings.Join(c.ListAddresses(cluster.RoleController), ","))...)
}

// queryText returns all rows of query as text.
func queryText(t *testing.T, db *sql.DB, query string) (lines []string) {
	rows, err := db.QueryContext(t.Context(), query)
	require.NoError(t, err)
	table, err := testmysql.ScanRows(rows)
	require.NoError(t, err)
	for _, values := range table {
		lines = append(lines, fmt.Sprint(values))
	}
	return lines
}

func createBank(c *clustertest.Cluster) *sql.DB {
	db := c.OpenDatabase(0, "bank")
	var rows []string
	for id := range accountCount {
		rows = append(rows, fmt.Sprintf("(%d, %d, %d)", id%4, id, initialBalance))
	}
	c.Execute(db, "CREATE TABLEGROUP money",
		"CREATE TABLE accounts (branch INT, id INT, balance BIGINT NOT NULL, PRIMARY KEY (branch, id), KEY by_balance (branch, balance))"+
			" PARTITION BY KEY (branch, id) PARTITIONS 4 TABLEGROUP = money",
		"CREATE TABLE transfers (id BIGINT AUTO_INCREMENT PRIMARY KEY, source INT, target INT, amount INT) PARTITION BY KEY (id) PARTITIONS 3",
		"INSERT INTO accounts VALUES "+strings.Join(rows, ","))
	return db
}

// transferMoney changes two accounts and logs that in another table group.
func transferMoney(ctx context.Context, db *sql.DB, random *rand.Rand) error {
	source, target, amount := random.IntN(accountCount), random.IntN(accountCount), 1+random.IntN(100)
	transaction, err := db.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	defer func() { _ = transaction.Rollback() }()
	for _, statement := range []string{
		fmt.Sprintf("UPDATE accounts SET balance = balance - %d WHERE branch = %d AND id = %d", amount, source%4, source),
		fmt.Sprintf("UPDATE accounts SET balance = balance + %d WHERE branch = %d AND id = %d", amount, target%4, target),
		fmt.Sprintf("INSERT INTO transfers (source, target, amount) VALUES (%d, %d, %d)", source, target, amount),
	} {
		if _, err := transaction.ExecContext(ctx, statement); err != nil {
			return err
		}
	}
	return transaction.Commit()
}

// checkBank verifies that each balance equals what the logged transfers imply, and returns their number.
func checkBank(t *testing.T, db *sql.DB) (transferCount int64) {
	changes := map[int]int{}
	for _, line := range queryText(t, db, "SELECT CONCAT(source, ' ', target, ' ', amount) FROM transfers") {
		var source, target, amount int
		_, err := fmt.Sscanf(line, "[{%d %d %d", &source, &target, &amount)
		require.NoError(t, err)
		changes[source] -= amount
		changes[target] += amount
		transferCount++
	}
	var expected []string
	for id := range accountCount {
		expected = append(expected, fmt.Sprintf("[{%d true}]", initialBalance+changes[id]))
	}
	require.Equal(t, expected, queryText(t, db, "SELECT balance FROM accounts ORDER BY id"))
	return transferCount
}

func TestBackupsUnderTransfersAndSplitsAreConsistent(t *testing.T) {
	source := clustertest.Start(t, cluster.Options{ControllerCount: 1, StoreCount: 4})
	db := createBank(source)
	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	var acknowledgedCount, splitCount atomic.Int64
	for index := range uint64(8) {
		workers.Go(func() {
			for random := rand.New(rand.NewPCG(index, 0)); ctx.Err() == nil; {
				if transferMoney(ctx, db, random) == nil {
					acknowledgedCount.Add(1)
				}
			}
		})
	}
	workers.Go(func() {
		for index := 0; ctx.Err() == nil && index < 8; index++ {
			if _, err := db.ExecContext(ctx, fmt.Sprintf("ALTER TABLEGROUP money SPLIT INTO PARTITIONS %d BY HOT VALUE (%d)", 2+index/4*2, index%4)); err == nil {
				splitCount.Add(1)
			}
		}
	})
	minimumCounts := map[string]int64{}
	for range 4 {
		directory, previousCount := filepath.Join(t.TempDir(), "backup"), acknowledgedCount.Load()
		clustertest.WaitUntil(t, time.Minute, func() error {
			if acknowledgedCount.Load() < previousCount+50 || len(minimumCounts) > 1 && splitCount.Load() == 0 {
				return fmt.Errorf("%d transfers and %d splits", acknowledgedCount.Load(), splitCount.Load())
			}
			return nil
		})
		minimumCounts[directory] = acknowledgedCount.Load()
		output, err := runCommand(t, source, "backup", directory)
		require.NoError(t, err, output)
	}
	cancel()
	workers.Wait()
	source.Stop()

	target := clustertest.Start(t, cluster.Options{ControllerCount: 1, StoreCount: 3})
	for directory, minimumCount := range minimumCounts {
		output, err := runCommand(t, target, "restore", directory)
		require.NoError(t, err, output)
		restored := waitForTables(t, target)
		require.GreaterOrEqual(t, checkBank(t, restored), minimumCount, "transfers acknowledged before the backup began")
		target.Execute(restored, "DROP DATABASE bank")
	}
}

// waitForTables connects once the router has heard of the restored tables.
func waitForTables(t *testing.T, c *clustertest.Cluster) *sql.DB {
	db, err := sql.Open("mysql", c.FormatDSN(0, "bank"))
	require.NoError(t, err)
	t.Cleanup(func() { db.Close() })
	clustertest.WaitUntil(t, 30*time.Second, func() error {
		_, err := db.ExecContext(t.Context(), "SELECT 1 FROM accounts, transfers LIMIT 1")
		return err
	})
	return db
}

func TestRestoreKeepsSchemaUsersAndRows(t *testing.T) {
	source := clustertest.Start(t, cluster.Options{ControllerCount: 1, StoreCount: 3})
	db := createBank(source)
	source.Execute(db, "CREATE TABLE notes (name VARCHAR(20) PRIMARY KEY, body MEDIUMTEXT, price DECIMAL(8,2), UNIQUE KEY by_price (name, price))",
		"INSERT INTO notes VALUES ('Ä', REPEAT('x', 900000), 1.5), ('b', REPEAT('y', 900000), NULL), ('c', REPEAT('z', 900000), 2), ('d', '', 3)",
		"ALTER TABLE notes ADD COLUMN state INT NOT NULL DEFAULT 7 FIRST", "INSERT INTO notes VALUES (8, 'e', NULL, 4)",
		"INSERT INTO transfers (amount) VALUES (0), (0)", "CREATE TABLEGROUP unused",
		"CREATE USER 'auditor'@'%' IDENTIFIED BY 'secret'", "GRANT SELECT ON bank.* TO 'auditor'@'%'")
	queries := []string{"SELECT * FROM notes ORDER BY name", "SELECT * FROM transfers ORDER BY id", "SHOW CREATE TABLE notes", "SHOW GRANTS FOR 'auditor'@'%'",
		"SELECT id FROM accounts WHERE branch = 1 AND balance = 1000 ORDER BY id"}
	var expected [][]string
	for _, query := range queries {
		expected = append(expected, queryText(t, db, query))
	}

	// The writes and the lost store come after the snapshot and before the copy.
	pool := transport.NewPool(transport.TCP{})
	defer pool.Close()
	directory := t.TempDir()
	config := backup.Config{Pool: pool, Controller: controlclient.New(pool, source.ListAddresses(cluster.RoleController)), Directory: directory}
	var once sync.Once
	config.OnProgress = func(backup.Progress) {
		once.Do(func() {
			source.Execute(db, "DELETE FROM notes", "DROP TABLE accounts")
			source.Stores[0].Kill()
		})
	}
	summary, err := backup.Create(t.Context(), config)
	require.NoError(t, err)
	require.EqualValues(t, accountCount+5+2, summary.RowCount)
	_, err = backup.Create(t.Context(), config)
	require.ErrorContains(t, err, "is not empty")
	output, _ := runCommand(t, source, "restore", directory)
	require.Contains(t, output, "already has 2 tables")
	source.Stop()

	target := clustertest.Start(t, cluster.Options{ControllerCount: 1, StoreCount: 5})
	output, err = runCommand(t, target, "restore", directory)
	require.NoError(t, err, output)
	restored := waitForTables(t, target)
	clustertest.WaitUntil(t, 30*time.Second, func() error {
		_, err := restored.ExecContext(t.Context(), "SHOW GRANTS FOR 'auditor'@'%'")
		return err
	})
	for index, query := range queries {
		require.Equal(t, expected[index], queryText(t, restored, query), query)
	}
	target.Execute(restored, "INSERT INTO transfers (amount) VALUES (0), (0)", "DROP TABLEGROUP unused")

	require.NoError(t, os.Remove(filepath.Join(directory, "000000.rows")))
	output, err = clustertest.RunCommand(t, "restore", "--dry-run", directory)
	require.Error(t, err)
	require.Contains(t, output, "000000.rows")
}

// The index entries of 512 rows exceed a transaction.
func TestRestoreOfWideGlobalIndexes(t *testing.T) {
	const rowCount, indexCount = 600, 30
	options := cluster.Options{ControllerCount: 1, StoreCount: 1, ReplicationFactor: 1}
	source, target := clustertest.Start(t, options), clustertest.Start(t, options)
	db := source.OpenDatabase(0, "shop")
	definitions := []string{"name VARCHAR(700) PRIMARY KEY"}
	for index := range indexCount {
		definitions = append(definitions, fmt.Sprintf("c%d INT NOT NULL DEFAULT 0, KEY (c%[1]d)", index))
	}
	source.Execute(db, "CREATE TABLE wide ("+strings.Join(definitions, ", ")+") PARTITION BY KEY (name) PARTITIONS 1")
	for first := 0; first < rowCount; first += 20 {
		var rows []string
		for id := first; id < first+20; id++ {
			rows = append(rows, fmt.Sprintf("(LPAD(%d, 440, 'x'))", id))
		}
		source.Execute(db, "INSERT INTO wide (name) VALUES "+strings.Join(rows, ", "))
	}
	directory := filepath.Join(t.TempDir(), "backup")
	output, err := runCommand(t, source, "backup", directory)
	require.NoError(t, err, output)
	output, err = runCommand(t, target, "restore", directory) // It verifies every row and index.
	require.NoError(t, err, output)
}

// Each build of an index is its own transaction, so one row and its entries can exceed the limit together.
func TestRestoreOfRowWithOversizedIndexEntries(t *testing.T) {
	options := cluster.Options{ControllerCount: 1, StoreCount: 1, ReplicationFactor: 1}
	source, target := clustertest.Start(t, options), clustertest.Start(t, options)
	db := source.OpenDatabase(0, "shop")
	source.Execute(db,
		"CREATE TABLE large (id INT PRIMARY KEY, k INT, code INT, body LONGBLOB, UNIQUE (code), LOCAL INDEX (k)) PARTITION BY KEY (id) PARTITIONS 1",
		"INSERT INTO large VALUES (1, 1, 1, REPEAT('x', 1000000)), (2, 1, 2, 'small'), (3, 2, NULL, REPEAT('y', 1000000))")
	for index := range 17 {
		source.Execute(db, fmt.Sprintf("ALTER TABLE large ADD GLOBAL INDEX g%d (k) COVERING (body)", index))
	}
	directory := filepath.Join(t.TempDir(), "backup")
	output, err := runCommand(t, source, "backup", directory)
	require.NoError(t, err, output)
	output, err = runCommand(t, target, "restore", directory) // It verifies every row and index.
	require.NoError(t, err, output)
}
