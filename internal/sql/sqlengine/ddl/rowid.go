package ddl

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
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
