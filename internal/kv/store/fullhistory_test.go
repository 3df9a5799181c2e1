package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func TestFullFollowerDeletesItsHistoryAndRecordsNone(t *testing.T) {
	c, disks := startLimitedCluster(t, 3)
	isRecording := func(index int) bool { return c.stores[index].replicas.get(1).history.isRecording.Load() }
	writeWithHistory := func() {
		for _, s := range c.stores {
			s.RaiseClusterVersion(clusterversion.V4)
			s.retainHistory(1)
		}
		var leader *Store
		c.waitUntil("an entry with a timestamp is applied", func() bool {
			var partition *protocol.Descriptor
			leader, partition = c.findLeader(makeKey(0))
			return leader != nil && leader.Write(t.Context(), newHistoryRequest(partition, 0, &protocol.HistoryStep{})).Failure == nil
		})
		index := leader.replicas.get(1).appliedIndex.Load()
		c.waitUntil("the follower has applied the write", func() bool { return c.stores[2].replicas.get(1).appliedIndex.Load() >= index })
	}
	writeWithHistory()
	require.True(t, isRecording(2))

	disks[2].setFreeBytes(400 << 20)
	c.waitUntil("the idle follower has deleted its history", func() bool { return !isRecording(2) })
	writeWithHistory()
	require.False(t, isRecording(2))
	require.True(t, isRecording(0), "a store with space must keep the history")

	disks[2].setFreeBytes(4 << 30)
	c.waitUntil("the store has space", func() bool { return !c.stores[2].diskFull.Load() })
	writeWithHistory()
	require.True(t, isRecording(2))
}
