package kvclient

import (
	"context"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// GetTimeout returns the time after which a request fails with error 1213.
func (c *Client) GetTimeout() time.Duration { return c.Config.Timeout }

// AdvanceSequence sends a protocol.SequenceRequest for table, and returns the first value.
func (c *Client) AdvanceSequence(ctx context.Context, table *protocol.Table, minimum, count, limit uint64) (first uint64, err error) {
	op, key := c.NewOperation(ctx), hashvector.AppendGroupPrefix(nil, table.GroupId)
	request := &protocol.SequenceRequest{
		GroupId: table.GroupId, TableId: table.Id, TableVersion: table.Version,
		Minimum: max(minimum, table.AutoIncrementFloor), Count: count, Limit: limit,
	}
	s := c.acquireSlot()
	defer c.releaseSlot(s)
	for err == nil {
		response := &protocol.SequenceResponse{}
		e := exchange{client: c, slot: s, method: protocol.MethodAdvanceSequence, key: key, request: request, response: response}
		switch err = e.run(&op); {
		case err != nil:
		case response.Failure == nil:
			return response.First, nil
		case response.Failure.Code == protocol.FailureCode_SCHEMA_MISSING:
			_, err = c.WriteIdempotent(&op, NewSchemaRequest(key, table), nil)
		default:
			err = ConvertFailure(response.Failure, nil)
		}
	}
	return 0, err
}
