package controller_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
)

func TestWatcherFollowsCatalogAndRoutesAcrossAFailover(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		var mu sync.Mutex
		generations := map[uint64]uint64{}
		watcher, err := c.client.StartWatcher(c.ctx, controlclient.WatcherConfig{OnRoutes: func(routes []*protocol.Route) {
			mu.Lock()
			defer mu.Unlock()
			for _, route := range routes {
				generations[route.Partition.PartitionId] = route.Partition.Generation
			}
		}})
		require.NoError(c.t, err)
		defer watcher.Close()

		for _, name := range []string{"orders", "items"} {
			schema := c.createTable(name, "", 1)
			require.NoError(c.t, c.client.ChangePartitions(c.ctx, newHotSplit(schema, 88, 8)))
			time.Sleep(time.Second)
			require.NotNil(c.t, watcher.Get().GetTable("shop", name))
			for _, status := range c.listPartitions(schema) {
				mu.Lock()
				generation := generations[status.Route.Partition.PartitionId]
				mu.Unlock()
				require.Equal(c.t, status.Route.Partition.Generation, generation)
			}
			leader := c.findLeader()
			leader.kill()
			c.startController(leader)
			c.waitForVoters(c.controllers...)
		}
	})
}

func TestRowsAreServedWithoutControllers(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		orders := c.createTable("orders", "", 3)
		c.fillTable(orders)
		for _, node := range c.controllers {
			node.kill()
		}
		c.stores[0].kill()
		time.Sleep(time.Minute)
		require.NoError(c.t, c.insertRows(orders, 100, 0, 1))
		require.Equal(c.t, sellerCount*ordersPerSeller+1, c.countRows(orders, orders.Primary))
		_, err := c.watcher.Refresh(c.ctx)
		require.ErrorIs(c.t, err, controlclient.ErrUnavailable)

		// The outage must not count as the other stores' silence.
		for _, node := range c.controllers {
			c.startController(node)
		}
		c.startStore(c.stores[0])
		c.assertKeyCount(sellerCount*ordersPerSeller + 1)
		require.Zero(c.t, c.countEvents("is dead"))
	})
}
