package store

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
)

var largeTransaction = &protocol.TransactionRef{Id: make([]byte, statemachine.TransactionIDLength), PrimaryKey: makeKey(0)}

// sendStep applies request as a step of largeTransaction.
func (c *testCluster) sendStep(action protocol.TransactionStep_Action, request *protocol.WriteRequest) {
	request.Command = &protocol.WriteRequest_Step{Step: &protocol.TransactionStep{Action: action, Transaction: largeTransaction}}
	c.waitUntil("the step is applied", func() bool {
		leader, _ := c.findLeader(request.Key)
		return leader != nil && leader.Write(c.t.Context(), request).Failure == nil
	})
}

func TestPinKeepsPreparedValuesThatAreOnlyOnDisk(t *testing.T) {
	c := startTestCluster(t, 1, 1, nil)
	s, value := c.stores[0], bytes.Repeat([]byte("value"), 300_000)
	// The metadata of these partitions is not in the order of their rows.
	keys := map[uint64][]byte{9: makeKey(10), 5: makeKey(20)}
	c.split(keys[9], 9)
	c.split(keys[5], 5)
	for _, key := range keys {
		c.sendStep(protocol.TransactionStep_PREPARE, statemachine.NewRawWrite([]statemachine.RawPair{{Key: key, Value: value}}))
	}
	require.NoError(t, s.node.RunOnApplier(func() error { return s.exports.pinReplicas(1) }))
	for _, key := range keys {
		c.sendStep(protocol.TransactionStep_RESOLVE_COMMITTED, &protocol.WriteRequest{Key: key})
	}
	require.NoError(t, s.flush(t.Context()))
	for partitionID, key := range keys {
		response, err := s.exports.serveExport(t.Context(), &protocol.ExportRequest{
			BackupId: 1, PartitionId: partitionID, Start: key, End: protocol.GetNextKey(key),
			TableIds: []uint32{0}, CommittedIds: [][]byte{largeTransaction.Id},
		})
		require.NoError(t, err)
		require.True(t, bytes.Contains(response.Rows, value))
	}
}

func TestSnapshotCopiesLargeFragmentInParts(t *testing.T) {
	const valueBytes = 1 << 20
	c := startTestCluster(t, 2, 1, nil)
	c.put(makeKey(0), "first")
	var pairs []statemachine.RawPair
	for number := range maxValuePartBytes/valueBytes + 1 {
		pairs = append(pairs, statemachine.RawPair{Key: makeKey(1 + number), Value: bytes.Repeat([]byte{byte(number)}, valueBytes)})
	}
	c.sendStep(protocol.TransactionStep_PREPARE, statemachine.NewRawWrite(pairs))

	opened, err := c.stores[0].replicas.get(1).openView()
	require.NoError(t, err)
	reader, request := viewReader{c.stores[0], opened}, newChunkRequest(0, 0)
	request.ChunkBytes = valueBytes
	for hasMore := true; hasMore; {
		reply := &snapshotReply{SnapshotResponse: &protocol.SnapshotResponse{}}
		require.NoError(t, reader.readChunk(t.Context(), request, reply))
		require.LessOrEqual(t, len(reply.rows)+len(reply.ValuePart.GetData()), maxValuePartBytes, "a chunk grows with a value")
		hasMore = advanceRequest(request, reply.SnapshotResponse)
	}
	reader.close()

	c.move(makeKey(0), 1)
	c.sendStep(protocol.TransactionStep_RESOLVE_COMMITTED, &protocol.WriteRequest{Key: makeKey(0)})
	c.expectValue(makeKey(0), "first")
	for _, pair := range pairs {
		c.expectValue(pair.Key, string(pair.Value))
	}
}
