package sqlengine

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDefinitionsUnderConsistentSnapshot(t *testing.T) {
	f := startFixture(t)
	f.connectToNewDatabase(t, "locked").mustRun("CREATE TABLE t (id INT PRIMARY KEY)")
	for name, test := range map[string]func(c, other *client){
		"RefusesChangedDefinition":                       testRefusesChangedDefinition,
		"RefusesRevertedColumnMove":                      testRefusesRevertedColumnMove,
		"AcceptsOnlyCompatibleDefinition":                testAcceptsOnlyCompatibleDefinition,
		"RefusesColumnsOfMissingTable":                   testRefusesColumnsOfMissingTable,
		"WithoutDefinitionsRefusesColumnsOfMissingTable": testWithoutDefinitionsRefusesColumnsOfMissingTable,
		"RefusesRotatedTable":                            testRefusesRotatedTable,
		"AcceptsEmptiedTableAndUnrelatedChanges":         testAcceptsEmptiedTableAndUnrelatedChanges,
		"KeepsDefinitionAndRows":                         testKeepsDefinitionAndRows,
	} {
		t.Run(name, func(t *testing.T) {
			c := f.connectToNewDatabase(t, strings.ToLower(name))
			test(c, c.connectToOtherEngine(f))
		})
	}
}

// startValidatedSnapshot starts a transaction WITH CONSISTENT SNAPSHOT whose queries read the newest rows.
func (c *client) startValidatedSnapshot() {
	c.mustRunAll("START TRANSACTION WITH CONSISTENT SNAPSHOT", "SELECT id FROM locked.t WHERE id = 1 FOR SHARE")
}

func testRefusesChangedDefinition(c, other *client) {
	for _, change := range []string{"MODIFY a INT AFTER b", "ADD c INT", "DROP INDEX by_b"} {
		c.mustRun("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, a INT, b INT, UNIQUE by_b (b))")
		c.mustRun("INSERT INTO t VALUES (NULL, 10, 20)")
		c.startValidatedSnapshot()
		c.mustRun("SHOW CREATE TABLE t")
		other.mustRun("ALTER TABLE t " + change)
		c.expect("SELECT * FROM t", "error 1213")

		// Revoking a block of AUTO_INCREMENT values changes the table's version, but not its definition.
		c.startValidatedSnapshot()
		c.mustRun("SHOW CREATE TABLE t")
		other.mustRun("INSERT INTO t (id) VALUES (5)")
		c.expect("SELECT id FROM t ORDER BY id", "1\n5")
		c.mustRun("ROLLBACK")
		c.mustRun("DROP TABLE t")
	}
}

func testRefusesRevertedColumnMove(c, other *client) {
	c.mustRun("CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT)")
	c.startValidatedSnapshot()
	c.mustRun("SHOW CREATE TABLE t")
	other.mustRun("ALTER TABLE t MODIFY a INT AFTER b")
	c.expect("SELECT column_name FROM information_schema.columns WHERE table_schema = DATABASE() ORDER BY ordinal_position", "id\nb\na")
	other.mustRun("ALTER TABLE t MODIFY a INT AFTER id")
	c.mustRun("SHOW TABLES") // Refreshes the router's catalog.
	c.expect("SELECT id, b, a FROM t", "error 1213")
	c.mustRun("ROLLBACK")
}

func testAcceptsOnlyCompatibleDefinition(c, other *client) {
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
		c.startValidatedSnapshot()
		c.mustRun("SHOW CREATE TABLE t")
		other.mustRun("ALTER TABLE t " + change)
		c.expect("SELECT a FROM t /* "+change+" */", expected)
		c.mustRun("ROLLBACK")
		c.mustRun("DROP TABLE t")
	}
}

func testRefusesColumnsOfMissingTable(c, other *client) {
	const columnQuery = "SELECT column_name FROM information_schema.columns WHERE table_schema = DATABASE() AND table_name = "
	c.mustRun("CREATE TABLE unchanged (id INT PRIMARY KEY)")
	for _, change := range []string{"RENAME TABLE t TO renamed", "DROP TABLE t, renamed"} {
		c.mustRun("CREATE TABLE t (id INT PRIMARY KEY)")
		c.startValidatedSnapshot()
		c.mustRun("SHOW CREATE TABLE t")
		other.mustRun(change)
		c.expect(columnQuery+"'t'", "error 1213")

		if c.InTransaction() { // The error has ended the snapshot.
			c.expect("SHOW CREATE TABLE unchanged", "error 1213")
			c.startValidatedSnapshot()
		}
		c.mustRun("SHOW CREATE TABLE unchanged")
		c.expect(columnQuery+"'unchanged'", "id")
		c.mustRun("ROLLBACK")
	}
}

