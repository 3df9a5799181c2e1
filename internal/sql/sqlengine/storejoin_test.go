package sqlengine

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// Each order has the sum of its items as its total. Order 0 has more items than a store joins, and every seventh has none.
func TestJoinAtStoresReadsItsSnapshot(t *testing.T) {
	const orderCount, largeItemCount, batchRowCount = 24_000, 6000, 6000
	f, network := startFixture(t), &hookedNetwork{}
	other := f.connectToNewDatabase(t, "storejoins")
	const partitioning = " PARTITION BY KEY (seller, id) TABLEGROUP = storejoins AUTO_CREATE"
	other.mustRun("CREATE TABLE orders (seller CHAR(2), id INT, total INT, PRIMARY KEY (seller, id))" + partitioning)
	other.mustRun("CREATE TABLE items (seller VARCHAR(9), id BIGINT, line INT, price INT, kind ENUM('a', 'b') DEFAULT 'b', PRIMARY KEY (seller, id, line))" + partitioning)
	for first := 1; first <= orderCount; first += batchRowCount {
		other.mustRun("INSERT INTO orders VALUES " + formatList(batchRowCount, func(index int) string {
			return fmt.Sprintf("('s%d', %d, %d)", (first+index)%3, first+index, (first+index)%7)
		}))
		other.mustRun(fmt.Sprintf("INSERT INTO items (seller, id, line, price) SELECT UPPER(seller), id, 1, total FROM orders WHERE id >= %d AND total > 0", first))
	}
	other.mustRun(fmt.Sprintf("INSERT INTO orders VALUES ('s0', 0, %d)", largeItemCount))
	other.mustRun("INSERT INTO items (seller, id, line, price) VALUES " + formatList(largeItemCount, func(line int) string { return fmt.Sprintf("('s0', 0, %d, 1)", line) }))
	engine := f.startEngineWith(t, network, time.Minute)
	c := f.connectToEngine(t, engine, "root")
	c.mustRun("USE storejoins")
	const emptyCount = orderCount / 7
	const itemCount = orderCount - emptyCount + largeItemCount
	const joined = " FROM orders o LEFT JOIN items i USING (seller, id) "
	isJoin := func(read *protocol.ReadRequest, _ *protocol.WriteRequest) bool {
		return read.GetScan().GetJoin() != nil
	}
	// expectDespite runs changes after the query has its snapshot, and before any store has joined a row.
	expectDespite := func(query, expected string, changes ...string) {
		network.replaceHooks(requestHook{isJoin, func() {
			for _, change := range changes {
				other.runUntilApplied(change)
			}
		}})
		c.expect(query, expected)
		require.Zero(t, network.replaceHooks(), "%s did not run at the stores", query)
	}
	expectDespite("SELECT COUNT(*)"+joined+"WHERE line IS NULL", fmt.Sprint(emptyCount))
	expectDespite("SELECT kind, COUNT(*)"+joined+"GROUP BY kind", fmt.Sprintf("NULL | %d\nb | %d", emptyCount, itemCount))
	expectDespite("SELECT COUNT(*) FROM orders o WHERE NOT EXISTS (SELECT 1 FROM items i WHERE i.seller = o.seller AND i.id = o.id)", fmt.Sprint(emptyCount),
		"ALTER TABLE orders SPLIT INTO PARTITIONS 3 BY HOT VALUE ('s0')", "INSERT INTO items (seller, id, line, price) VALUES ('s1', 7, 1, 0)")
	expectDespite("SELECT id FROM (SELECT id, ROW_NUMBER() OVER (PARTITION BY seller ORDER BY total DESC, id) n FROM orders) d WHERE n = 2 ORDER BY id", "6\n34\n41")
	const countBalanced = "SELECT COUNT(*), SUM(n) FROM (SELECT COUNT(line) n" + joined + "GROUP BY o.seller, o.id HAVING COALESCE(SUM(price), 0) = MAX(total)) g"
	expectDespite(countBalanced, fmt.Sprintf("%d | %d", orderCount+1, itemCount+1),
		"DELETE FROM items WHERE id IN (0, 1, 2) AND line < 5", "UPDATE items SET price = 9 WHERE id BETWEEN 100 AND 199", "ALTER TABLE items ADD COLUMN note INT")
	expectDespite("SELECT COUNT(line), COUNT(note)"+joined, fmt.Sprintf("%d | 0", itemCount+1-7), "ALTER TABLE orders ADD COLUMN code INT")
}
