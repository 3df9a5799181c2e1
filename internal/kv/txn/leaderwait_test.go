package txn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

func TestCopyWaitingAtFollowerDoesNotMakeWriteIgnoreLocks(t *testing.T) {
	checkWriteRespectsLock(t, func(client *Client, _ *protocol.WriteRequest) kvclient.Operation {
		return client.NewOperation(t.Context())
	})
}

// The copy would be overdue at once if its wait counted from the first attempt.
func TestWaitAtFollowerExcludesTimeOfAdoptedAttempt(t *testing.T) {
	checkWriteRespectsLock(t, func(client *Client, request *protocol.WriteRequest) kvclient.Operation {
		entry, err := client.FindRoute(new(client.NewOperation(t.Context())), request.Key)
		require.NoError(t, err)
		// The handshake of a new connection would count as the leader's activity, and delay the copy.
		leader, _ := entry.GetLeader()
		require.NoError(t, client.Config.Pool.Call(t.Context(), leader.GetTarget(), protocol.MethodRead, &protocol.ReadRequest{}, &protocol.ReadResponse{}))
		call := &kvclient.PendingCall{}
		call.Initialize(client.Client, func() {})
		require.NotNil(t, call.FindLeader(request.Key))
		require.True(t, call.TryWindow(&entry.Windows.Writes, true))
		call.StartWrite(request, false)
		time.Sleep(4 * kvclient.AttemptTimeout)
		return call.NewOperation(t.Context())
	})
}

// The leader answers only once a follower has a copy of the write. The follower refuses that copy at the leader's next request.
func checkWriteRespectsLock(t *testing.T, startOperation func(*Client, *protocol.WriteRequest) kvclient.Operation) {
	store, copies := newFakeStore(t, 3), make(chan transport.Call, 8)
	leader, leaderAddress := startServer(t)
	follower, followerAddress := startServer(t)
	follower.Handle(protocol.MethodWrite, func(call transport.Call) { copies <- call })
	requests := make(chan transport.Call, 8)
	leader.Handle(protocol.MethodWrite, func(call transport.Call) { requests <- call })
	leader.Handle(protocol.MethodRead, func(call transport.Call) { call.Reply(&protocol.ReadResponse{}) })
	routes := store.newRouteWithLeader(leaderAddress)
	routes[0].Partition.Replicas[0].Address = followerAddress
	client := store.newClient(kvclient.Config{Directory: directoryFunc(func() ([]*protocol.Route, error) { return routes, nil })})
	client.UpdateClusterVersion(&catalog.Snapshot{Catalog: &protocol.Catalog{ClusterVersion: uint32(clusterversion.V5)}})

	request, result := &protocol.WriteRequest{Key: plainTable.getKey(order{})}, make(chan error, 1)
	op := startOperation(client, request)
	startTime := time.Now()
	go func() {
		_, err := client.WriteOnce(&op, request, &protocol.WriteResponse{}, nil)
		result <- err
	}()
	rowLocked := &protocol.WriteResponse{Failure: protocol.NewFailure(protocol.FailureCode_ROW_LOCKED, "locked")}
	notLeader := &protocol.WriteResponse{Failure: protocol.NewFailure(protocol.FailureCode_NOT_LEADER, "not the leader")}
	first, waiting := <-requests, <-copies
	first.Reply(rowLocked)
	second := <-requests
	if time.Since(startTime) > 4*kvclient.AttemptTimeout {
		t.Skip("the machine has stalled, so the follower's wait may have expired")
	}
	received := &protocol.WriteRequest{}
	require.NoError(t, received.UnmarshalVT(second.Payload))
	require.False(t, received.IgnoresLocks)
	waiting.Reply(notLeader)
	second.Reply(&protocol.WriteResponse{})
	for {
		select {
		case call := <-requests:
			call.Reply(&protocol.WriteResponse{})
		case call := <-copies:
			call.Reply(notLeader)
		case err := <-result:
			require.NoError(t, err)
			return
		}
	}
}
