package controller

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

const (
	readerPollInterval = time.Second
	// readerPollTimeout bounds the delay of a drop's answer, and retainedPollTimeout that of a later round.
	readerPollTimeout   = 500 * time.Millisecond
	retainedPollTimeout = 5 * time.Second
	maxJobsPerDeletion  = 256
)

// leaseReports has the history leases of the stores that have answered, by store id.
type leaseReports map[uint64]*protocol.RetainHistoryResponse

// deleteRetainedGroups deletes each dropped group once the feed has its changes, and no snapshot that has it is left.
// A mistake only fails such a snapshot's reads. Purges need no wait, because they record history.
func (s *clusterState) deleteRetainedGroups() {
	for wait.Sleep(s.ctx, readerPollInterval) == nil {
		jobs, groupIDs := s.listRetainingJobs()
		reports := s.fetchLeaseReports(groupIDs, retainedPollTimeout)
		for batch := range slices.Chunk(jobs, maxJobsPerDeletion) {
			// After a failure, the next term repeats this.
			_ = s.commitUpdate(s.ctx, func(u *update) error {
				isUnarchived := s.feed.findUnarchivedGroups()
				for _, retaining := range batch {
					retainedIDs := u.deleteUnreadGroups(retaining.record.RetainedGroupIds, retaining.dropTimestamp, reports, isUnarchived)
					if len(retainedIDs) < len(retaining.record.RetainedGroupIds) {
						record := proto.CloneOf(retaining.record)
						record.RetainedGroupIds = retainedIDs
						u.putJob(record)
					}
				}
				return nil
			})
		}
	}
}

// listRetainingJobs also sets the dropTimestamp of the jobs that are new in the result.
func (s *clusterState) listRetainingJobs() (jobs []*job, groupIDs []uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, running := range s.listRunningJobs() {
		if len(running.record.RetainedGroupIds) > 0 {
			running.dropTimestamp = cmp.Or(running.dropTimestamp, s.getTimestamp())
			jobs, groupIDs = append(jobs, running), append(groupIDs, running.record.RetainedGroupIds...)
		}
	}
	return jobs, groupIDs
}

// deleteUnreadGroups returns those of groupIDs that the feed or a snapshot below dropTimestamp may read, and deletes the others.
func (u *update) deleteUnreadGroups(groupIDs []uint32, dropTimestamp hlc.Timestamp, reports leaseReports, isUnarchived map[uint32]bool) (retainedIDs []uint32) {
	for _, groupID := range groupIDs {
		if isUnarchived[groupID] || u.state.mayHaveReaders(groupID, dropTimestamp, reports) {
			retainedIDs = append(retainedIDs, groupID)
		} else {
			u.deleteGroupRecords(groupID)
		}
	}
	return retainedIDs
}

// getTimestamp returns a timestamp that is not below any write that the controller has completed.
func (s *clusterState) getTimestamp() hlc.Timestamp {
	return max(s.controller.pool.GetClock().Get(), hlc.FromTime(s.controller.config.Now()))
}

// mayHaveReaders reports whether a store of a dropped group has a history lease between the group's creation and
// dropTimestamp, or too few have answered to know. A reader renews its lease at all replicas. The caller holds mu.
func (s *clusterState) mayHaveReaders(groupID uint32, dropTimestamp hlc.Timestamp, reports leaseReports) bool {
	creationTimestamp := s.groups[groupID].GetCreationTimestamp()
	hasReader := func(replica *protocol.Replica) bool {
		report := reports[replica.StoreId]
		return report.GetOldestTimestamp() != 0 && hlc.Timestamp(report.OldestTimestamp) < dropTimestamp &&
			(report.NewestTimestamp == 0 || report.NewestTimestamp >= creationTimestamp)
	}
	hasAnswered := func(storeID uint64) bool { return reports[storeID] != nil }
	return slices.ContainsFunc(s.listReadablePartitions(groupID), func(partition *protocol.Descriptor) bool {
		return slices.ContainsFunc(partition.Replicas, hasReader) || !partition.HasQuorumWithProxies(hasAnswered, s.stores.isForgotten)
	})
}

// listReadablePartitions returns the partitions of a dropped group that are kept for snapshots. A group with
// a replica on a full disk has none, because its drop must free space. The caller holds mu.
func (s *clusterState) listReadablePartitions(groupID uint32) (partitions []*protocol.Descriptor) {
	if fullCount, _ := s.measureFullPartitions(groupID); fullCount > 0 || s.groups[groupID].GetWasTemporary() {
		return nil
	}
	for _, entry := range s.directory.listSpan(hashvector.GetGroupSpan(groupID)) {
		if !s.stores.isPartitionLost(entry.route.Partition) {
			partitions = append(partitions, entry.route.Partition)
		}
	}
	return partitions
}

// fetchLeaseReports asks each store of the dropped groups once.
func (s *clusterState) fetchLeaseReports(groupIDs []uint32, timeout time.Duration) leaseReports {
	targets := map[uint64]transport.Target{}
	s.mu.Lock()
	for _, groupID := range groupIDs {
		for _, partition := range s.listReadablePartitions(groupID) {
			for _, replica := range partition.Replicas {
				targets[replica.StoreId] = transport.NewTarget(replica)
			}
		}
	}
	s.mu.Unlock()
	ctx, cancel := context.WithTimeout(s.ctx, timeout)
	defer cancel()
	reports := leaseReports{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for storeID, target := range targets {
		calls.Go(func() {
			response := &protocol.RetainHistoryResponse{}
			if s.controller.pool.Call(ctx, target, protocol.MethodRetainHistory, &protocol.RetainHistoryRequest{OnlyReports: true}, response) == nil {
				mu.Lock()
				defer mu.Unlock()
				reports[storeID] = response
			}
		})
	}
	calls.Wait()
	return reports
}
