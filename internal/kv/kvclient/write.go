package kvclient

import (
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/partitionmap"
)

// WriteOnce applies request at most once and returns response with its final
// outcome, which may be a failure.
//
// Invariant: after an ambiguous attempt it returns the outcome recorded under
// the same request id, or error 1180. It takes a new id only once the old one
// can never be applied. Otherwise a retry could apply the request twice, or a
// client could be told that an applied write was not.
func (c *Client) WriteOnce(op *Operation, request *protocol.WriteRequest, response *protocol.WriteResponse, schemas SchemaSet) (*protocol.WriteResponse, error) {
	var s *slot
	if op.Started != nil {
		s = op.Started.slot
	} else {
		s = c.acquireWriteSlot(request.Key)
	}
	defer c.releaseWriteSlot(s)
	for {
		if op.Started == nil {
			entry, err := c.FindRoute(op, request.Key)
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
			c.Routes.Find(request.Key).SetMinimumTimestamp(partitionTime)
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
	request.Session, request.Slot, request.Sequence = c.Session, s.id, c.writeCount.Add(1)
	request.IssuedAt = entry.AdjustTimestamp(c.Config.Now().UnixNano())
}

// WriteIdempotent returns the successful response to a request that is safe to repeat.
func (c *Client) WriteIdempotent(op *Operation, request *protocol.WriteRequest, table *protocol.Table) (*protocol.WriteResponse, error) {
	s := c.acquireSlot()
	defer c.releaseSlot(s)
	for {
		response := &protocol.WriteResponse{}
		e := exchange{client: c, slot: s, method: protocol.MethodWrite, key: request.Key, request: request, response: response}
		err := e.run(op)
		switch {
		case err != nil:
			if request.GetStep().GetAction() == protocol.TransactionStep_ABORT {
				break // A lost partition may have recorded a commit.
			}
			if resumeKey := c.SkipLostPartition(op, request.Key, err); resumeKey != nil {
				return &protocol.WriteResponse{ResumeKey: resumeKey}, nil
			}
		case response.Failure == nil:
			if request.GetDropTableId() == 0 { // DropTable resolves them itself.
				c.resolveAbandoned(response)
			}
			return response, nil
		case response.Failure.Code == protocol.FailureCode_SCHEMA_MISSING && table != nil:
			_, err = c.WriteIdempotent(op, NewSchemaRequest(request.Key, table), nil)
		case response.Failure.Code == protocol.FailureCode_LOCKED:
			err = c.WaitForLocks(op, response.Detail.GetHolders())
		default:
			err = ConvertFailure(response.Failure, response.Detail)
		}
		if err != nil {
			return nil, err
		}
	}
}

func NewSchemaRequest(key []byte, table *protocol.Table) *protocol.WriteRequest {
	return &protocol.WriteRequest{Key: key, Command: &protocol.WriteRequest_SetSchema{SetSchema: table}}
}
