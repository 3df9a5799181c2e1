package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/hlc"
)

func TestUpgradedTableIsStampedAfterItsPartitionsAnswer(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		tableID := c.createNullableOrders().Table.Id
		getStamp := func() hlc.Timestamp { return hlc.Timestamp(c.watcher.Get().Catalog.VersionTimestamps[tableID]) }
		c.stores[0].kill()
		c.stores[1].kill()
		require.NoError(c.t, c.findLeader().controller.SaveClusterVersion(c.ctx, clusterversion.V3))
		c.restartLeader()
		c.waitUntil("the upgrade", func() bool { return c.watcher.Get().Catalog.ClusterVersion == uint32(clusterversion.V4) })
		time.Sleep(time.Minute)
		require.Zero(c.t, getStamp(), "a store that has not learned of the version may still commit without timestamps")
		restartTime := hlc.FromTime(time.Now())
		c.startStore(c.stores[0])
		c.startStore(c.stores[1])
		c.waitUntil("the stamp", func() bool { return getStamp() != 0 })
		require.Greater(c.t, getStamp(), restartTime)
		require.Less(c.t, getStamp(), hlc.FromTime(time.Now().Add(time.Second)))
	})
}
