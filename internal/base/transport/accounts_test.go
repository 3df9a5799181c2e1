package transport

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func TestPeerSpreadsMinAccountsVersion(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := NewServer(nil)
	t.Cleanup(server.Close)
	for _, method := range []protocol.Method{protocol.MethodRead, protocol.MethodRaft} {
		server.Handle(method, func(call Call) { call.Reply(Bytes(nil)) })
	}
	server.Serve(listener)
	connect := func(method protocol.Method, version *atomic.Uint64) (call func() error) {
		pool := NewPool(TCP{})
		t.Cleanup(pool.Close)
		pool.ReportAccounts(AccountsReport{GetVersion: version.Load})
		return func() error {
			return pool.Call(t.Context(), Target{Address: listener.Addr().String()}, method, Bytes(nil), new(Bytes))
		}
	}
	var routerVersion, peerVersion atomic.Uint64
	read, sendVote := connect(protocol.MethodRead, &routerVersion), connect(protocol.MethodRaft, &peerVersion)
	routerVersion.Store(4)
	require.NoError(t, read())
	peerVersion.Store(5)
	require.NoError(t, sendVote())
	require.ErrorIs(t, read(), ErrStaleAccounts)
	require.ErrorIs(t, read(), ErrNotSent)
	routerVersion.Store(5)
	require.NoError(t, read())
}
