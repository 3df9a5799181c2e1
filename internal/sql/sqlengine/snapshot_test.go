package sqlengine

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/backfill"
	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
)

func (c *client) mustRunAll(statements ...string) {
	c.t.Helper()
	for _, statement := range statements {
		c.mustRun(statement)
	}
}

func TestSnapshotTransactions(t *testing.T) {
	f := startFixture(t)
	for name, test := range map[string]func(c, other *client){
		"changes": checkSnapshotsIgnoreChanges, "widening": checkReadOnlyWidening, "writes": checkWritesAfterSnapshot,
		"fence": checkSnapshotDuringFence, "import": checkImportedSnapshot, "related": checkRelatedSellers, "size": checkLargeSnapshotReads,
		"id": checkTablesKeyedByID, "unread": checkWideningIgnoresUnreadRows,
	} {
		t.Run(name, func(t *testing.T) {
			c := f.connectToNewDatabase(t, "snapshot_"+name)
			test(c, c.connectToOtherEngine(f))
		})
	}
}

func (c *client) createBalances() {
	c.mustRunAll("DROP TABLE IF EXISTS t, u",
		"CREATE TABLE t (seller INT, id INT, n INT, code INT, PRIMARY KEY (seller, id), KEY by_n (seller, n), UNIQUE KEY by_code (code)) PARTITION BY KEY (seller, id)",
		"INSERT INTO t VALUES (1, 1, 10, 1), (1, 2, 20, 2), (2, 1, 30, 3), (3, 1, 40, 4)")
}

func checkSnapshotsIgnoreChanges(c, other *client) {
	reader := &client{t: c.t}
	reader.Session, _ = c.engine.NewSession(SessionOptions{ConnectionID: 1 << 20, User: "root", Host: "127.0.0.1", Memory: memorybudget.New(1 << 30).NewAccount()})
	defer reader.Close()
	reader.mustRun("USE " + c.database)
	for _, changes := range [][]string{
		{"UPDATE t SET n = n + 1, code = code + 10", "DELETE FROM t WHERE id = 2", "INSERT INTO t VALUES (1, 3, 20, 2)"},
		{"ALTER TABLE t DROP INDEX by_n", "ALTER TABLE t DROP INDEX by_code", "ALTER TABLE t DROP COLUMN n", "UPDATE t SET code = 0"},
		{"CREATE INDEX by_seller_code ON t (seller, code)", "ALTER TABLE t ADD COLUMN added INT DEFAULT 7"},
		{"TRUNCATE t"},
		{"RENAME TABLE t TO u", "CREATE TABLE t LIKE u", "DELETE FROM u"},
		{"DROP TABLE t"},
	} {
		c.createBalances()
		definition, comment := c.mustRun("SHOW CREATE TABLE t"), " /* "+changes[0]+" */"
		c.mustRun("START TRANSACTION WITH CONSISTENT SNAPSHOT")
		reader.mustRunAll("START TRANSACTION READ ONLY", "SELECT n FROM t WHERE seller = 1 AND id = 1")
		other.mustRunAll(changes...)
		c.expect("SHOW TABLES"+comment, "t")
		c.expect("SHOW CREATE TABLE t"+comment, definition)
		c.expect("SELECT n FROM t WHERE code = 3"+comment, "30")
		c.expect("SELECT n FROM t WHERE 1 = 0"+comment, "no rows")
		c.expect("SELECT COUNT(*), SUM(n) FROM t"+comment, "4 | 100")
		for _, session := range []*client{c, reader} {
			session.expect("SELECT * FROM t WHERE seller = 1 ORDER BY id DESC LIMIT 5"+comment, "1 | 2 | 20 | 2\n1 | 1 | 10 | 1")
			session.expect("SELECT id FROM t WHERE seller = 1 AND n = 20"+comment, "2")
			session.expect("SELECT n FROM t WHERE seller = 1 AND id = 2"+comment, "20")
			session.mustRun("COMMIT")
		}
	}
}

