package controller

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

const (
	// maxPageSize bounds the time for which one listing holds the state's mu.
	maxPageSize = protocol.MaxRoutePageSize
	// leaderChangeTimeout is how long a partition waits for its next leader's
	// report before it counts as unavailable. It covers a leadership transfer.
	leaderChangeTimeout = time.Second
	// maxListedPartitionCount bounds ClusterStatus.UnavailablePartitions.
	maxListedPartitionCount = 20
)

func (s *clusterState) listPartitions(_ context.Context, request *protocol.ListPartitionsRequest) (*protocol.ListPartitionsResponse, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	response, limit, now := &protocol.ListPartitionsResponse{}, clampLimit(request.Limit, maxPageSize), time.Now()
	s.directory.visitSpan(request.Start, request.End, func(entry *directoryEntry) bool {
		partition := entry.route.Partition
		response.Partitions = append(response.Partitions, &protocol.PartitionStatus{
			Route: entry.route, SizeBytes: entry.sizeBytes, Load: entry.getLoad(now),
			Pinned: slices.ContainsFunc(s.pins, func(pin *protocol.KeySpan) bool {
				return bytes.Compare(pin.Start, partition.Start) <= 0 && bytes.Compare(partition.End, pin.End) <= 0
			}),
		})
		return len(response.Partitions) < limit
	})
	return response, nil
}

func (m *monitor) getStatus(ctx context.Context, request *protocol.GetStatusRequest) (*protocol.ClusterStatus, error) {
	if request.GetIsFresh() {
		if err := m.waitForHeartbeats(ctx); err != nil {
			return nil, err
		}
	}
	// The service outlasts its term by up to leadershipPollInterval.
	route, isLeader := m.state.getLeadership()
	if !isLeader {
		return nil, errNotLeader
	}
	slotCount := m.state.countBackgroundSlots()
	m.state.mu.Lock()
	status := m.newStatus(route)
	status.BackgroundSlotCount = uint32(slotCount)
	stores, now := m.state.stores.addStoreStatus(status), time.Now()
	var err error
	status.StopCheck, err = m.state.checkStop(request)
	m.state.mu.Unlock()
	m.state.scanDirectory(func(entry *directoryEntry) { m.state.stores.addPartitionStatus(status, stores, entry, now) })
	status.UnavailablePartitions = selectListedPartitions(status.UnavailablePartitions)
	return status, err
}

func selectListedPartitions(partitions []*protocol.UnavailablePartition) []*protocol.UnavailablePartition {
	slices.SortFunc(partitions, func(a, b *protocol.UnavailablePartition) int { return cmp.Compare(a.PartitionId, b.PartitionId) })
	return partitions[:min(len(partitions), maxListedPartitionCount)]
}

// newStatus returns a status without stores and partitions. route is the controller group's. The caller holds mu.
func (m *monitor) newStatus(route *protocol.Route) *protocol.ClusterStatus {
	status := &protocol.ClusterStatus{ClusterId: m.state.clusterID, RouterCount: uint32(m.state.watchers.getRouterCount()), Zones: m.state.listZones()}
	for _, member := range route.GetPartition().GetReplicas() {
		status.Controllers = append(status.Controllers, &protocol.ControllerStatus{
			ControllerId: member.StoreId, Address: member.Address, Leader: member.StoreId == route.LeaderStoreId, Voter: member.IsNewVoter(),
		})
	}
	status.Settings, status.CatalogVersion = m.state.cluster.Settings, m.state.catalog.GetVersion()
	status.Feed = m.state.getFeedStatus()
	status.ClusterVersion, status.UpgradeBlockers = uint32(m.state.getClusterVersion()), m.upgrader.listBlockers()
	status.IsCollectingReports, status.DownNodes = m.state.stores.isCollectingReports(m.startTime), m.getOverview().GetDownNodes()
	for _, running := range m.state.listOperators() {
		record := running.record
		operatorStatus := &protocol.OperatorStatus{
			OperatorId: record.OperatorId, Kind: getKindName(record), GroupId: hashvector.GetGroupID(record.Partition.Start), PartitionId: record.Partition.PartitionId,
			Description: describeOperator(record, 0), Reason: record.Reason, StartUnixNanoseconds: record.StartUnixNanoseconds, Progress: running.progress,
		}
		operatorStatus.SourceStoreIds, operatorStatus.TargetStoreIds = getMembershipChange(record)
		status.Operators = append(status.Operators, operatorStatus)
	}
	for _, running := range m.state.listRunningJobs() {
		status.Jobs = append(status.Jobs, running.describe())
	}
	return status
}

