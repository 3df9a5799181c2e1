package kvclient

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// A lookup by a unique global index validates the row instead of the entry.
func TestUniqueEntryShortcuts(t *testing.T) {
	byCode := &protocol.Index{
		Id: 21, Name: "by_code", ColumnIds: []uint32{columnCode + 1}, Unique: true, Public: true,
		Global: &protocol.GlobalIndex{GroupId: testGroupID},
	}
	newLookup := func(f *shortcutFixture) Scan {
		scan := f.table.newScan(f.table.GlobalIndexes[0], firstRow[columnCode])
		require.True(f, selectsOneEntry(f.table.GlobalIndexes[0], scan.Range))
		return scan
	}
	// moveCode gives the code of firstRow to secondRow, between the reads of its entry and its row.
	moveCode := func(f *shortcutFixture, scanner *Scanner) []order {
		f.writeRows(Put, changedFirstRow, secondRow.withColumn(columnCode, firstRow[columnCode]))
		return must(f.table.collectOrders(scanner))
	}
	startLookup := func(ctx context.Context, f *shortcutFixture, executor Executor) *Scanner {
		scanner := executor.Scan(ctx, newLookup(f))
		scanner.source.(*uniqueEntrySource).entries.fetchRows()
		return scanner
	}
	runShortcutTests(t, map[string]func(*shortcutFixture){
		"ValueMovesAfterLookup": func(f *shortcutFixture) {
			transaction := f.beginTransaction(lockingOptions)
			require.Equal(f, []order{firstRow}, f.scanRows(transaction, newLookup(f)))
			f.writeRows(Put, changedFirstRow, secondRow.withColumn(columnCode, firstRow[columnCode]))
			f.requireConflict(transaction)
		},
		"ValueMovesDuringLookup": func(f *shortcutFixture) {
			transaction := f.beginTransaction(lockingOptions)
			require.Empty(f, moveCode(f, startLookup(f.Context(), f, transaction)))
			f.requireConflict(transaction)
		},
		"ValueMovesDuringQuery": func(f *shortcutFixture) {
			var orders []order
			attemptCount := 0
			require.NoError(f, f.client.RunQuery(f.Context(), func(ctx context.Context, _ *ReadSet) (err error) {
				if attemptCount++; attemptCount == 1 {
					orders = moveCode(f, startLookup(ctx, f, f.client))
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
			f.writeRows(Update, firstDecrement)
			requireIndexedAmount(f, 9)
		},
		"ConcurrentDecrement": func(f *shortcutFixture) {
			transaction := f.beginTransaction(lockingOptions)
			require.NoError(f, f.mutateRows(transaction, Update, firstDecrement))
			f.writeRows(Update, firstDecrement)
			f.requireConflict(transaction)
			requireIndexedAmount(f, 9)
		},
	}, byAmount)
}
