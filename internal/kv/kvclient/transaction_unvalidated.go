package kvclient

import (
	"bytes"
	"context"
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/rowlock"
)

// minCandidateCount rows are read first by a scan with SkipLocked; each later read takes twice as many.
const minCandidateCount = 32

// unvalidatedReader is a Transaction whose reads are neither cached nor checked by its commit.
type unvalidatedReader struct {
	*Transaction
	columns rowcodec.ColumnSet // Those that the caller uses of the rows that it reads by key.
}

// Get implements Executor.
func (r *unvalidatedReader) Get(ctx context.Context, schema *rowcodec.Schema, key []byte) ([]byte, error) {
	rows, err := r.GetMany(ctx, schema, [][]byte{key})
	if err != nil {
		return nil, err
	}
	return rows[0], nil
}

// GetMany implements Executor.
func (r *unvalidatedReader) GetMany(ctx context.Context, schema *rowcodec.Schema, keys [][]byte) ([][]byte, error) {
	var storedKeys [][]byte
	for _, key := range keys {
		if r.readsStoredRow(key) {
			storedKeys = append(storedKeys, key)
		}
	}
	stored, err := r.client.GetMany(ctx, schema, storedKeys)
	rows := make([][]byte, len(keys))
	for index := 0; index < len(keys) && err == nil; index++ {
		if len(storedKeys) > 0 && bytes.Equal(storedKeys[0], keys[index]) {
			rows[index], stored, storedKeys = stored[0], stored[1:], storedKeys[1:]
		} else {
			rows[index], err = r.getColumns(ctx, schema, keys[index], r.columns)
		}
	}
	return rows, err
}

// RegisterLockUpgrades makes a query on a snapshot upgrade the increments that it may read before it sends rows.
// The body of RunQuery calls it first. t may be nil.
func (t *Transaction) RegisterLockUpgrades(ctx context.Context, reads *ReadSet) {
	if t == nil || reads.snapshot == nil {
		return
	}
	reads.upgradeLocks = func() error {
		for _, extent := range reads.listExtents() {
			if err := t.upgradeIncrementsIn(ctx, extent); err != nil {
				return err
			}
		}
		return nil
	}
}

func (t *Transaction) upgradeIncrementsIn(ctx context.Context, extent Extent) error {
	spans := uniteSpans(extent.appendSpans(nil))
	for _, write := range t.writes.Writes {
		if write.Annotation.replay == nil || write.Annotation.schema.Table.Id != extent.Scan.Schema.Table.Id {
			continue
		}
		if slices.ContainsFunc(spans, func(span keySpan) bool { return span.containsKey(write.Key) }) &&
			!extent.excludesRow(Row{write.Key, write.Value}) {
			if _, err := t.upgradeIncrement(ctx, write.Key, rowcodec.AllColumns, Wait); err != nil {
				return err
			}
		}
	}
	return nil
}

// readsStoredRow reports whether the transaction has assigned none of the columns that the caller uses.
// Under a shared increment lock, other transactions can have changed them since its write.
func (r *unvalidatedReader) readsStoredRow(key []byte) bool {
	index := r.writes.Find(key)
	if index < 0 {
		return true
	}
	replayed := r.writes.Writes[index].Annotation.replay
	return replayed != nil && replayed.assigned&r.columns == 0 && r.locks.findLock(key).mode == rowlock.Increment
}

// Scan implements Executor.
func (r *unvalidatedReader) Scan(ctx context.Context, scan Scan) *Scanner {
	scan.isUnvalidated = true
	return &Scanner{order: scan.Order, source: &unvalidatedSource{transaction: r.Transaction, scanner: r.Transaction.Scan(ctx, scan)}}
}

// Count implements Executor.
func (r *unvalidatedReader) Count(ctx context.Context, scan Scan) (uint64, error) {
	defer r.forgetScans(r.markScans())
	scan.isUnvalidated = true
	return r.Transaction.Count(ctx, scan)
}

// scanCandidates is an unvalidated scan that takes scan.Limit only as a sign that its caller will stop early.
func (t *Transaction) scanCandidates(ctx context.Context, scan Scan) *Scanner {
	source := &unvalidatedSource{transaction: t, growsLimit: scan.Limit > 0}
	scan.Limit = 0
	source.scanner = t.Scan(ctx, scan)
	return &Scanner{order: scan.Order, source: source}
}

// unvalidatedSource delivers the rows of a transaction's scan, and removes its checks from the commit.
type unvalidatedSource struct {
	transaction *Transaction
	scanner     *Scanner
	growsLimit  bool
	row         [1]scannedRow
}

func (s *unvalidatedSource) fetchRows(int) (rows []scannedRow, isLast bool, err error) {
	defer s.transaction.forgetScans(s.transaction.markScans())
	scanner := s.scanner
	if s.growsLimit && scanner.returnedCount == scanner.limit { // The limit sizes the next read.
		scanner.limit = 2*scanner.limit + minCandidateCount
	}
	s.transaction.isScanningUnvalidated = true
	row, hasRow := scanner.Next()
	if s.transaction.isScanningUnvalidated = false; !hasRow {
		return nil, true, scanner.Err()
	}
	s.row[0].Row = row
	return s.row[:], false, nil
}

func (s *unvalidatedSource) close() { s.scanner.Close() }
