package sqlengine

import (
	"fmt"
	"testing"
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
