package statemachine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

const listedSeller = 7

var amountIndex = &protocol.Index{Id: 22, Name: "by_amount", ColumnIds: []uint32{1, 4}, Public: true}

func (f *fixture) insertOrders(count int64) {
	f.applyAll(
		encodeRequests(int(count), 1, func(id int64) *protocol.WriteRequest { return f.newOrder(listedSeller, id) }),
		64,
	)
}

// newAmountFilter returns "amount >= minimum".
func (f *fixture) newAmountFilter(minimum int64) []byte {
	constant := expression.NewConstant(rowcodec.NewInt(minimum))
	filter, err := expression.CompileFilter(
		nil,
		f.orders,
		expression.NewCall(expression.GreaterOrEqual, expression.NewColumn(3), constant),
		nil,
	)
	require.NoError(f, err)
	return filter
}

func (f *fixture) decodeRows(response *protocol.ReadResponse) (rows []protocol.PackedRow) {
	require.Nil(f, response.Failure)
	require.NoError(
		f,
		protocol.VisitPackedRows(response.Rows, func(row protocol.PackedRow) { rows = append(rows, row) }),
	)
	return rows
}

// readSortedRows answers an ordered request, without its limit, from pages in storage order.
func (f *fixture) readSortedRows(request *protocol.ReadRequest) (rows []protocol.PackedRow) {
	selection := request.Scan.Selection.CloneVT()
	for bytes.Compare(selection.Start, selection.End) < 0 {
		response := f.read(
			&protocol.ReadRequest{Key: selection.Start, Scan: &protocol.ScanRequest{Selection: selection}},
		)
		rows, selection.Start = append(rows, f.decodeRows(response)...), response.ResumeKey
	}
	slices.SortFunc(rows, func(left, right protocol.PackedRow) int {
		length := selection.VectorLength
		return request.Scan.Order.CompareSuffixes(left.GetScannedKey()[length:], right.GetScannedKey()[length:])
	})
	return rows
}

func (f *fixture) drawOrderedScan(random *rand.Rand, lastID int64) *protocol.ReadRequest {
	request := f.newSellerScan(listedSeller, protocol.ScanOrder(1+min(1, random.IntN(4))), uint32(1+random.IntN(60)))
	index, maxBound := f.orders.Primary, lastID
	if random.IntN(2) == 0 {
		index, maxBound = f.orders.Indexes[0], 3
	}
	var bounds [2]rowcodec.Bound
	if side := random.IntN(4); side < len(bounds) {
		bounds[side].Value = rowcodec.NewInt(maxBound - random.Int64N(min(maxBound, 300)))
	}
	keys := f.orders.NewRange(index, []rowcodec.Value{rowcodec.NewInt(listedSeller)}, bounds[0], bounds[1])
	request.Scan.Selection.Lower, request.Scan.Selection.Upper = keys.Lower, keys.Upper
	if random.IntN(3) == 0 {
		request.Scan.Selection.Filter, request.Scan.FiltersFirst = f.newAmountFilter(
			random.Int64N(3),
		), random.IntN(
			4,
		) == 0
	}
	return request
}

// An ordered page must be a prefix of the sorted rows, also if rows change while
// the scan that fills the cache runs, and while runs are divided and evicted.
func TestOrderedPagesFollowWrites(t *testing.T) {
	for _, cacheBytes := range []int64{200 << 10, 8 << 20} {
		t.Run(fmt.Sprint(cacheBytes), func(t *testing.T) {
			t.Parallel()
			f, random, cache := newFixture(t, 4<<20, amountIndex), rand.New(rand.NewPCG(1, 1)), NewRowCache(cacheBytes)
			f.state.UseRowCache(cache)
			lastID := int64(300)
			f.insertOrders(lastID)
			writeRandomly := func() {
				for range random.IntN(1 + random.IntN(60)) {
					lastID += random.Int64N(2)
					id := lastID - random.Int64N(40)
					m := newInsert(f.orders, listedSeller, id, 0)
					switch random.IntN(4) {
					case 0:
						m = f.newIncrement(listedSeller, id)
					case 1:
						m.Kind, m.Row = protocol.MutationKind_MUTATION_DELETE, nil
					}
					f.write(newRequest(m))
				}
			}
			cachedCount := 0
			for step := range 500 {
				request := f.drawOrderedScan(random, lastID)
				expected := f.readSortedRows(request)
				iterator, err := storage.NewIterator(f.db)
				require.NoError(t, err)
				plan, page := f.state.PlanRead(f.partition, request)
				if writeRandomly(); page == nil {
					page, err = plan.Execute(iterator)
					require.NoError(t, err)
				} else {
					cachedCount++
				}
				require.NoError(t, iterator.Close())
				expected = slices.DeleteFunc(expected, func(row protocol.PackedRow) bool {
					suffix := row.GetScannedKey()[request.Scan.Selection.VectorLength:]
					return page.LastSuffix != nil && request.Scan.Order.CompareSuffixes(suffix, page.LastSuffix) > 0
				})
				actual := f.decodeRows(page)
				require.Equal(t, append([]protocol.PackedRow(nil), expected...), actual, "step %d", step)
				if page.LastSuffix != nil && request.Scan.Selection.Filter == nil {
					require.Len(t, actual, int(request.Scan.RowLimit), "step %d", step)
				}
				require.LessOrEqual(t, cache.keys.usedBytes, cache.keys.capacityBytes)
			}
			require.Greater(t, cachedCount, 50)
		})
	}
}

