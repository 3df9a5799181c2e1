package sqlengine

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
)

func TestValidation(t *testing.T) {
	f := startFixture(t)
	t.Run("SkipLockedBesideMovedRow", func(t *testing.T) { testSkipLockedBesideMovedRow(t, f, f.connectToNewDatabase(t, "moved")) })
	t.Run("SkipLockedDescending", func(t *testing.T) { testSkipLockedDescending(f.connectToNewDatabase(t, "descending")) })
	t.Run("WidenedColumn", func(t *testing.T) { testWidenedColumn(t, f, f.connectToNewDatabase(t, "widened")) })
	t.Run("StatementWithoutRequest", func(t *testing.T) { testStatementWithoutRequest(t, f, f.connectToNewDatabase(t, "unsent")) })
	t.Run("OwnWriteAfterTypeChange", func(t *testing.T) { testOwnWriteAfterTypeChange(t, f, f.connectToNewDatabase(t, "retyped")) })
	t.Run("JoinThroughLocalIndex", func(t *testing.T) { testJoinThroughLocalIndex(t, f, f.connectToNewDatabase(t, "narrowed")) })
	t.Run("InsertOfFreedValue", func(t *testing.T) { testInsertOfFreedValueKeepsEmptyScan(t, f, f.connectToNewDatabase(t, "freed")) })
	t.Run("WideningKey", func(t *testing.T) { testWideningKey(t, f, f.connectToNewDatabase(t, "widening")) })
	t.Run("EqualityAfterManyBounds", func(t *testing.T) { testEqualityAfterManyBounds(f.connectToNewDatabase(t, "bounds")) })
	t.Run("ConstructedCollision", func(t *testing.T) { testConstructedCollision(t, f, f.connectToNewDatabase(t, "collision")) })
	t.Run("SmallStatements", func(t *testing.T) { testSmallStatements(t, f.connectToNewDatabase(t, "small")) })
	t.Run("RepeatedScans", func(t *testing.T) { testRepeatedScans(t, f, f.connectToNewDatabase(t, "repeated")) })
	t.Run("DisjointLookups", func(t *testing.T) { testDisjointLookups(t, f, f.connectToNewDatabase(t, "disjoint")) })
	t.Run("OrderedScanFallback", func(t *testing.T) { testOrderedScanFallback(t, f, f.connectToNewDatabase(t, "fallback")) })
}

// interruptingSink calls onFirstRow when the first row arrives.
type interruptingSink struct {
	textSink
	onFirstRow func()
}

func (s *interruptingSink) WriteRow(values []rowcodec.Value) error {
	if len(s.lines) == 0 {
		s.onFirstRow()
	}
	return s.textSink.WriteRow(values)
}

// formatList joins the results of format for 0 to count-1.
func formatList(count int, format func(index int) string) string {
	items := make([]string, count)
	for index := range items {
		items[index] = format(index)
	}
	return strings.Join(items, ",")
}

func testSkipLockedBesideMovedRow(t *testing.T, f *fixture, c *client) {
	c.mustRun("CREATE TABLE jobs (queue INT, id INT, run_at INT, PRIMARY KEY (queue, id), KEY (queue, run_at)) PARTITION BY KEY (queue)")
	c.mustRun("INSERT INTO jobs VALUES " + formatList(100, func(index int) string { return fmt.Sprintf("(1, %d, %d)", index, 100+index) }))
	other := f.connect(t, 0, "root")
	// The index gives the order only to the query with a bound on run_at.
	for id, bound := range map[int]string{5: "AND run_at > 0", 6: ""} {
		sink := &interruptingSink{onFirstRow: func() {
			other.mustRun(fmt.Sprint("UPDATE moved.jobs SET run_at = 999 WHERE queue = 1 AND id = ", id))
		}}
		c.mustRun("BEGIN")
		query := "SELECT run_at FROM jobs WHERE queue = 1 " + bound + " ORDER BY run_at FOR UPDATE SKIP LOCKED"
		_, err := c.Execute(c.StartStatement(t.Context(), time.Now()), query, nil, sink)
		require.NoError(t, err)
		require.True(t, slices.IsSorted(sink.lines), "rows are out of order: %q", sink.lines)
		require.Len(t, sink.lines, 100)
		c.mustRun("COMMIT")
	}
}

