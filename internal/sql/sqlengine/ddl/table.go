// Package ddl translates between SQL table definitions and catalog messages.
//
// It refuses every clause whose meaning hotsplit cannot keep, such as foreign
// keys and CHECK constraints, and ignores only physical options such as ENGINE.
// Its functions are pure; the caller sends their results to the controller.
package ddl

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// The values of ast.ColumnType.KeyOpt, which the library does not export.
const (
	columnKeyNone ast.ColumnKeyOption = iota
	columnKeyPrimary
	columnKeySpatial
	columnKeyUnique
	columnKeyUniqueKey
	columnKeyPlain
	columnKeyFulltext
)

// NewTable translates CREATE TABLE with a column list. Until the cluster isUpgraded to
// version 2, indexes are local by default and a primary key is required.
func NewTable(
	statement *syntax.CreateTable, database *protocol.Database, evaluate Evaluator, isUpgraded bool,
) (*protocol.CreateTable, error) {
	specification := statement.Definition.TableSpec
	if specification == nil || statement.Definition.OptSelect != nil {
		return nil, syntax.NewUnsupportedError("CREATE TABLE ... SELECT; use CREATE TABLE, then INSERT ... SELECT")
	}
	table := &protocol.Table{Database: database.Name, Name: statement.Definition.Table.Name.String(), NextColumnId: 1}
	request := &protocol.CreateTable{Table: table, GroupName: statement.GroupName, PartitionCount: statement.PartitionCount}
	if err := applyTableOptions(request, specification.TableOpts, database.Collation); err != nil {
		return nil, err
	}
	var indexes []*ast.IndexDefinition
	constraints := slices.Clone(specification.Constraints)
	for _, node := range specification.Columns {
		column, err := newColumn(node, table.Collation, evaluate)
		if err != nil {
			return nil, err
		}
		appendColumn(table, column)
		constraints = append(constraints, node.Type.Constraint)
		if index := getColumnIndexDefinition(node); index != nil {
			indexes = append(indexes, index)
		}
	}
	for _, constraint := range constraints {
		if err := applyConstraint(table, constraint); err != nil {
			return nil, err
		}
	}
	if err := defineKeys(table, statement, append(indexes, specification.Indexes...), isUpgraded); err != nil {
		return nil, err
	}
	return request, catalog.ValidateTable(table)
}

// defineKeys sets the primary key, the partitioning and the indexes of a new table.
func defineKeys(
	table *protocol.Table, statement *syntax.CreateTable, indexes []*ast.IndexDefinition, isUpgraded bool,
) error {
	options := map[*protocol.Index][]*ast.IndexOption{}
	for _, node := range indexes {
		if err := addIndexDefinition(table, node); err != nil {
			return err
		} else if !node.Info.Primary {
			options[table.Indexes[len(table.Indexes)-1]] = node.Options
		}
	}
	if promoteUniqueIndex(table); table.PrimaryKeyColumnIds == nil && isUpgraded {
		if err := addRowID(table, statement.PartitionColumns); err != nil {
			return err
		}
	}
	if isUpgraded {
		reserveNullMarkers(table, table.Columns...)
	}
	if err := setPartitioning(table, statement); err != nil {
		return err
	}
	for _, index := range table.Indexes {
		if err := setIndexScope(table, index, options[index], isUpgraded); err != nil {
			return err
		}
	}
	return nil
}

