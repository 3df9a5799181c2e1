package kvclient

import (
	"context"
	"errors"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/partitionmap"
)

// writeOnce applies request at most once and returns response with its final
// outcome, which may be a failure.
//
// Invariant: after an ambiguous attempt it returns the outcome recorded under
// the same request id, or error 1180. It takes a new id only once the old one
// can never be applied. Otherwise a retry could apply the request twice, or a
// client could be told that an applied write was not.
func (c *Client) writeOnce(op *operation, request *protocol.WriteRequest, response *protocol.WriteResponse, schemas schemaSet) (*protocol.WriteResponse, error) {
	var s *slot
	if op.started != nil {
		s = op.started.slot
	} else {
		s = c.acquireWriteSlot(request.Key)
	}
	defer c.releaseWriteSlot(s)
	for {
		if op.started == nil {
			entry, err := c.findRoute(op, request.Key)
			if err != nil {
				return nil, err
			}
			c.assignRequestID(request, s, entry)
		}
		response.Reset()
		e := exchange{client: c, slot: s, method: protocol.MethodWrite, key: request.Key, request: request, response: response}
		err := e.run(op)
		if code := response.Failure.GetCode(); e.isAmbiguous && (code == protocol.FailureCode_ROW_LOCKED || code == protocol.FailureCode_KEY_RESERVED) {
			response.Reset()
			e = exchange{client: c, slot: s, method: e.method, key: e.key, request: request, response: response, ambiguity: e.ambiguity}
			e.isAmbiguous, request.IgnoresLocks = true, true
			err = e.run(op)
		}
		code := response.Failure.GetCode()
		isRecorded := response.Failure == nil || code >= protocol.FailureCode_SQL_ERROR && code != protocol.FailureCode_EXPIRED
		if e.isAmbiguous && (err != nil || !isRecorded) {
			return nil, sqlerror.New(sqlerror.OutcomeUnknown, "outcome unknown (%s): the write may have been applied; read the rows before retrying", e.ambiguity)
		}
		if err != nil {
			return nil, err
		}
		c.resolveAbandoned(response)
		if partitionTime := response.Detail.GetPartitionTime(); partitionTime != 0 {
			// The refusal may have come with a newer route, so look again.
			c.routes.Find(request.Key).SetMinimumTimestamp(partitionTime)
		}
		switch code {
		case protocol.FailureCode_EXPIRED:
		case protocol.FailureCode_SCHEMA_MISSING:
			if err := c.pushMissingSchema(op, request.Key, response.Detail.GetTableId(), schemas); err != nil {
				return nil, err
			}
		default:
			return response, nil
		}
	}
}

func (c *Client) assignRequestID(request *protocol.WriteRequest, s *slot, entry *partitionmap.Entry) {
	request.Session, request.Slot, request.Sequence = c.session, s.id, c.writeCount.Add(1)
	request.IssuedAt = entry.AdjustTimestamp(c.config.Now().UnixNano())
}

// writeIdempotent returns the successful response to a request that is safe to repeat.
func (c *Client) writeIdempotent(op *operation, request *protocol.WriteRequest, table *protocol.Table) (*protocol.WriteResponse, error) {
	s := c.acquireSlot()
	defer c.releaseSlot(s)
	for {
		response := &protocol.WriteResponse{}
		e := exchange{client: c, slot: s, method: protocol.MethodWrite, key: request.Key, request: request, response: response}
		err := e.run(op)
		switch {
		case err != nil:
			if resumeKey := c.skipLostPartition(op, request.Key, err); resumeKey != nil {
				return &protocol.WriteResponse{ResumeKey: resumeKey}, nil
			}
		case response.Failure == nil:
			if request.GetDropTableId() == 0 { // DropTable resolves them itself.
				c.resolveAbandoned(response)
			}
			return response, nil
		case response.Failure.Code == protocol.FailureCode_SCHEMA_MISSING && table != nil:
			_, err = c.writeIdempotent(op, newSchemaRequest(request.Key, table), nil)
		case response.Failure.Code == protocol.FailureCode_LOCKED:
			err = c.waitForLocks(op, response.Detail.GetHolders())
		default:
			err = convertFailure(response.Failure, response.Detail)
		}
		if err != nil {
			return nil, err
		}
	}
}

// Mutate implements Executor. The stores evaluate the mutations, so they never
// conflict with a concurrent write, unless an index needs the old rows. Mutate retains nothing.
func (c *Client) Mutate(ctx context.Context, mutations ...Mutation) (Result, error) {
	buffers, err := c.planMutations(mutations)
	if buffers == nil {
		if errors.Is(err, errNeedsOldRows) {
			return c.mutateInTransaction(ctx, mutations)
		}
		return Result{}, err
	}
	return c.commit(c.newOperation(ctx), buffers)
}

// planMutations returns the input of commit, or nil if there are no mutations.
func (c *Client) planMutations(mutations []Mutation) (*commitBuffers, error) {
	if len(mutations) == 0 {
		return nil, nil
	}
	if slices.ContainsFunc(mutations, mayCollideInUnfinishedIndex) {
		return nil, errNeedsOldRows
	}
	if hasGlobalIndex(mutations) {
		var err error
		if mutations, err = addEntryMutations(mutations); err != nil {
			return nil, err
		}
	}
	buffers := c.commitBuffers.acquire()
	buffers.work = buffers.newWorkload(len(mutations))
	for index := range mutations {
		m := &mutations[index]
		buffers.size.addKey(len(m.Key) + len(m.Row) + len(m.Filter) + len(m.Assignments))
		buffers.schemas = buffers.schemas.add(m.Schema)
		buffers.work.addMutation(m)
	}
	if err := buffers.size.check(); err != nil {
		return nil, err
	}
	return buffers, nil
}
