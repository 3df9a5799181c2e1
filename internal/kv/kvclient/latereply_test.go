package kvclient

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A reply that overtook the cancellation of its attempt must not answer the next request.
func TestLateReplyDoesNotAnswerNextCall(t *testing.T) {
	var call PendingCall
	notificationCount, client := 0, New(Config{})
	defer client.Close()
	call.Initialize(client, func() { notificationCount++ })
	onAbandonedReply := call.onReply
	call.isInFlight = true
	(&exchange{slot: client.acquireSlot()}).adoptAttempt(&call)

	call.isInFlight, call.mustNotify = true, true
	onAbandonedReply([]byte("first"), nil)
	require.Zero(t, notificationCount)
	call.onReply([]byte("second"), nil)
	require.Equal(t, 1, notificationCount)
	require.Equal(t, "second", string(call.received.payload))
}
