package controller

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// The counter of a table with HasOrderedValues is in a partition (package sequence), and any other is here.
//
// Invariant: one of the two stops generating values before the other starts above them. The controller stops
// in the update that sets HasOrderedValues, and passes its counter on as the table's floor. The partition
// stops when it gets the version that clears HasOrderedValues, with which the controller then reads the counter.

const modeCheckInterval = 500 * time.Millisecond

func needsOrderedValues(table *protocol.Table) bool {
	return table.AutoIdCache == 0 && table.HasAutoIncrement()
}

// isCounterInPartition is also true until the controller has taken a counter back. The caller holds mu.
func (s *clusterState) isCounterInPartition(table *protocol.Table) bool {
	return table.HasOrderedValues || s.autoIncrements[table.Id].GetIsInPartition()
}

// isCounterLost reports whether a forced forget has given up the partition with the counter of table. The caller holds mu.
func (s *clusterState) isCounterLost(table *protocol.Table) bool {
	first := s.directory.findOwner(hashvector.AppendGroupPrefix(nil, table.GroupId))
	return s.isCounterInPartition(table) && first != nil && s.stores.isPartitionLost(first.route.Partition)
}

// raiseCounter applies the option AUTO_INCREMENT = minimum to table, the update's next version of a table.
func (u *update) raiseCounter(table *protocol.Table, minimum uint64) {
	s := u.state
	if !s.isCounterInPartition(table) && !needsOrderedValues(table) {
		u.reserveAutoIncrement(table.Id, minimum, 0)
		return
	}
	table.AutoIncrementFloor = max(table.AutoIncrementFloor, minimum)
	if table.AutoIdCache != 0 && s.isCounterLost(table) { // Only the operator can name a value above the used ones.
		table.HasOrderedValues = false
		u.putAutoIncrement(&protocol.AutoIncrementRecord{TableId: table.Id, NextValue: table.AutoIncrementFloor, BlocksStart: table.AutoIncrementFloor})
	}
}

// selectAutoIncrementMode moves the counter if table, the update's next version of a table, needs that.
func (u *update) selectAutoIncrementMode(table *protocol.Table) {
	if needsOrderedValues(table) == table.HasOrderedValues {
		return
	}
	previous := u.state.autoIncrements[table.Id]
	if table.HasOrderedValues = !table.HasOrderedValues; table.HasOrderedValues {
		table.AutoIncrementFloor = max(table.AutoIncrementFloor, previous.GetNextValue())
		definition := u.editCatalog()
		definition.TableIdsWithOldBlocks = append(definition.TableIdsWithOldBlocks, table.Id)
	} else {
		u.putAutoIncrement(&protocol.AutoIncrementRecord{TableId: table.Id, IsInPartition: true})
	}
}

// readPartitionCounter returns the next value of a table's counter in its partition, and the version
// that it was read with. The table is nil if the controller has the counter.
func (s *clusterState) readPartitionCounter(ctx context.Context, tableID uint32) (*protocol.Table, uint64, error) {
	for {
		s.mu.Lock()
		table, err := s.findTable(tableID)
		isInPartition, isLost := err == nil && s.isCounterInPartition(table), err == nil && s.isCounterLost(table)
		s.mu.Unlock()
		if !isInPartition {
			return nil, 0, err
		} else if isLost {
			return nil, 0, sqlerror.New(sqlerror.Unknown, "the partition with the AUTO_INCREMENT counter of %s is lost; in one ALTER TABLE, "+
				"set another AUTO_ID_CACHE above 1, and AUTO_INCREMENT above every used value", table.FormatName())
		}
		next, err := s.rows.AdvanceSequence(ctx, table, 0, 0, 0)
		if !errors.Is(err, kvclient.ErrStaleSchema) {
			return table, next, err
		}
		// A job has fenced the table and is about to change the catalog, or this leader is deposed.
		if wait.Sleep(ctx, busyRetryInterval) != nil || s.confirmLeadership(ctx) != nil {
			return nil, 0, errNotLeader
		}
	}
}

// takeCounterBack records next, which readPartitionCounter has returned with table.
func (s *clusterState) takeCounterBack(ctx context.Context, table *protocol.Table, next uint64) error {
	return s.commitUpdate(ctx, func(u *update) error {
		current, err := s.findTable(table.Id)
		if current.GetVersion() == table.Version && s.autoIncrements[table.Id].GetIsInPartition() {
			u.putAutoIncrement(&protocol.AutoIncrementRecord{TableId: table.Id, NextValue: next, BlocksStart: next})
		}
		return err
	})
}

// newMovedCounterError has the code that makes a router refresh its catalog.
func newMovedCounterError(table *protocol.Table) error {
	return sqlerror.New(sqlerror.UnknownTable, "the controller does not have the AUTO_INCREMENT counter of %s", table.FormatName())
}

// superviseAutoIncrementModes moves the counters of the tables from before cluster version 4, one at a time.
func (r *jobRunner) superviseAutoIncrementModes() {
	s := r.state
	for wait.Sleep(s.ctx, modeCheckInterval) == nil {
		s.mu.Lock()
		definition := s.catalog.Catalog
		s.mu.Unlock()
		// The next round repeats whatever fails.
		for _, table := range definition.Tables {
			if !table.HasOrderedValues && needsOrderedValues(table) {
				_, _ = r.submitJob(s.ctx, rand.Uint64(), func(u *update, record *protocol.JobRecord) error { return u.orderValues(record, table.Id) })
			}
		}
		if len(definition.TableIdsWithOldBlocks) > 0 {
			_ = s.commitUpdate(s.ctx, (*update).forgetOldBlocks)
		}
	}
}

func (u *update) orderValues(record *protocol.JobRecord, tableID uint32) error {
	current, err := u.state.findIdleTable(tableID)
	if err != nil {
		return err
	}
	for _, other := range u.state.jobs.running {
		if !other.record.Done && isReservedBy(other.record, current) {
			return errBusy
		}
	}
	record.GroupId, record.TableId = current.GroupId, tableID
	record.Description = "order the AUTO_INCREMENT values of " + current.FormatName()
	u.selectAutoIncrementMode(u.editTable(tableID))
	return nil
}

// forgetOldBlocks edits the catalog if a job has pushed the first version with HasOrderedValues to all partitions.
func (u *update) forgetOldBlocks() error {
	isPushed := func(tableID uint32) bool {
		_, err := u.state.findIdleTable(tableID)
		return !errors.Is(err, errBusy)
	}
	if slices.ContainsFunc(u.state.catalog.Catalog.TableIdsWithOldBlocks, isPushed) {
		definition := u.editCatalog()
		definition.TableIdsWithOldBlocks = slices.DeleteFunc(definition.TableIdsWithOldBlocks, isPushed)
	}
	return nil
}
