package controller

import (
	"context"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

// listEarlierBootIDs returns, by store id, the processes that precede every request to create a replica of
// routes. It returns nil if one may have been sent. A later process must recover, which needs all other voters.
// So beside an absent voter, it first waits for new heartbeats of a majority, of which one may be restarting.
//
// Invariant: every such request follows a call that has returned no error.
func (s *clusterState) listEarlierBootIDs(ctx context.Context, groupID uint32, routes []*protocol.Route) (map[uint64]uint64, error) {
	for start := time.Now(); ; {
		if bootIDs, isDone := s.tryListEarlierBootIDs(groupID, routes, start); isDone {
			return bootIDs, nil
		}
		if err := wait.Sleep(ctx, retryInterval); err != nil {
			return nil, err
		}
	}
}

func (s *clusterState) tryListEarlierBootIDs(groupID uint32, routes []*protocol.Route, start time.Time) (bootIDs map[uint64]uint64, isDone bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unsentGroups[groupID] && s.getClusterVersion() >= clusterversion.V5 {
		if slices.ContainsFunc(routes, func(route *protocol.Route) bool { return s.stores.isAwaitingMajority(route.Partition, start) }) {
			return nil, false
		}
		bootIDs = map[uint64]uint64{}
		for storeID, state := range s.stores.byID {
			bootIDs[storeID] = state.bootID
		}
	}
	delete(s.unsentGroups, groupID)
	return bootIDs, true
}

// isAwaitingMajority reports whether partition has an absent member, and no majority that was heard after start.
func (t *storeTable) isAwaitingMajority(partition *protocol.Descriptor, start time.Time) bool {
	isUp := func(storeID uint64) bool { return t.getLiveness(t.byID[storeID]) == protocol.StoreState_STORE_UP }
	isHeard := func(storeID uint64) bool { return isUp(storeID) && t.byID[storeID].heartbeatTime.After(start) }
	heardCount, hasAbsentMember := 0, false
	for _, replica := range partition.Replicas {
		if hasAbsentMember = hasAbsentMember || !isUp(replica.StoreId); isHeard(replica.StoreId) {
			heardCount++
		}
	}
	// The survivor of two voters answers for a forgotten one.
	return hasAbsentMember && 2*heardCount <= len(partition.Replicas) && !partition.HasQuorumWithProxies(isHeard, t.isForgotten) &&
		!t.isPartitionLost(partition)
}
