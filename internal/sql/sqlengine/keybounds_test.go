package sqlengine

import (
	"fmt"
	"strings"
)

// The planner leaves out conditions beyond its limit, which must not include those that it removes from the filter.
func testEqualityAfterManyBounds(c *client) {
	c.mustRun("CREATE TABLE orders (seller_id INT, id INT, n INT, PRIMARY KEY (seller_id, id), KEY (seller_id, n)) PARTITION BY KEY (seller_id)")
	for _, boundCount := range []int{62, 63, 64, 65, 200} {
		c.mustRun("REPLACE INTO orders VALUES " + formatList(30, func(index int) string { return fmt.Sprintf("(%d, %d, %[2]d)", index/10, index%10) }))
		bounds := strings.Repeat("id > -1 AND ", boundCount)
		for condition, expected := range map[string]string{
			bounds + "seller_id = 2":                        "10",
			bounds + "(seller_id, id) = (2, 3)":             "1",
			bounds + "seller_id IN (1, 2) AND id < 3":       "6",
			bounds + "seller_id = 2 AND seller_id = 1":      "0",
			"seller_id = 2 AND " + bounds + "id = 3":        "1",
			"seller_id = 2 AND " + bounds + "3 = n":         "1",
			"(" + bounds + "seller_id = 2) OR id = 1 AND 0": "10",
			bounds + "seller_id = 2 AND 0":                  "0",
		} {
			c.expect("SELECT COUNT(*) FROM orders WHERE "+condition, expected)
		}
		c.expect("DELETE FROM orders WHERE "+bounds+"seller_id = 2", "affected 10")
	}
}
