package follow

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/mutation"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
)

// raiseCounters keeps the AUTO_INCREMENT counters above the rows of b, so they are safe whenever the import stops.
func (t *Target) raiseCounters(ctx context.Context, b *batch) error {
	rowsByTable := map[*rowcodec.Schema][][]rowcodec.Value{}
	for _, step := range b.steps {
		for index := range step.netChanges {
			if change := &step.netChanges[index]; change.after != nil {
				rowsByTable[change.schema] = append(rowsByTable[change.schema], change.after)
			}
		}
		for _, change := range step.cascading {
			if change.After != nil {
				rowsByTable[change.Schema] = append(rowsByTable[change.Schema], change.After)
			}
		}
	}
	for schema, rows := range rowsByTable {
		if columnIndex := findAutoIncrementColumn(schema); columnIndex >= 0 {
			if err := t.Engine.ObserveAutoIncrement(ctx, schema, columnIndex, rows...); err != nil {
				return err
			}
		}
	}
	return nil
}

func findAutoIncrementColumn(schema *rowcodec.Schema) int {
	return slices.IndexFunc(schema.Columns, func(column *rowcodec.Column) bool { return column.Definition.AutoIncrement })
}

// bufferStep adds the writes of s to transaction. The source has checked the foreign keys, so only referential actions use them.
func (f *sourceFollower) bufferStep(ctx context.Context, transaction *txn.Transaction, s *step) error {
	if s.cascading != nil {
		mutations, err := buildCascadingMutations(s.cascading)
		if err == nil {
			_, err = transaction.Mutate(ctx, mutations...)
		}
		return err
	}
	if len(f.Sources) > 1 {
		if err := f.checkOldRows(ctx, transaction, s.netChanges); err != nil {
			return err
		}
	}
	_, err := transaction.Mutate(txn.WithoutForeignKeyChecks(ctx), buildNetMutations(s.netChanges)...)
	return err
}

// buildNetMutations puts all deletes first, because rows may have exchanged their unique values.
func buildNetMutations(changes []netChange) []kvclient.Mutation {
	var deletes, writes []kvclient.Mutation
	for index := range changes {
		change := &changes[index]
		m := kvclient.Mutation{Kind: kvclient.Delete, Schema: change.schema, Key: change.key}
		if change.before != nil && (change.after == nil || changesUniqueValue(change)) {
			deletes = append(deletes, m)
		}
		if change.after != nil {
			if m.Kind, m.Row = kvclient.Put, change.encodedAfter; change.before == nil {
				m.Kind = kvclient.Insert
			}
			writes = append(writes, m)
		}
	}
	// Mutate reads the entries of unique global indexes with one round trip for each run of one table.
	slices.SortStableFunc(writes, func(left, right kvclient.Mutation) int {
		return cmp.Compare(left.Schema.Table.Id, right.Schema.Table.Id)
	})
	return append(deletes, writes...)
}

func changesUniqueValue(change *netChange) bool {
	return mutation.HasAnyUniqueIndex(change.schema) && slices.ContainsFunc(change.schema.AllIndexes, func(index *rowcodec.Index) bool {
		return index.Unique && slices.ContainsFunc(index.Columns, func(column int) bool { return !areValuesIdentical(change.before[column], change.after[column]) })
	})
}

func buildCascadingMutations(changes []Change) (mutations []kvclient.Mutation, err error) {
	for _, change := range changes {
		schema := change.Schema
		removal := kvclient.Mutation{Kind: kvclient.Delete, Schema: schema, Key: schema.AppendKey(nil, change.Before)}
		if change.After == nil {
			mutations = append(mutations, removal)
			continue
		}
		write := kvclient.Mutation{Kind: kvclient.Put, Schema: schema, Key: schema.AppendKey(nil, change.After)}
		if write.Row, err = schema.AppendRow(nil, change.After); err != nil {
			return nil, err
		}
		if !bytes.Equal(write.Key, removal.Key) {
			removal.ChangesKey, write.Kind = true, kvclient.Insert
			mutations = append(mutations, removal)
		}
		mutations = append(mutations, write)
	}
	return mutations, nil
}

// checkOldRows keeps one source from updating or deleting the row that another has with the same key.
func (f *sourceFollower) checkOldRows(ctx context.Context, transaction *txn.Transaction, changes []netChange) error {
	changesByTable := map[*rowcodec.Schema][]*netChange{}
	for index := range changes {
		if change := &changes[index]; change.before != nil {
			changesByTable[change.schema] = append(changesByTable[change.schema], change)
		}
	}
	for schema, changes := range changesByTable {
		keys := make([][]byte, len(changes))
		for index, change := range changes {
			keys[index] = change.key
		}
		encodedRows, err := transaction.GetMany(ctx, schema, keys)
		if err != nil {
			return err
		}
		var stored []rowcodec.Value
		for index, change := range changes {
			if encodedRows[index] == nil {
				continue
			}
			if stored, err = schema.DecodeRow(stored[:0], encodedRows[index]); err != nil {
				return err
			}
			for columnIndex, column := range schema.Columns {
				// The copy and the binlog can spell a number in a document differently.
				if column.Kind != protocol.TypeKind_TYPE_JSON && column.Compare(stored[columnIndex], change.before[columnIndex]) != 0 {
					return newPermanentError("the source changes row %s, whose column %s has another value in the cluster, so the row may be that of another source",
						formatRowName(schema, schema.Primary, stored), column.Name)
				}
			}
		}
	}
	return nil
}
