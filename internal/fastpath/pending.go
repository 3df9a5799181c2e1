package fastpath

import (
	"context"

	"github.com/hotsplit/hotsplit/internal/kvclient"
	"github.com/hotsplit/hotsplit/internal/mysqlserver"
)

// maxIdleBufferBytes bounds the buffer that a Session keeps between statements.
const maxIdleBufferBytes = 1 << 10

// pendingStatement is what a statement keeps while its request is in flight. Its execution
// returns to the pool meanwhile, so that the next statement finds that memory cached.
type pendingStatement struct {
	plan         *plan
	buffer       []byte // Holds the request's keys and rows, and filter.
	filter       []byte // Of a SELECT.
	lastInsertID uint64 // Of an INSERT.
	call         kvclient.PendingCall
}

// Resume finishes the statement that returned mysqlserver.ErrPending, or returns ErrUnsupported.
func (s *Session) Resume(ctx context.Context, writer *mysqlserver.ResultWriter) (mysqlserver.Result, error) {
	e, plan := s.acquireExecution(), s.pending.plan
	defer e.release()
	e.bind(s, plan, writer)
	result, err := plan.operation.resume(ctx, e)
	if s.pending.plan, s.pending.filter = nil, nil; cap(s.pending.buffer) > maxIdleBufferBytes {
		s.pending.buffer = nil
	}
	return result, s.finishStatement(ctx, err, plan, writer)
}

// startMutations starts to apply e.mutations, if the statement can be pending.
func (e *execution) startMutations() bool {
	return e.writer.AllowsPending() && e.session.GetTransaction() == nil && e.pending.call.StartMutate(e.mutations)
}
