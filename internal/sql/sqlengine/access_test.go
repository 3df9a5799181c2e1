package sqlengine

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

// testAccessPaths checks that key ranges, store filters, index order, limits and aggregation
// never change a result. The reference is the same query on a derived table with a LIMIT,
// which the router filters and sorts by itself.
func testAccessPaths(t *testing.T, _ *fixture, c *client) {
	const seed, queryCount = 1, 600
	generator := queryGenerator{rand.New(rand.NewPCG(seed, 0))}
	for index, partitioning := range []string{"(a, b) PARTITIONS 3", "(b) PARTITIONS 3", "(b, a) PARTITIONS 2 LAST_HASH_BITS = 64"} {
		c.mustRun(fmt.Sprintf("CREATE TABLE t%d (a INT, b INT UNSIGNED, s VARCHAR(3), d DECIMAL(3,1), PRIMARY KEY (a, b), KEY (a, s, d), KEY (d), KEY (s, b)) PARTITION BY KEY %s", index, partitioning))
		c.mustRun(fmt.Sprintf("INSERT INTO t%d %s SELECT i %% 7 - 2, i DIV 7, ELT(i %% 5, 'a', 'A ', 'b', '2'), NULLIF(i %% 9, 8) / 2 FROM n", index, formatSequence(60)))
	}
	c.mustRun("ALTER TABLE t0 SPLIT INTO PARTITIONS 4 BY HOT VALUE (1)")
	// This scan starts with groups and continues with rows, because the groups are small.
	c.mustRun("CREATE TABLE wide (a INT PRIMARY KEY, b INT, s VARCHAR(500)) PARTITION BY KEY (a) PARTITIONS 2")
	c.mustRun("INSERT INTO wide " + formatSequence(60) +
		" SELECT x.i * 100 + y.i, (x.i * 100 + y.i) % 1499, REPEAT('x', 500) FROM n x, n y")
	const grouped = "SELECT b, COUNT(*), AVG(a), MIN(a) FROM %s t GROUP BY b"
	c.expect(fmt.Sprintf(grouped, "wide"), c.mustRun(fmt.Sprintf(grouped, "(SELECT * FROM wide)")))
	nonEmptyCount := 0
	for queryIndex := range queryCount {
		// The second half reads through a transaction's write buffer.
		if queryIndex == queryCount/2 {
			c.mustRun("BEGIN")
			for index := range 3 {
				c.mustRun(fmt.Sprintf("UPDATE t%d SET s = 'b', b = b + 20 * (a = 0) WHERE b %% 3 = 0", index))
			}
		}
		tableName, query := fmt.Sprint("t", generator.IntN(3)), generator.newQuery()
		expected := c.mustRun(strings.ReplaceAll(query, "$table", "(SELECT * FROM "+tableName+" LIMIT 1000)"))
		c.expect(strings.ReplaceAll(query, "$table", tableName), expected)
		if expected != "no rows" {
			nonEmptyCount++
		}
	}
	if nonEmptyCount < queryCount/3 {
		t.Errorf("seed %d: only %d of %d queries returned rows", seed, nonEmptyCount, queryCount)
	}
}

type queryGenerator struct{ *rand.Rand }

func (g queryGenerator) choose(options ...string) string { return options[g.IntN(len(options))] }

// newQuery returns a query with a total order, in which $table stands for a table.
func (g queryGenerator) newQuery() string {
	const aggregates = "COUNT(*), COUNT(s), SUM(a), SUM(d), AVG(b), AVG(d), MIN(d), MAX(a)"
	condition := g.newCondition(3)
	switch g.IntN(8) {
	case 6:
		return "SELECT " + aggregates + " FROM $table t WHERE " + condition
	case 7:
		return fmt.Sprintf("SELECT %s FROM $table t WHERE %s GROUP BY %[3]s ORDER BY %[3]s",
			aggregates, condition, g.choose("a", "s", "d", "s, b"))
	case 0:
		return fmt.Sprintf("SELECT %s FROM $table t WHERE %s", g.choose("MIN(b)", "MAX(b)", "MIN(d)", "MAX(d)", "MAX(a)", "COUNT(*)"), condition)
	case 1:
		return fmt.Sprintf("SELECT x.a, x.b, y.a, y.b, z.d FROM (SELECT * FROM $table t WHERE %s) x %s $table y ON y.a = x.a AND y.b %s x.b + 1 "+
			"LEFT JOIN $table z ON z.a = y.a + 1 AND z.b = x.b ORDER BY 1, 2, 3, 4", condition, g.choose("JOIN", "LEFT JOIN"), g.choose("=", ">"))
	}
	order := g.choose("a, b", "a DESC, b DESC", "b, a", "s, d, b, a", "d DESC, a DESC, b DESC", "s, b, a", "a, b DESC")
	return fmt.Sprintf("SELECT * FROM $table t WHERE %s ORDER BY %s%s", condition, order, g.choose("", " LIMIT 3", " LIMIT 2, 4"))
}

