package scan

import (
	"bytes"
	"context"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/cpushare"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// A read of fewer keys costs a store no more than its message, so it is never bulk.
const minBulkKeyCount = 16

// GetMany returns one encoded row or nil for each key. Each row is read linearizably, but not all at one instant.
func (c *Reader) GetMany(ctx context.Context, schema *rowcodec.Schema, keys [][]byte) ([][]byte, error) {
	rows, meter := make([][]byte, len(keys)), c.NewRowMeter(ctx)
	defer meter.Release()
	err := c.visitRows(ctx, schema, keys, meter, FindReadSet(ctx).tracksChanges(), func(index int, row []byte, _ PartitionVersion, _ *protocol.ChangeCursor) error {
		rows[index] = row
		return nil
	})
	if err != nil {
		return nil, err
	}
	return rows, nil
}

// maxExistenceReads limits the requests of all calls of HasRows, each of which can return a page of rows.
const maxExistenceReads = 64

// HasRows reports for each key whether it has a row. Its memory does not depend on the size of the rows.
func (c *Reader) HasRows(ctx context.Context, schema *rowcodec.Schema, keys [][]byte) ([]bool, error) {
	groups, err := c.groupKeys(ctx, keys)
	if err != nil {
		return nil, err
	}
	hasRow := make([]bool, len(keys))
	return hasRow, kvclient.RunUntilError(len(groups), func(index int) error {
		if err := c.existenceReads.Acquire(ctx, 1); err != nil {
			return err
		}
		defer c.existenceReads.Release(1)
		return c.readGroup(ctx, schema, keys, groups[index], nil, false, func(index int, row []byte, _ PartitionVersion, _ *protocol.ChangeCursor) error {
			hasRow[index] = row != nil
			return nil
		})
	})
}

// rowVisitor receives the row at keys[index], or nil, and the state of its partition. Calls may be concurrent.
type rowVisitor func(index int, row []byte, version PartitionVersion, cursor *protocol.ChangeCursor) error

// visitRows reads the rows at keys. meter is nil if visit keeps none of them. visit gets a cursor only with tracksChanges.
func (c *Reader) visitRows(ctx context.Context, schema *rowcodec.Schema, keys [][]byte, meter *RowMeter, tracksChanges bool, visit rowVisitor) error {
	groups, err := c.groupKeys(ctx, keys)
	if err != nil {
		return err
	}
	return kvclient.RunUntilError(len(groups), func(index int) error {
		return c.readGroup(ctx, schema, keys, groups[index], meter, tracksChanges, visit)
	})
}

// groupKeys returns the indexes into keys, sorted by key, in groups that one request can read.
func (c *Reader) groupKeys(ctx context.Context, keys [][]byte) ([][]int, error) {
	order := make([]int, len(keys))
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(left, right int) int { return bytes.Compare(keys[left], keys[right]) })
	op := c.NewOperation(ctx)
	var groups [][]int
	for len(order) > 0 {
		entry, err := c.FindRoute(&op, keys[order[0]])
		if err != nil {
			return nil, err
		}
		count := 1
		for count < min(len(order), kvclient.MaxKeysPerRead) && entry.ContainsKey(keys[order[count]]) {
			count++
		}
		groups, order = append(groups, order[:count]), order[count:]
	}
	return groups, nil
}

// readGroup calls visit for each index in group, which is sorted by key.
func (c *Reader) readGroup(
	ctx context.Context, schema *rowcodec.Schema, keys [][]byte, group []int, meter *RowMeter, tracksChanges bool, visit rowVisitor,
) error {
	for len(group) > 0 {
		reads := FindReadSet(ctx)
		request := &protocol.ReadRequest{Key: keys[group[0]], TableId: schema.Table.Id, TableVersion: schema.Table.Version, TracksChanges: tracksChanges}
		for _, index := range group[1:] {
			request.MoreKeys = append(request.MoreKeys, keys[index])
		}
		op := c.NewSheddableOperation(ctx)
		if len(group) >= minBulkKeyCount {
			c.markIfBulk(cpushare.FindStatement(ctx), &op, request)
		}
		response, err := c.ReadInto(op, schema, request, &protocol.ReadResponse{})
		if err != nil {
			return err
		}
		if response.RowCount == 0 || response.RowCount > uint64(len(group)) {
			return sqlerror.New(sqlerror.Unknown, "store returned %d rows for %d keys", response.RowCount, len(group))
		}
		packed := response.Rows
		if err := meter.AddBytes(len(packed)); err != nil {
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
				reads.AddReads(1, len(row.Value), c.NewKeyRead(schema, Row{keys[index], row.Value}, getVersion(request, response), response.ChangeCursor))
			}
		}
		group = group[response.RowCount:]
	}
	return nil
}