// addStoreStatus adds the stores, and returns them by id. The caller holds mu.
func (t *storeTable) addStoreStatus(status *protocol.ClusterStatus) map[uint64]*protocol.StoreStatus {
	now := time.Now()
	stores := make(map[uint64]*protocol.StoreStatus, len(t.byID))
	for _, state := range t.listStores() {
		record := state.record
		storeStatus := &protocol.StoreStatus{
			StoreId: record.StoreId, Address: record.Address, Zone: record.Zone, Machine: record.Machine,
			State: t.getLiveness(state), Statistics: state.statistics, Fault: state.fault,
		}
		if !state.heartbeatTime.IsZero() {
			storeStatus.HeartbeatAgeNanoseconds = int64(now.Sub(state.heartbeatTime))
		}
		if record.Draining && storeStatus.State == protocol.StoreState_STORE_UP {
			storeStatus.State = protocol.StoreState_STORE_DRAINING
		}
		stores[record.StoreId] = storeStatus
		status.Stores = append(status.Stores, storeStatus)
	}
	return stores
}

func isStoreRunning(store *protocol.StoreStatus) bool {
	return store.State == protocol.StoreState_STORE_UP || store.State == protocol.StoreState_STORE_DRAINING
}

// getCurrentLoad is getLoad without the last report of a store that is down.
func (e *directoryEntry) getCurrentLoad(
	stores map[uint64]*protocol.StoreStatus, now time.Time,
) *protocol.PartitionLoad {
	if leader := stores[e.route.LeaderStoreId]; leader == nil || !isStoreRunning(leader) {
		return nil
	}
	return e.getLoad(now)
}

// addPartitionStatus counts one partition in status and in its stores. The caller holds mu.
func (t *storeTable) addPartitionStatus(status *protocol.ClusterStatus, stores map[uint64]*protocol.StoreStatus, entry *directoryEntry, now time.Time) {
	partition, load := entry.route.Partition, entry.getCurrentLoad(stores, now)
	status.PartitionCount++
	var laggingCount, logVoterCount int
	var working protocol.QuorumTally
	var leaderStoreID uint64
	workingStoreIDs := make([]uint64, 0, 8) // Stays on the stack.
	for _, replica := range partition.Replicas {
		storeStatus, state := stores[replica.StoreId], t.byID[replica.StoreId]
		if storeStatus == nil || state == nil {
			working.Add(replica, false)
			continue
		}
		isRunning := isStoreRunning(storeStatus)
		isWorking := isRunning && !state.isRecovering(partition.PartitionId)
		working.Add(replica, isWorking)
		if !isRunning && t.isRequired(partition, replica) {
			storeStatus.RequiredReplicaCount++
		}
		if storeStatus.ReplicaCount++; replica.IsLogOnly() {
			if isWorking && replica.Role == protocol.ReplicaRole_ROLE_VOTER && !entry.isLagging(state, now) {
				logVoterCount++
			}
			continue
		}
		if replica.IsNewVoter() && isWorking {
			workingStoreIDs = append(workingStoreIDs, replica.StoreId)
			if entry.isLagging(state, now) {
				laggingCount++
				storeStatus.LaggingCount++
			}
		}
		storeStatus.SizeBytes += entry.sizeBytes
		if isRunning {
			storeStatus.WritesPerSecond += load.GetWritesPerSecond()
		}
		if entry.isLedBy(state, now) {
			if isRunning {
				leaderStoreID = replica.StoreId
			}
			storeStatus.LeaderCount++
			storeStatus.ReadsPerSecond += load.GetReadsPerSecond()
		}
	}
	if len(workingStoreIDs)-laggingCount < int(status.Settings.ReplicationFactor) {
		status.UnderReplicatedCount++
	}
	if status.Settings.LogVoterMode != protocol.LogVoterMode_LOG_VOTER_NONE && logVoterCount < protocol.LogVoterCount {
		status.LogVoterShortageCount++
	}
	// The piece of a split has no leader hint until its first report.
	isNewPiece := entry.route.LeaderStoreId == 0 && partition.Generation > 1 && entry.isSizeEstimated && now.Sub(entry.hintTime) < leaderChangeTimeout
	hasMajority := working.HasQuorum()
	if (leaderStoreID == 0 && !isNewPiece || !hasMajority) && !t.isServedBySilentStores(entry, now) {
		status.UnavailableCount++
		if !hasMajority {
			t.addBlockingStores(stores, partition)
		}
		status.UnavailablePartitions = append(status.UnavailablePartitions, &protocol.UnavailablePartition{
			PartitionId: partition.PartitionId, LeaderStoreId: leaderStoreID, VoterStoreIds: partition.ListVoterStoreIDs(), WorkingStoreIds: append([]uint64(nil), workingStoreIDs...),
		})
	} else {
		t.addRisks(status, stores, entry, now)
	}
}

// isLedBy reports whether the leader hint names a store whose reports do not contradict it.
// A store that has lost the replica says so only by leaving it out of a full report.
func (e *directoryEntry) isLedBy(state *storeState, now time.Time) bool {
	return e.route.LeaderStoreId == state.record.StoreId && state.fullReportTime.Sub(e.hintTime) < leaderChangeTimeout &&
		(e.leaderLossTime.IsZero() || now.Sub(e.leaderLossTime) < leaderChangeTimeout)
}
