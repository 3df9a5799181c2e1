package store

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// expectReplicaAfterManifestDamage stops the only store without a flush, as a crash does. The next
// start must either have partitionID, or change no file, so that the undamaged MANIFEST repairs it.
func (c *testCluster) expectReplicaAfterManifestDamage(partitionID uint64, damage func(manifest []byte) []byte) {
	config := c.stores[0].config
	c.stores[0].recordSoleVoter()
	c.stores[0].cancel()
	c.stop(0)
	path := c.getManifestPath(0)
	var undamaged []byte
	c.editFile(path, func(data []byte) []byte { undamaged = bytes.Clone(data); return damage(data) })
	damaged := c.readTableFiles(0)
	config.Server = transport.NewServer(config.Logger)
	if s, err := Open(config); err == nil {
		require.NoError(c.t, s.Close())
	} else {
		require.ErrorIs(c.t, err, ErrSoleCopyDamaged)
		require.Equal(c.t, damaged, c.readTableFiles(0))
		c.editFile(path, func([]byte) []byte { return undamaged })
	}
	c.start(0)
	require.NotNil(c.t, c.stores[0].replicas.get(partitionID))
}

func TestNewSoleReplicaSurvivesTheLossOfTheLastManifestRecord(t *testing.T) {
	c := startTestCluster(t, 1, 1, nil)
	// With an empty level 0, no compaction follows the flush of the creation.
	require.NoError(t, c.stores[0].db.Compact(t.Context(), []byte{0}, []byte{0xff, 0xff}, false))
	member := c.getMember(0)
	member.ReplicaId = 1
	partition := &protocol.Descriptor{PartitionId: 2, Generation: 1, Layout: hashvector.NewLayout(1), Replicas: []*protocol.Replica{member}}
	partition.Start, partition.End = hashvector.GetGroupSpan(hashvector.ControllerGroupID + 1)
	require.Nil(t, c.stores[0].createReplica(&protocol.CreateReplica{Partition: partition}))
	c.expectReplicaAfterManifestDamage(2, func(manifest []byte) []byte { manifest[len(manifest)-1] ^= 1; return manifest })
}

func TestYoungSoleCopyWithATruncatedManifestKeepsItsFiles(t *testing.T) {
	c := startTestCluster(t, 1, 1, nil)
	c.put(makeKey(0), "first")
	c.expectReplicaAfterManifestDamage(1, func(manifest []byte) []byte { return manifest[:getFirstRecordBytes(manifest)+1] })
	c.expectValue(makeKey(0), "first")
}
