package differential

import (
	"fmt"
	"slices"
	"strings"
)

const comparisonOperators = "=|<>|<|<=|>|>="

// bind returns literal, or a placeholder for it in a prepared statement.
// Callers must call it in the order of the statement's text.
func (g *generator) bind(literal string) string {
	if !g.isPrepared || g.hasChance(10) {
		return literal
	}
	g.arguments = append(g.arguments, parseArgument(literal))
	return "?"
}

// useValueSource draws from g.valueSource until restore, so that a value does not affect a statement's structure.
func (g *generator) useValueSource() (restore func()) {
	previous := g.Rand
	g.Rand = g.valueSource
	return func() { g.Rand = previous }
}

func (g *generator) generateValue(column column, invalidPercent int) string {
	defer g.useValueSource()()
	switch {
	case g.hasChance(invalidPercent) && column.invalid != "" && !g.hasInvalidValue:
		// Which of two invalid values is reported is not defined.
		g.hasInvalidValue = true
		if column.sql == "TIMESTAMP(6)" {
			// MariaDB stores the current time for NULL, unlike MySQL 8.
			return g.bind(g.pickFrom(column.invalid))
		}
		return g.bind(g.pickFrom(column.invalid + "|NULL"))
	case column.isNullable && g.hasChance(20):
		return g.bind("NULL")
	case column.name == "k1" && g.hasChance(50):
		// Half of the rows share one first-column value.
		return g.bind(strings.Split(column.valid, "|")[0])
	default:
		return g.bind(g.pickFrom(column.valid))
	}
}

func (g *generator) generateOperand(column column) string {
	defer g.useValueSource()()
	if g.hasChance(15) {
		return g.bind(g.pickFrom(column.operands + "|NULL"))
	}
	column.isNullable = false
	return g.generateValue(column, 0)
}

// generateListOperand avoids the lists that MariaDB compares as doubles, and
// MySQL does not: wide numbers with a string or a double among them.
func (g *generator) generateListOperand(column column) string {
	if !strings.HasPrefix(column.sql, "BIGINT") && column.sql != "DECIMAL(30,10)" {
		return g.generateOperand(column)
	}
	for {
		literal := g.pickFrom(column.valid + "|" + column.operands)
		if _, isText := parseArgument(literal).(string); !isText && !strings.Contains(literal, "e") {
			return g.bind(literal)
		} else if !strings.ContainsAny(literal, "'e") {
			return literal
		}
	}
}

func joinGenerated(count int, separator string, generate func(index int) string) string {
	texts := make([]string, count)
	for index := range texts {
		texts[index] = generate(index)
	}
	return strings.Join(texts, separator)
}

func (g *generator) generateEqualities(qualifier string, columns []column) string {
	return joinGenerated(len(columns), " AND ", func(index int) string {
		return qualifier + columns[index].name + " = " + g.generateOperand(columns[index])
	})
}

func (g *generator) generatePredicate(qualifier string, column column) string {
	name := qualifier + column.name
	switch choice := g.IntN(20); {
	case choice < 4:
		return name + g.pickFrom(" IN (| IN (| NOT IN (") + joinGenerated(1+g.IntN(4), ", ", func(int) string { return g.generateListOperand(column) }) + ")"
	case choice < 6:
		return name + g.pickFrom(" BETWEEN | BETWEEN | NOT BETWEEN ") + g.generateListOperand(column) + " AND " + g.generateListOperand(column)
	case choice < 7:
		return name + g.pickFrom(" IS NULL| IS NOT NULL")
	case choice < 8:
		return name + " <=> " + g.generateOperand(column)
	case choice < 9:
		return g.generateOperand(column) + " " + g.pickFrom(comparisonOperators) + " " + name
	case choice < 12 && column.class == classText:
		return name + g.pickFrom(" LIKE | NOT LIKE ") + g.bind(g.pickFrom(`'a%'|'%b'|'_'|'A'|'a\\%'|'%7'`))
	default:
		return name + " " + g.pickFrom(comparisonOperators) + " " + g.generateOperand(column)
	}
}

