package catalog

import "github.com/hotsplit/hotsplit/internal/protocol"

// ValidateTable checks a table definition. Table, group and index ids may be unassigned and Layout nil.
func ValidateTable(table *protocol.Table) error { panic("catalog: not implemented") }

// ValidateGroupMember checks that a valid table can join group. A group without a layout accepts any table.
func ValidateGroupMember(group *protocol.TableGroup, table *protocol.Table) error {
	panic("catalog: not implemented")
}

// GetPartitionColumnTypes returns the types of a valid table's partition columns.
func GetPartitionColumnTypes(table *protocol.Table) []*protocol.ColumnType {
	panic("catalog: not implemented")
}
