package sqlengine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/backfill"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

func TestFence(t *testing.T) {
	f := startFixture(t)
	t.Run("StatementWaitsForTheCatalog", func(t *testing.T) {
		testStatementWaitsForTheCatalog(t, f, f.connectToNewDatabase(t, "waiting"))
	})
	t.Run("ReadOnlyList", func(t *testing.T) { testReadOnlyListBesideFence(t, f, f.connectToNewDatabase(t, "listing")) })
	t.Run("CreationFollowsTheDrop", func(t *testing.T) { testCreationFollowsTheDrop(t, f, f.connectToNewDatabase(t, "creating")) })
	t.Run("ChangeFollowsTheName", func(t *testing.T) { testChangeFollowsTheName(t, f, f.connectToNewDatabase(t, "naming")) })
}

func testStatementWaitsForTheCatalog(t *testing.T, f *fixture, c *client) {
	c.mustRun("CREATE TABLE t (id INT PRIMARY KEY) PARTITION BY KEY (id) PARTITIONS 1")
	engine := f.engines[0]
	require.NoError(t, backfill.NewRunner(engine.kv.Client, nil).DropTable(t.Context(), engine.watcher.Get().GetTable("waiting", "t").Table))
	startTime := time.Now()
	c.expect("INSERT INTO t VALUES (1)", "error 1213")
	require.GreaterOrEqual(t, time.Since(startTime), fenceWaitTimeout)
	c.mustRun("TRUNCATE t")
	c.expect("INSERT INTO t VALUES (1)", "affected 1")
}

// A change that has waited for another one resolves its table again.
func testChangeFollowsTheName(t *testing.T, f *fixture, c *client) {
	// runAfter resolves statement's table before the concurrent statements run, and sends it afterwards.
	runAfter := func(statement string, concurrentStatements ...string) error {
		parsed, err := syntax.Parse(statement, syntax.Options{})
		require.NoError(t, err)
		x := &execution{Session: c.Session, ctx: t.Context(), snapshot: f.engines[0].watcher.Get()}
		for _, concurrent := range concurrentStatements {
			c.mustRun(concurrent)
		}
		return x.findSchemaChange(parsed.Node)()
	}
	c.mustRun("CREATE TABLE a (id INT PRIMARY KEY) PARTITION BY KEY (id) PARTITIONS 1")
	c.mustRun("INSERT INTO a VALUES (1)")
	for statement, code := range map[string]sqlerror.Code{
		"DROP TABLE a": sqlerror.DropUnknownTable, "TRUNCATE a": sqlerror.UnknownTable, "RENAME TABLE a TO c": sqlerror.UnknownTable,
		"ALTER TABLE a ADD COLUMN m INT": sqlerror.UnknownTable,
	} {
		err := runAfter(statement, "RENAME TABLE a TO b")
		require.True(t, sqlerror.HasCode(err, code), "%s: %v", statement, err)
		c.expect("SELECT * FROM b", "1")
		c.mustRun("RENAME TABLE b TO a")
	}
	c.mustRun("CREATE TABLE first LIKE a")
	err := runAfter("DROP TABLE first, a", "RENAME TABLE a TO b")
	require.True(t, sqlerror.HasCode(err, sqlerror.DropUnknownTable), "a refused DROP TABLE: %v", err)
	c.expect("SELECT * FROM first", "no rows")
	for _, name := range []string{"truncated", "dropped", "unchanged"} {
		c.mustRun("CREATE TABLE " + name + " LIKE b")
	}
	require.NoError(t, runAfter("DROP TABLE IF EXISTS unchanged, truncated, dropped, unchanged", "TRUNCATE truncated", "DROP TABLE dropped"))
	c.expect("SHOW TABLES", "b\nfirst")
	c.mustRun("DROP TABLE first")
	c.expect("SHOW TABLES", "b")
	c.mustRun("RENAME TABLE b TO a")
	require.NoError(t, runAfter("TRUNCATE a", "TRUNCATE a", "INSERT INTO a VALUES (2)"))
	c.expect("SELECT * FROM a", "no rows")
	require.NoError(t, runAfter("ALTER TABLE a ADD COLUMN n INT", "TRUNCATE a"))
	c.expect("SELECT n FROM a", "no rows")
	require.NoError(t, runAfter("ALTER TABLE a ADD COLUMN m INT, ADD KEY (m), DROP COLUMN n", "TRUNCATE a", "ALTER TABLE a ADD o INT"))
	c.expect("SELECT m, o FROM a", "no rows")
	require.NoError(t, runAfter("DROP TABLE IF EXISTS a", "TRUNCATE a"))
	c.expect("SHOW TABLES", "no rows")
}

// A transaction is serialized at its list only if its tables had their names at that instant.
func testReadOnlyListBesideFence(t *testing.T, f *fixture, c *client) {
	c.mustRun("CREATE TABLEGROUP sales")
	for _, table := range []string{"orders", "items", "new_items"} {
		c.mustRun("CREATE TABLE " + table + " (seller_id INT, order_id INT, PRIMARY KEY (seller_id, order_id)) TABLEGROUP = sales")
	}
	reader := f.connect(t, 0, "root")
	reader.mustRun("USE listing")
	for _, test := range []struct {
		statements                   []string
		expectedItem, expectedCommit string
	}{
		{[]string{"TRUNCATE new_items"}, "9", "affected 0"},
		{[]string{"TRUNCATE items"}, "9", "affected 0"},
		{[]string{"RENAME TABLE items TO old_items", "RENAME TABLE new_items TO items"}, "9", "affected 0"},
	} {
		c.mustRun("REPLACE INTO orders VALUES (1, 7), (1, 8), (1, 9)")
		c.mustRun("REPLACE INTO items VALUES (1, 9)")
		reader.mustRun("START TRANSACTION READ ONLY")
		reader.expect("SELECT order_id FROM orders WHERE seller_id = 1 ORDER BY order_id DESC LIMIT 2", "9\n8")
		c.mustRun("DELETE FROM orders")
		for _, statement := range test.statements {
			c.mustRun(statement)
		}
		reader.expect("SELECT order_id FROM items WHERE seller_id = 1 AND order_id = 9", test.expectedItem)
		reader.expect("COMMIT", test.expectedCommit)
		reader.mustRun("ROLLBACK")
	}
}

// The statement's catalog still has the table, as it does while a DROP is pending.
func testCreationFollowsTheDrop(t *testing.T, f *fixture, c *client) {
	const statement = "CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY) PARTITION BY KEY (id) PARTITIONS 1"
	c.mustRun(statement)
	parsed, err := syntax.Parse(statement, syntax.Options{})
	require.NoError(t, err)
	x := &execution{Session: c.Session, ctx: t.Context(), snapshot: f.engines[0].watcher.Get()}
	c.mustRun("DROP TABLE t")
	require.NoError(t, x.findSchemaChange(parsed.Node)())
	c.expect("SELECT * FROM t", "no rows")
}