func (g *generator) generateCondition(qualifier string, table *table, depth int) string {
	switch choice := g.IntN(10); {
	case depth == 0 || choice < 4:
		return g.generatePredicate(qualifier, pick(g, table.columns))
	case choice < 5:
		return "NOT (" + g.generateCondition(qualifier, table, depth-1) + ")"
	default:
		return "(" + g.generateCondition(qualifier, table, depth-1) + g.pickFrom(" AND | OR ") + g.generateCondition(qualifier, table, depth-1) + ")"
	}
}

// pickIndex returns the columns of the primary key or of a secondary index.
func (g *generator) pickIndex(table *table) []column {
	if len(table.indexNames) > 0 && g.hasChance(35) {
		columns := table.indexes[pick(g, table.indexNames)]
		if g.hasChance(30) {
			return appendKeyColumns(columns, table)
		}
		return columns
	}
	return table.getKey()
}

// generateWhere returns a condition in braces; see filteredConditions.
func (g *generator) generateWhere(qualifier string, table *table, index []column) string {
	return "{" + g.generateRangeCondition(qualifier, table, index) + "}"
}

// generateFilter is generateWhere for a condition that disregards indexes.
func (g *generator) generateFilter(qualifier string, table *table, depth int) string {
	return "{" + g.generateCondition(qualifier, table, depth) + "}"
}

// generateRangeCondition prefers conditions that select a range of index.
func (g *generator) generateRangeCondition(qualifier string, table *table, index []column) string {
	var conditions []string
	switch choice := g.IntN(20); {
	case choice < 3:
		return g.generateCondition(qualifier, table, 2)
	case choice < 5 && len(index) > 1:
		generateTuple := func(int) string {
			return "(" + joinGenerated(len(index), ", ", func(position int) string { return g.generateListOperand(index[position]) }) + ")"
		}
		tuple := "(" + joinNames(qualifier, index, "") + ")"
		// In a row IN list, MariaDB does not convert literals to the column's character set.
		isLatin1 := slices.ContainsFunc(index, func(column column) bool { return strings.HasSuffix(column.sql, "latin1") })
		if g.hasChance(50) && !isLatin1 {
			return tuple + " IN (" + joinGenerated(2+g.IntN(3), ", ", generateTuple) + ")"
		}
		return tuple + " " + g.pickFrom("<|>|>=") + " " + generateTuple(0)
	case choice < 7 && len(index) > 1:
		// A keyset page, in either of its spellings.
		last := len(index) - 1
		if last > 1 {
			conditions = append(conditions, g.generateEqualities(qualifier, index[:last-1]))
		}
		major, minor, operator := index[last-1], index[last], g.pickFrom("<|>")
		format, literal := "(%[1]s, %[2]s) %[3]s (%[4]s, %[5]s)", g.pickFrom(major.valid)
		if g.hasChance(50) {
			format = "(%[1]s %[3]s " + strings.ReplaceAll(g.bind(literal), "%", "%%") + " OR %[1]s = %[4]s AND %[2]s %[3]s %[5]s)"
		}
		conditions = append(conditions, fmt.Sprintf(format, qualifier+major.name, qualifier+minor.name, operator, g.bind(literal), g.generateOperand(minor)))
	case choice < 12:
		conditions = append(conditions, g.generateEqualities(qualifier, index))
	default:
		prefixLength := g.IntN(len(index))
		if prefixLength > 0 {
			conditions = append(conditions, g.generateEqualities(qualifier, index[:prefixLength]))
		}
		for len(conditions) == 0 || g.hasChance(35) {
			conditions = append(conditions, g.generatePredicate(qualifier, index[prefixLength]))
		}
	}
	if g.hasChance(20) {
		conditions = append(conditions, g.generateCondition(qualifier, table, 1))
	}
	return strings.Join(conditions, " AND ")
}

