package ddl

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
)

// regenerateColumns follows alterRules. It replaces each generated column whose stored values a change of type outdates by a new
// column, which is filled and indexed beside the old one. catalog.ListRowChecks allows the others only in an empty table.
func (a *alteration) regenerateColumns() error {
	for _, column := range a.final.Columns {
		previousID := column.Id
		if !catalog.IsGenerationOutdated(a.current, a.final, column) || a.isConstrained(previousID) ||
			column.Generation.Sql != a.current.FindColumnByID(previousID).Generation.Sql {
			continue
		}
		column.Id = a.final.NextColumnId
		a.final.NextColumnId++
		replaceID := func(ids []uint32) bool {
			position := slices.Index(ids, previousID)
			if position >= 0 {
				ids[position] = column.Id
			}
			return position >= 0
		}
		for _, other := range a.final.Columns {
			replaceID(other.Generation.GetColumnIds())
		}
		for _, index := range a.final.Indexes {
			if isCovered := replaceID(index.Global.GetCoveringColumnIds()); replaceID(index.ColumnIds) || isCovered {
				index.Id = 0
			}
			for _, prefix := range index.Prefixes {
				if prefix.ColumnId == previousID {
					prefix.ColumnId = column.Id
				}
			}
		}
	}
	return nil
}

// isConstrained reports whether the column with id is part of the primary key, a foreign key or a CHECK.
func (a *alteration) isConstrained(id uint32) bool {
	return slices.Contains(a.final.PrimaryKeyColumnIds, id) || slices.Contains(a.final.ListShownPrimaryKeyIDs(), id) ||
		slices.ContainsFunc(a.final.ForeignKeys, func(key *protocol.ForeignKey) bool { return slices.Contains(key.ColumnIds, id) }) ||
		slices.ContainsFunc(a.final.Checks, func(check *protocol.ColumnCheck) bool { return slices.Contains(check.ColumnIds, id) })
}
