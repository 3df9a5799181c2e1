package multiraft

import (
	"context"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
)

// slowLink is a transport.Network and its listener. Its one connection carries bytesPerSecond to the server.
type slowLink struct {
	net.Listener
	accepted       chan net.Conn
	bytesPerSecond int
}

func (l *slowLink) Listen(string) (net.Listener, error) { return l, nil }
func (l *slowLink) Close() error                        { return nil }

func (l *slowLink) Accept() (net.Conn, error) {
	if connection, isOpen := <-l.accepted; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l *slowLink) Dial(context.Context, string) (net.Conn, error) {
	client, clientEnd := net.Pipe()
	server, serverEnd := net.Pipe()
	copyBytes := func(to, from net.Conn, delay time.Duration) {
		defer to.Close()
		for buffer := make([]byte, l.bytesPerSecond/100); ; time.Sleep(delay) {
			byteCount, err := from.Read(buffer)
			if err != nil {
				return
			}
			_, _ = to.Write(buffer[:byteCount])
		}
	}
	go copyBytes(serverEnd, clientEnd, 10*time.Millisecond)
	go copyBytes(clientEnd, serverEnd, 0)
	l.accepted <- server
	close(l.accepted)
	return client, nil
}

func TestPeerLivesWhileItsLargeBatchArrives(t *testing.T) {
	const peerID = 4
	// At the lower rate, no write of that size could meet its deadline.
	for bytesPerSecond, expectsLive := range map[int]bool{2 << 20: true, 256 << 10: false} {
		synctest.Test(t, func(t *testing.T) {
			s, server := startNodeScript(t), transport.NewServer(nil)
			link := &slowLink{accepted: make(chan net.Conn, 1), bytesPerSecond: bytesPerSecond}
			server.Handle(protocol.MethodRaft, s.node.handleBatch)
			server.Serve(link)
			defer server.Close()
			pool := transport.NewPool(link)
			defer pool.Close()
			batch := &protocol.RaftBatch{FromStoreId: peerID, FromAddress: "store4:1", FromBootId: 1, ToStoreId: localID, Healthy: true}
			pool.Send(transport.Target{}, protocol.MethodRaft, batch)
			batch.FromAddress = strings.Repeat("x", bytesPerSecond*5/2)
			pool.Send(transport.Target{}, protocol.MethodRaft, batch)
			time.Sleep(2 * time.Second)
			require.Equal(t, expectsLive, s.node.IsStoreLive(peerID), "%d bytes per second", bytesPerSecond)
			time.Sleep(2 * time.Second)
			require.False(t, s.node.IsStoreLive(peerID))
		})
	}
}

func TestSlowLeaderWithLateBatchesIsNotLive(t *testing.T) {
	const peerID = 4
	synctest.Test(t, func(t *testing.T) {
		s := startNodeScript(t)
		time.Sleep(2 * maxSlowRoundTrip)
		for _, current := range []struct {
			roundTrip                          time.Duration
			isSlow, hasHandedOver, expectsLive bool
		}{
			{roundTrip: maxSlowRoundTrip * 3 / 2, expectsLive: true},
			{roundTrip: maxSlowRoundTrip / 2, isSlow: true, expectsLive: true},
			{roundTrip: maxSlowRoundTrip * 3 / 2, isSlow: true},
			{roundTrip: maxSlowRoundTrip * 3 / 2, isSlow: true, hasHandedOver: true, expectsLive: true},
		} {
			for range 2 * peerTimeout / heartbeatInterval {
				s.pool.Send(transport.Target{Address: "store1:1"}, protocol.MethodRaft, &protocol.RaftBatch{
					FromStoreId: peerID, FromAddress: "store2:1", FromBootId: 1, ToStoreId: localID, Healthy: true, HeartbeatsRequired: true,
					EchoedTimestamp: int64(time.Since(s.node.ticks.startTime) - current.roundTrip),
					Performance:     &protocol.PerformanceReport{IsSlow: current.isSlow, HasHandedOver: current.hasHandedOver},
				})
				time.Sleep(heartbeatInterval)
			}
			require.Equal(t, current.expectsLive, s.node.IsStoreLive(peerID), "%+v", current)
		}
	})
}
