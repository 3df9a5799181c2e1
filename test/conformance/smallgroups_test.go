package conformance

import "testing"

// After 16,384 small groups by a prefix of the primary key, the router sorts the further rows instead of hashing them.
func TestManySmallGroups(t *testing.T) {
	const digits = "(SELECT 0 d UNION SELECT 1 UNION SELECT 2 UNION SELECT 3 UNION SELECT 4 UNION SELECT 5)"
	c := startFixture(t).startComparison(t, "smallgroups", "CREATE DATABASE ~; USE ~;"+
		"CREATE TABLE items (order_id INT, line INT, price INT, PRIMARY KEY (order_id, line));"+
		"CREATE TABLE numbers (n INT PRIMARY KEY);"+
		"INSERT INTO numbers SELECT a.d * 36 + b.d * 6 + c.d FROM "+digits+" a, "+digits+" b, "+digits+" c;"+
		"INSERT INTO items SELECT a.n * 216 + b.n, 0, NULLIF(b.n, 7) FROM numbers a, numbers b WHERE a.n < 90;"+
		"INSERT INTO items SELECT order_id, 1, order_id % 11 FROM items WHERE order_id % 3 = 0")
	c.connections[2].mustRun("SET hotsplit_operator_memory = 100000")
	for _, aggregates := range []string{"COUNT(*), SUM(price)", "COUNT(DISTINCT price), AVG(price DIV 3)"} {
		c.requireEqual(c.run("SELECT order_id, "+aggregates+" FROM items GROUP BY order_id ORDER BY order_id", false))
	}
}
