package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// maxLockBatchSize limits the candidates that one round trip locks.
const maxLockBatchSize = 512

// unlockedRead is one run of a table under SKIP LOCKED. It filters and sorts candidates without locks,
// and then locks no more of them than the statement takes. As in MySQL, that is no consistent view of
// the range: the commit validates only the locked rows.
//
// Invariant: a row is emitted at most once, and at the position of its locked value. Otherwise one
// that changes during the scan could appear twice, or out of order.
type unlockedRead struct {
	*table
	path        *accessPath
	emit        func() error
	reservation *scalar.Reservation
	// sortKeys are those of table.order, by their position in candidate.sortValues.
	sortKeys    []sortKey
	pending     []candidate
	emittedKeys map[string]bool
	// moved holds, in order, the locked rows whose sort values differ from those of their candidates.
	moved []candidate
	// lastEmitted is the sort values of the latest row, or nil.
	lastEmitted []rowcodec.Value
}

// candidate is a row that may be locked. sortValues is nil if it has not been read.
type candidate struct {
	key        []byte
	sortValues []rowcodec.Value
}

func (t *table) skipsLockedRows() bool {
	return t.Transaction != nil && t.readOptions.Policy == txn.SkipLocked
}

// readUnlockedRows is readStoredRows for the rows that can be locked without a wait.
func (t *table) readUnlockedRows(path *accessPath, emit func() error) (err error) {
	r := &unlockedRead{table: t, path: path, emit: emit, reservation: t.NewReservation("SKIP LOCKED"), emittedKeys: map[string]bool{}}
	defer r.reservation.Release()
	if path.isDescending {
		slices.Reverse(path.ranges)
	}
	if path.isLookup {
		for index := 0; index < len(path.ranges) && err == nil; index++ {
			err = r.addCandidate(candidate{key: path.ranges[index].rowKey})
		}
	} else {
		err = r.scanCandidates()
	}
	if err == nil {
		err = r.lockPending()
	}
	if err == nil {
		err = r.emitMoved(nil)
	}
	return err
}

func (r *unlockedRead) scanCandidates() error {
	scan, residual, err := r.newScan(r.path)
	if err != nil {
		return err
	}
	for position, key := range r.order {
		r.sortKeys = append(r.sortKeys, sortKey{key.Expression, position, key.isDescending})
	}
	needsSort := len(r.order) > 0 && !r.path.isOrdered
	if r.isOrdered, scan.Limit = len(r.order) > 0, 1; needsSort {
		scan.Limit = 0
	}
	var unsorted []candidate
	// A volatile condition is evaluated once, on the locked row.
	residual = slices.DeleteFunc(residual, func(condition *scalar.Expression) bool { return condition.IsVolatile })
	consume := r.newConsumer(residual, func() error {
		found, err := r.newCandidate(r.schema.AppendKey(nil, r.source.Row))
		if err != nil {
			return err
		} else if !needsSort {
			return r.addCandidate(found)
		}
		found.sortValues, err = r.reservation.RetainRow(found.sortValues, len(found.key))
		unsorted = append(unsorted, found)
		return err
	})
	for _, current := range r.path.ranges {
		scan.Range = current.Range
		if err := r.scanRange(scan, consume); err != nil {
			return err
		}
	}
	slices.SortStableFunc(unsorted, r.compareCandidates)
	for _, next := range unsorted {
		if err := r.addCandidate(next); err != nil {
			return err
		}
	}
	return nil
}

// newCandidate describes the current row, which has rowKey.
func (r *unlockedRead) newCandidate(rowKey []byte) (candidate, error) {
	values := make([]rowcodec.Value, len(r.sortKeys))
	for position, key := range r.sortKeys {
		values[position] = r.source.Row[key.ColumnIndex]
	}
	return candidate{rowKey, values}, reserveSortKeys(r.Environment, r.sortKeys, values)
}

// addCandidate locks the pending candidates once they could reach the limit; without a limit, one at a time.
func (r *unlockedRead) addCandidate(next candidate) error {
	if r.pending = append(r.pending, next); len(r.pending) < min(r.limit-len(r.emittedKeys), maxLockBatchSize) {
		return nil
	}
	return r.lockPending()
}

func (r *unlockedRead) lockPending() error {
	batch := r.pending
	r.pending = nil
	return r.lockAndEmit(batch)
}

func (r *unlockedRead) lockAndEmit(batch []candidate) error {
	keys := make([][]byte, len(batch))
	for index, next := range batch {
		keys[index] = next.key
	}
	rows, err := r.getExecutor().GetMany(r.Context, r.schema, keys)
	for index := 0; index < len(rows) && err == nil; index++ {
		next := batch[index]
		if err = r.emitMoved(&next); err == nil && rows[index] != nil && !r.emittedKeys[string(next.key)] {
			err = r.newConsumer(r.path.conditions, func() error { return r.emitIfInOrder(next) })(rows[index])
		}
	}
	return err
}

// emitMoved emits the moved rows that sort before next, or all if that is nil.
func (r *unlockedRead) emitMoved(next *candidate) error {
	for len(r.moved) > 0 && (next == nil || r.compareCandidates(r.moved[0], *next) < 0) {
		first := r.moved[0]
		r.moved = r.moved[1:]
		if err := r.lockAndEmit([]candidate{first}); err != nil {
			return err
		}
	}
	return nil
}

// emitIfInOrder emits the current row, which is the locked value of expected. A row that has moved
// before the last emitted one is omitted, as by an index scan that has passed its position.
func (r *unlockedRead) emitIfInOrder(expected candidate) error {
	locked, err := r.newCandidate(expected.key)
	if err != nil {
		return err
	}
	if r.compareCandidates(expected, locked) != 0 {
		if r.lastEmitted == nil || compareRows(r.sortKeys, r.lastEmitted, locked.sortValues) <= 0 {
			position, _ := slices.BinarySearchFunc(r.moved, locked, r.compareCandidates)
			r.moved = slices.Insert(r.moved, position, locked)
		}
		return nil
	}
	r.emittedKeys[string(locked.key)], r.lastEmitted = true, locked.sortValues
	if err := r.reservation.AddEntry(len(locked.key)); err != nil {
		return err
	}
	return r.emit()
}

func (r *unlockedRead) compareCandidates(left, right candidate) int {
	return compareRows(r.sortKeys, left.sortValues, right.sortValues)
}
