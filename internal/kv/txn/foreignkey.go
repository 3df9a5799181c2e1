package txn

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/mutation"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// Invariant: a commit that writes a child row validates that the parent's key exists, and a commit that removes a
// parent's key validates the range of its children. Both are serializable, so one of two such commits fails.
// A new foreign key raises the parent's version, so a router that does not know the key cannot remove a
// parent that a child has read. See journal/constraints.md.

type skipsForeignKeysKey struct{}

// WithoutForeignKeyChecks returns a context under which writes ignore foreign keys and their actions.
func WithoutForeignKeyChecks(ctx context.Context) context.Context {
	return context.WithValue(ctx, skipsForeignKeysKey{}, true)
}

// ChecksForeignKeys reports whether writes under ctx check foreign keys and run their actions.
func ChecksForeignKeys(ctx context.Context) bool { return ctx.Value(skipsForeignKeysKey{}) == nil }

// needsForeignKeys reports whether one of mutations can violate a foreign key that ctx does not disable.
func needsForeignKeys(ctx context.Context, mutations []kvclient.Mutation) bool {
	for index := range mutations {
		if affectsForeignKey(&mutations[index]) {
			return ChecksForeignKeys(ctx)
		}
	}
	return false
}

func affectsForeignKey(m *kvclient.Mutation) bool {
	if m.Schema == nil || m.Schema.ForeignKeyColumns == 0 {
		return false
	}
	isChild := len(m.Schema.ForeignKeys) > 0
	assignsKeyColumn := func() bool {
		var expressions expression.Evaluator
		return expressions.AnalyzeAssignments(m.Schema, m.Assignments).Assigned&m.Schema.ForeignKeyColumns != 0
	}
	switch m.Kind {
	case protocol.MutationKind_MUTATION_ASSERT_ABSENT:
		return false
	case kvclient.Insert, kvclient.InsertIgnore:
		return isChild
	case kvclient.Delete:
		return len(m.Schema.References) > 0 || m.ChangesKey
	case kvclient.Update:
		return assignsKeyColumn()
	case kvclient.Upsert:
		return isChild || assignsKeyColumn()
	}
	return true
}

// rowChange is one row that a mutation has written. A nil row is absent.
type rowChange struct {
	oldRow, newRow []byte
	changesKey     bool
}

// foreignKeyEnforcer applies the mutations of one call of Transaction.Mutate. As in InnoDB, it checks each row before it writes the next.
type foreignKeyEnforcer struct {
	*Transaction
	// prefetchedParents holds values by the keys of ForeignKey.EncodeParentKey. The commit does not validate them yet.
	prefetchedParents map[string][]byte
}

// applyMutations applies mutations, which the actions in path have caused.
func (e *foreignKeyEnforcer) applyMutations(mutations []kvclient.Mutation, path cascadePath) (total kvclient.Result, err error) {
	children, err := e.prefetchChildren(mutations)
	for index := 0; index < len(mutations) && err == nil; index++ {
		var result kvclient.Result
		switch m := &mutations[index]; {
		case m.ChangesKey:
			result, err = e.changeKey(m, &mutations[index+1], path)
			index++
		case !affectsForeignKey(m):
			result, err = e.applyMutation(m)
		case m.Kind == kvclient.Replace && len(m.Schema.References) > 0:
			result, err = e.replaceParent(m)
		default:
			var change rowChange
			if result, change, err = e.recordChange(m); err == nil {
				err = e.enforceChange(m.Schema, change, path, children)
			}
		}
		total.Add(result)
	}
	return total, err
}

// recordChange applies m, and returns the last row that it writes. Only a REPLACE writes several.
func (e *foreignKeyEnforcer) recordChange(m *kvclient.Mutation) (kvclient.Result, rowChange, error) {
	e.lastChange = rowChange{}
	result, err := e.applyMutation(m)
	return result, e.lastChange, err
}

func (e *foreignKeyEnforcer) changeKey(deletion, insertion *kvclient.Mutation, path cascadePath) (total kvclient.Result, err error) {
	total, deleted, err := e.recordChange(deletion)
	if err != nil {
		return total, err
	}
	result, err := e.applyMutation(insertion)
	if total.Add(result); err != nil {
		return total, err
	}
	return total, e.enforceChange(deletion.Schema, rowChange{deleted.oldRow, insertion.Row, true}, path, nil)
}

// replaceParent deletes the duplicates first, with their actions, even if the new row has the same key.
func (e *foreignKeyEnforcer) replaceParent(m *kvclient.Mutation) (total kvclient.Result, err error) {
	for {
		e.isBlindInsert = false
		key, err := e.evaluator.FindDuplicate((*transactionStorage)(e.Transaction), m)
		if errors.Is(err, mutation.ErrStaleEntry) {
			return total, kvclient.ErrConflict
		} else if err != nil {
			return total, err
		}
		step := kvclient.Mutation{Kind: kvclient.Delete, Schema: m.Schema, Key: key}
		if key == nil {
			step = kvclient.Mutation{Kind: kvclient.Put, Schema: m.Schema, Key: m.Key, Row: m.Row}
		}
		result, err := e.applyMutations([]kvclient.Mutation{step}, nil)
		if total.Add(result); err != nil || key == nil {
			return total, err
		}
	}
}

func (e *foreignKeyEnforcer) enforceChange(schema *rowcodec.Schema, change rowChange, path cascadePath, children prefetchedChildren) (err error) {
	var oldRow, newRow []rowcodec.Value
	var buffer [16]rowcodec.Value
	if change.oldRow != nil {
		oldRow, err = schema.DecodeRow(nil, change.oldRow)
	}
	if change.newRow != nil && err == nil {
		newRow, err = schema.DecodeRow(buffer[:0], change.newRow)
	}
	for index := 0; index < len(schema.References) && oldRow != nil && err == nil; index++ {
		if key := schema.References[index]; newRow == nil || changesColumns(key.ParentColumns, oldRow, newRow) {
			err = e.applyAction(key, oldRow, slices.Clone(newRow), path, children)
		}
	}
	for index := 0; index < len(schema.ForeignKeys) && newRow != nil && err == nil; index++ {
		// A row with another key may have moved behind the validation of ALTER TABLE.
		if key := schema.ForeignKeys[index]; oldRow == nil || change.changesKey || changesColumns(key.Columns, oldRow, newRow) {
			err = e.checkParent(key, newRow)
		}
	}
	return err
}

// changesColumns ignores collations, as InnoDB does.
func changesColumns(columnIndexes []int, oldRow, newRow []rowcodec.Value) bool {
	return slices.ContainsFunc(columnIndexes, func(index int) bool {
		return !bytes.Equal(rowcodec.AppendValue(nil, oldRow[index]), rowcodec.AppendValue(nil, newRow[index]))
	})
}

func newViolationError(key *rowcodec.ForeignKey, code sqlerror.Code) error {
	violation := catalog.NewViolationError(key, code)
	if key.Definition.IsPending {
		return catalog.NewPendingViolationError(violation)
	}
	return violation
}
