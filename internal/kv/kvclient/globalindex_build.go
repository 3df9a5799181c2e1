package kvclient

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/mutation"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// Limits on a backfill or a verification, which share the stores with the clients' requests.
const (
	maxIndexBatchRows       = 1024
	maxIndexBatchBytes      = 512 << 10
	maxParallelIndexBatches = 4
)

// BackfillGlobalIndex adds the entries of the existing rows from resumeKey, or from the start if that is
// nil. Every partition of the table must have schema. A row that the index cannot hold is error 1062 or
// 1071; all other errors are retryable.
func (c *Client) BackfillGlobalIndex(
	ctx context.Context, schema *rowcodec.Schema, index *rowcodec.Index, resumeKey []byte, progress Progress,
) error {
	err := c.visitBatches(ctx, schema, resumeKey, progress, func(ctx context.Context, rows []Row) error {
		return c.pacer.runStep(ctx, func() error { return c.backfillBatch(ctx, schema, index, rows) })
	})
	if err == nil || sqlerror.HasCode(err, sqlerror.DuplicateKey) || sqlerror.HasCode(err, sqlerror.KeyTooLong) ||
		sqlerror.HasCode(err, sqlerror.RowTooLarge) {
		return err
	}
	return sqlerror.New(sqlerror.Retryable, "backfill index %s: %v", index.Name, err)
}

// backfillBatch commits the entries of rows if their indexed columns are unchanged. It halves the
// batch after a conflict, and locks only a single row, so it cannot be part of a deadlock with many.
// A prepared write counts as a conflict, because under load a large batch always has one.
func (c *Client) backfillBatch(ctx context.Context, schema *rowcodec.Schema, index *rowcodec.Index, rows []Row) error {
	t := c.Begin()
	violation, err := t.fillEntries(ctx, schema, index, rows)
	if err == nil {
		err = t.Commit(context.WithValue(ctx, lockIsConflictKey{}, true))
	}
	if !errors.Is(err, errConflict) && !sqlerror.HasCode(err, sqlerror.TransactionTooLarge) {
		return cmp.Or(err, violation)
	}
	if half := len(rows) / 2; half > 0 {
		if rows, err = c.refreshRows(ctx, schema, rows); err != nil {
			return err
		}
		if err := c.backfillBatch(ctx, schema, index, rows[:half]); err != nil {
			return err
		}
		return c.backfillBatch(ctx, schema, index, rows[half:])
	}
	err = c.RunTransaction(ctx, func(t *Transaction) error {
		current, err := t.NewReader(ReadOptions{Lock: ForShare}).Get(ctx, schema, rows[0].Key)
		if err == nil {
			violation, err = t.fillEntries(ctx, schema, index, []Row{{rows[0].Key, current}})
		}
		return err
	})
	return cmp.Or(err, violation)
}

// refreshRows returns a copy of rows with their current values, which are nil for deleted rows.
func (c *Client) refreshRows(ctx context.Context, schema *rowcodec.Schema, rows []Row) ([]Row, error) {
	keys := make([][]byte, len(rows))
	for position, row := range rows {
		keys[position] = row.Key
	}
	values, err := c.GetMany(ctx, schema, keys)
	if err != nil {
		return nil, err
	}
	refreshed := make([]Row, len(rows))
	for position, row := range rows {
		refreshed[position] = Row{row.Key, values[position]}
	}
	return refreshed, nil
}

// fillEntries records rows as read and writes their entries. A violation is real only if the commit succeeds.
func (t *Transaction) fillEntries(
	ctx context.Context, schema *rowcodec.Schema, index *rowcodec.Index, rows []Row,
) (violation, err error) {
	t.firstRead.disprove() // It has not read rows itself.
	var rowKeys, keys, entries [][]byte
	for _, row := range rows {
		key, entry, err := schema.DeriveEntry(index, row.Value)
		if err = cmp.Or(err, t.recordRead(schema, row, index.Global.StoredColumns, false)); err != nil {
			return nil, err
		} else if key != nil {
			rowKeys, keys, entries = append(rowKeys, row.Key), append(keys, key), append(entries, entry)
		}
	}
	if t.ctx = ctx; index.Unique {
		_, err = t.GetMany(ctx, index.Global.Entries, keys)
	}
	for i := 0; i < len(keys) && err == nil; i++ {
		err = mutation.PutGlobalEntry((*transactionStorage)(t), schema, index, rowKeys[i], keys[i], entries[i])
	}
	if sqlerror.HasCode(err, sqlerror.DuplicateKey) {
		return err, nil
	}
	return nil, err
}

