package controller

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

const (
	readerPollInterval = 5 * time.Second
	readerPollTimeout  = 500 * time.Millisecond
)

// deleteRetainedGroups deletes the job's dropped groups once the feed has their changes, and no snapshot that
// precedes the drop is left. A mistake only fails such a snapshot's reads. Purges need no wait, because they record history.
func (j *schemaJob) deleteRetainedGroups() {
	groupIDs := j.state.getJobRecord(j.job).RetainedGroupIds
	if len(groupIDs) == 0 || j.state.waitForFeed() != nil {
		return
	}
	for dropTimestamp := j.state.getTimestamp(); j.state.mayHaveReaders(groupIDs, dropTimestamp); {
		if wait.Sleep(j.state.ctx, readerPollInterval) != nil {
			return
		}
	}
	// After a failure, the next term repeats this.
	_ = j.state.updateJob(j.job, func(u *update, record *protocol.JobRecord) {
		for _, groupID := range groupIDs {
			u.deleteGroupRecords(groupID)
		}
		record.RetainedGroupIds = nil
	})
}

// getTimestamp returns a timestamp that is not below any write that the controller has completed.
func (s *clusterState) getTimestamp() hlc.Timestamp {
	return max(s.controller.pool.GetClock().Get(), hlc.FromTime(s.controller.config.Now()))
}

// mayHaveReaders reports whether a store of the groups has a history lease below limit.
// It returns false if one of them has a full disk, because a drop must then free space.
func (s *clusterState) mayHaveReaders(groupIDs []uint32, limit hlc.Timestamp) bool {
	ctx, cancel := context.WithTimeout(s.ctx, readerPollTimeout)
	defer cancel()
	var hasReader atomic.Bool
	var calls sync.WaitGroup
	for _, target := range s.listRetainingStores(groupIDs) {
		calls.Go(func() {
			response := &protocol.RetainHistoryResponse{}
			err := s.controller.pool.Call(ctx, target, protocol.MethodRetainHistory, &protocol.RetainHistoryRequest{OnlyReports: true}, response)
			if err == nil && response.OldestTimestamp != 0 && hlc.Timestamp(response.OldestTimestamp) < limit {
				hasReader.Store(true)
				cancel()
			}
		})
	}
	calls.Wait()
	return hasReader.Load()
}

func (s *clusterState) listRetainingStores(groupIDs []uint32) map[uint64]transport.Target {
	s.mu.Lock()
	defer s.mu.Unlock()
	targets := map[uint64]transport.Target{}
	for _, groupID := range groupIDs {
		if fullCount, _ := s.measureFullPartitions(groupID); fullCount > 0 || s.getClusterVersion() < clusterversion.V4 {
			return nil
		}
		for _, entry := range s.directory.listSpan(hashvector.GetGroupSpan(groupID)) {
			for _, replica := range entry.route.Partition.Replicas {
				targets[replica.StoreId] = transport.NewTarget(replica)
			}
		}
	}
	return targets
}
