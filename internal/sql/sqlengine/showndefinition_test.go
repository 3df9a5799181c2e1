package sqlengine

import "testing"

func TestDumpRefusesChangedDefinition(t *testing.T) {
	f := startFixture(t)
	c := f.connectToNewDatabase(t, "dump")
	other := c.connectToOtherEngine(f)
	for _, start := range []string{"START TRANSACTION WITH CONSISTENT SNAPSHOT", "LOCK TABLES t READ"} {
		for _, change := range []string{"MODIFY a INT AFTER b", "ADD c INT", "DROP INDEX by_b"} {
			c.mustRun("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, a INT, b INT, UNIQUE by_b (b))")
			c.mustRun("INSERT INTO t VALUES (NULL, 10, 20)")
			c.mustRun(start)
			c.mustRun("SHOW CREATE TABLE t")
			other.mustRun("ALTER TABLE t " + change)
			c.expect("SELECT * FROM t", "error 1213")

			// Revoking a block of AUTO_INCREMENT values changes the table's version, but not its definition.
			c.mustRun(start)
			c.mustRun("SHOW CREATE TABLE t")
			other.mustRun("INSERT INTO t (id) VALUES (5)")
			c.expect("SELECT id FROM t ORDER BY id", "1\n5")
			c.mustRun("UNLOCK TABLES")
			c.mustRun("DROP TABLE t")
		}
	}

	c.mustRun("CREATE TABLE t (id INT PRIMARY KEY)")
	for _, statement := range []string{"SET foreign_key_checks = 0", "LOCK TABLES t WRITE", "SHOW CREATE TABLE t", "ALTER TABLE t ADD a INT"} {
		c.mustRun(statement)
	}
	c.expect("INSERT INTO t VALUES (1, 2)", "affected 1")
}
