package kvclient

import (
	"context"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/kv/partitionmap"
)

const (
	probeInterval = 2 * time.Second
	// probeTimeout ends the probes of a store that is gone. One that runs stops waiting for them then.
	probeTimeout = 10 * time.Minute
)

// probeStore sends a silent store an empty read now and then until it answers. A store that
// routers could not reach has given up its leaderships, so nothing else would tell it that
// they can again.
func (c *Client) probeStore(store *partitionmap.Store) {
	if !store.TryBeginProbe() {
		return
	}
	go func() {
		defer store.EndProbe()
		ctx, cancel := context.WithTimeout(c.Background, probeTimeout)
		defer cancel()
		for wait.Sleep(ctx, probeInterval) == nil && store.IsSilent() {
			if c.sendProbe(ctx, store.GetTarget()) {
				store.SetSilent(false)
			}
		}
	}()
}

// sendProbe reports whether store answers an empty read.
func (c *Client) sendProbe(ctx context.Context, store transport.Target) bool {
	ctx, cancel := context.WithTimeout(ctx, probeInterval)
	defer cancel()
	return c.Config.Pool.Call(ctx, store, protocol.MethodRead, &protocol.ReadRequest{}, &protocol.ReadResponse{}) == nil
}

// IsAnyStoreReachable reports whether one of the stores that the Client knows answers.
func (c *Client) IsAnyStoreReachable() bool {
	ctx, cancel := context.WithCancel(c.Background)
	defer cancel()
	stores := c.Routes.ListStores()
	answers := make(chan bool, len(stores))
	for _, store := range stores {
		go func() { answers <- c.sendProbe(ctx, store.GetTarget()) }()
	}
	for range stores {
		if <-answers {
			return true
		}
	}
	return false
}
