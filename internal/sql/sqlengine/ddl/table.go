// Package ddl translates between SQL table definitions and catalog messages.
//
// It refuses every clause whose meaning hotsplit cannot keep, such as a
// full-text index, and ignores only physical options such as ENGINE.
// Its functions are pure; the caller sends their results to the controller.
package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// NewTable translates CREATE TABLE with a column list.
func NewTable(statement *syntax.CreateTable, database *protocol.Database, evaluate Evaluator) (*protocol.CreateTable, error) {
	if err := checkDefinitionCounts(statement); err != nil {
		return nil, err
	}
	options := statement.Options
	collation, err := ResolveCollation(options.CharacterSet, options.Collation, database.Collation)
	if err != nil {
		return nil, err
	}
	table := &protocol.Table{
		Database: database.Name, Name: statement.Table.Name, NextColumnId: 1,
		Collation: collation, Comment: *cmp.Or(options.Comment, new("")),
	}
	setAutoIDCache(table, options.AutoIDCache)
	request := &protocol.CreateTable{
		Table: table, GroupName: statement.GroupName, PartitionCount: statement.PartitionCount,
		AutoIncrementStart: *cmp.Or(options.AutoIncrement, new(uint64)),
	}
	for _, node := range statement.Columns {
		column, err := newColumn(node, table.Collation, evaluate)
		if err != nil {
			return nil, err
		}
		appendColumn(table, column)
	}
	if err := addTableChecks(table, statement); err != nil {
		return nil, err
	}
	if err := checkPrimaryKeyNullability(statement); err != nil {
		return nil, err
	}
	if err := defineKeys(table, statement); err != nil {
		return nil, err
	}
	if err := cmp.Or(resolveGenerations(table), addForeignKeys(table, statement.ForeignKeys)); err != nil {
		return nil, err
	}
	return request, cmp.Or(catalog.ValidateTable(table), checkReferentialActions(table))
}

// addTableChecks lets a dump have a CHECK on the AUTO_INCREMENT column. Earlier releases let ALTER TABLE add that attribute afterwards.
func addTableChecks(table *protocol.Table, statement *syntax.CreateTable) error {
	if index := slices.IndexFunc(table.Columns, (*protocol.Column).GetAutoIncrement); index >= 0 && statement.IsFromDump {
		table.Columns[index].AutoIncrement = false
		defer func() { table.Columns[index].AutoIncrement = true }()
	}
	return addChecks(table, statement.Checks)
}

// setAutoIDCache applies the table option, if it is present. The sizes 0 and 1 mean no cache.
func setAutoIDCache(table *protocol.Table, size *uint64) {
	switch {
	case size == nil:
	case *size <= 1:
		table.AutoIdCache = 0
	default:
		table.AutoIdCache = uint32(*size)
	}
}

// checkDefinitionCounts precedes the searches by name, whose time is superlinear in these counts.
func checkDefinitionCounts(statement *syntax.CreateTable) error {
	// One of the indexes can be, or become, the primary key.
	err := cmp.Or(catalog.ValidateColumnCount(len(statement.Columns)), catalog.ValidateIndexCount(len(statement.Indexes)-1))
	if err != nil {
		return err
	}
	for _, node := range statement.Indexes {
		if err := checkKeyPartCount(node); err != nil {
			return err
		}
	}
	return nil
}

func checkKeyPartCount(node *syntax.IndexDefinition) error {
	name := "PRIMARY"
	if !node.IsPrimary {
		name = cmp.Or(node.Name, node.Parts[0].Column)
	}
	return catalog.ValidateKeyPartCount(name, len(node.Parts))
}

func checkPrimaryKeyNullability(statement *syntax.CreateTable) error {
	for _, index := range statement.Indexes {
		for _, column := range statement.Columns {
			hasName := func(part syntax.KeyPart) bool { return strings.EqualFold(part.Column, column.Name) }
			if index.IsPrimary && column.IsExplicitlyNullable && slices.ContainsFunc(index.Parts, hasName) {
				return sqlerror.New(sqlerror.NullablePrimaryKey, "All parts of a PRIMARY KEY must be NOT NULL, but '%s' is declared NULL", column.Name)
			}
		}
	}
	return nil
}

