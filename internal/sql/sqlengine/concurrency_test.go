package sqlengine

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

const workerCount = 4

// startWorkers runs work on sessions of both engines, in the database of c.
func startWorkers(t *testing.T, f *fixture, c *client, work func(worker *client, workerIndex int)) *sync.WaitGroup {
	var workers sync.WaitGroup
	for workerIndex := range workerCount {
		worker := f.connect(t, workerIndex%len(f.engines), "root")
		worker.mustRun("USE " + c.GetDatabase())
		workers.Go(func() { work(worker, workerIndex) })
	}
	return &workers
}

// runUntilApplied repeats a statement while it is refused with error 1213.
func (c *client) runUntilApplied(statement string, parameters ...rowcodec.Value) string {
	for {
		output, err := c.run(statement, parameters...)
		if !sqlerror.HasCode(err, sqlerror.Retryable) {
			if err != nil {
				c.t.Errorf("%s: %s: %v", statement, output, err)
			}
			return output
		}
	}
}

func testAutoIncrementAcrossEngines(t *testing.T, f *fixture, c *client) {
	c.mustRun("CREATE TABLE t (id BIGINT AUTO_INCREMENT PRIMARY KEY, n INT)")
	startWorkers(t, f, c, func(worker *client, _ int) {
		for range 5 {
			worker.runUntilApplied("INSERT INTO t (n) " + formatSequence(300) + "SELECT i FROM n")
		}
	}).Wait()
	c.expect("SELECT COUNT(*) FROM t", fmt.Sprint(workerCount*5*300))
	c.mustRun("INSERT INTO t (id) VALUES (1000000)")
	c.expect("INSERT INTO t () VALUES ()", "affected 1, id 1000001")

	other := f.connect(t, 1, "root")
	other.mustRun("USE " + c.GetDatabase())
	// useNextValues has the other engine store the values that this one would generate next.
	useNextValues := func() {
		c.mustRun("INSERT INTO t (n) VALUES (0)")
		other.mustRun("INSERT INTO t VALUES (? + 1, 7), (? + 2, 7)", rowcodec.NewUint(c.lastInsertID), rowcodec.NewUint(c.lastInsertID))
	}
	statements := []string{
		"INSERT INTO t (n) VALUES (1)", "REPLACE INTO t (n) VALUES (1)", "INSERT IGNORE INTO t (n) VALUES (1)", "INSERT INTO t (n) SELECT 1",
		"INSERT INTO t (n) VALUES (1) ON DUPLICATE KEY UPDATE n = 0", "INSERT INTO t (n) VALUES (1) ON DUPLICATE KEY UPDATE n = ABS(n - 7)",
	}
	for _, statement := range statements {
		useNextValues()
		c.mustRun(statement)
		c.expect("SELECT n FROM t WHERE id = LAST_INSERT_ID()", "1")
	}
	// The client already knows the value of an insert whose check is deferred, so it must retry.
	c.mustRun("SET hotsplit_check_inserts = OFF")
	neighbor := f.connect(t, 0, "root")
	neighbor.mustRun("USE " + c.GetDatabase())
	for _, competitor := range []*client{neighbor, other} {
		c.mustRun("BEGIN")
		c.mustRun(statements[0])
		competitor.mustRun("INSERT INTO t VALUES (?, 7)", rowcodec.NewUint(c.lastInsertID))
		c.expect("COMMIT", "error 1213")
	}
	c.mustRun("BEGIN")
	c.mustRun(statements[0])
	c.mustRun("COMMIT")
	c.expect("SELECT SUM(n = 7), SUM(n = 1) FROM t WHERE id > 1000001", fmt.Sprint(2*len(statements)+2, " | ", len(statements)+1))
	c.expect("INSERT INTO t VALUES (NULL, 0), (1000000, 0)", "error 1062")

	c.mustRun("CREATE TABLE narrow (id TINYINT AUTO_INCREMENT PRIMARY KEY) AUTO_INCREMENT = 127")
	c.expect("INSERT INTO narrow VALUES (NULL)", "affected 1, id 127")
	c.expect("INSERT INTO narrow VALUES (NULL)", "error 1467")
	c.mustRun("CREATE TABLE wide (id BIGINT UNSIGNED AUTO_INCREMENT PRIMARY KEY)")
	c.mustRun("INSERT INTO wide VALUES (18446744073709551615)")
	c.expect("INSERT INTO wide VALUES (NULL)", "error 1467")
}

// testConcurrentTransfers uses read-modify-write statements that span partitions.
func testConcurrentTransfers(t *testing.T, f *fixture, c *client) {
	const transferCount = 25
	c.mustRun("CREATE TABLE accounts (id INT PRIMARY KEY, balance INT, changes INT) PARTITION BY KEY (id) PARTITIONS 4")
	c.mustRun("INSERT INTO accounts " + formatSequence(5) + "SELECT i, 100, 0 FROM n")
	startWorkers(t, f, c, func(worker *client, workerIndex int) {
		for index := range transferCount {
			from, to := (workerIndex+index)%5+1, (workerIndex+index+1)%5+1
			worker.runUntilApplied(fmt.Sprintf(
				"UPDATE accounts SET balance = balance + CASE id WHEN %d THEN -7 ELSE 7 END, changes = changes + 1 WHERE id IN (%[1]d, %d)", from, to))
			if total := worker.runUntilApplied("SELECT SUM(balance) FROM accounts FOR SHARE"); total != "500" {
				t.Errorf("a locking read saw the total %s, expected 500", total)
			}
		}
	}).Wait()
	c.expect("SELECT SUM(balance), SUM(changes) FROM accounts", fmt.Sprint("500 | ", 2*workerCount*transferCount))
}

// testOnlineSchemaChange changes a table while both engines write to it.
func testOnlineSchemaChange(t *testing.T, f *fixture, c *client) {
	c.mustRun("CREATE TABLE t (worker INT, id INT, status INT, PRIMARY KEY (worker, id)) PARTITION BY KEY (worker, id) PARTITIONS 3")
	var isDone atomic.Bool
	var rowCount atomic.Int64
	workers := startWorkers(t, f, c, func(worker *client, workerIndex int) {
		for id := 0; !isDone.Load() || id < 20; id++ {
			worker.runUntilApplied(fmt.Sprintf("INSERT INTO t (worker, id, status) VALUES (%d, %d, 0)", workerIndex, id))
			worker.runUntilApplied(fmt.Sprintf("UPDATE t SET status = status + 1 WHERE worker = %d AND id >= %d", workerIndex, id))
			rowCount.Add(1)
		}
	})
	for round := range 5 {
		c.runUntilApplied(fmt.Sprintf("ALTER TABLE t ADD COLUMN c%d INT DEFAULT 2 FIRST", round))
		c.runUntilApplied("DROP INDEX IF EXISTS by_status ON t")
		c.runUntilApplied("CREATE INDEX by_status ON t (status)")
	}
	isDone.Store(true)
	workers.Wait()
	expected := fmt.Sprint(rowCount.Load())
	c.expect("SELECT COUNT(*) FROM t WHERE status + c0 + c4 = 5", expected)
	c.expect("SELECT COUNT(*) FROM t WHERE status = 1", expected)
	c.expect("SELECT COUNT(*) FROM t WHERE status = 0", "0")
}
