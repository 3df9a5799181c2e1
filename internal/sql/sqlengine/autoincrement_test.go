package sqlengine

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

func (c *client) getTable(name string) *rowcodec.Schema {
	snapshot, err := c.engine.watcher.Refresh(c.t.Context())
	require.NoError(c.t, err)
	return snapshot.GetTable(c.GetDatabase(), name)
}

// testExplicitValueInOtherBlock has one engine store, in every way that SQL
// allows, the value that the other would generate next.
func testExplicitValueInOtherBlock(t *testing.T, f *fixture, c *client) {
	other := f.connect(t, 1, "root")
	other.mustRun("USE " + c.GetDatabase())
	for _, keys := range []string{"PRIMARY KEY (seller, id)", "PRIMARY KEY (seller), KEY (id)", "PRIMARY KEY (id)"} {
		c.mustRun("CREATE TABLE t (seller INT, id BIGINT AUTO_INCREMENT, " + keys + ") AUTO_ID_CACHE = 1024")
		other.getTable("t")
		for index, format := range []string{
			"INSERT INTO t VALUES (%d, %d)",
			"REPLACE INTO t VALUES (%d, %d)",
			"INSERT IGNORE INTO t SELECT %d, %d",
			"UPDATE t SET id = %[2]d WHERE seller = -%[1]d",
			"INSERT INTO t VALUES (-%[1]d, %[2]d - 1) ON DUPLICATE KEY UPDATE id = %[2]d",
			"LOAD DATA LOCAL INFILE 'rows' INTO TABLE t -- %d %d",
		} {
			seller := 2*index + 1
			c.mustRun(fmt.Sprintf("INSERT INTO t (seller) VALUES (-%d)", seller))
			explicitID := c.lastInsertID + 1
			other.fileContent = fmt.Sprintf("%d\t\\N\n%d\t%d\n", 100+seller, seller, explicitID)
			statement := fmt.Sprintf(format, seller, explicitID)
			other.mustRun(statement)
			other.expect(fmt.Sprint("SELECT COUNT(*) FROM t WHERE id = ", explicitID), "1")
			// A value must not come back even if its row is gone.
			other.mustRun(fmt.Sprint("DELETE FROM t WHERE id = ", explicitID))
			c.mustRun(fmt.Sprintf("INSERT INTO t (seller) VALUES (%d)", seller+1))
			require.Greater(t, c.lastInsertID, explicitID, "%s after %s", keys, statement)
		}
		c.mustRun("DROP TABLE t")
	}
}

// testRevokedBlock checks the holders of a block that cannot learn of its revocation in time.
func testRevokedBlock(t *testing.T, f *fixture, c *client) {
	c.mustRun("CREATE TABLE t (seller INT, id BIGINT AUTO_INCREMENT, PRIMARY KEY (seller, id)) AUTO_ID_CACHE = 1024 PARTITION BY KEY (seller) PARTITIONS 8")
	isolated := f.connectToEngine(t, f.startEngine(t), "root")
	isolated.mustRun("USE " + c.GetDatabase())
	isolated.expect("INSERT INTO t (seller) VALUES (0)", "affected 1, id 1")
	isolated.engine.watcher.Close()
	isolated.mustRun("BEGIN")
	isolated.expect("INSERT INTO t (seller) VALUES (1)", "affected 1, id 2")

	c.mustRun("BEGIN")
	c.mustRun("INSERT INTO t VALUES (100, 2), (100, 3), (100, 4)")
	c.mustRun("COMMIT")
	isolated.expect("COMMIT", "error 1213")
	isolated.expect("INSERT INTO t (seller) VALUES (2)", "error 1213")
	c.expect("SELECT id, seller FROM t ORDER BY id", "1 | 0\n2 | 100\n3 | 100\n4 | 100")

	other := f.connect(t, 1, "root")
	other.mustRun("USE " + c.GetDatabase())
	other.mustRun("INSERT INTO t (seller) VALUES (3)")
	c.mustRun("ALTER TABLE t AUTO_INCREMENT = 50000")
	other.expect("INSERT INTO t (seller) VALUES (3)", "affected 1, id 50000")
	c.mustRun("TRUNCATE t")
	other.expect("INSERT INTO t (seller) VALUES (3)", "affected 1, id 1")
}

