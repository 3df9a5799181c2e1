package controller

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

const (
	// staleReplicaCheckInterval spaces the full reports that are requested from a
	// store with more replicas than the directory gives it.
	staleReplicaCheckInterval = 2 * time.Second
	// loadLifetime is how long a load counts without being reported again.
	// Stores report a light load every two seconds.
	loadLifetime = 5 * time.Second
	// leaderWarmupDuration is how long a new leader may report no load before
	// its predecessor's is discarded.
	leaderWarmupDuration = 600 * time.Millisecond
)

// handleHeartbeat does work in proportion to the request's size and writes
// nothing, unless the store's labels or its claim to its address changed.
func (s *service) handleHeartbeat(ctx context.Context, request *protocol.StoreHeartbeatRequest) (*protocol.StoreHeartbeatResponse, error) {
	if err := s.checkClusterID(request.Identity); err != nil {
		return nil, err
	}
	if err := s.checkNodeVersion("this store", request.Identity.FormatVersion); err != nil {
		return nil, err
	}
	if err := s.updateStoreRecord(ctx, request); err != nil {
		return nil, err
	}
	response := &protocol.StoreHeartbeatResponse{ControllerAddresses: s.listControllerAddresses()}

	s.mu.Lock()
	defer s.mu.Unlock()
	state, err := s.authorizeStore(request.Identity)
	if err != nil {
		return nil, err
	}
	now := time.Now()
	state.isDead = false
	// After a controller failover the boot id is unknown, and the leaders' reports are current.
	isRestarted := state.bootID != 0 && state.bootID != request.BootId
	if isRestarted && request.Full && len(request.Partitions)+len(request.Followers) < s.directory.replicaCounts[state.record.StoreId] {
		state.inventory = newStartInventory(request, now)
	}
	if request.Full {
		state.fullReportTime = now
	} else if state.bootID != request.BootId {
		state.fullReportTime = time.Time{}
	}
	if reason := request.Statistics.GetSlowReason(); reason != "" && state.statistics.GetSlowReason() == "" {
		s.queueEventLocked(newStoreEvent(state.record, "gives up its leaderships: "+reason))
	} else if reason == "" && state.statistics.GetSlowReason() != "" {
		s.queueEventLocked(newStoreEvent(state.record, "accepts leaderships again"))
	}
	state.bootID, state.statistics, state.heartbeatTime = request.BootId, request.Statistics, now
	state.version = clusterversion.Decode(request.Identity.FormatVersion)
	state.recoveringIDs = slices.Sorted(slices.Values(request.RecoveringPartitionIds))

	for _, report := range request.Partitions {
		if s.acceptDescriptor(report.Route.GetPartition(), response) {
			s.mergeReport(report, now)
			if request.Full { // A removed leader whose peers have all left hears of it from nobody else.
				s.mergeFollower(state.record.StoreId, report.Route.Partition, response)
			}
		}
	}
	for _, partition := range request.Followers {
		if s.acceptDescriptor(partition, response) {
			s.mergeFollower(state.record.StoreId, partition, response)
			s.recordLeaderLoss(state.record.StoreId, partition.PartitionId, now)
		}
	}
	hasStaleReplicas := int(request.Statistics.GetReplicaCount()) != s.directory.replicaCounts[state.record.StoreId]
	response.FullReportRequired = state.fullReportTime.IsZero() || hasStaleReplicas && now.Sub(state.fullReportTime) > staleReplicaCheckInterval
	response.LargeValueBytes = GetSpreadValueBytes(s.cluster.Settings)
	response.ForgottenStoreIds, response.ClusterVersion = s.forgottenStoreIDs, uint32(s.getClusterVersion())
	return response, nil
}

// authorizeStore returns the state of a store that may still report. The caller holds mu.
func (s *service) authorizeStore(identity *protocol.StoreIdentity) (*storeState, error) {
	state := s.stores[identity.StoreId]
	switch {
	case state == nil && identity.StoreId >= s.cluster.NextStoreId:
		// Only a deposed leader can be unaware of a store.
		return nil, errNotLeader
	case state == nil || state.record.Forgotten:
		return nil, sqlerror.New(sqlerror.WrongArguments, "store %d was removed from the cluster; to add it again, start it with an empty data directory", identity.StoreId)
	case state.record.Address != identity.Address:
		return nil, sqlerror.New(sqlerror.WrongArguments, "store %d is registered at %s, not %s; a store keeps its address", identity.StoreId, state.record.Address, identity.Address)
	}
	return state, nil
}

