// Package transport carries checksummed protobuf frames between nodes.
//
// A Pool dials one lazy connection for each node and multiplexes calls and
// one-way messages on it. A Server dispatches incoming frames to handlers by
// method, unless their connection means another cluster or node. Frames that
// are queued together share one write.
//
// No function blocks on a slow or dead peer, except Pool.Call, which waits
// until its context ends. The requests and messages of one connection reach their handlers
// in order and at most once, also those that travel as datagrams. An error that wraps ErrNotSent means that
// no handler saw the request. Every other error leaves the outcome unknown.
package transport

import (
	"context"
	"crypto/tls"
	"net"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
)

// keepAliveDelay is how long a connection is silent before the server's kernel probes the
// client. A live client has closed it by then, and pings the server itself, so the idle
// connections of 1,200 routers cost a store no packet.
const keepAliveDelay = (maxIdleProbes + 4*maxSilentProbes) * probeInterval

// Network opens stream connections. Tests substitute an in-memory one.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// TCP is the production Network.
type TCP struct {
	// TLS enables mutual TLS if it is not nil. Certificates is this node's
	// identity. RootCAs verifies servers, and also clients if ClientCAs is nil.
	TLS *tls.Config
}

// Listen implements Network.
func (t TCP) Listen(address string) (net.Listener, error) {
	listener, err := (&net.ListenConfig{KeepAlive: keepAliveDelay, Control: osutil.AvoidBBR}).Listen(context.Background(), "tcp", address)
	if err != nil || t.TLS == nil {
		return listener, err
	}
	config := t.TLS.Clone()
	config.ClientAuth = tls.RequireAndVerifyClientCert
	if config.ClientCAs == nil {
		config.ClientCAs = config.RootCAs
	}
	return tls.NewListener(listener, config), nil
}

// Dial implements Network.
func (t TCP) Dial(ctx context.Context, address string) (net.Conn, error) {
	dialer := &net.Dialer{KeepAlive: -1, Control: osutil.AvoidBBR}
	if t.TLS == nil {
		return dialer.DialContext(ctx, "tcp", address)
	}
	return (&tls.Dialer{NetDialer: dialer, Config: t.TLS}).DialContext(ctx, "tcp", address)
}
