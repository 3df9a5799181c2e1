package transport

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// A tunnel is a connection to a relay node that copies its frames to and from the node in its greeting.
// It serves a client that cannot reach that node, and requires cluster version 3.

// Tunnel is an established tunnel that its Pool does not use yet.
type Tunnel struct {
	pool       *Pool
	connection *clientConnection
}

// OpenTunnel returns once target has answered through relay. The caller calls Use or Close.
func (p *Pool) OpenTunnel(ctx context.Context, target, relay Target) (*Tunnel, error) {
	p.mu.Lock()
	if p.ctx.Err() != nil {
		p.mu.Unlock()
		return nil, ErrClosed
	}
	tunnel := &Tunnel{p, p.startConnectionLocked(target, relay.Address, minRedialBackoff)}
	p.mu.Unlock()
	// No method is 0, so the target answers with a refusal.
	answered := make(chan error, 1)
	_, err := tunnel.connection.startRequest(0, Bytes(nil), func([]byte, error) { answered <- context.Cause(tunnel.connection.ctx) })
	if err == nil {
		select {
		case err = <-answered:
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	if err != nil {
		tunnel.Close()
		return nil, fmt.Errorf("tunnel to %s through %s: %w", target.Address, relay.Address, err)
	}
	return tunnel, nil
}

// Use replaces the Pool's connection to the target, and fails its calls. When the
// tunnel closes, the Pool dials the target directly again.
func (t *Tunnel) Use() {
	t.pool.mu.Lock()
	defer t.pool.mu.Unlock()
	if previous := t.pool.connections[t.connection.target]; previous != nil {
		previous.cancel(errReset)
	}
	t.pool.connections[t.connection.target] = t.connection
}

// Close ends the tunnel and fails its calls.
func (t *Tunnel) Close() { t.connection.cancel(errReset) }

// IsOpen reports whether the tunnel has not ended.
func (t *Tunnel) IsOpen() bool { return t.connection.ctx.Err() == nil }

// relayConfig is what a Server needs to relay tunnels.
type relayConfig struct {
	network    Network
	findTarget RelayTargetFinder
}

// RelayTargetFinder returns the address of a node, or "", and a function to call for each request
// that is relayed to it. Neither may block.
type RelayTargetFinder func(nodeID uint64) (address string, countRequest func())

// RelayTunnels makes the Server relay to the nodes of its cluster for which findTarget
// returns an address. A client cannot name any other.
func (s *Server) RelayTunnels(network Network, findTarget RelayTargetFinder) {
	s.relay.Store(&relayConfig{network, findTarget})
}

// startTunnel makes c a tunnel to the node of its greeting, or closes it.
func (c *serverConnection) startTunnel() {
	c.upstream = &connection{}
	c.upstream.initialize(c.ctx, maxRequestQueueBytes)
	identity, relay, nodeID := c.server.identity.Load(), c.server.relay.Load(), c.greeting.nodeID
	var address string
	if identity != nil && relay != nil && c.greeting.clusterID == identity.cluster.ID {
		address, c.countRelayed = relay.findTarget(nodeID)
	}
	if address == "" {
		c.cancel(errors.New("the tunnel's target is unknown"))
		return
	}
	c.server.group.Go(func() {
		defer func() { c.cancel(context.Cause(c.upstream.ctx)) }()
		timer := c.upstream.startConnectTimer()
		defer timer.Stop()
		socket, err := relay.network.Dial(c.upstream.ctx, address)
		if err != nil {
			c.upstream.cancel(err)
			return
		}
		connect := func() error {
			defer timer.Stop()
			// The client's own binary version is among the copied frames.
			return greetServer(socket, identity.cluster, nodeName{identity.cluster.ID, nodeID}.encode(), 0)
		}
		c.upstream.run(socket, &frameReader{handle: c.copyTo(&c.connection)}, connect, c.waitForDrain)
	})
}

// copyTo returns a handler that queues frames on destination, and ends the tunnel if one is dropped.
func (c *serverConnection) copyTo(destination *connection) func(Header, []byte) {
	return func(header Header, payload []byte) {
		if err := destination.send(header, Bytes(payload)); err != nil {
			c.cancel(err)
		}
	}
}

// waitForDrain leaves the backlog of a slow client to the target, which defers large replies.
func (c *serverConnection) waitForDrain() {
	for call := (Call{connection: c}); c.ctx.Err() == nil; {
		drained := call.GetBacklogSignal()
		if drained == nil {
			return
		}
		select {
		case <-drained:
		case <-time.After(probeInterval):
		}
	}
}
