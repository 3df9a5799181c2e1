package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func TestFullVoterCopiesASnapshotToRestoreAQuorum(t *testing.T) {
	c, disks := startLimitedCluster(t, 3)
	stopped := c.stores[2]
	c.stop(2)
	lagging, _ := stopped.log.GetState(1)
	c.put(makeKey(0), "second")
	c.put(makeKey(0), "third")
	for index, s := range c.stores[:2] {
		disks[index].setFreeBytes(400 << 20)
		c.waitUntil("the store is full", s.diskFull.Load)
	}
	for _, s := range c.stores[:2] {
		c.waitUntil("the log for the lagging voter is dropped", func() bool {
			require.NoError(t, s.flush(t.Context()))
			stored, _ := s.log.GetState(1)
			return stored.BaseIndex > lagging.LastIndex
		})
	}
	disks[2].setFreeBytes(400 << 20)
	c.start(2)
	full := c.stores[2]
	c.waitUntil("the lagging voter is full and has recovered", func() bool {
		return full.diskFull.Load() && !full.replicas.get(1).group.GetStatus().Recovering
	})
	require.False(t, full.hasSpaceForSnapshot(&protocol.RaftNotice{}, 0))
	require.False(t, full.hasSpaceForSnapshot(&protocol.RaftNotice{IsNeededForQuorum: true}, 400<<20))

	disks[0].setFreeBytes(1 << 30)
	c.stop(1)
	c.put(makeKey(0), "fourth")
	require.EqualValues(t, 1, full.metrics.snapshotCount.Load())
}