// appendKeyColumns returns columns and then the primary key columns that they lack.
func appendKeyColumns(columns []column, table *table) []column {
	for _, column := range table.getKey() {
		if !slices.Contains(columns, column) {
			columns = append(slices.Clip(columns), column)
		}
	}
	return columns
}

// generateOrder returns a total order, most often that of index.
func (g *generator) generateOrder(table *table, index []column) string {
	columns := slices.Clone(index[g.IntN(len(index)):])
	if g.hasChance(25) {
		columns = []column{pick(g, table.columns)}
	}
	columns = appendKeyColumns(columns, table)
	if g.hasChance(15) {
		return " ORDER BY " + joinGenerated(len(columns), ", ", func(position int) string { return columns[position].name + g.pickFrom("| DESC") })
	}
	return " ORDER BY " + joinNames("", columns, g.pickFrom("| DESC"))
}

// generateScalar returns an expression of column.
func (g *generator) generateScalar(column column) string {
	formats := "%[1]s IS NULL|COALESCE(%[1]s, %[1]s)|IF(quantity > 2, %[1]s, NULL)|CASE WHEN quantity = 7 THEN %[1]s END"
	switch {
	case column.isExact():
		formats += "|%[1]s + 1|%[1]s - quantity|%[1]s * 2|%[1]s * 1.5|- %[1]s|%[1]s / 3|%[1]s DIV 2|%[1]s %% 3|ABS(%[1]s)|ROUND(%[1]s, 1)|FLOOR(%[1]s)" +
			"|CONCAT(%[1]s, '')|IFNULL(%[1]s, 0)|GREATEST(%[1]s, 2)|%[1]s + 0e0|CAST(%[1]s AS CHAR)|CAST(%[1]s AS DECIMAL(40,1))|NULLIF(%[1]s, 7)"
	case column.class == classFloat:
		formats += "|%[1]s + 1|%[1]s * 2|%[1]s / 4|%[1]s > 1"
	case column.class == classText:
		formats += "|CONCAT(%[1]s, '-', quantity)|UPPER(%[1]s)|CHAR_LENGTH(%[1]s)|LEFT(%[1]s, 1)|SUBSTRING(%[1]s, 2)|TRIM(%[1]s)|%[1]s = 'A'|%[1]s = 7" +
			"|IFNULL(%[1]s, 'none')|REPLACE(%[1]s, 'a', 'x')|%[1]s + 0"
	case column.class == classBinary:
		formats += "|HEX(%[1]s)|LENGTH(%[1]s)"
	case column.class == classEnum:
		formats += "|%[1]s + 0|CONCAT(%[1]s, '!')|%[1]s = 2"
	case column.class == classDate:
		formats += "|DATE(%[1]s)|YEAR(%[1]s)|MONTH(%[1]s)|DATE_FORMAT(%[1]s, '%%Y/%%m/%%d %%H:%%i')|%[1]s - INTERVAL 1 DAY|DATE_SUB(%[1]s, INTERVAL 1 MONTH)" +
			"|DATEDIFF(%[1]s, '2024-01-01')|CAST(%[1]s AS CHAR)|%[1]s > '2024-02-29'"
	}
	return fmt.Sprintf(g.pickFrom(formats), column.name)
}

func (g *generator) generateAggregate(qualifier string, column column) string {
	formats := "COUNT(%s)|COUNT(DISTINCT %s)"
	if !column.hasEqualSpellings() && column.class != classEnum {
		formats += "|MIN(%s)|MAX(%s)"
	}
	if column.isExact() {
		formats += "|SUM(%s)|SUM(%s)|AVG(%s)|SUM(DISTINCT %s)|SUM(%s * 1.5)|AVG(%s - 0.25)|MAX(COALESCE(%s, 0) * 2.0)" +
			"|SUM(CASE WHEN %[1]s > 1 THEN %[1]s ELSE 0.5 END)|COUNT(IF(%s > 1, 1, NULL))|SUM(%s = 1)"
	}
	return fmt.Sprintf(g.pickFrom(formats), qualifier+column.name)
}
