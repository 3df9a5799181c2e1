package transport

import (
	"bytes"
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// startDatagramServer is startServer with datagrams. It skips the test if host is not available.
func startDatagramServer(t testing.TB, network Network, host string) (port string) {
	for {
		listener, err := network.Listen(net.JoinHostPort(host, "0"))
		if err != nil {
			t.Skip(err)
		}
		server := NewServer(nil)
		t.Cleanup(server.Close)
		server.Handle(methodEcho, func(call Call) { call.Reply(Bytes(call.Payload)) })
		server.Serve(listener)
		if server.ServeDatagrams(network, listener.Addr()) == nil { // Another process may have the UDP port.
			_, port, _ = net.SplitHostPort(listener.Addr().String())
			return port
		}
	}
}

func callSmallEcho(t testing.TB, pool *Pool, address string, payload []byte) {
	finished := make(chan struct{})
	pool.CallSmall(Target{Address: address}, methodEcho, Bytes(payload), func(response []byte, err error) {
		if err != nil || !bytes.Equal(response, payload) {
			t.Errorf("echo of %d bytes returned %d bytes and error %v", len(payload), len(response), err)
		}
		close(finished)
	})
	<-finished
}

// inspectSession reports whether the connection to address has a session, and whether its latest call was a datagram that needed no repeat.
func inspectSession(pool *Pool, address string) (hasSession, usedDatagram bool) {
	c := pool.findConnection(Target{Address: address})
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.datagrams.session != nil, c.datagrams.barrierCallID < c.lastCallID
}

func TestDatagramsPassRealSockets(t *testing.T) {
	for name, test := range map[string]struct {
		network              TCP
		listenHost, dialHost string
	}{
		"IPv4":     {TCP{}, "127.0.0.1", "127.0.0.1"},
		"IPv6":     {TCP{}, "::1", "::1"},
		"Wildcard": {TCP{}, "", "127.0.0.1"},
		"TLS":      {TCP{TLS: newSelfSignedConfig(t)}, "127.0.0.1", "127.0.0.1"},
	} {
		t.Run(name, func(t *testing.T) {
			address, pool := net.JoinHostPort(test.dialHost, startDatagramServer(t, test.network, test.listenHost)), newTestPool(t, test.network)
			require.Eventually(t, func() bool {
				callSmallEcho(t, pool, address, bytes.Repeat([]byte{7}, maxDatagramPayloadBytes))
				_, usedDatagram := inspectSession(pool, address)
				return usedDatagram
			}, time.Minute, 5*time.Millisecond)
		})
	}
}

func TestProxiedConnectionHasNoSession(t *testing.T) {
	port := startDatagramServer(t, TCP{}, "127.0.0.1")
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer proxy.Close()
	upstream, err := net.Dial("tcp", "127.0.0.1:"+port)
	require.NoError(t, err)
	defer upstream.Close()
	go func() {
		if downstream, err := proxy.Accept(); err == nil {
			context.AfterFunc(t.Context(), func() { downstream.Close() })
			go func() { _, _ = io.Copy(upstream, downstream) }()
			_, _ = io.Copy(downstream, upstream)
		}
	}()
	pool := newTestPool(t, TCP{})
	for range 4 {
		callSmallEcho(t, pool, proxy.Addr().String(), nil)
	}
	hasSession, _ := inspectSession(pool, proxy.Addr().String())
	require.False(t, hasSession)
}

func FuzzDatagram(f *testing.F) {
	f.Add([]byte("payload"), uint64(3), uint32(2), byte(KindRequest), byte(methodEcho), 20)
	f.Add(make([]byte, 100), uint64(1)<<63, uint32(0), byte(KindPong), byte(0), 9)
	f.Fuzz(func(t *testing.T, payload []byte, callID uint64, lostCount uint32, kind, method byte, offset int) {
		var sealed []byte
		var received []datagram
		var session datagramSession
		require.NoError(t, session.initialize(make([]byte, sessionSecretBytes),
			func(data []byte) { sealed = bytes.Clone(data) }, func(d datagram) { received = append(received, d) }))
		endpoint := datagramEndpoint{sessions: map[uint64]*datagramSession{session.id: &session}}
		sent := datagram{sequence: 1, callID: callID, clock: 5, lostCount: lostCount, kind: Kind(kind), method: protocol.Method(method)}
		sent.payload = append([]byte{}, payload[:min(len(payload), maxDatagramPayloadBytes)]...)
		session.sendLocked(sent)
		endpoint.dispatch(sealed)

		offset = int(uint(offset) % uint(len(sealed)))
		endpoint.dispatch(payload)
		endpoint.dispatch(sealed[:offset])
		sealed[offset] ^= 0x80
		endpoint.dispatch(sealed)
		require.Equal(t, []datagram{sent}, received)
	})
}
