package statemachine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

func TestRouterTimeSurvivesReloadSplitAndMerge(t *testing.T) {
	f := newFixture(t, smallMemTable)
	insertAt := func(id, issuedAt int64) {
		request := newRequest(newInsert(f.orders, 1, id, 0))
		request.Session, request.Sequence, request.IssuedAt = uint64(id), 1, issuedAt
		require.Nil(t, f.write(request).Failure)
	}
	requireRouterTime := func(state *State, partition *protocol.Descriptor, expected int64) {
		require.NoError(t, f.applier.Commit())
		loaded, err := Load(storage.NewDatabase(f.db), partition)
		require.NoError(t, err)
		require.Equal(t, []int64{expected, expected}, []int64{state.GetRouterTime(), loaded.GetRouterTime()})
	}
	leadingTime := f.timestamp + int64(time.Hour)
	insertAt(1, leadingTime)
	f.timestamp += int64(time.Minute)
	insertAt(2, f.timestamp)
	requireRouterTime(f.state, f.partition, leadingTime)

	left, right := f.partition.CloneVT(), f.partition.CloneVT()
	left.End = protocol.GetNextKey(newInsert(f.orders, 1, 3, 0).Key)
	right.PartitionId, right.Start = 3, left.End
	states, err := f.applier.Split(f.state, []*protocol.Descriptor{left, right})
	require.NoError(t, err)
	requireRouterTime(states[1], right, leadingTime)

	f.state, f.partition = states[1], right
	leadingTime += int64(time.Hour)
	f.write(&protocol.WriteRequest{Key: right.Start, Session: 3, Sequence: 1, IssuedAt: leadingTime})
	left.End = right.End
	f.state, err = f.applier.Merge(states[0], states[1], left)
	require.NoError(t, err)
	f.partition = left
	requireRouterTime(f.state, f.partition, leadingTime)

	f.timestamp = leadingTime + int64(time.Hour) // The outcomes expire.
	f.write(newRequest(newInsert(f.orders, 1, 4, 0)))
	requireRouterTime(f.state, f.partition, f.timestamp-int64(RetentionPeriod))
}
