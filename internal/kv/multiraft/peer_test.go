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

// slowLink is a transport.Network and its listener. Its one connection carries 10 KiB a second to the server.
type slowLink struct {
	net.Listener
	accepted chan net.Conn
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
		for buffer := make([]byte, 100); ; time.Sleep(delay) {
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
	synctest.Test(t, func(t *testing.T) {
		s, link, server := startNodeScript(t), &slowLink{accepted: make(chan net.Conn, 1)}, transport.NewServer(nil)
		server.Handle(protocol.MethodRaft, s.node.handleBatch)
		server.Serve(link)
		defer server.Close()
		pool := transport.NewPool(link)
		defer pool.Close()
		batch := &protocol.RaftBatch{FromStoreId: peerID, FromAddress: "store4:1", FromBootId: 1, ToStoreId: localID, Healthy: true}
		pool.Send(transport.Target{}, protocol.MethodRaft, batch)
		batch.FromAddress = strings.Repeat("x", 25000)
		pool.Send(transport.Target{}, protocol.MethodRaft, batch)
		time.Sleep(2 * time.Second)
		require.True(t, s.node.IsStoreLive(peerID))
		time.Sleep(2 * time.Second)
		require.False(t, s.node.IsStoreLive(peerID))
	})
}
