package controller

import (
	"context"
	"fmt"
	"math"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// allocateAutoIncrement is not deduplicated: a repeated request leaves a gap.
func (s *clusterState) allocateAutoIncrement(ctx context.Context, request *protocol.AllocateAutoIncrementRequest) (*protocol.AllocateAutoIncrementResponse, error) {
	response := &protocol.AllocateAutoIncrementResponse{}
	return response, s.commitUpdate(ctx, func(u *update) error {
		if _, err := s.findTable(request.TableId); err != nil {
			return err
		}
		previous := s.autoIncrements[request.TableId]
		first := max(1, previous.GetNextValue(), request.Minimum)
		if request.Count > math.MaxUint64-first {
			return sqlerror.New(sqlerror.AutoIncrementExhausted, "Failed to read auto-increment value from storage engine")
		}
		blocksStart, blocksEnd := previous.GetBlocksStart(), previous.GetNextValue()-previous.GetSkippedCount()
		// Until the job that raised the floor ends, some partitions accept the old version.
		if table, err := s.findIdleTable(request.TableId); err == nil {
			blocksStart = max(blocksStart, table.AutoIncrementFloor)
		}
		if blocksStart >= blocksEnd {
			blocksStart, blocksEnd = first, first
		}
		response.First, response.BlocksStart, response.SkippedCount = first, blocksStart, first-blocksEnd
		record := &protocol.AutoIncrementRecord{TableId: request.TableId, NextValue: first + request.Count, BlocksStart: blocksStart}
		if request.Count == 0 {
			record.SkippedCount = response.SkippedCount
		}
		u.putAutoIncrement(record)
		return nil
	})
}

// revokeBlocks ends all blocks of a table with a new version. A router that has
// the version discards its block, and the stores refuse one that does not.
func (u *update) revokeBlocks(record *protocol.JobRecord, request *protocol.RevokeBlocks) error {
	current, err := u.state.findIdleTable(request.TableId)
	if err != nil {
		return err
	}
	record.Description = fmt.Sprintf("revoke the AUTO_INCREMENT blocks of %s up to %d", current.FormatName(), request.Value)
	if request.Value < current.AutoIncrementFloor {
		record.Done = true
		return nil
	}
	return u.alterTable(record, request.TableId, func(table *protocol.Table) error {
		table.AutoIncrementFloor = u.state.autoIncrements[table.Id].GetNextValue()
		if request.Value >= table.AutoIncrementFloor {
			return sqlerror.New(sqlerror.WrongArguments, "%s: expected a value below the next one, %d", record.Description, table.AutoIncrementFloor)
		}
		return nil
	})
}

func (u *update) putAutoIncrement(record *protocol.AutoIncrementRecord) {
	u.putRecord(newIDKey(autoIncrementTag, uint64(record.TableId)), record)
	u.afterCommit(func() { u.state.autoIncrements[record.TableId] = record })
}
