package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
)

func TestFramesCarryClocksOnlyWithinTheCluster(t *testing.T) {
	var serverClock hlc.Clock
	server, address := startServer(t, TCP{})
	server.SetIdentity(Cluster{ID: 7, Clock: &serverClock}, 2)
	server.Handle(methodCustom, func(call Call) {
		serverClock.Advance(0, 1)
		call.Reply(Bytes(nil))
	})
	callWithClock := func(clusterID uint64, timestamp hlc.Timestamp) hlc.Timestamp {
		pool := NewClusterPool(TCP{}, Cluster{ID: clusterID})
		defer pool.Close()
		pool.GetClock().Raise(timestamp)
		_ = pool.Call(t.Context(), Target{Address: address}, methodCustom, Bytes(nil), new(Bytes)) // The clocks show the outcome.
		return pool.GetClock().Get()
	}
	require.EqualValues(t, 101, callWithClock(7, 100))
	require.EqualValues(t, 102, callWithClock(0, 5))
	require.EqualValues(t, 5, callWithClock(8, 5))
	callWithClock(8, 1000)
	callWithClock(0, 1000)
	require.EqualValues(t, 103, serverClock.Get())
}

func TestClientOfVersion3IsRefused(t *testing.T) {
	var clock hlc.Clock
	server, address := startServer(t, TCP{})
	server.SetIdentity(Cluster{ID: 7, Clock: &clock}, 2)
	greeting := appendPayload(nil, Header{Kind: KindGreeting}, nodeName{7, 2}.encode())
	require.Equal(t, KindRefusal, callAfterFrames(t, address, methodEcho, greeting))
}

func TestClockFrameDoesNotEndInlineWrites(t *testing.T) {
	var c connection
	var clock hlc.Clock
	c.initialize(t.Context(), maxRequestQueueBytes)
	for index := range minSingleFrameWrites {
		clock.Raise(hlc.Timestamp(index + 1))
		require.NoError(t, c.reportClockLocked(&clock))
		require.NoError(t, c.enqueueLocked(Header{Kind: KindOneWay}, Bytes(nil)))
		require.Len(t, c.takeQueueLocked(), 2*HeaderBytes)
	}
	require.Equal(t, minSingleFrameWrites, c.singleFrameWrites)
}
