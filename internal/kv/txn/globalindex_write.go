package txn

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/mutation"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// Invariant: the entries of global indexes change in the commit that changes their row. A partition
// accepts only its own version of a table, so a router that does not know an index cannot write the row.

var errNeedsOldRows = errors.New("the entries of an index depend on the stored rows")

// mayCollideInUnfinishedIndex reports whether only a router can evaluate m: a store would
// resolve a duplicate in a unique index that is not public by deleting or skipping a row.
func mayCollideInUnfinishedIndex(m kvclient.Mutation) bool {
	return m.Schema != nil && m.Kind != kvclient.Delete && mutation.HasUnfinishedUniqueIndex(m.Schema)
}

func hasGlobalIndex(mutations []kvclient.Mutation) bool {
	for index := range mutations {
		if schema := mutations[index].Schema; schema != nil && len(schema.GlobalIndexes) > 0 {
			return true
		}
	}
	return false
}

func changesGlobalIndex(schema *rowcodec.Schema, assigned rowcodec.ColumnSet) bool {
	return slices.ContainsFunc(schema.GlobalIndexes, func(index *rowcodec.Index) bool {
		return index.Global.StoredColumns&assigned != 0
	})
}

// addEntryMutations follows each insert by those of its entries, so that it needs no read. It returns
// errNeedsOldRows if another mutation may change an entry.
func addEntryMutations(mutations []kvclient.Mutation) ([]kvclient.Mutation, error) {
	var expressions expression.Evaluator
	extended := make([]kvclient.Mutation, 0, 2*len(mutations))
	for _, m := range mutations {
		switch extended = append(extended, m); {
		case len(m.Schema.GlobalIndexes) == 0 || m.Kind == protocol.MutationKind_MUTATION_ASSERT_ABSENT:
		case m.Kind == kvclient.Update:
			assigned := expressions.AnalyzeAssignments(m.Schema, m.Assignments).Assigned
			if changesGlobalIndex(m.Schema, assigned) {
				return nil, errNeedsOldRows
			}
		case m.Kind == kvclient.Insert:
			for _, index := range m.Schema.GlobalIndexes {
				key, entry, err := m.Schema.DeriveEntry(index, m.Row)
				if err != nil {
					return nil, err
				} else if key != nil {
					extended = append(extended, kvclient.Mutation{Kind: kvclient.Insert, Schema: index.Global.Entries, Key: key, Row: entry})
				}
			}
		default:
			return nil, errNeedsOldRows
		}
	}
	return extended, nil
}

func (c *Client) mutateInTransaction(ctx context.Context, mutations []kvclient.Mutation) (result kvclient.Result, err error) {
	owned := make([]kvclient.Mutation, len(mutations))
	for index, m := range mutations {
		m.Key, m.Row = bytes.Clone(m.Key), bytes.Clone(m.Row)
		owned[index] = m
	}
	err = c.RunTransaction(ctx, func(t *Transaction) (err error) {
		result, err = t.Mutate(ctx, owned...)
		return err
	})
	if err != nil {
		return kvclient.Result{}, err
	}
	return result, nil
}

// visitUniqueEntryKeys calls visit for each unique global index with the keys of the rows of mutations.
func visitUniqueEntryKeys(mutations []kvclient.Mutation, visit func(table, entries *rowcodec.Schema, keys [][]byte) error) error {
	for hasGlobalIndex(mutations) {
		schema, count := mutations[0].Schema, 1
		for count < len(mutations) && mutations[count].Schema == schema {
			count++
		}
		for _, index := range schema.GlobalIndexes {
			var keys [][]byte
			for position := 0; position < count && index.Unique; position++ {
				// The evaluation of the mutation reports an error.
				if key, _, _ := schema.DeriveEntry(index, mutations[position].Row); key != nil {
					keys = append(keys, key)
				}
			}
			if err := visit(schema, index.Global.Entries, keys); err != nil {
				return err
			}
		}
		mutations = mutations[count:]
	}
	return nil
}

// lockInsertedEntries is lockInsertedKeys for the unique global indexes, if all mutations are inserts.
func (t *Transaction) lockInsertedEntries(ctx context.Context, mutations []kvclient.Mutation) error {
	if !t.options.ChecksInserts || !hasGlobalIndex(mutations) ||
		slices.ContainsFunc(mutations, func(m kvclient.Mutation) bool { return m.Kind != kvclient.Insert }) {
		return nil
	}
	return visitUniqueEntryKeys(mutations, func(table, entries *rowcodec.Schema, keys [][]byte) error {
		return t.lockInsertedKeys(ctx, table, entries, keys)
	})
}

// FillEntries records rows as read and writes their entries. A violation is real only if the commit succeeds.
func (t *Transaction) FillEntries(
	ctx context.Context, schema *rowcodec.Schema, index *rowcodec.Index, rows []scan.Row,
) (violation, err error) {
	t.firstRead.Disprove() // It has not read rows itself.
	var rowKeys, keys, entries [][]byte
	for _, row := range rows {
		key, entry, err := schema.DeriveEntry(index, row.Value)
		if err = cmp.Or(err, t.recordRead(schema, row, index.Global.StoredColumns, false)); err != nil {
			return nil, err
		} else if key != nil {
			rowKeys, keys, entries = append(rowKeys, row.Key), append(keys, key), append(entries, entry)
		}
	}
	if t.ctx = ctx; index.Unique {
		_, err = t.GetMany(ctx, index.Global.Entries, keys)
	}
	for i := 0; i < len(keys) && err == nil; i++ {
		err = mutation.PutGlobalEntry((*transactionStorage)(t), schema, index, rowKeys[i], keys[i], entries[i])
	}
	if sqlerror.HasCode(err, sqlerror.DuplicateKey) {
		return err, nil
	}
	return nil, err
}
