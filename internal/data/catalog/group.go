package catalog

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// GetPartitionColumnTypes returns the types of a valid table's partition columns.
func GetPartitionColumnTypes(table *protocol.Table) []*protocol.ColumnType {
	var types []*protocol.ColumnType
	for _, id := range table.PartitionColumnIds {
		columnIndex := slices.IndexFunc(table.Columns, func(column *protocol.Column) bool { return column.Id == id })
		types = append(types, table.Columns[columnIndex].Type)
	}
	return types
}

// ValidateGroupMember checks that a valid table can join group: equal values of
// its partition columns and the group's must have equal hashes. A group without
// partition columns accepts any table.
func ValidateGroupMember(group *protocol.TableGroup, table *protocol.Table) error {
	if len(group.PartitionColumnTypes) == 0 {
		return nil
	}
	types := GetPartitionColumnTypes(table)
	if len(types) != len(group.PartitionColumnTypes) {
		return sqlerror.New(sqlerror.TableGroupMismatch, "table '%s' has %d partition columns, but table group '%s' has %d",
			table.Name, len(types), group.Name, len(group.PartitionColumnTypes))
	}
	for position, definition := range types {
		tableType, err := rowcodec.NewType(definition)
		if err != nil {
			return err
		}
		groupType, err := rowcodec.NewType(group.PartitionColumnTypes[position])
		if err != nil {
			return err
		}
		if !hasSameHashes(tableType, groupType) {
			return sqlerror.New(sqlerror.TableGroupMismatch, "partition column %d of table '%s' is %s, but table group '%s' uses %s",
				position+1, table.Name, describeType(tableType), group.Name, describeType(groupType))
		}
	}
	return nil
}

func hasSameHashes(left, right *rowcodec.Type) bool {
	if left.ValueKind.IsInteger() && right.ValueKind.IsInteger() {
		return true
	}
	return left.ValueKind == right.ValueKind && left.Collation == right.Collation && slices.Equal(left.EnumValues, right.EnumValues)
}

func describeType(columnType *rowcodec.Type) string {
	if columnType.Collation == nil {
		return columnType.GetName()
	}
	return columnType.GetName() + " COLLATE " + columnType.Collation.Name
}