func (g queryGenerator) newValue(column string) string {
	if column == "s" {
		return g.choose("'a'", "'A'", "'b '", "''", "'2'", "2", "NULL", "'a' COLLATE utf8mb4_bin")
	}
	return g.choose("-2", "-1", "0", "1", "1", "2", "3", "5", "'1'", "1.5", "2e0", "NULL", "4294967296")
}

func (g queryGenerator) newCondition(depth int) string {
	column, other := g.choose("a", "a", "b", "s", "d"), g.choose("b", "s", "d")
	operator := g.choose("=", "=", "<", "<=", ">", ">=", "<>")
	switch choice := g.IntN(5 + 2*depth); choice {
	case 0:
		return fmt.Sprintf("%s %sIN (%s, %s, %s)", column, g.choose("", "", "NOT "), g.newValue(column), g.newValue(column), g.newValue(column))
	case 1:
		return fmt.Sprintf("%s BETWEEN %s AND %s", column, g.newValue(column), g.newValue(column))
	case 2:
		return fmt.Sprintf("(%s, %s) %s (%s, %s)", column, other, operator, g.newValue(column), g.newValue(other))
	case 3:
		return strings.Join([]string{g.newValue(column), operator, column}, " ")
	case 4:
		return g.choose("s IS NULL", "d IS NULL", "b % 2 = 0", "a = 1", "a IN (SELECT 1 UNION SELECT 3)")
	default:
		return "(" + g.newCondition(depth-1) + g.choose(" AND ", " OR ") + g.newCondition(depth-1) + ")"
	}
}

// The reference is a derived table with a LIMIT, which gets no key range.
func testLikeRanges(t *testing.T, _ *fixture, c *client) {
	const rowCount, queryCount = 400, 40
	generator := queryGenerator{rand.New(rand.NewPCG(1, 0))}
	newText := func(characters ...string) string {
		return generator.choose(characters...) + generator.choose(characters...) + generator.choose(characters...)
	}
	for index, collation := range strings.Fields(c.mustRun("SELECT collation_name FROM information_schema.collations")) {
		characters := []string{"", "b", "B", "c", "s", "y", "z", "1", " ", "\t", "-"}
		if !strings.HasPrefix(collation, "ascii") {
			characters = append(characters, "ç", "ß", "ü", "ÿ", "·")
		}
		c.mustRun(fmt.Sprintf("CREATE TABLE t%d (a INT, id INT, s VARCHAR(6) COLLATE `%s`, PRIMARY KEY (a, id), KEY (a, s)) PARTITION BY KEY (a) PARTITIONS 1", index, collation))
		c.mustRun(fmt.Sprintf("INSERT INTO t%d VALUES ", index) + formatList(rowCount, func(id int) string { return fmt.Sprintf("(1, %d, '%s')", id, newText(characters...)) }))
		for range queryCount {
			condition := fmt.Sprintf(" WHERE a = 1 AND s LIKE '%s%s%s'", generator.choose(characters...), generator.choose(characters...), generator.choose("%", "%", "_", "%b", ""))
			c.expect(fmt.Sprint("SELECT SUM(id) FROM t", index, condition), c.mustRun(fmt.Sprint("SELECT SUM(id) FROM (SELECT * FROM t", index, " LIMIT 1000) d", condition)))
		}
	}
}
