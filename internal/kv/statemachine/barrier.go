package statemachine

import "github.com/hotsplit/hotsplit/internal/base/protocol"

// No backup sends a BarrierStep any more. A log of cluster version 1 can still hold one, and it
// decides whether the following writes are applied, so its effect must stay the same.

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
		expiresAt := now + min(step.HoldNanoseconds, int64(protocol.MaxBackupPause))
		a.putBarrier(state, &protocol.BarrierState{BackupId: step.BackupId, Phase: protocol.BarrierState_HELD, HeldAt: now, ExpiresAt: expiresAt})
	case step.HoldNanoseconds == 0 && step.BackupId == state.GetHeldBackupID() && step.BackupId != 0:
		a.putBarrier(state, &protocol.BarrierState{BackupId: step.BackupId, Phase: protocol.BarrierState_RELEASED})
	}
	result := &protocol.BarrierResult{State: state.barrier, Partition: a.current.partition}
	if held := state.DescribeTransactions(); held != nil && state.GetHeldBackupID() != 0 {
		result.PreparedIds, result.CommittedIds, result.PrimaryGroupIds = held.PreparedIds, held.CommittedIds, held.PrimaryGroupIds
	}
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
