package conformance

import (
	"flag"
	"slices"
	"strconv"
	"strings"
	"testing"
)

var writeCount = flag.Int("writes", 250, "number of statements in each sequence of TestWriteStructuresMatchMySQL")

// In writeSetup, the statements change t and s, and read u and o. Table t has a namesake in another database.
const writeSetup = `CREATE DATABASE ~; CREATE DATABASE ~_other; USE ~;
	CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT); CREATE TABLE ~_other.t (id INT PRIMARY KEY, a INT, c INT);
	CREATE TABLE u (id INT PRIMARY KEY, a INT, c INT); INSERT INTO u VALUES (1, 3, 1), (2, 1, 7), (3, 2, NULL), (5, 2, 4);
	CREATE TABLE s (id INT PRIMARY KEY, ci VARCHAR(9), bin VARCHAR(9) COLLATE utf8mb4_bin, n INT,
		x INT, y INT NOT NULL, KEY (ci), UNIQUE KEY (x), UNIQUE KEY (y));
	CREATE TABLE o (id INT PRIMARY KEY, ci VARCHAR(9), bin VARCHAR(9) COLLATE utf8mb4_bin, latin VARCHAR(9) CHARSET latin1);
	INSERT INTO o VALUES (1, 'A', 'a', 'B'), (2, 'b', 'B', 'a'), (3, NULL, 'A', NULL)`

// writeTables holds the rows that each statement starts with, and the query that shows its effect.
var writeTables = []struct{ name, rows string }{
	{"t", "(1, 2, 9), (2, 3, NULL), (3, 1, 2), (4, 5, 4)"},
	{"~_other.t", "(1, 1, 5), (3, 2, 6), (5, NULL, 7)"},
	{"s", "(1, 'a', 'a', 0, 1, 1), (2, 'A', 'A', 0, 2, 2), (3, NULL, 'b', 0, NULL, 3), (4, 'B', NULL, 0, 4, 4)"},
}

