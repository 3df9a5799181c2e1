package conformance

import (
	"fmt"
	"strconv"
	"testing"
)

const reportSetup = `CREATE DATABASE ~; USE ~;
CREATE TABLE sales (seller INT, id INT, units INT UNSIGNED, delta INT, amount DECIMAL(8,2), weight DOUBLE, label VARCHAR(9),
	day DATE, sold_at DATETIME(3), clock TIME, PRIMARY KEY (seller, id)) PARTITION BY KEY (seller, id)`

// reportGrammar ends each ORDER BY on which a result depends with id, which is unique.
// COALESCE avoids a wrong result of MySQL 8.4, whose MIN or MAX of the sort key can be the NULL at an end of the frame.
var reportGrammar = grammar{
	"query": {
		"SELECT id, $window FROM sales$filter ORDER BY id", "SELECT id, $window, $window FROM sales$filter ORDER BY id",
		"SELECT id, $rowFunction OVER w, $aggregate OVER (v $rowsFrame) FROM sales WINDOW v AS ($partition $uniqueOrder), w AS (v $rowsFrame) ORDER BY id",
		"SELECT seller, SUM(amount) AS revenue, SUM(SUM(amount)) OVER (ORDER BY revenue + 0, seller $rowsFrame) FROM sales GROUP BY seller ORDER BY 1",
		"$rollup", "$rollup",
	},
	"rollup": {
		"SELECT $key AS k, $groupItem FROM sales$filter GROUP BY k WITH ROLLUP$having",
		"SELECT seller, $key, $groupItem FROM sales$filter GROUP BY 1, 2 WITH ROLLUP$having",
		"SELECT label, units, $keyUse, $groupItem FROM sales$filter GROUP BY label, units WITH ROLLUP$having",
		"SELECT label, units, $keyUse FROM sales GROUP BY ROLLUP (label, units) HAVING $keyCondition ORDER BY GROUPING(label, units), 1 DESC, 2",
		"SELECT YEAR(day), MONTH(day) + 1, GROUPING(MONTH(day)), $groupItem FROM sales GROUP BY YEAR(day), MONTH(day) WITH ROLLUP",
		"SELECT * FROM (SELECT seller, label, $groupItem AS v FROM sales GROUP BY seller, label WITH ROLLUP) d WHERE $derivedFilter ORDER BY 1, 2, 3",
		"SELECT seller, SUM(units), RANK() OVER (PARTITION BY GROUPING(seller) ORDER BY SUM(units)) FROM sales GROUP BY seller WITH ROLLUP ORDER BY 1",
		"SELECT DISTINCT label FROM sales GROUP BY seller, label WITH ROLLUP ORDER BY 1 LIMIT 3",
	},
	"key":           {"label", "units", "day", "delta % 2", "amount > 20", "UPPER(label)"},
	"keyUse":        {"GROUPING(label)", "GROUPING(units, label)", "IF(GROUPING(label), 'all', label)", "COALESCE(units + 1, -1)", "CONCAT(label, units)"},
	"keyCondition":  {"GROUPING(units) = 1", "label IS NULL", "units > 1", "units IS NOT NULL OR GROUPING(label)"},
	"derivedFilter": {"seller = 1", "seller IS NULL", "label IS NULL", "label = 'a'"},
	"groupItem":     {"$aggregate", "$aggregate", "COUNT(DISTINCT units)", "GROUP_CONCAT(id ORDER BY id)", "JSON_OBJECTAGG(id, $column)", "JSON_LENGTH(JSON_ARRAYAGG(label))"},
	"having":        {"", "", " HAVING COUNT(*) > 2"},
	"filter":        {"", "", " WHERE seller = 1", " WHERE delta > 0", " WHERE delta > 99"},
	"window": {
		"$rowFunction OVER ($partition $uniqueOrder $rowsFrame)", "$rowFunction OVER ($partition $uniqueOrder)",
		"$aggregate OVER ($partition $uniqueOrder $rowsFrame)", "$aggregate OVER ($partition $range)", "$aggregate OVER ($partition $range)",
		"$rank OVER ($partition ORDER BY $column$direction)", "$rank OVER ($partition)",
	},
	"rowFunction": {
		"FIRST_VALUE($column)", "LAST_VALUE($column)", "NTH_VALUE($column, $positive) FROM FIRST RESPECT NULLS", "NTILE($positive)", "LAG($column, $count)",
		"ROW_NUMBER()", "JSON_ARRAYAGG($column)", "JSON_OBJECTAGG(seller, $column)", "SUM(weight / 3)", "AVG(weight / 7)", "STDDEV(amount)", "VAR_SAMP(delta)",
	},
	"rank":        {"RANK()", "DENSE_RANK()", "PERCENT_RANK()", "CUME_DIST()"},
	"aggregate":   {"COUNT(*)", "COUNT($column)", "SUM($number)", "AVG($number)", "MIN(COALESCE($column))", "MAX(COALESCE($column))", "BIT_XOR(id)", "BIT_AND(units)"},
	"number":      {"units", "delta", "amount", "weight"},
	"column":      {"$number", "$number", "label", "day", "sold_at", "clock"},
	"partition":   {"", "PARTITION BY seller", "PARTITION BY label"},
	"direction":   {"", " DESC"},
	"uniqueOrder": {"ORDER BY id$direction", "ORDER BY $column$direction, id"},
	"count":       {"0", "$positive", "$positive"},
	"positive":    {"1", "2", "3", "7", "100"},
	"rowsFrame":   {"ROWS $count PRECEDING", "ROWS CURRENT ROW", "ROWS BETWEEN $rowsStart AND $rowsEnd", "ROWS BETWEEN $rowsStart AND $rowsEnd"},
	"side":        {"PRECEDING", "FOLLOWING"},
	"rowsStart":   {"UNBOUNDED PRECEDING", "CURRENT ROW", "$count PRECEDING", "$count $side"},
	"rowsEnd":     {"UNBOUNDED FOLLOWING", "CURRENT ROW", "$count FOLLOWING", "$count $side"},
	"range": {
		"ORDER BY $signed$direction RANGE BETWEEN $rowsStart AND $rowsEnd", "ORDER BY $signed$direction RANGE 2.5 PRECEDING",
		"ORDER BY $date$direction RANGE BETWEEN $interval PRECEDING AND $interval $side", "ORDER BY $date$direction RANGE $interval PRECEDING",
		"ORDER BY clock$direction RANGE BETWEEN CURRENT ROW AND INTERVAL $count HOUR FOLLOWING",
		"ORDER BY $column, label RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING", "RANGE CURRENT ROW",
	},
	"signed":   {"delta", "amount", "weight"},
	"date":     {"day", "sold_at"},
	"interval": {"INTERVAL $count DAY", "INTERVAL 36 HOUR", "INTERVAL 1 MONTH", "INTERVAL $count WEEK"},
	"row":      {"$seller, $units, $delta, $amount, $weight, $label, $day, $soldAt, $clock"},
	"seller":   {"1", "1", "1", "2", "3"},
	"units":    {"NULL", "0", "1", "2", "$positive"},
	"delta":    {"NULL", "$count", "-$positive"},
	"amount":   {"NULL", "$count.25", "-$positive.99", "2$count.00"},
	"weight":   {"NULL", "$count.5", "-$positive.25", "$count"},
	"label":    {"NULL", "'a'", "'b'", "'cc'"},
	"day":      {"NULL", "'2029-12-31' + INTERVAL $count DAY", "'2030-01-28' + INTERVAL $count DAY"},
	"soldAt":   {"NULL", "'2030-01-10 12:00:00.5' + INTERVAL $count DAY", "'2030-02-09' + INTERVAL $count HOUR"},
	"clock":    {"NULL", "'$seller:00:00'", "'-$seller:30:00'", "'2$seller:00:00'"},
}

