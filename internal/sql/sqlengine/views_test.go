package sqlengine

import (
	"io"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

func TestViewPrivileges(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for name, run := range map[string]func(t *testing.T, root, user *client){
		"explain": testExplainOfView, "table_lock": testLockOfView, "system_table": testViewOfSystemTable,
		"later_grant": testLaterGrantInSnapshot, "unrelated_grant": testUnrelatedGrant, "running_load": testRevocationDuringLoad,
		"syntax_trees": testViewTreesAreReserved, "blind_update": testBlindUpdateBesideRevocations,
	} {
		t.Run(name, func(t *testing.T) {
			root := f.connectToNewDatabase(t, "of_"+name)
			root.mustRunAll("CREATE TABLE staff (id INT PRIMARY KEY, salary INT)", "INSERT INTO staff VALUES (1, 100)",
				"CREATE VIEW inner_view AS SELECT * FROM staff", "CREATE VIEW report AS SELECT * FROM inner_view",
				"DROP USER IF EXISTS reader", "CREATE USER reader", "GRANT CREATE VIEW, LOCK TABLES ON own.* TO reader", "GRANT INSERT ON unused TO reader")
			user := f.connect(t, 0, "reader")
			user.mustRun("USE of_" + name)
			run(t, root, user)
		})
	}
}

func testExplainOfView(_ *testing.T, root, user *client) {
	for _, grant := range []string{"SELECT, SHOW VIEW ON report", "SELECT ON staff", "SELECT ON inner_view"} {
		root.mustRun("GRANT " + grant + " TO reader")
		user.expect("EXPLAIN SELECT * FROM report", "error 1345")
	}
	root.mustRun("GRANT SHOW VIEW ON inner_view TO reader")
	user.mustRun("EXPLAIN SELECT * FROM report")
	root.mustRun("REVOKE SELECT ON staff FROM reader")
	user.expect("EXPLAIN SELECT * FROM report", "error 1345")
}

func testLockOfView(_ *testing.T, root, user *client) {
	root.mustRunAll("CREATE DATABASE own", "GRANT SELECT ON own.* TO reader", "GRANT SELECT ON staff TO reader", "CREATE VIEW own.granted AS SELECT * FROM staff")
	user.mustRun("CREATE VIEW own.report AS SELECT * FROM staff")
	user.expect("LOCK TABLES own.report READ", "error 1356")
	user.mustRunAll("LOCK TABLES own.granted READ", "UNLOCK TABLES")
}

func testViewOfSystemTable(_ *testing.T, root, user *client) {
	const query = " VIEW users AS SELECT user FROM mysql.user WHERE user = 'reader'"
	root.mustRunAll("CREATE"+query, "GRANT SELECT ON users TO reader")
	user.expect("SELECT * FROM users", "reader")
	root.mustRun("ALTER DEFINER = reader" + query)
	root.expect("SELECT * FROM users", "error 1356")
	root.mustRun("ALTER DEFINER = CURRENT_USER SQL SECURITY INVOKER" + query)
	user.expect("SELECT * FROM users", "error 1356")
}

func testLaterGrantInSnapshot(_ *testing.T, root, user *client) {
	root.mustRunAll("CREATE TABLE unchanged (id INT PRIMARY KEY)", "GRANT SELECT ON inner_view TO reader")
	user.mustRun("START TRANSACTION WITH CONSISTENT SNAPSHOT")
	root.mustRunAll("ALTER VIEW report AS SELECT id FROM staff", "ALTER VIEW inner_view AS SELECT id FROM staff", "ALTER TABLE staff DROP salary",
		"GRANT SELECT, SHOW VIEW ON report TO reader", "GRANT SELECT ON staff TO reader", "GRANT SELECT ON unchanged TO reader")
	for _, statement := range []string{"SELECT * FROM report", "SELECT * FROM staff", "SHOW CREATE VIEW report", "SELECT * FROM information_schema.columns"} {
		user.expect(statement, "error 1412")
	}
	user.expect("SELECT * FROM unchanged", "no rows")
	user.expect("SELECT * FROM inner_view", "1 | 100") // The account could read it at the snapshot's instant.
	user.mustRun("COMMIT")
	user.expect("SELECT * FROM report", "1")
}

func testUnrelatedGrant(_ *testing.T, root, user *client) {
	const query = "SELECT SUM(salary) FROM report"
	root.mustRunAll("GRANT SELECT ON report TO reader", "CREATE VIEW other AS SELECT 1")
	user.mustRun("START TRANSACTION READ ONLY")
	user.expect(query, "100")
	root.mustRunAll("CREATE USER unrelated", "DROP VIEW other", "INSERT INTO staff VALUES (2, 200)")
	user.expect(query, "100")
	user.mustRun("COMMIT")
}

func testRevocationDuringLoad(t *testing.T, root, user *client) {
	root.mustRun("GRANT INSERT ON staff TO reader")
	user.options.OpenLocalFile = func(string) (io.ReadCloser, error) {
		revoke := callbackReader(func() { root.mustRun("REVOKE INSERT ON staff FROM reader") })
		return io.NopCloser(io.MultiReader(strings.NewReader("2\t0\n3\t0\n"), revoke, strings.NewReader("4\t0\n5\t0\n"))), nil
	}
	user.mustRun("SET hotsplit_load_batch_rows = 1")
	_, err := user.run("LOAD DATA LOCAL INFILE 'staff' INTO TABLE staff")
	require.True(t, sqlerror.HasCode(err, sqlerror.TableAccessDenied), "%v", err)
	root.expect("SELECT COUNT(*) FROM staff WHERE id > 3", "0")
}

func testViewTreesAreReserved(_ *testing.T, root, _ *client) {
	root.mustRun("CREATE VIEW large AS WITH unused AS (SELECT 1" + strings.Repeat(", 1", 1000) + ") SELECT 1 AS c")
	root.expect("SELECT c FROM large", "1")
	root.expect("SELECT c FROM large"+strings.Repeat(" UNION SELECT c FROM large", 100), "error 3170")
}

func testBlindUpdateBesideRevocations(t *testing.T, root, user *client) {
	root.mustRunAll("CREATE VIEW settings AS SELECT 1 AS bonus", "GRANT SELECT, UPDATE ON * TO reader", "UPDATE staff SET salary = 0")
	updateCount := int64(0)
	stop := repeatInBackground(func() {
		if _, err := user.run("UPDATE staff SET salary = salary + (SELECT bonus FROM settings) WHERE id = 1"); err == nil {
			updateCount++
		}
	})
	for range 20 {
		root.mustRunAll("CREATE USER visitor", "DROP USER visitor")
	}
	stop()
	require.Positive(t, updateCount)
	root.expect("SELECT salary - ? FROM staff", "0", rowcodec.NewInt(updateCount))
}

func TestLateRouterUsesNoOutdatedView(t *testing.T) {
	t.Parallel()
	f, root := createClerk(t)
	root.mustRunAll("INSERT INTO notes VALUES (1)", "CREATE VIEW settings AS SELECT 19 AS rate", "CREATE DEFINER = clerk VIEW report AS SELECT * FROM notes")
	engine := f.startDelayedEngine(t)
	root.mustRunAll("ALTER VIEW settings AS SELECT 21 AS rate", "REVOKE SELECT ON *.* FROM clerk")
	var running sync.WaitGroup
	for _, statement := range []string{
		"SELECT * FROM settings", "SET @rate = (SELECT rate FROM settings)", "SELECT missing FROM settings", "SELECT 0 UNION ALL SELECT * FROM report LIMIT 1",
		"INSERT INTO notes SELECT rate FROM settings", "INSERT INTO notes VALUES ((SELECT rate FROM settings))",
	} {
		late := f.connectToEngine(t, engine.Engine, "root")
		late.mustRunAll("USE shop", "SET hotsplit_check_inserts = OFF", "BEGIN")
		running.Go(func() { late.expect(statement, "error 1213") })
	}
	running.Wait()
}

func TestViewNeedsNoController(t *testing.T) {
	t.Parallel()
	f, root := createClerk(t)
	root.mustRunAll("CREATE VIEW settings AS SELECT 19 AS rate", "SELECT * FROM notes")
	f.processes.Controllers[0].Kill()
	root.expect("SELECT * FROM settings", "19")
}

func TestViewChangeFromOutdatedDefinitionLosesNothing(t *testing.T) {
	t.Parallel()
	f := startFixtureAt(t, clusterversion.Oldest)
	first, second := f.connectToNewDatabase(t, "shop"), f.connect(t, 1, "root")
	for statement, expected := range map[string]string{
		"RENAME TABLE report TO renamed": "renamed | select 2 | INVOKER", "ALTER VIEW report AS select 3": "report | select 3 | INVOKER",
	} {
		first.mustRunAll("DROP VIEW IF EXISTS report, renamed", "CREATE VIEW report AS select 1")
		replace := sync.OnceValue(func() error {
			_, err := second.run("CREATE OR REPLACE SQL SECURITY INVOKER VIEW shop.report AS select 2")
			return err
		})
		_, err := first.Execute(controlclient.WithSchemaPrecondition(t.Context(), replace), statement, nil, &textSink{})
		require.NoError(t, err)
		first.expect("SELECT table_name, view_definition, security_type FROM information_schema.views", expected)
	}
}