// updateStoreRecord saves changed labels. It also revives a superseded store
// once its successor is silent: a process that was started on the wrong
// directory by mistake must not cost the cluster the right one.
func (s *service) updateStoreRecord(ctx context.Context, request *protocol.StoreHeartbeatRequest) error {
	isCurrent := func(record *protocol.StoreRecord) bool {
		return record.Zone == request.Zone && record.Machine == request.Machine && !record.Superseded
	}
	s.mu.Lock()
	state, err := s.authorizeStore(request.Identity)
	isUnchanged := err != nil || isCurrent(state.record)
	s.mu.Unlock()
	if isUnchanged {
		return err
	}
	return s.commitUpdate(ctx, func(u *update) error {
		state, err := s.authorizeStore(request.Identity)
		if err != nil || isCurrent(state.record) {
			return err
		}
		record := state.record.CloneVT()
		record.Zone, record.Machine, record.Superseded = request.Zone, request.Machine, false
		if !state.record.Superseded {
			u.putStore(record, "")
			return nil
		}
		for _, other := range s.stores {
			if other != state && other.record.Address == record.Address && other.isRunning() {
				return fmt.Errorf("store %d is lost: store %d is running at its address %s", record.StoreId, other.record.StoreId, record.Address)
			}
		}
		u.supersedeStoresAt(record)
		u.putStore(record, "returned with its original data directory")
		return nil
	})
}

// acceptDescriptor reports whether partition belongs in the directory, and adds
// its group to response if that was dropped. The caller holds mu.
func (s *service) acceptDescriptor(partition *protocol.Descriptor, response *protocol.StoreHeartbeatResponse) bool {
	if len(partition.GetStart()) < hashvector.GroupPrefixLength || bytes.Compare(partition.Start, partition.End) >= 0 {
		return false
	}
	groupID := hashvector.GetGroupID(partition.Start)
	if s.groups[groupID] != nil {
		return true
	}
	// Invariant: a group id is allocated and its record created in one update,
	// so an allocated id without a record was dropped. That holds on a deposed
	// leader too, which sees newer groups as unallocated.
	isDropped := groupID >= hashvector.FirstUserGroupID && groupID < s.cluster.NextGroupId
	if response != nil && isDropped && !slices.Contains(response.DroppedGroupIds, groupID) {
		response.DroppedGroupIds = append(response.DroppedGroupIds, groupID)
	}
	return false
}

func (s *service) mergeReport(report *protocol.PartitionReport, now time.Time) {
	entry := s.directory.mergeRoute(report.Route)
	if entry == nil || entry.route.LeaderTerm > report.Route.LeaderTerm {
		return
	}
	entry.sizeBytes, entry.isSizeEstimated, entry.leaderLossTime = report.SizeBytes, false, time.Time{}
	entry.hintTime, entry.laggingStoreIDs, entry.largeValues = now, report.LaggingStoreIds, report.LargeValues
	if report.Load == nil && now.Sub(entry.leaderChangeTime) < leaderWarmupDuration {
		return
	}
	if report.Load.GetGrowthPerSecond() > 0 {
		s.planRequests.notify()
	}
	entry.load, entry.loadTime = report.Load, now
}

// mergeFollower tells a store about the successor of a replica that it should
// no longer have.
func (s *service) mergeFollower(storeID uint64, partition *protocol.Descriptor, response *protocol.StoreHeartbeatResponse) {
	if s.directory.mergeRoute(&protocol.Route{Partition: partition}) != nil {
		return
	}
	owner := s.directory.findOwner(partition.Start)
	if owner == nil {
		return
	}
	current := owner.route.Partition
	member := current.FindReplicaOnStore(storeID)
	isMember := current.PartitionId == partition.PartitionId && member != nil && member.ReplicaId == partition.FindReplicaOnStore(storeID).GetReplicaId()
	if current.Generation > partition.Generation && !isMember {
		response.NewerDescriptors = append(response.NewerDescriptors, current)
	}
}

// recordLeaderLoss takes a store's report that it does not lead a partition.
func (s *service) recordLeaderLoss(storeID, partitionID uint64, now time.Time) {
	if entry := s.directory.byID[partitionID]; entry != nil && entry.route.LeaderStoreId == storeID && entry.leaderLossTime.IsZero() {
		entry.leaderLossTime = now
	}
}

// getLoad returns the entry's load, or nil if it is idle or no longer reported.
func (e *directoryEntry) getLoad(now time.Time) *protocol.PartitionLoad {
	if e.load != nil && now.Sub(e.loadTime) > loadLifetime {
		e.load = nil
	}
	return e.load
}
