package kvclient

import (
	"cmp"
	"errors"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/admission"
	"github.com/hotsplit/hotsplit/internal/kv/partitionmap"
)

var errOverloaded error = sqlerror.New(sqlerror.Retryable, "%v; not applied, retry after a delay", admission.ErrShed)

// chooseWindow returns nil for a request that is neither a read nor a write.
func chooseWindow(windows *partitionmap.Windows, request transport.Message) *admission.Window {
	switch request := request.(type) {
	case *protocol.WriteRequest:
		return &windows.Writes
	case *protocol.ReadRequest:
		if request.Scan != nil {
			return &windows.Scans
		}
		return &windows.Reads
	}
	return nil
}

// enterWindow holds the request while its partition is stopped or overloaded. An operation that
// is not sheddable releases locks or has finished work to lose, and is never held.
func (e *exchange) enterWindow(op *Operation) error {
	if op.Started != nil || !op.IsSheddable {
		return nil
	}
	entry, err := e.client.FindRoute(op, e.key)
	if err != nil {
		return err
	}
	if e.window = chooseWindow(entry.Windows, e.request); e.window == nil {
		return nil
	}
	// A transaction with locks was admitted with its first one.
	write, _ := e.request.(*protocol.WriteRequest)
	hasLocks := write.GetLockOwner() != 0
	if !hasLocks && !e.client.admitsNewWork(entry, e.window) {
		e.client.shedRequests.Inc()
		return errStoreOverloaded
	}
	if e.window.TryEnter() {
		return nil
	}
	if entry.ClaimRefresh() {
		e.client.refreshFromLeader(entry, e.key)
	}
	if err = e.window.Enter(op.Ctx, op.Deadline); errors.Is(err, admission.ErrShed) {
		if hasLocks {
			e.window.ForceEnter()
			return nil
		}
		e.client.shedRequests.Inc()
		return errOverloaded
	}
	e.client.heldRequests.Inc()
	if err == nil {
		return nil
	}
	e.entry, e.reason = entry, err.Error()
	e.logTimeout()
	return cmp.Or(op.CheckDeadline(e.reason), errOverloaded)
}

// refreshFromLeader asks for the route of key without waiting. No response reports a split whose pieces
// one store leads, so in a stale router other sellers would share the hot seller's window.
func (c *Client) refreshFromLeader(entry *partitionmap.Entry, key []byte) {
	leader, _ := entry.GetLeader()
	request := &protocol.AdminRequest{Operation: &protocol.AdminRequest_LocateKey{LocateKey: key}}
	c.Config.Pool.CallAsync(leader.GetTarget(), protocol.MethodAdmin, request, func(payload []byte, err error) {
		if response := (&protocol.AdminResponse{}); err == nil && response.UnmarshalVTUnsafe(payload) == nil {
			c.Routes.Insert(response.Routes)
		}
	})
}

// leaveWindow takes the error of the exchange.
func (e *exchange) leaveWindow(err error) {
	switch {
	case e.window == nil:
	case err != nil || e.isBulkWrite && e.response.GetFailure().GetIsSustained(): // The store still admits the partition's small writes.
		e.window.Leave(admission.Unanswered)
	case e.response.GetFailure().GetIsSustained():
		e.window.Leave(admission.Refused)
	default:
		e.window.Leave(admission.Answered)
	}
}