// mariadb-dump --no-create-info sends no SHOW CREATE TABLE.
func testWithoutDefinitionsRefusesColumnsOfMissingTable(c, other *client) {
	const columnQuery = "SELECT column_name FROM information_schema.columns WHERE table_schema = DATABASE() AND table_name = "
	c.mustRun("CREATE TABLE unchanged (id INT PRIMARY KEY)")
	for _, change := range []string{"RENAME TABLE t TO renamed", "DROP TABLE t, renamed"} {
		c.mustRun("CREATE TABLE t (id INT PRIMARY KEY)")
		c.startValidatedSnapshot()
		other.mustRun(change)
		c.expect(columnQuery+"'unchanged'", "id")
		c.expect(columnQuery+"'absent'", "no rows")
		c.expect(columnQuery+"'t'", "error 1213")
		c.mustRun("ROLLBACK")
		c.expect(columnQuery+"'t'", "no rows")
	}
}

func testRefusesRotatedTable(c, other *client) {
	for _, query := range []string{"SHOW CREATE TABLE t", "SELECT id FROM t", "SELECT id FROM t WHERE id = 1"} {
		for _, rotation := range [][]string{
			{"RENAME TABLE t TO t_old", "CREATE TABLE t LIKE t_old"},
			{"CREATE TABLE t_new LIKE t", "RENAME TABLE t TO t_old", "RENAME TABLE t_new TO t"},
		} {
			c.mustRun("CREATE TABLE t (id INT PRIMARY KEY)")
			c.mustRun("INSERT INTO t VALUES (1)")
			c.startValidatedSnapshot()
			for _, statement := range rotation {
				other.mustRun(statement)
			}
			c.expect(query, "error 1213")
			c.mustRun("ROLLBACK")

			c.startValidatedSnapshot()
			c.expect("SELECT id FROM t", "no rows")
			c.mustRun("ROLLBACK")
			c.mustRun("DROP TABLE t, t_old")
		}
	}
}

// No other table has the former rows of t after these changes.
func testAcceptsEmptiedTableAndUnrelatedChanges(c, other *client) {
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
		c.startValidatedSnapshot()
		c.expect("SHOW TABLES", "t")
		for _, statement := range test.changes {
			other.mustRun(statement)
		}
		c.mustRun("SHOW CREATE TABLE t")
		c.expect("SELECT id FROM t", test.expected)
		c.mustRunAll("ROLLBACK", "DROP TABLE IF EXISTS t, u", "DROP DATABASE IF EXISTS unrelated")
	}
}

// A dump neither writes nor locks, and so reads the snapshot's catalog.
func testKeepsDefinitionAndRows(c, other *client) {
	for _, changes := range []string{
		"ALTER TABLE t MODIFY a INT AFTER b", "ALTER TABLE t DROP INDEX by_b", "DROP TABLE t", "RENAME TABLE t TO u; CREATE TABLE t LIKE u",
		"CREATE TABLE u LIKE t; BEGIN; INSERT INTO u SELECT * FROM t; DELETE FROM t; COMMIT",
	} {
		c.mustRunAll("CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, UNIQUE by_b (b))", "INSERT INTO t VALUES (1, 10, 20)",
			"START TRANSACTION WITH CONSISTENT SNAPSHOT")
		definition := c.mustRun("SHOW CREATE TABLE t")
		other.mustRunAll(strings.Split(changes, "; ")...)
		c.expect("SHOW TABLES", "t")
		require.Equal(c.t, definition, c.mustRun("SHOW CREATE TABLE t"), changes)
		c.expect("SELECT * FROM t /* "+changes+" */", "1 | 10 | 20")
		c.mustRunAll("ROLLBACK", "DROP TABLE IF EXISTS t, u")
	}
}