func TestScanTakesKeysThatALaterScanCached(t *testing.T) {
	f, random := newFixture(t, 4<<20, amountIndex), rand.New(rand.NewPCG(2, 2))
	f.state.UseRowCache(NewRowCache(8 << 20))
	const orderCount = 300
	f.insertOrders(orderCount)
	earlierKeyCount, laterKeyCount := 0, 0
	for step := range 100 {
		f.state.restartChangeLog()
		request := f.drawOrderedScan(random, orderCount)
		request.Scan.Selection.Filter, request.Scan.FiltersFirst = nil, false
		expected := f.readSortedRows(request)
		iterator, err := storage.NewIterator(f.db)
		require.NoError(t, err)
		plan, page := f.state.PlanRead(f.partition, request)
		for range 10 {
			deletion := newInsert(f.orders, listedSeller, random.Int64N(orderCount), 0)
			deletion.Kind, deletion.Row = protocol.MutationKind_MUTATION_DELETE, nil
			f.write(newRequest(deletion))
			f.write(newRequest(newInsert(f.orders, listedSeller, random.Int64N(orderCount), 0)))
			f.write(newRequest(f.newIncrement(listedSeller, random.Int64N(orderCount))))
		}
		if laterKeyCount += f.countVisitedKeys(request); page == nil {
			plan.OnScannedKey = func() { earlierKeyCount++ }
			page, err = plan.Execute(iterator)
			require.NoError(t, err)
		}
		require.NoError(t, iterator.Close())
		require.Equal(t, expected[:min(len(expected), int(request.Scan.RowLimit))], f.decodeRows(page), "step %d", step)
	}
	require.Less(t, earlierKeyCount, laterKeyCount/3)
}

// countVisitedKeys returns the keys that request visits in the tables.
func (f *fixture) countVisitedKeys(request *protocol.ReadRequest) (visitedCount int) {
	for request = request.CloneVT(); bytes.Compare(request.Key, request.Scan.Selection.End) < 0; {
		plan, page := f.state.PlanRead(f.partition, request)
		if page == nil {
			iterator, err := storage.NewIterator(f.db)
			require.NoError(f, err)
			plan.OnScannedKey = func() { visitedCount++ }
			page, err = plan.Execute(iterator)
			require.NoError(f, err)
			require.NoError(f, iterator.Close())
		}
		request.Key, request.Scan.Selection.Start = page.ResumeKey, page.ResumeKey
	}
	return visitedCount
}

func TestOrderedPageCosts(t *testing.T) {
	const orderCount = 30_000
	f := newFixture(t, 16<<20)
	f.state.UseRowCache(NewRowCache(64 << 20))
	f.insertOrders(orderCount)
	request := f.newSellerScan(listedSeller, protocol.ScanOrder_ORDER_DESCENDING, 50)
	require.Less(t, f.countVisitedKeys(request), orderCount/5, "the first list")
	f.write(f.newOrder(listedSeller, orderCount))
	require.Zero(t, f.countVisitedKeys(request), "a repeated list")
	request.Scan.Selection.Upper = f.read(request).LastSuffix
	require.Zero(t, f.countVisitedKeys(request), "the next page")

	fullScan := f.newSellerScan(listedSeller, protocol.ScanOrder_ORDER_STORAGE, 0)
	fullScan.Scan.Selection.Filter = f.newAmountFilter(1)
	request.Scan.Selection, request.Scan.FiltersFirst = fullScan.Scan.Selection, true
	require.LessOrEqual(t, f.countVisitedKeys(request), f.countVisitedKeys(fullScan), "a list without a match")
}

func TestFilteredListSkipsRejectedRowsUntilTheyChange(t *testing.T) {
	const orderCount = 1000
	for _, usesIndex := range []bool{false, true} {
		// The index does not have the filter's column, so an update leaves its entries unchanged.
		f := newFixture(t, 4<<20, &protocol.Index{Id: 22, Name: "by_third", ColumnIds: []uint32{1, 3}, Public: true})
		f.state.UseRowCache(NewRowCache(8 << 20))
		f.insertOrders(orderCount)
		request := f.newSellerScan(listedSeller, protocol.ScanOrder_ORDER_DESCENDING, 100)
		if selection := request.Scan.Selection; usesIndex {
			keys := f.orders.NewRange(f.orders.Indexes[0], []rowcodec.Value{rowcodec.NewInt(listedSeller)}, rowcodec.Bound{}, rowcodec.Bound{})
			selection.Lower, selection.Upper = keys.Lower, keys.Upper
		}
		request.Scan.Selection.Filter = f.newAmountFilter(1)
		for range 2 + orderCount/maxInlineRows {
			require.Empty(t, f.decodeRows(f.read(request)))
		}
		for id := int64(0); id < orderCount; id += 99 {
			f.write(newRequest(f.newIncrement(listedSeller, id)))
			require.Zero(t, f.countVisitedKeys(request))
			require.Equal(t, f.readSortedRows(request), f.decodeRows(f.read(request)))
		}
	}
}
