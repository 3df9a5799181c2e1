package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func TestStatusCountsPartitionsOfStoresCutFromControllersAsAvailable(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.fillTable(c.createTable("orders", "", 20))
		c.waitUntilSettled()
		controllerNames := listNodeNames(c.controllers...)
		for index := range 2 {
			cutNames := listNodeNames(c.stores[index])
			c.network.Cut(cutNames, controllerNames)
			c.network.Cut(controllerNames, cutNames)
			time.Sleep(5 * time.Second)
			c.waitForStatus("the controller answers", func(status *protocol.ClusterStatus) bool {
				require.NotEqual(c.t, protocol.StoreState_STORE_UP, status.Stores[c.stores[index].identity.StoreId-1].State)
				require.Zero(c.t, status.UnavailableCount)
				return true
			})
		}
		cutNames, lastNames := listNodeNames(c.stores[:2]...), listNodeNames(c.stores[2])
		c.network.Cut(cutNames, lastNames)
		c.network.Cut(lastNames, cutNames)
		c.waitForStatus("no partition is known to serve", func(status *protocol.ClusterStatus) bool {
			return status.UnavailableCount == status.PartitionCount
		})
	})
}