// TestReportsMatchMySQL compares window functions, ROLLUP and JSON aggregates, before and after a hot split.
func TestReportsMatchMySQL(t *testing.T) {
	const rowCount, queryCount = 24, 200
	f := startFixture(t)
	runSeeds(t, func(t *testing.T, g generator) {
		c, answeredCount := f.startComparison(t, strconv.Itoa(g.seed), reportSetup), 0
		for id := range rowCount {
			c.requireEqual(c.run(fmt.Sprintf("INSERT INTO sales (id, seller, units, delta, amount, weight, label, day, sold_at, clock) VALUES (%d, %s)",
				id, g.expand(reportGrammar, "row")), false))
		}
		for index := range queryCount {
			if index == queryCount/2 {
				c.splitHotValue("sales", "1")
			}
			query := g.expand(reportGrammar, "query")
			if difference := c.describeDifference(c.run(query, g.IntN(2) == 0)); difference != "" {
				t.Errorf("%s\n%s", query, difference)
			} else if c.connections[0].lastError == nil {
				answeredCount++
			}
		}
		if answeredCount < queryCount*2/3 {
			t.Errorf("only %d of %d queries are valid", answeredCount, queryCount)
		}
	})
}

// splitHotValue splits the rows of table that have value in their first partition column.
func (c *comparison) splitHotValue(table, value string) {
	for _, connection := range c.connections[1:] {
		connection.mustRun("ALTER TABLE " + table + " SPLIT INTO PARTITIONS 3 BY HOT VALUE (" + value + ")")
	}
}
