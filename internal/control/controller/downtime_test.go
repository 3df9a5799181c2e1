package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// Each outage is shorter than the dead timeout, and each meets another leading controller.
func TestCrashLoopOutlastsControllerFailovers(t *testing.T) {
	runCluster(t, 4, func(c *testCluster) {
		require.NoError(c.t, c.changeSettings(func(settings *protocol.ClusterSettings) {
			settings.StoreDeadTimeoutNanoseconds = int64(20 * time.Second)
		}))
		c.fillTable(c.createTable("orders", "", 8))
		looping := c.stores[3]
		for range 3 {
			looping.kill()
			time.Sleep(8 * time.Second)
			c.startStore(looping)
			time.Sleep(2 * time.Second)
			leader := c.findLeader()
			leader.kill()
			c.startController(leader)
			time.Sleep(3 * time.Second)
		}
		c.waitForStore(looping.identity.StoreId, "is empty", hasNoReplicas)
		require.Equal(c.t, "keeps failing", c.getStatus().Stores[3].Fault)
		time.Sleep(200 * time.Second)
		c.waitForStore(looping.identity.StoreId, "has replicas again", func(store *protocol.StoreStatus) bool { return store.ReplicaCount > 0 })
		c.assertKeyCount(sellerCount * ordersPerSeller)
	})
}

func TestCrashLoopingStoreWithoutASpareKeepsItsReplicas(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.fillTable(c.createTable("orders", "", 4))
		for range 4 {
			c.stores[2].kill()
			c.startStore(c.stores[2])
			time.Sleep(2 * time.Second)
		}
		c.assertKeyCount(sellerCount * ordersPerSeller)
		require.Equal(c.t, 1, c.countEvents("keeps failing"))
		require.EqualValues(c.t, 4, c.getStatus().Stores[2].ReplicaCount)
	})
}
