package conformance

import (
	"strconv"
	"testing"
)

const columnTypeSetup = `CREATE DATABASE ~; USE ~;
CREATE TABLE t (seller INT, id INT, flag BIT(1) NOT NULL DEFAULT b'1', bits BIT(12), wide BIT(64), price DOUBLE(10,2) DEFAULT 1.5, rate FLOAT(7,3),
	data VARBINARY(40), PRIMARY KEY (seller, id), KEY (seller, bits), KEY (seller, price)) PARTITION BY KEY (seller, id);
INSERT INTO t VALUES (1, 1, 0, 65, 16961, 19.99, 1.1, NULL), (1, 2, 1, 0, 0, -0.005, 19.99, NULL), (2, 3, 1, NULL, NULL, NULL, NULL, NULL),
	(1, 4, 0, 2625, 9223372036854775809, 0.1, -2.0625, NULL)`

var columnTypeGrammar = grammar{
	"statement": {
		"SELECT $item FROM t ORDER BY id", "SELECT $item FROM t ORDER BY id", "SELECT $item FROM t ORDER BY id",
		"SELECT * FROM t WHERE seller = 1 AND id = $id", "SELECT id FROM t WHERE seller = 1 AND $condition ORDER BY id",
		"SELECT $aggregate FROM t", "SELECT $column AS k, COUNT(*) FROM t GROUP BY k ORDER BY k", "SELECT * FROM (SELECT id, $column FROM t LIMIT 9) d ORDER BY id",
		"SELECT id, $bit FROM t UNION ALL SELECT -id, $bit FROM t ORDER BY 1", "SELECT id, $fixed FROM t UNION ALL SELECT -id, $fixed FROM t ORDER BY 1",
		"SELECT LAG($column) OVER (ORDER BY id) FROM t ORDER BY id", "SELECT (SELECT $column FROM t WHERE id = $id)",
		"UPDATE t SET $assignment WHERE seller = 1 AND id = $id", "UPDATE t SET $assignment WHERE id = $id",
		"REPLACE INTO t (seller, id, bits, price, rate) VALUES (1, 4, $bitValue, $number, $number)",
	},
	"item": {
		"$column", "$column $arithmetic $number", "$fixed $arithmetic $fixed", "$comparison", "HEX($bit)", "BIN($bit)", "$bit & 3", "NOT $column",
		"HEX(CONCAT($column))", "LENGTH($column)", "ASCII($bit)", "CAST($column AS UNSIGNED)", "HEX(CAST($column AS BINARY))", "IF($column, 'y', 'n')",
		"IFNULL($column, 0)", "COALESCE($fixed, $fixed)", "ROUND($fixed, 1)", "ROUND($fixed)", "-$fixed", "ABS($fixed)", "FLOOR($fixed)", "FORMAT($fixed, 3)",
		"CAST($fixed AS DECIMAL(20,8))", "GREATEST($fixed, $number)", "JSON_ARRAY($fixed)", "CONCAT($fixed * 2)", "$bit LIKE '%A'",
	},
	"aggregate":    {"SUM($bit)", "AVG($bit)", "SUM(price)", "MIN($fixed)", "MAX($bit)", "BIT_OR($bit)", "COUNT(DISTINCT $column)", "HEX(GROUP_CONCAT($fixed ORDER BY id))"},
	"condition":    {"$comparison", "$comparison", "$fixed $operator $double"},
	"double":       {"19.99e0", "1.1e0", "'19.99'", "19.991e0"},
	"comparison":   {"$bit $operator $bitComparand", "$fixed $operator $number", "$bit IN (0, 1, 65)", "$bit IS TRUE", "$bit", "$fixed $operator $fixed", "$fixed IN ($number, $number)", "$fixed BETWEEN $number AND $number"},
	"assignment":   {"$bit = $bitValue", "$fixed = $number", "$fixed = $fixed $arithmetic $number", "flag = NOT flag", "bits = bits | 2", "data = $column", "wide = bits", "price = DEFAULT, flag = DEFAULT"},
	"column":       {"$bit", "$fixed"},
	"bit":          {"flag", "bits", "wide"},
	"fixed":        {"price", "rate"},
	"id":           {"1", "2", "4"},
	"number":       {"0", "2", "19.99", "1.1", "0.125", "-2.675", "9999.9996"},
	"bitComparand": {"0", "1", "TRUE", "65", "b'1'", "0x41", "1.0"},
	"bitValue":     {"$bitComparand", "'A'", "''", "_binary'\\0'", "2.5", "4095"},
	"arithmetic":   {"+", "*", "/"},
	"operator":     {"=", "<>", "<", ">="},
}

// TestColumnTypesMatchMySQL compares BIT, FLOAT(M,D) and DOUBLE(M,D), before and after a hot split.
func TestColumnTypesMatchMySQL(t *testing.T) {
	const statementCount = 200
	f := startFixture(t)
	runSeeds(t, func(t *testing.T, g generator) {
		c := f.startComparison(t, strconv.Itoa(g.seed), columnTypeSetup)
		for index := range statementCount {
			if index == statementCount/2 {
				c.splitHotValue("t", "1")
			}
			statement := g.expand(columnTypeGrammar, "statement")
			if difference := c.describeDifference(c.run(statement, g.IntN(2) == 0)); difference != "" {
				t.Errorf("%s\n%s", statement, difference)
			}
		}
		c.requireEqual(c.run("SELECT * FROM t ORDER BY id", false))
	})
}
