package fastpath

import (
	"bytes"
	"context"

	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/mysqlserver"
)

// maxIdleBufferBytes bounds the buffer that a Session keeps between statements.
const maxIdleBufferBytes = 1 << 10

// pendingStatement is what a statement keeps while its request is in flight. Its execution
// returns to the pool meanwhile, so that the next statement finds that memory cached.
type pendingStatement struct {
	plan         *plan
	buffer       []byte            // Holds the request's keys and rows, and filter.
	filter       []byte            // Of a SELECT.
	lastInsertID uint64            // Of an INSERT.
	insert       kvclient.Mutation // Of an INSERT in a transaction.
	call         txn.PendingCall
}

// Resume finishes the statement that returned mysqlserver.ErrPending, or returns ErrUnsupported.
func (s *Session) Resume(ctx context.Context, writer *mysqlserver.ResultWriter) (mysqlserver.Result, error) {
	e, plan := s.acquireExecution(), s.pending.plan
	defer e.release()
	e.bind(s, plan, writer)
	result, err := plan.operation.resume(s.session.LimitLockWaits(ctx), e)
	if s.pending.plan, s.pending.filter = nil, nil; cap(s.pending.buffer) > maxIdleBufferBytes {
		s.pending.buffer = nil
	}
	return result, s.finishStatement(ctx, err, plan, writer)
}

// startMutations starts to apply e.mutations, if the statement can be pending.
func (e *execution) startMutations() bool {
	transaction := e.session.GetTransaction()
	switch {
	case !e.writer.AllowsPending():
		return false
	case transaction == nil:
		return e.pending.call.StartMutate(e.mutations)
	case len(e.mutations) != 1 || !e.pending.call.StartInsert(transaction, &e.mutations[0]):
		return false
	}
	insert := &e.pending.insert
	*insert = e.mutations[0]
	insert.Key, insert.Row = bytes.Clone(insert.Key), bytes.Clone(insert.Row) // The transaction retains them.
	return true
}

// finishMutations returns the result of startMutations.
func (e *execution) finishMutations(ctx context.Context) (kvclient.Result, error) {
	insert := e.pending.insert
	if insert.Schema == nil {
		return e.pending.call.FinishMutate(ctx)
	}
	e.pending.insert = kvclient.Mutation{}
	return e.session.GetTransaction().Mutate(ctx, insert)
}
