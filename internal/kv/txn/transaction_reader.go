package txn

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/rowlock"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// maxLockingScanAttempts limits the repetitions of a scan whose rows change before they are locked.
const maxLockingScanAttempts = 1000

var errNoRowLocks error = sqlerror.New(sqlerror.NotSupported, "SKIP LOCKED requires a transaction that locks rows")

// ReadLock is the locking clause of a query.
type ReadLock uint8

// The locking clauses.
const (
	NoLock ReadLock = iota
	ForShare
	ForUpdate
)

// ReadOptions describe how a statement reads one table.
type ReadOptions struct {
	Lock   ReadLock
	Policy WaitPolicy
	// UnusedColumns are not validated in the rows that are read by key. The caller must ignore their values.
	UnusedColumns rowcodec.ColumnSet
	// IsUnvalidated, without a Lock, reads the latest rows and the transaction's own writes. The commit does not
	// check those rows, so the caller must: see Client.RunQuery.
	IsUnvalidated bool
}

// reader is a Transaction whose reads follow options.
type reader struct {
	*Transaction
	ReadOptions
}

// NewReader returns the transaction as an Executor whose reads follow options.
func (t *Transaction) NewReader(options ReadOptions) Executor {
	if options.IsUnvalidated {
		return &unvalidatedReader{t, ^options.UnusedColumns}
	} else if options == (ReadOptions{}) || !t.options.LocksRows && options.Policy != SkipLocked {
		return t
	}
	return &reader{t, options}
}

func (r *reader) newRequest(schema *rowcodec.Schema, purpose lockPurpose) *protocol.LockRequest {
	if r.Lock == ForShare {
		return newLockRequest(schema, rowlock.Shared, purpose)
	}
	return newLockRequest(schema, rowlock.Exclusive, purpose)
}

// Get implements Executor.
func (r *reader) Get(ctx context.Context, schema *rowcodec.Schema, key []byte) ([]byte, error) {
	if r.Lock == NoLock {
		return r.getColumns(ctx, schema, key, ^r.UnusedColumns)
	}
	rows, err := r.GetMany(ctx, schema, [][]byte{key})
	if err != nil {
		return nil, err
	}
	return rows[0], nil
}

// GetMany implements Executor. A skipped row is absent.
func (r *reader) GetMany(ctx context.Context, schema *rowcodec.Schema, keys [][]byte) ([][]byte, error) {
	if r.Lock == NoLock {
		return r.getManyColumns(ctx, schema, keys, ^r.UnusedColumns)
	} else if !r.options.LocksRows {
		return nil, errNoRowLocks
	}
	request := r.newRequest(schema, forRead)
	if err := r.lockRows(ctx, schema, request, r.Policy, keys...); err != nil {
		return nil, err
	}
	if r.Policy != SkipLocked {
		return r.Transaction.GetMany(ctx, schema, keys)
	}
	if r.locks.countLocks() >= MaxLockCount {
		return nil, sqlerror.New(
			sqlerror.TransactionTooLarge,
			"SKIP LOCKED has reached the limit of %d locks",
			MaxLockCount,
		)
	}
	rows := make([][]byte, len(keys))
	for index, key := range keys {
		if r.locks.findLock(key).includes(request.Mode, true) {
			var err error
			if rows[index], err = r.Transaction.Get(ctx, schema, key); err != nil {
				return nil, err
			}
		}
	}
	return rows, nil
}

// Scan implements Executor. It locks the rows that it selects, but not the gaps between them.
// With SkipLocked it returns only candidates, which the caller must lock and read again with GetMany.
func (r *reader) Scan(ctx context.Context, tableScan scan.Scan) *scan.Scanner {
	if r.Lock == NoLock {
		return r.Transaction.Scan(ctx, tableScan)
	}
	if ctx = withScanPolicy(ctx, r.Policy); r.Policy == SkipLocked {
		return r.scanCandidates(ctx, tableScan)
	}
	mark, locks, start := r.markScans(), r.getLocks(r.client), time.Now()
	defer func() { locks.scanStart = time.Time{} }()
	for range maxLockingScanAttempts {
		rows, isComplete, err := r.collectRows(ctx, tableScan)
		isCurrent := false
		if err == nil {
			isCurrent, err = r.lockScannedRows(ctx, tableScan.Schema, rows)
		}
		if isComplete && isCurrent {
			return scan.NewSliceScanner(rows)
		}
		// The client has seen none of these rows.
		if r.forgetScans(mark); err != nil {
			return scan.NewFailedScanner(err)
		} else if !isComplete {
			break
		}
		locks.scanStart = start
	}
	return r.Transaction.Scan(ctx, tableScan)
}

// scanMark is a position in the scans that a transaction has recorded.
type scanMark struct {
	checkCount, orderedCount int
	size                     scanSize
}

