package controller

import (
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// isRecovering reports whether the store's replica of a partition cannot vote yet.
func (s *storeState) isRecovering(partitionID uint64) bool {
	_, isFound := slices.BinarySearch(s.recoveringIDs, partitionID)
	return isFound
}

// isLagging reports whether the store's replica needs a snapshot or is behind its leader's log.
func (e *directoryEntry) isLagging(state *storeState, now time.Time) bool {
	return state.inventory.lacksReplica(e.route.Partition.PartitionId, now) || slices.Contains(e.laggingStoreIDs, state.record.StoreId)
}

// appendReliableStores appends the stores of the voters that work, have disk space, are caught up and can be reached by the leader.
func (t *storeTable) appendReliableStores(stores []*storeState, entry *directoryEntry, now time.Time) []*storeState {
	var unreachableIDs []uint64
	if leader := t.byID[entry.route.LeaderStoreId]; leader != nil {
		unreachableIDs = leader.statistics.GetUnreachableStoreIds()
	}
	for _, replica := range entry.route.Partition.Replicas {
		state := t.byID[replica.StoreId]
		isRunning := state != nil && !isLost(state.record) && now.Sub(state.heartbeatTime) < storeDownTimeout
		if isRunning && replica.Role != protocol.ReplicaRole_ROLE_LEARNER && !state.isRecovering(entry.route.Partition.PartitionId) &&
			!state.statistics.GetStopping() && !state.statistics.GetDiskFull() &&
			!entry.isLagging(state, now) && !slices.Contains(unreachableIDs, replica.StoreId) {
			stores = append(stores, state)
		}
	}
	return stores
}

// hasQuorumWithout reports whether the stores that isRemoved leaves are a quorum of partition.
func hasQuorumWithout(partition *protocol.Descriptor, stores []*storeState, isRemoved func(*protocol.StoreRecord) bool) bool {
	isRemaining := func(storeID uint64) bool {
		return slices.ContainsFunc(stores, func(state *storeState) bool { return state.record.StoreId == storeID && !isRemoved(state.record) })
	}
	return partition.HasQuorumWithProxies(isRemaining, func(uint64) bool { return false })
}

// canElectWithout reports whether one of the stores that isStopped leaves reaches a quorum of them.
func canElectWithout(partition *protocol.Descriptor, stores []*storeState, isStopped func(storeID uint64) bool) bool {
	return slices.ContainsFunc(stores, func(candidate *storeState) bool {
		return !isStopped(candidate.record.StoreId) && hasQuorumWithout(partition, stores, func(record *protocol.StoreRecord) bool {
			return isStopped(record.StoreId) || slices.Contains(candidate.statistics.GetUnreachableStoreIds(), record.StoreId)
		})
	})
}

// addRisks counts an available partition for each store and zone whose loss it would not survive.
func (t *storeTable) addRisks(status *protocol.ClusterStatus, stores map[uint64]*protocol.StoreStatus, entry *directoryEntry, now time.Time) {
	partition, reliable := entry.route.Partition, t.appendReliableStores(make([]*storeState, 0, 8), entry, now)
	var storeRisk, zoneRisk uint32
	countedZones := make([]string, 0, 8)
	for _, state := range reliable {
		record := state.record
		if store := stores[record.StoreId]; store != nil &&
			!hasQuorumWithout(partition, reliable, func(other *protocol.StoreRecord) bool { return other == record }) {
			store.CriticalCount++
			storeRisk = 1
		}
		if len(status.Zones) < 2 || slices.Contains(countedZones, record.Zone) ||
			hasQuorumWithout(partition, reliable, func(other *protocol.StoreRecord) bool { return other.Zone == record.Zone }) {
			continue
		}
		countedZones, zoneRisk = append(countedZones, record.Zone), 1
		if index := slices.IndexFunc(status.Zones, func(zone *protocol.ZoneStatus) bool { return zone.Name == record.Zone }); index >= 0 {
			status.Zones[index].CriticalCount++
		}
	}
	status.StoreRiskCount += storeRisk
	status.ZoneRiskCount += zoneRisk
}

// addBlockingStores counts a partition without a majority for each voter whose return or forget it awaits.
func (t *storeTable) addBlockingStores(stores map[uint64]*protocol.StoreStatus, partition *protocol.Descriptor) {
	for _, replica := range partition.Replicas {
		store := stores[replica.StoreId]
		if store == nil || isStoreRunning(store) || t.isForgotten(replica.StoreId) || replica.Role == protocol.ReplicaRole_ROLE_LEARNER {
			continue
		}
		if store.BlockedCount++; partition.HasQuorumWithProxies(t.isRunning, func(uint64) bool { return false }) {
			store.WaivableCount++
		}
	}
}

// listStoppedStoreIDs resolves the stores and zones of request. The caller holds mu.
func (s *clusterState) listStoppedStoreIDs(request *protocol.GetStatusRequest) (storeIDs []uint64, err error) {
	for _, name := range request.GetStoppedStores() {
		state, err := s.stores.findStore(name)
		if err != nil {
			return nil, err
		}
		storeIDs = append(storeIDs, state.record.StoreId)
	}
	for _, name := range request.GetStoppedZones() {
		stores := s.mapZones()[name]
		if len(stores) == 0 {
			return nil, sqlerror.New(sqlerror.WrongArguments, "unknown zone %q: expected a zone from \"hotsplit status\"", name)
		}
		for _, state := range stores {
			storeIDs = append(storeIDs, state.record.StoreId)
		}
	}
	slices.Sort(storeIDs)
	return slices.Compact(storeIDs), nil
}

// checkStop returns nil if request names no store. The caller holds mu.
func (s *clusterState) checkStop(request *protocol.GetStatusRequest) (*protocol.StopCheck, error) {
	storeIDs, err := s.listStoppedStoreIDs(request)
	if len(storeIDs) == 0 {
		return nil, err
	}
	isStopped := func(storeID uint64) bool {
		_, isFound := slices.BinarySearch(storeIDs, storeID)
		return isFound
	}
	check, now, operators := &protocol.StopCheck{StoreIds: storeIDs}, time.Now(), s.mapBusyPartitions()
	var reliable []*storeState
	for partitionID, entry := range s.directory.byID {
		partition := entry.route.Partition
		reliable = s.stores.appendReliableStores(reliable[:0], entry, now)
		isBlocking := slices.ContainsFunc(partition.Replicas, func(replica *protocol.Replica) bool { return isStopped(replica.StoreId) }) &&
			!canElectWithout(partition, reliable, isStopped)
		if running := operators[partitionID]; running != nil && !isBlocking { // The move may end before the stores stop.
			voters := running.record.Voters
			remaining := slices.DeleteFunc(subtractIDs(voters, storeIDs), func(storeID uint64) bool { return !s.stores.isRunning(storeID) })
			isBlocking = slices.ContainsFunc(voters, isStopped) && 2*len(remaining) <= len(voters)
		}
		if isBlocking {
			blocking := &protocol.UnavailablePartition{PartitionId: partitionID, VoterStoreIds: partition.ListVoterStoreIDs()}
			for _, state := range reliable {
				blocking.WorkingStoreIds = append(blocking.WorkingStoreIds, state.record.StoreId)
			}
			check.BlockingPartitions = append(check.BlockingPartitions, blocking)
		}
	}
	check.BlockingCount, check.BlockingPartitions = uint32(len(check.BlockingPartitions)), selectListedPartitions(check.BlockingPartitions)
	return check, nil
}
