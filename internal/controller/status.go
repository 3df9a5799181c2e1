package controller

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/hashvector"
	"github.com/hotsplit/hotsplit/internal/protocol"
)

const (
	// maxPageSize bounds the time for which one listing holds the service's mu.
	maxPageSize = protocol.MaxRoutePageSize
	// leaderChangeTimeout is how long a partition waits for its next leader's
	// report before it counts as unavailable. It covers a leadership transfer.
	leaderChangeTimeout = time.Second
)

// ListRoutes implements kvclient.Directory.
func (s *service) ListRoutes(_ context.Context, start, end []byte, limit int) ([]*protocol.Route, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var routes []*protocol.Route
	s.directory.visitSpan(start, end, func(entry *directoryEntry) bool {
		routes = append(routes, entry.route)
		return len(routes) < limit
	})
	return routes, nil
}

// GetCatalog implements kvclient.Directory.
func (s *service) GetCatalog(ctx context.Context) (*protocol.Catalog, error) {
	response, err := s.getCatalog(ctx, &protocol.GetCatalogRequest{})
	return response.GetCatalog(), err
}

func (s *service) listPartitions(_ context.Context, request *protocol.ListPartitionsRequest) (*protocol.ListPartitionsResponse, error) {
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

func (s *service) getStatus(context.Context, *protocol.GetStatusRequest) (*protocol.ClusterStatus, error) {
	status := &protocol.ClusterStatus{ClusterId: s.clusterID, RouterCount: uint32(s.watchers.getRouterCount())}
	route, _ := s.controller.getLeadership()
	for _, member := range route.GetPartition().GetReplicas() {
		status.Controllers = append(status.Controllers, &protocol.ControllerStatus{
			ControllerId: member.StoreId, Address: member.Address, Leader: member.StoreId == route.LeaderStoreId, Voter: member.IsNewVoter(),
		})
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	status.Settings, status.CatalogVersion = s.cluster.Settings, s.catalog.GetVersion()
	s.addStoreStatus(status)
	for _, running := range s.listOperators() {
		record := running.record
		operatorStatus := &protocol.OperatorStatus{
			OperatorId: record.OperatorId, Kind: getKindName(record), GroupId: hashvector.GetGroupID(record.Partition.Start), PartitionId: record.Partition.PartitionId,
			Description: describeOperator(record, 0), Reason: record.Reason, StartUnixNanoseconds: record.StartUnixNanoseconds, Progress: running.progress,
		}
		operatorStatus.SourceStoreIds, operatorStatus.TargetStoreIds = getMembershipChange(record)
		status.Operators = append(status.Operators, operatorStatus)
	}
	for _, jobID := range slices.Sorted(maps.Keys(s.runningJobs)) {
		if record := s.runningJobs[jobID].record; record.Done {
			status.Jobs = append(status.Jobs, "purge after "+record.Description)
		} else {
			status.Jobs = append(status.Jobs, record.Description)
		}
	}
	return status, nil
}

// addStoreStatus adds the stores and the partition counts. The caller holds mu.
func (s *service) addStoreStatus(status *protocol.ClusterStatus) {
	now := time.Now()
	stores := make(map[uint64]*protocol.StoreStatus, len(s.stores))
	for _, state := range s.listStores() {
		record := state.record
		storeStatus := &protocol.StoreStatus{
			StoreId: record.StoreId, Address: record.Address, Zone: record.Zone, Machine: record.Machine,
			State: s.getLiveness(state), Statistics: state.statistics,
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

	status.PartitionCount = uint32(len(s.directory.byID))
	for _, entry := range s.directory.byID {
		load := entry.getLoad(now)
		var voterCount, workingVoterCount uint32
		hasLeader := false
		for _, replica := range entry.route.Partition.Replicas {
			storeStatus := stores[replica.StoreId]
			if replica.IsNewVoter() {
				voterCount++
			}
			if storeStatus == nil {
				continue
			}
			isRunning := storeStatus.State == protocol.StoreState_STORE_UP || storeStatus.State == protocol.StoreState_STORE_DRAINING
			_, isRecovering := slices.BinarySearch(s.stores[replica.StoreId].recoveringIDs, entry.route.Partition.PartitionId)
			if replica.IsNewVoter() && isRunning && !isRecovering {
				workingVoterCount++
			}
			storeStatus.ReplicaCount++
			storeStatus.SizeBytes += entry.sizeBytes
			storeStatus.WritesPerSecond += load.GetWritesPerSecond()
			if replica.StoreId == entry.route.LeaderStoreId && (entry.leaderLossTime.IsZero() || now.Sub(entry.leaderLossTime) < leaderChangeTimeout) {
				hasLeader = isRunning
				storeStatus.LeaderCount++
				storeStatus.ReadsPerSecond += load.GetReadsPerSecond()
			}
		}
		if workingVoterCount < status.Settings.ReplicationFactor {
			status.UnderReplicatedCount++
		}
		if !hasLeader || 2*workingVoterCount <= voterCount {
			status.UnavailableCount++
		}
	}
}