// defineKeys sets the primary key, the partitioning and the indexes of a new table.
func defineKeys(table *protocol.Table, statement *syntax.CreateTable) error {
	definitions := map[*protocol.Index]*syntax.IndexDefinition{}
	for _, node := range statement.Indexes {
		if node.IsPrimary && statement.IsFromDump && hasVirtualPart(table, node) { // Earlier releases let ALTER TABLE add such a key.
			unique := *node
			unique.Name, unique.IsPrimary, unique.IsUnique = "", false, true
			node = &unique
		}
		if err := addIndexDefinition(table, node); err != nil {
			return err
		} else if !node.IsPrimary {
			definitions[table.Indexes[len(table.Indexes)-1]] = node
		}
	}
	if keyIDs := table.PrimaryKeyColumnIds; statement.IsFromDump && hasPrefixOf(table, keyIDs) { // Only an added primary key allows that.
		table.PrimaryKeyColumnIds = nil
		added := &protocol.Index{Unique: true, Public: true, ColumnIds: keyIDs}
		if err := cmp.Or(addRowID(table, statement.PartitionColumns), addPrimaryKeyIndex(table, added)); err != nil {
			return err
		}
		definitions[added] = &syntax.IndexDefinition{IsPrimary: true}
	} else if promoteUniqueIndex(table, statement.PartitionColumns); table.PrimaryKeyColumnIds == nil {
		if err := addRowID(table, statement.PartitionColumns); err != nil {
			return err
		}
	}
	sortUniqueIndexes(table)
	reserveNullMarkers(table, table.Columns...)
	if err := setPartitioning(table, statement); err != nil {
		return err
	}
	for _, index := range table.Indexes {
		if err := setIndexScope(table, index, definitions[index]); err != nil {
			return err
		}
	}
	return nil
}

func hasVirtualPart(table *protocol.Table, node *syntax.IndexDefinition) bool {
	return slices.ContainsFunc(node.Parts, func(part syntax.KeyPart) bool { return findColumn(table, part.Column).GetGeneration().GetIsVirtual() })
}

// hasPrefixOf reports whether an index of table stores a prefix of one of columnIDs, which then cannot be in the key of its rows.
func hasPrefixOf(table *protocol.Table, columnIDs []uint32) bool {
	return slices.ContainsFunc(table.Indexes, func(index *protocol.Index) bool {
		return slices.ContainsFunc(columnIDs, func(id uint32) bool { return index.FindPrefixLength(id) != 0 })
	})
}

// CopyTable translates CREATE TABLE ... LIKE. The copy joins the explicit table
// group of the original, and has none of its foreign keys.
func CopyTable(original *protocol.Table, group *protocol.TableGroup, database, name string) *protocol.CreateTable {
	request := &protocol.CreateTable{Table: catalog.RevertTransition(original)}
	request.Table.Database, request.Table.Name, request.Table.ForeignKeys = database, name, nil
	checks := catalog.ListChecks(request.Table)
	slices.SortStableFunc(checks, func(left, right *protocol.ColumnCheck) int { // MySQL numbers them in this order.
		return strings.Compare(strings.ToLower(left.Name), strings.ToLower(right.Name))
	})
	for _, check := range checks {
		check.Name = ""
	}
	catalog.GenerateCheckNames(request.Table, checks, 1)
	if !group.Implicit {
		request.GroupName = group.Name
	}
	return request
}

func appendColumn(table *protocol.Table, column *protocol.Column) {
	column.Id = table.NextColumnId
	table.NextColumnId++
	table.Columns = slices.Insert(table.Columns, table.CountVisibleColumns(), column)
}

func findColumn(table *protocol.Table, name string) *protocol.Column {
	for _, column := range table.Columns {
		if strings.EqualFold(column.Name, name) && !column.IsRowId {
			return column
		}
	}
	return nil
}

func findIndex(table *protocol.Table, name string) int {
	return slices.IndexFunc(table.Indexes, func(index *protocol.Index) bool { return strings.EqualFold(index.Name, name) })
}

// isPrimaryKeyName reports whether name is that of the declared or promoted primary key of table.
func isPrimaryKeyName(table *protocol.Table, name string) bool {
	return !table.HasRowID() && strings.EqualFold(name, cmp.Or(table.PromotedKeyName, "primary"))
}

func hasIndex(table *protocol.Table, name string) bool {
	return findIndex(table, name) >= 0 || isPrimaryKeyName(table, name)
}

func addIndexDefinition(table *protocol.Table, node *syntax.IndexDefinition) error {
	index := &protocol.Index{Name: node.Name, Unique: node.IsUnique || node.IsPrimary, Public: true}
	for _, field := range node.Parts {
		column := findColumn(table, field.Column)
		switch {
		case column == nil:
			return sqlerror.New(sqlerror.UnknownKeyColumn, "Key column '%s' doesn't exist in table", field.Column)
		case field.PrefixLength > column.Type.Length || field.PrefixLength != 0 && !hasPrefixes(column.Type):
			return catalog.NewKeyPrefixError(column.Name, field.PrefixLength)
		case field.PrefixLength == 0 || field.PrefixLength == column.Type.Length && !isLargeObject(column):
		case node.IsPrimary:
			return syntax.NewUnsupportedError("a primary key on a prefix of column '%s'", column.Name)
		default:
			index.Prefixes = append(index.Prefixes, &protocol.KeyPrefix{ColumnId: column.Id, Length: uint32(field.PrefixLength)})
		}
		index.ColumnIds = append(index.ColumnIds, column.Id)
		if node.IsPrimary && column.Nullable {
			column.Nullable, column.KeepsNullMarker = false, table.HasRowID()
		}
	}
	if node.IsPrimary {
		if table.HasRowID() {
			return addPrimaryKeyIndex(table, index)
		} else if table.HasPromotedKey {
			return syntax.NewUnsupportedError("adding a primary key to a table whose unique key serves as one")
		} else if table.PrimaryKeyColumnIds != nil {
			return errMultiplePrimaryKeys
		}
		table.PrimaryKeyColumnIds = index.ColumnIds
		return nil
	}
	if !index.Unique && fitsWholeColumns(table, index) {
		index.Prefixes, index.UnusedPrefixes = nil, index.Prefixes
	}
	if index.Name == "" {
		index.Name = chooseIndexName(table, findColumn(table, node.Parts[0].Column).Name)
	} else if strings.EqualFold(index.Name, "primary") {
		return newReservedIndexNameError()
	}
	table.Indexes = append(table.Indexes, index)
	return nil
}

