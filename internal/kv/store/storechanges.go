package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/cpushare"
	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

// A partition that waits for its confirmation, an entry or a prepared write is tried again, after delays that double between these bounds.
const (
	minChangeReadDelay = time.Millisecond
	maxChangeReadDelay = 32 * time.Millisecond
)

// changeRead is one partition's part of a protocol.StoreChangesRequest. It wakes no Raft group, and passes no admission gate.
type changeRead struct {
	replica      *replica
	confirmation multiraft.Read
	readIndex    atomic.Uint64 // Zero until it is confirmed.
	isRejected   atomic.Bool
}

// Confirm implements multiraft.ReadOwner.
func (c *changeRead) Confirm(readIndex uint64) { c.readIndex.Store(max(readIndex, initialIndex)) }

// Reject implements multiraft.ReadOwner.
func (c *changeRead) Reject() { c.isRejected.Store(true) }

func (s *Store) serveStoreChanges(ctx context.Context, request *protocol.StoreChangesRequest) (*protocol.StoreChangesResponse, error) {
	until := hlc.Timestamp(request.UntilTimestamp)
	if until == 0 || until > s.clock.Get() { // As in read.start.
		return nil, fmt.Errorf("until_timestamp %v is zero, or above the clock of the sender", until)
	}
	response, byteCount, task := &protocol.StoreChangesResponse{}, uint64(0), s.cpu.NewTask(cpushare.Interactive)
	reads := s.confirmChangeReads(request.GroupIds, until)
	for delay := minChangeReadDelay; len(reads) > 0 && delay <= maxChangeReadDelay; delay *= 2 {
		if err := wait.Sleep(ctx, delay); err != nil {
			return nil, err
		}
		reads = slices.DeleteFunc(reads, func(read *changeRead) bool {
			if read.isRejected.Load() || byteCount > request.MaxBytes {
				return true
			} else if index := read.readIndex.Load(); index == 0 || read.replica.appliedIndex.Load() < index {
				return false
			}
			task.Checkpoint()
			changes, isLocked := read.replica.readChanges(request)
			if changes != nil {
				response.Partitions, byteCount = append(response.Partitions, changes), byteCount+uint64(len(changes.Page.GetCommits()))
			}
			return !isLocked
		})
		task.Pause()
	}
	response.ClockJumpEnd, response.Mark = uint64(s.node.GetClockJumpEnd()), s.renewDiskMark(request.Mark)
	return response, nil
}

func (s *Store) confirmChangeReads(groupIDs []uint32, timestamp hlc.Timestamp) (reads []*changeRead) {
	for _, r := range s.replicas.list() {
		if _, isRequested := slices.BinarySearch(groupIDs, hashvector.GetGroupID(r.start)); isRequested && r.group.GetStatus().Leading {
			read := &changeRead{replica: r}
			if read.confirmation = (multiraft.Read{Owner: read, Timestamp: timestamp}); r.group.ConfirmLeadership(&read.confirmation) {
				reads = append(reads, read)
			}
		}
	}
	return reads
}

// readChanges returns nil after any refusal, which the collector's own ChangeQuery then gets. The replica has applied the confirmed index.
func (r *replica) readChanges(request *protocol.StoreChangesRequest) (_ *protocol.PartitionChanges, isLocked bool) {
	r.commitMu.RLock()
	r.mu.RLock()
	partition, p := r.getPartition(), plannedRead{}
	if !r.stopped.Load() && r.checkServing(r.start) == nil {
		query := &protocol.ChangeQuery{AfterTimestamp: request.AfterTimestamp, End: partition.End}
		p.plan, p.response = r.machine.PlanRead(partition, &protocol.ReadRequest{Key: r.start, ReadTimestamp: request.UntilTimestamp, ChangeQuery: query})
		if p.response == nil {
			p.iterator, p.err = storage.NewIterator(r.store.database)
		}
	}
	r.mu.RUnlock()
	if r.commitMu.RUnlock(); p.iterator != nil {
		p.response, p.err = p.plan.Execute(p.iterator)
		p.err = errors.Join(p.err, p.iterator.Close())
	}
	if p.err != nil {
		r.store.fail(fmt.Errorf("read the changes of partition %d: %w", r.id, p.err))
		return nil, false
	} else if p.response == nil || p.response.Failure != nil {
		return nil, p.response.GetFailure().GetCode() == protocol.FailureCode_LOCKED
	}
	changes, page := &protocol.PartitionChanges{Start: partition.Start, End: partition.End}, p.response.ChangePage
	if len(page.Commits) > 0 || page.Recording.GetMergeTimestamp() > request.UntilTimestamp {
		changes.Page = page
	}
	return changes, false
}
