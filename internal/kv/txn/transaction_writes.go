package txn

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/mutation"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/rowlock"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

type writeAnnotation struct {
	schema *rowcodec.Schema
	// isUnchecked marks an insert without a RowCheck: evaluating it checks that its key is absent.
	isUnchecked   bool
	isKnownAbsent bool    // The key of that insert was absent when it was locked or checked.
	replay        *replay // Nil unless the commit repeats an update instead of sending its result.
}

// canInsertUnchecked reports whether m needs no read. With a unique index, later
// statements of the transaction would depend on which entries exist.
func canInsertUnchecked(m *kvclient.Mutation) bool {
	return m.Kind == kvclient.Insert && !mutation.HasAnyUniqueIndex(m.Schema)
}

// Mutate implements Executor. It retains the Key and the Row of each mutation.
// Without ChecksInserts, an insert of a key that is already stored may fail only in Commit.
func (t *Transaction) Mutate(ctx context.Context, mutations ...kvclient.Mutation) (total kvclient.Result, err error) {
	savepoint, readCount := t.GetSavepoint(), len(t.reads)
	defer func() { err = t.resolveDuplicates(ctx, mutations, err) }()
	t.firstRead.Disprove()
	t.hasLeftSnapshot = true
	sharedAssignments, readColumns := []byte(nil), rowcodec.ColumnSet(0)
	if t.options.LocksRows && len(mutations) == 1 {
		readColumns = t.getReadColumns(mutations[0].Key)
		if sharedAssignments, err = t.lockIncrement(ctx, &mutations[0]); err != nil {
			return kvclient.Result{}, err
		}
	}
	isIncrement := sharedAssignments != nil
	lockRows := func() (err error) {
		if t.options.LocksRows && len(mutations) > 0 && !isIncrement {
			err = t.lockMutations(ctx, mutations)
		}
		if len(mutations) > 1 && err == nil {
			err = t.prefetchRows(ctx, mutations)
		}
		return err
	}
	if t.ctx = ctx; needsForeignKeys(ctx, mutations) {
		enforcer := foreignKeyEnforcer{Transaction: t}
		if err = enforcer.prefetchParents(ctx, mutations, lockRows); err == nil {
			total, err = enforcer.applyMutations(mutations, nil)
		}
	} else {
		err = lockRows()
		for index := 0; index < len(mutations) && err == nil; index++ {
			var result kvclient.Result
			result, err = t.applyMutation(&mutations[index])
			total.Add(result)
		}
	}
	if err != nil {
		t.RollbackTo(savepoint)
		return kvclient.Result{}, err
	}
	if len(mutations) == 1 && (isIncrement || len(t.reads) == readCount+1) && total.AffectedRows == 1 {
		t.markForReplay(&mutations[0], sharedAssignments, readColumns)
	}
	if t.options.ChecksInserts {
		if err := t.checkInsertsSince(ctx, savepoint); err != nil {
			t.RollbackTo(savepoint)
			return kvclient.Result{}, err
		}
	}
	return total, nil
}

// applyMutation buffers the writes of m, whatever foreign keys they violate. After an error the caller must undo them.
func (t *Transaction) applyMutation(m *kvclient.Mutation) (kvclient.Result, error) {
	t.isBlindInsert, t.schemas = canInsertUnchecked(m), t.schemas.Add(m.Schema)
	result, err := t.evaluator.Apply((*transactionStorage)(t), m)
	if err == nil {
		err = t.size.check()
	} else if errors.Is(err, mutation.ErrStaleEntry) {
		err = kvclient.ErrConflict
	} else if sqlerror.HasCode(err, sqlerror.DuplicateKey) && t.writes.Find(t.outdated.lastRead.row.Key) < 0 {
		t.outdated.collidingTable = m.Schema
	}
	return result, err
}

// prefetchRows reads in parallel the rows and unique index entries that mutations will need.
func (t *Transaction) prefetchRows(ctx context.Context, mutations []kvclient.Mutation) error {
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
	return visitUniqueEntryKeys(mutations, func(_, entries *rowcodec.Schema, keys [][]byte) error {
		_, err := t.GetMany(ctx, entries, keys)
		return err
	})
}

