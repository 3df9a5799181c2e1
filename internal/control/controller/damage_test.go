package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/control/controller"
	"github.com/hotsplit/hotsplit/internal/kv/store"
)

func (n *testNode) removeFiles(t *testing.T, names ...string) {
	for _, name := range names {
		require.NoError(t, n.disk.RemoveAll(n.disk.PathJoin(dataDirectory, name)))
	}
}

func TestDamagedSoleControllerCreatesNoNewCluster(t *testing.T) {
	runEmptyCluster(t, func(c *testCluster) {
		sole := c.controllers[0]
		c.addresses = c.addresses[:1]
		c.startController(sole)
		c.waitForVoters(sole)
		time.Sleep(time.Second)
		sole.kill()
		sole.removeFiles(c.t, "tables", "log")
		_, err := controller.Open(controller.Config{
			FS: sole.disk, Directory: dataDirectory, Address: sole.address,
			Network: c.network.NewHost(sole.name), Server: transport.NewServer(nil),
		})
		require.ErrorIs(c.t, err, store.ErrSoleCopyDamaged)
	})
}

// The founder of a group that has grown may still list only itself.
func TestDamagedFounderIsRebuiltInsteadOfCreatingACluster(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		founder := c.controllers[0]
		c.waitForVoters(c.controllers...)
		time.Sleep(time.Second)
		for _, node := range c.controllers {
			node.kill()
		}
		founder.removeFiles(c.t, "tables", "log")
		addresses := c.addresses
		c.addresses = addresses[:1]
		c.startController(founder)
		c.assertUnavailable()
		c.addresses = addresses
		c.startController(c.controllers[1])
		c.startController(c.controllers[2])
		c.waitForVoters(c.controllers...)
	})
}
