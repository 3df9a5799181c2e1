package txn

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/mutation"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// maxCachedBytes limits the rows that a transaction keeps for repeated reads.
const maxCachedBytes = MaxTransactionBytes

// Transaction is a serializable Executor. It buffers its writes, reads them back, and
// validates its reads in Commit; until then, the reads need not be consistent with each other.
// With TransactionOptions.LocksRows it must end in Commit or Rollback. It is not safe for concurrent use.
type Transaction struct {
	*commitBuffers // Nil after Commit.
	client         *Client
	isPlanned      bool // work is built.
	startedCommit  *PendingCall
	options        TransactionOptions
	startedRequest *protocol.LockRequest // Sent by StartInsert.
	parent         parentInsert
	rangeLocks     *rangeLocks // Nil unless a RowWatch has locked its span.
	watch          *RowWatch   // Nil unless one is open.
	// visitedKeyCount is an upper bound of the keys of all scans, including those that the commit does not validate.
	visitedKeyCount uint64

	rowChecks   []*protocol.RowCheck
	reads       map[string]rowRead
	cachedBytes int
	rangeChecks []*protocol.RangeCheck
	spilled     *spilledChecks
	outdated    outdatedChecks
	statement   statementReads
	retained    retainedChecks
	// hasUnconfirmedRead is set by a lock whose row was not read linearizably.
	hasUnconfirmedRead bool
	// isScanningUnvalidated is set while an unvalidatedSource reads. A list would record its rows by key.
	isScanningUnvalidated bool
	// skipsGrouping is set during runUngrouped.
	skipsGrouping bool
	// hasMixedVersions is set once a row has been read under two versions of its table.
	hasMixedVersions bool
	// undoneIncrements holds, by key, the writes that RollbackTo has undone while their lock was shared.
	undoneIncrements map[string]writeAnnotation

	orderedRanges   []*orderedRange
	rowRangeIndexes map[string]int    // Into rangeChecks, by row key; see recordRowAsRange.
	groupCosts      map[string]uint64 // From the latest countGroupedKeys, by encoded selection.
	firstRead       scan.FirstRead

	snapshot          scan.TransactionSnapshot
	exportedTimestamp hlc.Timestamp
	// hasLeftSnapshot is set by a write, and by a read without isInSnapshotQuery.
	hasLeftSnapshot, isInSnapshotQuery bool

	// The context of the Mutate call in progress, for transactionStorage.
	ctx           context.Context
	isBlindInsert bool
	// lastChange is the latest written row of a table with ForeignKeyColumns.
	lastChange rowChange
}

type rowRead struct {
	check    *protocol.RowCheck
	value    []byte
	isCached bool
	isLocked bool
	// IsRetained says that a set from NewReadSet has this read.
	isRetained bool
}

// Savepoint is a position in a transaction's writes.
type Savepoint int

// Begin starts a transaction without contacting any store.
func (c *Client) Begin() *Transaction {
	buffers := c.commitBuffers.acquire()
	buffers.evaluator.UniqueIndexesOnly, buffers.evaluator.MaintainsGlobalIndexes = true, true
	buffers.evaluator.DefersUnfinishedIndexes, buffers.expressions.UpdateTimeLimiter = true, c
	buffers.evaluator.SetUpdateTimeLimiter(c)
	return &Transaction{commitBuffers: buffers, client: c}
}

// RunTransaction runs body in a transaction and commits it. After a conflict
// it repeats both, until the timeout has passed.
func (c *Client) RunTransaction(ctx context.Context, body func(*Transaction) error) error {
	op := c.NewOperation(ctx)
	for waitAllowance := getLockWaitTimeout(ctx); ; {
		waitDuration, err := c.runAttempt(ctx, body)
		if !errors.Is(err, kvclient.ErrConflict) {
			return err
		}
		// Waits for row locks do not count against the timeout. The allowance ends a starved transaction.
		waitDuration = min(waitDuration, waitAllowance)
		op.Deadline, waitAllowance = op.Deadline.Add(waitDuration), waitAllowance-waitDuration
		if err := op.WaitToRetry("other transactions kept changing the rows"); err != nil {
			return err
		}
	}
}

