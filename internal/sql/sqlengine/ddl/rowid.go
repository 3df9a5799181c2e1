package ddl

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// rowIDName is reserved by InnoDB too.
const rowIDName = "DB_ROW_ID"

// addRowID gives a table without a primary key a hidden one: the declared partition columns, then a
// random UUID. Unlike a counter, that needs no controller and leaves AUTO_INCREMENT to another column.
func addRowID(table *protocol.Table, partitionColumnNames []string) error {
	for _, name := range partitionColumnNames {
		switch column := findColumn(table, name); {
		case column == nil || slices.Contains(table.PrimaryKeyColumnIds, column.Id): // Reported with the partitioning.
		case column.Nullable:
			return syntax.NewUnsupportedError("the nullable partition column '%s'; declare it NOT NULL", name)
		default:
			table.PrimaryKeyColumnIds = append(table.PrimaryKeyColumnIds, column.Id)
		}
	}
	rowID := &protocol.Column{
		Name: rowIDName, IsRowId: true, DefaultSql: "(uuid_to_bin(uuid()))",
		Type: &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_BINARY, Length: 16},
	}
	appendColumn(table, rowID)
	table.PrimaryKeyColumnIds = append(table.PrimaryKeyColumnIds, rowID.Id)
	return nil
}

var errMultiplePrimaryKeys = sqlerror.New(sqlerror.MultiplePrimaryKeys, "Multiple primary key defined")

// addPrimaryKeyIndex appends index as the primary key of a table with a row id. No row moves. A dump declares
// the key with the table, so it must have the partition columns. See journal/added-primary-key.md.
func addPrimaryKeyIndex(table *protocol.Table, index *protocol.Index) error {
	if table.ListShownPrimaryKeyIDs() != nil {
		return errMultiplePrimaryKeys
	}
	for _, id := range table.PartitionColumnIds {
		if column := table.FindColumnByID(id); !column.IsRowId && !slices.Contains(index.ColumnIds, id) {
			return sqlerror.New(sqlerror.KeyLacksPartitionColumn, "A PRIMARY KEY must include all partition columns, but lacks '%s'", column.Name)
		}
	}
	if slices.ContainsFunc(index.ColumnIds, func(id uint32) bool { return table.FindColumnByID(id).Generation.GetIsVirtual() }) {
		return errVirtualPrimaryKey
	}
	index.Name = "PRIMARY"
	table.Indexes = append(table.Indexes, index)
	return nil
}
