package kvclient

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/hotsplit/hotsplit/internal/protocol"
	"github.com/hotsplit/hotsplit/internal/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sqlerror"
)

// maxCachedBytes limits the rows that a transaction keeps for repeated reads.
const maxCachedBytes = MaxTransactionBytes

// Transaction is an optimistic, serializable Executor. It buffers its writes,
// reads them back, and validates its reads in Commit; until then, the reads
// need not be consistent with each other. It holds nothing on the stores, so
// dropping it rolls it back. It is not safe for concurrent use.
type Transaction struct {
	*commitBuffers // Nil after Commit.
	client         *Client
	isPlanned      bool // work is built.
	startedCommit  *PendingCall

	rowChecks   []*protocol.RowCheck
	reads       map[string]rowRead
	cachedBytes int
	rangeChecks []*protocol.RangeCheck

	orderedRanges []*orderedRange
	readOnlyReads *ReadSet // Nil unless SetReadOnly was called.

	// The context of the Mutate call in progress, for transactionStorage.
	ctx           context.Context
	isBlindInsert bool
}

type rowRead struct {
	check    *protocol.RowCheck
	value    []byte
	isCached bool
}

// Savepoint is a position in a transaction's writes.
type Savepoint int

// Begin starts a transaction without contacting any store.
func (c *Client) Begin() *Transaction {
	buffers := c.commitBuffers.acquire()
	buffers.evaluator.UniqueIndexesOnly = true
	return &Transaction{commitBuffers: buffers, client: c}
}

// RunTransaction runs body in a transaction and commits it. After a conflict
// it repeats both, until the timeout has passed.
func (c *Client) RunTransaction(ctx context.Context, body func(*Transaction) error) error {
	op := c.newOperation(ctx)
	for {
		transaction := c.Begin()
		err := body(transaction)
		if err == nil {
			err = transaction.Commit(ctx)
		}
		if !errors.Is(err, errConflict) {
			return err
		}
		if err := op.waitToRetry("other transactions kept changing the rows"); err != nil {
			return err
		}
	}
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
		t.observeWrite(undone)
		t.size.byteCount -= len(undone.Key) + len(undone.Value) + keyOverheadBytes
	}
	t.writes.Truncate(count)
}

// findLocal returns the value at key if the transaction has written or cached it.
func (t *Transaction) findLocal(key []byte) (value []byte, found bool) {
	if index := t.writes.Find(key); index >= 0 {
		return t.observeWrite(&t.writes.Writes[index]), true
	}
	read := t.reads[string(key)]
	return read.value, read.isCached
}

// Get implements Executor.
func (t *Transaction) Get(ctx context.Context, schema *rowcodec.Schema, key []byte) ([]byte, error) {
	if value, found := t.findLocal(key); found {
		return value, nil
	}
	if t.readOnlyReads != nil {
		rows, err := t.GetMany(ctx, schema, [][]byte{key})
		if err != nil {
			return nil, err
		}
		return rows[0], nil
	}
	value, err := t.client.Get(ctx, schema, key)
	if err != nil {
		return nil, err
	}
	return value, t.recordRead(schema, key, value)
}

// GetMany implements Executor.
func (t *Transaction) GetMany(ctx context.Context, schema *rowcodec.Schema, keys [][]byte) ([][]byte, error) {
	rows := make([][]byte, len(keys))
	var remoteKeys [][]byte
	var remoteIndexes []int
	for index, key := range keys {
		var found bool
		if rows[index], found = t.findLocal(key); !found {
			remoteKeys, remoteIndexes = append(remoteKeys, key), append(remoteIndexes, index)
		}
	}
	values, err := t.client.GetMany(t.trackReads(ctx), schema, remoteKeys)
	if err != nil {
		return nil, err
	}
	for index, value := range values {
		rows[remoteIndexes[index]] = value
		if err := t.recordRead(schema, remoteKeys[index], value); err != nil {
			return nil, err
		}
	}
	return rows, nil
}

// recordRead adds a check for the commit. Past the size limit it records
// nothing, so that reading stays possible in bounded memory, and Commit fails.
func (t *Transaction) recordRead(schema *rowcodec.Schema, key, value []byte) error {
	digest := &protocol.Digest{}
	digest.AddRow(key, value)
	if earlier, ok := t.reads[string(key)]; ok {
		if !earlier.check.Digest.Equals(digest) {
			return errConflict
		}
		return nil
	}
	if t.size.addKey(len(key)); t.size.byteCount > MaxTransactionBytes {
		t.size.hasUnrecordedReads = true
		return nil
	}
	read := rowRead{check: &protocol.RowCheck{TableId: schema.Table.Id, TableVersion: schema.Table.Version, Key: bytes.Clone(key), Digest: digest}}
	if t.cachedBytes += len(value); t.cachedBytes <= maxCachedBytes {
		read.value, read.isCached = value, true
	}
	if t.reads == nil {
		t.reads = map[string]rowRead{}
	}
	t.reads[string(key)], t.rowChecks, t.schemas = read, append(t.rowChecks, read.check), t.schemas.add(schema)
	return nil
}

// recordRange adds a check for the commit, which the caller may still extend.
func (t *Transaction) recordRange(schema *rowcodec.Schema, check *protocol.RangeCheck) {
	if t.size.addKey(check.SizeVT()); t.size.byteCount > MaxTransactionBytes {
		t.size.hasUnrecordedReads = true
		return
	}
	t.rangeChecks, t.schemas = append(t.rangeChecks, check), t.schemas.add(schema)
}

// Commit validates the reads and applies the writes atomically. Whatever it
// returns, the transaction is over, and no other method may be called.
func (t *Transaction) Commit(ctx context.Context) error {
	if t.commitBuffers == nil {
		return sqlerror.New(sqlerror.Unknown, "transaction is already finished")
	}
	isNeeded, err := t.planCommit()
	isNeeded = isNeeded && !t.isSerializedAtList(ctx)
	buffers := t.commitBuffers
	switch t.commitBuffers = nil; {
	case t.startedCommit != nil:
		_, err = t.startedCommit.FinishMutate(ctx)
	case isNeeded:
		_, err = t.client.commit(t.client.newOperation(ctx), buffers)
	default:
		t.client.releaseCommitBuffers(buffers)
	}
	return err
}

// planCommit builds t.work, once, and reports whether it must be sent to the stores.
func (t *Transaction) planCommit() (isNeeded bool, err error) {
	if !t.isPlanned {
		if err := cmp.Or(t.size.check(), t.checkWriteVersions()); err != nil {
			return false, err
		}
		t.work, t.isPlanned = t.buildWorkload(), true
	}
	// A single linearizable read is its own serialization point.
	return len(t.work.mutations) > 0 || len(t.work.rangeChecks) > 0 || len(t.work.rowChecks) > 1, nil
}