// runAttempt also returns how long body has waited for row locks.
func (c *Client) runAttempt(ctx context.Context, body func(*Transaction) error) (waitDuration time.Duration, err error) {
	transaction := c.Begin()
	defer transaction.Rollback()
	transaction.SetOptions(TransactionOptions{LocksRows: true})
	if err = body(transaction); transaction.locks != nil {
		waitDuration = transaction.locks.waitDuration
	}
	if err != nil && !kvclient.MayDependOnRows(err) {
		return waitDuration, err
	} else if err != nil {
		transaction.RollbackTo(0) // The error stands only if the reads show one state.
	}
	return waitDuration, cmp.Or(transaction.Commit(ctx), err)
}

// GetSavepoint returns the current position.
func (t *Transaction) GetSavepoint() Savepoint {
	return Savepoint(len(t.writes.Writes))
}

// RollbackTo undoes the writes after savepoint. The reads are still validated.
func (t *Transaction) RollbackTo(savepoint Savepoint) {
	count := min(int(savepoint), len(t.writes.Writes))
	for index := count; index < len(t.writes.Writes); index++ {
		undone := &t.writes.Writes[index]
		t.recordUndoneIncrement(undone)
		t.observeWrite(undone)
		t.size.byteCount -= len(undone.Key) + len(undone.Value) + keyOverheadBytes
	}
	t.writes.Truncate(count)
}

// RollbackStatementsTo is RollbackTo for statements that have succeeded. Their inserts
// have told the client that the keys were absent, so the commit still checks that.
func (t *Transaction) RollbackStatementsTo(savepoint Savepoint) {
	var inserts []mutation.Write[writeAnnotation]
	for _, write := range t.writes.Writes[min(int(savepoint), len(t.writes.Writes)):] {
		if write.Annotation.isKnownAbsent {
			inserts = append(inserts, write)
		}
	}
	t.RollbackTo(savepoint)
	for _, insert := range inserts {
		if _, wasRead := t.reads[string(insert.Key)]; !wasRead {
			t.hasUnconfirmedRead = true
			_ = t.recordRead(insert.Annotation.schema, scan.Row{Key: insert.Key}, rowcodec.AllColumns, true) // Only an earlier read conflicts.
		}
	}
}

// findLocal returns the value at key if the transaction has written or cached it.
func (t *Transaction) findLocal(
	schema *rowcodec.Schema,
	key []byte,
	columns rowcodec.ColumnSet,
) (value []byte, found bool) {
	if index := t.writes.Find(key); index >= 0 {
		value = t.observeColumns(&t.writes.Writes[index], columns)
		t.statement.addKeyRead(nil, value)
		return value, true
	}
	read := t.reads[string(key)]
	if read.isCached && read.check.TableVersion != schema.Table.Version {
		return nil, false
	}
	if read.isCached && columns&^scan.GetCheckedColumns(read.check) != 0 {
		t.client.setCheckedColumns(read.check, schema, read.value, columns|scan.GetCheckedColumns(read.check))
	}
	if read.isCached {
		t.statement.addKeyRead(read.check, read.value)
	}
	return read.value, read.isCached
}

// PeekWrite returns the row that the transaction has buffered for key, or nil. It adds no
// check to the commit, so no result of a statement may depend on the row.
func (t *Transaction) PeekWrite(key []byte) []byte {
	if index := t.writes.Find(key); index >= 0 {
		return t.writes.Writes[index].Value
	}
	return nil
}

// Get implements Executor.
func (t *Transaction) Get(ctx context.Context, schema *rowcodec.Schema, key []byte) ([]byte, error) {
	return t.getColumns(ctx, schema, key, rowcodec.AllColumns)
}

// getColumns returns a row of which the commit validates only columns.
func (t *Transaction) getColumns(
	ctx context.Context, schema *rowcodec.Schema, key []byte, columns rowcodec.ColumnSet,
) ([]byte, error) {
	if isUpgraded, err := t.upgradeIncrement(ctx, key, columns, getScanPolicy(ctx)); !isUpgraded {
		return nil, err
	}
	if t.isWrittenWithOtherTypes(schema, key) {
		return nil, kvclient.ErrConflict
	}
	t.recordQueriedKey(ctx, key)
	if value, found := t.findLocal(schema, key, columns); found {
		return value, nil
	}
	value, err := t.client.Get(t.trackReads(ctx), schema, key)
	if err != nil {
		return nil, err
	}
	return value, t.recordRead(schema, scan.Row{Key: key, Value: value}, columns, false)
}

