package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/control/controlclient"
)

func TestRoutersLearnOfAGrownControllerGroup(t *testing.T) {
	runEmptyCluster(t, func(c *testCluster) {
		allAddresses, first := c.addresses, c.controllers[0]
		c.addresses = allAddresses[:1]
		c.startController(first)
		var watchers []*controlclient.Watcher
		for range 8 {
			watcher, err := controlclient.New(c.pool, c.addresses).StartWatcher(c.ctx, controlclient.WatcherConfig{})
			require.NoError(t, err)
			defer watcher.Close()
			watchers = append(watchers, watcher)
		}
		first.kill()
		time.Sleep(5 * time.Second) // The watchers reach their longest backoff.

		c.addresses = allAddresses
		for _, node := range c.controllers {
			c.startController(node)
		}
		for _, node := range c.controllers {
			c.waitUntil(node.name+" is ready", node.controller.IsReady)
		}
		first.kill()
		for _, watcher := range watchers {
			_, err := watcher.Refresh(c.ctx)
			require.NoError(t, err)
		}
	})
}