// testExplicitValuesKeepBlocks checks that common uses of explicit values leave
// the table's version, and so its open transactions, alone.
func testExplicitValuesKeepBlocks(t *testing.T, f *fixture, c *client) {
	c.mustRun("CREATE TABLE t (seller INT, id BIGINT AUTO_INCREMENT, n INT, PRIMARY KEY (seller, id)) AUTO_ID_CACHE = 1024 AUTO_INCREMENT = 100")
	startWorkers(t, f, c, func(worker *client, workerIndex int) {
		for index := range 100 {
			worker.mustRun(fmt.Sprintf("INSERT INTO t VALUES (0, %d, 0)", 1+workerCount*(index*37%100)+workerIndex))
		}
	}).Wait()
	other := f.connect(t, 1, "root")
	other.mustRun("USE " + c.GetDatabase())
	c.mustRun("INSERT INTO t (seller) VALUES (1)")
	require.Greater(t, c.lastInsertID, uint64(100*workerCount))
	generatedID := rowcodec.NewUint(c.lastInsertID)
	other.mustRun("INSERT INTO t VALUES (1, ?, 1) ON DUPLICATE KEY UPDATE n = 1", generatedID)
	other.mustRun("REPLACE INTO t VALUES (1, ?, 2), (2, 7, 0), (2, 1000000, 0)", generatedID)
	c.mustRun("INSERT INTO t VALUES (3, ?, 0), (3, ? + 1, 0)", generatedID, generatedID)

	// The transaction's own row has the value, from a block that this engine has since used up.
	c.mustRun("BEGIN")
	c.mustRun("INSERT INTO t (seller) VALUES (4)")
	generatedID = rowcodec.NewUint(c.lastInsertID)
	other.mustRun("INSERT INTO t (seller) VALUES (5)")
	loader := f.connect(t, 0, "root")
	loader.mustRun("INSERT INTO " + c.GetDatabase() + ".t (seller) VALUES (6)" + strings.Repeat(", (6)", 1100))
	c.mustRun("INSERT INTO t VALUES (4, ?, 1) ON DUPLICATE KEY UPDATE n = 1", generatedID)
	c.mustRun("COMMIT")
	require.Equal(t, uint64(1), c.getTable("t").Table.Version)
}

// testConcurrentExplicitValues stores values just ahead of those that both engines
// generate, so that revocations overlap each other and the inserts.
func testConcurrentExplicitValues(t *testing.T, f *fixture, c *client) {
	c.mustRun("CREATE TABLE t (attempt INT, id BIGINT AUTO_INCREMENT, PRIMARY KEY (attempt, id)) AUTO_ID_CACHE = 1024 PARTITION BY KEY (attempt) PARTITIONS 8")
	var clock, latestID atomic.Uint64
	var acknowledgeTimes sync.Map // Of explicit values.
	var explicitWorkerCount atomic.Int32
	explicitWorkerCount.Store(workerCount / 2)
	startWorkers(t, f, c, func(worker *client, workerIndex int) {
		if workerIndex >= workerCount/2 {
			defer explicitWorkerCount.Add(-1)
			for range 30 {
				id := latestID.Load() + 3
				worker.runUntilApplied(fmt.Sprintf("INSERT INTO t VALUES (%d, %d)", clock.Add(1), id))
				acknowledgeTimes.LoadOrStore(id, clock.Add(1))
			}
			return
		}
		for explicitWorkerCount.Load() > 0 {
			startTime := clock.Add(1)
			worker.runUntilApplied(fmt.Sprintf("INSERT INTO t (attempt) VALUES (%d)", startTime))
			if acknowledgeTime, found := acknowledgeTimes.Load(worker.lastInsertID); found && acknowledgeTime.(uint64) < startTime {
				t.Errorf("value %d was generated after it was stored explicitly", worker.lastInsertID)
			}
			latestID.Store(worker.lastInsertID)
		}
	}).Wait()
	require.Greater(t, c.getTable("t").Table.Version, uint64(1), "no block was revoked")
}

// testRevokedValueUpdatedInTransaction has a router generate a value from a revoked
// block, learn of the revocation, and write the row again before it commits.
func testRevokedValueUpdatedInTransaction(t *testing.T, f *fixture, c *client) {
	c.mustRun("CREATE TABLE t (seller INT, id BIGINT AUTO_INCREMENT, n INT, PRIMARY KEY (seller, id)) AUTO_ID_CACHE = 1024")
	isolated := f.connectToEngine(t, f.startEngine(t), "root")
	isolated.mustRun("USE " + c.GetDatabase())
	isolated.expect("INSERT INTO t (seller) VALUES (0)", "affected 1, id 1")
	isolated.engine.watcher.Close()

	c.mustRun("INSERT INTO t VALUES (100, 2, 0)")
	isolated.mustRun("SET hotsplit_check_inserts = OFF") // The check would meet the newer version.
	isolated.mustRun("BEGIN")
	isolated.expect("INSERT INTO t (seller) VALUES (1)", "affected 1, id 2")
	isolated.engine.watcher = c.engine.watcher
	isolated.mustRun("UPDATE t SET n = 1 WHERE seller = 1 AND id = 2")
	isolated.expect("COMMIT", "error 1213")
	c.expect("SELECT seller FROM t WHERE id = 2", "100")
}
