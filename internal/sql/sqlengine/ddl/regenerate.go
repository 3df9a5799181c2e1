package ddl

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
)

// regenerateColumns follows alterRules. It replaces each generated column whose stored values a change of type outdates by a new
// column, which is filled and indexed beside the old one. One on which a key depends stays, and catalog.NewTransitionalTable
// has the rows checked for a changed value.
func (a *alteration) regenerateColumns() error {
	unreplaced, isKept := a.final.CloneVT(), map[uint32]bool{}
	for _, column := range slices.Backward(a.final.Columns) { // A generated column follows the generated ones that it reads.
		if isKept[column.Id] = isKept[column.Id] || a.isKeyColumn(column.Id); isKept[column.Id] {
			for _, id := range column.Generation.GetColumnIds() {
				isKept[id] = true
			}
		}
	}
	for _, column := range a.final.Columns {
		previousID := column.Id
		if isKept[previousID] || !catalog.IsGenerationOutdated(a.current, a.final, column) {
			continue
		} else if column.Generation.Sql != a.current.FindColumnByID(previousID).Generation.Sql {
			a.final = unreplaced // catalog.ListRowChecks requires an empty table.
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
