package txn

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// A lookup by a unique global index validates the row instead of the entry.
func TestUniqueEntryShortcuts(t *testing.T) {
	byCode := &protocol.Index{
		Id: 21, Name: "by_code", ColumnIds: []uint32{columnCode + 1}, Unique: true, Public: true,
		Global: &protocol.GlobalIndex{GroupId: testGroupID},
	}
	newLookup := func(f *shortcutFixture) scan.Scan {
		return f.table.newScan(f.table.GlobalIndexes[0], firstRow[columnCode])
	}
	// moveCode gives the code of firstRow to secondRow, between the reads of its entry and its row.
	moveCode := func(ctx context.Context, f *shortcutFixture, executor Executor) []order {
		moves := must(addEntryMutations([]kvclient.Mutation{
			f.table.newMutation(kvclient.Insert, changedFirstRow), f.table.newMutation(kvclient.Insert, secondRow.withColumn(columnCode, firstRow[columnCode])),
		}))
		for index := range moves {
			moves[index].Kind = kvclient.Put
		}
		f.writeBeforeRead(1, moves...)
		return must(f.table.collectOrders(executor.Scan(ctx, newLookup(f))))
	}
	runShortcutTests(t, map[string]func(*shortcutFixture){
		"ValueMovesAfterLookup": func(f *shortcutFixture) {
			transaction := f.beginTransaction(lockingOptions)
			require.Equal(f, []order{firstRow}, f.scanRows(transaction, newLookup(f)))
			f.writeRows(kvclient.Put, changedFirstRow, secondRow.withColumn(columnCode, firstRow[columnCode]))
			f.requireConflict(transaction)
		},
		"ValueMovesDuringLookup": func(f *shortcutFixture) {
			transaction := f.beginTransaction(lockingOptions)
			require.Empty(f, moveCode(f.Context(), f, transaction))
			f.requireConflict(transaction)
		},
		"ValueMovesDuringQuery": func(f *shortcutFixture) {
			var orders []order
			attemptCount := 0
			require.NoError(f, f.client.RunQuery(f.Context(), func(ctx context.Context, _ *scan.ReadSet) (err error) {
				if attemptCount++; attemptCount == 1 {
					orders = moveCode(ctx, f, f.client)
				} else {
					orders, err = f.table.collectOrders(f.client.Scan(ctx, newLookup(f)))
				}
				return err
			}))
			require.Equal(f, []order{secondRow.withColumn(columnCode, firstRow[columnCode])}, orders)
		},
	}, byCode)
}

// The router derives the entries from the old row, so the stores must not evaluate the update on a newer one.
func TestIndexedUpdateShortcuts(t *testing.T) {
	byAmount := &protocol.Index{
		Id: 21, Name: "by_amount", ColumnIds: []uint32{columnAmount + 1}, Public: true,
		Global: &protocol.GlobalIndex{GroupId: testGroupID},
	}
	requireIndexedAmount := func(f *shortcutFixture, amount int64) {
		require.Equal(f, []order{firstRow.withColumn(columnAmount, amount)}, f.scanRows(f.client, f.table.newScan(f.table.GlobalIndexes[0], amount)))
	}
	runShortcutTests(t, map[string]func(*shortcutFixture){
		"Autocommit": func(f *shortcutFixture) {
			f.writeRows(kvclient.Update, firstDecrement)
			requireIndexedAmount(f, 9)
		},
		"ConcurrentDecrement": func(f *shortcutFixture) {
			transaction := f.beginTransaction(lockingOptions)
			require.NoError(f, f.mutateRows(transaction, kvclient.Update, firstDecrement))
			f.writeRows(kvclient.Update, firstDecrement)
			f.requireConflict(transaction)
			requireIndexedAmount(f, 9)
		},
	}, byAmount)
}
