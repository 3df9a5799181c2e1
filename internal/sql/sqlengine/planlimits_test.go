package sqlengine

import (
	"fmt"
	"strings"
	"testing"
)

func TestSellerRangeBesideLongKeyList(t *testing.T) {
	c := startFixture(t).connectToNewDatabase(t, "seller_range")
	c.mustRun("CREATE TABLE items (seller BIGINT, sku VARCHAR(64), PRIMARY KEY (seller, sku))")
	c.mustRun("INSERT INTO items VALUES (7, REPEAT('0', 36))")
	query := "SELECT seller FROM items WHERE sku IN (" + joinNumbered("'%036d'", 1000, ",") + ") AND "
	c.expect(query+"seller + 0 BETWEEN 1 AND 30", "7")
	// With more sellers, the memory is exhausted by the string, then by the keys, then by the expansion itself.
	stringQuery := strings.Replace(query, "seller", "LENGTH(REPEAT(sku, 20000))", 1)
	for lastSeller := 7; lastSeller <= 20; lastSeller++ {
		c.expect(fmt.Sprintf("%sseller BETWEEN 7 AND %d", stringQuery, lastSeller), "720000")
	}
	c.expect(query+"seller BETWEEN 1 AND 30", "7")
	c.mustRun("INSERT INTO items VALUES (31, REPEAT('0', 36)), (8, 'unlisted')")
	c.mustRun("DELETE" + strings.TrimPrefix(query, "SELECT seller") + "seller BETWEEN 1 AND 30")
	c.expect("SELECT GROUP_CONCAT(seller ORDER BY seller) FROM items", "8,31")
}

func TestTwoTablesJoinedToOptionalSideFormNoCrossProduct(t *testing.T) {
	c := startFixture(t).connectToNewDatabase(t, "optional_chain")
	c.mustRun("CREATE TABLE t (id INT PRIMARY KEY, x INT)")
	for _, join := range []string{"JOIN", "LEFT JOIN"} {
		plan := c.mustRun("EXPLAIN SELECT * FROM t a " + join + " t b ON b.id = a.x JOIN t c ON c.id = b.x JOIN t d ON d.id = c.x")
		if count := strings.Count(plan, "| lookup |"); count != 3 {
			t.Errorf("%s looks up %d tables, expected 3", join, count)
		}
	}
}
