package sqlengine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
)

// The index that gives the order has more than kvclient.MaxScannedKeys keys before the first match.
func testOrderedScanFallback(t *testing.T, f *fixture, c *client) {
	const rowCount, batchRowCount = 260_000, 5000
	c.mustRun(`CREATE TABLE orders (seller BIGINT, id BIGINT, status INT NOT NULL, coupon INT, PRIMARY KEY (seller, id),
		KEY by_status (seller, status), KEY by_coupon (coupon)) PARTITION BY KEY (seller, id)`)
	c.mustRun("CREATE TABLE numbers (id INT PRIMARY KEY)")
	c.mustRun("INSERT INTO numbers VALUES " + formatList(batchRowCount, func(index int) string { return fmt.Sprintf("(%d)", index) }))
	for first := 0; first < rowCount; first += batchRowCount {
		c.mustRun(fmt.Sprintf("INSERT INTO orders SELECT 1, id + %d, 1, NULL FROM numbers", first))
	}
	c.mustRun("INSERT INTO orders VALUES (1, 260000, 3, 7), (1, 260001, 2, 8), (1, 260002, 2, 9)")
	other := f.connect(t, 0, "root")
	const openOrders = "SELECT id FROM orders WHERE seller = 1 AND status IN (2, 3) "
	// The write makes the commit validate the reads.
	expectCommitted := func(statement, expected string) {
		t.Helper()
		c.mustRun("BEGIN")
		c.expect(statement, expected)
		c.mustRun("DELETE FROM numbers ORDER BY id LIMIT 1")
		c.expect("COMMIT", "affected 0")
	}

	expectCommitted(openOrders+"ORDER BY id LIMIT 2 FOR UPDATE", "260000\n260001")
	expectCommitted(openOrders+"ORDER BY id LIMIT 1, 5", "260001\n260002")
	expectCommitted(openOrders+"AND RAND() < 2 ORDER BY id LIMIT 1", "260000")
	expectCommitted("SELECT id FROM orders WHERE seller = 1 AND coupon IN (8, 9) ORDER BY id LIMIT 1 FOR UPDATE", "260001")
	expectCommitted("SELECT id FROM orders WHERE coupon IN (8, 9) AND RAND() < 2 ORDER BY seller, id LIMIT 1", "260001")
	expectCommitted("SELECT MIN(id) FROM orders WHERE seller = 1 AND status > 1", "260000")
	expectCommitted("SELECT id FROM orders WHERE seller = 1 AND status IN (4, 5) ORDER BY id DESC LIMIT 1", "no rows")
	expectCommitted("DELETE FROM orders WHERE seller = 1 AND id BETWEEN 225 AND 228 ORDER BY status DESC, id DESC LIMIT 1", "affected 1")
	c.expect("SELECT id FROM orders WHERE seller = 1 AND id BETWEEN 225 AND 228 ORDER BY id", "225\n226\n227")

	expectCommitted(openOrders+"AND (id < 10 OR id > 20) ORDER BY id + 0 LIMIT 2 FOR UPDATE", "260000\n260001")
	require.Contains(t, c.mustRun("EXPLAIN "+openOrders+"ORDER BY id + 0 DESC LIMIT 2"), "by_status")

	// Most rows match, so only the ordered index is within the limit.
	const newestOrders = "SELECT id FROM orders WHERE seller = 1 AND status IN (1, 2) ORDER BY id DESC LIMIT 2"
	expectCommitted(newestOrders+" FOR UPDATE", "260002\n260001")
	require.Contains(t, c.mustRun("EXPLAIN "+newestOrders), "Ordered by key")

	// Neither index is within the limit.
	c.mustRun("BEGIN")
	c.expect("UPDATE orders SET status = 9 WHERE seller = 1 AND status IN (1, 2) AND coupon + 0 > 0 ORDER BY id LIMIT 1", "error 1197")
	c.mustRun("ROLLBACK")

	// The discarded scan has found one row. The other index returns it once, with the transaction's own write.
	c.mustRun("BEGIN")
	c.mustRun("UPDATE orders SET status = 3 WHERE seller = 1 AND id = 5")
	c.expect(openOrders+"ORDER BY id LIMIT 3", "5\n260000\n260001")
	c.expect("UPDATE orders SET status = 9 WHERE seller = 1 AND status BETWEEN 2 AND 3 ORDER BY id LIMIT 2", "affected 2")
	c.expect("COMMIT", "affected 0")
	c.expect(openOrders+"ORDER BY id", "260001\n260002")

	// The commit validates the range of the other index.
	c.mustRun("BEGIN")
	c.expect("UPDATE orders SET status = 9 WHERE seller = 1 AND status BETWEEN 2 AND 3 ORDER BY id LIMIT 1", "affected 1")
	other.mustRun("UPDATE fallback.orders SET status = 2 WHERE seller = 1 AND id = 6")
	c.expect("COMMIT", "error 1213")

	// The first range has a row, and the second exceeds the limit.
	expectCommitted(openOrders+"AND (id < 10 OR id > 20) ORDER BY id LIMIT 2 FOR UPDATE", "6\n260001")
	for begin, lastStatement := range map[string]string{"READ ONLY": "DO 0", "WITH CONSISTENT SNAPSHOT": "DELETE FROM numbers WHERE id = 101"} {
		c.mustRunAll("START TRANSACTION "+begin, "SELECT id FROM numbers WHERE id = 100")
		c.expect(openOrders+"ORDER BY id LIMIT 2", "6\n260001")
		c.mustRunAll(lastStatement, "COMMIT")
	}

	// The other index is read at the snapshot too.
	c.mustRun("START TRANSACTION WITH CONSISTENT SNAPSHOT")
	other.mustRunAll("UPDATE fallback.orders SET status = 2 WHERE seller = 1 AND id = 7", "RENAME TABLE fallback.orders TO fallback.renamed")
	c.expect(openOrders+"ORDER BY id LIMIT 2", "6\n260001")
	c.mustRunAll("COMMIT", "RENAME TABLE renamed TO orders")

	knownissue.Expect(t, "ordered_scan_without_fallback", func() error {
		// The router filters the rows, so they are delivered at once.
		c.mustRunAll("BEGIN", openOrders+"AND RAND() < 2 AND (id < 10 OR id > 20) ORDER BY id LIMIT 3")
		defer c.mustRun("ROLLBACK")
		_, err := c.run("DELETE FROM numbers WHERE id = 102")
		if sqlerror.HasCode(err, sqlerror.TransactionTooLarge) {
			return knownissue.NewViolation("a transaction whose query has 4 matching rows got %v", err)
		}
		return err
	})
}
