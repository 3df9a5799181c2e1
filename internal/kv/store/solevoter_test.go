package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// crash stops a store without a flush, and returns the Config for an attempt to open it.
func (c *testCluster) crash(index int) Config {
	config := c.stores[index].config
	c.stores[index].cancel()
	c.stop(index)
	config.Server = transport.NewServer(config.Logger)
	return config
}

// expectRefusalAfterManifestTruncation restarts the first store, and after change cuts its MANIFEST back to
// the two records of that start. The table files of the earlier state remain, as they do until a compaction.
func (c *testCluster) expectRefusalAfterManifestTruncation(change func()) {
	c.stop(0)
	earlier := c.readTableFiles(0)
	c.start(0)
	change()
	config, path := c.crash(0), c.getManifestPath(0)
	undamaged := c.readTableFiles(0)
	for name, content := range earlier {
		if filepath.Ext(name) == ".sst" {
			require.NoError(c.t, os.WriteFile(name, []byte(content), 0o600))
		}
	}
	c.editFile(path, func(data []byte) []byte {
		firstBytes := getFirstRecordBytes(data)
		return data[:firstBytes+getFirstRecordBytes(data[firstBytes:])]
	})
	damaged := c.readTableFiles(0)
	s, err := Open(config)
	if err == nil {
		require.NoError(c.t, s.Close())
	}
	require.ErrorIs(c.t, err, ErrSoleCopyDamaged)
	require.Equal(c.t, damaged, c.readTableFiles(0))
	require.NoError(c.t, os.WriteFile(path, []byte(undamaged[path]), 0o600))
	c.start(0)
}

func TestTruncatedManifestLosesNoCreatedPartition(t *testing.T) {
	c := startTestCluster(t, 1, 1, nil)
	member := c.getMember(0)
	member.ReplicaId = 1
	partition := &protocol.Descriptor{PartitionId: 2, Generation: 1, Layout: hashvector.NewLayout(1), Replicas: []*protocol.Replica{member}}
	partition.Start, partition.End = hashvector.GetGroupSpan(hashvector.ControllerGroupID + 1)
	c.expectRefusalAfterManifestTruncation(func() {
		require.Nil(t, c.stores[0].createReplica(&protocol.CreateReplica{Partition: partition}))
	})
	require.NotNil(t, c.stores[0].replicas.get(2))
}

// The tombstone of the first stay makes the log of the second look like that of a destroyed replica.
func TestTruncatedManifestLosesNoPartitionThatMovedBack(t *testing.T) {
	c := startTestCluster(t, 2, 1, nil)
	c.split(makeKey(10), 2)
	c.move(makeKey(10), 1)
	c.waitUntil("the replica is destroyed", func() bool { return c.stores[0].replicas.get(2) == nil })
	c.expectRefusalAfterManifestTruncation(func() {
		c.move(makeKey(10), 0)
		c.put(makeKey(10), "returned")
	})
	c.expectValue(makeKey(10), "returned")
}

func TestTruncatedManifestLosesNoMergedPartition(t *testing.T) {
	c := startTestCluster(t, 1, 1, nil)
	c.expectRefusalAfterManifestTruncation(func() {
		c.split(makeKey(10), 2)
		c.put(makeKey(10), "right")
		c.merge(makeKey(0), makeKey(10))
	})
	c.expectValue(makeKey(10), "right")
}

func TestSalvageKeepsTheCheckpoint(t *testing.T) {
	c := startTestCluster(t, 1, 1, nil)
	c.put(makeKey(0), "first")
	c.stop(0)
	require.NoError(t, os.WriteFile(filepath.Join(c.getDirectory(0), corruptionFileName), nil, 0o600))
	for range 2 {
		c.start(0)
		c.expectValue(makeKey(0), "first")
		c.stop(0)
	}
}

// The descriptor still names two voters, but only one has the writes since the other was forgotten.
func TestSurvivorOfAForgottenVoterKeepsItsDamagedLog(t *testing.T) {
	c := startTestCluster(t, 2, 2, nil)
	c.put(makeKey(0), "replicated")
	c.stop(1)
	c.stores[0].ForgetStores([]uint64{2})
	c.put(makeKey(0), "alone")
	config := c.crash(0)
	log, savedLog := filepath.Join(c.getDirectory(0), logDirectoryName), filepath.Join(c.directory, "saved")
	require.NoError(t, os.Rename(log, savedLog))
	s, err := Open(config)
	if err == nil {
		require.NoError(t, s.Close())
	}
	require.ErrorIs(t, err, ErrSoleCopyDamaged)
	require.NoError(t, os.Rename(savedLog, log))
	c.start(0)
	c.stores[0].recordSoleVoter()
	require.True(t, c.stores[0].hasFile(soleVoterFileName))
	c.stores[0].ForgetStores([]uint64{2})
	c.expectValue(makeKey(0), "alone")
}
