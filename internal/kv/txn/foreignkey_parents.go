package txn

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// ErrMissingParentTable accompanies a violation that a newer catalog may not have.
var ErrMissingParentTable = errors.New("the referenced table does not exist")

type missingParentTableError struct{ error }

func (e missingParentTableError) Unwrap() []error { return []error{e.error, ErrMissingParentTable} }

// isExistenceCheck reports whether the key of the parent holds a row. Validating none of its columns then
// checks only that it exists, so updates of the parent cause no conflict. The entry of a local index is validated whole.
func isExistenceCheck(key *rowcodec.ForeignKey) bool {
	return key.ParentIndex == key.Parent.Primary || key.ParentIndex.Global != nil
}

// checkParent reads the parent of childRow without a lock, so that the children of one row do not wait for each other or for its updates.
func (e *foreignKeyEnforcer) checkParent(key *rowcodec.ForeignKey, childRow []rowcodec.Value) (err error) {
	if key.HasNull(childRow) {
		return nil
	} else if key.Parent == nil {
		return missingParentTableError{newViolationError(key, sqlerror.MissingParentRow)}
	}
	holder, parentKey, columns := key.GetParentKeySchema(), key.EncodeParentKey(childRow), rowcodec.AllColumns
	if isExistenceCheck(key) {
		columns = 0
	}
	value, isPrefetched := e.prefetchedParents[string(parentKey)]
	if index := e.writes.Find(parentKey); index >= 0 {
		write := &e.writes.Writes[index]
		if value = write.Value; write.Annotation.schema.Table.Version != holder.Table.Version {
			return kvclient.ErrConflict // A partition could still accept the version in which the parent has no children.
		}
	} else if _, wasRead := e.reads[string(parentKey)]; isPrefetched && !wasRead {
		err = e.recordRead(holder, scan.Row{Key: parentKey, Value: value}, columns, false)
	} else {
		value, err = e.getColumns(e.ctx, holder, parentKey, columns)
	}
	if err != nil || value != nil {
		return err
	}
	// No store may have seen the child's version yet, and a later one may lack the key.
	_, err = e.client.Get(e.ctx, key.Child, key.Child.AppendKey(nil, childRow))
	return cmp.Or(err, newViolationError(key, sqlerror.MissingParentRow))
}

// visitParentKeys calls visit for each foreign key with a parent table in which the encoded row of schema has no NULL.
func visitParentKeys(schema *rowcodec.Schema, row []byte, visit func(key *rowcodec.ForeignKey, parentKey []byte)) {
	if row == nil || len(schema.ForeignKeys) == 0 {
		return
	}
	var buffer [16]rowcodec.Value
	values, err := schema.DecodeRow(buffer[:0], row) // The evaluation of the mutation reports an error.
	for _, key := range schema.ForeignKeys {
		if err == nil && key.Parent != nil && !key.HasNull(values) {
			visit(key, key.EncodeParentKey(values))
		}
	}
}

// parentRead is a read of keys in one table.
type parentRead struct {
	holder       *rowcodec.Schema
	keys, values [][]byte
}

// listParentReads returns the parents of the new rows of mutations that the transaction has neither read nor written.
func (t *Transaction) listParentReads(mutations []kvclient.Mutation) (reads []parentRead) {
	var isListed map[string]bool
	for index := range mutations {
		m := &mutations[index]
		var unchangedKeys [][]byte
		if m.Kind == kvclient.Put {
			visitParentKeys(m.Schema, t.reads[string(m.Key)].value, func(_ *rowcodec.ForeignKey, parentKey []byte) {
				unchangedKeys = append(unchangedKeys, parentKey)
			})
		}
		visitParentKeys(m.Schema, m.Row, func(key *rowcodec.ForeignKey, parentKey []byte) {
			if _, wasRead := t.reads[string(parentKey)]; wasRead || isListed[string(parentKey)] || t.writes.Find(parentKey) >= 0 ||
				slices.ContainsFunc(unchangedKeys, func(unchanged []byte) bool { return bytes.Equal(unchanged, parentKey) }) {
				return
			}
			holder := key.GetParentKeySchema()
			position := slices.IndexFunc(reads, func(read parentRead) bool { return read.holder == holder })
			if position < 0 {
				position, reads = len(reads), append(reads, parentRead{holder: holder})
			}
			reads[position].keys, isListed = append(reads[position].keys, parentKey), addToSet(isListed, string(parentKey))
		})
	}
	return reads
}

// prefetchParents reads the parents of mutations while lockRows runs, so that they take no round trip of their own.
func (e *foreignKeyEnforcer) prefetchParents(ctx context.Context, mutations []kvclient.Mutation, lockRows func() error) error {
	reads := e.listParentReads(mutations)
	if reads == nil {
		return lockRows()
	}
	client, done := e.client, make(chan error, 1)
	go func() {
		done <- kvclient.RunUntilError(len(reads), func(index int) (err error) {
			reads[index].values, err = client.GetMany(ctx, reads[index].holder, reads[index].keys)
			return err
		})
	}()
	lockErr := lockRows()
	if err := <-done; lockErr != nil {
		return lockErr
	} else if err != nil {
		return err
	}
	e.prefetchedParents = map[string][]byte{}
	for _, read := range reads {
		for index, key := range read.keys {
			// An absent parent may have been committed during a wait for a lock.
			if read.values[index] != nil {
				e.prefetchedParents[string(key)] = read.values[index]
			}
		}
	}
	return nil
}

// canAssumeParents reports whether an autocommit write can leave all its foreign keys to assumeParents.
func canAssumeParents(mutations []kvclient.Mutation) bool {
	return !slices.ContainsFunc(mutations, func(m kvclient.Mutation) bool {
		return m.Kind != kvclient.Insert || slices.ContainsFunc(m.Schema.ForeignKeys, func(key *rowcodec.ForeignKey) bool {
			return key.Parent == nil || key.Parent == key.Child || !isExistenceCheck(key)
		})
	})
}

// assumeParents makes the commit of inserts check that their parents exist, without a read. After a conflict, it repeats them in a transaction.
func (c *Client) assumeParents(buffers *commitBuffers, inserts []kvclient.Mutation) {
	emptyRow, isChecked := []byte{}, map[string]bool{}
	for index := range inserts {
		visitParentKeys(inserts[index].Schema, inserts[index].Row, func(key *rowcodec.ForeignKey, parentKey []byte) {
			if isChecked[string(parentKey)] {
				return
			}
			holder := key.GetParentKeySchema()
			check := newRowCheck(holder, parentKey)
			c.setCheckedColumns(check, holder, emptyRow, 0)
			buffers.size.addKey(len(parentKey))
			isChecked[string(parentKey)], buffers.schemas, buffers.work.rowChecks = true, buffers.schemas.Add(holder), append(buffers.work.rowChecks, check)
		})
	}
	buffers.assumedInserts = slices.Clone(inserts)
}
