package sqlengine

import (
	"testing"

	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
)

// createPair creates the tables a and b with the row (1, 10), and returns a session of the other engine.
func createPair(t *testing.T, f *fixture, c *client) *client {
	for _, name := range []string{"a", "b"} {
		c.mustRun("CREATE TABLE " + name + " (id INT PRIMARY KEY, n INT) PARTITION BY KEY (id) PARTITIONS 2")
		c.mustRun("INSERT INTO " + name + " VALUES (1, 10)")
	}
	other := f.connect(t, 1, "root")
	other.mustRun("USE " + c.GetDatabase())
	return other
}

func testSnapshot(t *testing.T, f *fixture, c *client) {
	other := createPair(t, f, c)
	for _, start := range []string{"START TRANSACTION WITH CONSISTENT SNAPSHOT", "LOCK TABLES a READ, b READ"} {
		for _, change := range []string{"UPDATE a SET n = n + 1 WHERE id = 1", "INSERT INTO a VALUES (0, 0)", "DELETE FROM a WHERE id = 0"} {
			c.mustRun(start)
			c.mustRun("SELECT * FROM a WHERE id < 2")
			other.mustRun("REPLACE INTO a VALUES (5, RAND() * 1000), (6, 0), (7, 0)")
			c.expect("SELECT n FROM b WHERE id = 1", "10")
			other.mustRun(change)
			if c.hasConsistentSnapshot() {
				c.expect("SELECT n FROM b WHERE id = 1", "10")
				c.mustRun("COMMIT")
				continue
			}
			c.expect("SELECT n FROM b WHERE id = 1", "error 1213")
			c.mustRun("UNLOCK TABLES")
			c.expect("SELECT n FROM b WHERE id = 1", "10")
		}
	}
}

func testTableLocks(t *testing.T, f *fixture, c *client) {
	other := createPair(t, f, c)
	const read, update, insert = "SELECT n FROM a", "UPDATE a SET n = n + 1", "REPLACE INTO a VALUES (1, 11)"
	for _, statement := range []string{"LOCK TABLES a WRITE", "LOCK TABLE a READ, b AS c LOW_PRIORITY WRITE"} {
		c.expect(statement, "error 1235")
	}
	c.mustRun("/*!40014 SET @OLD_FOREIGN_KEY_CHECKS=@@FOREIGN_KEY_CHECKS, FOREIGN_KEY_CHECKS=0 */")
	knownissue.Expect(t, "lock_tables_blocks_nobody", func() error {
		for _, statement := range []string{"LOCK TABLES a READ", "LOCK TABLES a WRITE"} {
			c.mustRun(statement)
			other.mustRun(insert)
		}
		return knownissue.NewViolation("another session wrote under the table locks of a dump")
	})
	for _, pair := range [][2]string{
		{read, update}, {read, insert}, {update, read}, {insert, read}, {update, update}, {read, "TRUNCATE a"},
		{"SET @n = (SELECT n FROM a)", insert}, {insert, "INSERT INTO a VALUES ((SELECT MAX(id) + 1 FROM b), 0)"},
	} {
		c.mustRun("LOCK TABLES a WRITE, b READ")
		c.mustRun(pair[0])
		c.expect(pair[1], "error 1235")
	}
	for _, statement := range []string{"LOCK TABLES a WRITE", insert, insert, "UNLOCK TABLES", "SET autocommit = 0", "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED"} {
		c.mustRun(statement)
	}
	for _, expected := range []string{"error 1213", "affected 0"} {
		c.mustRun("LOCK TABLES a WRITE, b WRITE")
		c.mustRun(read)
		if expected == "error 1213" {
			other.mustRun(update)
		}
		c.mustRun("UPDATE b SET n = n + 1")
		c.expect("COMMIT", expected)
		c.expect(insert, "error 1235")
		c.mustRun("UNLOCK TABLES")
	}
	other.expect("SELECT n FROM b", "11")
}
