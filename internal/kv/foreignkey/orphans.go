// Package foreignkey searches for rows without a parent while their tables are being written.
package foreignkey

import (
	"context"
	"errors"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/backfill"
	"github.com/hotsplit/hotsplit/internal/kv/globalindex"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
)

// OrphanError ends a search with an encoded row that has no parent.
type OrphanError struct{ row []byte }

func (OrphanError) Error() string { return "a row has no parent" }

// FindOrphan returns a row of key.Child that has no parent, or nil; see CheckParents. runner, which paces the search, may be nil.
func FindOrphan(ctx context.Context, client *txn.Client, runner *backfill.Runner, key *rowcodec.ForeignKey) ([]rowcodec.Value, error) {
	err := globalindex.NewBuilder(client, runner).VisitRows(ctx, key.Child, nil, nil, func(ctx context.Context, rows []scan.Row) error {
		return CheckParents(ctx, client, key, rows)
	})
	if orphan, isFound := errors.AsType[OrphanError](err); isFound {
		return key.Child.DecodeRow(nil, orphan.row)
	}
	return nil, err
}

// CheckParents returns an OrphanError if one of rows, which are of key.Child, has no parent. A transaction confirms that row.
// It can miss only a row that a write without the check of key has orphaned meanwhile.
func CheckParents(ctx context.Context, client *txn.Client, key *rowcodec.ForeignKey, rows []scan.Row) error {
	suspects, err := listSuspects(ctx, client, key, rows)
	for index := 0; index < len(suspects) && err == nil; index++ {
		err = confirmOrphan(ctx, client, key, suspects[index].Key)
	}
	return err
}

func confirmOrphan(ctx context.Context, client *txn.Client, key *rowcodec.ForeignKey, rowKey []byte) error {
	var row, parent []byte
	var needsParent bool
	err := client.RunTransaction(ctx, func(t *txn.Transaction) (err error) {
		parent, needsParent = nil, false
		if row, err = t.Get(ctx, key.Child, rowKey); row == nil || err != nil {
			return err
		}
		values, err := key.Child.DecodeRow(nil, row)
		if needsParent = err == nil && !key.HasNull(values); needsParent && key.Parent != nil {
			parent, err = t.Get(ctx, key.GetParentKeySchema(), key.EncodeParentKey(values))
		}
		return err
	})
	if err == nil && needsParent && parent == nil {
		return OrphanError{row}
	}
	return err
}

func listSuspects(ctx context.Context, client *txn.Client, key *rowcodec.ForeignKey, rows []scan.Row) (orphans []scan.Row, err error) {
	var parentKeys [][]byte
	var values []rowcodec.Value
	children := map[string][]scan.Row{}
	for _, row := range rows {
		if values, err = key.Child.DecodeRow(values[:0], row.Value); err != nil {
			return nil, err
		} else if key.HasNull(values) {
			continue
		} else if key.Parent == nil {
			orphans = append(orphans, row)
			continue
		}
		parentKey := key.EncodeParentKey(values)
		if children[string(parentKey)] == nil {
			parentKeys = append(parentKeys, parentKey)
		}
		children[string(parentKey)] = append(children[string(parentKey)], row)
	}
	if parentKeys == nil {
		return orphans, nil
	}
	hasParent, err := client.HasRows(ctx, key.GetParentKeySchema(), parentKeys)
	for index := range hasParent {
		if !hasParent[index] {
			orphans = append(orphans, children[string(parentKeys[index])]...)
		}
	}
	return orphans, err
}