func (t *Transaction) markScans() scanMark {
	return scanMark{len(t.rangeChecks), len(t.orderedRanges), t.size.scanSize}
}

// forgetScans removes the scans after mark from validation.
func (t *Transaction) forgetScans(mark scanMark) {
	t.rangeChecks, t.orderedRanges = t.rangeChecks[:mark.checkCount], t.orderedRanges[:mark.orderedCount]
	t.size.byteCount -= t.size.rangeByteCount - mark.size.rangeByteCount
	t.size.scanSize = mark.size
}

// collectRows returns the first rows of scan that a transaction can lock and hold in memory.
func (r *reader) collectRows(ctx context.Context, scan scan.Scan) (rows []scan.Row, isComplete bool, err error) {
	scanner, byteCount := r.Transaction.Scan(ctx, scan), 0
	defer scanner.Close()
	for len(rows) < MaxLockCount && byteCount < maxCachedBytes {
		row, hasRow := scanner.Next()
		if !hasRow {
			return rows, true, scanner.Err()
		}
		rows, byteCount = append(rows, row), byteCount+len(row.Value)
	}
	return rows, false, nil
}

// lockScannedRows reports whether the rows were locked without a wait and are unchanged.
func (r *reader) lockScannedRows(ctx context.Context, schema *rowcodec.Schema, scanned []scan.Row) (bool, error) {
	keys, values := make([][]byte, len(scanned)), make(map[string][]byte, len(scanned))
	for index, row := range scanned {
		keys[index], values[string(row.Key)] = row.Key, row.Value
	}
	request := r.newRequest(schema, forScan)
	request.ConfirmsLeadership = false // The scan has.
	waitCount := r.getLocks(r.client).waitCount
	locked, err := r.acquireRows(ctx, schema, request, r.Policy, keys...)
	for index := 0; index < len(locked) && err == nil; index++ {
		err = r.recordLockedRead(schema, locked[index], false)
	}
	return err == nil && !slices.ContainsFunc(locked, func(row scan.Row) bool {
		return !bytes.Equal(row.Value, values[string(row.Key)]) || r.locks.waitCount != waitCount
	}), err
}

// Count implements Executor.
func (r *reader) Count(ctx context.Context, tableScan scan.Scan) (rowCount uint64, err error) {
	if r.Lock == NoLock {
		return r.Transaction.Count(ctx, tableScan)
	}
	tableScan.Order, tableScan.Limit = scan.Unordered, 0
	scanner := r.Scan(ctx, tableScan)
	defer scanner.Close()
	for _, hasRow := scanner.Next(); hasRow; _, hasRow = scanner.Next() {
		rowCount++
	}
	return rowCount, scanner.Err()
}

// prepareScan makes the stores' rows agree with what the transaction knows of the locked rows in
// the scanned hash vectors. Otherwise the scan would record rows that are about to change.
// Afterwards, a row that still has an increment lock is outside the scan, or is skipped by it.
func (t *Transaction) prepareScan(ctx context.Context, scan scan.Scan) error {
	if t.locks == nil || !t.locks.hasHadUnsettledLock {
		return nil
	}
	table := scan.Schema.Table
	for index := range t.locks.countLocks() {
		key, lock := t.locks.locks.Writes[index].Key, t.locks.locks.Writes[index].Annotation
		if !lock.isUnsettled() || !bytes.HasPrefix(key, scan.Range.Prefix) {
			continue
		}
		if id, _ := rowcodec.GetIndexID(table.Layout, key); id == table.Id {
			if lock.mode == rowlock.Increment && t.excludeIncrement(key, scan) {
				continue
			}
			if err := t.relockStoredRow(ctx, scan.Schema, key); err != nil {
				return err
			}
		}
	}
	return nil
}

// relockStoredRow waits until no pipelined commit or other increment can change the stored row at key, which is locked.
func (t *Transaction) relockStoredRow(ctx context.Context, schema *rowcodec.Schema, key []byte) error {
	mode, policy := t.locks.findLock(key).mode, Wait
	if mode == rowlock.Increment {
		mode, policy = rowlock.Exclusive, getScanPolicy(ctx)
	}
	return t.lockRows(ctx, schema, newLockRequest(schema, mode, forScan), policy, key)
}

type scanPolicyKey struct{}

// withScanPolicy returns a context under which a scan applies policy to the rows that its transaction has incremented.
func withScanPolicy(ctx context.Context, policy WaitPolicy) context.Context {
	if policy == Wait {
		return ctx
	}
	return context.WithValue(ctx, scanPolicyKey{}, policy)
}

func getScanPolicy(ctx context.Context) WaitPolicy {
	policy, _ := ctx.Value(scanPolicyKey{}).(WaitPolicy)
	return policy
}
