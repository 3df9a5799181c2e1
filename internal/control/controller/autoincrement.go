package controller

import (
	"context"
	"fmt"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// minRevocationInterval lets an ALTER TABLE make progress between two versions of its table.
const minRevocationInterval = time.Second

// allocateAutoIncrement is not deduplicated: a repeated request leaves a gap.
func (s *clusterState) allocateAutoIncrement(ctx context.Context, request *protocol.AllocateAutoIncrementRequest) (*protocol.AllocateAutoIncrementResponse, error) {
	table, next, err := s.readPartitionCounter(ctx, request.TableId)
	if err == nil && table != nil && !table.HasOrderedValues {
		err = s.takeCounterBack(ctx, table, next)
	}
	if err != nil {
		return nil, err
	} else if table.GetHasOrderedValues() && request.Count == 0 && request.Minimum == 0 {
		return &protocol.AllocateAutoIncrementResponse{First: next}, nil
	}
	var response *protocol.AllocateAutoIncrementResponse
	err = s.commitUpdate(ctx, func(u *update) error {
		if table, err := s.findTable(request.TableId); err != nil {
			return err
		} else if s.isCounterInPartition(table) {
			return newMovedCounterError(table)
		}
		if request.Count > math.MaxUint64-max(1, s.autoIncrements[request.TableId].GetNextValue(), request.Minimum) {
			return sqlerror.New(sqlerror.AutoIncrementExhausted, "Failed to read auto-increment value from storage engine")
		}
		response = u.reserveAutoIncrement(request.TableId, request.Minimum, request.Count)
		return nil
	})
	return response, err
}

// reserveAutoIncrement raises a table's next value to minimum, and then takes count values, which must not overflow it.
func (u *update) reserveAutoIncrement(tableID uint32, minimum, count uint64) *protocol.AllocateAutoIncrementResponse {
	previous := u.state.autoIncrements[tableID]
	first := max(1, previous.GetNextValue(), minimum)
	blocksStart, blocksEnd := previous.GetBlocksStart(), previous.GetNextValue()-previous.GetSkippedCount()
	// Until the job that raised the floor ends, some partitions accept the old version.
	if table, err := u.state.findIdleTable(tableID); err == nil {
		blocksStart = max(blocksStart, table.AutoIncrementFloor)
	}
	if blocksStart >= blocksEnd {
		blocksStart, blocksEnd = first, first
	}
	record := &protocol.AutoIncrementRecord{TableId: tableID, NextValue: first + count, BlocksStart: blocksStart}
	if count == 0 {
		record.SkippedCount = first - blocksEnd
	}
	u.putAutoIncrement(record)
	return &protocol.AllocateAutoIncrementResponse{First: first, BlocksStart: blocksStart, SkippedCount: first - blocksEnd}
}

// revokeBlocks ends all blocks of a table with a new version. A router that has
// the version discards its block, and the stores refuse one that does not.
func (u *update) revokeBlocks(record *protocol.JobRecord, request *protocol.RevokeBlocks) error {
	current, alter, err := u.state.findRevocableTable(request.TableId)
	if err != nil {
		return err
	}
	record.Description = fmt.Sprintf("revoke the AUTO_INCREMENT blocks of %s up to %d", current.FormatName(), request.Value)
	if request.Value < current.AutoIncrementFloor || u.state.isCounterInPartition(current) {
		record.Done = true
		return nil
	}
	floor := u.state.autoIncrements[current.Id].GetNextValue()
	if request.Value >= floor {
		return sqlerror.New(sqlerror.WrongArguments, "%s: expected a value below the next one, %d", record.Description, floor)
	}
	if alter != nil {
		if time.Since(alter.revocationTime) < minRevocationInterval {
			return errBusy
		}
		alterRecord := proto.CloneOf(alter.record)
		alterRecord.PendingAlter.Table.AutoIncrementFloor = floor
		u.putJob(alterRecord)
		u.afterCommit(func() { alter.revocationTime = time.Now() })
	}
	record.GroupId, record.TableId = current.GroupId, current.Id
	u.editTable(current.Id).AutoIncrementFloor = floor
	return nil
}

// findRevocableTable is findIdleTable, but also returns a table, with its job, while an ALTER TABLE works on its rows.
// That can take hours, and its steps continue with a later version. The caller holds mu.
func (s *clusterState) findRevocableTable(tableID uint32) (table *protocol.Table, alter *job, err error) {
	for _, other := range s.jobs.running {
		if record := other.record; record.TableId != tableID || record.Done {
			continue
		} else if record.PendingAlter == nil || record.RenamedTables != nil {
			return nil, nil, errBusy
		}
		alter = other
	}
	if table, err = s.findTable(tableID); err != nil {
		return nil, nil, err
	}
	for _, entries := range listEntryTables(table) {
		if alter != nil && s.groups[entries.GroupId].GetCreating() { // Only one job creates a group's replicas.
			return nil, nil, errBusy
		}
	}
	return table, alter, nil
}

func (u *update) putAutoIncrement(record *protocol.AutoIncrementRecord) {
	u.putRecord(newIDKey(autoIncrementTag, uint64(record.TableId)), record)
	u.afterCommit(func() { u.state.autoIncrements[record.TableId] = record })
}
