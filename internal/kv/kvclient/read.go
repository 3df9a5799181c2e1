package kvclient

import (
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// MaxKeysPerRead limits the keys of one request.
const MaxKeysPerRead = 512

// SendRead repeats request until response holds its result. It pushes schema to a partition that lacks it.
func (c *Client) SendRead(op Operation, schema *rowcodec.Schema, request *protocol.ReadRequest, response *protocol.ReadResponse) error {
	s := c.acquireSlot()
	defer c.releaseSlot(s)
	defer func() { request.IsRetry, request.TimeoutMs = false, 0 }() // The caller may send it again by other means.
	for {
		response.Reset()
		e := exchange{client: c, slot: s, method: protocol.MethodRead, key: request.Key, request: request, response: response}
		err := e.run(&op)
		switch {
		case err != nil:
		case response.RequiredReport != nil: // Only TakeSuccess has the report. The next attempt needs none.
			c.repeatedReads.recordRetry()
		case response.Failure == nil:
			c.recordRouterTime(response.RouterTime)
			CountVisitedKeys(op.Ctx, response)
			return nil
		case response.Failure.Code == protocol.FailureCode_SCHEMA_MISSING:
			err = c.pushMissingSchema(&op, request.Key, response.Detail.GetTableId(), SchemaSet{schema})
		case response.Failure.Code == protocol.FailureCode_LOCKED:
			request.Horizon = response.Detail.GetHorizon()
			err = c.WaitForLocks(&op, response.Detail.GetHolders())
		default:
			err = ConvertFailure(response.Failure, response.Detail)
		}
		if err != nil {
			return err
		}
	}
}

// isPointRead reports whether request asks only for the rows of its keys.
func isPointRead(request *protocol.ReadRequest) bool {
	return request.Scan == nil && request.List == nil && request.Watch == nil && request.ChangeQuery == nil && request.Pin == nil && !request.IsBulk
}
