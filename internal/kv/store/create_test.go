package store

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

func (c *testCluster) newSoleCreation() *protocol.CreateReplica {
	member := c.getMember(0)
	member.ReplicaId = 1
	partition := &protocol.Descriptor{PartitionId: 1, Generation: 1, Layout: hashvector.NewLayout(1), Replicas: []*protocol.Replica{member}}
	partition.Start, partition.End = hashvector.GetGroupSpan(hashvector.ControllerGroupID)
	return &protocol.CreateReplica{Partition: partition, LeaderStoreId: 1}
}

func TestReplicaStartsOnlyAfterItsFlush(t *testing.T) {
	var isArmed atomic.Bool
	flushStarted, flushReleased := make(chan struct{}), make(chan struct{})
	c := startTestCluster(t, 1, 0, func(config *Config) {
		config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") && isArmed.Swap(false) {
				close(flushStarted)
				<-flushReleased
			}
			return nil
		}))
	})
	s, create := c.stores[0], c.newSoleCreation()
	isArmed.Store(true)
	result := make(chan *protocol.Failure)
	go func() { result <- s.createReplica(create.CloneVT()) }()
	<-flushStarted
	hasStarted := s.replicas.get(1) != nil
	if !hasStarted {
		require.NotNil(t, s.createReplica(create), "a repetition must not report a replica that a crash would lose")
	}
	close(flushReleased)
	require.Nil(t, <-result)
	require.False(t, hasStarted)
	require.True(t, s.hasFile(soleVoterFileName))
	c.put(makeKey(0), "value")
}

// An earlier release served before the flush of its first replica, and crashed.
func TestRepeatedCreationReplaysTheLogOfAnUnflushedReplica(t *testing.T) {
	c := startTestCluster(t, 1, 0, nil)
	config := c.stores[0].config
	c.stop(0)
	tables, emptyTables := config.FS.PathJoin(config.Directory, tablesDirectoryName), vfs.NewMem()
	_, err := vfs.Clone(config.FS, emptyTables, tables, tables)
	require.NoError(t, err)
	c.start(0)
	create := c.newSoleCreation()
	require.Nil(t, c.stores[0].createReplica(create))
	c.put(makeKey(0), "value")
	c.stop(0)
	require.NoError(t, config.FS.RemoveAll(tables))
	_, err = vfs.Clone(emptyTables, config.FS, tables, tables)
	require.NoError(t, err)
	require.NoError(t, writeFile(config.FS, config.Directory, soleVoterFileName, checkpointNumber(0).encode()))
	c.start(0)
	require.Nil(t, c.stores[0].createReplica(create))
	c.expectValue(makeKey(0), "value")
}

func TestRepeatedCreationKeepsATruncatedLog(t *testing.T) {
	c := startTestCluster(t, 3, 3, nil)
	create := &protocol.CreateReplica{Partition: c.stores[0].replicas.get(1).getPartition()}
	c.put(makeKey(0), "value")
	c.waitForTruncation(c.stores[0])
	for index := range c.stores {
		c.stop(index)
	}
	removeTableFiles("*.sst")(c, 0, "")
	c.restartJoined(0)
	s := c.stores[0]
	expected, _ := s.log.GetState(1)
	require.Nil(t, s.createReplica(create))
	require.NoError(t, s.node.SyncLog())
	actual, _ := s.log.GetState(1)
	require.Equal(t, expected, actual)
}

func TestSnapshotDoesNotPrecedeAStoppedReplica(t *testing.T) {
	c := startTestCluster(t, 1, 1, nil)
	c.put(makeKey(0), "value")
	s := c.stores[0]
	r := s.replicas.get(1)
	r.stop()
	index := r.appliedIndex.Load()
	require.Error(t, s.installer.waitForSpan(t.Context(), r.getPartition(), index-1, nil))
	require.NoError(t, s.installer.waitForSpan(t.Context(), r.getPartition(), index, nil))
}
