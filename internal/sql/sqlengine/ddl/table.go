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
	for _, node := range specification.Columns {
		column, err := newColumn(node, table.Collation, evaluate)
		if err != nil {
			return nil, err
		}
		appendColumn(table, column)
		if index := getColumnIndexDefinition(node); index != nil {
			indexes = append(indexes, index)
		}
	}
	if err := applyConstraints(table, specification.Constraints); err != nil {
		return nil, err
	}
	options := map[*protocol.Index][]*ast.IndexOption{}
	for _, node := range append(indexes, specification.Indexes...) {
		if err := addIndexDefinition(table, node); err != nil {
			return nil, err
		} else if !node.Info.Primary {
			options[table.Indexes[len(table.Indexes)-1]] = node.Options
		}
	}
	if promoteUniqueIndex(table); table.PrimaryKeyColumnIds == nil && isUpgraded {
		if err := addRowID(table, statement.PartitionColumns); err != nil {
			return nil, err
		}
	}
	if err := setPartitioning(table, statement); err != nil {
		return nil, err
	}
	for _, index := range table.Indexes {
		if err := setIndexScope(table, index, options[index], isUpgraded); err != nil {
			return nil, err
		}
	}
	return request, catalog.ValidateTable(table)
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

// getJSONCheckColumn returns c for CHECK (json_valid(c)), which is how MariaDB
// writes a JSON column, and "" for any other constraint.
func getJSONCheckColumn(constraint *ast.ConstraintDefinition) string {
	check, ok := constraint.Details.(*ast.CheckConstraintDefinition)
	if !ok {
		return ""
	}
	if call, ok := check.Expr.(*ast.FuncExpr); ok && call.Name.Lowered() == "json_valid" && len(call.Exprs) == 1 {
		if argument, ok := call.Exprs[0].(*ast.AliasedExpr); ok {
			if column, ok := argument.Expr.(*ast.ColName); ok {
				return column.Name.String()
			}
		}
	}
	return ""
}

func applyConstraints(table *protocol.Table, constraints []*ast.ConstraintDefinition) error {
	for _, constraint := range constraints {
		column := findColumn(table, getJSONCheckColumn(constraint))
		if kind := column.GetType().GetKind(); kind != protocol.TypeKind_TYPE_TEXT && kind != protocol.TypeKind_TYPE_JSON {
			return newConstraintError(constraint)
		}
		column.Type = &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_JSON}
	}
	return nil
}

func newConstraintError(constraint *ast.ConstraintDefinition) error {
	if _, isForeignKey := constraint.Details.(*ast.ForeignKeyDefinition); isForeignKey {
		return syntax.NewUnsupportedError("foreign keys, which it cannot enforce; remove the FOREIGN KEY clause")
	}
	return syntax.NewUnsupportedError("CHECK constraints, which it cannot enforce; remove the CHECK clause")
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
		baseName := findColumn(table, node.Fields[0].Column.String()).Name
		index.Name = baseName
		for suffix := 2; findIndex(table, index.Name) >= 0; suffix++ {
			index.Name = fmt.Sprintf("%s_%d", baseName, suffix)
		}
	}
	table.Indexes = append(table.Indexes, index)
	return nil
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
