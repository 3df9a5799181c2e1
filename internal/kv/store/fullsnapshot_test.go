package store

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// startFullLaggingVoter returns a cluster whose third store is full, and needs a snapshot with value.
func startFullLaggingVoter(t *testing.T, value string) (*testCluster, []*limitedDisk) {
	c, disks := startLimitedCluster(t, 3)
	stopped := c.stores[2]
	c.stop(2)
	lagging, _ := stopped.log.GetState(1)
	c.put(makeKey(0), "second")
	c.put(makeKey(0), value)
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
	return c, disks
}

func TestFullVoterCopiesASnapshotToRestoreAQuorum(t *testing.T) {
	c, disks := startFullLaggingVoter(t, "third")
	full := c.stores[2]
	require.False(t, full.hasSpaceForSnapshot(&protocol.RaftNotice{}, 0))
	require.False(t, full.hasSpaceForSnapshot(&protocol.RaftNotice{IsNeededForQuorum: true}, 400<<20))

	disks[0].setFreeBytes(1 << 30)
	c.stop(1)
	c.put(makeKey(0), "fourth")
	require.EqualValues(t, 1, full.metrics.snapshotCount.Load())
}

func TestFullVoterBacksOffFromASnapshotThatDoesNotFit(t *testing.T) {
	const valueBytes = 4 << 20
	c, disks := startFullLaggingVoter(t, strings.Repeat("x", valueBytes))
	full := c.stores[2]
	c.waitUntil("half of the snapshot fits", func() bool {
		disks[2].setFreeBytes(int64(2*full.diskSpace.floorBytes) + valueBytes/2) // The ballast has two more floors.
		surplusBytes := full.diskSpace.surplusBytes.Load()
		return surplusBytes > 0 && surplusBytes < valueBytes
	})
	disks[0].setFreeBytes(1 << 30)
	c.stop(1)
	c.waitUntil("the copy is postponed", func() bool {
		full.pulls.mu.Lock()
		defer full.pulls.mu.Unlock()
		if _, isPostponed := full.pulls.retryTimes[1]; !isPostponed || len(full.pulls.active) > 0 {
			return false
		}
		full.pulls.retryTimes[1] = time.Now().Add(time.Hour) // The backoff must not end during the test.
		return true
	})
	r := full.replicas.get(1)
	full.pulls.pullSnapshot(&protocol.RaftNotice{PartitionId: 1, Partition: r.getPartition(), To: r.replicaID, IsNeededForQuorum: true})
	require.Nil(t, full.pulls.find(1))

	disks[2].setFreeBytes(1 << 30)
	c.put(makeKey(0), "fourth")
}
