package kvclient

import (
	"context"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/admission"
	"github.com/hotsplit/hotsplit/internal/kv/partitionmap"
)

// ExchangeLockRequest returns the successful response of the first key's leader.
func (c *Client) ExchangeLockRequest(op Operation, request *protocol.LockRequest) (*protocol.LockResponse, error) {
	s, response := c.acquireSlot(), &protocol.LockResponse{}
	defer c.releaseSlot(s)
	e := exchange{
		client:   c,
		slot:     s,
		method:   protocol.MethodLock,
		key:      request.Keys[0],
		request:  request,
		response: response,
	}
	op.pollTimeout = time.Duration(request.PollTimeoutMs) * time.Millisecond
	op.IsSheddable = request.IsFirstOfTransaction()
	switch err := e.run(&op); {
	case err != nil:
		return nil, err
	case response.Failure != nil:
		if window := &e.entry.Windows.Writes; response.Failure.IsSustained && !window.IsShedding() {
			window.ForceEnter() // The next transactions then enter it.
			window.Leave(admission.Refused)
		}
		return nil, ConvertFailure(response.Failure, nil)
	case response.KeyCount == 0 || int(response.KeyCount) > len(request.Keys) ||
		request.Action == protocol.LockRequest_ACQUIRE && len(response.Outcomes) != int(response.KeyCount):
		return nil, sqlerror.New(sqlerror.Unknown, "store handled %d of %d locks, with %d outcomes",
			response.KeyCount, len(request.Keys), len(response.Outcomes))
	}
	c.recordRouterTime(response.RouterTime)
	return response, nil
}

// WaitForWriteWindow holds or refuses a transaction's first lock while a write to key would be held
// or refused. An overloaded store would otherwise lock and release a row for each commit that it sheds.
// The wait for a lock is not load, so the request counts only in a window that is shedding, which is then returned.
func (c *Client) WaitForWriteWindow(ctx context.Context, key []byte) (entered *admission.Window, err error) {
	if entry := c.Routes.Find(key); entry != nil && !c.AdmitsTransaction(entry) {
		e := exchange{client: c, key: key, request: (*protocol.WriteRequest)(nil)}
		if err = e.enterWindow(new(c.NewSheddableOperation(ctx))); err == nil && e.window.IsShedding() {
			entered = e.window
		} else if err == nil {
			e.window.Leave(admission.Unanswered)
		}
	}
	return entered, err
}

// AdmitsTransaction reports whether WaitForWriteWindow would neither hold nor refuse a first lock in entry.
func (c *Client) AdmitsTransaction(entry *partitionmap.Entry) bool {
	window := &entry.Windows.Writes
	isEntered := !window.IsShedding() && c.admitsNewWork(entry, window) && window.TryEnter()
	if isEntered {
		window.Leave(admission.Unanswered)
	}
	return isEntered
}
