package statemachine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/workerpool"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

// splitFixture is a fixture whose partition can be split in two and merged again.
type splitFixture struct {
	*fixture
	pieces     []*protocol.Descriptor
	states     []*State
	cache      *RowCache // Nil for the reference.
	prefetcher *Prefetcher
}

func newSplitFixture(t *testing.T, cache *RowCache) *splitFixture {
	f := newFixture(t, smallMemTable)
	f.state.UseRowCache(cache)
	prefetcher := f.newPrefetcher()
	if cache != nil {
		cache.Prefetcher = prefetcher
	}
	return &splitFixture{f, []*protocol.Descriptor{f.partition}, []*State{f.state}, cache, prefetcher}
}

func (f *splitFixture) selectPiece(index int) {
	f.state, f.partition = f.states[index], f.pieces[index]
}

func (f *splitFixture) splitOrMerge() {
	left := f.pieces[0].CloneVT()
	if len(f.pieces) == 2 {
		left.End = f.pieces[1].End
		merged, err := f.applier.Merge(f.states[0], f.states[1], left)
		require.NoError(f, err)
		f.pieces, f.states = []*protocol.Descriptor{left}, []*State{merged}
	} else {
		right := left.CloneVT()
		left.End = []byte{0, 0, 0, 16, 0x80}
		right.Start, right.PartitionId = left.End, 3
		f.pieces = []*protocol.Descriptor{left, right}
		var err error
		f.states, err = f.applier.Split(f.states[0], f.pieces)
		require.NoError(f, err)
	}
	require.NoError(f, f.applier.Commit())
}

// installSnapshot changes a row of the selected piece outside Apply, and reloads its State.
func (f *splitFixture) installSnapshot(index int, row *protocol.Mutation) {
	require.NoError(f, f.db.Set(row.Key, row.Row, pebble.NoSync))
	state, err := Load(f.db, f.partition)
	require.NoError(f, err)
	state.UseRowCache(f.cache)
	f.states[index] = state
}

func (f *splitFixture) applyRun(requests []*protocol.WriteRequest) (responses []string) {
	f.prefetcher.Load(f.partition.Layout, f.listCacheMisses(requests[:len(requests)/2]...))
	for _, request := range requests {
		response, sizeDelta, err := f.applier.Apply(f.state, f.partition, f.timestamp, request)
		require.NoError(f, err)
		responses = append(responses, fmt.Sprint(response, sizeDelta))
	}
	// The database still has the old rows.
	f.prefetcher.Load(f.partition.Layout, f.listCacheMisses(requests...))
	require.NoError(f, f.applier.Commit())
	return responses
}

func (f *fixture) listCacheMisses(requests ...*protocol.WriteRequest) (misses []CacheMiss) {
	for _, request := range requests {
		misses = f.state.AppendCacheMisses(misses, request, true)
	}
	return misses
}

func (f *fixture) newPrefetcher() *Prefetcher {
	prefetcher := NewPrefetcher(storage.NewDatabase(f.db), workerpool.NewScheduler(4))
	f.Cleanup(prefetcher.Close)
	return prefetcher
}

func newPointRead(key []byte) *protocol.ReadRequest {
	return &protocol.ReadRequest{Key: key, TableId: 20, TableVersion: 1}
}

func TestReadOfManyKeysUsesTheCacheWithoutFillingIt(t *testing.T) {
	f := newFixture(t, smallMemTable)
	var rows []*protocol.Mutation
	request := &protocol.ReadRequest{TableId: 20, TableVersion: 1}
	for id := range int64(maxCacheLookupKeys) {
		rows = append(rows, newInsert(f.orders, 1, id, 0))
		request.MoreKeys = append(request.MoreKeys, rows[id].Key)
	}
	request.Key, request.MoreKeys = request.MoreKeys[0], request.MoreKeys[1:]
	uncached, cached := newRequest(rows[:100]...), newRequest(rows[100:]...)
	require.Nil(t, f.write(uncached).Failure)
	require.Nil(t, f.write(cached).Failure)
	expected := f.read(request)
	require.EqualValues(t, len(rows), expected.RowCount)

	f.state.UseRowCache(NewRowCache(16 << 20))
	f.newPrefetcher().Load(f.partition.Layout, f.listCacheMisses(cached))
	require.Equal(t, expected.Rows, f.read(request).Rows)
	require.Len(t, f.listCacheMisses(uncached), len(uncached.Mutations))

	f.newPrefetcher().Load(f.partition.Layout, f.listCacheMisses(uncached))
	_, response := f.state.PlanRead(f.partition, request)
	require.Equal(t, expected.Rows, response.GetRows(), "the cache answers without an iterator")
}

