package catalog

import (
	"bytes"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// ValidateRedefinition checks that the stored rows and index entries of current are valid
// for changed too. changed may lack columns and have them in another order.
func ValidateRedefinition(current, changed *protocol.Table) error {
	expected := current.CloneVT()
	expected.Comment, expected.Columns = changed.Comment, changed.Columns
	expected.HasUnknownKeyName = current.HasUnknownKeyName && changed.HasUnknownKeyName
	for position := range min(len(expected.Indexes), len(changed.Indexes)) {
		expected.Indexes[position].Name = changed.Indexes[position].Name
	}
	if !expected.EqualVT(changed) {
		return sqlerror.New(sqlerror.NotSupported, "Can't change the keys of %s in place", current.FormatName())
	}
	for _, column := range changed.Columns {
		if reason := findObstacle(current, column); reason != "" {
			return newObstacleError(column, reason)
		}
	}
	return nil
}

const nullMarkerObstacle = "its indexes cannot hold NULL; drop them first and add them again afterwards"

func newObstacleError(column *protocol.Column, reason string) error {
	return sqlerror.New(sqlerror.NotSupported, "hotsplit does not support this change of column '%s': %s", column.Name, reason)
}

func isIndexed(table *protocol.Table, columnID uint32) bool {
	return slices.ContainsFunc(table.Indexes, func(index *protocol.Index) bool { return slices.Contains(index.ColumnIds, columnID) })
}

// findObstacle returns why the column of table cannot become changed, or "".
func findObstacle(table *protocol.Table, changed *protocol.Column) string {
	current := table.FindColumnByID(changed.Id)
	if current == nil {
		return "the table has no column with its id"
	}
	switch isRetyped := !IsWidening(current.Type, changed.Type); {
	case isRetyped && (current.AutoIncrement || slices.Contains(table.PartitionColumnIds, changed.Id)):
		return "a partition or AUTO_INCREMENT column can only be widened, with the same sign, scale and collation"
	case isRetyped && !current.RejectsNewValues:
		return "its rows were not checked for values"
	case len(current.Type.EnumValues) != len(changed.Type.EnumValues) &&
		slices.Contains(table.PartitionColumnIds, changed.Id):
		return "the ENUM values of a partition column are fixed"
	case isIndexed(table, changed.Id) && current.HasNullMarker() != changed.HasNullMarker():
		return nullMarkerObstacle
	case current.Nullable && !changed.Nullable && !current.RejectsNewNulls:
		return "its rows were not checked for NULL"
	case current.AutoIncrement != changed.AutoIncrement && (current.AutoIncrement || !current.RejectsNewValues) ||
		!isRetyped && !bytes.Equal(current.MissingValue, changed.MissingValue):
		return "AUTO_INCREMENT and the value of older rows are fixed"
	}
	return ""
}

// IsWidening reports whether every value of one type is a value of the other, with the same encoding.
func IsWidening(fromDefinition, toDefinition *protocol.ColumnType) bool {
	from, fromErr := rowcodec.NewType(fromDefinition)
	to, toErr := rowcodec.NewType(toDefinition)
	switch {
	case fromDefinition.EqualVT(toDefinition):
		return true
	case fromErr != nil || toErr != nil:
		return false
	case from.ValueKind != to.ValueKind || from.Scale != to.Scale || from.Collation != to.Collation:
		return false
	case to.ValueKind.IsInteger():
		return to.GetMaxInteger() >= from.GetMaxInteger()
	}
	switch to.Kind {
	case protocol.TypeKind_TYPE_DECIMAL, protocol.TypeKind_TYPE_FLOAT, protocol.TypeKind_TYPE_DOUBLE:
		return to.Length >= from.Length && (from.Unsigned || !to.Unsigned)
	case protocol.TypeKind_TYPE_ENUM:
		return slices.Equal(from.EnumValues, to.EnumValues[:min(len(from.EnumValues), len(to.EnumValues))])
	case protocol.TypeKind_TYPE_CHAR:
		return from.Kind == to.Kind && to.Length >= from.Length
	case protocol.TypeKind_TYPE_VARCHAR, protocol.TypeKind_TYPE_VARBINARY:
		return from.Kind != protocol.TypeKind_TYPE_JSON && to.Length >= from.Length
	case protocol.TypeKind_TYPE_TEXT, protocol.TypeKind_TYPE_BLOB:
		if from.IsLargeObject() {
			return from.Kind == to.Kind && to.Length >= from.Length
		}
		return to.Length >= from.Length*uint64(from.Collation.MaxCharacterBytes)
	}
	return false
}
