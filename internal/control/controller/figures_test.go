package controller_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func TestLastZoneEventReportsTheReturnOfAllStores(t *testing.T) {
	runZoneOutage(t, func(c *testCluster, zoneStores []*testNode) {
		for _, node := range zoneStores {
			c.startStore(node)
			time.Sleep(3 * time.Second)
		}
		require.Equal(c.t, 1, c.countEvents("has 0 of 3 stores down"))
	})
}

func TestZoneKeepsItsDeadStores(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		for index := range 6 {
			node := newTestNode(fmt.Sprintf("store%d", index))
			node.zone, c.stores = fmt.Sprint(index/2), append(c.stores, node)
			c.startStore(node)
		}
		time.Sleep(2 * time.Second)
		c.createTable("orders", "", 6)
		for index, node := range c.stores[:2] {
			node.kill()
			c.waitForStore(node.identity.StoreId, "is dead and empty", func(store *protocol.StoreStatus) bool {
				return store.State == protocol.StoreState_STORE_DEAD && hasNoReplicas(store)
			})
			zone := c.getStatus().Zones[0]
			require.Equal(c.t, []any{"0", uint32(2), uint32(1 - index), index == 1}, []any{zone.Name, zone.StoreCount, zone.RunningCount, zone.IsDown})
		}
	})
}

func TestFeedLagStartsWithTheFirstTable(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		time.Sleep(5 * time.Second)
		require.NoError(c.t, c.changeSettings(func(settings *protocol.ClusterSettings) { settings.ArchiveLocation = "/archive" }))
		time.Sleep(time.Minute)
		c.createTable("orders", "", 1)
		time.Sleep(5 * time.Second)
		require.InDelta(c.t, 7, time.Duration(c.getStatus().Feed.LagNanoseconds).Seconds(), 3)
	})
}

func TestOutageEventNamesItsTableGroup(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		orders := c.createTable("orders", "", 1)
		c.waitUntilSettled()
		c.stores[0].kill()
		c.stores[1].kill()
		c.waitUntil("the outage is reported", func() bool { return c.countEvents("cannot serve") > 0 })
		events, err := c.client.ListEvents(c.ctx, &protocol.ListEventsRequest{Latest: true})
		require.NoError(c.t, err)
		index := slices.IndexFunc(events, func(event *protocol.ClusterEvent) bool { return event.Kind == "availability" })
		require.Equal(c.t, orders.Table.GroupId, events[index].GroupId)
	})
}
