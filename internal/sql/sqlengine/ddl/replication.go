package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/data/temporal"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// statementList collects the statements of FormatCatalogChange.
type statementList []*protocol.SchemaStatement

func (l *statementList) add(database, text string) {
	*l = append(*l, &protocol.SchemaStatement{Database: database, Text: text})
}

func (l *statementList) addAlter(table *protocol.Table, clauses ...string) {
	if len(clauses) > 0 {
		l.add(table.Database, "ALTER TABLE "+quoteTableName(table)+" "+strings.Join(clauses, ", "))
	}
}

func quoteTableName(table *protocol.Table) string {
	return ast.QuoteName(table.Database) + "." + ast.QuoteName(table.Name)
}

// FormatCatalogChange returns the statements that take a MySQL server from a dump of one catalog
// to a dump of the next. The catalogs differ by one change of the controller.
// next must be built on previous, so that an unchanged table has the same Schema.
func FormatCatalogChange(previous, next *catalog.Snapshot) []*protocol.SchemaStatement {
	var statements statementList
	for _, database := range next.Catalog.Databases {
		if previous.GetDatabase(database.Name) == nil {
			statements.add(database.Name, FormatCreateDatabase(database, false))
		}
	}
	for _, table := range previous.Catalog.Tables {
		if !catalog.IsTemporaryName(table.Name) && next.GetTableByID(table.Id) == nil && next.GetDatabase(table.Database) != nil && next.GetTable(table.Database, table.Name) == nil {
			statements.add(table.Database, "DROP TABLE "+quoteTableName(table))
		}
	}
	for _, database := range previous.Catalog.Databases {
		if next.GetDatabase(database.Name) == nil {
			statements.add(database.Name, "DROP DATABASE "+ast.QuoteName(database.Name))
		}
	}
	for _, table := range sortByReferences(previous, next) {
		switch old, schema := previous.GetTableByID(table.Id), next.GetTableByID(table.Id); {
		case old == schema, catalog.IsTemporaryName(table.Name):
		case old != nil:
			statements.addAlteration(withPortableAutoIncrement(old), withPortableAutoIncrement(schema))
		case previous.GetTable(table.Database, table.Name) != nil:
			statements.add(table.Database, "TRUNCATE TABLE "+quoteTableName(table))
		default:
			text := FormatCreateTable(withPortableAutoIncrement(schema), next.GetGroupByID(table.GroupId), 0, time.UTC)
			statements.add(table.Database, strings.Replace(text, ast.QuoteName(table.Name), quoteTableName(table), 1))
		}
	}
	statements.addViewChanges(previous, next)
	return statements
}

// sortByReferences returns the tables of next. MySQL partitions no parent of a foreign key, so those that become one
// lose their partitioning first, and those that cease to be one regain it last.
func sortByReferences(previous, next *catalog.Snapshot) []*protocol.Table {
	getRank := func(table *protocol.Table) int {
		if old := previous.GetTableByID(table.Id); old != nil {
			return cmp.Compare(len(old.References), len(next.GetTableByID(table.Id).References))
		}
		return 0
	}
	return slices.SortedStableFunc(slices.Values(next.Catalog.Tables), func(left, right *protocol.Table) int { return getRank(left) - getRank(right) })
}

// withPortableAutoIncrement omits AUTO_INCREMENT unless a key starts with its column, as MySQL requires. The result is only for formatting.
func withPortableAutoIncrement(schema *rowcodec.Schema) *rowcodec.Schema {
	columnIndex := slices.IndexFunc(schema.Table.Columns, (*protocol.Column).GetAutoIncrement)
	startsWithColumn := func(index *rowcodec.Index) bool { return index.Columns[0] == columnIndex }
	if columnIndex < 0 || startsWithColumn(schema.Primary) || slices.ContainsFunc(schema.AllIndexes, startsWithColumn) {
		return schema
	}
	table := schema.Table.CloneVT()
	table.Columns[columnIndex].AutoIncrement = false
	portable, _ := rowcodec.NewSchema(table) // It has accepted the rest of table.
	portable.ForeignKeyColumns = schema.ForeignKeyColumns
	return portable
}

