package conformance

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
)

// planSetup has primary keys, a local and several global indexes, NULLs, and strings that are equal only in their collation.
const planSetup = `CREATE DATABASE ~; USE ~;
	CREATE TABLE o (s INT, id INT, a INT, k INT NOT NULL, n VARCHAR(5), v INT, PRIMARY KEY (s, id), KEY (s, a), KEY (k), KEY (n)) PARTITION BY KEY (s, id);
	CREATE TABLE i (s INT, id INT, a INT, k INT NOT NULL, n VARCHAR(5), v INT, PRIMARY KEY (s, id, k), KEY (a)) PARTITION BY KEY (s, id);
	CREATE TABLE c (s INT, id INT PRIMARY KEY, a INT, k INT NOT NULL, n VARCHAR(5), v INT, KEY (k), KEY (n))`

// In planGrammar all tables have the same columns, and the aliases are x, y and z, and q and r in subqueries.
// The subquery of IN reads no derived table, because MySQL 8.4 can lose a condition on that.
var planGrammar = grammar{
	"statement": {"$query", "$query", "$query", "$query", "$query", "$query", "$query", "$write"},
	"query": {
		"SELECT x.s, x.id, x.k, y.s, y.id, y.k FROM $two WHERE $twoFilter ORDER BY 1, 2, 3, 4, 5, 6$limit",
		"SELECT COUNT(*), SUM(x.id), SUM(y.k), SUM(z.a) FROM $three WHERE $twoFilter AND $zFilter",
		"SELECT x.s, x.id, x.k FROM $source x WHERE $xFilter AND $subquery ORDER BY 1, 2, 3$limit",
		"SELECT x.s, x.id, x.k FROM $table x WHERE x.s = $number AND $subquery ORDER BY 2 DESC, 3 DESC LIMIT 3$lock",
		"SELECT $aggregate FROM $table x WHERE $subquery AND $subquery", "SELECT $aggregate FROM $source x WHERE $xFilter OR $xFilter",
		"SELECT x.s, x.id, x.k FROM $table x WHERE $xKey OR $xKey OR $xKey AND $xFilter ORDER BY 1, 2, 3$limit$lock",
		"SELECT COUNT(*), SUM(y.id) FROM $two WHERE $twoFilter AND $subquery",
		"SELECT COUNT(*), SUM(y.id) FROM $source x LEFT JOIN $source y ON $xy AND $subquery WHERE $xFilter",
		"SELECT x.s, x.id, x.k, (SELECT SUM(q.id) FROM $source q WHERE $xq) FROM $table x WHERE $xFilter ORDER BY 1, 2, 3",
	},
	"write": {
		"UPDATE o x $join i y ON $xy SET x.v = (x.k + $number) % 4 WHERE $twoFilter",
		"UPDATE c x SET x.v = (x.v + 1) % 4 WHERE $xFilter AND ${not}EXISTS (SELECT 1 FROM i q WHERE $xq AND $qFilter)",
		"UPDATE $table x SET x.a = (x.a + 1) % 5 WHERE $xKey OR $xKey",
		"DELETE y FROM c x JOIN i y ON $xy WHERE x.id = $number AND y.k = $number AND y.v = $number",
	},
	"table": {"o", "i", "c"},
	"source": {
		"$table", "$table", "$table", "$table", "$table", "(SELECT * FROM $table)", "(SELECT * FROM $source q WHERE $qFilter)",
		"(SELECT s, id, MAX(a) a, MIN(k) k, MAX(LOWER(n)) n, COUNT(*) v FROM $table GROUP BY s, id)",
		"(SELECT * FROM o UNION ALL SELECT * FROM $table)", "(SELECT DISTINCT s, id, a, k, LOWER(n) n, v FROM $table)",
		"(SELECT * FROM $table ORDER BY id, s, k LIMIT 9)", "(SELECT s, id, a, k, n, RANK() OVER (PARTITION BY s ORDER BY id) v FROM $table)",
		"(SELECT q.s, q.id, r.a, q.k, r.n, r.v FROM $table q $join c r ON r.id = q.$integer)",
		"(SELECT s, id, a, k, LOWER(n) n, v FROM c EXCEPT SELECT s, id, a, k, LOWER(n), v FROM c q WHERE $qFilter)",
	},
	"two":   {"$source x $join $source y ON $xy"},
	"three": {"$two $join $source z ON $yz", "$source x $join ($table y $join $source z ON z.$integer = y.$integer) ON $xy"},
	"join":  {"JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN"},
	"xy": {
		"y.s = x.s AND y.id = x.id", "y.s = x.s AND y.id = x.id AND y.k > x.a", "y.s = x.s AND y.a = x.$integer", "y.$integer = x.$integer",
		"y.id = x.$integer", "y.n = x.n", "(y.id = x.a OR y.k = x.id)", "y.id = x.$integer AND $yFilter", "y.k = x.k AND $xFilter",
	},
	"yz": {"z.s = y.s AND z.id = y.id", "z.id = x.$integer", "z.k = y.a", "z.id = COALESCE(y.a, 1)"},
	"xq": {
		"q.s = x.s AND q.id = x.id", "q.$integer = x.$integer", "q.id = x.$integer", "q.n = x.n", "q.k = x.k AND q.id > x.id",
		"q.id + 1 = x.$integer", "(q.id = x.a OR q.k = x.id)", "q.a <=> x.a",
	},
	"subquery": {
		"${not}EXISTS (SELECT 1 FROM $source q WHERE $xq AND $qFilter$existsLimit)",
		"${not}EXISTS (SELECT 1 FROM $table q $join $table r ON r.id = q.$integer WHERE $xq AND (r.k = $number OR $qFilter))",
		"${not}EXISTS (SELECT 1 FROM $table q WHERE $xq AND ${not}EXISTS (SELECT 1 FROM c r WHERE r.id = q.a AND r.k <> x.k))",
		"x.$integer ${not}IN (SELECT q.$integer FROM $table q WHERE $qFilter)", "x.n ${not}IN (SELECT q.n FROM $table q WHERE $qFilter)",
		"x.$integer ${not}IN (SELECT q.$integer FROM $table q WHERE $xq)", "(x.s, x.id) ${not}IN (SELECT q.s, q.$integer FROM $table q WHERE $qFilter)",
	},
	"twoFilter":   {"$xFilter", "$yFilter", "$xFilter AND $yFilter", "($xFilter OR $yFilter)", "COALESCE(y.a, 0) < 2"},
	"xKey":        {"x.id = $number", "x.k = $number", "x.a = $number", "x.n = $text", "x.s = $number AND x.id = $number", "x.s = $number AND x.a > $number", "x.s = $number AND x.a IS NULL"},
	"xFilter":     {"x.$predicate", "x.$predicate", "$xKey", "TRUE"},
	"yFilter":     {"y.$predicate", "y.$predicate", "NOT y.$predicate", "y.s = $number AND y.id = $number"},
	"zFilter":     {"z.$predicate", "TRUE"},
	"qFilter":     {"q.$predicate", "q.$predicate", "TRUE"},
	"predicate":   {"$integer = $number", "$integer = $number", "$integer ${not}IN ($number, $number)", "$integer > $number", "$integer IS ${not}NULL", "n = $text", "a <=> NULL"},
	"aggregate":   {"COUNT(*)", "MAX(x.id)", "SUM(x.k)"},
	"integer":     {"s", "id", "id", "a", "k", "v"},
	"number":      {"1", "1", "2", "3", "4"},
	"text":        {"'a'", "'B'"},
	"not":         {"", "", "NOT "},
	"limit":       {"", " LIMIT 4"},
	"existsLimit": {"", "", " LIMIT 1", " LIMIT 0"},
	"lock":        {"", "", " FOR UPDATE"},
}