// fitsWholeColumns reports whether index needs no prefixes. It can then serve ranges and ORDER BY too.
func fitsWholeColumns(table *protocol.Table, index *protocol.Index) bool {
	var byteCount uint64
	for _, id := range index.ColumnIds {
		if columnType, err := rowcodec.NewType(table.FindColumnByID(id).Type); err != nil || columnType.IsLargeObject() {
			return false
		} else if columnType.Collation != nil {
			byteCount += columnType.Length * uint64(columnType.Collation.MaxCharacterBytes)
		}
	}
	return byteCount <= rowcodec.MaxDeclaredKeyBytes
}

func hasPrefixes(definition *protocol.ColumnType) bool {
	columnType, err := rowcodec.NewType(definition)
	return err == nil && columnType.ValueKind.IsString()
}

// chooseIndexName returns baseName, with a numeric suffix if table has an index of that name.
func chooseIndexName(table *protocol.Table, baseName string) string {
	name := baseName
	for suffix := 2; hasIndex(table, name) || strings.EqualFold(name, "primary"); suffix++ {
		name = fmt.Sprintf("%s_%d", baseName, suffix)
	}
	return name
}

func hasNullableColumn(table *protocol.Table, index *protocol.Index) bool {
	return slices.ContainsFunc(table.Columns, func(column *protocol.Column) bool {
		return column.Nullable && slices.Contains(index.ColumnIds, column.Id)
	})
}

// sortUniqueIndexes moves the unique indexes without a nullable column before the other unique ones.
// As in MySQL, an upsert keeps searching them in that order when a change of nullability makes them alike.
func sortUniqueIndexes(table *protocol.Table) {
	var positions []int
	var required, nullable []*protocol.Index
	for position, index := range table.Indexes {
		if !index.Unique {
			continue
		}
		if positions = append(positions, position); hasNullableColumn(table, index) {
			nullable = append(nullable, index)
		} else if index.IsAddedPrimaryKey() {
			required = slices.Insert(required, 0, index)
		} else {
			required = append(required, index)
		}
	}
	for rank, index := range append(required, nullable...) {
		table.Indexes[positions[rank]] = index
	}
}

// promoteUniqueIndex makes the first NOT NULL unique index the primary key of a
// table that has none, as InnoDB does, unless that index lacks a partition column, or another has a prefix of one of its columns.
func promoteUniqueIndex(table *protocol.Table, partitionColumnNames []string) {
	position := slices.IndexFunc(table.Indexes, func(index *protocol.Index) bool {
		return index.Unique && !hasNullableColumn(table, index) && len(index.Prefixes) == 0
	})
	isMissing := func(name string) bool {
		return !slices.Contains(table.Indexes[position].ColumnIds, findColumn(table, name).GetId())
	}
	if table.PrimaryKeyColumnIds == nil && position >= 0 && !slices.ContainsFunc(partitionColumnNames, isMissing) &&
		!hasPrefixOf(table, table.Indexes[position].ColumnIds) {
		table.PrimaryKeyColumnIds, table.HasPromotedKey = table.Indexes[position].ColumnIds, true
		table.PromotedKeyName = table.Indexes[position].Name
		table.Indexes = slices.Delete(table.Indexes, position, position+1)
	}
}

func setPartitioning(table *protocol.Table, statement *syntax.CreateTable) error {
	for _, name := range statement.PartitionColumns {
		column := findColumn(table, name)
		if column == nil {
			return sqlerror.New(sqlerror.UnknownPartitionColumn, "Field '%s' in list of fields for partition function not found in table", name)
		}
		table.PartitionColumnIds = append(table.PartitionColumnIds, column.Id)
	}
	if len(statement.PartitionColumns) == 0 {
		table.PartitionColumnIds = slices.Clone(table.PrimaryKeyColumnIds[:min(len(table.PrimaryKeyColumnIds), hashvector.MaxColumnCount)])
	}
	if statement.LastHashBits != 0 {
		table.Layout = &protocol.KeyLayout{ColumnCount: uint32(len(table.PartitionColumnIds)), LastHashBits: statement.LastHashBits}
	}
	return nil
}
