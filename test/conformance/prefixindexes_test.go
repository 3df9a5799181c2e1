package conformance

import (
	"strconv"
	"testing"
)

var prefixGrammar = grammar{
	"table":  {`CREATE DATABASE ~; USE ~; CREATE TABLE t (seller INT, id INT, body $text, code $code, n INT, PRIMARY KEY (seller, id), $index, $index)`},
	"text":   {"TEXT COLLATE utf8mb4_general_ci", "TEXT COLLATE utf8mb4_bin", "BLOB", "TEXT CHARACTER SET latin1"},
	"code":   {"VARCHAR(900) COLLATE utf8mb4_general_ci", "VARCHAR(9) COLLATE utf8mb4_0900_ai_ci", "VARBINARY(9)"},
	"index":  {"KEY ($parts)", "KEY ($parts)", "UNIQUE KEY ($parts)"},
	"parts":  {"$part", "seller, $part", "$part, n", "seller, $part, n", "seller, id, $part", "body(1), code(2)"},
	"part":   {"body($length)", "code($length)"},
	"length": {"2", "3"},
	"statement": {
		"INSERT INTO t VALUES $row", "INSERT INTO t VALUES $row", "INSERT IGNORE INTO t VALUES $row, $row",
		"UPDATE t SET $column = $value WHERE seller = $seller AND id = $id", "UPDATE t SET n = $id WHERE $condition AND id = $id AND seller = 1",
		"DELETE FROM t WHERE $column = $value AND seller = $seller",
		"SELECT * FROM t WHERE $condition ORDER BY id, seller", "SELECT id, $column FROM t WHERE seller = 1 AND $condition ORDER BY id LIMIT 2",
		"SELECT COUNT(*) FROM t WHERE $condition", "SELECT id FROM t WHERE seller = 1 ORDER BY $column, id LIMIT 3",
		"SELECT id FROM t WHERE seller = 1 AND $condition ORDER BY n, id LIMIT 1", "SELECT MAX($column) = $value FROM t WHERE seller = 1",
		"SELECT COUNT(*) FROM t JOIN t u ON u.body = t.body",
	},
	"row":       {"($seller, $id, $value, $value, $id)"},
	"condition": {"$column = $value", "$column = $value", "$column IN ($value, $value)", "$column >= $value", "$column = $value AND n > $id", "$column IS NULL"},
	"column":    {"body", "code"},
	"value":     {"NULL", "'a'", "'ab'", "'abc'", "'abd'", "'ABC'", "'abcd'", "'abce'", "'éé$id'", "'b$id$id'", "'$id$id'", "''"},
	"seller":    {"1", "1", "2"},
	"id":        {"1", "2", "3", "4", "5", "6", "7", "8", "9"},
}

// TestPrefixIndexesMatchMySQL compares reads and writes through local and global prefix indexes, before and after a hot split.
func TestPrefixIndexesMatchMySQL(t *testing.T) {
	const statementCount = 200
	f := startFixture(t)
	runSeeds(t, func(t *testing.T, g generator) {
		c := f.startComparison(t, strconv.Itoa(g.seed), g.expand(prefixGrammar, "table"))
		for index := range statementCount {
			if index == statementCount/2 {
				c.splitHotValue("t", "1")
				c.requireEqual(c.run("ALTER TABLE t ADD "+g.expand(prefixGrammar, "index"), false))
			}
			c.requireEqual(c.run(g.expand(prefixGrammar, "statement"), g.IntN(2) == 0))
		}
	})
}
