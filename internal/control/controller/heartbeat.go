package controller

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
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
// nothing, unless the store's labels or its claim to its address changed, or its disk is old.
func (h *storeHandler) handleHeartbeat(ctx context.Context, request *protocol.StoreHeartbeatRequest) (*protocol.StoreHeartbeatResponse, error) {
	if err := h.state.checkClusterID(request.Identity); err != nil {
		return nil, err
	}
	if err := h.state.checkNodeVersion("this store", request.Identity.FormatVersion); err != nil {
		return nil, err
	}
	if err := h.updateStoreRecord(ctx, request); err != nil {
		return nil, err
	}
	if err := h.state.checkBootHistory(ctx, request); err != nil {
		return nil, err
	}
	response := &protocol.StoreHeartbeatResponse{ControllerAddresses: h.state.listControllerAddresses()}

	h.state.mu.Lock()
	defer h.state.mu.Unlock()
	state, err := h.state.stores.authorizeStore(request.Identity)
	if err != nil {
		return nil, err
	}
	now := time.Now()
	// After a controller failover the boot id is unknown, and the leaders' reports are current.
	isRestarted := state.bootID != 0 && state.bootID != request.BootId
	h.state.stores.recordHeartbeat(state, isRestarted)
	if isRestarted && request.Full && len(request.Partitions)+len(request.Followers) < h.state.directory.replicaCounts[state.record.StoreId] {
		state.inventory = newStartInventory(request, now)
	}
	if request.Full {
		state.fullReportTime = now
	} else if state.bootID != request.BootId {
		state.fullReportTime = time.Time{}
	}
	if reason := request.Statistics.GetSlowReason(); reason != "" && state.statistics.GetSlowReason() == "" {
		h.state.queueEventLocked(newStoreEvent(state.record, "gives up its leaderships: "+reason))
	} else if reason == "" && state.statistics.GetSlowReason() != "" {
		h.state.queueEventLocked(newStoreEvent(state.record, "accepts leaderships again"))
	}
	state.bootID, state.statistics, state.heartbeatTime, state.reportTime = request.BootId, request.Statistics, now, now
	state.version = clusterversion.Decode(request.Identity.FormatVersion)
	state.recoveringIDs = slices.Sorted(slices.Values(request.RecoveringPartitionIds))

	for _, report := range request.Partitions {
		if h.state.acceptDescriptor(report.Route.GetPartition(), response) {
			h.mergeReport(report, now)
			if request.Full { // A removed leader whose peers have all left hears of it from nobody else.
				h.state.directory.mergeFollower(state.record.StoreId, report.Route.Partition, response)
			}
		}
	}
	for _, partition := range request.Followers {
		if h.state.acceptDescriptor(partition, response) {
			h.state.directory.mergeFollower(state.record.StoreId, partition, response)
			h.state.directory.recordLeaderLoss(state.record.StoreId, partition.PartitionId, now)
		}
	}
	response.SlowReason, response.IsOverSlowLimit = state.slownessVerdict.Reason, state.slownessVerdict.IsOverLimit
	hasStaleReplicas := int(request.Statistics.GetReplicaCount()) != h.state.directory.replicaCounts[state.record.StoreId]
	response.FullReportRequired = state.fullReportTime.IsZero() || hasStaleReplicas && now.Sub(state.fullReportTime) > staleReplicaCheckInterval
	response.HistoryRetentionNanoseconds = h.state.cluster.Settings.GetHistoryRetentionNanoseconds()
	response.Recording = h.state.feed.getOrder()
	response.LargeValueBytes = GetSpreadValueBytes(h.state.cluster.Settings)
	response.ForgottenStoreIds, response.ClusterVersion = h.state.stores.forgottenIDs, uint32(h.state.getClusterVersion())
	return response, nil
}

