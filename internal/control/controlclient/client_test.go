package controlclient_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// controllerScript runs controllers that answer heartbeats as a test tells them.
type controllerScript struct {
	t       *testing.T
	network *simnet.Network
}

func (s controllerScript) startController(name string, clusterID uint64, getReply func() *protocol.ControllerReply) {
	server := transport.NewServer(nil)
	server.SetIdentity(transport.Cluster{ID: clusterID}, 1)
	server.Handle(protocol.MethodProbeController, func(call transport.Call) {
		call.Reply(s.newReply(&protocol.ProbeControllerResponse{Identity: &protocol.StoreIdentity{ClusterId: clusterID}}))
	})
	server.Handle(protocol.MethodStoreHeartbeat, func(call transport.Call) { call.Reply(getReply()) })
	listener, err := s.network.NewHost(name).Listen(name + ":1")
	require.NoError(s.t, err)
	server.Serve(listener)
	s.t.Cleanup(server.Close)
}

func (s controllerScript) newReply(response interface{ MarshalVT() ([]byte, error) }) *protocol.ControllerReply {
	payload, err := response.MarshalVT()
	require.NoError(s.t, err)
	return &protocol.ControllerReply{Payload: payload}
}

func (s controllerScript) newPool() *transport.Pool {
	pool := transport.NewPool(s.network.NewHost("client"))
	s.t.Cleanup(pool.Close)
	return pool
}

func sendHeartbeat(t *testing.T, client *controlclient.Client) error {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	_, err := client.SendHeartbeat(ctx, &protocol.StoreHeartbeatRequest{})
	return err
}

func TestClientTakesTheClusterOfMostSeeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := controllerScript{t, simnet.New()}
		for name, clusterID := range map[string]uint64{"foreign": 8, "first": 7, "second": 7} {
			s.startController(name, clusterID, func() *protocol.ControllerReply { return &protocol.ControllerReply{} })
		}
		pool := s.newPool()
		require.ErrorContains(t, sendHeartbeat(t, controlclient.New(pool, []string{"foreign:1", "first:1", "down:1"})), "as many belong to")
		require.NoError(t, sendHeartbeat(t, controlclient.New(pool, []string{"foreign:1", "first:1", "down:1", "second:1"})))
		require.EqualValues(t, 7, pool.GetClusterID())

		client := controlclient.New(pool, []string{"foreign:1"})
		require.ErrorIs(t, sendHeartbeat(t, client), controlclient.ErrUnavailable)
		require.True(t, client.HasForeignController())
	})
}

func TestRemovedControllerErasesNoAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := controllerScript{t, simnet.New()}
		reply := s.newReply(&protocol.StoreHeartbeatResponse{ControllerAddresses: []string{"successor:1"}})
		s.startController("removed", 7, func() *protocol.ControllerReply { return reply })
		client := controlclient.New(s.newPool(), []string{"removed:1"})
		follower := controlclient.NewFollower(s.newPool(), client.GetAddresses)
		require.NoError(t, sendHeartbeat(t, client))

		reply = &protocol.ControllerReply{RetryReason: "not the leader", ControllerAddresses: []string{"removed:1"}}
		require.ErrorIs(t, sendHeartbeat(t, client), controlclient.ErrUnavailable)
		s.startController("successor", 7, func() *protocol.ControllerReply { return &protocol.ControllerReply{} })
		require.NoError(t, sendHeartbeat(t, client))
		require.NoError(t, sendHeartbeat(t, follower))
	})
}