func testSkipLockedDescending(c *client) {
	c.mustRun("CREATE TABLE jobs (queue INT, id INT, PRIMARY KEY (queue, id)) PARTITION BY KEY (queue)")
	c.mustRun("INSERT INTO jobs VALUES (1, 1), (1, 2), (1, 5), (1, 6)")
	for _, condition := range []string{"id IN (1, 6)", "(id < 3 OR id > 4)"} {
		c.mustRun("BEGIN")
		c.expect("SELECT id FROM jobs WHERE queue = 1 AND "+condition+" ORDER BY id DESC LIMIT 1 FOR UPDATE SKIP LOCKED", "6")
		c.mustRun("COMMIT")
	}
}

// A statement that is planned with the catalog from before an ALTER TABLE must be planned again.
func testWidenedColumn(t *testing.T, f *fixture, c *client) {
	c.mustRun("CREATE TABLE t (id INT PRIMARY KEY, status ENUM('paid'), note CHAR(1), KEY (status))")
	c.mustRun("CREATE TABLE exhausted (id TINYINT AUTO_INCREMENT PRIMARY KEY)")
	c.mustRun("INSERT INTO exhausted VALUES (127)")
	c.expect("INSERT INTO exhausted VALUES (NULL)", "error 1467")
	c.mustRun("CREATE TABLE checked (id INT PRIMARY KEY, body TEXT, CONSTRAINT is_json CHECK (json_valid(body)))")
	c.expect("INSERT INTO checked VALUES (1, 'text')", "error 3819")
	outdated := f.engines[0].watcher.Get()
	c.mustRun("ALTER TABLE checked DROP CHECK is_json")
	c.expect("SELECT id FROM t WHERE id = 5000000000", "no rows")
	c.expect("INSERT INTO t VALUES (5000000000, 'paid', '')", "error 1264")
	for _, clause := range []string{"id BIGINT", "status ENUM('paid', 'refunded')", "note CHAR(2)"} {
		c.mustRun("ALTER TABLE t MODIFY " + clause)
	}
	c.mustRun("ALTER TABLE exhausted MODIFY id INT AUTO_INCREMENT")
	for _, text := range []string{
		"INSERT INTO exhausted VALUES (NULL)", "INSERT INTO checked VALUES (1, 'text')",
		"SELECT id FROM t WHERE id = 5000000000", "SELECT COUNT(*) FROM t WHERE id > 5000000000",
		"SELECT id FROM t WHERE status = 'refunded'", "DELETE FROM t WHERE id = 5000000000",
		"INSERT INTO t VALUES (5000000000, 'paid', '')", "INSERT INTO t VALUES (1, 'refunded', '')", "INSERT INTO t VALUES (1, 'paid', 'ab')",
	} {
		expectStaleSchema(t, c, outdated, text)
	}
}

// expectStaleSchema runs text once with the outdated catalog.
func expectStaleSchema(t *testing.T, c *client, outdated *catalog.Snapshot, text string) {
	var err error
	x, finish := c.startExecution(c.StartStatement(t.Context(), time.Now()), text, new(error))
	x.snapshot, x.sink = outdated, &textSink{}
	x.parsed, err = x.parse(text, c.settings.mode)
	require.NoError(t, err)
	if write, isWrite := x.parsed.Node.(ast.Write); isWrite {
		err = x.runWrite(write)
	} else {
		err = x.runSelect(x.parsed.Node.(ast.Query))
	}
	if finish(); !errors.Is(err, kvclient.ErrStaleSchema) {
		t.Errorf("%s returned %v, expected ErrStaleSchema", text, err)
	}
}

func testStatementWithoutRequest(t *testing.T, f *fixture, c *client) {
	c.mustRun("CREATE TABLE t (seller INT, id INT, v VARCHAR(9), day DATE, PRIMARY KEY (seller, id), KEY (seller, v))")
	c.mustRun("CREATE TABLE unchanged (id INT PRIMARY KEY)")
	c.mustRun("CREATE TABLE dropped (id INT PRIMARY KEY)")
	c.mustRun("INSERT INTO unchanged VALUES (1)")
	const emptyRange = " FROM t WHERE seller = 1 AND v BETWEEN '5' AND '100'"
	c.expect("SELECT id"+emptyRange, "no rows")
	outdated := f.engines[0].watcher.Get()
	for _, statement := range []string{
		"ALTER TABLE t MODIFY v INT", "ALTER TABLE t MODIFY day VARCHAR(9)", "CREATE INDEX added ON t (day)", "DROP TABLE dropped",
	} {
		c.mustRun(statement)
	}
	for _, text := range []string{
		"SELECT id" + emptyRange, "SELECT COUNT(*)" + emptyRange, "SELECT id" + emptyRange + " FOR UPDATE", "DELETE" + emptyRange,
		"SELECT id, (SELECT MAX(id)" + emptyRange + ") FROM unchanged", "INSERT INTO unchanged SELECT id" + emptyRange,
		"SELECT id FROM t WHERE day = 'soon'", "DELETE FROM t WHERE day = 'soon'", "SELECT id FROM t FORCE INDEX (added)",
		"SELECT * FROM t WHERE 1 = 0", "SELECT 1 FROM dropped LIMIT 0", "DELETE FROM dropped WHERE id = NULL", "DELETE FROM dropped WHERE id = 1 LIMIT 0",
	} {
		expectStaleSchema(t, c, outdated, text)
	}
}