// GetMany implements Executor.
func (t *Transaction) GetMany(ctx context.Context, schema *rowcodec.Schema, keys [][]byte) ([][]byte, error) {
	return t.getManyColumns(ctx, schema, keys, rowcodec.AllColumns)
}

func (t *Transaction) getManyColumns(
	ctx context.Context, schema *rowcodec.Schema, keys [][]byte, columns rowcodec.ColumnSet,
) ([][]byte, error) {
	rows := make([][]byte, len(keys))
	var remoteKeys [][]byte
	var remoteIndexes []int
	for index, key := range keys {
		if _, err := t.upgradeIncrement(ctx, key, columns, Wait); err != nil {
			return nil, err
		} else if t.isWrittenWithOtherTypes(schema, key) {
			return nil, kvclient.ErrConflict
		}
		t.recordQueriedKey(ctx, key)
		var found bool
		if rows[index], found = t.findLocal(schema, key, columns); !found {
			remoteKeys, remoteIndexes = append(remoteKeys, key), append(remoteIndexes, index)
		}
	}
	if remoteKeys == nil {
		return rows, nil
	}
	values, err := t.client.GetMany(t.trackReads(ctx), schema, remoteKeys)
	if err != nil {
		return nil, err
	}
	for index, value := range values {
		rows[remoteIndexes[index]] = value
		if err := t.recordRead(schema, scan.Row{Key: remoteKeys[index], Value: value}, columns, false); err != nil {
			return nil, err
		}
	}
	if hasRetainedSet(ctx) {
		t.markRetained(remoteKeys...)
	}
	return rows, nil
}

func newRowCheck(schema *rowcodec.Schema, key []byte) *protocol.RowCheck {
	return &protocol.RowCheck{TableId: schema.Table.Id, TableVersion: schema.Table.Version, Key: bytes.Clone(key)}
}

// setCheckedColumns makes check expect the values that columns have in row.
func (c *Client) setCheckedColumns(check *protocol.RowCheck, schema *rowcodec.Schema, row []byte, columns rowcodec.ColumnSet) {
	check.Digest, check.UnusedColumns = &protocol.Digest{HashKey: c.HashKey}, uint64(^columns)
	check.Digest.AddRow(check.Key, schema.ProjectRow(row, columns))
}

// recordRead adds a check of columns for the commit. Past the size limit it records
// nothing, so that reading stays possible in bounded memory, and Commit fails.
func (t *Transaction) recordRead(schema *rowcodec.Schema, row scan.Row, columns rowcodec.ColumnSet, isLocked bool) error {
	if t.isScanningUnvalidated && !isLocked {
		return nil
	}
	if earlier, ok := t.reads[string(row.Key)]; ok {
		t.hasMixedVersions = t.hasMixedVersions || earlier.check.TableVersion != schema.Table.Version
		if !scan.MatchesRowCheck(earlier.check, schema, row.Value) {
			return kvclient.ErrConflict
		}
		t.client.setCheckedColumns(earlier.check, schema, row.Value, scan.GetCheckedColumns(earlier.check)|columns)
		if earlier.isLocked = earlier.isLocked || isLocked; earlier.isCached {
			earlier.value = row.Value
		}
		t.reads[string(row.Key)] = earlier
		t.statement.addKeyRead(earlier.check, row.Value)
		return nil
	}
	if t.size.addKey(len(row.Key)); t.size.byteCount-t.size.rangeByteCount > MaxTransactionBytes {
		t.size.hasUnrecordedReads = true
		if spilled := t.getSpilledChecks(); spilled != nil {
			check := newRowCheck(schema, row.Key)
			t.client.setCheckedColumns(check, schema, row.Value, columns)
			spilled.addRow(check)
			t.schemas = t.schemas.Add(schema)
		}
		return nil
	}
	read := rowRead{check: newRowCheck(schema, row.Key), isLocked: isLocked}
	t.client.setCheckedColumns(read.check, schema, row.Value, columns)
	t.statement.addKeyRead(read.check, row.Value)
	if t.cachedBytes += len(row.Value); t.cachedBytes <= maxCachedBytes {
		read.value, read.isCached = row.Value, true
	}
	if t.reads == nil {
		t.reads = map[string]rowRead{}
	}
	t.reads[string(row.Key)], t.rowChecks, t.schemas = read, append(t.rowChecks, read.check), t.schemas.Add(schema)
	return nil
}

