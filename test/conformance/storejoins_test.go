package conformance

import (
	"fmt"
	"maps"
	"strconv"
	"strings"
	"testing"
)

// storeJoinSetup has the tables of planSetup in one table group.
const storeJoinSetup = `
	CREATE TABLE o (s INT, id INT, a INT, k INT NOT NULL, n VARCHAR(5), v INT, PRIMARY KEY (s, id), KEY (s, a)) PARTITION BY KEY (s, id) %[1]s;
	CREATE TABLE i (s BIGINT, id INT UNSIGNED, a INT, k INT NOT NULL, n VARCHAR(5), v DECIMAL(5, 1), PRIMARY KEY (s, id, k)) PARTITION BY KEY (s, id) %[1]s;
	CREATE TABLE c (s INT, id INT, a INT, k INT NOT NULL, n VARCHAR(5), v INT, PRIMARY KEY (id, s, k)) PARTITION BY KEY (s, id) %[1]s;
	CREATE TABLE filler (id INT PRIMARY KEY)`

// Each query of storeJoinRules reads $filler, which is too large for anything but a snapshot.
var storeJoinRules = grammar{
	"statement": {
		"SELECT x.s, x.id, x.k, y.k, y.n, y.v, $filler FROM $two WHERE $twoFilter ORDER BY 1, 2, 3, y.s, y.id, 4$limit",
		"SELECT $totals, $filler FROM $two WHERE $twoFilter", "SELECT $totals, SUM(z.a), $filler FROM $three WHERE $twoFilter AND $zFilter",
		"SELECT x.s, y.a, $totals, $filler FROM $two GROUP BY x.s, y.a$rollup ORDER BY 1, 2, 3, 4, 5",
		"SELECT COUNT(*), SUM(x.id * y.k), $filler FROM $two WHERE $twoFilter GROUP BY y.n ORDER BY 1, 2",
		"SELECT x.s, x.id, x.k, $filler FROM $table x WHERE $xFilter AND $subquery ORDER BY 1, 2, 3",
		"SELECT $totals, $filler FROM $two WHERE $subquery AND $subquery",
		"SELECT x.s, x.id, x.k, (SELECT SUM(q.k + r.k) FROM o q JOIN i r USING (s, id) WHERE r.a = x.a), $filler FROM $table x ORDER BY 1, 2, 3",
		"SELECT d.*, $filler FROM (SELECT x.s, x.id, x.k, $ranking p FROM $table x WHERE $xFilter) d WHERE $rankFilter ORDER BY 1, 2, 3",
		"SELECT d.*, $filler FROM (SELECT x.s, x.id, x.k, RANK() OVER (PARTITION BY y.a ORDER BY y.n, x.v DESC) p FROM $two) d WHERE $rankFilter ORDER BY 1, 2, 3, 4",
	},
	"ranking": {
		"ROW_NUMBER() OVER (PARTITION BY x.$integer ORDER BY x.v DESC, x.id, x.s, x.k)", "RANK() OVER (PARTITION BY x.n ORDER BY x.$integer)",
		"RANK() OVER (ORDER BY x.n DESC, x.a)", "DENSE_RANK() OVER (PARTITION BY x.s ORDER BY x.a)",
	},
	"rankFilter": {"p <= $number", "p = $number", "$number > p", "p > $number", "p < $number AND id > 2"},
	"filler":     {"(SELECT COUNT(*) FROM filler)"},
	"totals":     {"COUNT(*), COUNT(y.id), SUM(x.a * y.v)", "COUNT(*), MIN(y.v), AVG(y.k + x.k)", "COUNT(*), COUNT(DISTINCT y.a), SUM(IF(y.id IS NULL, 1, x.v))"},
	"rollup":     {"", " WITH ROLLUP"},
	"source":     {"$table"},
	"xy":         {"y.s = x.s AND y.id = x.id$match", "y.s = x.s AND y.id = x.id$match", "y.s = x.s AND y.id = x.id AND y.k = x.a", "y.s = x.id AND y.id = x.s", "y.s = x.s AND y.id = x.a"},
	"match":      {"", "", " AND y.k > x.a", " AND y.n = x.n", " AND $yFilter", " AND $xFilter", " AND ABS(y.k - x.k) = 1"},
	"yz":         {"z.s = y.s AND z.id = y.id", "z.s = x.s AND z.id = y.id AND z.k = y.a", "z.s = x.s AND z.id = x.id AND z.a <> y.a", "z.k = y.a"},
	"subquery": {
		"${not}EXISTS (SELECT 1 FROM $table q WHERE q.s = x.s AND q.id = x.id AND $qFilter)",
		"${not}EXISTS (SELECT 1 FROM $table q WHERE q.s = x.s AND q.id = x.id AND q.k > x.a)",
		"(x.s, x.id) ${not}IN (SELECT q.s, q.id FROM $table q WHERE $qFilter)",
	},
}

func TestJoinsAtStoresMatchMySQL(t *testing.T) {
	const statementsPerPhase, fillerRowCount = 30, 21_000
	rules := maps.Clone(planGrammar)
	maps.Copy(rules, storeJoinRules)
	f := startFixture(t)
	runSeeds(t, func(t *testing.T, g generator) {
		c := f.startComparison(t, strconv.Itoa(g.seed), "CREATE DATABASE ~; USE ~")
		for index, target := range c.connections {
			groupClause := ""
			if index > 0 {
				groupClause = "TABLEGROUP = " + c.prefixes[index] + " AUTO_CREATE"
			}
			target.mustRun(strings.Split(fmt.Sprintf(storeJoinSetup, groupClause), ";")...)
		}
		c.connections[0].mustRun("SET optimizer_switch = 'semijoin=off'") // See TestRewrittenPlansMatchMySQL.
		fillerRows := make([]string, fillerRowCount)
		for index := range fillerRows {
			fillerRows[index] = fmt.Sprintf("(%d)", index)
		}
		for _, insert := range []string{
			"INSERT INTO o VALUES " + g.generatePlanRows(36, func(index int) (int, int, int) { return 1 + index%3, index/3 - 1, g.IntN(5) }),
			"INSERT INTO i VALUES " + g.generatePlanRows(60, func(index int) (int, int, int) { return 1 + index%2, 3 + index/6, index/2%3 + 1 }),
			"INSERT INTO c VALUES " + g.generatePlanRows(20, func(index int) (int, int, int) { return g.IntN(4), index / 2, index % 2 }),
			"INSERT INTO filler VALUES " + strings.Join(fillerRows, ","),
		} {
			c.requireEqual(c.run(insert, false))
		}
		for index := range 2 * statementsPerPhase {
			if index == statementsPerPhase {
				c.splitHotValue("o", "1")
			}
			text := g.expand(rules, "statement")
			if difference := c.describeDifference(c.run(text, g.IntN(2) == 0)); difference != "" || c.connections[0].lastError != nil {
				t.Errorf("%s\n%s %v", text, difference, c.connections[0].lastError)
			}
		}
	})
}
