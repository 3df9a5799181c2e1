package ddl

import (
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// alterColumns lets one clause at most drop or change each current column, and then positions the added and moved ones.
func (a *alteration) alterColumns() error {
	unclaimed := &protocol.Table{Columns: slices.Clone(a.final.Columns)}
	claim := func(name string) *protocol.Column {
		column := findColumn(unclaimed, name)
		unclaimed.Columns = removeColumn(unclaimed.Columns, column)
		return column
	}
	for _, clause := range ListClauses[*syntax.DropColumn](a.clauses) {
		switch column := claim(clause.Name); {
		case column == nil:
			return newCannotDropError(clause.Name)
		case slices.Contains(a.final.PrimaryKeyColumnIds, column.Id) || column.AutoIncrement:
			return syntax.NewUnsupportedError("dropping the primary key or AUTO_INCREMENT column '%s'", clause.Name)
		default:
			a.final.Columns = removeColumn(a.final.Columns, column)
		}
	}
	redefined := map[*syntax.ChangeColumn]*protocol.Column{}
	for _, clause := range a.clauses {
		name := getChangedColumnName(clause)
		if name == nil {
			continue
		}
		column := claim(*name)
		if column == nil {
			return newUnknownColumnError(a.current, *name)
		}
		var err error
		switch clause := clause.(type) {
		case *syntax.ChangeColumn:
			redefined[clause], err = a.redefineColumn(column, clause.Column)
		case *syntax.RenameColumn:
			column.Name = clause.To
		case *syntax.SetDefault:
			column.HasNoDefault = clause.Value == nil && column.Nullable
			err = setDefault(column, clause.Value, a.evaluate)
		}
		if err != nil {
			return err
		}
	}
	for _, clause := range a.clauses {
		var err error
		switch clause := clause.(type) {
		case *syntax.ChangeColumn:
			err = moveColumn(a.final, redefined[clause], clause.Position)
		case *syntax.AddColumn:
			err = a.addColumn(clause)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// getChangedColumnName returns nil unless clause changes an existing column.
func getChangedColumnName(clause any) *string {
	switch clause := clause.(type) {
	case *syntax.ChangeColumn:
		return &clause.Name
	case *syntax.RenameColumn:
		return &clause.From
	case *syntax.SetDefault:
		return &clause.Column
	}
	return nil
}

func removeColumn(columns []*protocol.Column, column *protocol.Column) []*protocol.Column {
	return slices.DeleteFunc(columns, func(other *protocol.Column) bool { return other == column })
}

func newUnknownColumnError(table *protocol.Table, name string) error {
	return sqlerror.New(sqlerror.UnknownColumn, "Unknown column '%s' in '%s'", name, table.Name)
}

// redefineColumn replaces column in the final definition, and returns its replacement.
func (a *alteration) redefineColumn(column *protocol.Column, node *syntax.ColumnDefinition) (*protocol.Column, error) {
	isDeclared := !a.final.HasPromotedKey && slices.Contains(a.final.ListShownPrimaryKeyIDs(), column.Id)
	isInPrimaryKey := isDeclared || slices.Contains(a.final.PrimaryKeyColumnIds, column.Id)
	// Only a declared primary key implies NOT NULL in MySQL.
	if isInPrimaryKey && (node.IsExplicitlyNullable || !isDeclared && !node.IsNotNull && !node.IsAutoIncrement && !node.IsPrimary) {
		return nil, syntax.NewUnsupportedError("NULL in column '%s', which is part of the primary key or serves as it; specify NOT NULL", column.Name)
	}
	changed, err := newColumn(node, a.final.Collation, a.evaluate)
	if err != nil {
		return nil, err
	}
	if err := checkQuotedDefault(column, changed, node.Default); err != nil {
		return nil, err
	}
	if changed.Id, changed.Checks = column.Id, column.Checks; catalog.IsWidening(column.Type, changed.Type) {
		changed.MissingValue = column.MissingValue
	}
	changed.Nullable = changed.Nullable && !isInPrimaryKey
	changed.KeepsNullMarker = !changed.Nullable && column.HasNullMarker()
	a.final.Columns[slices.Index(a.final.Columns, column)] = changed
	return changed, nil
}

func (a *alteration) addColumn(clause *syntax.AddColumn) error {
	node := clause.Column
	if node.IsAutoIncrement || node.IsPrimary {
		return syntax.NewUnsupportedError("adding a primary key or AUTO_INCREMENT column")
	}
	if err := catalog.ValidateColumnCount(a.final.CountVisibleColumns() + 1); err != nil {
		return err
	}
	column, err := newColumn(node, a.final.Collation, a.evaluate)
	if err != nil {
		return err
	}
	if a.joinsPrimaryKey(node.Name) {
		if node.IsExplicitlyNullable {
			return sqlerror.New(sqlerror.NullablePrimaryKey, "All parts of a PRIMARY KEY must be NOT NULL, but '%s' is nullable", node.Name)
		}
		column.Nullable = false
	}
	appendColumn(a.final, column)
	reserveNullMarkers(a.final, column)
	if err := setMissingValue(column, node.Default, a.evaluate); err != nil {
		return err
	}
	return moveColumn(a.final, column, clause.Position)
}

// joinsPrimaryKey reports whether a column that is added with name becomes part of a primary key: in
// place of a dropped column, or by ADD PRIMARY KEY. It is then NOT NULL, also in the existing rows.
func (a *alteration) joinsPrimaryKey(name string) bool {
	if previous := findColumn(a.current, name); previous != nil && a.final.FindColumnByID(previous.Id) == nil &&
		slices.Contains(a.final.ListShownPrimaryKeyIDs(), previous.Id) {
		return true
	}
	return slices.ContainsFunc(ListClauses[*syntax.IndexDefinition](a.clauses), func(index *syntax.IndexDefinition) bool {
		return index.IsPrimary && slices.ContainsFunc(index.Parts, func(part syntax.KeyPart) bool { return strings.EqualFold(part.Column, name) })
	})
}

// setMissingValue sets the value that an added column has in the existing rows. There is no zero
// date, so that of a NOT NULL date is NULL, which catalog.ListRowChecks allows only in an empty table.
func setMissingValue(column *protocol.Column, defaultNode ast.Expr, evaluate Evaluator) (err error) {
	var value rowcodec.Value
	switch {
	case strings.HasPrefix(column.DefaultSql, "("):
		return syntax.NewUnsupportedError("adding a column with an expression as default; add it, then ALTER COLUMN ... SET DEFAULT")
	case column.DefaultSql != "":
		if value, err = evaluateDefault(column, unwrapQuotedDefault(column, defaultNode), evaluate); err != nil {
			return err
		}
	case !column.Nullable && column.Type.Kind == protocol.TypeKind_TYPE_JSON:
		if value, err = evaluateDefault(column, &ast.Literal{Value: rowcodec.NewString("null")}, evaluate); err != nil {
			return err
		}
	case !column.Nullable:
		columnType, err := rowcodec.NewType(column.Type)
		if err != nil {
			return err
		}
		if zero, hasZero := columnType.GetZeroValue(); hasZero {
			value = zero
		}
	}
	column.MissingValue = rowcodec.EncodeMissingValue(value)
	return nil
}

// reserveNullMarkers spends one byte of each index key on each of the new columns, so that they can
// become nullable without a rebuild of their indexes.
func reserveNullMarkers(table *protocol.Table, columns ...*protocol.Column) {
	for _, column := range columns {
		column.KeepsNullMarker = !column.Nullable && !slices.Contains(table.PrimaryKeyColumnIds, column.Id)
	}
}

func moveColumn(table *protocol.Table, column *protocol.Column, order syntax.ColumnPosition) error {
	if !order.IsFirst && order.After == "" {
		return nil
	}
	table.Columns = removeColumn(table.Columns, column)
	position := 0
	if !order.IsFirst {
		if position = 1 + slices.Index(table.Columns, findColumn(table, order.After)); position == 0 {
			return newUnknownColumnError(table, order.After)
		}
	}
	table.Columns = slices.Insert(table.Columns, position, column)
	return nil
}
