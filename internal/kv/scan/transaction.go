package scan

import (
	"context"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// MaxScannedKeys limits the keys that a transaction's scans visit, because
// the commit visits them again while the stores apply nothing else.
const MaxScannedKeys = 250_000

// Transaction supplies the buffered writes that a scan must show, and records the checks that validate the scan.
type Transaction interface {
	// PrepareScan returns the buffered rows of tableScan's table under its prefix. A deleted row has no Value.
	PrepareScan(ctx context.Context, tableScan Scan) ([]Row, error)
	// AssumeRowFound says that the scan selects one of those rows.
	AssumeRowFound()
	// RecordRange adds check. The scan calls the result whenever it has extended check.
	RecordRange(schema *rowcodec.Schema, check *protocol.RangeCheck, isOrdered bool) KeyCounter
	// RecordListedRow makes a later read of row's key return row.
	RecordListedRow(schema *rowcodec.Schema, row Row) error
	// RecordIndexedRow follows the read of a stored row through a global index, and returns the transaction's version of it.
	RecordIndexedRow(ctx context.Context, schema *rowcodec.Schema, row Row) ([]byte, error)
	// CountRangeChecks returns the index of the next check of RecordRange or RecordIndexedRow.
	CountRangeChecks() int
	// DeleteRangeChecks removes the checks with indexes in [start, end).
	DeleteRangeChecks(start, end int)
}

// KeyCounter counts keyCount more keys against MaxScannedKeys. For an ordered scan they are an upper bound.
type KeyCounter func(ctx context.Context, keyCount uint64) error

// copyWrites makes the scan show the rows that its transaction has buffered.
func (s *Scanner) copyWrites(base *scanContext, tableScan Scan) error {
	writes, err := s.transaction.PrepareScan(base.ctx, tableScan)
	if len(writes) == 0 {
		return err
	}
	var evaluator expression.Evaluator
	schema, selection := base.schema, base.selection
	s.writtenKeys = make(map[string]bool, len(writes))
	for _, write := range writes {
		if s.writtenKeys[string(write.Key)] = true; write.Value == nil {
			continue
		}
		scannedKey, err := GetScannedKey(schema, selection, write)
		if err != nil {
			return err
		}
		if !selection.ContainsKey(scannedKey) {
			continue
		}
		if matches, err := evaluator.Match(schema, selection.Filter, write.Value); err != nil {
			return err
		} else if matches {
			s.written = append(s.written, newScannedRow(selection, s.order, protocol.PackedRow{Key: write.Key, Value: write.Value, IndexKey: scannedKey}))
		}
	}
	if sortRows(s.written, s.order); len(s.written) > 0 {
		s.transaction.AssumeRowFound()
	}
	return nil
}
