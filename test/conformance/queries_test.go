package conformance

import (
	"regexp"
	"slices"
	"strconv"
	"testing"
)

const querySetup = `CREATE DATABASE ~; USE ~;
	CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT);
	INSERT INTO t VALUES (1, 2, 9), (2, 3, NULL), (3, 1, 2), (4, 5, 4);
	CREATE TABLE u (id INT PRIMARY KEY, a INT, c INT); INSERT INTO u VALUES (1, 3, 1), (2, 1, 7), (3, 2, NULL)`

// In queryGrammar the values of a column are distinct, and every join matches a row at most once.
// So each group has one row or ignores which is first, and ORDER BY ends with all result columns.
// It avoids wrong results of MySQL 8.4: a double negation of ANY or ALL, <=> with an empty row
// subquery, and DESC after a constant in the ORDER BY of GROUP_CONCAT.
var queryGrammar = grammar{
	"query": {
		"SELECT $item, $item FROM $from $order", "SELECT $item, $item FROM $from WHERE $condition $order",
		"SELECT $item, $item FROM $from HAVING $having $order",
		"SELECT $item, COUNT(*) FROM $innerFrom GROUP BY $key ORDER BY 1, 2",
		"SELECT t.$column DIV 2$alias, COUNT(*) FROM t GROUP BY $key ORDER BY 1, 2",
		"SELECT $item, $groupItem FROM t GROUP BY id HAVING $groupHaving $order",
		"SELECT $groupItem, $groupItem FROM $from",
		"SELECT t.id, $condition FROM t ORDER BY 1", "SELECT t.id FROM t WHERE $condition ORDER BY 1",
		"SELECT ${calc}a, b FROM t UNION ${all}SELECT a, c FROM u ORDER BY $column, 1, 2$limit",
		"SELECT ${calc}a, b FROM t WHERE id $operator $number $order", "SELECT a, b FROM t WHERE id = $number$limit",
		"SELECT COUNT(*) FROM ($from) $join u v USING ($column)",
		"SELECT COUNT(*) FROM u v $join ($from) USING ($column)",
		"SELECT COUNT(*) FROM ($from) NATURAL $join u v", "SELECT COUNT(*) FROM u v NATURAL $join ($from)",
		"SELECT GROUP_CONCAT(a, id ORDER BY $constantKey, $column) FROM t",
		"SELECT * FROM (SELECT $item, $item FROM $from) d ORDER BY 1, 2$limit",
	},
	"innerFrom": {"t", "t", "t JOIN u USING (id)", "t JOIN u ON t.a = u.id"},
	"from":      {"$innerFrom", "$innerFrom", "t LEFT JOIN u USING (a)", "u RIGHT JOIN t USING (id)"},
	"join":      {"JOIN", "LEFT JOIN", "RIGHT JOIN"},
	"column":    {"id", "a", "a", "b"},
	"name":      {"$column", "$column", "$column", "t.$column", "t.$column", "k", "u.a"},
	"value":     {"$column", "t.$column", "($column)", "-t.$column", "$number", "(SELECT $name * 1)"},
	"alias":     {"", "", " AS k", " AS k", " AS a", " AS id"},
	"item":      {"$value$alias"},
	"aggregate": {"MAX($name)", "SUM(t.$column)", "COUNT(t.b)", "COUNT(*)"},
	"groupItem": {
		"$aggregate$alias", "(SELECT $aggregate)$alias", "(SELECT c FROM u v WHERE v.id = MIN(t.$column))$alias",
		"(SELECT MAX(t.a + v.a) FROM u v WHERE FALSE)",
	},
	"key":         {"$name", "$name", "1", "$name + 0"},
	"constantKey": {"1", "2", "3", "2 - 1", "'2'", "NULL", "(2)", "-1"},
	"having":      {"$name $operator $number", "(SELECT k) $operator $number"},
	"groupHaving": {"$having", "$aggregate $operator $number", "(SELECT $aggregate) $operator $number"},
	"order":       {"ORDER BY 1, 2$limit", "ORDER BY $key$direction, 1, 2$limit", "ORDER BY (SELECT $name), 1, 2"},
	"direction":   {"", " DESC"},
	"limit":       {"", "", " LIMIT 2", " LIMIT 1, 2", " LIMIT 1 OFFSET 9"},
	"calc":        {"", "SQL_CALC_FOUND_ROWS "},
	"all":         {"", "ALL "},
	"not":         {"", "NOT "},
	"number":      {"1", "2", "3", "5"},
	"operator":    {"=", "<>", "<", "<=", ">", ">="},
	"filter":      {"", "", " WHERE v.id $operator $number", " WHERE v.id $operator t.$column"},
	"subquery":    {"(SELECT v.a FROM u v$filter)", "(SELECT c FROM u v$filter)", "(SELECT 2 UNION SELECT 4)"},
	"rowSubquery": {"(SELECT v.a, c FROM u v$filter)", "(SELECT a, c FROM u v WHERE v.id = t.id)", "(SELECT 2, 9)"},
	"condition": {
		"t.$column $operator ANY $subquery", "t.$column $operator ALL $subquery", "t.b $operator SOME $subquery",
		"t.$column ${not}IN $subquery", "t.$column ${not}IN ($subquery)", "t.a ${not}IN ($number, (SELECT 2))",
		"(t.a, t.b) $operator $rowSubquery", "(t.a, t.b) ${not}IN $rowSubquery",
		"(SELECT a, c FROM u v WHERE v.id = t.id) <=> (t.a, t.b)",
		"(t.a, t.b) = ANY $rowSubquery", "t.a $operator ALL $rowSubquery", "${not}EXISTS $subquery",
		"(SELECT 2, 9) ${not}IN ((t.a, t.b), (1, 1))", "NOT (t.b $operator ALL $subquery)",
	},
}

func TestQueryStructuresMatchMySQL(t *testing.T) {
	const queryCount = 500
	f := startFixture(t)
	runSeeds(t, func(t *testing.T, g generator) {
		c, answeredCount := f.startComparison(t, strconv.Itoa(g.seed), querySetup), 0
		for range queryCount {
			query := g.expand(queryGrammar, "query")
			outcomes := c.run(query, g.IntN(2) == 0)
			// A query can have several faults. MySQL also refuses some aliases that hotsplit resolves.
			if !slices.ContainsFunc(outcomes[:], isAnswer) || outcomes[0] == "error 1247" {
				continue
			}
			if c.describeDifference(outcomes) == "" && c.connections[0].lastError == nil {
				answeredCount++
				outcomes, query = c.run("SELECT FOUND_ROWS()", false), "FOUND_ROWS() after "+query
			}
			if difference := c.describeDifference(outcomes); difference != "" {
				t.Errorf("%s\n%s", query, difference)
			}
		}
		if answeredCount < queryCount/2 {
			t.Errorf("only %d of %d queries are valid", answeredCount, queryCount)
		}
	})
}

var invalidQueryPattern = regexp.MustCompile(`^error (1052|1054|1056|1060|1111|1241|1242|1247)$`)

func isAnswer(outcome string) bool { return !invalidQueryPattern.MatchString(outcome) }