func (g generator) generatePlanRows(rowCount int, formatKey func(rowIndex int) (seller, id, line int)) string {
	rows, nullable := make([]string, rowCount), grammar{"integer": {"NULL", "0", "1", "2", "3", "4"}, "text": {"NULL", "'a'", "'A'", "'b'", "'c'"}}
	for index := range rows {
		seller, id, line := formatKey(index)
		rows[index] = fmt.Sprintf("(%d, %d, %s, %d, %s, %s)", seller, id, g.expand(nullable, "integer"), line, g.expand(nullable, "text"), g.expand(nullable, "integer"))
	}
	return strings.Join(rows, ", ")
}

// Each seed runs statements in autocommit and in a transaction, before and after a hot split.
func TestRewrittenPlansMatchMySQL(t *testing.T) {
	const statementsPerPhase = 60
	f := startFixture(t)
	runSeeds(t, func(t *testing.T, g generator) {
		c := f.startComparison(t, strconv.Itoa(g.seed), planSetup)
		// With these rewrites, MySQL 8.4 returns wrong rows for some outer joins of derived tables.
		c.connections[0].mustRun("SET optimizer_switch = 'derived_merge=off,derived_condition_pushdown=off,semijoin=off'")
		for _, insert := range []string{
			"INSERT INTO o VALUES " + g.generatePlanRows(18, func(index int) (int, int, int) { return 1 + index%3, index / 3, g.IntN(5) }),
			"INSERT INTO i VALUES " + g.generatePlanRows(30, func(index int) (int, int, int) { return 1 + index%2, 1 + index/6, index/2%3 + 1 }),
			"INSERT INTO c VALUES " + g.generatePlanRows(7, func(index int) (int, int, int) { return g.IntN(4), index, g.IntN(5) }),
		} {
			c.requireEqual(c.run(insert, false))
		}
		runStatements := func() {
			for range statementsPerPhase {
				text := g.expand(planGrammar, "statement")
				outcomes := c.run(text, g.IntN(2) == 0)
				if difference := c.describeDifference(outcomes); difference != "" || c.connections[0].lastError != nil {
					t.Errorf("%s\n%s %v", text, difference, c.connections[0].lastError)
				}
			}
		}
		runPhases := func() {
			runStatements()
			c.requireEqual(c.run("BEGIN", false))
			runStatements()
			c.requireEqual(c.run("COMMIT", false))
		}
		runPhases()
		for _, subject := range c.connections[1:] {
			subject.mustRun("ALTER TABLE o SPLIT INTO PARTITIONS 3 BY HOT VALUE (1)", "ALTER TABLE i SPLIT INTO PARTITIONS 3 BY HOT VALUE (2)")
		}
		runPhases()
	})
}
