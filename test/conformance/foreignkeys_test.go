package conformance

import (
	"flag"
	"slices"
	"strconv"
	"strings"
	"testing"
)

var constrainedWriteCount = flag.Int("constrained-writes", 150, "number of statements in each sequence of writes under constraints")

// constraintGrammar names its rows by primary key or orders them, because the outcome of an action depends on the order of the rows.
var constraintGrammar = grammar{
	"schema": {"CREATE DATABASE ~; USE ~; CREATE TABLE sellers (id INT PRIMARY KEY, code CHAR(1), UNIQUE KEY (code)); " +
		"CREATE TABLE orders (seller INT, id INT, price INT CHECK (price < 5), tax INT AS (price * 2) STORED, code CHAR(1), PRIMARY KEY (seller, id), KEY (seller, tax), " +
		"CONSTRAINT a FOREIGN KEY (seller) REFERENCES sellers (id) ON DELETE $action ON UPDATE $action, " +
		"CONSTRAINT b FOREIGN KEY (code) REFERENCES sellers (code) ON DELETE SET NULL ON UPDATE $nullableAction); " +
		"CREATE TABLE items (seller INT, order_id INT, id INT, PRIMARY KEY (seller, order_id, id), " +
		"CONSTRAINT c FOREIGN KEY (seller, order_id) REFERENCES orders (seller, id) ON DELETE $action ON UPDATE $action); " +
		"CREATE TABLE tree (id INT PRIMARY KEY, parent INT, seller INT, CONSTRAINT d FOREIGN KEY (parent) REFERENCES tree (id) ON DELETE $nullableAction ON UPDATE $nullableAction, " +
		"CONSTRAINT e FOREIGN KEY (seller) REFERENCES sellers (id) ON DELETE $nullableAction ON UPDATE $nullableAction); " +
		"CREATE VIEW totals AS SELECT o.seller, o.id, o.tax, COUNT(i.id) AS n FROM orders o LEFT JOIN items i ON i.seller = o.seller AND i.order_id = o.id GROUP BY o.seller, o.id"},
	"action":         {"CASCADE", "CASCADE", "CASCADE", "RESTRICT", "NO ACTION"},
	"nullableAction": {"$action", "$action", "SET NULL"},
	"statement":      {"$insert", "$insert", "$insert", "$insert", "$update", "$update", "$delete", "SELECT * FROM totals WHERE seller = $id ORDER BY id"},
	"insert": {
		"INSERT INTO sellers VALUES ($id, $code)", "$verb INTO sellers VALUES ($id, $code)", "INSERT INTO sellers VALUES ($id, NULL) ON DUPLICATE KEY UPDATE code = $code",
		"$verb INTO orders (seller, id, price, code) VALUES $order", "$verb INTO orders (seller, id, price, code) VALUES $order, $order",
		"INSERT INTO orders (seller, id, price, code) VALUES $order ON DUPLICATE KEY UPDATE price = price + 1, id = $id",
		"$verb INTO items VALUES ($id, $id, $id)", "INSERT INTO items SELECT seller, id, $id FROM orders WHERE seller = $id ORDER BY id",
		"$verb INTO tree VALUES ($id, $nullableID, $nullableID)", "INSERT INTO tree VALUES ($id, NULL, $nullableID), ($id, $id, NULL)",
	},
	"update": {
		"UPDATE sellers SET id = $id WHERE id = $id", "UPDATE sellers SET code = $code WHERE id = $id", "UPDATE orders SET id = id + 1 WHERE seller = $id ORDER BY id DESC",
		"UPDATE orders SET seller = $id, code = $code WHERE seller = $id AND id = $id", "UPDATE orders SET price = price + 1 WHERE seller = $id",
		"UPDATE items SET order_id = $id WHERE seller = $id AND order_id = $id AND id = $id", "UPDATE tree SET id = $id WHERE id = $id", "UPDATE tree SET parent = $nullableID WHERE id = $id",
	},
	"delete": {
		"DELETE FROM sellers WHERE id = $id", "DELETE FROM orders WHERE seller = $id AND id = $id", "DELETE FROM orders WHERE seller = $id ORDER BY id",
		"DELETE FROM items WHERE seller = $id", "DELETE FROM tree WHERE id = $id", "DELETE FROM tree WHERE id >= $id ORDER BY id",
	},
	"verb": {"INSERT", "INSERT", "REPLACE"}, "order": {"($id, $id, $nullableID, $code)"},
	"id": {"1", "1", "2", "3"}, "nullableID": {"$id", "$id", "NULL"}, "code": {"NULL", "NULL", "'a'", "'A'", "'b'"},
}

// TestConstrainedWritesMatchMySQL splits seller 1 after 66 statements, and runs a quarter of them in transactions.
func TestConstrainedWritesMatchMySQL(t *testing.T) {
	f := startFixture(t)
	runSeeds(t, func(t *testing.T, g generator) {
		schema := g.expand(constraintGrammar, "schema")
		c := f.startComparison(t, strconv.Itoa(g.seed), schema)
		var contents []string
		for _, columns := range []string{"id, code) FROM sellers", "seller, id, price, tax, code) FROM orders", "seller, order_id, id) FROM items", "id, parent, seller) FROM tree"} {
			contents = append(contents, "(SELECT GROUP_CONCAT(r ORDER BY r) FROM (SELECT CAST(JSON_ARRAY("+strings.Replace(columns, ")", ") AS CHAR) r", 1)+") d)")
		}
		for index := range *constrainedWriteCount {
			switch index % 20 {
			case 0:
				c.requireEqual(c.run("BEGIN", false))
			case 5:
				c.requireEqual(c.run("COMMIT", false))
			}
			for _, routed := range c.connections[1:] {
				if index == 66 {
					routed.mustRun("ALTER TABLE orders SPLIT INTO PARTITIONS 4 BY HOT VALUE (1)", "ALTER TABLE items SPLIT INTO PARTITIONS 4 BY HOT VALUE (1)")
				}
			}
			outcomes := c.run(g.expand(constraintGrammar, "statement"), g.IntN(2) == 0)
			// A statement can have several faults.
			if slices.ContainsFunc(outcomes[:], func(outcome string) bool { return !strings.HasPrefix(outcome, "error") }) && c.describeDifference(outcomes) != "" {
				t.Log(schema)
				c.requireEqual(outcomes)
			}
			c.requireEqual(c.run("SELECT "+strings.Join(contents, ", "), false))
			c.script = c.script[:len(c.script)-1]
		}
	})
}
