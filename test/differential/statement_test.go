package differential

import (
	"fmt"
	"slices"
	"strings"
)

type statement struct {
	text      string
	arguments []any
	// The table that the statement may change; nil for a query.
	table         *table
	isQuery       bool
	isPlainInsert bool
	// The statement defines the order of its result.
	isOrdered bool
	// The result has only stored columns, whose names and types are compared too.
	hasPlainColumns bool
	// Different rows can fail differently, and their order is not defined.
	hasAmbiguousError bool
	// MariaDB's count of affected rows is not comparable.
	hasUnreliableCount bool
}

func (s statement) String() string {
	text := plainConditions.Replace(s.text)
	if len(s.arguments) == 0 {
		return text + ";"
	}
	return fmt.Sprintf("%s; -- arguments %s", text, strings.TrimPrefix(fmt.Sprintf("%#v", s.arguments), "[]interface {}"))
}

func (g *generator) generateStatement() statement {
	g.isPrepared, g.arguments, g.hasInvalidValue = g.hasChance(50), nil, false
	generate := pick(g, []func(*table) statement{
		g.generateInsert, g.generateInsert, g.generateInsert, g.generateUpsert, g.generateUpdate, g.generateUpdate, g.generateDelete,
		g.generateSelect, g.generateSelect, g.generateSelect, g.generateSelect, g.generateProjection, g.generateGrouping, g.generateJoin, g.generateSubquery,
	})
	result := generate(pick(g, g.tables))
	result.arguments = g.arguments
	return result
}

// generateValuesClause omits some columns that have a default, and rarely one that has none.
func (g *generator) generateValuesClause(table *table, rowCount, invalidPercent int) string {
	columns, text := table.columns, table.name
	if g.hasChance(60) {
		columns = slices.DeleteFunc(slices.Clone(columns), func(column column) bool {
			return (column.isNullable || column.hasDefault) && g.hasChance(30)
		})
		g.Shuffle(len(columns), func(left, right int) { columns[left], columns[right] = columns[right], columns[left] })
		text += " (" + joinNames("", columns, "") + ")"
	}
	return text + " VALUES " + joinGenerated(rowCount, ", ", func(int) string {
		return "(" + joinGenerated(len(columns), ", ", func(index int) string {
			if columns[index].hasDefault && g.hasChance(3) {
				return "DEFAULT"
			}
			return g.generateValue(columns[index], invalidPercent)
		}) + ")"
	})
}

func (g *generator) generateInsert(table *table) statement {
	verb, rowCount, invalidPercent := g.pickFrom("INSERT|INSERT|REPLACE"), 1, 4
	if g.hasChance(50) {
		verb, rowCount, invalidPercent = g.pickFrom("INSERT|INSERT IGNORE|INSERT IGNORE|REPLACE"), 1+g.IntN(5), 0
	}
	return statement{text: verb + " INTO " + g.generateValuesClause(table, rowCount, invalidPercent), table: table, isPlainInsert: verb == "INSERT"}
}

func (g *generator) generateAssignments(table *table, isUpsert bool) string {
	targetIndexes := g.Perm(len(table.getNonKey()))
	return joinGenerated(1+g.IntN(2), ", ", func(position int) string {
		target := table.getNonKey()[targetIndexes[position]]
		name := target.name
		switch choice := g.IntN(10); {
		case choice < 4 && isUpsert && target.isExact():
			return fmt.Sprintf("%[1]s = %[1]s + VALUES(%[1]s)", name)
		case choice < 7 && isUpsert:
			return fmt.Sprintf("%[1]s = VALUES(%[1]s)", name)
		case choice < 4 && target.isNumber():
			return name + " = " + g.pickFrom(name+"|quantity") + g.pickFrom(" + | - | * ") + g.bind(g.pickFrom("1|2|0|-1|100"))
		case choice < 2 && target.class == classText:
			return fmt.Sprintf("%[1]s = CONCAT(%[1]s, %s)", name, g.bind("'x'"))
		case choice < 5:
			return fmt.Sprintf("%[1]s = IF(quantity > %s, %[1]s, %[1]s)", name, g.bind("2"))
		case choice < 6 && target.hasDefault:
			return name + " = DEFAULT"
		default:
			return name + " = " + g.generateValue(target, 5)
		}
	})
}

func (g *generator) generateUpsert(table *table) statement {
	rowCount := 1 + g.IntN(2)*g.IntN(4)
	text := "INSERT INTO " + g.generateValuesClause(table, rowCount, 0) + " ON DUPLICATE KEY UPDATE "
	assignments := g.generateAssignments(table, true)
	// Replacing NULL by NULL counts as 0 or 1 rows, depending on stale bytes in MariaDB's row buffer.
	canAssignNull := slices.ContainsFunc(table.columns, func(column column) bool {
		return column.isNullable && strings.Contains(assignments, column.name+" = ")
	})
	return statement{text: text + assignments, table: table, hasAmbiguousError: true, hasUnreliableCount: canAssignNull}
}

func (g *generator) generateUpdate(table *table) statement {
	text, index := "UPDATE "+table.name+" SET ", g.pickIndex(table)
	if g.hasChance(10) {
		target := pick(g, table.getKey())
		text += target.name + " = " + g.generateValue(target, 0)
	} else {
		text += g.generateAssignments(table, false)
	}
	text += " WHERE " + g.generateWhere("", table, index)
	if g.hasChance(15) {
		text += g.generateOrder(table, index) + " LIMIT " + g.bind(g.pickFrom("1|2"))
	}
	return statement{text: text, table: table, hasAmbiguousError: true}
}

