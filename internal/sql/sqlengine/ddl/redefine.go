package ddl

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// redefineColumn accepts the changes that leave the stored values as they are. Some need a check
// of the rows first; see RestrictWrites.
func redefineColumn(
	table *protocol.Table, column *protocol.Column, clause *syntax.ChangeColumn, evaluate Evaluator,
) error {
	node := clause.Column
	if node.IsPrimary || node.Checks != nil {
		return syntax.NewUnsupportedError("adding a key or constraint while changing column '%s'", column.Name)
	}
	changed, err := newColumn(node, table.Collation, evaluate)
	if err != nil {
		return err
	}
	if changed.Id = column.Id; catalog.IsWidening(column.Type, changed.Type) {
		changed.MissingValue = column.MissingValue
	}
	changed.Nullable = changed.Nullable && !slices.Contains(table.PrimaryKeyColumnIds, column.Id)
	changed.KeepsNullMarker = !changed.Nullable && (column.Nullable || column.KeepsNullMarker)
	original := table.CloneVT()
	if err := replaceColumn(table, column, changed, clause.Position); err != nil {
		return err
	}
	restricted, _ := RestrictWrites(original, table)
	return catalog.ValidateRedefinition(restricted, table)
}

// reserveNullMarkers spends one byte of each index key on each of the new columns, so that they can
// become nullable without a rebuild of their indexes.
func reserveNullMarkers(table *protocol.Table, columns ...*protocol.Column) {
	for _, column := range columns {
		column.KeepsNullMarker = !column.Nullable && !slices.Contains(table.PrimaryKeyColumnIds, column.Id)
	}
}

func replaceColumn(table *protocol.Table, column, changed *protocol.Column, order syntax.ColumnPosition) error {
	position := slices.Index(table.Columns, column)
	table.Columns = slices.Delete(table.Columns, position, position+1)
	if order.IsFirst {
		position = 0
	} else if order.After != "" {
		if position = 1 + slices.Index(table.Columns, findColumn(table, order.After)); position == 0 {
			return newUnknownColumnError(table, order.After)
		}
	}
	table.Columns = slices.Insert(table.Columns, position, changed)
	return nil
}

func dropColumn(table *protocol.Table, name string) error {
	column := findColumn(table, name)
	if column == nil {
		return sqlerror.New(sqlerror.CannotDropColumnOrIndex, "Can't DROP COLUMN '%s'; check that it exists", name)
	}
	if slices.Contains(table.PrimaryKeyColumnIds, column.Id) || column.AutoIncrement {
		return syntax.NewUnsupportedError("dropping the primary key or AUTO_INCREMENT column '%s'", name)
	}
	for _, index := range table.Indexes {
		if slices.Contains(index.ColumnIds, column.Id) || slices.Contains(index.Global.GetCoveringColumnIds(), column.Id) {
			return syntax.NewUnsupportedError("dropping a column of index '%s'; drop the index first", index.Name)
		}
	}
	table.Columns = slices.DeleteFunc(table.Columns, func(other *protocol.Column) bool { return other == column })
	return nil
}
