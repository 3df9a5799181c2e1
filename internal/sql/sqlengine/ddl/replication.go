package ddl

import (
	"cmp"
	"fmt"
	"regexp"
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

// ViewConflictCheck reports whether view, one of database, is invalid in known although its names resolve.
type ViewConflictCheck func(known *catalog.Snapshot, database string, view *protocol.View) bool

// FormatCatalogChange returns the statements that take a MySQL server from a dump of one catalog
// to a dump of the next. The catalogs differ by one change of the controller.
// next must be built on previous, so that an unchanged table has the same Schema.
func FormatCatalogChange(previous, next *catalog.Snapshot, hasConflict ViewConflictCheck) []*protocol.SchemaStatement {
	var statements statementList
	for _, database := range next.Catalog.Databases {
		if previous.GetDatabase(database.Name) == nil {
			statements.add(database.Name, FormatCreateDatabase(database, strings.EqualFold(database.Name, "sys"))) // MySQL has that one.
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
	previousKeys, nextKeys := previous.IndexForeignKeys(), next.IndexForeignKeys()
	for _, key := range listChangedForeignKeys(previous, nextKeys) {
		if next.GetTableByID(key.Child.Table.Id) != nil {
			statements.addAlter(key.Child.Table, "DROP FOREIGN KEY "+ast.QuoteName(key.Definition.Name))
		}
	}
	for _, table := range sortByReferences(previous, next) {
		switch old, schema := previous.GetTableByID(table.Id), next.GetTableByID(table.Id); {
		case old == schema, catalog.IsTemporaryName(table.Name):
		case old != nil:
			statements.addAlteration(withPortableDefinition(old), withPortableDefinition(schema))
		case previous.GetTable(table.Database, table.Name) != nil:
			statements.add(table.Database, "TRUNCATE TABLE "+quoteTableName(table))
		default:
			text := FormatCreateTable(withPortableDefinition(schema), next.GetGroupByID(table.GroupId), 0, time.UTC)
			statements.add(table.Database, strings.Replace(text, ast.QuoteName(table.Name), quoteTableName(table), 1))
		}
	}
	for _, key := range listChangedForeignKeys(next, previousKeys) {
		if table := key.Child.Table; previous.GetTableByID(table.Id) != nil {
			if index := key.ChildIndex; index != nil && len(index.Columns) == len(key.Columns) && mayBeGenerated(key.Child, index) {
				statements.addAlter(table, formatRenameIndex(index, index))
			}
			statements.addAlter(table, "ADD "+catalog.FormatForeignKey(table, key.Definition))
		}
	}
	statements.addViewChanges(previous, next, hasConflict)
	return statements
}

// listChangedForeignKeys returns the keys of known that otherKeys lacks, or has with other names, columns or indexes. MySQL refuses
// many changes under a foreign key, and renames it by its own rules. A replica drops and adds one without reading a row.
func listChangedForeignKeys(known *catalog.Snapshot, otherKeys map[uint32]*rowcodec.ForeignKey) (keys []*rowcodec.ForeignKey) {
	for _, table := range known.Catalog.Tables {
		for _, key := range known.GetTableByID(table.Id).ForeignKeys {
			other := otherKeys[key.Definition.Id]
			if other == key || !isPortableForeignKey(table, key.Definition) {
				continue
			} else if other == nil || !isPortableForeignKey(other.Child.Table, other.Definition) || describeChild(key) != describeChild(other) ||
				key.Parent != nil && other.Parent != nil && describeParent(key) != describeParent(other) {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

func describeChild(key *rowcodec.ForeignKey) string {
	return quoteTableName(key.Child.Table) + catalog.FormatForeignKey(key.Child.Table, key.Definition) + describeKeyColumns(key.Child, key.Columns, key.ChildIndex)
}

func describeParent(key *rowcodec.ForeignKey) string {
	return describeKeyColumns(key.Parent, key.ParentColumns, key.ParentIndex)
}

func describeKeyColumns(schema *rowcodec.Schema, columnIndexes []int, index *rowcodec.Index) (text string) {
	for _, columnIndex := range columnIndexes {
		text += formatColumn(schema.Table, schema.Columns[columnIndex], "", time.UTC)
	}
	if index != nil {
		text += ast.QuoteName(index.Name)
	}
	return text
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
	if columnIndex < 0 || startsWithColumn(schema.Primary) && !schema.Table.HasRowID() || slices.ContainsFunc(schema.AllIndexes, startsWithColumn) {
		return schema
	}
	return editSchema(schema, func(table *protocol.Table) { table.Columns[columnIndex].AutoIncrement = false })
}

// editSchema returns a copy of schema that is only for formatting. edit may remove attributes.
func editSchema(schema *rowcodec.Schema, edit func(*protocol.Table)) *rowcodec.Schema {
	table := schema.Table.CloneVT()
	edit(table)
	edited, _ := rowcodec.NewSchema(table) // It has accepted the rest of table.
	edited.ForeignKeys, edited.References = schema.ForeignKeys, schema.References
	return edited
}

// addAlteration follows the removal of the foreign keys that the change concerns.
func (l *statementList) addAlteration(old, schema *rowcodec.Schema) {
	location, firstIndex := findRuleZone(old.Table, schema.Table), len(*l)
	l.addTableChanges(old, schema, location)
	// InnoDB orders a table without a primary key by a unique index, if it can.
	dropsUniqueIndex := slices.ContainsFunc(old.AllIndexes, func(index *rowcodec.Index) bool { return index.Unique && schema.FindIndex(index.ID) == nil })
	buildsZoneIndex := (catalog.IndexesZoneColumn(old.Table) || catalog.IndexesZoneColumn(schema.Table)) && len(listIndexClauses(old, schema)) > 0
	if slices.ContainsFunc((*l)[firstIndex:], mayCopyTable) || dropsUniqueIndex && old.Table.HasRowID() || changesColumnsBesideVirtual(old.Table, schema.Table) || buildsZoneIndex {
		*l = (*l)[:firstIndex]
		detachedOld, detached := l.detachZoneRules(old, schema)
		l.addTableChanges(detachedOld, detached, location)
		// The added rules hold in this statement's zone and the earlier ones in the writers', so no one zone may reproduce a row.
		if catalog.HasZoneRule(old.Table) && AddsZoneRule(old.Table, schema.Table) {
			l.detachZoneRules(schema, schema)
		}
	}
	for index := firstIndex; index < len(*l) && location != time.UTC; index++ {
		(*l)[index].TimeZone = location.String()
	}
}

var copyingClausePattern = regexp.MustCompile(`(CHANGE|MODIFY) COLUMN|PARTITION| CHECK \(|GENERATED ALWAYS|AUTO_INCREMENT`)

func mayCopyTable(statement *protocol.SchemaStatement) bool {
	return copyingClausePattern.MatchString(statement.Text)
}

// changesColumnsBesideVirtual reports whether table adds or drops a column of old, which has a virtual one. InnoDB may then refuse to work in place.
func changesColumnsBesideVirtual(old, table *protocol.Table) bool {
	return slices.ContainsFunc(old.Columns, func(column *protocol.Column) bool { return column.Generation.GetIsVirtual() }) &&
		!slices.EqualFunc(old.Columns, table.Columns, func(left, right *protocol.Column) bool { return left.Id == right.Id })
}

// detachZoneRules turns off the rules of old that depend on the time zone, and returns both schemas without them. When MySQL copies
// a table, it evaluates them again in one zone, whereas each row has that of its writer. The rows still get their values from the feed.
func (l *statementList) detachZoneRules(old, schema *rowcodec.Schema) (_, _ *rowcodec.Schema) {
	isDetached := func(column *protocol.Column) bool {
		column = old.Table.FindColumnByID(column.Id)
		return column != nil && !column.Generation.GetIsVirtual() && catalog.ColumnDependsOnZone(old.Table, column)
	}
	var conditions, checkClauses, columnClauses []string
	for _, check := range old.Table.Checks {
		if !check.IsNotEnforced && catalog.RuleDependsOnZone(old.Table, check.Sql, check.ColumnIds) {
			conditions, checkClauses = append(conditions, check.Sql), append(checkClauses, "ALTER CHECK "+ast.QuoteName(check.Name)+" NOT ENFORCED")
		}
	}
	detach := func(table *protocol.Table) {
		for _, check := range table.Checks {
			check.IsNotEnforced = check.IsNotEnforced || slices.Contains(conditions, check.Sql)
		}
		for _, column := range table.Columns {
			if isDetached(column) {
				column.Generation = nil
			}
		}
	}
	detached := editSchema(old, detach)
	_, collation := splitCollation(old.Table.Collation)
	for _, column := range detached.GetVisibleColumns() {
		if isDetached(column.Definition) {
			columnClauses = append(columnClauses, "MODIFY COLUMN "+formatColumn(detached.Table, column, collation, time.UTC))
		}
	}
	l.replaceZoneIndexes(old)
	l.addAlter(old.Table, checkClauses...)
	l.addAlter(old.Table, columnClauses...)
	return detached, editSchema(schema, detach)
}

func (l *statementList) addTableChanges(old, schema *rowcodec.Schema, location *time.Location) {
	table := schema.Table
	oldPartitioning, partitioning := formatPortablePartitioning(old), formatPortablePartitioning(schema)
	if oldPartitioning != partitioning && oldPartitioning != "" {
		// The source of an import has no partitioning, and would refuse its removal.
		l.addAlter(old.Table, strings.TrimSpace(oldPartitioning))
		l.addAlter(old.Table, "REMOVE PARTITIONING")
	}
	droppedChecks, addedChecks := listCheckClauses(old.Table, table)
	l.addAlter(old.Table, droppedChecks...)
	earlierClauses, clauses, laterClauses := listColumnClauses(old, schema, location)
	l.addAlter(old.Table, earlierClauses...)
	clauses = append(clauses, listIndexClauses(old, schema)...)
	if old.Table.Comment != table.Comment {
		clauses = append(clauses, "COMMENT = "+ast.QuoteString(table.Comment))
	}
	l.addAlter(old.Table, clauses...)
	l.addAlter(old.Table, laterClauses...)
	addsPartitioning := oldPartitioning != partitioning && partitioning != ""
	if addsPartitioning && fitsPartitionFileName(old.Table.Name) {
		l.addAlter(old.Table, strings.TrimSpace(partitioning))
	}
	if quoteTableName(old.Table) != quoteTableName(table) {
		l.add(table.Database, "RENAME TABLE "+quoteTableName(old.Table)+" TO "+quoteTableName(table))
	}
	if addsPartitioning && !fitsPartitionFileName(old.Table.Name) {
		l.addAlter(table, strings.TrimSpace(partitioning))
	}
	l.addAlter(table, addedChecks...)
}

// listCheckClauses returns the clauses that precede and follow the other changes of old, including that of its name.
func listCheckClauses(old, table *protocol.Table) (drops, additions []string) {
	added := listPortableChecks(table)
	for _, check := range listPortableChecks(old) {
		renamed, isPredictable := check, true
		if prefix := old.Name + "_chk_"; old.Name != table.Name && len(check.Name) > len(prefix) && strings.EqualFold(check.Name[:len(prefix)], prefix) {
			renamed.Name = table.Name + "_chk_" + check.Name[len(prefix):]
			names := prefix + table.Name + check.Name[:len(prefix)] // MySQL's choice depends on lower_case_table_names.
			isPredictable = names == strings.ToLower(names)
		}
		if index := slices.Index(added, renamed); index >= 0 && isPredictable && !readsDroppedColumn(old, table, check.Name) {
			added = slices.Delete(added, index, index+1)
		} else {
			drops = append(drops, formatDropCheck(old, check.Name))
		}
	}
	for _, check := range added {
		additions = append(additions, "ADD "+check.format())
	}
	return drops, additions
}

// formatDropCheck returns a clause that MariaDB accepts too, unless a key of table also has name. There, the CHECK of a column has no name.
func formatDropCheck(table *protocol.Table, name string) string {
	if strings.EqualFold(table.PromotedKeyName, name) || strings.EqualFold("PRIMARY", name) ||
		slices.ContainsFunc(table.Indexes, func(index *protocol.Index) bool { return index.Unique && strings.EqualFold(index.Name, name) }) ||
		slices.ContainsFunc(table.ForeignKeys, func(key *protocol.ForeignKey) bool { return strings.EqualFold(key.Name, name) }) {
		return "DROP CHECK " + ast.QuoteName(name)
	}
	return "DROP CONSTRAINT /*M! IF EXISTS */ " + ast.QuoteName(name)
}

// readsDroppedColumn reports whether table lacks a column of the CHECK of old with name. Another column may have that column's name.
func readsDroppedColumn(old, table *protocol.Table, name string) bool {
	hasName := func(check *protocol.ColumnCheck) bool { return check.Name == name }
	isDropped := func(id uint32) bool { return table.FindColumnByID(id) == nil }
	return slices.ContainsFunc(old.Checks, func(check *protocol.ColumnCheck) bool {
		return hasName(check) && slices.ContainsFunc(check.ColumnIds, isDropped)
	}) || slices.ContainsFunc(old.Columns, func(column *protocol.Column) bool {
		return slices.ContainsFunc(column.Checks, hasName) && isDropped(column.Id)
	})
}

// findRuleZone returns the zone in which a replica must evaluate the rules that table adds to old.
// A named zone becomes UTC unless they depend on it, because a replica may lack the tables of named zones.
func findRuleZone(old, table *protocol.Table) *time.Location {
	location, isKnown := temporal.LoadZone(cmp.Or(table.AlterTimeZone, "UTC"))
	if _, isOffset := temporal.ParseOffset(table.AlterTimeZone); isKnown && (isOffset || AddsZoneRule(old, table)) {
		return location
	}
	return time.UTC
}

// AddsZoneRule reports whether table adds to old a CHECK or a generated column that satisfies catalog.RuleDependsOnZone.
func AddsZoneRule(old, table *protocol.Table) bool {
	return slices.ContainsFunc(catalog.ListAddedChecks(old, table), func(check *protocol.ColumnCheck) bool {
		return catalog.RuleDependsOnZone(table, check.Sql, check.ColumnIds)
	}) || slices.ContainsFunc(table.Columns, func(column *protocol.Column) bool {
		return old.FindColumnByID(column.Id) == nil && catalog.ColumnDependsOnZone(table, column)
	})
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
		text, oldColumn := formatColumn(schema.Table, column, collation, location), oldColumns[column.Definition.Id]
		if oldColumn != nil {
			isReordered, keptIDs = isReordered || keptIDs[0] != column.Definition.Id, keptIDs[1:]
		}
		takesOldName := func(other *protocol.Column) bool {
			return oldColumns[other.Id] == nil && strings.EqualFold(other.Name, oldColumn.Name)
		}
		switch {
		case oldColumn == nil:
			initialText := formatColumn(schema.Table, withMissingValueAsDefault(column), collation, location)
			if clauses = append(clauses, "ADD COLUMN "+initialText+position); initialText != text {
				laterClauses = append(laterClauses, "MODIFY COLUMN "+text)
			}
		case slices.ContainsFunc(schema.Table.Columns, takesOldName):
			temporaryName := fmt.Sprintf("`hotsplit renamed column %d`", column.Definition.Id)
			earlierClauses = append(earlierClauses, "RENAME COLUMN "+ast.QuoteName(oldColumn.Name)+" TO "+temporaryName)
			clauses = append(clauses, "CHANGE COLUMN "+temporaryName+" "+text+position)
		case isReordered:
			clauses = append(clauses, "CHANGE COLUMN "+ast.QuoteName(oldColumn.Name)+" "+text+position)
		case text != formatColumn(old.Table, oldColumn, collation, location):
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
		} else if replacement := formatIndexReplacement(schema, index); replacement != formatIndexReplacement(old, oldIndex) {
			if position := slices.Index(schema.AllIndexes, index); position >= 0 {
				replacement = cmp.Or(replacement, formatIndex(schema, position))
			}
			clauses = append(clauses, "DROP INDEX "+ast.QuoteName(oldIndex.Name), "ADD "+replacement)
		} else if index.Name != oldIndex.Name && (index != schema.Primary || old.Table.PromotedKeyName != "" && schema.Table.PromotedKeyName != "") ||
			mayBeGenerated(old, oldIndex) && !mayBeGenerated(schema, index) {
			clauses = append(clauses, formatRenameIndex(oldIndex, index))
		}
	}
	for position, index := range schema.AllIndexes {
		if old.FindIndex(index.ID) == nil {
			clauses = append(clauses, "ADD "+cmp.Or(formatIndexReplacement(schema, index), formatIndex(schema, position)))
		}
	}
	return clauses
}

func formatRenameIndex(old, index *rowcodec.Index) string {
	return "RENAME INDEX " + ast.QuoteName(old.Name) + " TO " + ast.QuoteName(index.Name)
}

// mayBeGenerated reports whether the source of an import may have generated index for a foreign key. It would then drop index by itself
// once another index or foreign key covers its columns, unless index has been renamed, if only to its own name.
func mayBeGenerated(schema *rowcodec.Schema, index *rowcodec.Index) bool {
	coversIndex := func(other *rowcodec.Index) bool {
		return other != index && slices.Equal(other.Columns[:min(len(other.Columns), len(index.Columns))], index.Columns) &&
			(other == schema.Primary || len(schema.Table.FindIndexByID(other.ID).Prefixes) == 0)
	}
	return index != schema.Primary && !index.Unique && !coversIndex(schema.Primary) && !slices.ContainsFunc(schema.AllIndexes, coversIndex)
}

// formatPortablePartitioning returns the clause of FormatCreateTable that MySQL does not skip, if any.
func formatPortablePartitioning(schema *rowcodec.Schema) string {
	portable, _ := formatPartitioning(schema)
	return portable
}
