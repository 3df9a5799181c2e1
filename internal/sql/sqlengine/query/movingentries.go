package query

import (
	"cmp"
	"errors"
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// A batched copy is no snapshot, so its scan of an index can miss a row whose entry moves, or read it twice.
//
// Invariant: the rows of such a path are emitted only after a transaction of their own has validated all of them.
// If they are too many or keep changing, the table is read through an index with fixed entries instead.

const (
	// The validation delays the writes of the range: that of 12,000 rows took up to 2 s.
	maxMovingRangeKeys     = 1024
	maxMovingRangeBytes    = 4 << 20
	maxMovingRangeAttempts = 3
)

var errMovingRangeTooLarge = errors.New("the range exceeds maxMovingRangeKeys or maxMovingRangeBytes")

// readMovingEntries is readStoredRows for a path with hasMovingEntries.
func (t *table) readMovingEntries(path *accessPath, usesHints bool, emit func() error) error {
	if path.isDescending {
		slices.Reverse(path.ranges)
	}
	tableScan, residual, err := t.newScan(path)
	if err != nil {
		return err
	}
	reservation := t.NewReservation("a batched copy")
	defer reservation.Release()
	for range maxMovingRangeAttempts {
		rows, err := t.collectValidatedRows(path, tableScan, reservation)
		if err == nil {
			return consumeRows(rows, t.newConsumer(residual, emit))
		}
		reservation.Release()
		if !errors.Is(err, kvclient.ErrConflict) {
			break // The other index needs no validation, and reports an error that has another cause.
		}
	}
	t.requiresFixedEntries = true
	defer func() { t.requiresFixedEntries = false }()
	return t.readRows(path.conditions, usesHints, emit)
}

// collectValidatedRows returns the encoded rows of path at one instant.
func (t *table) collectValidatedRows(path *accessPath, tableScan scan.Scan, reservation *scalar.Reservation) (rows [][]byte, err error) {
	t.rangeTransaction = t.Client.Begin()
	defer func() {
		t.rangeTransaction.Rollback()
		t.rangeTransaction = nil
	}()
	isKept, err := t.rangeTransaction.TryScans(maxMovingRangeKeys, func() error {
		return t.scanRanges(path, tableScan, func(encoded []byte) error {
			if rows = append(rows, slices.Clone(encoded)); len(rows) > maxMovingRangeKeys || reservation.GetByteCount() > maxMovingRangeBytes {
				return errMovingRangeTooLarge
			}
			return reservation.AddEntry(len(encoded))
		})
	})
	if !isKept {
		return nil, cmp.Or(err, errMovingRangeTooLarge)
	}
	return rows, t.rangeTransaction.Commit(t.Context)
}

// hasFixedEntries reports whether a row keeps its key in index for as long as it matches alternatives.
// Otherwise a scan that is no snapshot can miss the row, or read it twice.
func (t *table) hasFixedEntries(index *rowcodec.Index, alternatives []alternative) bool {
	return !slices.ContainsFunc(index.KeyColumns, func(columnIndex int) bool {
		if slices.Contains(t.schema.Primary.KeyColumns, columnIndex) {
			return false
		}
		return slices.ContainsFunc(alternatives, func(current alternative) bool {
			if current.requiresNull(columnIndex) {
				return !alternatives[0].requiresNull(columnIndex)
			}
			first, span := alternatives[0].getInterval(t.schema, columnIndex), current.getInterval(t.schema, columnIndex)
			return !span.isPoint || !first.isPoint || t.schema.Columns[columnIndex].Compare(first.lower.Value, span.lower.Value) != 0
		})
	})
}
