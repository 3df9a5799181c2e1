package kvclient

import (
	"context"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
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
		ctx, cancel := context.WithTimeout(c.background, probeTimeout)
		defer cancel()
		for wait.Sleep(ctx, probeInterval) == nil && store.IsSilent() {
			attempt, cancelAttempt := context.WithTimeout(ctx, probeInterval)
			if c.config.Pool.Call(attempt, store.Address, protocol.MethodRead, &protocol.ReadRequest{}, &protocol.ReadResponse{}) == nil {
				store.SetSilent(false)
			}
			cancelAttempt()
		}
	}()
}