// CopyTable translates CREATE TABLE ... LIKE. The copy joins the explicit table
// group of the original.
func CopyTable(original *protocol.Table, group *protocol.TableGroup, database, name string) *protocol.CreateTable {
	request := &protocol.CreateTable{Table: original.CloneVT()}
	request.Table.Database, request.Table.Name = database, name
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

func applyTableOptions(request *protocol.CreateTable, options []*ast.TableOption, databaseCollation string) (err error) {
	var characterSet, collation string
	for _, option := range options {
		switch strings.ToLower(option.Name) {
		case "character set":
			characterSet = option.Value
		case "collate":
			collation = option.Value
		case "comment":
			request.Table.Comment = option.Value
		case "auto_increment":
			if request.AutoIncrementStart, err = strconv.ParseUint(option.Value, 10, 64); err != nil {
				return sqlerror.New(sqlerror.Syntax, "syntax error: AUTO_INCREMENT = %s is not an unsigned integer", option.Value)
			}
		case "encryption":
			if !strings.EqualFold(option.Value, "n") {
				return syntax.NewUnsupportedError("ENCRYPTION; encrypt the stores' disks instead")
			}
		}
	}
	request.Table.Collation, err = ResolveCollation(characterSet, collation, databaseCollation)
	return err
}

// getColumnIndexDefinition returns the key that is part of a column definition, or nil.
func getColumnIndexDefinition(node *ast.ColumnDefinition) *ast.IndexDefinition {
	option := node.Type.KeyOpt
	if option == columnKeyNone {
		return nil
	}
	return &ast.IndexDefinition{Fields: []*ast.IndexField{{Column: node.Name}}, Info: &ast.IndexInfo{
		Primary: option == columnKeyPrimary || option == columnKeyPlain,
		Unique:  option == columnKeyUnique || option == columnKeyUniqueKey,
		Spatial: option == columnKeySpatial, Fulltext: option == columnKeyFulltext,
	}}
}

func addIndexDefinition(table *protocol.Table, node *ast.IndexDefinition) error {
	info := node.Info
	if info.Spatial || info.Fulltext || info.Vector {
		return syntax.NewUnsupportedError("SPATIAL, FULLTEXT or VECTOR indexes")
	}
	index := &protocol.Index{Name: info.Name.String(), Unique: info.Unique || info.Primary, Public: true}
	for _, field := range node.Fields {
		column := findColumn(table, field.Column.String())
		switch {
		case field.Expression != nil:
			return syntax.NewUnsupportedError("indexes on expressions")
		case column == nil:
			return sqlerror.New(sqlerror.UnknownKeyColumn, "Key column '%s' doesn't exist in table", field.Column.String())
		case index.Unique && field.Length != nil && parseSize(field.Length) != column.Type.Length:
			return syntax.NewUnsupportedError("a unique key on a prefix of column '%s'", column.Name)
		}
		index.ColumnIds = append(index.ColumnIds, column.Id)
		column.Nullable = column.Nullable && !info.Primary
	}
	if info.Primary {
		if table.HasRowID() {
			return syntax.NewUnsupportedError("adding a primary key; add a UNIQUE index, or copy the rows to a new table")
		} else if table.PrimaryKeyColumnIds != nil {
			return sqlerror.New(sqlerror.MultiplePrimaryKeys, "Multiple primary key defined")
		}
		table.PrimaryKeyColumnIds = index.ColumnIds
		return nil
	}
	if index.Name == "" {
		index.Name = chooseIndexName(table, findColumn(table, node.Fields[0].Column.String()).Name)
	}
	table.Indexes = append(table.Indexes, index)
	return nil
}

// chooseIndexName returns baseName, with a numeric suffix if table has an index of that name.
func chooseIndexName(table *protocol.Table, baseName string) string {
	name := baseName
	for suffix := 2; findIndex(table, name) >= 0; suffix++ {
		name = fmt.Sprintf("%s_%d", baseName, suffix)
	}
	return name
}

// promoteUniqueIndex makes the first NOT NULL unique index the primary key of a
// table that has none, as InnoDB does.
func promoteUniqueIndex(table *protocol.Table) {
	position := slices.IndexFunc(table.Indexes, func(index *protocol.Index) bool {
		return index.Unique && !slices.ContainsFunc(table.Columns, func(column *protocol.Column) bool {
			return column.Nullable && slices.Contains(index.ColumnIds, column.Id)
		})
	})
	if table.PrimaryKeyColumnIds == nil && position >= 0 {
		table.PrimaryKeyColumnIds = table.Indexes[position].ColumnIds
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
