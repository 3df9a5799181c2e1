package store

import (
	"fmt"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
)

// A log-only replica follows its partition's descriptor through splits, merges and membership
// changes, and reserves its span like any other. It has no rows, and serves no request.

// isAppliedWithoutRows reports whether a log-only replica must execute command, which may be nil.
func isAppliedWithoutRows(command *protocol.ControlCommand) bool {
	switch command.GetCommand().(type) {
	case *protocol.ControlCommand_Split, *protocol.ControlCommand_Membership, *protocol.ControlCommand_BeginMerge,
		*protocol.ControlCommand_CommitMerge, *protocol.ControlCommand_AbortMerge, *protocol.ControlCommand_ClearMerge,
		*protocol.ControlCommand_Freeze, *protocol.ControlCommand_Unfreeze:
		return true
	default:
		return false
	}
}

// skipEntries advances a log-only replica over the first entries that do not concern it, and returns their count.
func (r *replica) skipEntries(entries []multiraft.Entry) (count int) {
	run := r.store.writeRuns.Get().(*writeRun)
	defer r.store.writeRuns.Put(run)
	return r.applyUnlessStopped(&entries[0], func() (int, error) {
		for ; count < len(entries) && !isAppliedWithoutRows(entries[count].Control); count++ {
			if err := entries[count].CheckKnown(); err != nil {
				return 0, err
			}
		}
		return count, r.commitEntries(run.applier, func() (*multiraft.Entry, error) { return &entries[count-1], nil })
	})
}

// openDescriptorSnapshot returns the snapshot for a log-only replica, which is a header without a session.
func (r *replica) openDescriptorSnapshot() (*protocol.SnapshotResponse, error) {
	r.applyMu.Lock()
	defer r.applyMu.Unlock()
	if r.stopped.Load() {
		return nil, fmt.Errorf("the replica of partition %d has stopped", r.id)
	}
	r.mu.RLock()
	defer r.mu.RUnlock()
	applied := &protocol.AppliedState{Index: r.appliedIndex.Load(), Term: r.appliedTerm}
	return &protocol.SnapshotResponse{State: r.state.Load(), Applied: applied}, nil
}

// validateLogVoters refuses the memberships for which package multiraft has no rules.
func validateLogVoters(members []*protocol.Replica) error {
	var dataCount, logCount int
	for _, member := range members {
		if _, isKnown := protocol.LogVoterMode_name[int32(member.LogVoterMode)]; !isKnown {
			return fmt.Errorf("the member on store %d has the unknown log voter mode %d", member.StoreId, member.LogVoterMode)
		}
		if member.IsNewVoter() && member.HasRows() {
			dataCount++
		} else if member.IsNewVoter() {
			logCount++
		}
	}
	if logCount > 0 && (logCount != protocol.LogVoterCount || dataCount != protocol.LogVoterDataCount) {
		return fmt.Errorf("the target has %d log-only voters beside %d with rows; expected none, or %d beside %d",
			logCount, dataCount, protocol.LogVoterCount, protocol.LogVoterDataCount)
	}
	return nil
}

// findInterimTarget returns target, or a membership that partition must reach first. A store has one replica
// of a partition, whose mode is fixed. So a voter leaves before its store joins in another mode.
func findInterimTarget(partition *protocol.Descriptor, target *protocol.Reconfigure) *protocol.Reconfigure {
	isBlocked := func(expected *protocol.Replica) bool {
		member := partition.FindReplicaOnStore(expected.StoreId)
		return member != nil && member.LogVoterMode != expected.LogVoterMode && member.Role != protocol.ReplicaRole_ROLE_LEARNER
	}
	if !slices.ContainsFunc(target.Replicas, isBlocked) || partition.IsJoint() {
		return target
	}
	dataTargets := (&protocol.Descriptor{Replicas: target.Replicas}).ListDataReplicas()
	if !slices.ContainsFunc(dataTargets, isBlocked) {
		return &protocol.Reconfigure{Replicas: dataTargets, LeaderStoreId: target.LeaderStoreId, Urgent: target.Urgent}
	}
	interim := &protocol.Reconfigure{Replicas: slices.Clone(partition.ListDataReplicas()), Urgent: target.Urgent}
	// The copy can take minutes, so the new log-only voters join before it if they can.
	logTargets := slices.DeleteFunc(slices.Clone(target.Replicas), (*protocol.Replica).HasRows)
	isTaken := func(expected *protocol.Replica) bool {
		member := partition.FindReplicaOnStore(expected.StoreId)
		return member != nil && member.LogVoterMode != expected.LogVoterMode
	}
	if !slices.ContainsFunc(logTargets, isTaken) {
		interim.Replicas = append(interim.Replicas, logTargets...)
	}
	return interim
}
