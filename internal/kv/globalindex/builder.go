// Package globalindex fills and verifies global indexes while their tables are being written.
package globalindex

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hotsplit/hotsplit/internal/base/invariants"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/backfill"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
)

// Limits on a backfill or a verification, which share the stores with the clients' requests.
const (
	maxIndexBatchRows       = 1024
	maxIndexBatchBytes      = 512 << 10
	maxParallelIndexBatches = 4
	// The batches of the first span grow from firstBatchRows. Only its progress survives a new
	// version of the table, which may come sooner than a full batch of slow expressions ends.
	firstBatchRows = 4
)

// Builder fills and verifies global indexes. It is safe for concurrent use.
type Builder struct {
	client *txn.Client
	runner *backfill.Runner
}

// NewBuilder returns a Builder whose steps runner paces. If runner is nil, they run at full speed.
func NewBuilder(client *txn.Client, runner *backfill.Runner) *Builder {
	return &Builder{client: client, runner: cmp.Or(runner, backfill.NewRunner(client.Client, nil))}
}

// BackfillGlobalIndex adds the entries of the existing rows from resumeKey, or from the start if that is
// nil. Every partition of the table must have schema. A row that the index cannot hold is error 1062, 1071 or 1118.
func (b *Builder) BackfillGlobalIndex(
	ctx context.Context, schema *rowcodec.Schema, index *rowcodec.Index, resumeKey []byte, progress backfill.Progress,
) error {
	return b.VisitRows(ctx, schema, resumeKey, progress, func(ctx context.Context, rows []scan.Row) error {
		return b.backfillBatch(ctx, schema, index, rows)
	})
}

// backfillBatch commits the entries of rows if their indexed columns are unchanged. It halves the
// batch after a conflict, and locks only a single row, so it cannot be part of a deadlock with many.
// A prepared write counts as a conflict, because under load a large batch always has one.
func (b *Builder) backfillBatch(ctx context.Context, schema *rowcodec.Schema, index *rowcodec.Index, rows []scan.Row) error {
	t := b.client.Begin()
	violation, err := t.FillEntries(ctx, schema, index, rows)
	if err == nil {
		err = t.Commit(context.WithValue(ctx, kvclient.LockIsConflictKey{}, true))
	}
	if !errors.Is(err, kvclient.ErrConflict) && !sqlerror.HasCode(err, sqlerror.TransactionTooLarge) {
		return cmp.Or(err, violation)
	}
	if half := len(rows) / 2; half > 0 {
		if rows, err = b.refreshRows(ctx, schema, rows); err != nil {
			return err
		}
		if err := b.backfillBatch(ctx, schema, index, rows[:half]); err != nil {
			return err
		}
		return b.backfillBatch(ctx, schema, index, rows[half:])
	}
	err = b.client.RunTransaction(ctx, func(t *txn.Transaction) error {
		current, err := t.NewReader(txn.ReadOptions{Lock: txn.ForShare}).Get(ctx, schema, rows[0].Key)
		if err == nil {
			violation, err = t.FillEntries(ctx, schema, index, []scan.Row{{Key: rows[0].Key, Value: current}})
		}
		return err
	})
	return cmp.Or(err, violation)
}

// refreshRows returns a copy of rows with their current values, which are nil for deleted rows.
func (b *Builder) refreshRows(ctx context.Context, schema *rowcodec.Schema, rows []scan.Row) ([]scan.Row, error) {
	keys := make([][]byte, len(rows))
	for position, row := range rows {
		keys[position] = row.Key
	}
	values, err := b.client.GetMany(ctx, schema, keys)
	if err != nil {
		return nil, err
	}
	refreshed := make([]scan.Row, len(rows))
	for position, row := range rows {
		refreshed[position] = scan.Row{Key: row.Key, Value: values[position]}
	}
	return refreshed, nil
}

// VisitRows is a paced visitBatches over the rows of schema from resumeKey, or from the start if that is nil. It reads no snapshot.
func (b *Builder) VisitRows(
	ctx context.Context, schema *rowcodec.Schema, resumeKey []byte, progress backfill.Progress, visit func(context.Context, []scan.Row) error,
) error {
	return b.visitBatches(ctx, schema, resumeKey, progress, func(ctx context.Context, rows []scan.Row) error {
		return b.runner.Pacer.RunStep(ctx, func() error { return visit(ctx, rows) })
	})
}

