package sqlengine

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func testTableLocks(t *testing.T, f *fixture, c *client) {
	other := createPair(t, f, c)
	c.expect("LOCK TABLES a WRITE", "error 1235")
	c.mustRun("SET unique_checks = 0")
	other.mustRun("SET unique_checks = 0")
	const read, update = "SELECT n FROM a", "UPDATE a SET n = n + 1"
	locks := []string{"LOCK TABLES a READ", "LOCK TABLES b READ, a WRITE", "FLUSH TABLES a WITH READ LOCK", "FLUSH TABLES WITH READ LOCK"}
	for index, lock := range locks {
		c.mustRun(lock)
		c.expect(read, fmt.Sprint(10+index))
		c.mustRun("UNLOCK TABLES")
		c.mustRun(lock)
		other.mustRun(update)
		if index%2 == 0 {
			c.expect(read, "error 1213")
			c.expect("SET @n = ("+read+")", "error 1213")
		} else if index == 1 {
			c.expect("REPLACE INTO a VALUES (1, 0)", "error 1213")
		}
		c.expect("UNLOCK TABLES", "error 1213")
		c.expect(read, fmt.Sprint(11+index))
	}
	for _, test := range [][2]string{{"ALTER TABLE a ADD m INT", "BEGIN"}, {"TRUNCATE a", "LOCK TABLES b READ"}} {
		c.mustRun("LOCK TABLES a READ")
		other.mustRun(test[0])
		c.expect(test[1], "error 1213")
		c.mustRun("ROLLBACK")
	}

	// Until the holder unlocks, new snapshots of any process exclude the table, even if the holder has received the error.
	const snapshot, readOther = "START TRANSACTION WITH CONSISTENT SNAPSHOT", "SELECT n FROM b"
	unrelated := c.connectToOtherEngine(f)
	unrelated.options.ProcessID = "2"
	for _, change := range []string{"INSERT INTO a VALUES (7, 7, 7)", "TRUNCATE a"} {
		c.mustRun("LOCK TABLES a READ")
		other.mustRunAll(snapshot, read, "COMMIT", change)
		for range 2 {
			other.mustRunAll(snapshot, readOther)
			other.expect(read, "error 1213")
			other.expect(readOther, "error 1213")
			other.mustRunAll("ROLLBACK", read)
			c.expect(read, "error 1213")
		}
		unrelated.mustRunAll(snapshot, readOther)
		unrelated.expect(read, "error 1213")
		unrelated.mustRun("ROLLBACK")
		c.expect("UNLOCK TABLES", "error 1213")
		other.mustRunAll(snapshot, read, "COMMIT")
	}
	c.mustRun("FLUSH TABLES WITH READ LOCK")
	other.mustRun("CREATE TABLE added (id INT PRIMARY KEY)")
	other.expect(snapshot, "error 1213")
	other.mustRun("ROLLBACK")
	c.expect("UNLOCK TABLES", "error 1213")

	c.mustRun("FLUSH TABLES WITH READ LOCK")
	c.mustRun("BEGIN")
	c.expect(update, "error 1223")
	c.mustRun("UNLOCK TABLES")
	require.True(t, c.InTransaction())
	c.mustRun("LOCK TABLES a READ")
	c.expect(update, "error 1099")
	c.expect("SELECT n FROM b", "error 1100")
	other.mustRun("UPDATE b SET n = 0")
	other.mustRun("SET lock_wait_timeout = 1")
	other.expect("LOCK TABLES a WRITE", "error 1205")
	for _, statement := range []string{
		"LOCK TABLES a WRITE, b WRITE", "TRUNCATE a", "ALTER TABLE a DROP m", "DROP TABLE b", "SET autocommit = 0",
		"INSERT INTO a VALUES (1, 0)", "UNLOCK TABLES", "SET autocommit = 1",
	} {
		c.mustRun(statement)
	}
	other.mustRun("LOCK TABLES a WRITE")
	other.mustRun("UNLOCK TABLES")
	other.mustRun("SET lock_wait_timeout = DEFAULT")

	// A WRITE lock is a mutex.
	var workers sync.WaitGroup
	for _, worker := range []*client{c, other} {
		workers.Go(func() {
			for range 10 {
				worker.mustRun("LOCK TABLES a WRITE")
				worker.mustRun("UPDATE a SET n = 1 + " + worker.mustRun(read))
				worker.mustRun("UNLOCK TABLES")
			}
		})
	}
	workers.Wait()
	c.expect(read, "20")
}
