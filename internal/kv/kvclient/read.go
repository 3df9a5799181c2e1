package kvclient

import (
	"bytes"
	"context"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// maxKeysPerRead limits the keys of one request.
const maxKeysPerRead = 512

// read returns the successful response to request.
func (c *Client) read(ctx context.Context, schema *rowcodec.Schema, request *protocol.ReadRequest) (*protocol.ReadResponse, error) {
	return c.readInto(c.newOperation(ctx), schema, request, &protocol.ReadResponse{})
}

// readInto is read with the caller's operation and memory for the response.
func (c *Client) readInto(op operation, schema *rowcodec.Schema, request *protocol.ReadRequest, response *protocol.ReadResponse) (*protocol.ReadResponse, error) {
	if op.started != nil && op.started.takeSuccess(response) {
		return response, nil
	}
	if err := checkMayRead(op.ctx); err != nil {
		return nil, err
	}
	if pinned := findSnapshot(op.ctx); pinned != nil && !request.Scan.GetIsSample() {
		if err := pinned.read(op, schema, request, response); err != nil {
			return nil, err
		}
		return response, nil
	}
	s := c.acquireSlot()
	defer c.releaseSlot(s)
	for tracker := trackRequest(op.ctx, request); ; {
		response.Reset()
		e := exchange{client: c, slot: s, method: protocol.MethodRead, key: request.Key, request: request, response: response}
		err := e.run(&op)
		switch {
		case err != nil:
		case response.RequiredReport != nil: // Only takeSuccess has the report. The next attempt needs none.
		case response.Failure == nil:
			tracker.checkResponse(request, response)
			return response, nil
		case response.Failure.Code == protocol.FailureCode_SCHEMA_MISSING:
			err = c.pushMissingSchema(&op, request.Key, response.Detail.GetTableId(), schemaSet{schema})
		case response.Failure.Code == protocol.FailureCode_LOCKED:
			request.Horizon = response.Detail.GetHorizon()
			err = c.waitForLocks(&op, response.Detail.GetHolders())
		default:
			err = convertFailure(response.Failure, response.Detail)
		}
		if err != nil {
			return nil, err
		}
	}
}

// Get implements Executor. The read is linearizable.
func (c *Client) Get(ctx context.Context, schema *rowcodec.Schema, key []byte) ([]byte, error) {
	return c.getRow(c.newOperation(ctx), schema, key)
}

func (c *Client) getRow(op operation, schema *rowcodec.Schema, key []byte) ([]byte, error) {
	buffers := c.acquireReadBuffers(schema, key)
	defer c.releaseReadBuffers(buffers)
	op.isSheddable = true
	response, err := c.readInto(op, schema, &buffers.request, &buffers.response)
	if err != nil {
		return nil, err
	}
	row, _, err := protocol.ReadPackedRow(response.Rows)
	return row.Value, err
}

// GetMany implements Executor. Each row is read linearizably, but not all at one instant.
func (c *Client) GetMany(ctx context.Context, schema *rowcodec.Schema, keys [][]byte) ([][]byte, error) {
	rows, meter := make([][]byte, len(keys)), c.newRowMeter(ctx)
	defer meter.release()
	err := c.visitRows(ctx, schema, keys, meter, findReadSet(ctx).tracksChanges(), func(index int, row []byte, _ partitionVersion, _ *protocol.ChangeCursor) error {
		rows[index] = row
		return nil
	})
	if err != nil {
		return nil, err
	}
	return rows, nil
}

// rowVisitor receives the row at keys[index], or nil, and the state of its partition. Calls may be concurrent.
type rowVisitor func(index int, row []byte, version partitionVersion, cursor *protocol.ChangeCursor) error

// visitRows reads the rows at keys. meter is nil if visit keeps none of them. visit gets a cursor only with tracksChanges.
func (c *Client) visitRows(ctx context.Context, schema *rowcodec.Schema, keys [][]byte, meter *rowMeter, tracksChanges bool, visit rowVisitor) error {
	order := make([]int, len(keys)) // Indexes into keys, sorted by key.
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(left, right int) int { return bytes.Compare(keys[left], keys[right]) })
	op := c.newOperation(ctx)
	var groups [][]int
	for len(order) > 0 {
		entry, err := c.findRoute(&op, keys[order[0]])
		if err != nil {
			return err
		}
		count := 1
		for count < min(len(order), maxKeysPerRead) && entry.ContainsKey(keys[order[count]]) {
			count++
		}
		groups, order = append(groups, order[:count]), order[count:]
	}
	return runUntilError(len(groups), func(index int) error {
		return c.readGroup(ctx, schema, keys, groups[index], meter, tracksChanges, visit)
	})
}

// readGroup calls visit for each index in group, which is sorted by key.
func (c *Client) readGroup(
	ctx context.Context, schema *rowcodec.Schema, keys [][]byte, group []int, meter *rowMeter, tracksChanges bool, visit rowVisitor,
) error {
	for len(group) > 0 {
		reads := findReadSet(ctx)
		request := &protocol.ReadRequest{Key: keys[group[0]], TableId: schema.Table.Id, TableVersion: schema.Table.Version, TracksChanges: tracksChanges}
		for _, index := range group[1:] {
			request.MoreKeys = append(request.MoreKeys, keys[index])
		}
		response, err := c.readInto(c.newSheddableOperation(ctx), schema, request, &protocol.ReadResponse{})
		if err != nil {
			return err
		}
		if response.RowCount == 0 || response.RowCount > uint64(len(group)) {
			return sqlerror.New(sqlerror.Unknown, "store returned %d rows for %d keys", response.RowCount, len(group))
		}
		packed := response.Rows
		if err := meter.addBytes(len(packed)); err != nil {
			return err
		}
		for _, index := range group[:response.RowCount] {
			var row protocol.PackedRow
			if row, packed, err = protocol.ReadPackedRow(packed); err != nil {
				return err
			}
			if err := visit(index, row.Value, getVersion(request, response), response.ChangeCursor); err != nil {
				return err
			}
			if reads != nil {
				reads.addReads(1, len(row.Value), c.newKeyRead(schema, Row{keys[index], row.Value}, getVersion(request, response), response.ChangeCursor))
			}
		}
		group = group[response.RowCount:]
	}
	return nil
}
