package statemachine

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// newCeilingFixture returns inserts of ascending ids under one prefix, and a function that loads its ceiling.
func newCeilingFixture(t *testing.T) (f *fixture, rows []*protocol.Mutation, loadCeiling func()) {
	f = newFixture(t, smallMemTable)
	cache := NewRowCache(1 << 20)
	cache.Prefetcher = f.newPrefetcher()
	f.state.UseRowCache(cache)
	prefix := getCeilingPrefix(f.partition.Layout, newInsert(f.orders, 1, 0, 0).Key)
	for id := int64(0); len(rows) < 4; id++ {
		if row := newInsert(f.orders, 1, id, 0); bytes.HasPrefix(row.Key, prefix) {
			rows = append(rows, row)
		}
	}
	return f, rows, func() { cache.loadCeiling(f.state.rows.epoch.Load()|ceilingEpochBit, prefix) }
}

func TestCeilingFollowsInserts(t *testing.T) {
	f, rows, loadCeiling := newCeilingFixture(t)
	f.write(newRequest(rows[0]))
	require.False(t, f.state.rows.isAboveCeiling(rows[1].Key))
	loadCeiling()
	require.False(t, f.state.rows.isAboveCeiling(rows[0].Key))
	require.Empty(t, f.listCacheMisses(newRequest(rows[1]), newRequest(rows[2])))

	f.write(newRequest(rows[2]))
	f.write(newRequest(rows[1]))
	require.False(t, f.state.rows.isAboveCeiling(rows[2].Key))
	require.True(t, f.state.rows.isAboveCeiling(rows[3].Key))
}

func TestCeilingIsNotLoadedBesideAnUncommittedInsert(t *testing.T) {
	f, rows, loadCeiling := newCeilingFixture(t)
	_, _, err := f.applier.Apply(f.state, f.partition, f.timestamp, newRequest(rows[0]))
	require.NoError(t, err)
	loadCeiling()
	require.NoError(t, f.applier.Commit())
	require.False(t, f.state.rows.isAboveCeiling(rows[0].Key))
}

func TestProbedPrefixIsAnsweredFromMemoryOnlyAboveTheCeiling(t *testing.T) {
	f, rows, loadCeiling := newCeilingFixture(t)
	f.write(newRequest(rows[0]))
	loadCeiling()
	request := newPointRead(rows[1].Key)
	request.ProbedPrefix = rows[2].Key
	_, response := f.state.PlanRead(f.partition, request)
	require.True(t, response.GetIsPrefixEmpty())

	request.ProbedPrefix = rows[0].Key
	_, response = f.state.PlanRead(f.partition, request)
	require.Nil(t, response)
}

func TestProbeFindsCeilingOnlyAboveAllKeys(t *testing.T) {
	for _, isFlushed := range []bool{false, true} {
		f, rows, _ := newCeilingFixture(t)
		if f.write(newRequest(rows[1])); isFlushed {
			require.NoError(t, f.db.Flush())
		}
		for index, row := range rows[:3] {
			request := newPointRead(rows[0].Key)
			request.ProbedPrefix = row.Key
			require.Equal(t, index != 1, f.read(request).IsPrefixEmpty)
			require.Equal(t, index == 2, f.state.rows.isAboveCeiling(rows[3].Key))
		}
	}
}

func TestOnlyFrequentAbsencesLoadACeiling(t *testing.T) {
	cache := NewRowCache(1 << 20)
	const frequent, other = 1 << 32, 2 << 32 // They share a counter.
	for range absencesPerCeiling - 1 {
		require.False(t, cache.voteForCeiling(frequent))
	}
	require.False(t, cache.voteForCeiling(other))
	require.False(t, cache.voteForCeiling(frequent))
	require.True(t, cache.voteForCeiling(frequent))
}
