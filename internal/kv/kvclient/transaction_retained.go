package kvclient

import (
	"context"
	"errors"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/rowlock"
)

// This file validates the rows that a query under a set from NewReadSet gets from its transaction, without a request to a store.

// queryCheckKey identifies an element of Transaction.queryChecks.
type queryCheckKey struct {
	key     string
	columns rowcodec.ColumnSet
}

// AreReadsUnchanged is set.IsUnchanged for the queries of t, which may be nil. set is the same in all calls.
func (t *Transaction) AreReadsUnchanged(ctx context.Context, set *ReadSet) (bool, error) {
	if t != nil {
		t.retainCachedReads(set)
		if err := t.validateQueryChecks(ctx); err != nil {
			return convertValidationError(err)
		}
	}
	return set.IsUnchanged(ctx)
}

// convertValidationError separates the errors that report a change from all others.
func convertValidationError(err error) (isUnchanged bool, _ error) {
	if errors.Is(err, errConflict) || errors.Is(err, ErrStaleSchema) {
		return false, nil
	}
	return err == nil, err
}

// retainCachedReads adds to set the cached rows that it lacks: those that a write has read, or a lock has returned.
// It adds to queryChecks the checks of the unassigned columns of updated rows.
func (t *Transaction) retainCachedReads(set *ReadSet) {
	for ; t.retainedCheckCount < len(t.rowChecks); t.retainedCheckCount++ {
		check := t.rowChecks[t.retainedCheckCount]
		read, schema := t.reads[string(check.Key)], t.getCheckedSchema(check)
		switch indexID, _ := rowcodec.GetIndexID(schema.Table.Layout, check.Key); {
		case indexID != check.TableId: // A query never uses a cached entry of a local index.
		case check != read.check:
			if !slices.Contains(t.outdated.rowChecks, check) {
				t.addQueryCheck(check)
			}
		case t.writes.Find(check.Key) >= 0 || t.locks.findLock(check.Key).mode == rowlock.Increment: // See retainQueriedRow.
		case read.isCached && !read.isRetained:
			set.addReads(1, len(read.value), t.client.newKeyRead(schema, Row{check.Key, read.value}, partitionVersion{}, nil))
			t.markRetained(check.Key)
			delete(t.queryChecks, newQueryCheckKey(check))
		}
	}
}

func (t *Transaction) getCheckedSchema(check *protocol.RowCheck) *rowcodec.Schema {
	return t.schemas[slices.IndexFunc(t.schemas, func(known *rowcodec.Schema) bool { return known.Table.Id == check.TableId })]
}

// markRetained keeps retainCachedReads from adding keys again, which would count twice against maxRetainedReads.
func (t *Transaction) markRetained(keys ...[]byte) {
	for _, key := range keys {
		if read, wasRead := t.reads[string(key)]; wasRead {
			read.isRetained = true
			t.reads[string(key)] = read
		}
	}
}

// hasRetainedSet reports whether a set from NewReadSet records the reads under ctx.
func hasRetainedSet(ctx context.Context) bool {
	set := findReadSet(ctx)
	return set != nil && set.isRetained
}

// retainQueriedRow follows a read of key that the set of ctx does not record. It adds to queryChecks
// the stored row that the transaction has cached, or from which it has computed its write.
func (t *Transaction) retainQueriedRow(ctx context.Context, key []byte) {
	if !hasRetainedSet(ctx) {
		return
	}
	read, wasRead := t.reads[string(key)]
	switch index := t.writes.Find(key); {
	case read.isRetained:
	case index >= 0 && t.writes.Writes[index].Annotation.replay != nil: // observeColumns has added a check of fewer columns.
	case wasRead:
		t.addQueryCheck(read.check)
	case index >= 0:
		if first := t.findFirstWrite(&t.writes.Writes[index]); first.Annotation.isKnownAbsent {
			check := newRowCheck(first.Annotation.schema, key)
			t.setCheckedColumns(check, first.Annotation.schema, nil, rowcodec.AllColumns)
			t.addQueryCheck(check)
		}
	}
}

func newQueryCheckKey(check *protocol.RowCheck) queryCheckKey {
	return queryCheckKey{string(check.Key), getCheckedColumns(check)}
}

// addQueryCheck keeps the earliest check of the same columns of a row.
func (t *Transaction) addQueryCheck(check *protocol.RowCheck) {
	if t.queryChecks == nil {
		t.queryChecks = map[queryCheckKey]*protocol.RowCheck{}
	}
	if key := newQueryCheckKey(check); t.queryChecks[key] == nil {
		t.queryChecks[key] = check
	}
}

// validateQueryChecks reads the rows of queryChecks again, and returns errConflict if one fails its check.
func (t *Transaction) validateQueryChecks(ctx context.Context) error {
	checksBySchema := map[*rowcodec.Schema][]*protocol.RowCheck{}
	for _, check := range t.queryChecks {
		schema := t.getCheckedSchema(check)
		checksBySchema[schema] = append(checksBySchema[schema], check)
	}
	for _, schema := range t.schemas {
		checks := checksBySchema[schema]
		slices.SortFunc(checks, func(left, right *protocol.RowCheck) int { return slices.Compare(left.Key, right.Key) })
		for batch := range slices.Chunk(checks, maxKeysPerRead) {
			keys := make([][]byte, len(batch))
			for index, check := range batch {
				keys[index] = check.Key
			}
			rows, err := t.client.GetMany(ctx, schema, keys)
			if err != nil {
				return err
			}
			for index, check := range batch {
				if check.TableVersion != schema.Table.Version || !matchesRowCheck(check, schema, rows[index]) {
					return errConflict
				}
			}
		}
	}
	return nil
}
