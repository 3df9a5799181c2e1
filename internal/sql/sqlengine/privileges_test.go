package sqlengine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestStatementsNeedMySQLPrivileges(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	root := f.connectToNewDatabase(t, "d")
	root.mustRun("CREATE TABLE t (id INT PRIMARY KEY, v INT)")
	root.mustRun("CREATE TABLE other LIKE t")
	connectWithGrants := func(t *testing.T, user string, grants ...string) *client {
		root.mustRun("CREATE USER " + user)
		for _, grant := range grants {
			root.mustRun("GRANT " + grant + " TO " + user)
		}
		return f.connect(t, 0, user)
	}

	t.Run("FOR UPDATE", func(t *testing.T) {
		const lockingRead = "SELECT * FROM d.t WHERE id = 1 FOR UPDATE"
		reader := connectWithGrants(t, "reader", "SELECT ON d.*", "ALL ON other")
		reader.expect("SELECT * FROM d.t FOR SHARE", "no rows")
		reader.expect("SELECT * FROM d.t, d.other FOR UPDATE OF other", "no rows")
		reader.expect("SELECT * FROM d.other WHERE id IN (SELECT id FROM d.t) FOR UPDATE", "no rows")
		reader.expect("SELECT * FROM d.t, d.other FOR UPDATE", "error 1142")
		reader.expect("SELECT * FROM ("+lockingRead+") derived", "error 1142")
		for _, privilege := range []string{"UPDATE ON t", "DELETE ON t", "LOCK TABLES ON d.*"} {
			root.mustRun("GRANT " + privilege + " TO reader")
			reader.expect(lockingRead, "no rows")
			root.mustRun("REVOKE " + privilege + " FROM reader")
			reader.expect(lockingRead, "error 1142")
		}
	})

	t.Run("SET DEFAULT ROLE", func(t *testing.T) {
		clerk := connectWithGrants(t, "clerk")
		clerk.mustRun("SET DEFAULT ROLE ALL TO clerk")
		clerk.expect("SET DEFAULT ROLE ALL TO clerk, reader", "error 1227")
		root.mustRun("GRANT CREATE USER ON *.* TO clerk")
		clerk.mustRun("SET DEFAULT ROLE ALL TO clerk, reader")
	})

	for index, test := range []struct{ statement, insufficientGrant, addedGrant, refusal, result string }{
		{"ANALYZE TABLE d.t", "SELECT ON t", "INSERT ON t", "error 1142", "d.t | analyze | status | OK"},
		{"ANALYZE TABLE d.t", "INSERT ON t", "SELECT ON t", "error 1142", "d.t | analyze | status | OK"},
		{"ALTER TABLE d.t DISABLE KEYS", "INSERT, INDEX ON t", "ALTER ON t", "error 1142", ""},
		{"CREATE TABLE IF NOT EXISTS d.other LIKE d.t", "CREATE ON d.*", "SELECT ON t", "error 1142", ""},
		{"INSERT INTO d.other VALUES (1, 1) ON DUPLICATE KEY UPDATE v = VALUES(v)", "INSERT, UPDATE ON other", "SELECT ON other", "error 1142", ""},
		{"INSERT INTO d.other VALUES (1, 1) AS new ON DUPLICATE KEY UPDATE v = new.v", "INSERT, UPDATE ON other", "SELECT ON other", "error 1142", ""},
		{"SELECT DISTINCT privileges FROM information_schema.columns WHERE table_name = 't'", "DELETE, ALTER ON d.*", "INSERT, UPDATE ON t", "no rows", "insert,update"},
		{"SELECT column_name FROM information_schema.key_column_usage WHERE table_name = 't'", "DELETE ON t", "REFERENCES ON t", "no rows", "id"},
		{"SHOW COLUMNS FROM d.t LIKE 'id'", "DELETE ON t", "INSERT ON t", "no rows", ""},
		{"SHOW COLUMNS FROM d.t", "INSERT ON d.*", "SELECT ON d.*", "error 1142", ""},
		{"SHOW INDEX FROM d.t", "INSERT ON d.*", "DELETE ON t", "error 1142", ""},
	} {
		t.Run(test.statement, func(t *testing.T) {
			user := fmt.Sprint("user", index)
			c := connectWithGrants(t, user, test.insufficientGrant)
			c.expect(test.statement, test.refusal)
			root.mustRun("GRANT " + test.addedGrant + " TO " + user)
			output := c.mustRun(test.statement)
			assert.NotEqual(t, test.refusal, output)
			assert.Contains(t, output, test.result)
		})
	}
}

func TestForeignKeyErrorHidesTablesWithoutPrivileges(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	root, _ := startFamily(t, f, "d")
	for _, statement := range []string{
		"INSERT INTO c VALUES (1, 1)", "CREATE TABLE codes (code INT PRIMARY KEY, region INT, UNIQUE (region))", "INSERT INTO codes VALUES (1, 1), (2, 2)",
		"CREATE TABLE uses (region INT PRIMARY KEY, FOREIGN KEY (region) REFERENCES codes (region) ON UPDATE CASCADE)",
		"SET foreign_key_checks = 0", "INSERT INTO uses VALUES (1), (3)",
	} {
		root.mustRun(statement)
	}
	for index, test := range []struct{ statement, table, otherTable, refusal, message, detail string }{
		{"INSERT INTO d.c VALUES (3, 1)", "c", "p", "error 1452", "Cannot add or update a child row: a foreign key constraint fails", "REFERENCES `p`"},
		{"UPDATE d.p SET id = 3 WHERE id = 1", "p", "c", "error 1451", "Cannot delete or update a parent row: a foreign key constraint fails", "`d`.`c`"},
		{"UPDATE d.codes SET region = 3 WHERE code = 1", "codes", "uses", "error 1761", "Foreign key constraint would lead to a duplicate entry in a child table", "'uses'"},
	} {
		user := fmt.Sprint("user", index)
		root.mustRun("CREATE USER " + user)
		root.mustRun("GRANT ALL ON " + test.table + " TO " + user)
		session := f.connect(t, 0, user)
		output, err := session.run(test.statement)
		assert.Equal(t, test.refusal, output)
		assert.EqualError(t, err, test.message)
		assert.NotContains(t, session.mustRun("SHOW ERRORS"), test.detail)
		root.mustRun("GRANT INDEX ON " + test.otherTable + " TO " + user)
		_, err = session.run(test.statement)
		assert.ErrorContains(t, err, test.detail)
	}
}
