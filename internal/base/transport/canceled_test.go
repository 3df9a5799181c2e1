package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCanceledRequestCostsNoBandwidth(t *testing.T) {
	c := &clientConnection{calls: map[uint64]pendingCall{}}
	c.initialize(t.Context(), maxRequestQueueBytes)
	payload := Bytes("payload")
	for range 3 {
		require.NoError(t, c.enqueueLocked(Header{Kind: KindRequest}, payload))
	}
	c.calls[1] = pendingCall{queueOffset: HeaderBytes + len(payload)}
	_, wasSent := c.cancelCall(1)
	require.False(t, wasSent)

	var received []string
	reader := &frameReader{handle: func(_ Header, payload []byte) { received = append(received, string(payload)) }}
	require.NoError(t, reader.consume(copy(reader.getFreeSpace(), c.takeQueueLocked())))
	require.Equal(t, []string{"payload", "", "payload"}, received)
}