func (l *statementList) addAlteration(old, schema *rowcodec.Schema) {
	table, location := schema.Table, findRuleZone(old.Table, schema.Table)
	defer func(firstIndex int) {
		for index := firstIndex; index < len(*l) && location != time.UTC; index++ {
			(*l)[index].TimeZone = location.String()
		}
	}(len(*l))
	oldPartitioning, partitioning := formatPortablePartitioning(old), formatPortablePartitioning(schema)
	if oldPartitioning != partitioning && oldPartitioning != "" {
		l.addAlter(old.Table, "REMOVE PARTITIONING")
	}
	oldChecks, checks := ListChecks(old.Table), ListChecks(table)
	var droppedChecks []string
	for _, key := range catalog.ListAddedForeignKeys(table, old.Table) {
		l.addAlter(old.Table, "DROP FOREIGN KEY "+ast.QuoteName(key.Name))
	}
	for _, check := range oldChecks {
		if !slices.Contains(checks, check) {
			droppedChecks = append(droppedChecks, "DROP CHECK "+ast.QuoteName(check.Name))
		}
	}
	l.addAlter(old.Table, droppedChecks...)
	earlierClauses, clauses, laterClauses := listColumnClauses(old, schema, location)
	l.addAlter(old.Table, earlierClauses...)
	clauses = append(clauses, listIndexClauses(old, schema)...)
	for _, check := range checks {
		if !slices.Contains(oldChecks, check) {
			laterClauses = append(laterClauses, "ADD "+check.format()) // MySQL copies the table, and then renames no column of a foreign key.
		}
	}
	if old.Table.Comment != table.Comment {
		clauses = append(clauses, "COMMENT = "+ast.QuoteString(table.Comment))
	}
	l.addAlter(old.Table, clauses...)
	l.addAlter(old.Table, laterClauses...)
	if oldPartitioning != partitioning && partitioning != "" {
		l.addAlter(old.Table, strings.TrimSpace(partitioning))
	}
	if quoteTableName(old.Table) != quoteTableName(table) {
		l.add(table.Database, "RENAME TABLE "+quoteTableName(old.Table)+" TO "+quoteTableName(table))
	}
	for _, key := range catalog.ListAddedForeignKeys(old.Table, table) {
		l.addAlter(table, "ADD "+catalog.FormatForeignKey(table, key))
	}
}

// findRuleZone returns the zone in which a replica must evaluate the rules that table adds to old.
// It is UTC unless they depend on the zone, because a replica may lack the tables of named zones.
func findRuleZone(old, table *protocol.Table) *time.Location {
	location, isKnown := temporal.LoadZone(cmp.Or(table.AlterTimeZone, "UTC"))
	if !isKnown || location == time.UTC {
		return time.UTC
	}
	dependsOnZone := func(sql string, columnIDs ...uint32) bool {
		return strings.Contains(sql, "from_unixtime(") ||
			slices.ContainsFunc(columnIDs, func(id uint32) bool { return table.FindColumnByID(id).Type.Kind == protocol.TypeKind_TYPE_TIMESTAMP })
	}
	for _, check := range catalog.ListAddedChecks(old, table) {
		if dependsOnZone(check.Sql, check.ColumnIds...) {
			return location
		}
	}
	for _, column := range table.Columns {
		if generation := column.Generation; generation != nil && old.FindColumnByID(column.Id) == nil &&
			dependsOnZone(generation.Sql, append([]uint32{column.Id}, generation.ColumnIds...)...) {
			return location
		}
	}
	return time.UTC
}