func TestCacheAndPrefetchChangeNoResult(t *testing.T) {
	var hitCount int
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 1))
		reference, accelerated := newSplitFixture(t, nil), newSplitFixture(t, NewRowCache(int64(seed%3)*100<<10))
		drawRow := func() *protocol.Mutation {
			seller, id := random.Int64N(16), random.Int64N(40)
			row := newInsert(reference.orders, seller, id, 0)
			row.Row, _ = reference.orders.AppendRow(nil, []rowcodec.Value{
				rowcodec.NewInt(seller), rowcodec.NewInt(id), rowcodec.NewInt(0), rowcodec.NewInt(random.Int64N(100)),
				rowcodec.NewBytes(bytes.Repeat([]byte{'n'}, 60*random.IntN(3))),
			})
			return row
		}
		var finishRead func()
		for range 300 {
			index := random.IntN(len(reference.pieces))
			reference.selectPiece(index)
			accelerated.selectPiece(index)
			switch row, draw := drawRow(), random.IntN(100); {
			case draw < 3:
				reference.splitOrMerge()
				accelerated.splitOrMerge()
			case draw < 6 && reference.partition.ContainsKey(row.Key):
				reference.installSnapshot(index, row)
				accelerated.installSnapshot(index, row)
			case draw < 20:
				// It runs beside the following steps, and the piece may not own the keys.
				misses := accelerated.listCacheMisses(newRequest(row), newRequest(drawRow()))
				accelerated.prefetcher.StartLoading(accelerated.partition.Layout, misses)
				for range absencesPerCeiling {
					accelerated.cache.countAbsence(accelerated.partition.Layout, accelerated.state.rows.epoch.Load(), row.Key)
				}
			case draw < 40 && finishRead != nil:
				finishRead()
				finishRead = nil
			case draw < 60 && finishRead == nil && reference.partition.ContainsKey(row.Key):
				// The read executes, and tries to fill the cache, after later writes.
				request := newPointRead(row.Key)
				if draw%2 == 0 {
					scope := getCeilingPrefix(reference.partition.Layout, row.Key)
					other := newInsert(reference.orders, 0, int64(draw%40), 0)
					request.ProbedPrefix = slices.Concat(scope, other.Key[len(scope):])
				} else if draw%4 == 1 { // The piece may not own the keys.
					request.MoreKeys = [][]byte{drawRow().Key, drawRow().Key}
				}
				expected := reference.read(request)
				plan, response := accelerated.state.PlanRead(accelerated.partition, request)
				iterator, err := plan.NewIterator(storage.NewDatabase(accelerated.db))
				require.NoError(t, err)
				finishRead = func() {
					if response == nil {
						response, err = plan.Execute(iterator)
						require.NoError(t, err)
					} else {
						hitCount++
					}
					require.NoError(t, iterator.Close())
					require.Equal(t, expected.Rows, response.Rows, "seed %d", seed)
				}
			default:
				var requests []*protocol.WriteRequest
				for range 1 + random.IntN(40) {
					request := newRequest(drawRow())
					switch first := request.Mutations[0]; random.IntN(6) {
					case 0:
						first.Kind, first.Row = protocol.MutationKind_MUTATION_DELETE, nil
					case 1:
						request = newRequest(reference.newIncrement(random.Int64N(16), random.Int64N(40)))
					case 2:
						first.Kind = protocol.MutationKind_MUTATION_REPLACE
						request.Mutations = append(request.Mutations, drawRow()) // A duplicate undoes both.
					}
					requests = append(requests, request)
				}
				require.Equal(t, reference.applyRun(requests), accelerated.applyRun(requests), "seed %d", seed)
			}
		}
		if finishRead != nil {
			finishRead()
		}
	}
	require.Positive(t, hitCount)
}

func TestReadDoesNotCacheRowDeletedDuringIt(t *testing.T) {
	f := newFixture(t, smallMemTable)
	row := newInsert(f.orders, 1, 1, 0)
	f.write(newRequest(row))
	f.state.UseRowCache(NewRowCache(1 << 20))
	plan, _ := f.state.PlanRead(f.partition, newPointRead(row.Key))
	iterator, err := storage.NewIterator(f.db)
	require.NoError(t, err)
	defer iterator.Close()

	row.Kind, row.Row = protocol.MutationKind_MUTATION_DELETE, nil
	require.EqualValues(t, 1, f.write(newRequest(row)).AffectedRows)
	_, err = plan.Execute(iterator)
	require.NoError(t, err)
	require.Equal(t, protocol.AppendPackedRow(nil, protocol.PackedRow{}), f.read(newPointRead(row.Key)).Rows)
}

func TestOnlyUnwrittenKeysAreReadDuringCommit(t *testing.T) {
	f := newFixture(t, smallMemTable)
	first, second, other := newInsert(f.orders, 1, 1, 0), newInsert(f.orders, 1, 2, 0), newInsert(f.orders, 1, 3, 0)
	f.write(newRequest(other))
	for _, row := range []*protocol.Mutation{first, second} {
		_, _, err := f.applier.Apply(f.state, f.partition, f.timestamp, newRequest(row))
		require.NoError(t, err)
	}
	require.True(t, f.state.MayReadLastRun(newPointRead(first.Key)))
	require.True(t, f.state.MayReadLastRun(newPointRead(second.Key)))
	require.True(t, f.state.MayReadLastRun(f.newSellerScan(1, protocol.ScanOrder_ORDER_DESCENDING, 10)))
	require.False(t, f.state.MayReadLastRun(newPointRead(other.Key)))
	probe := newPointRead(other.Key)
	probe.ProbedPrefix = first.Key
	require.True(t, f.state.MayReadLastRun(probe))
	require.NoError(t, f.applier.Commit())
}
