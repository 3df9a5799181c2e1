package statemachine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

func (f *fixture) evictRow(key []byte) {
	epoch := f.state.rows.epoch.Load()
	hash := hashEntry(epoch, key)
	shard, _ := f.state.rows.cache.locateHash(hash)
	if slot, _ := shard.find(hash, epoch, key); slot != nil {
		*slot = 0
	}
}

func TestSmallSellerIsCachedOnceItIsListedAgain(t *testing.T) {
	const orderCount = 20
	f := newFixture(t, 4<<20)
	f.insertOrders(orderCount)
	cache := NewRowCache(8 << 20)
	f.state.UseRowCache(cache)
	request := f.newSellerScan(listedSeller, protocol.ScanOrder_ORDER_DESCENDING, 50)
	cache.keys.usedBytes = cache.keys.capacityBytes / 2
	scanKeyCount := f.countVisitedKeys(request)
	require.Zero(t, cache.keys.runs.Len(), "after one list, while the cache is half full")
	require.Equal(t, scanKeyCount, f.countVisitedKeys(request), "the second list")
	f.write(f.newOrder(listedSeller, orderCount))
	require.Zero(t, f.countVisitedKeys(request), "the third list")

	for id := range int64(orderCount / 2) {
		f.evictRow(newInsert(f.orders, listedSeller, id, 0).Key)
	}
	require.Greater(t, f.countVisitedKeys(request), orderCount, "one scan replaces the seeks for evicted rows")
	require.Zero(t, f.countVisitedKeys(request), "that scan has cached them")
	require.Equal(t, f.readSortedRows(request), f.decodeRows(f.read(request)))
}

// A scan fills the row cache from an old state, and continues a page that began in the caches.
func TestSmallSellersPagesFollowWritesAndEvictions(t *testing.T) {
	const idCount = 40
	f, random := newFixture(t, 4<<20, amountIndex), rand.New(rand.NewPCG(3, 3))
	f.state.UseRowCache(NewRowCache(8 << 20))
	f.insertOrders(idCount / 2)
	changeRows := func() {
		for range random.IntN(5) {
			id := random.Int64N(idCount)
			m := newInsert(f.orders, listedSeller, id, 0)
			switch random.IntN(4) {
			case 0:
				m = f.newIncrement(listedSeller, id)
			case 1:
				m.Kind, m.Row = protocol.MutationKind_MUTATION_DELETE, nil
			}
			f.write(newRequest(m))
			f.evictRow(newInsert(f.orders, listedSeller, random.Int64N(idCount), 0).Key)
		}
	}
	rescanCount := 0
	for step := range 2000 {
		if step%20 == 0 {
			f.state.restartChangeLog()
		}
		request := f.drawOrderedScan(random, idCount)
		expected := f.readSortedRows(request)
		iterator, err := storage.NewIterator(f.db)
		require.NoError(t, err)
		plan, page := f.state.PlanRead(f.partition, request)
		if changeRows(); page == nil {
			page, err = plan.Execute(iterator)
			require.NoError(t, err)
		}
		require.NoError(t, iterator.Close())
		if plan.ordered.rescansKeys {
			rescanCount++
		}
		expected = expected[:min(len(expected), int(request.Scan.RowLimit))]
		require.True(t, slices.EqualFunc(expected, f.decodeRows(page), func(left, right protocol.PackedRow) bool {
			return bytes.Equal(protocol.AppendPackedRow(nil, left), protocol.AppendPackedRow(nil, right))
		}), "step %d", step)
		plan.ReleaseResponse()
	}
	require.Greater(t, rescanCount, 50)
}

// BenchmarkListsOfManySellers reads the newest 50 orders of a random seller, whose rows are not in the processor's cache.
func BenchmarkListsOfManySellers(b *testing.B) {
	const totalOrderCount = 100_000
	for _, orderCount := range []int64{20, 200} {
		sellerCount := totalOrderCount / orderCount
		f, random := newFixture(b, benchmarkMemTable, amountIndex), rand.New(rand.NewPCG(1, 1))
		f.state.UseRowCache(NewRowCache(160 << 20))
		f.applyAll(encodeRequests(totalOrderCount, 1, func(id int64) *protocol.WriteRequest {
			request := f.newOrder(id%sellerCount, id)
			row, _ := f.orders.DecodeRow(nil, request.Mutations[0].Row)
			row[3], row[4] = rowcodec.NewInt(random.Int64N(3)), rowcodec.NewBytes(make([]byte, random.IntN(800)))
			request.Mutations[0].Row, _ = f.orders.AppendRow(nil, row)
			return request
		}), 64)
		for _, filter := range [][]byte{nil, f.newAmountFilter(2)} {
			requests := make([]*protocol.ReadRequest, sellerCount)
			for seller := range requests {
				requests[seller] = f.newSellerScan(int64(seller), protocol.ScanOrder_ORDER_DESCENDING, 50)
				requests[seller].Scan.Selection.Filter = filter
				f.read(requests[seller])
				f.read(requests[seller])
			}
			b.Run(fmt.Sprintf("orders=%d/filtered=%t", orderCount, filter != nil), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					request := requests[random.IntN(len(requests))]
					if plan, response := f.state.PlanRead(f.partition, request); response == nil {
						f.read(request)
					} else {
						plan.ReleaseResponse()
					}
				}
			})
		}
	}
}
