package controller

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// generateHistory splits, merges and moves one group at random. It returns every
// descriptor that existed, and the final ones in key order.
func generateHistory(random *rand.Rand) (history, final []*protocol.Descriptor) {
	first := &protocol.Descriptor{PartitionId: 2, Generation: 1, Layout: hashvector.NewLayout(2), Replicas: []*protocol.Replica{{StoreId: 1}}}
	first.Start, first.End = hashvector.GetGroupSpan(hashvector.FirstUserGroupID)
	final = []*protocol.Descriptor{first}
	for step := range 60 {
		history = append(history, final...)
		index := random.IntN(len(final))
		next := final[index].CloneVT()
		next.Generation++
		final[index] = next
		switch choice := random.IntN(4); {
		case choice < 2:
			child := next.CloneVT()
			child.PartitionId, child.Start = uint64(3+step), findMidpoint(next)
			next.End = child.Start
			final = slices.Insert(final, index+1, child)
		case choice == 2 && index+1 < len(final):
			next.End, next.Generation = final[index+1].End, max(next.Generation, final[index+1].Generation+1)
			final = slices.Delete(final, index+1, index+2)
		default:
			next.Replicas[0].StoreId = 1 + random.Uint64N(3)
		}
	}
	return append(history, final...), final
}

func listDescriptors(d *directory) (partitions []*protocol.Descriptor) {
	for _, entry := range d.listSpan(hashvector.GetGroupSpan(hashvector.FirstUserGroupID)) {
		partitions = append(partitions, entry.route.Partition)
	}
	return partitions
}

func TestDirectoryConvergesInAnyReportOrder(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		history, final := generateHistory(random)
		random.Shuffle(len(history), func(i, j int) { history[i], history[j] = history[j], history[i] })

		// Partial flushes model a leader that dies with unsaved routes.
		saved := map[string]*protocol.Route{}
		d := newDirectory(func(*protocol.Route, bool) {})
		for _, partition := range history {
			d.mergeRoute(&protocol.Route{Partition: partition})
			maps.Copy(saved, d.takeUnsavedRoutes(random.IntN(2)))
		}
		require.True(t, slices.EqualFunc(final, listDescriptors(d), (*protocol.Descriptor).EqualVT), "seed %d", seed)
		require.Len(t, d.byID, len(final))
		require.Equal(t, len(final), d.replicaCounts[1]+d.replicaCounts[2]+d.replicaCounts[3])

		loaded := newDirectory(func(*protocol.Route, bool) {})
		for _, start := range slices.Sorted(maps.Keys(saved)) {
			if saved[start] != nil {
				loaded.loadRoute(saved[start])
			}
		}
		for _, partition := range final {
			loaded.mergeRoute(&protocol.Route{Partition: partition})
		}
		require.True(t, slices.EqualFunc(final, listDescriptors(loaded), (*protocol.Descriptor).EqualVT), "seed %d after a reload", seed)
	}
}

func TestMidpointsEndAtASingleHashVector(t *testing.T) {
	for _, layout := range []*protocol.KeyLayout{hashvector.NewLayout(1), hashvector.NewLayout(2), {ColumnCount: 3, LastHashBits: 10}} {
		for seed := range uint64(20) {
			random := rand.New(rand.NewPCG(seed, 0))
			partition := &protocol.Descriptor{Layout: layout}
			partition.Start, partition.End = hashvector.GetGroupSpan(hashvector.FirstUserGroupID)
			splitCount := 0
			for key := findMidpoint(partition); key != nil; key = findMidpoint(partition) {
				require.True(t, bytes.Compare(partition.Start, key) < 0 && partition.ContainsKey(key))
				// A first-column value is cut only once it is alone in its partition.
				require.LessOrEqual(t, len(key), hashvector.GetPrefixLength(layout, 1+splitCount/64))
				if splitCount++; random.IntN(2) == 0 {
					partition.Start = key
				} else {
					partition.End = key
				}
			}
			require.Equal(t, 64*int(layout.ColumnCount-1)+int(layout.LastHashBits), splitCount)
		}
	}
}
