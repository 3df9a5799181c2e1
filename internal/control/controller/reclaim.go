package controller

import (
	"context"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// A purge frees space after its job is done. On full disks, the statement's answer waits for that for a
// while, so that the client's next write is not refused. No outcome depends on this wait.
const (
	reclaimTimeout      = 30 * time.Second
	reclaimPollInterval = 100 * time.Millisecond
	// minReclaimBytes keeps statements on small table groups from waiting for space that they cannot free.
	minReclaimBytes = 2 << 20
)

// getReclaimDeadline returns the zero time unless record may free space on a full disk. The caller holds mu.
func (s *clusterState) getReclaimDeadline(record *protocol.JobRecord) time.Time {
	purgesTable := slices.ContainsFunc(record.Purges, func(purge *protocol.PurgeRecord) bool { return purge.IndexId == 0 })
	if !purgesTable {
		return time.Time{}
	}
	if _, sizeBytes := s.measureFullPartitions(record.GroupId); sizeBytes < minReclaimBytes {
		return time.Time{}
	}
	return time.Now().Add(reclaimTimeout)
}

// measureFullPartitions sums up a group's partitions that have a replica on a full disk. The caller holds mu.
func (s *clusterState) measureFullPartitions(groupID uint32) (count int, sizeBytes uint64) {
	isFull := func(replica *protocol.Replica) bool {
		store := s.stores.byID[replica.StoreId]
		return store != nil && store.isRunning() && store.statistics.GetDiskFull()
	}
	for _, entry := range s.directory.listSpan(hashvector.GetGroupSpan(groupID)) {
		if slices.ContainsFunc(entry.route.Partition.Replicas, isFull) {
			count, sizeBytes = count+1, sizeBytes+entry.sizeBytes
		}
	}
	return count, sizeBytes
}

// waitForReclaim reports whether a finished job may be answered. If not, it has waited for a moment.
func (r *jobRunner) waitForReclaim(ctx context.Context, finished *job) bool {
	if time.Now().After(finished.reclaimDeadline) {
		return true
	}
	_ = wait.Sleep(ctx, reclaimPollInterval)
	r.state.mu.Lock()
	defer r.state.mu.Unlock()
	fullCount, _ := r.state.measureFullPartitions(finished.record.GroupId)
	return fullCount == 0
}