// recordRefusedHeartbeat keeps the sender of an encoded heartbeat running, although this leader is too busy to decode
// its report. A store repeats a refused report for longer than storeDownTimeout, and sends nothing else meanwhile.
func (h *storeHandler) recordRefusedHeartbeat(encoded []byte) {
	const bootIDFieldNumber = 2 // The identity precedes it.
	headerLength := 0
	for {
		number, _, length := protowire.ConsumeField(encoded[headerLength:])
		if length < 0 || number > bootIDFieldNumber {
			break
		}
		headerLength += length
	}
	header := &protocol.StoreHeartbeatRequest{}
	if header.UnmarshalVT(encoded[:headerLength]) != nil || h.state.checkClusterID(header.Identity) != nil {
		return
	}
	h.state.mu.Lock()
	defer h.state.mu.Unlock()
	stores := &h.state.stores
	switch state, err := stores.authorizeStore(header.Identity); {
	case err != nil:
	case state.isRunning() && state.bootID == header.BootId:
		stores.recordHeartbeat(state, false)
		state.heartbeatTime = time.Now()
	case state.downtime.isDown:
		stores.lastReturnTime = time.Now()
	}
}

// updateStoreRecord saves changed labels. It also revives a superseded store
// once its successor is silent: a process that was started on the wrong
// directory by mistake must not cost the cluster the right one.
func (h *storeHandler) updateStoreRecord(ctx context.Context, request *protocol.StoreHeartbeatRequest) error {
	isCurrent := func(record *protocol.StoreRecord) bool {
		return record.Zone == request.Zone && record.Machine == request.Machine && !record.Superseded
	}
	h.state.mu.Lock()
	state, err := h.state.stores.authorizeStore(request.Identity)
	isUnchanged := err != nil || isCurrent(state.record)
	h.state.mu.Unlock()
	if isUnchanged {
		return err
	}
	return h.state.commitUpdate(ctx, func(u *update) error {
		state, err := h.state.stores.authorizeStore(request.Identity)
		if err != nil || isCurrent(state.record) {
			return err
		}
		record := proto.CloneOf(state.record)
		record.Zone, record.Machine, record.Superseded = request.Zone, request.Machine, false
		if !state.record.Superseded {
			u.putStore(record, "")
			return nil
		}
		for _, other := range h.state.stores.byID {
			if other != state && other.record.Address == record.Address && other.isRunning() {
				return fmt.Errorf("store %d is lost: store %d is running at its address %s", record.StoreId, other.record.StoreId, record.Address)
			}
		}
		u.supersedeStoresAt(record)
		u.putStore(record, "returned with its original data directory")
		return nil
	})
}

func (h *storeHandler) mergeReport(report *protocol.PartitionReport, now time.Time) {
	entry := h.state.directory.mergeRoute(report.Route)
	if entry == nil || entry.route.LeaderTerm > report.Route.LeaderTerm {
		return
	}
	entry.sizeBytes, entry.isSizeEstimated, entry.leaderLossTime = report.SizeBytes, false, time.Time{}
	entry.hintTime, entry.laggingStoreIDs, entry.largeValues = now, report.LaggingStoreIds, report.LargeValues
	if report.Load == nil && now.Sub(entry.leaderChangeTime) < leaderWarmupDuration {
		return
	}
	if report.Load.GetGrowthPerSecond() > 0 {
		h.state.planRequests.notify()
	}
	entry.load, entry.loadTime = report.Load, now
}

// mergeFollower tells a store about the successor of a replica that it should
// no longer have.
func (d *directory) mergeFollower(storeID uint64, partition *protocol.Descriptor, response *protocol.StoreHeartbeatResponse) {
	if d.mergeRoute(&protocol.Route{Partition: partition}) != nil {
		return
	}
	owner := d.findOwner(partition.Start)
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
func (d *directory) recordLeaderLoss(storeID, partitionID uint64, now time.Time) {
	if entry := d.byID[partitionID]; entry != nil && entry.route.LeaderStoreId == storeID && entry.leaderLossTime.IsZero() {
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