// writeGrammar puts names, subqueries, collations and set operations into writes and queries.
//
// It avoids wrong results of MySQL 8.4, which change with its plan. IN on a derived table can lose a correlated
// condition, in a write or if that table is a UNION, and the NULLs of a UNION. A correlated common table keeps
// the rows of the first outer row if it is used in a further subquery or in a derived table.
var writeGrammar = grammar{
	"statement": {
		"${with}DELETE FROM t WHERE $condition", "${with}UPDATE t SET b = $value WHERE $condition",
		"${with}SELECT id, $value FROM t ORDER BY id",
		"WITH w AS ($block) SELECT id FROM t WHERE a ${not}IN (SELECT k FROM w WHERE k $operator $name) ORDER BY id",
		"${with}UPDATE t SET b = $value, a = $value",
		"DELETE $target FROM $twoTables WHERE $qualified $operator $number",
		"DELETE FROM $target USING $twoTables WHERE $qualified $operator $qualified",
		"UPDATE $twoTables SET $assigned = $number WHERE $qualified $operator $number",
		"SELECT $qualified, $qualified FROM $twoTables ORDER BY 1, 2",
		"INSERT INTO t VALUES (6, $number, $earlier), (7, $earlier, $earlier), (8, $earlier, 1)",
		"INSERT INTO t VALUES $row, $row, $row ON DUPLICATE KEY UPDATE b = $proposed",
		"INSERT INTO t (id, a) VALUES ($number, $number), ($number, 2) AS n ON DUPLICATE KEY UPDATE b = $aliased",
		"INSERT INTO t ${with}SELECT id + 10, $value, a FROM u t",
		"INSERT ${ignore}INTO s (id, x, y) VALUES $keys, $keys ON DUPLICATE KEY UPDATE n = n + 1$keyChange",
		"DELETE FROM s WHERE $textCondition", "UPDATE s SET n = $textCondition WHERE id IN (1, 2, 3, 4)",
		"SELECT id FROM s WHERE $textCondition ORDER BY id",
		"UPDATE s JOIN o ON o.id = s.id SET n = 1 WHERE COALESCE(s.$textColumn, o.$otherText) $operator $letter",
		"SELECT CAST(v AS BINARY) FROM (SELECT $mixed AS v $union SELECT $mixed $union SELECT $mixed) d ORDER BY 1",
		"WITH RECURSIVE r (n, v) AS (SELECT 1, $seedValue $union SELECT n + 1, $step FROM r WHERE n < 3$secondStep) " +
			"SELECT n, v, v + 1 FROM r ORDER BY 1, 2",
	},
	"with":       {"", "WITH w AS ($definition) ", "WITH w AS ($definition) ", "WITH v AS ($definition), w AS (SELECT * FROM v) "},
	"definition": {"$block", "$block", "SELECT 4 AS k UNION SELECT id FROM u"},
	"block":      {"SELECT $name AS k FROM u", "SELECT $name AS k FROM u WHERE id $operator $number"},
	"name":       {"id", "a", "a", "c", "c", "b", "t.a"},
	"list": {
		"SELECT k FROM w", "SELECT $name FROM u WHERE id $operator t.id",
		"SELECT k FROM ($definition) d", "SELECT c FROM u t WHERE a IN (SELECT k FROM w)",
		"SELECT (SELECT MAX(k) FROM w) + id FROM u t",
	},
	"condition": {"a ${not}IN ($list)", "${not}EXISTS ($list)", "id $operator $value"},
	"value": {"(SELECT MAX(k) FROM ($list) d (k))", "a IN ($list)", "(WITH w AS ($definition) SELECT MAX(k) FROM w)",
		"(SELECT SUM($name + id) FROM u)", "$number"},
	"twoTables": {"~_other.t, t", "t, ~_other.t", "t JOIN ~_other.t ON $qualified = ~.t.id", "~_other.t, u", "~_other.t x, t"},
	"target":    {"t", "t", "~.t", "~_other.t", "x", "t, ~_other.t"},
	"qualified": {"t.b", "t.c", "t.a", "~.t.a", "~.t.id", "~_other.t.a", "~_other.t.id", "b", "c"},
	"assigned":  {"t.b", "b", "~.t.b"},
	"earlier":   {"$number", "(SELECT MAX(a) FROM t e)", "(SELECT COUNT(*) FROM t e WHERE b > 1)", "(SELECT b FROM t e WHERE id = 6)"},
	"row":       {"($number, $number, $number)"},
	"proposed": {
		"VALUES(a) + a", "(SELECT MAX(c) FROM u WHERE id $operator VALUES(b))", "(SELECT VALUES(b) + COUNT(*) FROM u)",
		"(SELECT MAX(VALUES(a)) FROM u)", "(SELECT SUM(b) FROM t e WHERE e.id <> t.id)",
	},
	"aliased":   {"n.a", "n.b", "t.b + n.id", "(SELECT MAX(c) FROM u WHERE id <= n.a)"},
	"keys":      {"($key, $key, $key)"},
	"key":       {"1", "2", "3", "4", "8", "9"},
	"keyChange": {"", "", ", x = VALUES(x)", ", y = VALUES(y)"},
	"ignore":    {"", "IGNORE "},
	"textCondition": {
		"$text $operator $textValue", "$text ${not}IN ($letter, $textValue)", "$text BETWEEN $letter AND 'b'",
	},
	"text": {
		"$textColumn", "COALESCE($textColumn, $textValue)", "CONCAT($textColumn, LEFT($textValue, 0))",
		"IF(id < 3, $textColumn, $textValue)", "CASE WHEN id > 1 THEN IFNULL($textColumn, $letter) ELSE $textValue END",
	},
	"textColumn": {"ci", "ci", "bin"},
	"otherText":  {"ci", "bin", "latin"},
	"textValue": {
		"$letter", "$letter", "$letter COLLATE utf8mb4_bin", "$letter COLLATE utf8mb4_general_ci", "BINARY $letter",
		"(SELECT o.$otherText FROM o WHERE o.id = $number)", "@ci", "@bin", "@bytes",
	},
	"letter":     {"'a'", "'A'", "'b'"},
	"mixed":      {"1", "1.0", "2.50", "1e0", "9007199254740993", "'1'", "NULL", "DATE '2024-01-02'", "TIMESTAMP '2024-01-02 00:00:00'"},
	"union":      {"UNION", "UNION ALL"},
	"seedValue":  {"100", "100.00", "1e0", "CAST('100' AS CHAR(30))"},
	"step":       {"v + 1", "n / 3", "n + 0.5", "CONCAT(n, '1')", "NULL", "n * 1e0"},
	"secondStep": {"", " UNION SELECT n + 2, $step FROM r WHERE n < 2"},
	"not":        {"", "NOT "},
	"number":     {"1", "2", "3", "5"},
	"operator":   {"=", "<>", "<", ">="},
}

func TestWriteStructuresMatchMySQL(t *testing.T) {
	f := startFixture(t)
	runSeeds(t, func(t *testing.T, g generator) {
		c, validCount := f.startComparison(t, strconv.Itoa(g.seed), writeSetup), 0
		c.requireEqual(c.run("SET @ci = (SELECT ci FROM o WHERE id = 1), @bin = 'a' COLLATE utf8mb4_bin, @bytes = BINARY 'A'", false))
		var contents []string
		for index, table := range writeTables {
			c.run("INSERT INTO "+table.name+" VALUES "+table.rows, false)
			columns := []string{"a, '|', b", "a, '|', c", "ci, '|', n, '|', x, '|', y"}[index]
			contents = append(contents, "(SELECT GROUP_CONCAT(CONCAT_WS('', id, ':', "+columns+") ORDER BY id) FROM "+table.name+")")
		}
		for range *writeCount {
			statement := g.expand(writeGrammar, "statement")
			c.run("BEGIN", false)
			outcomes := c.run(statement, g.IntN(2) == 0)
			if c.connections[0].lastError == nil {
				validCount++
			}
			// A statement can have several faults.
			if slices.ContainsFunc(outcomes[:], func(outcome string) bool { return !strings.HasPrefix(outcome, "error") }) {
				difference := c.describeDifference(outcomes)
				if difference == "" {
					difference = c.describeDifference(c.run("SELECT "+strings.Join(contents, ", "), false))
				}
				if difference != "" {
					t.Errorf("%s\n%s", statement, difference)
				}
			}
			c.run("ROLLBACK", false)
		}
		if validCount < *writeCount/2 {
			t.Errorf("only %d of %d statements are valid", validCount, *writeCount)
		}
	})
}