// The first partition accepts the version with IsWideningKey while another may already hold a wider key.
func testWideningKey(t *testing.T, f *fixture, c *client) {
	c.mustRun("CREATE TABLE t (id INT PRIMARY KEY)")
	definition := f.engines[0].watcher.Get().Catalog.CloneVT()
	for _, table := range definition.Tables {
		table.IsWideningKey = true
	}
	widening, err := catalog.NewSnapshot(definition, nil)
	require.NoError(t, err)
	for text, expectedErr := range map[string]error{
		"SELECT id FROM t WHERE id = 5": nil, "SELECT id FROM t WHERE id = 5000000000": kvclient.ErrStaleSchema,
	} {
		x, finish := c.startExecution(c.StartStatement(t.Context(), time.Now()), text, new(error))
		x.snapshot, x.sink = widening, &textSink{}
		x.parsed, err = x.parse(text, c.settings.mode)
		require.NoError(t, err)
		err = x.runSelect(x.parsed.Node.(ast.Query))
		finish()
		require.ErrorIs(t, err, expectedErr, text)
	}
}

func testSmallStatements(t *testing.T, c *client) {
	const rowCount, batchRowCount = 260_000, 5000
	c.mustRun("CREATE TABLE items (seller_id BIGINT, order_id INT, n INT, PRIMARY KEY (seller_id, order_id)) PARTITION BY KEY (seller_id)")
	c.mustRun("CREATE TABLE numbers (id INT PRIMARY KEY)")
	c.mustRun("INSERT INTO numbers VALUES " + formatList(batchRowCount, func(index int) string { return fmt.Sprintf("(%d)", index) }))
	c.mustRun("CREATE TABLE events (id INT PRIMARY KEY, status INT, created_at INT, KEY (status))")
	c.mustRun("CREATE TABLE details (seller_id INT, order_id INT, line INT, PRIMARY KEY (seller_id, order_id, line))")
	for first := 0; first < rowCount; first += batchRowCount {
		c.mustRun(fmt.Sprintf("INSERT INTO items SELECT 1, id + %d, 0 FROM numbers", first))
		c.mustRun(fmt.Sprintf("INSERT INTO details SELECT 1, id + %d, 0 FROM numbers", first))
		if first < 120_000 {
			c.mustRun(fmt.Sprintf("INSERT INTO events SELECT id + %d, 1, id + %[1]d FROM numbers", first))
		}
	}
	c.mustRun("BEGIN")
	c.expect("SELECT COUNT(n) FROM numbers LEFT JOIN items ON seller_id = 1 AND order_id = id WHERE id < 1100", "1100")
	c.expect("SELECT COUNT(n) FROM numbers LEFT JOIN items ON seller_id = 1 AND order_id = id AND n > 0 WHERE id < 1100", "0")
	c.expect("COMMIT", "affected 0")

	c.mustRun("INSERT INTO items VALUES (1000000000002, 1, 0), (1000000004000, 1, 0)")
	sellers := formatList(2000, func(index int) string { return fmt.Sprint(1_000_000_000_002 + 2*index) })
	c.expect("UPDATE items SET n = 1 WHERE seller_id IN ("+sellers+")", "affected 2")

	c.expect("DELETE FROM events WHERE status = 1 AND created_at < 3 LIMIT 5000", "affected 3")

	// The filter on the large table gives no key range, and the small one supplies the rest of its key.
	c.mustRun("CREATE TABLE picks (seller_id BIGINT, order_id INT, PRIMARY KEY (seller_id, order_id))")
	c.mustRun("INSERT INTO picks VALUES (1, 7), (1, 8), (2, 7)")
	c.expect("UPDATE picks p JOIN items i ON i.seller_id = p.seller_id AND i.order_id = 9 SET n = 2", "affected 1")
	const pickedItemsQuery = "SELECT COUNT(*) FROM items JOIN picks USING (seller_id, order_id) WHERE n = 0"
	c.expect(pickedItemsQuery, "2") // The transaction must not reuse this plan.
	c.expect(pickedItemsQuery, "2")
	c.mustRun("BEGIN")
	c.expect(pickedItemsQuery, "2")
	c.mustRun("DELETE FROM picks WHERE seller_id = 2")
	c.expect("COMMIT", "affected 0")

	// Each of these visits the hash vectors of all orders.
	c.expect("DELETE FROM details WHERE seller_id = 1 AND order_id < 10", "affected 10")
	c.expect("UPDATE details SET line = 1 WHERE seller_id = 1 AND order_id > 259997", "affected 2")
	c.expect("DELETE FROM details WHERE seller_id = 1 AND order_id + 0 < 20", "error 1197")

	knownissue.Expect(t, "acceptance_depends_on_partitioning", func() error {
		c.mustRun("BEGIN")
		defer c.mustRun("ROLLBACK")
		_, err := c.run("DELETE FROM details WHERE seller_id = 1 AND order_id < 20")
		if sqlerror.HasCode(err, sqlerror.TransactionTooLarge) {
			return knownissue.NewViolation("a DELETE of 10 rows returned %v", err)
		}
		return err
	})
}

