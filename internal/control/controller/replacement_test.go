package controller_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
)

func TestNewControllerJoinsTheClusterOfMostAddresses(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		foreign, allAddresses := c.controllers[0], c.addresses
		foreign.kill()
		foreign.disk, c.addresses = simdisk.New(), allAddresses[:1]
		c.startController(foreign)
		c.waitUntil("the other cluster exists", foreign.controller.IsReady)

		c.addresses = allAddresses
		c.startController(c.defineController())
		c.waitForStatus("it has joined", func(status *protocol.ClusterStatus) bool { return len(status.Controllers) == 4 })
	})
}

func TestRouterStartsWithoutALeaderAfterDisksWereReplaced(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		for _, node := range c.stores {
			node.kill()
			node.disk = simdisk.New()
			c.startStore(node)
		}
		c.waitForStatus("the new disks have joined", func(status *protocol.ClusterStatus) bool { return len(status.Stores) == 6 })
		require.NoError(c.t, c.changeSchema(newCreateDatabase("first")))
		for _, node := range c.controllers {
			node.kill()
		}
		c.startController(c.controllers[0])
		c.startController(c.controllers[1])
		ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
		defer cancel()
		watcher, err := c.client.StartWatcher(ctx, controlclient.WatcherConfig{})
		require.NoError(c.t, err)
		watcher.Close()
	})
}

func TestSchemaChangeSaysWhenItCannotBeCopied(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		require.NoError(c.t, c.changeSchema(newCreateDatabase("first")))
		for _, node := range []*testNode{c.controllers[2], c.stores[0], c.stores[1]} {
			node.kill()
		}
		err := c.changeSchema(newCreateDatabase("second"))
		require.True(c.t, sqlerror.HasCode(err, sqlerror.OutcomeUnknown), err)
		require.ErrorContains(c.t, err, "remove those that will not return")
	})
}
