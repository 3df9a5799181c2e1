package sqlengine

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (c *client) connectToOtherEngine(f *fixture) *client {
	other := f.connect(c.t, 1, "root")
	other.mustRun("USE " + c.GetDatabase())
	return other
}

// testConsecutiveGeneratedValues puts a stored row of another router's block between two new rows.
func testConsecutiveGeneratedValues(_ *testing.T, f *fixture, c *client) {
	other := c.connectToOtherEngine(f)
	c.mustRun("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, n INT)")
	other.getTable("t")
	for round := range 3 {
		c.mustRun("INSERT INTO t (n) VALUES (0)")
		other.mustRun("INSERT INTO t (n) VALUES (0)")
		c.mustRun(fmt.Sprintf("INSERT INTO t VALUES (DEFAULT, 1), (%d, 0), (DEFAULT, 2) ON DUPLICATE KEY UPDATE n = VALUES(n)", other.lastInsertID))
		c.expect("SELECT n, id - LAST_INSERT_ID() FROM t WHERE n > 0 ORDER BY id", "1 | 0\n2 | 1")
		c.mustRun(fmt.Sprint("UPDATE t SET n = -", round))
		c, other = other, c
	}
}

// A table from below cluster version 4 has neither AUTO_ID_CACHE nor ordered values, until its running schema change ends.
func testValuesAscendBeforeTheCounterMoves(t *testing.T, f *fixture, c *client) {
	c.mustRun("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY) AUTO_ID_CACHE = 1024")
	table := c.engine.watcher.Get().GetTable(c.database, "t").Table.CloneVT()
	table.AutoIdCache = 0
	for index := range 6 {
		first, err := f.engines[index%2].AllocateAutoIncrement(t.Context(), table, 3)
		require.NoError(t, err)
		require.EqualValues(t, 1+3*index, first)
	}
}

// testRevocationsKeepValuesSmall repeats inserts that were rolled back, with the same value, through another router.
func testRevocationsKeepValuesSmall(t *testing.T, f *fixture, c *client) {
	const retryCount = 20
	other := c.connectToOtherEngine(f)
	c.mustRun("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY) AUTO_ID_CACHE = 1024")
	for range retryCount {
		c.getTable("t")
		c.mustRun("BEGIN")
		c.mustRun("INSERT INTO t VALUES (NULL)")
		c.mustRun("ROLLBACK")
		other.mustRun(fmt.Sprintf("INSERT INTO t VALUES (%d)", c.lastInsertID))
	}
	require.Less(t, c.lastInsertID, uint64(2*1024+retryCount*minBlockSize))
}

func testRetriesAfterImportKeepValuesSmall(t *testing.T, f *fixture, c *client) {
	const importedRowCount, retryCount = 4000, 20
	other := c.connectToOtherEngine(f)
	c.mustRun("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY) AUTO_ID_CACHE = 1024")
	for start := 0; start < importedRowCount; start += 500 {
		other.mustRun(fmt.Sprintf("INSERT INTO t %sSELECT %d + i FROM n", formatSequence(500), start))
	}
	for range retryCount {
		c.getTable("t")
		c.mustRun("BEGIN")
		c.mustRun("INSERT INTO t VALUES (NULL)")
		c.mustRun("ROLLBACK")
		other.mustRun(fmt.Sprintf("INSERT INTO t VALUES (%d)", c.lastInsertID))
	}
	require.Less(t, c.lastInsertID, uint64(2*importedRowCount+2*1024+retryCount*(minBlockSize+maxMarginPerValue)))
}

func testRefusedExplicitValueKeepsBlock(t *testing.T, f *fixture, c *client) {
	c.mustRun("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY) AUTO_ID_CACHE = 1024 PARTITION BY KEY (id) PARTITIONS 1")
	c.mustRun("INSERT INTO t VALUES (NULL)")
	f.processes.Controllers[0].Pause()
	defer f.processes.Controllers[0].Resume()
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err := c.Execute(c.StartStatement(ctx, time.Now()), "INSERT INTO t VALUES (50000)", nil, &textSink{})
	require.Error(t, err)
	c.expect("INSERT INTO t VALUES (NULL)", "affected 1, id 2")
}

