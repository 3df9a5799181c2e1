package kvclient

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/hotsplit/hotsplit/internal/mutation"
	"github.com/hotsplit/hotsplit/internal/protocol"
	"github.com/hotsplit/hotsplit/internal/rowcodec"
)

type writeAnnotation struct {
	schema *rowcodec.Schema
	// isUnchecked marks an insert whose key was not read: the commit checks
	// that it is absent. That saves placing an order a round trip for each row.
	isUnchecked bool
	replay      *replay // Nil unless the commit repeats an update instead of sending its result.
}

// replay is an update of a row of which the client has learned only that it
// changed. The commit evaluates the update again and checks just that, so
// transactions that decrement one stock count do not conflict.
type replay struct {
	filter, assignments []byte
	check               *protocol.RowCheck // Needed once the transaction learns more about the row.
}

// markForReplay applies to a mutation that has made the last write and the last read.
func (t *Transaction) markForReplay(m *Mutation) {
	if m.Kind != Update || mutation.HasUniqueIndex(m.Schema) {
		return
	}
	last := len(t.rowChecks) - 1
	t.size.byteCount += len(m.Filter) + len(m.Assignments)
	t.writes.Writes[len(t.writes.Writes)-1].Annotation.replay = &replay{bytes.Clone(m.Filter), bytes.Clone(m.Assignments), t.rowChecks[last]}
	t.rowChecks = t.rowChecks[:last]
}

// observeWrite returns the written value.
//
// Invariant: whatever reads or undoes a write calls this first, which makes the
// commit validate the row that the write was computed from. Otherwise the
// transaction could commit after it has seen a value that never existed.
func (t *Transaction) observeWrite(write *mutation.Write[writeAnnotation]) []byte {
	if replayed := write.Annotation.replay; replayed != nil {
		t.rowChecks, write.Annotation.replay = append(t.rowChecks, replayed.check), nil
	}
	return write.Value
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
	savepoint, readCount := t.GetSavepoint(), len(t.reads)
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
	if len(mutations) == 1 && len(t.reads) == readCount+1 && total.AffectedRows == 1 {
		t.markForReplay(&mutations[0])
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

// checkWriteVersions returns ErrStaleSchema if a row was written with two versions of its
// table. The stores see only the last write, so they could not refuse the older version,
// whose AUTO_INCREMENT value may come from a revoked block.
func (t *Transaction) checkWriteVersions() error {
	for index := range t.writes.Writes {
		write := &t.writes.Writes[index]
		if table := write.Annotation.schema.Table; write.Previous >= 0 && t.writes.Writes[write.Previous].Annotation.schema.Table.Version != table.Version {
			return fmt.Errorf("table '%s': %w", table.Name, ErrStaleSchema)
		}
	}
	return nil
}

// buildWorkload turns the last write of each row into mutations. The stores
// derive the index entries. Rows of a table with a unique index are all deleted
// before any is inserted, because the transaction may have swapped their values.
func (t *Transaction) buildWorkload() workload {
	mutationCount := len(t.writes.Writes)
	if slices.ContainsFunc(t.schemas, mutation.HasUniqueIndex) {
		mutationCount *= 2
	}
	work := t.newWorkload(mutationCount)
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
		case last.Annotation.replay != nil:
			m.Kind, m.Row, m.Filter, m.Assignments = Update, nil, last.Annotation.replay.filter, last.Annotation.replay.assignments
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
		if added := work.mutations[len(work.mutations)-1]; m.Kind == Update {
			added.MustChange = true
			if !work.mutations[0].MustChange {
				// The row may be hot, and the first key's partition is never locked.
				copy(work.mutations[1:], work.mutations)
				work.mutations[0] = added
			}
		}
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
