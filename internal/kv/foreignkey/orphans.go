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

// orphanError ends a search.
type orphanError struct{ row []byte }

func (orphanError) Error() string { return "a row has no parent" }

// FindOrphan returns a row of key.Child that has no parent, or nil. A transaction confirms that row.
// It can miss only a row that a write without the check of key has orphaned meanwhile. runner, which paces the search, may be nil.
func FindOrphan(ctx context.Context, client *txn.Client, runner *backfill.Runner, key *rowcodec.ForeignKey) ([]rowcodec.Value, error) {
	err := globalindex.NewBuilder(client, runner).VisitRows(ctx, key.Child, func(ctx context.Context, rows []scan.Row) error {
		suspects, err := listOrphans(ctx, client, key, rows)
		for index := 0; index < len(suspects) && err == nil; index++ {
			err = confirmOrphan(ctx, client, key, suspects[index].Key)
		}
		return err
	})
	if orphan, isFound := errors.AsType[orphanError](err); isFound {
		return key.Child.DecodeRow(nil, orphan.row)
	}
	return nil, err
}

func confirmOrphan(ctx context.Context, client *txn.Client, key *rowcodec.ForeignKey, rowKey []byte) error {
	var orphans []scan.Row
	err := client.RunTransaction(ctx, func(t *txn.Transaction) error {
		row, err := t.Get(ctx, key.Child, rowKey)
		if orphans = nil; row != nil && err == nil {
			orphans, err = listOrphans(ctx, t, key, []scan.Row{{Key: rowKey, Value: row}})
		}
		return err
	})
	if err == nil && orphans != nil {
		return orphanError{orphans[0].Value}
	}
	return err
}

func listOrphans(ctx context.Context, reader txn.Executor, key *rowcodec.ForeignKey, rows []scan.Row) (orphans []scan.Row, err error) {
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
	parents, err := reader.GetMany(ctx, key.GetParentKeySchema(), parentKeys)
	for index, parent := range parents {
		if parent == nil {
			orphans = append(orphans, children[string(parentKeys[index])]...)
		}
	}
	return orphans, err
}
