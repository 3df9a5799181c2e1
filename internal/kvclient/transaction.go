package kvclient

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/hotsplit/hotsplit/internal/mutation"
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
	client    *Client
	schemas   schemaSet
	size      transactionSize
	writes    mutation.Buffer[writeAnnotation]
	evaluator mutation.Evaluator

	rowChecks   []*protocol.RowCheck
	reads       map[string]rowRead
	cachedBytes int
	rangeChecks []*protocol.RangeCheck

	// The context of the Mutate call in progress, for transactionStorage.
	ctx           context.Context
	isBlindInsert bool
	isFinished    bool
}

type writeAnnotation struct {
	schema *rowcodec.Schema
	// isUnchecked marks an insert whose key was not read: the commit checks
	// that it is absent. That saves placing an order a round trip for each row.
	isUnchecked bool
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
	return &Transaction{client: c, evaluator: mutation.Evaluator{UniqueIndexesOnly: true}}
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
	for _, undone := range t.writes.Writes[count:] {
		t.size.byteCount -= len(undone.Key) + len(undone.Value) + keyOverheadBytes
	}
	t.writes.Truncate(count)
}

// findLocal returns the value at key if the transaction has written or cached it.
func (t *Transaction) findLocal(key []byte) (value []byte, found bool) {
	if index := t.writes.Find(key); index >= 0 {
		return t.writes.Writes[index].Value, true
	}
	read := t.reads[string(key)]
	return read.value, read.isCached
}