func (g *generator) generateDelete(table *table) statement {
	text, index := "DELETE FROM "+table.name+" WHERE ", g.pickIndex(table)
	if g.hasChance(40) {
		return statement{text: text + "{" + g.generateEqualities("", table.getKey()) + "}", table: table}
	}
	text += g.generateWhere("", table, index)
	if g.hasChance(70) {
		text += g.generateOrder(table, index) + " LIMIT " + g.bind(g.pickFrom("1|2"))
	}
	return statement{text: text, table: table}
}

func (g *generator) generateSelect(table *table) statement {
	outputs, index := "*", g.pickIndex(table)
	if g.hasChance(50) {
		outputs = joinGenerated(1+g.IntN(3), ", ", func(int) string { return pick(g, table.columns).name })
	}
	result := statement{text: "SELECT " + outputs + " FROM " + table.name, isQuery: true, hasPlainColumns: true}
	if index[0].class == classText && g.hasChance(10) {
		// A number matches many strings, so it cannot be looked up by key.
		result.text += " WHERE {" + index[0].name + " = " + g.bind(g.pickFrom("7|0|7.0|7e0")) + "}"
	} else if g.hasChance(90) {
		result.text += " WHERE " + g.generateWhere("", table, index)
	}
	if result.isOrdered = g.hasChance(60); result.isOrdered {
		result.text += g.generateOrder(table, index)
		if g.hasChance(70) {
			result.text += " LIMIT " + g.bind(g.pickFrom("0|1|2|5|50"))
			if g.hasChance(30) {
				result.text += " OFFSET " + g.bind(g.pickFrom("1|3"))
			}
		}
	}
	if g.hasChance(5) {
		result.text += " FOR UPDATE"
	}
	return result
}

func (g *generator) generateProjection(table *table) statement {
	source := pick(g, table.columns)
	text := fmt.Sprintf("SELECT %s, %s FROM %s WHERE %s", source.name, g.generateScalar(source), table.name, g.generateWhere("", table, g.pickIndex(table)))
	return statement{text: text, isQuery: true}
}

func (g *generator) generateGrouping(table *table) statement {
	group := pick(g, table.columns)
	outputs := "COUNT(*), " + g.generateAggregate("", pick(g, table.columns))
	source := " FROM " + table.name + " WHERE " + g.generateWhere("", table, g.pickIndex(table))
	switch choice := g.IntN(10); {
	case choice < 4:
		return statement{text: "SELECT " + outputs + source, isQuery: true}
	case choice < 5 && !group.hasEqualSpellings():
		return statement{text: "SELECT DISTINCT " + group.name + source, isQuery: true}
	case !group.hasEqualSpellings():
		outputs += ", " + group.name
	}
	text := "SELECT " + outputs + source + " GROUP BY " + group.name + g.pickFrom("|| HAVING COUNT(*) > 1") + " ORDER BY " + group.name + g.pickFrom("| DESC| LIMIT 2")
	return statement{text: text, isQuery: true, isOrdered: true}
}

// generateJoinCondition joins a and b on the key columns that they share, or on
// any column of a and an indexed one of b.
func (g *generator) generateJoinCondition(left, right *table) string {
	if source, target := pick(g, left.columns), g.pickIndex(right)[0]; g.hasChance(50) && canJoin(source.columnType, target.columnType) {
		return fmt.Sprintf("{a.%s %s b.%s}", source.name, g.pickFrom("=|=|=|<=>|<"), target.name)
	}
	return joinGenerated(min(left.keyCount, right.keyCount), " AND ", func(index int) string {
		return fmt.Sprintf("a.%[1]s = b.%[1]s", left.columns[index].name)
	})
}

func (g *generator) generateJoin(left *table) statement {
	right := pick(g, g.tables)
	outputs := "a.*, b.*"
	if g.hasChance(30) {
		outputs = "COUNT(*), " + g.generateAggregate("b.", pick(g, right.columns))
	}
	text := fmt.Sprintf("SELECT %s FROM %s a %s %s b ON %s", outputs, left.name, g.pickFrom("JOIN|JOIN|LEFT JOIN|RIGHT JOIN"), right.name, g.generateJoinCondition(left, right))
	if g.hasChance(25) {
		text += " AND " + g.generateFilter("b.", right, 0)
	}
	text += " WHERE " + g.generateWhere("a.", left, g.pickIndex(left))
	if g.hasChance(25) {
		text += " AND " + g.generateFilter("b.", right, 1)
	}
	return statement{text: text, isQuery: true}
}

func (g *generator) generateSubquery(outer *table) statement {
	inner := pick(g, g.tables)
	text := "SELECT * FROM " + outer.name + " a WHERE "
	switch g.IntN(5) {
	case 0:
		text += g.pickFrom("EXISTS|NOT EXISTS") + " (SELECT 1 FROM " + inner.name + " b WHERE " + g.generateJoinCondition(outer, inner) + ")"
	case 1:
		text += "k1 " + g.pickFrom("IN|NOT IN") + " (SELECT k1 FROM " + inner.name + " WHERE " + g.generateFilter("", inner, 1) + ")"
	case 2:
		text = "SELECT a.*, (SELECT SUM(b.quantity) FROM " + inner.name + " b WHERE " + g.generateJoinCondition(outer, inner) + ") FROM " + outer.name + " a"
	case 3:
		text = "SELECT quantity FROM " + outer.name + " WHERE " + g.generateFilter("", outer, 0) + g.pickFrom(" UNION | UNION ALL ") + "SELECT quantity FROM " + inner.name
	default:
		text = "SELECT COUNT(*), MAX(total) FROM (SELECT SUM(quantity) AS total FROM " + outer.name + " GROUP BY k1) totals WHERE total > " + g.bind("3")
	}
	return statement{text: text, isQuery: true}
}