// visitBatches calls visit, concurrently and again after a retryable error, for batches that cover the table.
func (c *Client) visitBatches(
	ctx context.Context, schema *rowcodec.Schema, resumeKey []byte, progress Progress,
	visit func(context.Context, []Row) error,
) error {
	start, end := hashvector.GetGroupSpan(schema.Table.GroupId)
	if len(resumeKey) > 0 {
		start = resumeKey
	}
	spans, err := c.DivideSpan(ctx, start, end)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(maxParallelIndexBatches, min(c.pacer.countSlots(), maxParallelRequests)))
	tracker := &progressTracker{spans: spans, progress: progress}
	for position, span := range spans {
		group.Go(func() error {
			err := c.visitSpan(ctx, schema, span, func(rows []Row) error {
				err := c.retryUntilDone(ctx, func(*operation) error { return visit(ctx, rows) })
				if err == nil {
					tracker.advance(position, rows[len(rows)-1].Key)
				}
				return err
			})
			if err == nil {
				tracker.advance(position, span.End)
			}
			return err
		})
	}
	return group.Wait()
}

func (c *Client) visitSpan(
	ctx context.Context, schema *rowcodec.Schema, span *protocol.KeySpan, visit func([]Row) error,
) error {
	all := schema.NewRange(schema.Primary, nil, rowcodec.Bound{}, rowcodec.Bound{})
	base, _ := c.newScanContext(ctx, nil, Scan{Schema: schema, Range: all})
	base.selection = base.selection.WithSpan(span.Start, span.End)
	scanner := &Scanner{source: &storageOrderSource{scanContext: base}}
	defer scanner.Close()
	for {
		var rows []Row
		for byteCount := 0; len(rows) < maxIndexBatchRows && byteCount < maxIndexBatchBytes; {
			row, hasRow := scanner.Next()
			if !hasRow {
				break
			}
			rows, byteCount = append(rows, row), byteCount+len(row.Value)
		}
		if scanner.Err() != nil || len(rows) == 0 {
			return scanner.Err()
		}
		if err := visit(rows); err != nil {
			return err
		}
	}
}

// VerifyGlobalIndex returns an error unless each row has its entry in a public index and each entry
// has its row. It runs beside writes: a transaction confirms each discrepancy.
func (c *Client) VerifyGlobalIndex(ctx context.Context, schema *rowcodec.Schema, index *rowcodec.Index) error {
	for _, scanned := range []*rowcodec.Schema{schema, index.Global.Entries} {
		comparison := indexComparison{c, schema, scanned, index}
		if err := c.visitBatches(ctx, scanned, nil, nil, comparison.verifyBatch); err != nil {
			return err
		}
	}
	return nil
}

// indexComparison looks up the counterparts of the rows of scanned, which is schema or the index's entries.
type indexComparison struct {
	client          *Client
	schema, scanned *rowcodec.Schema
	index           *rowcodec.Index
}

func (c indexComparison) verifyBatch(ctx context.Context, rows []Row) error {
	suspects, err := c.findUnmatched(ctx, c.client, rows)
	for position := 0; position < len(suspects) && err == nil; position++ {
		var confirmed []Row
		key := suspects[position].Key
		err = c.client.RunTransaction(ctx, func(t *Transaction) error {
			value, err := t.Get(ctx, c.scanned, key)
			if confirmed = nil; value != nil && err == nil {
				confirmed, err = c.findUnmatched(ctx, t, []Row{{key, value}})
			}
			return err
		})
		if err == nil && confirmed != nil {
			err = fmt.Errorf("index and table disagree at key %x of %s", key, c.scanned.Table.FormatName())
		}
	}
	return err
}

func (c indexComparison) findUnmatched(ctx context.Context, reader Executor, rows []Row) (unmatched []Row, err error) {
	other := c.schema
	if c.scanned == c.schema {
		other = c.index.Global.Entries
	}
	var candidates []Row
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