// Get implements Executor.
func (t *Transaction) Get(ctx context.Context, schema *rowcodec.Schema, key []byte) ([]byte, error) {
	if value, found := t.findLocal(key); found {
		return value, nil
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
	values, err := t.client.GetMany(ctx, schema, remoteKeys)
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

// canInsertUnchecked reports whether m needs no read. With a unique index, later
// statements of the transaction would depend on which entries exist.
func canInsertUnchecked(m *Mutation) bool {
	return m.Kind == Insert && !mutation.HasUniqueIndex(m.Schema)
}

// Mutate implements Executor. It retains the Key and the Row of each mutation.
// An insert of a key that is already stored may fail only in Commit.
func (t *Transaction) Mutate(ctx context.Context, mutations ...Mutation) (total Result, err error) {
	if len(mutations) > 1 {
		if err := t.prefetchRows(ctx, mutations); err != nil {
			return Result{}, err
		}
	}
	savepoint := t.GetSavepoint()
	t.ctx = ctx
	for index := range mutations {
		m := &mutations[index]
		t.isBlindInsert, t.schemas = canInsertUnchecked(m), t.schemas.add(m.Schema)
		result, err := t.evaluator.Apply((*transactionStorage)(t), m)
		if err == nil {
			err = t.size.check()
		}
		if err != nil {
			t.RollbackTo(savepoint)
			return Result{}, err
		}
		total.Add(result)
	}
	return total, nil
}

// prefetchRows reads in parallel the rows and unique index entries that mutations will need.
func (t *Transaction) prefetchRows(ctx context.Context, mutations []Mutation) error {
	var keysBySchema map[*rowcodec.Schema][][]byte
	for index := range mutations {
		if m := &mutations[index]; !canInsertUnchecked(m) {
			if keysBySchema == nil {
				keysBySchema = map[*rowcodec.Schema][][]byte{}
			}
			keysBySchema[m.Schema] = t.evaluator.AppendUniqueKeys(append(keysBySchema[m.Schema], m.Key), m)
		}
	}
	for schema, keys := range keysBySchema {
		if _, err := t.GetMany(ctx, schema, keys); err != nil {
			return err
		}
	}
	return nil
}

// transactionStorage is the mutation.Storage of a Transaction.
type transactionStorage Transaction

func (s *transactionStorage) Get(schema *rowcodec.Schema, key []byte) ([]byte, error) {
	t := (*Transaction)(s)
	if t.isBlindInsert {
		value, found := t.findLocal(key)
		if _, wasRead := t.reads[string(key)]; found || !wasRead {
			t.isBlindInsert = !found
			return value, nil
		}
		t.isBlindInsert = false
	}
	return t.Get(t.ctx, schema, key)
}

func (s *transactionStorage) Set(schema *rowcodec.Schema, key, _, value []byte) error {
	s.size.addKey(len(key) + len(value))
	s.writes.Add(key, value, writeAnnotation{schema: schema, isUnchecked: s.isBlindInsert})
	return nil
}

// CheckInserts reads the keys of the inserts that were buffered without a read,
// and reports a duplicate now instead of in Commit. The caller should then roll
// back to a savepoint before that insert.
func (t *Transaction) CheckInserts(ctx context.Context) error {
	var unchecked []*mutation.Write[writeAnnotation]
	for index := range t.writes.Writes {
		if write := &t.writes.Writes[index]; write.Annotation.isUnchecked {
			unchecked = append(unchecked, write)
		}
	}
	for len(unchecked) > 0 {
		schema := unchecked[0].Annotation.schema
		var keys [][]byte
		for len(keys) < len(unchecked) && unchecked[len(keys)].Annotation.schema == schema {
			keys = append(keys, unchecked[len(keys)].Key)
		}
		values, err := t.client.GetMany(ctx, schema, keys)
		if err != nil {
			return err
		}
		for index, value := range values {
			if err := t.recordRead(schema, keys[index], value); err != nil {
				return err
			}
			if value != nil {
				return mutation.NewDuplicateError(schema, unchecked[index].Value)
			}
			unchecked[index].Annotation.isUnchecked = false
		}
		unchecked = unchecked[len(keys):]
	}
	return nil
}

// Commit validates the reads and applies the writes atomically. Whatever it
// returns, the transaction is over.
func (t *Transaction) Commit(ctx context.Context) error {
	if t.isFinished {
		return sqlerror.New(sqlerror.Unknown, "transaction is already finished")
	}
	t.isFinished = true
	if err := t.size.check(); err != nil {
		return err
	}
	work := t.buildWorkload()
	if len(work.mutations) == 0 && len(work.rangeChecks) == 0 && len(work.rowChecks) <= 1 {
		return nil // A single linearizable read is its own serialization point.
	}
	_, err := t.client.commit(ctx, &work, t.schemas, t.size)
	return err
}

// buildWorkload turns the last write of each row into mutations. The stores
// derive the index entries. Rows of a table with a unique index are all deleted
// before any is inserted, because the transaction may have swapped their values.
func (t *Transaction) buildWorkload() workload {
	mutationCount := len(t.writes.Writes)
	if slices.ContainsFunc(t.schemas, mutation.HasUniqueIndex) {
		mutationCount *= 2
	}
	work := newWorkload(mutationCount)
	work.rowChecks, work.rangeChecks = t.rowChecks, t.rangeChecks
	var inserts []Mutation
	for index := range t.writes.Writes {
		last := &t.writes.Writes[index]
		if last.IsSuperseded || !isRowWrite(last) {
			continue
		}
		first := last
		for first.Previous >= 0 {
			first = &t.writes.Writes[first.Previous]
		}
		m := Mutation{Kind: Put, Schema: last.Annotation.schema, Key: last.Key, Row: last.Value}
		switch {
		case first.Annotation.isUnchecked && last.Value == nil:
			m.Kind, m.Row = protocol.MutationKind_MUTATION_ASSERT_ABSENT, first.Value
		case first.Annotation.isUnchecked:
			m.Kind = Insert
		case last.Value == nil:
			m.Kind = Delete
		case mutation.HasUniqueIndex(m.Schema):
			inserts = append(inserts, m)
			m.Kind, m.Row = Delete, nil
		}
		work.addMutation(&m)
	}
	for index := range inserts {
		work.addMutation(&inserts[index])
	}
	return work
}

// isRowWrite distinguishes rows from the entries of unique indexes.
func isRowWrite(write *mutation.Write[writeAnnotation]) bool {
	table := write.Annotation.schema.Table
	id, _ := rowcodec.GetIndexID(table.Layout, write.Key)
	return id == table.Id
}
