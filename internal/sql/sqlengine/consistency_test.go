package sqlengine

import (
	"testing"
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
			c.expect("SELECT n FROM a WHERE id = 1", "error 1213")
			c.expect("SELECT n FROM b WHERE id = 1", "error 1213")
			c.expect("UNLOCK TABLES", "error 1213")
			c.expect("SELECT n FROM b WHERE id = 1", "10")
		}
	}
}
