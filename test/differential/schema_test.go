package differential

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

type column struct {
	columnType
	name       string
	isNullable bool
	hasDefault bool
}

// table starts with its keyCount primary key columns.
type table struct {
	name     string
	columns  []column
	keyCount int
	// The first partitionColumnCount columns are the partition key.
	partitionColumnCount int
	isInGroup            bool
	// The columns of the secondary indexes, by name.
	indexes    map[string][]column
	indexNames []string
}

func (t *table) getKey() []column    { return t.columns[:t.keyCount] }
func (t *table) getNonKey() []column { return t.columns[t.keyCount:] }

func joinNames(qualifier string, columns []column, suffix string) string {
	var names []string
	for _, column := range columns {
		names = append(names, qualifier+column.name+suffix)
	}
	return strings.Join(names, ", ")
}

// generator makes the schema and statements of one scenario.
type generator struct {
	*rand.Rand
	valueSource *rand.Rand
	tables      []*table
	nameCount   int
	// Of the statement that is being generated.
	isPrepared      bool
	arguments       []any
	hasInvalidValue bool
}

func pick[Element any](g *generator, elements []Element) Element {
	return elements[g.IntN(len(elements))]
}

func (g *generator) pickFrom(alternatives string) string {
	return pick(g, strings.Split(alternatives, "|"))
}

func (g *generator) hasChance(percent int) bool { return g.IntN(100) < percent }

func (g *generator) generateName(prefix string) string {
	g.nameCount++
	return fmt.Sprint(prefix, g.nameCount)
}

func (g *generator) pickKeyType() columnType {
	if g.hasChance(50) {
		return pick(g, keyTypes[:4])
	}
	return pick(g, keyTypes)
}

// generateTables makes "orders" and "items", which share a table group, and "other".
func (g *generator) generateTables() {
	first, second := column{columnType: g.pickKeyType(), name: "k1"}, column{columnType: g.pickKeyType(), name: "k2"}
	third := column{columnType: g.pickKeyType(), name: "k3"}
	partitionColumnCount := 2 - g.IntN(4)/3
	g.tables = []*table{
		{name: "orders", columns: []column{first, second}, partitionColumnCount: partitionColumnCount, isInGroup: true},
		{name: "items", columns: []column{first, second, third}, partitionColumnCount: partitionColumnCount, isInGroup: true},
		{name: "other", columns: []column{first}, partitionColumnCount: 1},
	}
	for _, table := range g.tables {
		table.keyCount, table.indexes = len(table.columns), map[string][]column{}
		table.columns = append(table.columns, column{columnType: keyTypes[2], name: "quantity", hasDefault: true})
	}
}

// addColumn adds a column to table and returns its definition.
func (g *generator) addColumn(table *table, needsDefault bool) string {
	added := column{columnType: pick(g, allTypes), name: g.generateName("c"), isNullable: g.hasChance(70)}
	isLargeObject := added.sql == "TEXT" || added.sql == "BLOB"
	added.isNullable = added.isNullable || isLargeObject
	added.hasDefault = !isLargeObject && (g.hasChance(40) || needsDefault && !added.isNullable)
	table.columns = append(table.columns, added)
	return g.formatColumn(added)
}

func (g *generator) formatColumn(column column) string {
	definition := column.name + " " + column.sql + map[bool]string{true: " NULL", false: " NOT NULL"}[column.isNullable]
	if column.hasDefault {
		definition += " DEFAULT " + pick(g, strings.Split(column.valid, "|")[:4])
	}
	return definition
}

// addIndex adds an index to table and returns its definition. A unique index
// starts with the partition columns, and others often do.
func (g *generator) addIndex(table *table, isUnique bool) string {
	columns := slices.Clone(table.columns[:g.IntN(2)])
	if isUnique {
		columns = slices.Clone(table.columns[:table.partitionColumnCount])
	}
	for range 1 + g.IntN(2) {
		if candidate := pick(g, table.getNonKey()); !slices.Contains(columns, candidate) && candidate.sql != "TEXT" && candidate.sql != "BLOB" {
			columns = append(columns, candidate)
		}
	}
	if len(columns) == 0 {
		columns = table.getNonKey()[:1]
	}
	name := g.generateName("i")
	table.indexes[name], table.indexNames = slices.Clone(columns), append(table.indexNames, name)
	return fmt.Sprintf("%sINDEX %s (%s)", map[bool]string{true: "UNIQUE "}[isUnique], name, joinNames("", columns, ""))
}

// generateCreateTable completes table and returns its definition without the partition clause.
func (g *generator) generateCreateTable(table *table) string {
	var definitions []string
	for _, column := range table.columns {
		definitions = append(definitions, g.formatColumn(column))
	}
	for range 2 + g.IntN(3) {
		definitions = append(definitions, g.addColumn(table, false))
	}
	definitions = append(definitions, "PRIMARY KEY ("+joinNames("", table.getKey(), "")+")")
	if g.hasChance(70) {
		definitions = append(definitions, g.addIndex(table, false))
	}
	if table.name == "items" && g.hasChance(60) {
		definitions = append(definitions, g.addIndex(table, true))
	}
	return fmt.Sprintf("CREATE TABLE %s (%s)", table.name, strings.Join(definitions, ", "))
}

func (g *generator) generateSchemaChange() statement {
	table := pick(g, g.tables)
	text := "ALTER TABLE " + table.name
	switch choice := g.IntN(10); {
	case choice < 3:
		text += " ADD " + g.addIndex(table, false)
	case choice < 4 && len(table.indexNames) > 0:
		text += " DROP INDEX " + table.indexNames[0]
		table.indexNames = table.indexNames[1:]
	case choice < 5 && table.name == "other":
		text = "TRUNCATE TABLE other"
	default:
		text += " ADD COLUMN " + g.addColumn(table, true)
	}
	return statement{text: text, table: table}
}
