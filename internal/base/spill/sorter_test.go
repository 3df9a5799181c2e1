package spill

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/cpushare"
)

type testPair struct{ key, value []byte }

// drawPairs returns keys with many equal prefixes and duplicates, and the pairs in stable order.
func drawPairs(random *rand.Rand, count int) (pairs, sorted []testPair) {
	for index := range count {
		key := make([]byte, 1+random.IntN(24+index%2*60))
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

// startSorting passes pairs to a new Sorter, and writes each runLength of them in the background.
func startSorting(ctx context.Context, t *testing.T, quota *Quota, pairs []testPair, runLength int) (*Sorter, error) {
	stepCount := 0 // The race detector reports a call on another goroutine.
	countStep := func() error {
		stepCount++
		return nil
	}
	sorter := NewSorter(Options{Directory: t.TempDir(), Quota: quota, OnStep: countStep, MergesInBackground: true}, 1<<20)
	for index, pair := range pairs {
		sorter.Append(pair.key, pair.value)
		require.NoError(t, countStep())
		require.Positive(t, sorter.GetMemoryBytes())
		if (index+1)%runLength == 0 {
			if err := sorter.StartFlush(ctx); err != nil {
				return sorter, err
			}
		}
	}
	return sorter, nil
}

func TestBackgroundSortIsStable(t *testing.T) {
	ctx := cpushare.WithStatement(t.Context(), cpushare.NewScheduler(cpushare.Config{CPULimit: 1}).NewStatement())
	pairs, expected := drawPairs(rand.New(rand.NewPCG(2, 0)), 30000)
	for _, runLength := range []int{700, 15000, 30000} {
		sorter, err := startSorting(ctx, t, nil, pairs, runLength)
		require.NoError(t, err)
		var actual []testPair
		require.NoError(t, sorter.Visit(ctx, func(key, value []byte) error {
			actual = append(actual, testPair{key, value})
			return nil
		}))
		require.True(t, sorter.mergesInBackground())
		require.Equal(t, expected, actual)
		require.NoError(t, sorter.Close())
	}
}

func TestBackgroundSortReportsErrors(t *testing.T) {
	pairs, _ := drawPairs(rand.New(rand.NewPCG(3, 0)), 30000)
	errVisit := errors.New("visit failed")
	for name, test := range map[string]struct {
		limitBytes int64
		// finish returns the error, which must contain expected.
		finish   func(ctx context.Context, cancel func(), sorter *Sorter) error
		expected string
	}{
		"quota": {1000, func(_ context.Context, _ func(), sorter *Sorter) error { return sorter.EndInput() }, "--spill-limit"},
		"visit": {1 << 30, func(ctx context.Context, _ func(), sorter *Sorter) error {
			return sorter.Visit(ctx, func(_, _ []byte) error { return errVisit })
		}, errVisit.Error()},
		"cancellation": {1 << 30, func(ctx context.Context, cancel func(), sorter *Sorter) error {
			return sorter.Visit(ctx, func(_, _ []byte) error {
				cancel()
				return nil
			})
		}, context.Canceled.Error()},
		"corruption": {1 << 30, func(ctx context.Context, _ func(), sorter *Sorter) error {
			require.NoError(t, sorter.EndInput())
			file := sorter.getLastLevel()
			_, err := file.file.WriteAt([]byte("damage"), file.sizeBytes.Load()-100)
			require.NoError(t, err)
			return sorter.Visit(ctx, func(_, _ []byte) error { return nil })
		}, "checksum mismatch"},
	} {
		ctx, cancel := context.WithCancel(t.Context())
		quota := NewQuota(test.limitBytes)
		sorter, err := startSorting(ctx, t, quota, pairs, len(pairs))
		require.NoError(t, err, name)
		require.ErrorContains(t, test.finish(ctx, cancel, sorter), test.expected, name)
		require.NoError(t, sorter.Close(), name)
		require.Zero(t, quota.GetUsedBytes(), name)
		cancel()
	}
}

func TestCloseEndsBackgroundWrite(t *testing.T) {
	pairs, _ := drawPairs(rand.New(rand.NewPCG(4, 0)), 30000)
	quota := NewQuota(1 << 30)
	sorter, err := startSorting(t.Context(), t, quota, pairs, len(pairs)/2)
	require.NoError(t, err)
	require.NoError(t, sorter.Close())
	require.Zero(t, quota.GetUsedBytes())
	require.Zero(t, sorter.GetMemoryBytes())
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
