package statemachine

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hotsplit/hotsplit/internal/hashvector"
	"github.com/hotsplit/hotsplit/internal/protocol"
	"github.com/hotsplit/hotsplit/internal/rowcodec"
)

// MaxBarrierDuration limits how long a backup can hold a partition's writes.
const MaxBarrierDuration = 10 * time.Second

// Invariant: a barrier becomes RELEASED only if no other write was applied to
// any of the partition's keys since it became HELD.
//
// A backup releases only after all partitions are held, so there is an instant
// at which all were, and the pinned rows are the cluster's state at that
// instant. Clocks decide only whether a barrier breaks, which the backup learns.

// putBarrier retains barrier, which must not change afterwards. Nil does nothing.
func (a *Applier) putBarrier(state *State, barrier *protocol.BarrierState) {
	if barrier != nil {
		state.barrier = barrier
		a.metadata.set(state, kindBarrier, nil, encodeMessage(barrier))
	}
}

// isHeld reports whether a write at timestamp must wait, and breaks an expired barrier.
func (a *Applier) isHeld(state *State, timestamp int64) bool {
	barrier := state.barrier
	if barrier.Phase != protocol.BarrierState_HELD {
		return false
	}
	if barrier.HeldAt <= timestamp && timestamp < barrier.ExpiresAt {
		return true
	}
	a.putBarrier(state, &protocol.BarrierState{BackupId: barrier.BackupId})
	return false
}

func (a *Applier) evaluateBarrier(step *protocol.BarrierStep) *protocol.BarrierResult {
	state, now := a.current.state, a.current.timestamp
	switch current := state.barrier; {
	case step.HoldNanoseconds > 0 && step.BackupId > current.GetBackupId():
		expiresAt := now + min(step.HoldNanoseconds, int64(MaxBarrierDuration))
		a.putBarrier(state, &protocol.BarrierState{BackupId: step.BackupId, Phase: protocol.BarrierState_HELD, HeldAt: now, ExpiresAt: expiresAt})
	case step.HoldNanoseconds == 0 && step.BackupId == state.GetHeldBackupID() && step.BackupId != 0:
		a.putBarrier(state, &protocol.BarrierState{BackupId: step.BackupId, Phase: protocol.BarrierState_RELEASED})
	}
	result := &protocol.BarrierResult{State: state.barrier, Partition: a.current.partition}
	if state.GetHeldBackupID() == 0 {
		return result
	}
	for _, fragment := range state.prepared {
		if len(fragment.Writes) > 0 {
			result.PreparedIds = append(result.PreparedIds, fragment.Transaction.Id)
			result.PrimaryGroupIds = append(result.PrimaryGroupIds, hashvector.GetGroupID(fragment.Transaction.PrimaryKey))
		}
	}
	for _, record := range state.records {
		if record.Committed {
			result.CommittedIds = append(result.CommittedIds, record.Transaction.Id)
		}
	}
	slices.SortFunc(result.CommittedIds, bytes.Compare)
	return result
}

// mergeBarriers returns the barrier of a merged partition, or nil if it has none.
func mergeBarriers(left, right *protocol.BarrierState) *protocol.BarrierState {
	switch {
	case left == nil && right == nil:
		return nil
	case left.GetBackupId() != right.GetBackupId() || left.Phase == protocol.BarrierState_BROKEN || right.Phase == protocol.BarrierState_BROKEN:
		return &protocol.BarrierState{BackupId: max(left.GetBackupId(), right.GetBackupId())}
	case right.Phase == protocol.BarrierState_RELEASED:
		return right // The releases have begun, so the left side was held long enough.
	}
	return left
}

// GetHeldBackupID returns the backup that holds the partition's writes, or zero.
func (s *State) GetHeldBackupID() uint64 {
	if s.barrier.GetPhase() != protocol.BarrierState_HELD {
		return 0
	}
	return s.barrier.BackupId
}

// ExportPlan is the part of a held partition's state that is not in its rows. It is immutable.
type ExportPlan struct {
	partition *protocol.Descriptor
	prepared  []*protocol.PreparedFragment
}

// PlanExport returns the plan that goes with a snapshot of the current rows.
func (s *State) PlanExport(partition *protocol.Descriptor) ExportPlan {
	return ExportPlan{partition: partition, prepared: slices.Clone(s.prepared)}
}

// ReadPage returns the next rows of the requested tables, as they are once the
// committed transactions are resolved.
func (p ExportPlan) ReadPage(snapshot pebble.Reader, request *protocol.ExportRequest) (*protocol.ExportResponse, error) {
	if !p.partition.ContainsKey(request.Start) || p.partition.Layout == nil ||
		bytes.Compare(request.Start, request.End) >= 0 || bytes.Compare(request.End, p.partition.End) > 0 {
		return nil, newInvalidRequest("span [%x, %x) is not inside partition %d", request.Start, request.End, p.partition.PartitionId)
	}
	iterator, err := snapshot.NewIter(&pebble.IterOptions{LowerBound: request.Start, UpperBound: request.End})
	if err != nil {
		return nil, err
	}
	writes := p.listCommittedWrites(request)
	response := &protocol.ExportResponse{ResumeKey: request.End}
	for valid, byteCount := iterator.First(), 0; (valid || len(writes) > 0) && err == nil; {
		var row protocol.PackedRow
		if len(writes) > 0 && (!valid || bytes.Compare(writes[0].Key, iterator.Key()) <= 0) {
			if row.Key = writes[0].Key; !writes[0].Deleted {
				row.Value = writes[0].Value
			}
			writes = writes[1:]
		} else {
			row.Key = iterator.Key()
			row.Value, err = getValue(iterator)
		}
		if byteCount >= 4*maxPageBytes {
			response.ResumeKey = bytes.Clone(row.Key)
			break
		}
		byteCount += len(row.Key) + len(row.Value)
		if id, _ := rowcodec.GetIndexID(p.partition.Layout, row.Key); row.Value != nil && slices.Contains(request.TableIds, id) {
			response.Rows = protocol.AppendPackedRow(response.Rows, row)
		}
		if valid && bytes.Equal(row.Key, iterator.Key()) {
			valid = iterator.NextPrefix()
		}
	}
	return response, errors.Join(err, iterator.Close())
}

// listCommittedWrites returns the writes inside the request's span, sorted by key.
func (p ExportPlan) listCommittedWrites(request *protocol.ExportRequest) (writes []*protocol.PreparedWrite) {
	for _, fragment := range p.prepared {
		if slices.ContainsFunc(request.CommittedIds, func(id []byte) bool { return bytes.Equal(id, fragment.Transaction.Id) }) {
			first, _ := slices.BinarySearchFunc(fragment.Writes, request.Start, compareWriteKey)
			last, _ := slices.BinarySearchFunc(fragment.Writes, request.End, compareWriteKey)
			writes = append(writes, fragment.Writes[first:last]...)
		}
	}
	slices.SortFunc(writes, func(left, right *protocol.PreparedWrite) int { return bytes.Compare(left.Key, right.Key) })
	return writes
}
