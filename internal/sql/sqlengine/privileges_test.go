package sqlengine

import (
	"testing"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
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

	t.Run("known issue", func(t *testing.T) {
		writer := connectWithGrants(t, "writer", "DELETE ON t", "CREATE, INSERT, UPDATE ON other")
		for _, statement := range []string{
			"ANALYZE TABLE d.t",
			"ALTER TABLE d.t DISABLE KEYS",
			"CREATE TABLE IF NOT EXISTS d.other LIKE d.t",
			"SELECT column_name FROM information_schema.columns WHERE table_name = 't'",
			"INSERT INTO d.other VALUES (1, 1) ON DUPLICATE KEY UPDATE v = VALUES(v)",
		} {
			knownissue.Expect(t, "statements_need_fewer_privileges", func() error {
				switch output, err := writer.run(statement); {
				case output == "no rows" || sqlerror.HasCode(err, sqlerror.TableAccessDenied):
					return nil
				case err != nil:
					return err
				}
				return knownissue.NewViolation("%s succeeded without the privilege that MySQL requires", statement)
			})
		}
	})
}
