package transport_test

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// The measure is the number of client requests that one round trip of a peer waits
// for, which does not depend on the machine's speed.
func TestBusyClientConnectionsDoNotStarvePeer(t *testing.T) {
	const clientCount, roundTripCount = 1000, 20
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	network, server := simnet.New(), transport.NewServer(nil)
	network.SetConditions(simnet.Conditions{})
	defer server.Close()
	var servedCount atomic.Int64
	server.Handle(protocol.MethodWrite, func(call transport.Call) {
		servedCount.Add(1)
		call.Reply(transport.Bytes(nil))
	})
	server.Handle(protocol.MethodConfirm, func(call transport.Call) { call.Reply(transport.Bytes(nil)) })
	listener, err := network.NewHost("store").Listen("store:1")
	require.NoError(t, err)
	server.Serve(listener)
	host := network.NewHost("clients")
	newCaller := func(method protocol.Method) func() error {
		pool := transport.NewPool(host)
		t.Cleanup(pool.Close)
		return func() error {
			return pool.Call(t.Context(), transport.Target{Address: "store:1"}, method, transport.Bytes(nil), &protocol.WriteResponse{})
		}
	}
	callers := []func() error{newCaller(protocol.MethodConfirm)}
	for range clientCount {
		callers = append(callers, newCaller(protocol.MethodWrite))
	}
	for _, call := range callers {
		require.NoError(t, call())
	}

	var clients sync.WaitGroup
	var isDone atomic.Bool
	defer clients.Wait()
	defer isDone.Store(true)
	for _, call := range callers[1:] {
		clients.Go(func() {
			for err := call(); err == nil && !isDone.Load(); {
				err = call()
			}
		})
	}
	for servedCount.Load() < 3*clientCount {
		require.NoError(t, callers[0]())
	}
	initialCount := servedCount.Load()
	for range roundTripCount {
		require.NoError(t, callers[0]())
	}
	require.Less(t, (servedCount.Load()-initialCount)/roundTripCount, int64(clientCount/2), "client requests for each round trip")
}