func checkImportedSnapshot(c, other *client) {
	const begin, query = "START TRANSACTION WITH CONSISTENT SNAPSHOT", "SELECT SUM(n) FROM t"
	c.createBalances()
	c.expect("SELECT @@hotsplit_snapshot_id", "NULL")
	c.expect("SET hotsplit_snapshot_id = 'a'", "error 1238")
	c.mustRun(begin)
	id := c.mustRun("SELECT @@hotsplit_snapshot_id")
	c.mustRunAll("COMMIT", "UPDATE t SET n = n + 1")
	for _, invalid := range []string{"'1" + id + "'", "'" + id[1:] + "'", "'" + id + " '", "'0-0'", "'yes'", "5", "NULL"} {
		other.expect("SET hotsplit_import_snapshot = "+invalid, "error 1231")
	}
	other.mustRunAll("SET hotsplit_import_snapshot = '"+id+"'", begin)
	other.expect(query, "100")
	other.expect("SELECT @@hotsplit_snapshot_id", id)
	other.mustRun("UPDATE t SET n = 0 WHERE seller = 3")
	other.expect("COMMIT", "error 1213") // Its read is outdated.
	other.mustRun("ROLLBACK")
	other.expect(query, "104")

	other.mustRun(begin)
	c.mustRun("TRUNCATE TABLE t")
	other.expect(query, "100")
	other.mustRun("COMMIT")
	other.expect(query, "NULL")
	other.expect(begin, "error 1412")
	other.mustRunAll("ROLLBACK", "SET hotsplit_import_snapshot = DEFAULT", begin)
	other.expect(query, "NULL")
	other.mustRun("COMMIT")
}

// A schema change reaches the partitions before the catalog.
func checkSnapshotDuringFence(c, other *client) {
	c.createBalances()
	table := c.engine.watcher.Get().GetTable(c.database, "t").Table
	require.NoError(c.t, backfill.NewRunner(other.engine.kv.Client, nil).DropTable(c.t.Context(), table))
	c.mustRun("START TRANSACTION WITH CONSISTENT SNAPSHOT")
	c.expect("SELECT SUM(n) FROM t", "100")
	c.mustRun("COMMIT")
}

func checkReadOnlyWidening(c, other *client) {
	for change, expected := range map[string]string{
		"UPDATE t SET n = 31 WHERE seller = 2":       "31",
		"UPDATE t SET n = 31 WHERE seller IN (1, 2)": "error 1213",
		"INSERT INTO t VALUES (1, 9, 1, 9)":          "error 1213",
	} {
		c.createBalances()
		c.mustRunAll("START TRANSACTION READ ONLY", "SELECT SUM(n) FROM t WHERE seller = 1")
		other.mustRun(change)
		c.expect("SELECT n FROM t WHERE seller = 2 AND id = 1", expected)
		c.mustRun("ROLLBACK")
	}
	// The first query has cached a column that it did not read.
	c.createBalances()
	c.mustRunAll("START TRANSACTION READ ONLY", "SELECT code FROM t WHERE seller = 1 AND id = 1")
	other.mustRun("UPDATE t SET n = n + 1 WHERE id = 1")
	c.expect("SELECT n FROM t WHERE seller = 2 AND id = 1", "31")
	c.expect("SELECT n FROM t WHERE seller = 1 AND id = 1", "11")
	c.mustRun("COMMIT")

	c.mustRunAll("CREATE TABLE notes (seller INT, id INT, PRIMARY KEY (seller, id))", "INSERT INTO notes VALUES (3, 1)",
		"START TRANSACTION READ ONLY", "SELECT n FROM t WHERE seller = 3")
	other.mustRunAll("UPDATE t SET n = 0 WHERE seller = 3", "DELETE FROM notes")
	c.expect("SELECT id FROM notes WHERE seller = 3", "1")
	c.mustRun("COMMIT")

	c.createBalances()
	c.mustRun("START TRANSACTION READ ONLY")
	c.expect("SELECT SUM(b.n) FROM t a JOIN t b ON b.code = a.code + 2 WHERE a.seller = 1", "70")
	other.mustRunAll("CREATE TABLE u (id INT PRIMARY KEY)", "INSERT INTO u VALUES (5)")
	c.expect("SELECT id FROM u", "5")
	c.mustRun("COMMIT")
}

