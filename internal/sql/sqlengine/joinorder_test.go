package sqlengine

import (
	"fmt"
	"testing"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

func TestJoinThroughUnselectiveIndexLocksOnlyJoinedRows(t *testing.T) {
	f := startFixture(t)
	c, other := f.connectToNewDatabase(t, "shop"), f.connect(t, 0, "root")
	c.mustRun("CREATE TABLE products (id INT PRIMARY KEY, active INT, price INT, LOCAL INDEX (active))")
	c.mustRun("CREATE TABLE promotions (product_id INT PRIMARY KEY)")
	c.mustRun("INSERT INTO products VALUES " + formatList(1200, func(index int) string { return fmt.Sprintf("(%d, 1, 0)", index) }))
	c.mustRun("INSERT INTO promotions VALUES (1)")
	c.mustRun("BEGIN")
	c.expect("UPDATE products JOIN promotions ON product_id = id SET price = 1 WHERE active = 1", "affected 1")
	other.mustRun("BEGIN")
	other.expect("SELECT id FROM shop.products WHERE id = 2 FOR UPDATE NOWAIT", "2")
}

func TestLargeJoinIgnoresUnjoinedRows(t *testing.T) {
	const rowCount = 4100
	f := startFixture(t)
	c, other := f.connectToNewDatabase(t, "shop"), f.connect(t, 0, "root")
	c.mustRun("CREATE TABLE orders (id INT PRIMARY KEY)")
	c.mustRun("CREATE TABLE items (order_id INT, line INT, quantity INT, PRIMARY KEY (order_id, line)) PARTITION BY KEY (order_id)")
	c.mustRun("INSERT INTO orders VALUES " + formatList(rowCount, func(index int) string { return fmt.Sprintf("(%d)", index) }))
	c.mustRun("INSERT INTO items SELECT id, 1, 1 FROM orders")
	c.mustRun("INSERT INTO items VALUES (-1, 1, 0)")
	c.expect("UPDATE orders LEFT JOIN items ON order_id = id AND 1 / quantity > 1 SET quantity = 2", "affected 0")

	c.mustRun("BEGIN")
	c.expect("UPDATE orders LEFT JOIN items ON order_id = id SET quantity = IF(id = 0, 2, 1)", "affected 1")
	other.mustRun("INSERT INTO shop.items VALUES (-2, 1, 1)")
	c.expect("COMMIT", "affected 0")
}

// MySQL answers each query from indexes. The tables have more rows than the planner counts.
func TestIndexedQueriesVisitFewKeys(t *testing.T) {
	const rowCount, maxKeyCount = 4000, 20
	c := startFixture(t).connectToNewDatabase(t, "shop")
	c.mustRun("CREATE TABLE orders (id INT PRIMARY KEY, state INT, KEY (state))")
	c.mustRun("CREATE TABLE items (id INT PRIMARY KEY, order_id INT, quantity INT, KEY (order_id))")
	c.mustRun("CREATE TABLE parcels (seller INT, id INT, sent INT, code CHAR(9), PRIMARY KEY (seller, id), KEY (seller, sent), KEY (seller, code)) PARTITION BY KEY (seller)")
	c.mustRun("CREATE TABLE picks (item_id INT PRIMARY KEY)")
	c.mustRun("INSERT INTO orders VALUES " + formatList(rowCount, func(index int) string { return fmt.Sprintf("(%d, 0)", index) }))
	c.mustRun("INSERT INTO items SELECT id, id DIV 2, 3 FROM orders")
	c.mustRun("INSERT INTO parcels SELECT 1, id, NULLIF(id, 7), CONCAT('P-', id) FROM orders")
	c.mustRun("INSERT INTO picks VALUES (5), (9)")
	c.mustRun("CREATE VIEW order_items AS SELECT o.state, i.* FROM items i JOIN orders o ON o.id = i.order_id")
	const totals = "(SELECT order_id, SUM(quantity) total FROM items GROUP BY order_id) d"
	for _, test := range []struct {
		query, expected string
		countedRowCount int
	}{
		{"SELECT SUM(i.id) FROM items i LEFT JOIN orders o ON o.id = i.order_id WHERE o.id = 7", "29", 0},
		{"SELECT SUM(i.id) FROM orders o JOIN items i ON i.order_id = o.id WHERE i.order_id = 7 AND o.state = 0", "29", 0},
		{"SELECT id FROM orders o WHERE EXISTS (SELECT 1 FROM items i WHERE i.order_id = o.id AND i.id IN (14, 15) LIMIT 1)", "7", 0},
		{"SELECT id FROM orders WHERE id = 7 AND id IN (SELECT order_id FROM items)", "7", 0},
		{"SELECT COUNT(*) FROM items WHERE order_id IN (7, 8) AND order_id = 7", "2", 0},
		{"SELECT id FROM orders WHERE id IN (7, 3000) AND id NOT IN (SELECT id FROM items WHERE id < 100)", "3000", 0},
		{"SELECT id FROM orders WHERE (id, state) IN (SELECT order_id, quantity - 3 FROM items WHERE id = 14)", "7", 0},
		{"SELECT order_id FROM (SELECT * FROM (SELECT * FROM items) a) b WHERE id = 14", "7", 0},
		{"SELECT SUM(id) FROM order_items WHERE order_id = 7", "29", 0},
		{"SELECT SUM(v.id) FROM orders o JOIN order_items v ON v.order_id = o.id WHERE o.id IN (7, 8)", "62", 0},
		{"SELECT total FROM " + totals + " WHERE order_id = 7", "6", 0},
		{"SELECT total FROM orders o LEFT JOIN " + totals + " ON d.order_id = o.id WHERE o.id IN (7, 3000) ORDER BY o.id", "6\nNULL", 0},
		{"SELECT COUNT(*) FROM (SELECT id FROM orders UNION ALL SELECT id FROM items) d WHERE id = 7", "2", 0},
		{"SELECT MAX(n) FROM (SELECT order_id, ROW_NUMBER() OVER (PARTITION BY order_id) n FROM items) d WHERE order_id = 7", "2", 0},
		{"SELECT id FROM items WHERE id IN (3, 14) OR order_id = 7 ORDER BY id", "3\n14\n15", 0},
		{"SELECT id FROM parcels WHERE seller = 1 AND sent IS NULL", "7", 0},
		{"SELECT id FROM parcels WHERE seller = 1 AND code LIKE 'p-1234%'", "1234", 0},
		{"SELECT SUM(order_id) FROM items JOIN picks ON item_id = id", "6", 1001},
	} {
		for _, start := range []string{"DO 0", "BEGIN"} {
			c.mustRun(start)
			c.expect(test.query, test.expected)
			if keyCount := int(c.activity.scannedKeyCount.Load()); keyCount == 0 || keyCount > maxKeyCount+2*test.countedRowCount {
				t.Errorf("after %s, %s visits %d keys\n%s", start, test.query, keyCount, c.mustRun("EXPLAIN "+test.query))
			}
			c.mustRun("COMMIT")
		}
	}
}

// A transaction reads the ranges of many outer rows together, and then divides the rows among them.
func TestGroupedLookupsHaveEveryMatch(t *testing.T) {
	const rowCount = 300
	f := startFixture(t)
	c, other := f.connectToNewDatabase(t, "shop"), f.connect(t, 0, "root")
	c.mustRun("CREATE TABLE probes (id INT PRIMARY KEY, k INT, name VARCHAR(9))")
	c.mustRun(`CREATE TABLE t (s INT, id INT, k INT, u INT, name VARCHAR(9), v INT, PRIMARY KEY (s, id),
		KEY (s, k), KEY (k, id), UNIQUE (u), GLOBAL INDEX (name) COVERING (v)) PARTITION BY KEY (s)`)
	c.mustRun("INSERT INTO probes VALUES " + formatList(rowCount, func(index int) string { return fmt.Sprintf("(%d, NULLIF(%d, 5), 'N%d')", index, index%110, index%70) }))
	c.mustRun("INSERT INTO t SELECT id % 100, id, id % 90, NULLIF(id, 9), LOWER(name), id % 3 FROM probes")
	for _, condition := range []string{
		"t.s = p.k", "t.s = p.k AND t.id > p.id", "t.s = p.k AND t.k = p.id % 90", "t.k = p.k", "t.k = p.k AND t.id < p.id", "t.u = p.k", "t.u = p.k AND t.v = 1",
		"t.name = p.name",
	} {
		for _, format := range []string{
			"SELECT COUNT(*), SUM(p.id * t.v) FROM probes p LEFT JOIN %s t ON %s",
			"SELECT SUM(id) FROM probes p WHERE NOT EXISTS (SELECT 1 FROM %s t WHERE %s)",
		} {
			c.mustRun("BEGIN")
			c.mustRun("UPDATE t SET k = 100, u = u + 1000, name = 'n1', v = 7 WHERE s = 3")
			c.mustRun("INSERT INTO t VALUES (105, 500, 105, NULL, 'n2', 2)")
			c.expect(fmt.Sprintf(format, "t", condition), c.mustRun(fmt.Sprintf(format, "(SELECT * FROM t LIMIT 1000)", condition)))
			c.mustRun("ROLLBACK")
		}
	}
	for index, test := range []struct{ column, expected string }{{"k", "error 1213"}, {"u", "error 1213"}, {"s", "error 1213"}, {"v", "affected 0"}} {
		c.mustRun("BEGIN")
		c.mustRun("UPDATE probes SET name = 'changed' WHERE id = ?", rowcodec.NewInt(int64(index)))
		c.mustRun("SELECT COUNT(*) FROM probes p LEFT JOIN t a ON a.k = p.k LEFT JOIN t b ON b.u = p.k LEFT JOIN t c ON c.s = p.k")
		other.mustRun(fmt.Sprintf("INSERT INTO shop.t (s, id) VALUES (999, %d)", 1000+index))
		other.mustRun(fmt.Sprintf("UPDATE shop.t SET %s = 9 WHERE s = 999", test.column))
		c.expect("COMMIT", test.expected)
		other.mustRun("DELETE FROM shop.t WHERE id >= 1000")
	}
}
