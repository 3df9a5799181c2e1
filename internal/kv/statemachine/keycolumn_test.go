package statemachine

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

// The cells that a deep list stores after its plan must not hide the writes since, also when runs are divided and slots are added.
func TestDeepFilteredListsFollowWrites(t *testing.T) {
	const orderCount = 1500
	for _, usesIndex := range []bool{false, true} {
		f := newFixture(t, 4<<20, &protocol.Index{Id: 22, Name: "by_third", ColumnIds: []uint32{1, 3}, Public: true})
		f.state.UseRowCache(NewRowCache(16 << 20))
		f.insertOrders(orderCount)
		random, request := rand.New(rand.NewPCG(4, 4)), f.newSellerScan(listedSeller, protocol.ScanOrder_ORDER_DESCENDING, 2000)
		if selection := request.Scan.Selection; usesIndex {
			keys := f.orders.NewRange(f.orders.Indexes[0], []rowcodec.Value{rowcodec.NewInt(listedSeller)}, rowcodec.Bound{}, rowcodec.Bound{})
			selection.Lower, selection.Upper = keys.Lower, keys.Upper
		}
		request.Scan.Selection.Filter = f.newAmountFilter(1)
		lastID := int64(orderCount)
		writeRandomly := func() {
			for range 10 {
				deletion := newInsert(f.orders, listedSeller, random.Int64N(lastID), 0)
				deletion.Kind, deletion.Row = protocol.MutationKind_MUTATION_DELETE, nil
				f.write(newRequest(deletion))
				f.write(newRequest(newInsert(f.orders, listedSeller, random.Int64N(lastID), 0)))
				f.write(newRequest(newInsert(f.orders, listedSeller, lastID, 0)))
				lastID++
			}
			f.write(newRequest(f.newIncrement(listedSeller, random.Int64N(lastID))))
			f.write(newRequest(f.newIncrement(listedSeller, random.Int64N(lastID))))
		}
		for step := range 50 {
			if step%25 == 10 {
				f.state.restartChangeLog()
			}
			request.Scan.Order = protocol.ScanOrder(1 + random.IntN(2))
			expected := f.readSortedRows(request)
			iterator, err := storage.NewIterator(f.db)
			require.NoError(t, err)
			plan, page := f.state.PlanRead(f.partition, request)
			if writeRandomly(); page == nil {
				page, err = plan.Execute(iterator)
				require.NoError(t, err)
			}
			require.NoError(t, iterator.Close())
			expected = slices.DeleteFunc(expected, func(row protocol.PackedRow) bool {
				suffix := row.GetScannedKey()[request.Scan.Selection.VectorLength:]
				return page.LastSuffix != nil && request.Scan.Order.CompareSuffixes(suffix, page.LastSuffix) > 0
			})
			require.Equal(t, append([]protocol.PackedRow(nil), expected...), f.decodeRows(page), "step %d", step)
		}
		require.Len(t, f.state.keys.getVersions().lastUpdates, 1<<versionSlotBits)

		f.state.restartChangeLog()
		f.read(request) // Caches the keys.
		require.Greater(t, f.countVisitedKeys(request), orderCount/2)
		require.Zero(t, f.countVisitedKeys(request), "after one list has filled all cells")
	}
}
