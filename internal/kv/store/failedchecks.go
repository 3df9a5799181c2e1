package store

import (
	"math"
	"sync/atomic"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
)

// checkTracker lets a follower skip the reads that only check a request, in the entries whose checks
// all passed on the leader: the lookups for duplicate keys, and the scans of validated ranges.
type checkTracker struct {
	// Invariant: no such check failed in an applied entry above failedIndex. Otherwise a
	// follower would apply a request that the leader refused.
	failedIndex atomic.Uint64
	isWarmingUp bool // Owned by the applier; see canSkipChecks.
}

// start sets the state of a replica that does not know what its applied entries found.
func (t *checkTracker) start(appliedIndex uint64) { t.failedIndex.Store(appliedIndex) }

func (t *checkTracker) recordFailure(index uint64) { t.failedIndex.Store(index) }

// canSkipChecks reports whether r need not make the checks of entry. A new member makes them
// from the time that it has caught up until it is a full voter. That loads the filters which
// a leader reads, and it stays caught up only if it is fast enough to lead.
func (r *replica) canSkipChecks(entry *multiraft.Entry) bool {
	t, role := &r.checks, r.getPartition().FindReplica(r.replicaID).GetRole()
	isJoining := role == protocol.ReplicaRole_ROLE_LEARNER || role == protocol.ReplicaRole_ROLE_INCOMING
	t.isWarmingUp = isJoining && (t.isWarmingUp || entry.Index >= entry.Hint.AppliedIndex)
	return !t.isWarmingUp && entry.Hint.Value < entry.Index && entry.Index <= entry.Hint.AppliedIndex
}

// GetHint implements multiraft.StateMachine.
func (r *replica) GetHint() uint64 {
	if r.isLogOnly {
		return math.MaxUint64 // It has made no check.
	}
	return r.checks.failedIndex.Load()
}
