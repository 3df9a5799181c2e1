package ddl

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
)

// regenerateColumns follows alterRules. It replaces each generated column whose stored values a change of type outdates by a new
// column, which is filled and indexed beside the old one. If one of them cannot be replaced, none is, and catalog.ListRowChecks
// allows the change only in an empty table.
func (a *alteration) regenerateColumns() error {
	unreplaced := a.final.CloneVT()
	for _, column := range a.final.Columns {
		previousID := column.Id
		if !catalog.IsGenerationOutdated(a.current, a.final, column) {
			continue
		} else if a.isKeyColumn(previousID) || column.Generation.Sql != a.current.FindColumnByID(previousID).Generation.Sql {
			a.final = unreplaced
			return nil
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
		for _, check := range a.final.Checks {
			replaceID(check.ColumnIds)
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

// isKeyColumn reports whether the column with id is part of the primary key, or on either side of a foreign key.
func (a *alteration) isKeyColumn(id uint32) bool {
	return slices.Contains(a.final.PrimaryKeyColumnIds, id) || slices.Contains(a.final.ListShownPrimaryKeyIDs(), id) ||
		slices.ContainsFunc(a.final.ForeignKeys, func(key *protocol.ForeignKey) bool { return slices.Contains(key.ColumnIds, id) }) ||
		slices.Contains(a.referencedColumnIDs, id)
}