// transactionStorage is the mutation.Storage of a Transaction.
type transactionStorage Transaction

func (s *transactionStorage) Get(schema *rowcodec.Schema, key []byte) ([]byte, error) {
	value, err := (*Transaction)(s).readForMutation(schema, key)
	s.outdated.lastRead = tableRow{schema, scan.Row{Key: key, Value: value}}
	return value, err
}

func (t *Transaction) readForMutation(schema *rowcodec.Schema, key []byte) ([]byte, error) {
	if t.isBlindInsert {
		value, found := t.findLocal(schema, key, rowcodec.AllColumns)
		if _, wasRead := t.reads[string(key)]; found || !wasRead {
			t.isBlindInsert = !found
			return value, nil
		}
		t.isBlindInsert = false
	}
	// lockMutations cannot know a row that is found through a unique index, or the new entry of an update.
	if t.options.LocksRows && t.options.ChecksInserts && !t.locks.findLock(key).isHeld && !t.locks.hasEmptyPrefix(key) {
		if err := t.lockRows(t.ctx, schema, newLockRequest(schema, rowlock.Exclusive, forScan), Wait, key); err != nil {
			return nil, err
		}
	}
	return t.getColumns(t.ctx, schema, key, rowcodec.AllColumns)
}

func (s *transactionStorage) Set(schema *rowcodec.Schema, key, oldValue, value []byte) error {
	s.size.addKey(len(key) + len(value))
	if schema.ForeignKeyColumns != 0 {
		if id, _ := rowcodec.GetIndexID(schema.Table.Layout, key); id == schema.Table.Id {
			s.lastChange = rowChange{oldRow: oldValue, newRow: value}
		}
	}
	isUnchecked := s.isBlindInsert
	if schema.Table.HoldsIndexEntries {
		isUnchecked, s.schemas = false, s.schemas.Add(schema)
	}
	isKnownAbsent := isUnchecked && (s.locks.hasEmptyPrefix(key) || s.locks.findLock(key).wasAbsent)
	s.writes.Add(
		key,
		value,
		writeAnnotation{schema: schema, isUnchecked: isUnchecked, isKnownAbsent: isKnownAbsent},
	)
	return nil
}

// CheckInserts reads the keys of the inserts that were buffered without a read,
// and reports a duplicate now instead of in Commit. The caller should then roll
// back to a savepoint before that insert.
func (t *Transaction) CheckInserts(ctx context.Context) error {
	return t.checkInsertsSince(ctx, 0)
}

func (t *Transaction) checkInsertsSince(ctx context.Context, savepoint Savepoint) error {
	var unchecked []*mutation.Write[writeAnnotation]
	for index := int(savepoint); index < len(t.writes.Writes); index++ {
		if write := &t.writes.Writes[index]; write.Annotation.isUnchecked && !write.Annotation.isKnownAbsent {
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
			if value != nil {
				err := t.recordRead(schema, scan.Row{Key: keys[index], Value: value}, rowcodec.AllColumns, false)
				return cmp.Or(err, mutation.NewDuplicateError(schema, unchecked[index].Value))
			}
			unchecked[index].Annotation.isKnownAbsent = true
		}
		unchecked = unchecked[len(keys):]
	}
	return nil
}

// isWrittenWithOtherTypes reports whether schema may be unable to decode the buffered write of key.
func (t *Transaction) isWrittenWithOtherTypes(schema *rowcodec.Schema, key []byte) bool {
	index := t.writes.Find(key)
	return index >= 0 && hasOtherTypes(t.writes.Writes[index].Annotation.schema, schema)
}

// hasOtherTypes reports whether a column has different types in two versions of a table. No write of the older one can commit.
func hasOtherTypes(written, current *rowcodec.Schema) bool {
	return written.Table.Id == current.Table.Id && written.Table.Version < current.Table.Version &&
		slices.ContainsFunc(written.Table.Columns, func(old *protocol.Column) bool {
			return slices.ContainsFunc(current.Table.Columns, func(column *protocol.Column) bool {
				return column.Id == old.Id && !column.Type.EqualVT(old.Type)
			})
		})
}