func checkRelatedSellers(c, other *client) {
	c.mustRunAll("CREATE TABLE orders (seller INT, id INT, number INT, code INT, n INT, PRIMARY KEY (seller, id), UNIQUE (seller, number), UNIQUE (code))",
		"CREATE TABLE sellers (seller INT PRIMARY KEY, n INT)", "CREATE TABLE balances (seller INT PRIMARY KEY, n INT)",
		"CREATE TABLE narrow (seller INT PRIMARY KEY, n INT) LAST_HASH_BITS = 3",
		"INSERT INTO orders VALUES (8, 1, 5, 6, 0)", "INSERT INTO sellers VALUES (8, 0)", "INSERT INTO balances VALUES (8, 0)", "INSERT INTO narrow VALUES (8, 0)")
	tables := []string{"orders", "sellers", "balances", "narrow"}
	for index, source := range []string{"orders WHERE number = 5 AND", "orders WHERE number = 7 AND", "orders WHERE code = 6 AND", "sellers WHERE", "narrow WHERE"} {
		c.mustRunAll("START TRANSACTION READ ONLY", "SELECT n FROM "+source+" seller = 8")
		for _, table := range tables {
			other.mustRun("UPDATE " + table + " SET n = n + 1")
		}
		for _, table := range tables {
			c.expect("SELECT n FROM "+table+" WHERE seller = 8 /* "+source+" */", strconv.Itoa(index))
		}
		c.mustRun("COMMIT")
	}
}

// The keys pass the limit of a transaction, and their records would pass the session's memory.
func checkLargeSnapshotReads(c, other *client) {
	c.createNamedRows()
	for _, test := range []struct {
		memoryBytes      int64
		change, expected string
	}{{1 << 30, "DO 0", "7"}, {24 << 20, "DO 0", "7"}, {1 << 30, "INSERT INTO t VALUES (1, CONCAT(REPEAT('x', 900), 19999))", "error 1213"}} {
		reader := c.startLargeSnapshotReader(test.memoryBytes)
		other.mustRun(test.change)
		reader.expect("SELECT id FROM u WHERE id = 7", test.expected)
		reader.Close()
	}
}

func (c *client) createNamedRows() {
	c.mustRunAll("CREATE TABLE t (seller INT, name VARBINARY(1000), PRIMARY KEY (seller, name))", "CREATE TABLE u (id INT PRIMARY KEY)", "INSERT INTO u VALUES (7)")
}

// startLargeSnapshotReader returns a new session whose READ ONLY transaction has read 20,000 long keys of seller 1.
func (c *client) startLargeSnapshotReader(memoryBytes int64) *client {
	reader := &client{t: c.t}
	reader.Session, _ = c.engine.NewSession(SessionOptions{ConnectionID: 1 << 20, User: "root", Host: "127.0.0.1", Memory: memorybudget.New(memoryBytes).NewAccount()})
	reader.mustRunAll("USE "+c.database, "START TRANSACTION READ ONLY")
	names := make([]rowcodec.Value, 200)
	for start := 0; start < 20_000; start += len(names) {
		for index := range names {
			names[index] = rowcodec.NewString(strings.Repeat("x", 900) + strconv.Itoa(start+index))
		}
		reader.mustRun("SELECT 1 FROM t WHERE seller = 1 AND name IN (?"+strings.Repeat(", ?", len(names)-1)+")", names...)
		require.NoError(c.t, reader.ChargeTransaction())
	}
	return reader
}

// checkResultDespiteChange returns a violation if query gets 1213, and requires expected otherwise.
func (c *client) checkResultDespiteChange(query, expected string) error {
	actual, _ := c.run(query)
	if actual == "error 1213" {
		return knownissue.NewViolation("%s got 1213, expected %s", query, expected)
	}
	require.Equal(c.t, expected, actual)
	return nil
}

