package kvclient

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// finalVersion is above every version that a catalog can hold, and below that of a dropped table.
const finalVersion = math.MaxUint64 - 1

// LostPartitionFinder is a Directory that knows which partitions the operator has given up.
// A Client with such a Directory skips them in schema changes and in the resolution of transactions.
type LostPartitionFinder interface {
	// FindLostPartition returns the partition of key if its forgotten stores leave it no quorum, or nil.
	FindLostPartition(key []byte) *protocol.Descriptor
}

// skipLostPartition returns the end of key's partition if err is a timeout and that partition is lost.
// It then renews op, which has spent its time on that partition. Otherwise it returns nil.
func (c *Client) skipLostPartition(op *operation, key []byte, err error) (resumeKey []byte) {
	finder, ok := c.config.Directory.(LostPartitionFinder)
	if !ok || !sqlerror.HasCode(err, sqlerror.Retryable) {
		return nil
	}
	if resumeKey = finder.FindLostPartition(key).GetEnd(); resumeKey != nil {
		op.deadline = time.Now().Add(c.config.Timeout)
	}
	return resumeKey
}

// FenceTable makes every partition refuse the versions of table below its own, and then
// waits until each transaction that is prepared with one of them is resolved in table.
func (c *Client) FenceTable(ctx context.Context, table *protocol.Table) error {
	schema, err := rowcodec.NewSchema(table)
	if err != nil {
		return err
	}
	if err := c.PushSchema(ctx, table); err != nil {
		return err
	}
	return c.walkGroup(ctx, table.GroupId, nil, nil, maxParallelSchemaWrites,
		func(ctx context.Context, start, end []byte) ([]byte, error) {
			return c.waitForTableLocks(ctx, schema, start, end)
		})
}

// waitForTableLocks resolves the locks that the partition of start holds in a table, and returns the next key.
func (c *Client) waitForTableLocks(ctx context.Context, schema *rowcodec.Schema, start, end []byte) ([]byte, error) {
	table, bounds := schema.Table, schema.NewRange(schema.Primary, nil, rowcodec.Bound{}, rowcodec.Bound{})
	selection := &protocol.Selection{
		TableId: table.Id, TableVersion: table.Version, VectorLength: uint32(hashvector.GetVectorLength(table.Layout)),
		Start: start, End: end, Lower: bounds.Lower, Upper: bounds.Upper,
	}
	request := &protocol.ReadRequest{
		Key: start, ChecksTableLocks: true, Scan: &protocol.ScanRequest{Selection: selection, RowLimit: 1},
	}
	op := c.newOperation(ctx)
	response, err := c.readInto(op, schema, request, &protocol.ReadResponse{})
	switch resumeKey := c.skipLostPartition(&op, start, err); {
	case resumeKey != nil:
		return resumeKey, nil
	case errors.Is(err, ErrStaleSchema):
		return end, nil // A later step has begun, and either follows this wait or repeats it.
	case err != nil:
		return nil, err
	}
	return response.ResumeKey, nil
}

// DropTable makes every partition refuse table for good, and resolves the transactions that are prepared
// in it. It also finishes those whose commit record is under one of its keys.
//
// Invariant: after it succeeds, no transaction's outcome depends on a key of table. Only then may the
// table's group be deleted, because a missing commit record means an abort.
func (c *Client) DropTable(ctx context.Context, table *protocol.Table) error {
	final := table.CloneVT()
	final.Version = finalVersion
	if err := c.FenceTable(ctx, final); err != nil {
		return err
	}
	return c.walkGroup(ctx, table.GroupId, nil, nil, maxParallelSchemaWrites,
		func(ctx context.Context, start, _ []byte) ([]byte, error) {
			return c.dropTableInPartition(ctx, table.Id, start)
		})
}

// dropTableInPartition returns the next key once the partition of key reports no transaction of the table.
func (c *Client) dropTableInPartition(ctx context.Context, tableID uint32, key []byte) ([]byte, error) {
	for {
		request := &protocol.WriteRequest{Key: key, Command: &protocol.WriteRequest_DropTableId{DropTableId: tableID}}
		response, err := c.writeIdempotent(new(c.newOperation(ctx)), request, nil)
		if err != nil {
			return nil, err
		}
		records, holders := response.AbandonedRecords, response.AbandonedLocks
		if len(records)+len(holders) == 0 {
			return response.ResumeKey, nil
		}
		err = runUntilError(len(records)+len(holders), func(index int) error {
			if index >= len(records) {
				return c.resolveLock(new(c.newOperation(ctx)), holders[index-len(records)])
			}
			if err := c.resolveSpans(records[index], protocol.TransactionStep_RESOLVE_COMMITTED, nil, 0, c.config.Timeout); err != nil {
				return err
			}
			return c.deleteRecords([]*protocol.TransactionRef{records[index].Transaction})
		})
		if err != nil {
			return nil, fmt.Errorf("finish a transaction in its other partitions: %w", err)
		}
	}
}
