package controller

import (
	"cmp"
	"context"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/backfill"
	"github.com/hotsplit/hotsplit/internal/kv/globalindex"
)

// placeGlobalIndexes gives each global one of indexes, which belong to table, a new table group.
func (u *update) placeGlobalIndexes(table *protocol.Table, indexes ...*protocol.Index) error {
	for _, index := range indexes {
		if index.Global == nil {
			continue
		}
		if err := catalog.ValidateStoredTable(table); err != nil {
			return err
		}
		group, err := u.editGroupOf(table, "")
		if err != nil {
			return err
		}
		index.Global.GroupId = group.Id
		entries := rowcodec.NewEntryTable(table, index)
		group.Layout, group.PartitionColumnTypes = entries.Layout, catalog.GetPartitionColumnTypes(entries)
		if err := u.placeGroup(group, u.indexPartitionCount); err != nil {
			return err
		}
	}
	return nil
}

// removeGlobalEntries drops the table group of each global one of indexes.
func (u *update) removeGlobalEntries(record *protocol.JobRecord, table *protocol.Table, indexes ...*protocol.Index) {
	for _, index := range indexes {
		if index.Global != nil {
			record.DroppedTables = append(record.DroppedTables, rowcodec.NewEntryTable(table, index))
			u.removeGroup(record, index.Global.GroupId)
		}
	}
}

// listEntryTables returns the tables that hold the entries of table's global indexes.
func listEntryTables(table *protocol.Table) (tables []*protocol.Table) {
	for _, index := range table.GetIndexes() {
		if index.Global != nil {
			tables = append(tables, rowcodec.NewEntryTable(table, index))
		}
	}
	return tables
}

func (j *schemaJob) listIndexGroupIDs(tableID uint32) (groupIDs []uint32) {
	j.state.mu.Lock()
	defer j.state.mu.Unlock()
	table, _ := j.state.findTable(tableID)
	for _, entries := range listEntryTables(table) {
		groupIDs = append(groupIDs, entries.GroupId)
	}
	return groupIDs
}

// isUnfinishedIndexGroup reports whether a group holds the entries of an index of the job's table that is not public.
func (j *schemaJob) isUnfinishedIndexGroup(groupID uint32) bool {
	tableID := j.state.getJobRecord(j.job).TableId
	j.state.mu.Lock()
	defer j.state.mu.Unlock()
	table, _ := j.state.findTable(tableID)
	return slices.ContainsFunc(table.GetIndexes(), func(index *protocol.Index) bool { return !index.Public && index.Global.GetGroupId() == groupID })
}

// checkIndexPartitions refuses a global index that cannot be completed, because rows or entries are lost.
// The caller holds mu.
func (j *schemaJob) checkIndexPartitions(tableID, indexID uint32) *sqlerror.Error {
	table, _ := j.state.findTable(tableID)
	for _, index := range table.GetIndexes() {
		if index.Id != indexID || index.Global == nil {
			continue
		}
		if partition := cmp.Or(j.state.findLostPartitionOfGroup(table.GroupId), j.state.findLostPartitionOfGroup(index.Global.GroupId)); partition != nil {
			return sqlerror.New(sqlerror.Unknown, "Can't create global index '%s' because partition %d is lost", index.Name, partition.PartitionId)
		}
	}
	return nil
}

// backfillIndex fills a local or global index.
func (j *schemaJob) backfillIndex(ctx context.Context, table *protocol.Table, indexID uint32, resumeKey []byte, progress backfill.Progress) error {
	schema, err := rowcodec.NewSchema(table)
	if err != nil {
		return err
	}
	if index := schema.FindIndex(indexID); index.Global != nil {
		return globalindex.NewBuilder(j.state.rows, j.state.backfills).BackfillGlobalIndex(ctx, schema, index, resumeKey, progress)
	}
	return j.state.backfills.BackfillIndex(ctx, table, indexID, resumeKey, progress)
}

// retireGlobalIndex removes an index that is no longer public.
//
// Invariant: writes maintain the index until all its partitions refuse the versions in which it was
// public, and the prepared transactions that read it are decided. Otherwise a router with an old
// catalog would read entries that lack the newest rows, and a lock on entries would not stop their writers.
func (j *schemaJob) retireGlobalIndex() error {
	if err := j.fenceIndexEntries(j.state.getJobRecord(j.job).RetiredIndexId); err != nil {
		return err
	}
	err := j.state.updateJob(j.job, func(u *update, record *protocol.JobRecord) {
		if j.state.catalog.GetTableByID(record.TableId) != nil {
			u.removeIndex(record, u.editTable(record.TableId), record.RetiredIndexId)
		}
		record.RetiredIndexId = 0
	})
	if err != nil {
		return err
	}
	return j.fenceTables()
}

// fenceIndexEntries returns once no transaction can read a global index that is no longer public.
func (j *schemaJob) fenceIndexEntries(indexID uint32) error {
	tableID := j.state.getJobRecord(j.job).TableId
	if err := j.pushSchema(tableID); err != nil {
		return err
	}
	return j.runTableStep(tableID, func(ctx context.Context, table *protocol.Table) error {
		return j.state.backfills.FenceTable(ctx, rowcodec.NewEntryTable(table, table.FindIndexByID(indexID)))
	})
}
