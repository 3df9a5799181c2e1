package store

import (
	"bytes"
	"cmp"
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

const (
	// A confirmed partition that waits for an entry or a prepared write is tried again, after delays that double between these bounds.
	minChangeReadDelay = time.Millisecond
	maxChangeReadDelay = 16 * time.Millisecond
	// These bound protocol.StoreChangesRequest.WaitMs.
	minChangeWait = 64 * time.Millisecond
	maxChangeWait = 5 * time.Second
)

// changeBatch is a protocol.StoreChangesRequest in progress.
type changeBatch struct {
	request          *protocol.StoreChangesRequest
	response         protocol.StoreChangesResponse
	byteCount        uint64
	task             cpushare.Task
	unconfirmedCount atomic.Int64
	confirmed        chan struct{} // Notified once each started confirmation has an outcome.
}

// changeRead is one partition's part of a changeBatch. It wakes no Raft group, and passes no admission gate.
type changeRead struct {
	batch        *changeBatch
	replica      *replica
	confirmation multiraft.Read
	readIndex    atomic.Uint64 // Zero until it is confirmed.
}

// Confirm implements multiraft.ReadOwner.
func (c *changeRead) Confirm(readIndex uint64) {
	c.readIndex.Store(max(readIndex, initialIndex))
	c.batch.endConfirmation()
}

// Reject implements multiraft.ReadOwner.
func (c *changeRead) Reject() { c.batch.endConfirmation() }

func (b *changeBatch) endConfirmation() {
	if b.unconfirmedCount.Add(-1) == 0 {
		wait.Notify(b.confirmed)
	}
}

func (s *Store) serveStoreChanges(ctx context.Context, request *protocol.StoreChangesRequest) (*protocol.StoreChangesResponse, error) {
	if until := hlc.Timestamp(request.UntilTimestamp); until == 0 || until > s.clock.Get() { // As in read.start.
		return nil, fmt.Errorf("until_timestamp %v is zero, or above the clock of the sender", until)
	}
	waitCtx, cancel := context.WithTimeout(ctx, min(max(time.Duration(request.WaitMs)*time.Millisecond, minChangeWait), maxChangeWait))
	defer cancel()
	b := &changeBatch{request: request, task: s.cpu.NewTask(cpushare.Interactive), confirmed: make(chan struct{}, 1)}
	reads := b.confirmLeaders(waitCtx, s.replicas.list())
	for delay := minChangeReadDelay; ; delay = min(2*delay, maxChangeReadDelay) {
		reads = slices.DeleteFunc(reads, b.tryRead)
		if b.task.Pause(); len(reads) == 0 || b.response.IsTruncated || wait.Sleep(waitCtx, delay) != nil {
			break
		}
	}
	b.response.ClockJumpEnd, b.response.RepeatedTimesStart, b.response.RepeatedTimesEnd = s.node.GetClockJumps().Encode()
	b.response.Mark = s.renewDiskMark(request.Mark)
	return &b.response, ctx.Err()
}

// confirmLeaders returns once the confirmations have their outcomes, or ctx ends. It includes
// the replicas that start to lead meanwhile, which saves the collector another request.
func (b *changeBatch) confirmLeaders(ctx context.Context, replicas []*replica) (reads []*changeRead) {
	isStarted := make([]bool, len(replicas))
	for startedCount := -1; startedCount < len(reads) && ctx.Err() == nil; {
		startedCount = len(reads)
		b.unconfirmedCount.Add(1)
		for index, r := range replicas {
			if !isStarted[index] && r.group.GetStatus().Leading && b.isRequested(r) {
				isStarted[index], reads = true, append(reads, b.startConfirmation(r))
			}
		}
		b.endConfirmation()
		select {
		case <-b.confirmed:
		case <-ctx.Done():
		}
	}
	return reads
}

func (b *changeBatch) startConfirmation(r *replica) *changeRead {
	read := &changeRead{batch: b, replica: r}
	read.confirmation = multiraft.Read{Owner: read, Timestamp: hlc.Timestamp(b.request.UntilTimestamp)}
	if b.unconfirmedCount.Add(1); !r.group.ConfirmLeadership(&read.confirmation) {
		read.Reject()
	}
	return read
}

func (b *changeBatch) isRequested(r *replica) bool {
	_, hasGroup := slices.BinarySearch(b.request.GroupIds, hashvector.GetGroupID(r.start))
	return hasGroup && (len(b.request.Spans) == 0 || protocol.OverlapsSpans(b.request.Spans, r.start, r.getPartition().End))
}

// tryRead adds the pages of read to the response. It returns false if the partition waits for an entry or a prepared write.
func (b *changeBatch) tryRead(read *changeRead) (isFinished bool) {
	r, index := read.replica, read.readIndex.Load()
	if index == 0 || r.stopped.Load() {
		return true
	} else if r.appliedIndex.Load() < index {
		return false
	}
	var changes *protocol.PartitionChanges
	for cursor := b.findCursor(r.start); changes == nil || len(cursor) > 0; cursor = changes.Page.GetCursor() {
		if b.byteCount > b.request.MaxBytes {
			b.response.IsTruncated = true
			break
		}
		b.task.Checkpoint()
		next, isLocked := r.readChanges(b.request, cursor)
		if next == nil {
			return changes != nil || !isLocked
		}
		if b.byteCount += uint64(len(next.Page.GetCommits())); changes == nil {
			changes, b.response.Partitions = next, append(b.response.Partitions, next)
			continue
		}
		// A cursor stays valid across a split, and a merge starts the pages again.
		commits := append(changes.Page.Commits, next.Page.GetCommits()...)
		changes.End, changes.Page = next.End, cmp.Or(next.Page, &protocol.ChangePage{Recording: changes.Page.Recording})
		changes.Page.Commits = commits
	}
	return true
}

func (b *changeBatch) findCursor(start []byte) []byte {
	for _, changes := range b.request.Continued {
		if bytes.Equal(changes.Start, start) {
			return changes.Page.GetCursor()
		}
	}
	return nil
}

// readChanges returns nil after any refusal, which the collector's own ChangeQuery then gets. The replica has applied the confirmed index.
func (r *replica) readChanges(request *protocol.StoreChangesRequest, cursor []byte) (_ *protocol.PartitionChanges, isLocked bool) {
	r.commitMu.RLock()
	r.mu.RLock()
	partition, p := r.getPartition(), plannedRead{}
	if !r.stopped.Load() && r.checkServing(r.start) == nil {
		query := &protocol.ChangeQuery{AfterTimestamp: request.AfterTimestamp, End: partition.End, Cursor: cursor}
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
	if len(page.Commits) > 0 || len(page.Cursor) > 0 || page.Recording.GetMergeTimestamp() > request.UntilTimestamp ||
		request.Epoch != 0 && page.Recording.GetEpoch() != request.Epoch {
		changes.Page = page
	}
	return changes, false
}
