package kvclient

import (
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/partitionmap"
)

// After AttemptTimeout, two waits of maxLeaderWait end at busyStoreTimeout. See journal/election-waits.md.
const maxLeaderWait = (busyStoreTimeout - AttemptTimeout) / 2

// newLeaderWait returns nil unless an attempt at store should wait there for an election.
func (e *exchange) newLeaderWait(store *partitionmap.Store, remaining time.Duration) *protocol.LeaderWait {
	leader, _ := e.entry.GetLeader()
	isPendingThere := slices.Contains(e.pending[:e.pendingCount], leader)
	if store == leader && !e.wasRedirected || e.isLargeWrite || e.quorumRound == probeRound || e.client.GetClusterVersion() < clusterversion.V5 {
		return nil
	}
	// A write that is still waiting at the deadline would end in error 1180.
	wait := &protocol.LeaderWait{TimeoutMs: uint32(min(maxLeaderWait, remaining/2).Milliseconds())}
	if store != leader && (isPendingThere || leader.IsSilent()) {
		// The copy of an answered lock request would take the lock again, if its store became the leader.
		wait.SilentStoreId, wait.IsPendingThere = leader.ID, isPendingThere && e.method != protocol.MethodLock
	}
	return wait
}

// expectsFollowerRefusals reports whether attempts are pending, and each may still be waiting for a leader.
func (e *exchange) expectsFollowerRefusals() bool {
	for index, wait := range e.leaderWaits[:e.pendingCount] {
		if wait == 0 || time.Since(e.sendTimes[index]) >= wait+AttemptTimeout {
			return false
		}
	}
	return e.pendingCount > 0
}

// setLeaderWait reports whether the request has such a field.
func (e *exchange) setLeaderWait(wait *protocol.LeaderWait) bool {
	switch request := e.request.(type) {
	case *protocol.WriteRequest:
		request.LeaderWait = wait
	case *protocol.ReadRequest:
		request.LeaderWait = wait
	case *protocol.LockRequest:
		request.LeaderWait = wait
	default:
		return false
	}
	return true
}

// findSuccessor returns the eligible store that campaigns first when leader fails, or nil. So a router that
// has not heard of an election usually finds the winner at once. A slow store wins only if it has the longest log.
func findSuccessor(entry *partitionmap.Entry, leader *partitionmap.Store, isEligible func(*partitionmap.Store) bool) *partitionmap.Store {
	followers := make([]*partitionmap.Store, 0, maxPendingAttempts)
	for _, store := range entry.Stores {
		if store != leader && !store.IsSilent() {
			followers = append(followers, store)
		}
	}
	followers = partitionmap.DeleteSlowStores(followers)
	for rank := range followers {
		for index, store := range followers {
			if protocol.GetElectionRank(entry.PartitionID, index, len(followers)) == rank && isEligible(store) {
				return store
			}
		}
	}
	return nil
}