// testUpsertBesideNewDuplicate gives an upsert a duplicate in its first key, while it waits for the row of its second.
func testUpsertBesideNewDuplicate(_ *testing.T, f *fixture, c *client) {
	other := c.connectToOtherEngine(f)
	c.mustRun("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, login CHAR(3) UNIQUE, email CHAR(1) UNIQUE, credit INT)")
	c.mustRun("INSERT INTO t VALUES (1, 'old', 'a', 0)")
	c.mustRun("BEGIN")
	c.mustRun("UPDATE t SET credit = 100 WHERE id = 1")
	c.mustRun("INSERT INTO t VALUES (2, 'ann', 'b', 0)")
	done := make(chan struct{})
	go func() {
		defer close(done)
		other.runUntilApplied("INSERT INTO t VALUES (9, 'ann', 'a', 0) ON DUPLICATE KEY UPDATE credit = credit + 1")
	}()
	time.Sleep(300 * time.Millisecond) // A later start of the upsert must give the same rows.
	c.expect("COMMIT", "affected 0")
	<-done
	c.expect("SELECT credit FROM t ORDER BY id", "100\n1")
}

func testBatchedLoadWithSubquery(t *testing.T, _ *fixture, c *client) {
	c.mustRun("CREATE TABLE sellers (id INT PRIMARY KEY)")
	c.mustRun("INSERT INTO sellers VALUES (7)")
	c.mustRun("CREATE TABLE t (id INT PRIMARY KEY, seller_id INT)")
	c.mustRun("SET hotsplit_load_batch_rows = 2")
	c.fileContent = "1\n2\n3\n4\n5\nx\n"
	const load = "LOAD DATA LOCAL INFILE 'f' INTO TABLE t (id) SET seller_id = "
	_, err := c.run(load + "(SELECT MAX(id) FROM sellers)")
	require.ErrorContains(t, err, "the first 4 records are loaded")
	c.expect("SELECT COUNT(*), SUM(seller_id) FROM t", "4 | 28")
	c.expect(load+"(SELECT MAX(id) FROM t)", "error 1235")
}

// testLoadReportsEmptyRows checks the records that hotsplit skips and MySQL stores.
func testLoadReportsEmptyRows(_ *testing.T, _ *fixture, c *client) {
	c.mustRun("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, name CHAR(1))")
	c.fileContent = "1,a\n,\n\n , \n2,b\n"
	c.expect(`LOAD DATA LOCAL INFILE 'f' INTO TABLE t FIELDS TERMINATED BY ',' LINES TERMINATED BY '\r\n'`, "affected 2, id 2")
	c.expect("SHOW COUNT(*) WARNINGS", "2")
}

// testSelectIntoVariables also checks the one collation rule that MySQL lacks.
func testSelectIntoVariables(_ *testing.T, _ *fixture, c *client) {
	c.mustRun("CREATE TABLE t (id INT PRIMARY KEY, token CHAR(1) COLLATE utf8mb4_bin, name CHAR(1) COLLATE utf8mb4_unicode_ci)")
	c.mustRun("INSERT INTO t VALUES (1, 'a', 'a')")
	c.mustRun("SELECT id / 3, token, 'A' INTO @rate, @token, @name FROM t")
	c.expect("SELECT @rate, @token = 'A', name = @name, CONCAT(@name, '') = name FROM t", "0.333333333 | 0 | 1 | 1")
}

func testTimestampWithOffset(_ *testing.T, _ *fixture, c *client) {
	c.mustRun("CREATE TABLE t (id INT PRIMARY KEY, paid_at TIMESTAMP)")
	c.mustRun("SET time_zone = 'Europe/London'")
	c.mustRun("INSERT INTO t VALUES (1, '2024-10-27 01:30:00'), (2, '2024-10-27 01:30:00+00:00'), (3, NULL)")
	c.mustRun("UPDATE t SET paid_at = '2024-10-27T03:30:00+02:00' WHERE id = 3")
	c.mustRun("SET time_zone = '+00:00'")
	c.expect("SELECT TIME(paid_at) FROM t ORDER BY id", "00:30:00\n01:30:00\n01:30:00")
}
