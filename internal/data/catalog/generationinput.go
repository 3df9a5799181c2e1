package catalog

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// ListGeneratedFrom returns the columns of table that are generated from one of columnIDs, also through other generated columns.
func ListGeneratedFrom(table *protocol.Table, columnIDs ...uint32) (columns []*protocol.Column) {
	for _, column := range table.Columns { // A generated column follows the generated ones that it reads.
		if slices.ContainsFunc(column.Generation.GetColumnIds(), func(id uint32) bool { return slices.Contains(columnIDs, id) }) {
			columns, columnIDs = append(columns, column), append(slices.Clip(columnIDs), column.Id)
		}
	}
	return columns
}

// WritesGenerationInput reports whether an action of key updates a column from which table generates another.
func WritesGenerationInput(table *protocol.Table, key *protocol.ForeignKey) bool {
	return (key.OnDelete == protocol.ForeignKey_SET_NULL || ChangesChildren(key.OnUpdate)) && ListGeneratedFrom(table, key.ColumnIds...) != nil
}