// checkTableVersions returns ErrStaleSchema if a row was read or written with two versions of its
// table. A single read is not sent to the stores, and they see only the last write, so they could
// not refuse the older version, whose AUTO_INCREMENT value may come from a revoked block.
func (t *Transaction) checkTableVersions() error {
	if t.hasMixedVersions {
		return kvclient.ErrStaleSchema
	}
	for index := range t.writes.Writes {
		write := &t.writes.Writes[index]
		if table := write.Annotation.schema.Table; write.Previous >= 0 &&
			t.writes.Writes[write.Previous].Annotation.schema.Table.Version != table.Version {
			return fmt.Errorf("table '%s': %w", table.Name, kvclient.ErrStaleSchema)
		}
	}
	return nil
}

// buildWorkload turns the last write of each row into mutations. The stores
// derive the local index entries. Rows of a table with a unique index are all deleted
// before any is inserted, because the transaction may have swapped their values.
func (t *Transaction) buildWorkload() workload {
	mutationCount := len(t.writes.Writes)
	for index := range t.writes.Writes {
		if mutation.HasUniqueIndex(t.writes.Writes[index].Annotation.schema) {
			mutationCount++
		}
	}
	work := t.newWorkload(mutationCount)
	work.rowChecks, work.rangeChecks = t.rowChecks, t.listDistinctRangeChecks()
	var inserts []kvclient.Mutation
	for index := range t.writes.Writes {
		last := &t.writes.Writes[index]
		if last.IsSuperseded || !isRowWrite(last) {
			continue
		}
		first := t.findFirstWrite(last)
		m := kvclient.Mutation{Kind: kvclient.Put, Schema: last.Annotation.schema, Key: last.Key, Row: last.Value}
		switch {
		case last.Annotation.replay != nil:
			m.Kind, m.Row, m.Filter, m.Assignments = kvclient.Update, nil, last.Annotation.replay.filter, last.Annotation.replay.assignments
		case first.Annotation.isUnchecked && last.Value == nil:
			m.Kind, m.Row = protocol.MutationKind_MUTATION_ASSERT_ABSENT, first.Value
		case first.Annotation.isUnchecked:
			m.Kind = kvclient.Insert
		case last.Value == nil:
			m.Kind = kvclient.Delete
		case mutation.HasUniqueIndex(m.Schema):
			inserts = append(inserts, m)
			m.Kind, m.Row = kvclient.Delete, nil
		}
		work.addMutation(&m)
		if encoded, replayed := work.mutations[len(work.mutations)-1], last.Annotation.replay; replayed != nil {
			if encoded.MustChange, encoded.Increments = true, replayed.increments; replayed.increments != nil {
				encoded.ReadColumns = uint64(replayed.readColumns)
			}
		}
	}
	t.locks.choosePrimary(&work)
	for index := range inserts {
		work.addMutation(&inserts[index])
	}
	return work
}

// listDistinctRangeChecks omits each check that equals the previous one with the same bounds, as when
// a transaction updates a range and then reads it. Exempt checks stay, because their digests can still change.
func (t *Transaction) listDistinctRangeChecks() []*protocol.RangeCheck {
	if len(t.rangeChecks) < 2 || t.exemptions != nil || t.size.hasGroupedChecks {
		return t.rangeChecks
	}
	previousChecks := make(map[[2]uint64]*protocol.RangeCheck, len(t.rangeChecks))
	return slices.DeleteFunc(slices.Clone(t.rangeChecks), func(check *protocol.RangeCheck) bool {
		bounds := [2]uint64{xxh3.Hash(check.Selection.Start), xxh3.Hash(check.Selection.Lower)}
		previous := previousChecks[bounds]
		previousChecks[bounds] = check
		return previous.EqualVT(check)
	})
}

// findFirstWrite returns the earliest write with the key of write.
func (t *Transaction) findFirstWrite(write *mutation.Write[writeAnnotation]) *mutation.Write[writeAnnotation] {
	for write.Previous >= 0 {
		write = &t.writes.Writes[write.Previous]
	}
	return write
}

// isRowWrite distinguishes rows from the entries of unique indexes.
func isRowWrite(write *mutation.Write[writeAnnotation]) bool {
	table := write.Annotation.schema.Table
	id, _ := rowcodec.GetIndexID(table.Layout, write.Key)
	return id == table.Id
}
