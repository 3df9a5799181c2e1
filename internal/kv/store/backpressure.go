package store

import (
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hotsplit/hotsplit/internal/kv/admission"
)

// The size of a reply is unknown before the read. So for largeReplyPeriod after a partition
// has sent one of largeReplyBytes, its reads of the tables are expected to be large too.
const (
	largeReplyBytes  = 64 << 10
	largeReplyPeriod = 2 * admission.MaxDelay
)

func (q *read) recordReplySize(byteCount int) {
	if byteCount >= largeReplyBytes {
		q.replica.queues.largeRepliesUntil.Store(int64(time.Since(q.store.start) + largeReplyPeriod))
	}
}

// deferIfBacklogged restarts a large read once its connection has sent the earlier replies, and reports
// whether it did. Queued replies would exceed the store's memory, and delay all of the router's
// other requests. A deferred read holds neither iterator, which is closed, nor a worker.
func (q *read) deferIfBacklogged(iterator *pebble.Iterator) bool {
	s, until := q.store, time.Duration(q.replica.queues.largeRepliesUntil.Load())
	if until == 0 || time.Since(s.start) > until {
		return false
	}
	drained := q.call.GetBacklogSignal()
	if drained == nil {
		return false
	}
	if q.backlogDeadline == 0 {
		q.backlogDeadline = time.Since(s.start) + admission.MaxDelay
	}
	return s.spawn(func() {
		_ = iterator.Close() // An iterator that has read nothing has no error.
		select {
		case <-drained:
			q.Confirm(q.readIndex)
		case <-time.After(q.backlogDeadline - time.Since(s.start)):
			q.Shed(false)
		}
	})
}
