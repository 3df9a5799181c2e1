package txn

import (
	"bytes"
	"context"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/rowlock"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// Scan implements Executor. It sees the transaction's earlier writes, but not later ones.
func (t *Transaction) Scan(ctx context.Context, scan scan.Scan) *scan.Scanner {
	return t.client.NewScanner(t.trackReads(ctx), scanRecorder{t}, scan)
}

// Count implements Executor.
func (t *Transaction) Count(ctx context.Context, scan scan.Scan) (uint64, error) {
	return t.client.CountRows(t.trackReads(ctx), scanRecorder{t}, scan)
}

// scanRecorder is a Transaction as a scan.Transaction.
type scanRecorder struct{ *Transaction }

func (t scanRecorder) PrepareScan(ctx context.Context, tableScan scan.Scan) (rows []scan.Row, err error) {
	if err := t.prepareScan(ctx, tableScan); err != nil {
		return nil, err
	}
	for position := range t.writes.Writes {
		write := &t.writes.Writes[position]
		if write.IsSuperseded || write.Annotation.schema.Table.Id != tableScan.Schema.Table.Id ||
			!bytes.HasPrefix(write.Key, tableScan.Range.Prefix) || !isRowWrite(write) {
			continue
		} else if hasOtherTypes(write.Annotation.schema, tableScan.Schema) {
			return nil, kvclient.ErrConflict
		}
		t.recordQueriedKey(ctx, write.Key)
		if t.locks.findLock(write.Key).mode != rowlock.Increment { // See prepareScan.
			rows = append(rows, scan.Row{Key: write.Key, Value: t.observeWrite(write)})
		}
	}
	return rows, nil
}

func (t scanRecorder) RecordRange(schema *rowcodec.Schema, check *protocol.RangeCheck, isOrdered bool) scan.KeyCounter {
	if t.recordRange(schema, check); !isOrdered {
		return func(ctx context.Context, keyCount uint64) error { return t.addScannedKeys(ctx, nil, keyCount) }
	}
	scanned := &orderedRange{schema: schema, check: check, isExact: true}
	if !t.size.hasUnrecordedRanges {
		t.orderedRanges = append(t.orderedRanges, scanned)
	}
	return func(ctx context.Context, keyCount uint64) error {
		if scanned.isExact {
			keyCount += getMaxVectorCost(check.Selection)
		}
		return t.addScannedKeys(ctx, scanned, keyCount)
	}
}

func (t scanRecorder) RecordListedRow(schema *rowcodec.Schema, row scan.Row) error {
	return t.recordRead(schema, row, rowcodec.AllColumns, false)
}

// RecordIndexedRow records the read as a range, which a locking scan can forget before it repeats.
func (t scanRecorder) RecordIndexedRow(ctx context.Context, schema *rowcodec.Schema, row scan.Row) ([]byte, error) {
	if t.writes.Find(row.Key) >= 0 || t.locks.findLock(row.Key).isProposed {
		return t.Get(ctx, schema, row.Key)
	}
	t.recordRowAsRange(schema, row)
	return row.Value, nil
}

func (t scanRecorder) CountRangeChecks() int { return len(t.rangeChecks) }

func (t scanRecorder) DeleteRangeChecks(start, end int) {
	t.rangeChecks = slices.Delete(t.rangeChecks, start, end)
}

// recordRowAsRange adds a range check of row, unless t.rangeChecks has an equal one.
// An absent row always gets a check, because EndStatement needs those of each statement.
func (t *Transaction) recordRowAsRange(schema *rowcodec.Schema, row scan.Row) {
	check := t.client.NewKeyCheck(schema, row)
	index, wasRecorded := t.rowRangeIndexes[string(row.Key)]
	if wasRecorded && row.Value != nil && index < len(t.rangeChecks) && t.rangeChecks[index].EqualVT(check) {
		t.statement.addKeyRead(nil, row.Value)
		return
	}
	if t.rowRangeIndexes == nil || len(t.rowRangeIndexes) > 2*len(t.rangeChecks) { // forgetScans leaves stale entries.
		t.rowRangeIndexes = map[string]int{}
	}
	t.rowRangeIndexes[string(row.Key)] = len(t.rangeChecks)
	t.recordRange(schema, check)
}