// listColumnClauses returns laterClauses for the added columns whose default is an expression.
// They first get the value that the existing rows have as their default. It returns earlierClauses for the renamed
// columns whose name an added column takes, because MySQL could give their indexes to the added column.
func listColumnClauses(old, schema *rowcodec.Schema, location *time.Location) (earlierClauses, clauses, laterClauses []string) {
	_, collation := splitCollation(schema.Table.Collation)
	oldColumns := map[uint32]*rowcodec.Column{}
	var keptIDs []uint32
	for _, column := range old.GetVisibleColumns() {
		if id := column.Definition.Id; schema.Table.FindColumnByID(id) == nil {
			clauses = append(clauses, "DROP COLUMN "+ast.QuoteName(column.Name))
		} else {
			oldColumns[id], keptIDs = column, append(keptIDs, id)
		}
	}
	position, isReordered := " FIRST", false
	for _, column := range schema.GetVisibleColumns() {
		text, oldColumn := formatColumn(column, collation, location), oldColumns[column.Definition.Id]
		if oldColumn != nil {
			isReordered, keptIDs = isReordered || keptIDs[0] != column.Definition.Id, keptIDs[1:]
		}
		takesOldName := func(other *protocol.Column) bool {
			return oldColumns[other.Id] == nil && strings.EqualFold(other.Name, oldColumn.Name)
		}
		switch {
		case oldColumn == nil:
			initialText := formatColumn(withMissingValueAsDefault(column), collation, location)
			if clauses = append(clauses, "ADD COLUMN "+initialText+position); initialText != text {
				laterClauses = append(laterClauses, "MODIFY COLUMN "+text)
			}
		case slices.ContainsFunc(schema.Table.Columns, takesOldName):
			temporaryName := fmt.Sprintf("`hotsplit renamed column %d`", column.Definition.Id)
			earlierClauses = append(earlierClauses, "RENAME COLUMN "+ast.QuoteName(oldColumn.Name)+" TO "+temporaryName)
			clauses = append(clauses, "CHANGE COLUMN "+temporaryName+" "+text+position)
		case isReordered:
			clauses = append(clauses, "CHANGE COLUMN "+ast.QuoteName(oldColumn.Name)+" "+text+position)
		case text != formatColumn(oldColumn, collation, location):
			clauses = append(clauses, "CHANGE COLUMN "+ast.QuoteName(oldColumn.Name)+" "+text)
		}
		position = " AFTER " + ast.QuoteName(column.Name)
	}
	return earlierClauses, clauses, laterClauses
}

func withMissingValueAsDefault(column *rowcodec.Column) *rowcodec.Column {
	var value rowcodec.Value
	text := column.Definition.DefaultSql
	if _, isValid := rowcodec.ReadValue(&value, column.Definition.MissingValue); !isValid || !strings.HasPrefix(text, "(") && !strings.HasPrefix(text, currentTimestamp) {
		return column
	}
	changed := *column
	switch changed.Definition = column.Definition.CloneVT(); value.Kind() {
	case rowcodec.KindNull:
		changed.Definition.DefaultSql = ""
	case rowcodec.KindEnum:
		changed.Definition.DefaultSql = ast.QuoteString(column.EnumValues[value.Uint()-1])
	case rowcodec.KindBytes:
		changed.Definition.DefaultSql = fmt.Sprintf("X'%X'", value.Bytes())
	case rowcodec.KindUint: // A BIT column would store the bytes of a string.
		changed.Definition.DefaultSql = value.String()
	default:
		changed.Definition.DefaultSql = ast.QuoteString(value.String())
	}
	return &changed
}

func listIndexClauses(old, schema *rowcodec.Schema) (clauses []string) {
	for _, oldIndex := range append([]*rowcodec.Index{old.Primary}, old.AllIndexes...) {
		if index := schema.FindIndex(oldIndex.ID); index == nil {
			clauses = append(clauses, "DROP INDEX "+ast.QuoteName(oldIndex.Name))
		} else if index.Name != oldIndex.Name && (index != schema.Primary || old.Table.PromotedKeyName != "" && schema.Table.PromotedKeyName != "") {
			clauses = append(clauses, "RENAME INDEX "+ast.QuoteName(oldIndex.Name)+" TO "+ast.QuoteName(index.Name))
		}
	}
	for position, index := range schema.AllIndexes {
		if old.FindIndex(index.ID) == nil {
			clauses = append(clauses, "ADD "+formatIndex(schema, position))
		}
	}
	return clauses
}

// formatPortablePartitioning returns the clause of FormatCreateTable that MySQL does not skip, if any.
func formatPortablePartitioning(schema *rowcodec.Schema) string {
	portable, _ := formatPartitioning(schema)
	return portable
}