func testOwnWriteAfterTypeChange(t *testing.T, f *fixture, c *client) {
	other := f.connect(t, 0, "root")
	for _, statement := range []string{
		"SELECT b FROM t", "SELECT b FROM t WHERE id = 1", "SELECT b FROM t WHERE id IN (1, 2) FOR UPDATE", "UPDATE t SET b = CONCAT(b, 'x') WHERE id = 1",
	} {
		c.mustRun("CREATE TABLE t (id INT PRIMARY KEY, b INT)")
		c.mustRun("BEGIN")
		c.mustRun("INSERT INTO t VALUES (1, 5)")
		other.mustRun("ALTER TABLE retyped.t MODIFY b VARCHAR(5)")
		c.expect(statement, "error 1213")
		c.mustRun("ROLLBACK")
		c.mustRun("DROP TABLE t")
	}
}

// The index narrows the larger table, so the join must not look up and lock each row that the smaller one names.
func testJoinThroughLocalIndex(t *testing.T, f *fixture, c *client) {
	c.mustRun("CREATE TABLE products (id INT PRIMARY KEY, seller INT, price INT, LOCAL INDEX (seller))")
	c.mustRun("CREATE TABLE promotions (product_id INT PRIMARY KEY)")
	c.mustRun("INSERT INTO products VALUES " + formatList(1200, func(index int) string { return fmt.Sprintf("(%d, %d, 0)", index, index/100) }))
	c.mustRun("INSERT INTO promotions VALUES (1), (101), (201)")
	c.mustRun("BEGIN")
	c.expect("UPDATE products JOIN promotions ON product_id = id SET price = 1 WHERE seller = 1", "affected 1")
	other := f.connect(t, 0, "root")
	other.mustRun("BEGIN")
	other.expect("SELECT id FROM narrowed.products WHERE id = 201 FOR UPDATE NOWAIT", "201")
	other.mustRun("ROLLBACK")
	c.expect("COMMIT", "affected 0")
}

// Only error 1062 exempts an empty scan from validation, and an entry that the transaction has deleted causes none.
func testInsertOfFreedValueKeepsEmptyScan(t *testing.T, f *fixture, c *client) {
	other := f.connect(t, 0, "root")
	c.mustRun("CREATE TABLE t (id INT PRIMARY KEY, u INT, c INT, UNIQUE (u))")
	c.mustRun("SET TRANSACTION ISOLATION LEVEL READ COMMITTED")
	c.mustRun("BEGIN")
	c.expect("DELETE FROM t WHERE c = 5", "affected 0")
	other.mustRun("INSERT INTO freed.t VALUES (2, 0, 5)")
	c.expect("UPDATE t SET u = 9 WHERE id = 2", "affected 1")
	c.expect("INSERT INTO t VALUES (1, 0, 0)", "affected 1")
	c.expect("COMMIT", "error 1213")
}
