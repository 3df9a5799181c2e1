package store

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/admission"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

// The size of a reply is unknown before the read. So for largeReplyPeriod after a partition
// has sent one of largeReplyBytes, its reads of the tables are expected to be as large.
const (
	largeReplyBytes  = 64 << 10
	largeReplyPeriod = 2 * admission.MaxDelay
	// largeRepliesPercent of the memory budget limits the large replies that are being built. Each
	// is allocated about four times: as a compressed and a plain block, as rows and as a frame.
	largeRepliesPercent = 2
)

func (c *Config) getLargeRepliesBytes() int64 { return c.MemoryBytes * largeRepliesPercent / 100 }

// replyEstimate is a partition's latest large reply.
type replyEstimate struct {
	byteCount atomic.Int64
	expiry    atomic.Int64 // From lifecycle.start.
}

func (q *read) recordReplySize(byteCount int) {
	if estimate := &q.replica.queues.largeReply; byteCount >= largeReplyBytes {
		estimate.byteCount.Store(min(int64(byteCount), q.store.config.getLargeRepliesBytes()))
		estimate.expiry.Store(int64(time.Since(q.store.start) + largeReplyPeriod))
	}
}

// deferIfBacklogged restarts a large read once its connection has sent the earlier replies and its memory is
// reserved, and reports whether it did. Queued replies would exceed the store's memory, and delay all of
// the router's other requests. A deferred read holds neither iterator, which is closed, nor a worker.
func (q *read) deferIfBacklogged(iterator *storage.Iterator) bool {
	s, estimate := q.store, &q.replica.queues.largeReply
	if expiry := time.Duration(estimate.expiry.Load()); expiry == 0 || time.Since(s.start) > expiry {
		return false
	}
	byteCount, drained := estimate.byteCount.Load(), q.call.GetBacklogSignal()
	if drained != nil {
		q.releaseReplyMemory() // A router that does not read must not delay the others.
	} else if q.reservedBytes == 0 && s.largeReplies.TryAcquire(byteCount) {
		q.reservedBytes = byteCount
	}
	return q.reservedBytes == 0 && q.deferRead(iterator, drained, byteCount)
}

// discardIfBacklogged defers a read whose response is unexpectedly large and would join a backlog, and
// reports whether it did. Otherwise a burst would queue the first replies of every partition at once.
func (q *read) discardIfBacklogged(response *protocol.ReadResponse) bool {
	byteCount := response.SizeVT()
	neededBytes := min(int64(byteCount), q.store.config.getLargeRepliesBytes())
	if byteCount < largeReplyBytes || neededBytes <= 2*q.reservedBytes {
		return false
	}
	drained := q.call.GetBacklogSignal()
	if drained == nil {
		return false
	}
	q.recordReplySize(byteCount)
	q.releaseReplyMemory()
	return q.deferRead(nil, drained, neededBytes)
}

// deferRead closes iterator, unless that is nil, and restarts the read after waitForCapacity.
// It returns false, without any effect on iterator, if the store is closing.
func (q *read) deferRead(iterator *storage.Iterator, drained <-chan struct{}, byteCount int64) bool {
	s := q.store
	if q.backlogDeadline == 0 {
		q.backlogDeadline = time.Since(s.start) + q.getQueueTimeout()
	}
	return s.spawn(func() {
		if iterator != nil {
			_ = iterator.Close() // An iterator that has read nothing has no error.
		}
		if q.waitForCapacity(drained, byteCount) {
			q.Confirm(q.readIndex)
		} else {
			q.Shed(false)
		}
	})
}

// waitForCapacity receives from drained, unless that is nil, and reserves byteCount. It returns false at the deadline.
func (q *read) waitForCapacity(drained <-chan struct{}, byteCount int64) bool {
	ctx, cancel := context.WithDeadline(q.store.ctx, q.store.start.Add(q.backlogDeadline))
	defer cancel()
	if drained != nil {
		select {
		case <-drained:
		case <-ctx.Done():
			return false
		}
	}
	if q.store.largeReplies.Acquire(ctx, byteCount) != nil {
		return false
	}
	q.reservedBytes = byteCount
	return true
}

func (q *read) releaseReplyMemory() {
	if q.reservedBytes != 0 {
		q.store.largeReplies.Release(q.reservedBytes)
		q.reservedBytes = 0
	}
}
