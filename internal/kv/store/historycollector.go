package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
)

const (
	collectionInterval = time.Second
	// maxStepsPerCollection limits the rate of range deletions. After each, Pebble sorts all those of its memtable again.
	maxStepsPerCollection = 32
	maxConcurrentSteps    = 256
	historyStepTimeout    = time.Second
)

// replicaHistory is what a store needs to decide on the undo records of one replica.
type replicaHistory struct {
	leases      leaseSet
	isRecording atomic.Bool // A copy of statemachine.State.RecordsHistory.

	// The collector first saw term and generation at stableSince, since Store.start. It owns these fields.
	term, generation uint64
	stableSince      time.Duration
}

// runHistoryCollector deletes the undo records that no lease covers. See journal/history-on-demand.md.
func (s *Store) runHistoryCollector() {
	for nextIndex := 0; wait.Sleep(s.ctx, collectionInterval) == nil; {
		s.renewSettingLease()
		s.historyLeases.readers.getOldest(time.Since(s.start)) // Deletes the expired leases.
		// The clock is read first, so the reader of a lease that is added meanwhile reads above it.
		clock, now := s.clock.Get(), time.Since(s.start)
		oldestTimestamp := s.historyLeases.cluster.getOldest(now)
		if oldestTimestamp == 0 && !s.historyLeases.gossip.IsActive() {
			oldestTimestamp = clock
		}
		var steps []*protocol.WriteRequest
		var hasDiscarded bool
		for _, r := range s.replicas.list() {
			if step := r.planCollection(oldestTimestamp, now); step != nil {
				steps = append(steps, step)
			} else if s.diskFull.Load() && r.history.isRecording.Load() {
				r.discardHistory()
				hasDiscarded = true
			}
		}
		if hasDiscarded { // Only a flush frees the files, and an idle store starts none.
			s.spawn(func() { _ = s.flush(s.ctx) }) // Fails only when the store stops.
		}
		if len(steps) > maxStepsPerCollection && !s.diskFull.Load() { // Partitions whose steps fail must not starve the others.
			nextIndex = (nextIndex + maxStepsPerCollection) % len(steps)
			steps = slices.Concat(steps[nextIndex:], steps[:nextIndex])[:maxStepsPerCollection]
		}
		s.writeHistorySteps(s.ctx, steps)
	}
}

// planCollection returns the replica's next HistoryStep, or nil. Readers of the whole
// cluster need no history below oldestTimestamp, which is zero if they are unknown.
func (r *replica) planCollection(oldestTimestamp hlc.Timestamp, now time.Duration) *protocol.WriteRequest {
	s, history, status, partition := r.store, &r.history, r.group.GetStatus(), r.getPartition()
	if history.term != status.Term || history.generation != partition.Generation || !status.Leading {
		history.term, history.generation, history.stableSince = status.Term, partition.Generation, now
	}
	oldestTimestamp = min(oldestTimestamp, cmp.Or(history.leases.getOldest(now), oldestTimestamp))
	if !status.Leading || !history.isRecording.Load() {
		return nil
	}
	// A reader may hold its lease at the previous leader, or on the partition that had these keys.
	knowsAllLeases := now-history.stableSince >= protocol.HistoryLeaseDuration && (s.historyLeases.hasSetting.Load() || s.config.Controller == nil)
	if s.diskFull.Load() || knowsAllLeases && !r.recordsHistory() {
		return newHistoryRequest(partition, status.Term, &protocol.HistoryStep{Stops: true})
	}
	if r.group.NeedsExhaustedDisk() {
		oldestTimestamp = s.clock.Get()
	} else if !knowsAllLeases {
		return nil
	}
	r.mu.RLock()
	defer r.mu.RUnlock()
	if !r.machine.CanTrimHistory(oldestTimestamp) {
		return nil
	}
	return newHistoryRequest(partition, status.Term, &protocol.HistoryStep{OldestTimestamp: uint64(oldestTimestamp)})
}

// shouldRecordHistory may differ between the replicas of entry; see statemachine.GetHistoryKey.
func (s *Store) shouldRecordHistory(entry *multiraft.Entry) bool {
	return entry.RecordsHistory && !s.diskFull.Load()
}

// discardHistory frees a full follower's disk without a log entry, so that the other replicas keep serving snapshots.
func (r *replica) discardHistory() {
	r.applyMu.Lock()
	defer r.applyMu.Unlock()
	if r.stopped.Load() || r.state.Load().FrozenFor != 0 { // The left neighbour may be absorbing a frozen replica.
		return
	}
	r.commitMu.Lock()
	defer r.commitMu.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := r.deleteHistory(); err != nil {
		r.store.fail(fmt.Errorf("delete the history of partition %d: %w", r.id, err))
	}
	r.machine.ForgetHistory()
	r.history.isRecording.Store(false)
}

func newHistoryRequest(partition *protocol.Descriptor, term uint64, step *protocol.HistoryStep) *protocol.WriteRequest {
	step.PartitionGeneration = partition.Generation
	return &protocol.WriteRequest{Key: partition.Start, RequiredTerm: term, Command: &protocol.WriteRequest_History{History: step}}
}

// writeHistorySteps reports no failure, because the next renewal or collection repeats a step that is still needed.
func (s *Store) writeHistorySteps(ctx context.Context, steps []*protocol.WriteRequest) {
	ctx, cancel := context.WithTimeout(ctx, historyStepTimeout)
	defer cancel()
	var writes errgroup.Group
	writes.SetLimit(maxConcurrentSteps)
	for _, step := range steps {
		writes.Go(func() error {
			if ctx.Err() == nil {
				s.Write(ctx, step)
			}
			return nil
		})
	}
	_ = writes.Wait()
}
