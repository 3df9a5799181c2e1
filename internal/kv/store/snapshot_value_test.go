package store

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
)

func TestSnapshotCopiesFragmentAboveLargestChunk(t *testing.T) {
	const valueBytes = 1 << 20
	const rowCount = transport.MaxPayloadBytes/valueBytes + 2
	c := startTestCluster(t, 2, 1, nil)
	c.put(makeKey(0), "first")
	transaction := &protocol.TransactionRef{Id: make([]byte, statemachine.TransactionIDLength), PrimaryKey: makeKey(0)}
	sendStep := func(action protocol.TransactionStep_Action, request *protocol.WriteRequest) {
		request.Command = &protocol.WriteRequest_Step{Step: &protocol.TransactionStep{Action: action, Transaction: transaction}}
		c.waitUntil("the step is applied", func() bool {
			leader, _ := c.findLeader(request.Key)
			return leader != nil && leader.Write(t.Context(), request).Failure == nil
		})
	}
	getValue := func(number int) []byte { return bytes.Repeat([]byte{byte(number)}, valueBytes) }
	// The prepares of one transaction unite in one fragment.
	for first := 1; first <= rowCount; first += rowCount / 3 {
		var pairs []statemachine.RawPair
		for number := first; number < first+rowCount/3; number++ {
			pairs = append(pairs, statemachine.RawPair{Key: makeKey(number), Value: getValue(number)})
		}
		sendStep(protocol.TransactionStep_PREPARE, statemachine.NewRawWrite(pairs))
	}
	c.move(makeKey(0), 1)
	sendStep(protocol.TransactionStep_RESOLVE_COMMITTED, &protocol.WriteRequest{Key: makeKey(0)})
	c.expectValue(makeKey(0), "first")
	for number := 1; number <= rowCount; number++ {
		c.expectValue(makeKey(number), string(getValue(number)))
	}
	require.NotNil(t, c.stores[1].replicas.find(makeKey(0)))
}
