package store

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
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

func TestSnapshotCopiesFragmentAboveLargestChunk(t *testing.T) {
	const valueBytes = 1 << 20
	const rowCount = transport.MaxPayloadBytes/valueBytes + 2
	c := startTestCluster(t, 2, 1, nil)
	c.put(makeKey(0), "first")
	getValue := func(number int) []byte { return bytes.Repeat([]byte{byte(number)}, valueBytes) }
	// The prepares of one transaction unite in one fragment.
	for first := 1; first <= rowCount; first += rowCount / 3 {
		var pairs []statemachine.RawPair
		for number := first; number < first+rowCount/3; number++ {
			pairs = append(pairs, statemachine.RawPair{Key: makeKey(number), Value: getValue(number)})
		}
		c.sendStep(protocol.TransactionStep_PREPARE, statemachine.NewRawWrite(pairs))
	}
	c.move(makeKey(0), 1)
	c.sendStep(protocol.TransactionStep_RESOLVE_COMMITTED, &protocol.WriteRequest{Key: makeKey(0)})
	c.expectValue(makeKey(0), "first")
	for number := 1; number <= rowCount; number++ {
		c.expectValue(makeKey(number), string(getValue(number)))
	}
	require.NotNil(t, c.stores[1].replicas.find(makeKey(0)))
}
