package sequence

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// Sender delivers a protocol.SequenceRequest for table.
type Sender interface {
	AdvanceSequence(ctx context.Context, table *protocol.Table, minimum, count, limit uint64) (first uint64, err error)
	// GetTimeout returns the time after which a request fails with error 1213.
	GetTimeout() time.Duration
}

// Client is a router's access to one table's counter. The zero value is ready, and it is safe for concurrent use.
type Client struct {
	queue   batchQueue[*waiter]
	horizon atomic.Uint64 // Written by the batch in progress.
}

// Request raises the counter of Table to Minimum, and then takes Count values. Limit is above every value of the column.
type Request struct {
	Table                 *protocol.Table
	Minimum, Count, Limit uint64
}

type waiter struct {
	Request
	done  chan struct{} // Closed once first and err are set.
	first uint64
	err   error
}

// GetHorizon returns a value that the counter has reached. Storing a lower one needs no request.
func (c *Client) GetHorizon() uint64 { return c.horizon.Load() }

// Advance returns the first value of request. The caller must not use those from request.Limit on.
func (c *Client) Advance(ctx context.Context, sender Sender, request Request) (first uint64, err error) {
	w := &waiter{Request: request, done: make(chan struct{})}
	c.queue.addItem(w, func(batch []*waiter) { c.sendBatch(sender, batch) })
	timer := time.NewTimer(sender.GetTimeout())
	defer timer.Stop()
	select {
	case <-w.done:
		return w.first, w.err
	case <-timer.C:
		return 0, sqlerror.New(sqlerror.Retryable,
			"the partition with the AUTO_INCREMENT counter of table '%s' did not answer; not applied, retry", request.Table.Name)
	case <-ctx.Done():
		return 0, sqlerror.ErrInterrupted
	}
}

// sendBatch uses the newest version of the table. The values are unused whichever version the caller writes them with.
func (c *Client) sendBatch(sender Sender, batch []*waiter) {
	total := Request{Table: batch[0].Table, Limit: batch[0].Limit}
	for _, w := range batch {
		if w.Table.Version > total.Table.Version {
			total.Table, total.Limit = w.Table, w.Limit
		}
		total.Minimum, total.Count = max(total.Minimum, w.Minimum), total.Count+w.Count
	}
	next, err := sender.AdvanceSequence(context.Background(), total.Table, total.Minimum, total.Count, total.Limit)
	if err == nil {
		c.horizon.Store(advanceValue(next, total.Count, total.Limit))
	}
	for _, w := range batch {
		w.first, w.err = next, err
		next = advanceValue(next, w.Count, total.Limit)
		close(w.done)
	}
}
