package store

import (
	"sync/atomic"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
)

// duplicateTracker lets a follower skip the lookups with which inserts detect duplicate
// keys, in the entries that the leader has applied without finding one.
type duplicateTracker struct {
	// Invariant: no applied entry above duplicateIndex found a duplicate key. Otherwise a
	// follower would overwrite a row with an insert that the leader refused.
	duplicateIndex atomic.Uint64
	isWarmingUp    bool // Owned by the applier; see canSkipChecks.
}

// start sets the state of a replica that does not know what its applied entries found.
func (d *duplicateTracker) start(appliedIndex uint64) { d.duplicateIndex.Store(appliedIndex) }

func (d *duplicateTracker) recordDuplicate(index uint64) { d.duplicateIndex.Store(index) }

// canSkipChecks reports whether a replica with role need not look for duplicates in entry.
// A new member looks for them from the time that it has caught up until it is a full voter.
// That loads the filters which a leader reads, and it stays caught up only if it is fast
// enough to lead.
func (d *duplicateTracker) canSkipChecks(entry *multiraft.Entry, role protocol.ReplicaRole) bool {
	isJoining := role == protocol.ReplicaRole_ROLE_LEARNER || role == protocol.ReplicaRole_ROLE_INCOMING
	d.isWarmingUp = isJoining && (d.isWarmingUp || entry.Index >= entry.Hint.AppliedIndex)
	return !d.isWarmingUp && entry.Hint.Value < entry.Index && entry.Index <= entry.Hint.AppliedIndex
}

func (r *replica) canSkipDuplicateChecks(entry *multiraft.Entry) bool {
	return r.duplicates.canSkipChecks(entry, r.getPartition().FindReplica(r.replicaID).GetRole())
}

// GetHint implements multiraft.StateMachine.
func (r *replica) GetHint() uint64 { return r.duplicates.duplicateIndex.Load() }
