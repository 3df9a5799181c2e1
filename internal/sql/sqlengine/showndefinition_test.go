package sqlengine

import (
	"testing"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
)

func TestDumpRefusesChangedDefinition(t *testing.T) {
	f := startFixtureAt(t, clusterversion.V3)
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

func TestDumpRefusesRevertedColumnMove(t *testing.T) {
	f := startFixtureAt(t, clusterversion.V3)
	c := f.connectToNewDatabase(t, "dump")
	other := c.connectToOtherEngine(f)
	c.mustRun("CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT)")
	for _, start := range []string{"START TRANSACTION WITH CONSISTENT SNAPSHOT", "LOCK TABLES t READ"} {
		c.mustRun(start)
		c.mustRun("SHOW CREATE TABLE t")
		other.mustRun("ALTER TABLE t MODIFY a INT AFTER b")
		c.expect("SELECT column_name FROM information_schema.columns WHERE table_schema = DATABASE() ORDER BY ordinal_position", "id\nb\na")
		other.mustRun("ALTER TABLE t MODIFY a INT AFTER id")
		c.mustRun("SHOW TABLES") // Refreshes the router's catalog.
		c.expect("SELECT id, b, a FROM t", "error 1213")
		c.mustRun("UNLOCK TABLES")
	}
}

func TestDumpAcceptsOnlyCompatibleDefinition(t *testing.T) {
	f := startFixtureAt(t, clusterversion.V3)
	c := f.connectToNewDatabase(t, "dump")
	other := c.connectToOtherEngine(f)
	for change, expected := range map[string]string{
		"ADD INDEX (a)":              "10",
		"ADD UNIQUE (a)":             "10",
		"DROP INDEX by_b":            "10",
		"COMMENT 'text'":             "10",
		"ALTER a SET DEFAULT 4":      "10",
		"MODIFY a INT NULL":          "error 1213",
		"MODIFY a BIGINT NOT NULL":   "error 1213",
		"DROP CHECK is_unsigned":     "error 1213",
		"RENAME COLUMN id TO row_id": "error 1213",
	} {
		c.mustRun("CREATE TABLE t (id INT PRIMARY KEY, a INT NOT NULL, b INT UNSIGNED, KEY by_b (b), CONSTRAINT is_unsigned CHECK (b >= 0))")
		c.mustRun("INSERT INTO t VALUES (1, 10, 20)")
		c.mustRun("START TRANSACTION WITH CONSISTENT SNAPSHOT")
		c.mustRun("SHOW CREATE TABLE t")
		other.mustRun("ALTER TABLE t " + change)
		c.expect("SELECT a FROM t /* "+change+" */", expected)
		c.mustRun("ROLLBACK")
		c.mustRun("DROP TABLE t")
	}
}

func TestDumpRefusesColumnsOfMissingTable(t *testing.T) {
	f := startFixtureAt(t, clusterversion.V3)
	c := f.connectToNewDatabase(t, "dump")
	other := c.connectToOtherEngine(f)
	const columnQuery = "SELECT column_name FROM information_schema.columns WHERE table_schema = DATABASE() AND table_name = "
	c.mustRun("CREATE TABLE unchanged (id INT PRIMARY KEY)")
	for _, start := range []string{"START TRANSACTION WITH CONSISTENT SNAPSHOT", "LOCK TABLES t READ, unchanged READ"} {
		for _, change := range []string{"RENAME TABLE t TO renamed", "DROP TABLE t, renamed"} {
			c.mustRun("CREATE TABLE t (id INT PRIMARY KEY)")
			c.mustRun(start)
			c.mustRun("SHOW CREATE TABLE t")
			other.mustRun(change)
			c.expect(columnQuery+"'t'", "error 1213")

			if c.InTransaction() { // The error has ended the snapshot.
				c.expect("SHOW CREATE TABLE unchanged", "error 1213")
				c.mustRun(start)
			}
			c.mustRun("SHOW CREATE TABLE unchanged")
			c.expect(columnQuery+"'unchanged'", "id")
			c.mustRun("ROLLBACK")
			c.mustRun("UNLOCK TABLES")
		}
	}
}

// mariadb-dump --no-create-info sends no SHOW CREATE TABLE.
func TestDumpWithoutDefinitionsRefusesColumnsOfMissingTable(t *testing.T) {
	f := startFixtureAt(t, clusterversion.V3)
	c := f.connectToNewDatabase(t, "dump")
	other := c.connectToOtherEngine(f)
	const columnQuery = "SELECT column_name FROM information_schema.columns WHERE table_schema = DATABASE() AND table_name = "
	c.mustRun("CREATE TABLE unchanged (id INT PRIMARY KEY)")
	for _, start := range []string{"START TRANSACTION WITH CONSISTENT SNAPSHOT", "LOCK TABLES t READ, unchanged READ"} {
		for _, change := range []string{"RENAME TABLE t TO renamed", "DROP TABLE t, renamed"} {
			c.mustRun("CREATE TABLE t (id INT PRIMARY KEY)")
			c.mustRun(start)
			other.mustRun(change)
			c.expect(columnQuery+"'unchanged'", "id")
			c.expect(columnQuery+"'absent'", "no rows")
			c.expect(columnQuery+"'t'", "error 1213")
			c.mustRun("ROLLBACK")
			c.mustRun("UNLOCK TABLES")
			c.expect(columnQuery+"'t'", "no rows")
		}
	}
	for _, statement := range []string{"SET foreign_key_checks = 0", "LOCK TABLES unchanged WRITE", "DROP TABLE unchanged"} {
		c.mustRun(statement)
	}
	c.expect(columnQuery+"'unchanged'", "no rows")
}

func TestDumpRefusesRotatedTable(t *testing.T) {
	f := startFixtureAt(t, clusterversion.V3)
	c := f.connectToNewDatabase(t, "dump")
	other := c.connectToOtherEngine(f)
	for _, start := range []string{"START TRANSACTION WITH CONSISTENT SNAPSHOT", "LOCK TABLES t READ"} {
		for _, query := range []string{"SHOW CREATE TABLE t", "SELECT id FROM t", "SELECT id FROM t WHERE id = 1"} {
			for _, rotation := range [][]string{
				{"RENAME TABLE t TO t_old", "CREATE TABLE t LIKE t_old"},
				{"CREATE TABLE t_new LIKE t", "RENAME TABLE t TO t_old", "RENAME TABLE t_new TO t"},
			} {
				c.mustRun("CREATE TABLE t (id INT PRIMARY KEY)")
				c.mustRun("INSERT INTO t VALUES (1)")
				c.mustRun(start)
				for _, statement := range rotation {
					other.mustRun(statement)
				}
				c.expect(query, "error 1213")
				c.mustRun("ROLLBACK")

				c.mustRun(start)
				c.expect("SELECT id FROM t", "no rows")
				c.mustRun("UNLOCK TABLES")
				c.mustRun("DROP TABLE t, t_old")
			}
		}
	}
}

// No other table has the former rows of t after these changes.
func TestDumpAcceptsEmptiedTableAndUnrelatedChanges(t *testing.T) {
	f := startFixtureAt(t, clusterversion.V3)
	c := f.connectToNewDatabase(t, "dump")
	other := c.connectToOtherEngine(f)
	for _, start := range []string{"START TRANSACTION WITH CONSISTENT SNAPSHOT", "LOCK TABLES t READ"} {
		for _, test := range []struct {
			changes  []string
			expected string
		}{
			{[]string{"TRUNCATE t"}, "no rows"},
			{[]string{"DROP TABLE t", "CREATE TABLE t (id INT PRIMARY KEY)"}, "no rows"},
			{[]string{"RENAME TABLE t TO u", "RENAME TABLE u TO t"}, "1"},
			{[]string{"CREATE DATABASE unrelated", "CREATE TABLE unrelated.u LIKE t"}, "1"},
		} {
			c.mustRun("CREATE TABLE t (id INT PRIMARY KEY)")
			c.mustRun("INSERT INTO t VALUES (1)")
			c.mustRun(start)
			c.expect("SHOW TABLES", "t")
			for _, statement := range test.changes {
				other.mustRun(statement)
			}
			c.mustRun("SHOW CREATE TABLE t")
			c.expect("SELECT id FROM t", test.expected)
			c.mustRunAll("UNLOCK TABLES", "DROP TABLE IF EXISTS t, u", "DROP DATABASE IF EXISTS unrelated")
		}
	}
}

func TestDumpHasRowsMovedToNewTable(t *testing.T) {
	for version, expected := range map[clusterversion.Version]string{clusterversion.V3: "error 1213", clusterversion.V4: "1"} {
		f := startFixtureAt(t, version)
		c := f.connectToNewDatabase(t, "dump")
		other := c.connectToOtherEngine(f)
		c.mustRunAll("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)", "START TRANSACTION WITH CONSISTENT SNAPSHOT")
		c.expect("SHOW TABLES", "t")
		other.mustRunAll("CREATE TABLE archive LIKE t", "BEGIN", "INSERT INTO archive SELECT * FROM t", "DELETE FROM t", "COMMIT")
		c.expect("SELECT id FROM t", expected)
	}
}
