package kvclient

import (
	"context"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/kv/partitionmap"
)

// directProbeTimeout is how much longer than a tunnel a direct connection may take and still be preferred.
const directProbeTimeout = 100 * time.Millisecond

// RelayIfUnreachable is startTunnel for a caller that sends its own requests through the Client's Pool. It does not block.
func (c *Client) RelayIfUnreachable(leader, follower *protocol.Replica) {
	c.startTunnel(c.Routes.GetStore(leader), c.Routes.GetStore(follower))
}

// startTunnel reaches leader through follower for as long as it does not answer directly. A store that
// only a few routers cannot reach keeps its leaderships. A follower that needs a tunnel itself cannot be dialed.
func (c *Client) startTunnel(leader, follower *partitionmap.Store) {
	if follower.HasTunnel.Load() || !leader.HasTunnel.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer leader.HasTunnel.Store(false)
		ctx, cancel := context.WithTimeout(c.Background, probeInterval)
		defer cancel()
		// Without the store's id, this has a connection of its own, which no backlog delays.
		direct, isReachable := transport.Target{Address: leader.Address}, make(chan bool, 1)
		go func() { isReachable <- c.sendProbe(ctx, direct) }()
		tunnel, err := c.Config.Pool.OpenTunnel(ctx, leader.GetTarget(), follower.GetTarget())
		if err != nil {
			_ = wait.Sleep(c.Background, AttemptTimeout)
			return
		}
		defer tunnel.Close()
		time.AfterFunc(directProbeTimeout, cancel)
		if <-isReachable {
			_ = wait.Sleep(c.Background, AttemptTimeout)
			return
		}
		c.Config.Logger.Warn("cannot reach a store; relaying through another", "store", leader.ID, "relay", follower.ID)
		tunnel.Use()
		leader.SetSilent(false)
		for wait.Sleep(c.Background, probeInterval) == nil && tunnel.IsOpen() && !c.sendProbe(c.Background, direct) {
		}
	}()
}
