package transport

import (
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// handshakeWithoutGreeting is what the releases before cluster version 3 send.
var handshakeWithoutGreeting = binary.LittleEndian.AppendUint32([]byte(magic), protocol.FormatVersion)

func TestServerRefusesOtherClusterAndNode(t *testing.T) {
	server, address := startServer(t, TCP{})
	server.SetIdentity(Cluster{ID: 7}, 2)
	var handledCount atomic.Int64
	server.Handle(methodCustom, func(call Call) {
		handledCount.Add(1)
		call.Reply(Bytes(nil))
	})
	for name, isAccepted := range map[nodeName]bool{
		{7, 2}: true, {7, 0}: true, {0, 2}: true, {0, 0}: true, {8, 2}: false, {8, 0}: false, {7, 3}: false, {0, 3}: false,
	} {
		handledCount.Store(0)
		pool, target := newTestPool(t, TCP{}), Target{NodeID: name.nodeID, Address: address}
		pool.BindCluster(Cluster{ID: name.clusterID})
		require.True(t, pool.Send(target, methodCustom, Bytes(nil)))
		err := pool.Call(t.Context(), target, methodCustom, Bytes(nil), new(Bytes))
		if isAccepted {
			require.NoError(t, err, name)
			require.EqualValues(t, 2, handledCount.Load(), name)
		} else {
			require.ErrorIs(t, err, ErrWrongNode, name)
			require.ErrorIs(t, err, ErrNotSent, name)
			require.Zero(t, handledCount.Load(), name)
		}
	}
}

func TestOpenConnectionIsCheckedAgainstLaterIdentities(t *testing.T) {
	server, address := startServer(t, TCP{})
	boundPool, unboundPool := NewClusterPool(TCP{}, Cluster{ID: 8}), newTestPool(t, TCP{})
	defer boundPool.Close()
	require.NoError(t, callEcho(t.Context(), boundPool, address, nil))
	require.NoError(t, callEcho(t.Context(), unboundPool, address, nil))

	server.SetIdentity(Cluster{ID: 7}, 1)
	require.ErrorIs(t, callEcho(t.Context(), boundPool, address, nil), ErrWrongNode)
	unboundPool.BindCluster(Cluster{ID: 8})
	unboundPool.BindCluster(Cluster{ID: 7})
	require.ErrorIs(t, callEcho(t.Context(), unboundPool, address, nil), ErrWrongNode)
}

// callWithoutGreeting returns the kind of the answer to a request of an earlier release.
func callWithoutGreeting(t *testing.T, address string, method protocol.Method) Kind {
	return callAfterFrames(t, address, method, nil)
}

// callAfterFrames returns the kind of the answer to a request that follows the handshake and frames.
func callAfterFrames(t *testing.T, address string, method protocol.Method, frames []byte) Kind {
	socket, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer socket.Close()
	_, err = socket.Write(append(handshakeWithoutGreeting[:HandshakeBytes:HandshakeBytes],
		appendPayload(frames, Header{Kind: KindRequest, Method: method, CallID: 1}, nil)...))
	require.NoError(t, err)
	_, err = io.ReadFull(socket, make([]byte, HandshakeBytes))
	require.NoError(t, err)
	var header Header
	for received := make([]byte, HeaderBytes); header.CallID == 0 || header.Kind >= KindBinaryVersion; header = DecodeHeader(received) {
		_, err = io.ReadFull(socket, received)
		require.NoError(t, err)
	}
	return header.Kind
}

func TestOnlyControllerServesClientWithoutGreeting(t *testing.T) {
	server, address := startServer(t, TCP{})
	server.SetIdentity(Cluster{ID: 7}, 2)
	require.Equal(t, KindRefusal, callWithoutGreeting(t, address, methodEcho))
	server.SetControllerIdentity(Cluster{ID: 7}, 2)
	require.Equal(t, KindResponse, callWithoutGreeting(t, address, methodEcho))
}

func TestClientWithoutGreetingIsRefusedAfterARevocation(t *testing.T) {
	server, address := startServer(t, TCP{})
	server.SetControllerIdentity(Cluster{ID: 7}, 2)
	server.RaiseMinAccountsVersion(1)
	require.NotEqual(t, KindStaleAccounts, callWithoutGreeting(t, address, protocol.MethodRead))
	server.RaiseMinAccountsVersion(2)
	require.Equal(t, KindStaleAccounts, callWithoutGreeting(t, address, protocol.MethodRead))
}

func TestServerWithoutGreetingGetsRequestsOnlyFromPoolOfNoCluster(t *testing.T) {
	testOldServer(t, handshakeWithoutGreeting)
}

// A release of cluster version 3 sends a greeting, but no binary version.
func TestServerOfVersion3GetsRequestsOnlyFromPoolOfNoCluster(t *testing.T) {
	testOldServer(t, appendPayload(slices.Clone(handshakeWithoutGreeting), Header{Kind: KindGreeting}, nil))
}

func testOldServer(t *testing.T, handshake []byte) {
	for clusterID, isSent := range map[uint64]bool{0: true, 7: false} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		pool := NewClusterPool(TCP{}, Cluster{ID: clusterID})
		defer pool.Close()
		require.True(t, pool.Send(Target{Address: listener.Addr().String()}, methodEcho, Bytes(nil)))
		socket, err := listener.Accept()
		require.NoError(t, err)
		defer socket.Close()
		_, err = socket.Write(handshake)
		require.NoError(t, err)
		_, err = io.ReadFull(socket, make([]byte, HandshakeBytes+2*HeaderBytes+clientGreetingBytes))
		require.NoError(t, err)
		_, err = io.ReadFull(socket, make([]byte, HeaderBytes))
		require.Equal(t, isSent, err == nil, "cluster %d: %v", clusterID, err)
	}
}
