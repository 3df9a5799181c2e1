package txn

import (
	"bytes"
	"context"
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/rowlock"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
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
func (t *Transaction) RegisterLockUpgrades(ctx context.Context, reads *scan.ReadSet) {
	if t == nil || reads.Snapshot == nil {
		return
	}
	reads.UpgradeLocks = func() error {
		for _, extent := range reads.GetExtents() {
			if err := t.upgradeIncrementsIn(ctx, extent); err != nil {
				return err
			}
		}
		return nil
	}
}

func (t *Transaction) upgradeIncrementsIn(ctx context.Context, extent scan.Extent) error {
	spans := kvclient.UniteSpans(extent.AppendSpans(nil))
	for _, write := range t.writes.Writes {
		if write.Annotation.replay == nil || write.Annotation.schema.Table.Id != extent.Scan.Schema.Table.Id {
			continue
		}
		if slices.ContainsFunc(spans, func(span kvclient.KeySpan) bool { return span.ContainsKey(write.Key) }) &&
			!extent.ExcludesRow(scan.Row{Key: write.Key, Value: write.Value}) {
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
func (r *unvalidatedReader) Scan(ctx context.Context, scan scan.Scan) *scan.Scanner {
	scan.IsUnvalidated = true
	return r.scanUnvalidated(ctx, scan, false)
}

// Count implements Executor.
func (r *unvalidatedReader) Count(ctx context.Context, scan scan.Scan) (uint64, error) {
	defer r.forgetScans(r.markScans())
	scan.IsUnvalidated = true
	return r.Transaction.Count(ctx, scan)
}

// scanCandidates is an unvalidated scan that takes scan.Limit only as a sign that its caller will stop early.
func (t *Transaction) scanCandidates(ctx context.Context, scan scan.Scan) *scan.Scanner {
	growsLimit := scan.Limit > 0
	scan.Limit = 0
	return t.scanUnvalidated(ctx, scan, growsLimit)
}

// scanUnvalidated is Scan without checks in the commit.
func (t *Transaction) scanUnvalidated(ctx context.Context, tableScan scan.Scan, growsLimit bool) *scan.Scanner {
	scanner := t.Scan(ctx, tableScan)
	return scanner.Intercept(func() (scan.Row, bool) {
		defer t.forgetScans(t.markScans())
		if growsLimit {
			scanner.GrowLimit(minCandidateCount)
		}
		t.isScanningUnvalidated = true
		defer func() { t.isScanningUnvalidated = false }()
		return scanner.Next()
	})
}
