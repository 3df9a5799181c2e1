package partitionmap

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func getKey(position int) []byte {
	return binary.BigEndian.AppendUint64([]byte{0, 0, 0, 16}, uint64(position))
}

func newRoute(start, end int, generation uint64) *protocol.Route {
	partition := &protocol.Descriptor{PartitionId: uint64(start), Generation: generation, Start: getKey(start), End: getKey(end)}
	for index := range uint64(3) {
		storeID := (uint64(start)+index)%300 + 1
		partition.Replicas = append(partition.Replicas, &protocol.Replica{StoreId: storeID, Address: fmt.Sprint("store", storeID)})
	}
	return &protocol.Route{Partition: partition}
}

// In whatever order routes arrive, each key maps to the highest generation that has covered it.
func TestGenerationOfKeyNeverFalls(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var m Map
		var expected [32]uint64
		for range 40 {
			var routes []*protocol.Route
			for range 1 + random.IntN(3) {
				start, generation := random.IntN(len(expected)), 1+random.Uint64N(30)
				end := min(len(expected), start+1+random.IntN(10))
				routes = append(routes, newRoute(start, end, generation))
				for position := start; position < end; position++ {
					expected[position] = max(expected[position], generation)
				}
			}
			m.Insert(routes)
			for position, generation := range expected {
				entry := m.Find(getKey(position))
				require.True(t, entry == nil && generation == 0 || entry != nil && entry.Generation == generation, "seed %d, key %d", seed, position)
			}
		}
	}
}

func TestUpdateAddsOnlyKnownSpans(t *testing.T) {
	var m Map
	m.Insert([]*protocol.Route{newRoute(0, 4, 1)})
	m.Update([]*protocol.Route{newRoute(0, 2, 2), newRoute(2, 4, 2), newRoute(4, 8, 1), {}})
	require.EqualValues(t, 2, m.Find(getKey(3)).PartitionID)
	require.Nil(t, m.Find(getKey(4)))
}

func TestLeaderHintNeedsNewerTerm(t *testing.T) {
	var m Map
	expectLeader := func(storeID, term, expectedID uint64) {
		route := newRoute(0, 4, 1)
		route.LeaderStoreId, route.LeaderTerm = storeID, term
		m.Insert([]*protocol.Route{route})
		leader, _ := m.Find(getKey(0)).GetLeader()
		require.Equal(t, expectedID, leader.ID)
	}
	expectLeader(2, 5, 2)
	entry := m.Find(getKey(0))
	entry.ConfirmLeader(entry.Stores[2])
	expectLeader(2, 5, 3)
	expectLeader(9, 6, 3)
	expectLeader(1, 6, 1)
}

func TestLargeMapIsSmall(t *testing.T) {
	getHeapBytes := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	var m Map
	before := getHeapBytes()
	for page := 0; page < 60000; page += 250 {
		var routes []*protocol.Route
		for position := page; position < page+250; position++ {
			routes = append(routes, newRoute(position, position+1, 1))
		}
		m.Insert(routes)
	}
	usedBytes := getHeapBytes() - before
	t.Logf("%d entries use %d bytes", m.Len(), usedBytes)
	require.Less(t, usedBytes, int64(12<<20))
}

// BenchmarkFind alternates between maps, as the routers of one machine do, so that none stays in the processor's cache.
func BenchmarkFind(b *testing.B) {
	const entryCount, spacing = 60000, 1 << 47
	maps, routes := make([]Map, 12), make([]*protocol.Route, entryCount)
	for index := range routes {
		routes[index] = newRoute(index*spacing, (index+1)*spacing, 1)
	}
	for index := range maps {
		maps[index].Insert(routes)
	}
	random, key := rand.New(rand.NewPCG(1, 1)), getKey(0)
	for b.Loop() {
		binary.BigEndian.PutUint64(key[4:], random.Uint64N(entryCount*spacing))
		if maps[random.IntN(len(maps))].Find(key) == nil {
			b.Fatalf("no entry for key %x", key)
		}
	}
}
