package controller_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func TestNewTablePrefersADownStoreToADeadOneAsLearner(t *testing.T) {
	runCluster(t, 4, func(c *testCluster) {
		c.stores[3].kill()
		c.waitForStatus("store 4 is dead", func(s *protocol.ClusterStatus) bool { return s.Stores[3].State == protocol.StoreState_STORE_DEAD })
		c.stores[2].kill()
		c.waitForStatus("store 3 is down", func(s *protocol.ClusterStatus) bool { return s.Stores[2].State == protocol.StoreState_STORE_DOWN })
		partitions := c.listPartitions(c.createTable("orders", "", 4))
		require.Len(c.t, partitions, 4)
		for _, status := range partitions {
			require.NotNil(c.t, status.Route.Partition.FindReplicaOnStore(3))
		}
	})
}
