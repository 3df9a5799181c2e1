package spill

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

type testPair struct{ key, value []byte }

// drawPairs returns keys with many equal prefixes and duplicates, and the pairs in stable order.
func drawPairs(random *rand.Rand, count int) (pairs, sorted []testPair) {
	for index := range count {
		key := make([]byte, 1+random.IntN(24))
		for range 3 {
			key[random.IntN(len(key))] = byte(random.IntN(3) * 127)
		}
		pairs = append(pairs, testPair{key, binary.AppendUvarint(make([]byte, random.IntN(200)), uint64(index))})
	}
	sorted = slices.Clone(pairs)
	slices.SortStableFunc(sorted, func(left, right testPair) int { return bytes.Compare(left.key, right.key) })
	return pairs, sorted
}

func collectPairs(pairs *[]testPair) func(key, value []byte) error {
	return func(key, value []byte) error {
		*pairs = append(*pairs, testPair{bytes.Clone(key), bytes.Clone(value)})
		return nil
	}
}

func TestSorterIsStableWithAnyMemory(t *testing.T) {
	for seed, memoryBytes := range []int{4 << 10, 300 << 10, 64 << 20} {
		directory := t.TempDir()
		pairs, expected := drawPairs(rand.New(rand.NewPCG(uint64(seed), 0)), 5000)
		sorter := NewSorter(Options{Directory: directory}, memoryBytes)
		for _, pair := range pairs {
			require.NoError(t, sorter.Add(pair.key, pair.value))
		}
		for _, level := range sorter.levels {
			require.Less(t, len(level.runs), max(minMergedRunCount, memoryBytes/2/BlockBytes))
		}
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Empty(t, entries, "a killed process must leave no spill file")
		var actual []testPair
		require.NoError(t, sorter.Visit(t.Context(), collectPairs(&actual)))
		require.Equal(t, expected, actual)
		require.NoError(t, sorter.Close())
	}
}

func TestSpansOfASpillFileHaveEachPairOnce(t *testing.T) {
	pairs, expected := drawPairs(rand.New(rand.NewPCG(1, 0)), 40000)
	spill := &File{Options: Options{Directory: t.TempDir()}}
	defer spill.Close()
	for run := range slices.Chunk(pairs, 15000) {
		var buffer Buffer
		for _, pair := range run {
			buffer.Add(pair.key, nil, pair.value)
		}
		_, err := spill.WriteRun(buffer.Drain)
		require.NoError(t, err)
	}
	bounds := spill.DivideKeys(4)
	require.Len(t, bounds, 5)
	var actual []testPair
	for index := range len(bounds) - 1 {
		require.NoError(t, spill.Merge(t.Context(), bounds[index], bounds[index+1], collectPairs(&actual)))
	}
	require.Equal(t, expected, actual)

	_, err := spill.file.WriteAt([]byte("damage"), 1000)
	require.NoError(t, err)
	require.ErrorContains(t, spill.Merge(t.Context(), nil, nil, collectPairs(&actual)), "checksum mismatch")
}
