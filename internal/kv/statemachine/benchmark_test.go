package statemachine

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const benchmarkMemTable = 64 << 20

func (f *fixture) newOrder(seller, id int64) *protocol.WriteRequest {
	request := newRequest(newInsert(f.orders, seller, id, 0), newInsert(f.items, seller, id, 0), newInsert(f.items, seller, id, 1))
	if id%2 == 0 {
		request.Mutations = append(request.Mutations, newInsert(f.items, seller, id, 2))
	}
	return request
}

// applyAll decodes and applies payloads as a store does, in runs of runLength requests.
func (f *fixture) applyAll(payloads [][]byte, runLength int) {
	requests, prefetcher := make([]protocol.WriteRequest, runLength), f.newPrefetcher()
	for run := range slices.Chunk(payloads, runLength) {
		var err error
		var misses []CacheMiss
		for index, payload := range run {
			requests[index].ResetVT()
			err = errors.Join(err, requests[index].UnmarshalVTUnsafe(payload))
			misses = f.state.AppendCacheMisses(misses, &requests[index], true)
		}
		prefetcher.Load(f.partition.Layout, misses)
		for index := range run {
			response, _, applyErr := f.applier.Apply(f.state, f.partition, f.timestamp, &requests[index])
			if applyErr != nil || response.Failure != nil {
				f.Fatal(applyErr, response)
			}
		}
		if err = errors.Join(err, f.applier.Commit()); err != nil {
			f.Fatal(err)
		}
	}
}

func encodeRequests(count int, firstSequence uint64, newRequest func(index int64) *protocol.WriteRequest) (payloads [][]byte) {
	for index := range count {
		request := newRequest(int64(index))
		request.Session, request.Slot, request.Sequence, request.IssuedAt = 1, uint32(index%128), firstSequence+uint64(index), startTime
		payloads = append(payloads, encodeMessage(request))
	}
	return payloads
}

// BenchmarkApply measures a leader's cost for one request, after 200,000 orders.
func BenchmarkApply(b *testing.B) {
	const preloadCount, sellerCount = 200_000, 10_000
	for _, workload := range []string{"insert", "order", "update", "hot-row"} {
		for _, runLength := range []int{1, 64} {
			b.Run(fmt.Sprintf("%s/run=%d", workload, runLength), func(b *testing.B) {
				f := newFixture(b, benchmarkMemTable)
				f.state.UseRowCache(NewRowCache(80 << 20))
				f.applyAll(encodeRequests(preloadCount, 1, func(id int64) *protocol.WriteRequest { return f.newOrder(id%sellerCount, id) }), 64)
				random := rand.New(rand.NewPCG(1, 1))
				payloads := encodeRequests(b.N, preloadCount+1, func(index int64) *protocol.WriteRequest {
					switch id := random.Int64N(preloadCount); workload {
					case "insert":
						return newRequest(newInsert(f.orders, id%sellerCount, preloadCount+index, 0))
					case "order":
						return f.newOrder(id%sellerCount, preloadCount+index)
					case "update":
						return newRequest(f.newIncrement(id%sellerCount, id))
					}
					return newRequest(f.newIncrement(0, 0))
				})
				b.ReportAllocs()
				b.ResetTimer()
				f.applyAll(payloads, runLength)
			})
		}
	}
}

// BenchmarkNewestOrders reads a seller's newest 50 orders from one partition.
func BenchmarkNewestOrders(b *testing.B) {
	f := newFixture(b, benchmarkMemTable)
	orderCounts := []int64{20, 200, 2000, 200_000}
	var sellers []int64
	for _, orderCount := range orderCounts {
		for range orderCount {
			sellers = append(sellers, orderCount)
		}
	}
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(sellers), func(i, j int) { sellers[i], sellers[j] = sellers[j], sellers[i] })
	f.applyAll(encodeRequests(len(sellers), 1, func(id int64) *protocol.WriteRequest { return f.newOrder(sellers[id], id) }), 64)
	for _, orderCount := range orderCounts {
		b.Run(fmt.Sprint("orders=", orderCount), func(b *testing.B) {
			request := f.newSellerScan(orderCount, protocol.ScanOrder_ORDER_DESCENDING, 50)
			b.ReportAllocs()
			for b.Loop() {
				if response := f.read(request); response.RowCount != uint64(min(50, orderCount)) {
					b.Fatal(response)
				}
			}
		})
	}
}

// BenchmarkSplit measures how long the deduplication records of 1,200 routers stop the
// applier: at a split into 32 pieces, and when the pieces' copies expire.
func BenchmarkSplit(b *testing.B) {
	const routerCount, pieceCount = 1200, 32
	for _, slotCount := range []int{2, 16} {
		b.Run(fmt.Sprintf("slots=%d", slotCount), func(b *testing.B) {
			var splitDuration, expiryDuration time.Duration
			for range b.N {
				f := newFixture(b, benchmarkMemTable)
				for index := range routerCount * slotCount {
					request := newRequest(newInsert(f.orders, 1, int64(index), 0))
					request.Session, request.Slot, request.Sequence, request.IssuedAt = uint64(1+index/slotCount), uint32(index%slotCount), 1, startTime
					f.write(request)
				}
				pieces := []*protocol.Descriptor{f.partition.CloneVT()}
				for index := 1; index < pieceCount; index++ {
					piece := f.partition.CloneVT()
					piece.PartitionId, piece.Start = piece.PartitionId+uint64(index), append(piece.Start, byte(index))
					pieces[index-1].End, pieces = piece.Start, append(pieces, piece)
				}
				splitTime := time.Now()
				states, err := f.applier.Split(f.state, pieces)
				require.NoError(b, errors.Join(err, f.applier.Commit()))
				expiryTime := time.Now()
				for index, state := range states {
					request := &protocol.WriteRequest{Key: pieces[index].Start, Command: &protocol.WriteRequest_SetSchema{SetSchema: f.orders.Table}}
					_, _, err := f.applier.Apply(state, pieces[index], startTime+2*int64(RetentionPeriod), request)
					require.NoError(b, errors.Join(err, f.applier.Commit()))
					require.Empty(b, state.outcomes)
				}
				splitDuration, expiryDuration = splitDuration+expiryTime.Sub(splitTime), expiryDuration+time.Since(expiryTime)
			}
			b.ReportMetric(splitDuration.Seconds()*1000/float64(b.N), "ms/split")
			b.ReportMetric(expiryDuration.Seconds()*1000/float64(b.N), "ms/expiry")
		})
	}
}

// BenchmarkFilteredList reads the newest 50 orders that a filter accepts. It accepts 2%.
func BenchmarkFilteredList(b *testing.B) {
	const orderCount = 20_000
	f := newFixture(b, benchmarkMemTable)
	f.state.UseRowCache(NewRowCache(80 << 20))
	f.insertOrders(orderCount)
	for id := int64(0); id < orderCount; id += 50 {
		f.write(newRequest(f.newIncrement(listedSeller, id)))
	}
	request := f.newSellerScan(listedSeller, protocol.ScanOrder_ORDER_DESCENDING, 50)
	request.Scan.Selection.Filter = f.newAmountFilter(1)
	for b.Loop() {
		if response := f.read(request); response.RowCount != 50 {
			b.Fatal(response)
		}
	}
}
