package sqlengine

import (
	"fmt"
	"testing"
)

// Each join scans a range of 600 keys for each outer row, in total more than kvclient.MaxScannedKeys.
func testRepeatedScans(t *testing.T, f *fixture, c *client) {
	rows := formatList(1200, func(index int) string { return fmt.Sprintf("(%d, %d, %[2]d, 0, 0)", index/600, index) })
	for _, table := range []string{"feed", "products"} {
		c.mustRun("CREATE TABLE " + table +
			" (seller_id INT, id INT, sku INT, status INT, quantity INT, PRIMARY KEY (seller_id, id), KEY (seller_id, status))")
		c.mustRun("INSERT INTO " + table + " VALUES " + rows)
	}
	const condition = "p.seller_id = f.seller_id AND p.sku = f.sku"
	const join = "feed f JOIN products p ON " + condition
	c.expect("UPDATE "+join+" SET p.quantity = f.quantity + 1", "affected 1200")
	c.expect("UPDATE "+join+" AND p.status = f.status SET f.quantity = p.quantity + 1", "affected 1200")
	c.expect("UPDATE feed f SET quantity = 3 WHERE EXISTS (SELECT 1 FROM products p WHERE "+condition+")", "affected 1200")
	c.expect("UPDATE feed f SET quantity = (SELECT p.quantity FROM products p WHERE "+condition+" ORDER BY p.id DESC LIMIT 1)", "affected 1200")
	c.mustRun("CREATE TABLE offers (id INT PRIMARY KEY, status INT, sku INT, KEY (status))") // A global index.
	c.mustRun("INSERT INTO offers SELECT id, 0, sku FROM products WHERE seller_id = 0")
	c.expect("DELETE o FROM feed f JOIN offers o ON o.status = f.status AND o.sku = f.sku WHERE f.seller_id = 0", "affected 600")

	// The commit validates the rows that the filters select, and only those are locked.
	other := f.connect(t, 0, "root")
	for _, testCase := range []struct{ lock, concurrentWrite, expected string }{
		{" FOR UPDATE", "INSERT INTO repeated.products VALUES (0, 5000, 5000, 0, 0)", "affected 0"},
		{" FOR UPDATE", "UPDATE repeated.products SET status = 1 WHERE seller_id = 0 AND id = 5000", "affected 0"},
		{"", "UPDATE repeated.products SET sku = 7 WHERE seller_id = 0 AND id = 5000", "error 1213"},
		{"", "DELETE FROM repeated.products WHERE seller_id = 0 AND id = 5000", "error 1213"},
		{" FOR UPDATE", "INSERT INTO repeated.products VALUES (1, 5000, 700, 0, 0)", "error 1213"},
	} {
		c.mustRun("UPDATE products SET quantity = 1 WHERE seller_id = 0 AND id = 0")
		c.mustRun("BEGIN")
		c.mustRun("UPDATE products SET quantity = 2 WHERE seller_id = 0 AND id = 0")
		c.expect("SELECT SUM(p.quantity) FROM "+join+testCase.lock, "1201")
		other.mustRun(testCase.concurrentWrite)
		c.expect("COMMIT", testCase.expected)
	}

	c.mustRun("BEGIN")
	for sku := range 500 {
		c.expect(fmt.Sprint("DELETE FROM products WHERE seller_id = 0 AND sku = ", sku, " LIMIT 2"), "affected 1")
	}
	c.expect("COMMIT", "affected 0")
	c.expect("SELECT COUNT(*) FROM products WHERE seller_id = 0", "100")
}

// Each lookup selects one row, but passes all hash vectors of its seller, in total more than kvclient.MaxScannedKeys.
func testDisjointLookups(t *testing.T, f *fixture, c *client) {
	rows := formatList(1200, func(index int) string { return fmt.Sprintf("(%d, %d, %d, 0)", index%2, index, 2*index) })
	for _, table := range []string{"feed", "products"} {
		c.mustRun("CREATE TABLE " + table + " (seller_id INT, id INT, sku INT, price INT, PRIMARY KEY (seller_id, id), KEY (seller_id, sku))")
		c.mustRun("INSERT INTO " + table + " VALUES " + rows)
	}
	const join = "feed f STRAIGHT_JOIN products p ON p.seller_id = f.seller_id AND p.sku = f.sku"
	c.expect("UPDATE "+join+" SET p.price = f.price + 1", "affected 1200")

	// The commit validates the rows that the lookups select, and no others.
	other := f.connect(t, 0, "root")
	for _, testCase := range []struct{ concurrentWrite, expected string }{
		{"INSERT INTO disjoint.products VALUES (0, 5000, 7, 0)", "affected 0"},
		{"UPDATE disjoint.products SET sku = 8 WHERE seller_id = 0 AND id = 5000", "error 1213"},
		{"DELETE FROM disjoint.products WHERE seller_id = 0 AND id = 5000", "error 1213"},
	} {
		c.mustRun("BEGIN")
		c.mustRun("UPDATE feed SET price = price + 1 WHERE seller_id = 0 AND id = 0")
		c.expect("SELECT SUM(p.price) FROM "+join+" WHERE f.id < 900", "900")
		other.mustRun(testCase.concurrentWrite)
		c.expect("COMMIT", testCase.expected)
	}
}