// recordRange adds a check for the commit, which the caller may still extend.
func (t *Transaction) recordRange(schema *rowcodec.Schema, check *protocol.RangeCheck) {
	if t.size.addRange(check.SizeVT()); t.size.hasUnrecordedRanges {
		if spilled := t.getSpilledChecks(); spilled != nil {
			spilled.addRange(check)
			t.schemas = t.schemas.Add(schema)
		}
		return
	}
	t.statement.addRangeRead(check)
	t.rangeChecks, t.schemas = append(t.rangeChecks, check), t.schemas.Add(schema)
}

// Commit validates the reads and applies the writes atomically. Whatever it
// returns, the transaction is over, and no other method may be called.
func (t *Transaction) Commit(ctx context.Context) error {
	if t.commitBuffers == nil {
		return sqlerror.New(sqlerror.Unknown, "transaction is already finished")
	}
	defer t.releaseSnapshot()
	if err := t.upgradeUndoneIncrements(ctx); err != nil {
		t.Rollback()
		t.commitBuffers = nil
		return err
	}
	isNeeded, err := t.planCommit()
	if isNeeded && t.size.hasGroupedChecks {
		err = t.mergeRangeChecks(ctx)
		isNeeded = err == nil
	}
	if err != nil {
		t.ReleaseRangeLocks()
	}
	buffers := t.commitBuffers
	var unfinishedSchemas []*rowcodec.Schema // A copy, because the commit releases buffers.
	for _, schema := range buffers.schemas {
		if mutation.HasUnfinishedUniqueIndex(schema) {
			unfinishedSchemas = append(unfinishedSchemas, schema)
		}
	}
	switch t.commitBuffers = nil; {
	case t.rangeLocks != nil:
		err = t.rangeLocks.commit(t.client.NewOperation(ctx), buffers)
	case t.startedCommit != nil:
		_, err = t.startedCommit.FinishMutate(ctx)
	case isNeeded:
		_, err = t.client.commit(t.client.NewOperation(ctx), buffers)
	default:
		buffers.locks.releaseAll()
		t.client.releaseCommitBuffers(buffers)
	}
	if t.options.ChecksInserts && sqlerror.HasCode(err, sqlerror.DuplicateKey) {
		return kvclient.ErrConflict // The key's lock was lost after the insert had succeeded.
	}
	// buildWorkload reinserts rows, so a store also adds the unchanged entries that Mutate did not check.
	return mutation.ConvertStoreError(unfinishedSchemas, err)
}

// planCommit builds t.work, once, and reports whether it must be sent to the stores.
func (t *Transaction) planCommit() (isNeeded bool, err error) {
	if t.HasTakenSnapshot() && t.CanReadSnapshot() {
		return false, nil
	}
	if !t.isPlanned {
		if err := cmp.Or(t.size.check(), t.checkTableVersions()); err != nil {
			return false, err
		}
		t.planReplays()
		t.dropOutdatedChecks()
		t.work, t.isPlanned = t.buildWorkload(), true
	}
	if len(t.work.mutations) == 0 && t.isSerializedAtFirstRead() {
		return false, nil
	}
	// A single linearizable read is its own serialization point.
	return len(t.work.mutations) > 0 || len(t.work.rangeChecks) > 0 || len(t.work.rowChecks) > 1 ||
		len(t.work.rowChecks) == 1 && t.hasUnconfirmedRead, nil
}

func (t *Transaction) isSerializedAtFirstRead() bool {
	return t.locks == nil && t.firstRead.IsProven()
}