// visitBatches calls visit, concurrently and again after a retryable error, for batches that cover the table.
// A panic of visit becomes its error.
func (b *Builder) visitBatches(
	ctx context.Context, schema *rowcodec.Schema, resumeKey []byte, progress backfill.Progress,
	visit func(context.Context, []scan.Row) error,
) error {
	start, end := hashvector.GetGroupSpan(schema.Table.GroupId)
	if len(resumeKey) > 0 {
		start = resumeKey
	}
	spans, err := b.client.DivideSpan(ctx, start, end)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(maxParallelIndexBatches, min(b.runner.Pacer.CountSlots(), kvclient.MaxParallelRequests)))
	tracker := backfill.NewProgressTracker(spans, progress)
	for position, span := range spans {
		group.Go(func() error {
			visitBatch := func(ctx context.Context, rows []scan.Row) (err error) {
				defer invariants.RecoverPanic(&err)
				if err = b.runner.RetryUntilDone(ctx, func(*kvclient.Operation) error { return visit(ctx, rows) }); err == nil {
					tracker.Advance(position, rows[len(rows)-1].Key)
				}
				return err
			}
			cursor := &spanCursor{start: span.Start, end: span.End, batchRows: maxIndexBatchRows}
			if position == 0 {
				cursor.batchRows = firstBatchRows
			}
			for !cursor.isDone {
				if err := b.runner.RunScan(ctx, func(ctx context.Context) error { return b.continueSpan(ctx, schema, cursor, visitBatch) }); err != nil {
					return err
				}
			}
			tracker.Advance(position, span.End)
			return nil
		})
	}
	return group.Wait()
}

// spanCursor is the part of a span that remains to be visited.
type spanCursor struct {
	start, end     []byte
	batchRows      int
	isStartVisited bool
	isDone         bool
}

// continueSpan visits batches for backfill.MaxScanTime, and advances cursor past each.
func (b *Builder) continueSpan(ctx context.Context, schema *rowcodec.Schema, cursor *spanCursor, visit func(context.Context, []scan.Row) error) error {
	scanner := b.client.ScanSelection(ctx, schema, kvclient.SelectRows(schema, cursor.start, cursor.end))
	defer scanner.Close()
	for startTime := time.Now(); time.Since(startTime) < backfill.MaxScanTime; {
		var rows []scan.Row
		for byteCount := 0; len(rows) < cursor.batchRows && byteCount < maxIndexBatchBytes; {
			row, hasRow := scanner.Next()
			if !hasRow {
				break
			} else if cursor.isStartVisited && bytes.Equal(row.Key, cursor.start) {
				continue
			}
			rows, byteCount = append(rows, row), byteCount+len(row.Value)
		}
		if scanner.Err() != nil || len(rows) == 0 {
			cursor.isDone = scanner.Err() == nil
			return scanner.Err()
		}
		if err := visit(ctx, rows); err != nil {
			return err
		}
		cursor.start, cursor.isStartVisited = bytes.Clone(rows[len(rows)-1].Key), true
		cursor.batchRows = min(4*cursor.batchRows, maxIndexBatchRows)
	}
	return nil
}

// VerifyGlobalIndex returns an error unless each row has its entry in a public index and each entry
// has its row. It runs beside writes: a transaction confirms each discrepancy.
func (b *Builder) VerifyGlobalIndex(ctx context.Context, schema *rowcodec.Schema, index *rowcodec.Index) error {
	for _, scanned := range []*rowcodec.Schema{schema, index.Global.Entries} {
		comparison := indexComparison{b.client, schema, scanned, index}
		if err := b.visitBatches(ctx, scanned, nil, nil, comparison.verifyBatch); err != nil {
			return err
		}
	}
	return nil
}

// indexComparison looks up the counterparts of the rows of scanned, which is schema or the index's entries.
type indexComparison struct {
	client          *txn.Client
	schema, scanned *rowcodec.Schema
	index           *rowcodec.Index
}

func (c indexComparison) verifyBatch(ctx context.Context, rows []scan.Row) error {
	suspects, err := c.findUnmatched(ctx, c.client, rows)
	for position := 0; position < len(suspects) && err == nil; position++ {
		var confirmed []scan.Row
		key := suspects[position].Key
		err = c.client.RunTransaction(ctx, func(t *txn.Transaction) error {
			value, err := t.Get(ctx, c.scanned, key)
			if confirmed = nil; value != nil && err == nil {
				confirmed, err = c.findUnmatched(ctx, t, []scan.Row{{Key: key, Value: value}})
			}
			return err
		})
		if err == nil && confirmed != nil {
			err = fmt.Errorf("index and table disagree at key %x of %s", key, c.scanned.Table.FormatName())
		}
	}
	return err
}

func (c indexComparison) findUnmatched(ctx context.Context, reader txn.Executor, rows []scan.Row) (unmatched []scan.Row, err error) {
	other := c.schema
	if c.scanned == c.schema {
		other = c.index.Global.Entries
	}
	var candidates []scan.Row
	var keys, expected [][]byte
	for _, row := range rows {
		// An entry decodes as a row, and derives itself in the encoding of the current columns.
		key, entry, err := c.schema.DeriveEntry(c.index, row.Value)
		if err == nil && other == c.schema {
			if !bytes.Equal(key, row.Key) {
				unmatched = append(unmatched, row)
			}
			key, err = c.schema.DeriveRowKey(row.Value)
		}
		if err != nil {
			return nil, err
		} else if key != nil {
			candidates, keys, expected = append(candidates, row), append(keys, key), append(expected, entry)
		}
	}
	values, err := reader.GetMany(ctx, other, keys)
	for position := 0; position < len(values) && err == nil; position++ {
		var actual []byte
		if _, actual, err = c.schema.DeriveEntry(c.index, values[position]); !bytes.Equal(actual, expected[position]) {
			unmatched = append(unmatched, candidates[position])
		}
	}
	return unmatched, err
}
