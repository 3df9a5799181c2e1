package controller

import (
	"cmp"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
)

// Invariant: the foreign keys are valid whichever of the running changes are committed or reverted. A key and a
// name each concern two tables, so it suffices that a change is valid both without the running ones and after them.

// conflictsWithRunningChange reports whether tables, the catalog after a change, would have an invalid
// foreign key once the running changes are committed. The caller holds mu.
func (s *clusterState) conflictsWithRunningChange(tables []*protocol.Table, skipsChecks bool) bool {
	finals := map[uint32]*protocol.Table{}
	for _, running := range s.jobs.running {
		final := running.record.PendingAlter.GetTable()
		if running.record.PendingChange.GetRenameTable() != nil {
			final = running.record.RenamedTables[0]
		}
		if final != nil && !running.record.Done && slices.ContainsFunc(tables, func(table *protocol.Table) bool { return table.Id == final.Id }) {
			finals[final.Id] = final
		}
	}
	if len(finals) == 0 || !slices.ContainsFunc(tables, func(table *protocol.Table) bool { return len(table.ForeignKeys) > 0 }) {
		return false
	}
	previous, err := catalog.NewSnapshot(&protocol.Catalog{Tables: s.substituteTables(s.catalog.Catalog.Tables, finals)}, s.catalog)
	return err != nil || catalog.ValidateForeignKeys(previous, s.substituteTables(tables, finals), skipsChecks) != nil
}

// substituteTables returns tables with those of replacements, which are by id. It modifies neither. The caller holds mu.
func (s *clusterState) substituteTables(tables []*protocol.Table, replacements map[uint32]*protocol.Table) []*protocol.Table {
	result := make([]*protocol.Table, len(tables))
	for index, table := range tables {
		if result[index] = cmp.Or(replacements[table.Id], table); len(result[index].ForeignKeys) > 0 {
			result[index] = result[index].CloneVT()
		}
	}
	catalog.UpdateParentNames(s.catalog, result)
	return result
}

// validateFinalReferences checks that final can replace its table now. A job that an earlier release
// has started need not satisfy the invariant. The caller holds mu.
func (s *clusterState) validateFinalReferences(final *protocol.Table) error {
	return catalog.ValidateForeignKeys(s.catalog, s.substituteTables(s.catalog.Catalog.Tables, map[uint32]*protocol.Table{final.Id: final}), true)
}
