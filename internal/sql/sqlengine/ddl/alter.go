package ddl

import (
	"cmp"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// ApplyClause applies one clause of ALTER TABLE to table, which the caller must
// own, and returns the request that makes the same change in the cluster. The
// request is nil if the clause changes nothing. Renames of the table and
// AUTO_INCREMENT are left to the caller.
func ApplyClause(
	table *protocol.Table, clause any, evaluate Evaluator, isUpgraded bool,
) (request *protocol.ChangeSchemaRequest, err error) {
	request = &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_UpdateTable{UpdateTable: table}}
	switch clause := clause.(type) {
	case *syntax.AddColumn:
		request, err = addColumn(table, clause, evaluate, isUpgraded)
	case *syntax.ChangeColumn:
		err = changeColumn(table, clause.Name, func(column *protocol.Column) error {
			return redefineColumn(table, column, clause, evaluate)
		})
	case *syntax.RenameColumn:
		err = changeColumn(table, clause.From, func(column *protocol.Column) error {
			column.Name = clause.To
			return nil
		})
	case *syntax.SetDefault:
		err = changeColumn(table, clause.Column, func(column *protocol.Column) error {
			return setDefault(column, clause.Value, evaluate)
		})
	case *syntax.DropColumn:
		err = dropColumn(table, clause.Name)
	case *syntax.IndexDefinition:
		request, err = createIndex(table, clause, isUpgraded)
	case *syntax.DropIndex:
		request, err = dropIndex(table, clause.Name, clause.IfExists)
	case *syntax.RenameIndex:
		position := findIndex(table, clause.From)
		if position < 0 {
			return nil, sqlerror.New(sqlerror.UnknownIndex, "Key '%s' doesn't exist in table '%s'", clause.From, table.Name)
		}
		table.Indexes[position].Name = clause.To
	case *syntax.Check:
		original := table.CloneVT()
		err = cmp.Or(applyChecks(table, clause.Condition), catalog.ValidateRedefinition(original, table))
	case *syntax.ObjectOptions:
		if clause.Comment == nil {
			return nil, nil
		}
		table.Comment = *clause.Comment
	case *syntax.RenameTable:
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return request, catalog.ValidateTable(table)
}

func changeColumn(table *protocol.Table, name string, change func(*protocol.Column) error) error {
	if column := findColumn(table, name); column != nil {
		return change(column)
	}
	return newUnknownColumnError(table, name)
}

func newUnknownColumnError(table *protocol.Table, name string) error {
	return sqlerror.New(sqlerror.UnknownColumn, "Unknown column '%s' in '%s'", name, table.Name)
}

func addColumn(
	table *protocol.Table, clause *syntax.AddColumn, evaluate Evaluator, isUpgraded bool,
) (*protocol.ChangeSchemaRequest, error) {
	node := clause.Column
	if node.IsAutoIncrement || node.IsPrimary {
		return nil, syntax.NewUnsupportedError("adding a primary key or AUTO_INCREMENT column")
	}
	column, err := newColumn(node, table.Collation, evaluate)
	if err != nil {
		return nil, err
	}
	appendColumn(table, column)
	if isUpgraded {
		reserveNullMarkers(table, column)
	}
	if err = applyChecks(&protocol.Table{Columns: []*protocol.Column{column}}, node.Checks...); err == nil {
		err = setMissingValue(column, node.Default, evaluate)
	}
	operation := &protocol.AddColumn{TableId: table.Id, Column: column, First: clause.Position.IsFirst}
	if name := clause.Position.After; name != "" {
		previous := findColumn(table, name)
		if previous == nil || previous == column {
			return nil, newUnknownColumnError(table, name)
		}
		operation.AfterColumnId = &previous.Id
	}
	return &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_AddColumn{AddColumn: operation}}, err
}

// setMissingValue sets the value that an added column has in the existing rows.
func setMissingValue(column *protocol.Column, defaultNode ast.Expr, evaluate Evaluator) (err error) {
	var value rowcodec.Value
	switch {
	case strings.HasPrefix(column.DefaultSql, "("):
		return syntax.NewUnsupportedError("adding a column with an expression as default; add it, then ALTER COLUMN ... SET DEFAULT")
	case column.DefaultSql != "":
		if value, err = evaluateDefault(column, defaultNode, evaluate); err != nil {
			return err
		}
	case !column.Nullable:
		columnType, err := rowcodec.NewType(column.Type)
		if err != nil {
			return err
		}
		var hasZero bool
		if value, hasZero = columnType.GetZeroValue(); !hasZero {
			return newMissingDefaultError(column)
		}
	}
	column.MissingValue = rowcodec.EncodeMissingValue(value)
	return nil
}

func createIndex(
	table *protocol.Table, definition *syntax.IndexDefinition, isUpgraded bool,
) (*protocol.ChangeSchemaRequest, error) {
	if definition.IfNotExists && findIndex(table, definition.Name) >= 0 {
		return nil, nil
	}
	if err := addIndexDefinition(table, definition); err != nil {
		return nil, err
	}
	operation := &protocol.CreateIndex{TableId: table.Id, Index: table.Indexes[len(table.Indexes)-1]}
	err := setIndexScope(table, operation.Index, definition, isUpgraded)
	return &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_CreateIndex{CreateIndex: operation}}, err
}

func dropIndex(table *protocol.Table, name string, ifExists bool) (*protocol.ChangeSchemaRequest, error) {
	position := findIndex(table, name)
	switch {
	case strings.EqualFold(name, "primary"):
		return nil, syntax.NewUnsupportedError("dropping the primary key")
	case position < 0 && ifExists:
		return nil, nil
	case position < 0:
		return nil, sqlerror.New(sqlerror.CannotDropColumnOrIndex, "Can't DROP INDEX '%s'; check that it exists", name)
	}
	operation := &protocol.DropIndex{TableId: table.Id, Name: table.Indexes[position].Name}
	table.Indexes = slices.Delete(table.Indexes, position, position+1)
	return &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_DropIndex{DropIndex: operation}}, nil
}
