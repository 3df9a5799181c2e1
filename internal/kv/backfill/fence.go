package backfill

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// finalVersion is above every version that a catalog can hold, and below that of a dropped table.
const finalVersion = math.MaxUint64 - 1

// FenceTable makes every partition refuse the versions of table below its own, and then
// waits until each transaction that is prepared with one of them is resolved in table.
func (c *Runner) FenceTable(ctx context.Context, table *protocol.Table) error {
	return c.fenceTable(ctx, table, true)
}

// fenceTable returns kvclient.ErrStaleSchema if a partition has a later version, unless acceptsLaterVersion.
func (c *Runner) fenceTable(ctx context.Context, table *protocol.Table, acceptsLaterVersion bool) error {
	schema, err := rowcodec.NewSchema(table)
	if err != nil {
		return err
	}
	if err := c.PushSchema(ctx, table); err != nil {
		return err
	}
	return c.walkGroup(ctx, table.GroupId, nil, nil, maxParallelSchemaWrites,
		func(ctx context.Context, start, end []byte) ([]byte, error) {
			resumeKey, err := c.waitForTableLocks(ctx, schema, start, end)
			if acceptsLaterVersion && errors.Is(err, kvclient.ErrStaleSchema) {
				return end, nil // A later step has begun, and either follows this wait or repeats it.
			}
			return resumeKey, err
		})
}

// waitForTableLocks resolves the locks that the partition of start holds in a table, and returns the next key.
func (c *Runner) waitForTableLocks(ctx context.Context, schema *rowcodec.Schema, start, end []byte) ([]byte, error) {
	request := &protocol.ReadRequest{
		Key: start, ChecksTableLocks: true, Scan: &protocol.ScanRequest{Selection: kvclient.SelectRows(schema, start, end), RowLimit: 1},
	}
	op := c.NewOperation(ctx)
	response := &protocol.ReadResponse{}
	err := c.SendRead(op, schema, request, response)
	switch resumeKey := c.SkipLostPartition(&op, start, err); {
	case resumeKey != nil:
		return resumeKey, nil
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
func (c *Runner) DropTable(ctx context.Context, table *protocol.Table) error {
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
func (c *Runner) dropTableInPartition(ctx context.Context, tableID uint32, key []byte) ([]byte, error) {
	for {
		request := &protocol.WriteRequest{Key: key, Command: &protocol.WriteRequest_DropTableId{DropTableId: tableID}}
		response, err := c.WriteIdempotent(new(c.NewOperation(ctx)), request, nil)
		if err != nil {
			return nil, err
		}
		records, holders := response.AbandonedRecords, response.AbandonedLocks
		if len(records)+len(holders) == 0 {
			return response.ResumeKey, nil
		}
		err = kvclient.RunUntilError(len(records)+len(holders), func(index int) error {
			if index >= len(records) {
				return c.ResolveLock(new(c.NewOperation(ctx)), holders[index-len(records)])
			}
			if err := c.ResolveSpans(records[index], protocol.TransactionStep_RESOLVE_COMMITTED, nil, 0, c.Config.Timeout); err != nil {
				return err
			}
			return c.DeleteRecords([]*protocol.TransactionRef{records[index].Transaction})
		})
		if err != nil {
			return nil, fmt.Errorf("finish a transaction in its other partitions: %w", err)
		}
	}
}