// With 24 MiB, the reader also discards the keys that it has recorded in memory. The last range is read after the limit.
func checkWideningIgnoresUnreadRows(c, other *client) {
	c.createNamedRows()
	for _, test := range []struct {
		memoryBytes      int64
		change, expected string
	}{
		{1 << 30, "INSERT INTO t VALUES (1, 'unread')", "7"},
		{24 << 20, "INSERT INTO t VALUES (1, 'also unread')", "7"},
		{24 << 20, "INSERT INTO t VALUES (1, CONCAT(REPEAT('x', 900), 0))", "error 1213"},
		{24 << 20, "INSERT INTO t VALUES (1, 'yes')", "error 1213"},
	} {
		reader := c.startLargeSnapshotReader(test.memoryBytes)
		reader.expect("SELECT COUNT(*) FROM t WHERE seller = 1 AND name > 'y'", "0")
		other.mustRun(test.change)
		reader.expect("SELECT id FROM u WHERE id = 7", test.expected)
		reader.Close()
	}
}

func checkTablesKeyedByID(c, other *client) {
	c.mustRunAll("CREATE TABLE t (id INT PRIMARY KEY, n INT)", "CREATE TABLE u LIKE t", "INSERT INTO t VALUES (8, 0)", "INSERT INTO u VALUES (8, 0)",
		"START TRANSACTION READ ONLY", "SELECT n FROM t WHERE id = 8")
	defer c.mustRun("ROLLBACK")
	other.mustRunAll("UPDATE t SET n = 1", "UPDATE u SET n = 1")
	knownissue.Expect(c.t, "read_only_misses_table_keyed_by_id", func() error { return c.checkResultDespiteChange("SELECT n FROM u WHERE id = 8", "0") })
}

func checkWritesAfterSnapshot(c, other *client) {
	for changedSeller, expected := range map[string]string{"1": "error 1213", "3": "affected 0"} {
		c.createBalances()
		c.mustRun("START TRANSACTION WITH CONSISTENT SNAPSHOT")
		other.mustRun("UPDATE t SET n = 0 WHERE seller = " + changedSeller)
		c.expect("SELECT SUM(n) FROM t WHERE seller = 1", "30")
		c.mustRun("UPDATE t SET n = 1 WHERE seller = 2 AND id = 1")
		c.expect("COMMIT", expected)
	}
}

// It has a cluster of its own, on which no snapshot has started the history.
func TestPastQueries(t *testing.T) {
	f := startFixture(t)
	c := f.connectToNewDatabase(t, "past")
	other := c.connectToOtherEngine(f)
	getTime := func() rowcodec.Value {
		return rowcodec.NewString(c.mustRun("SELECT NOW(6)"))
	}
	beforeTable := getTime()
	c.createBalances()
	beforeHistory := getTime()
	c.mustRun("UPDATE t SET n = n + 1")
	other.mustRun("START TRANSACTION WITH CONSISTENT SNAPSHOT") // It makes the stores record history.
	past := getTime()
	c.mustRun("DELETE FROM t WHERE seller = 1")
	const query = "SELECT SUM(n) FROM t AS OF TIMESTAMP ? "
	c.expect(query, "104", past)
	c.expect(query, "72", getTime())
	c.expect(query+"old WHERE old.code = 2", "21", past)
	c.expect(query, "error 1412", beforeTable)
	c.expect(query, "error 1210", beforeHistory)
	c.expect(query, "error 1210", rowcodec.NewString("2999-01-01"))
	c.expect(query, "error 1210", rowcodec.NewString("1900-01-01"))
	c.expect(query, "error 1525", rowcodec.NewString("yesterday"))
	c.expect(query, "error 1525", rowcodec.Value{})
	c.expect(query+"FOR SHARE", "error 1235", past)
	c.expect(query+"WHERE id IN (SELECT id FROM t)", "error 1235", past)
	c.expect("INSERT INTO t SELECT * FROM t AS OF TIMESTAMP ?", "error 1235", past)
	c.expect("SELECT * FROM information_schema.schemata AS OF TIMESTAMP ?", "error 1235", past)

	// A forward jump of most wall clocks leaves the timestamps ahead, so the delete seems not to have happened yet.
	c.engine.kv.Config.Pool.GetClock().Raise(hlc.FromTime(time.Now().Add(time.Hour)))
	c.mustRun("DELETE FROM t")
	c.expect(query, "error 1210", getTime())
	// The stores keep the refusal for when the wall time has reached the timestamps.
	require.Eventually(t, func() bool {
		_, err := c.run(query, getTime())
		return err != nil && strings.Contains(err.Error(), "after a jump of the stores' clocks")
	}, time.Minute, 10*time.Millisecond)
}
