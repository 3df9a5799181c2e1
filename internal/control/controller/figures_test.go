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

func TestLoadIsShownThroughASplit(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		schema := c.createTable("orders", "", 1)
		insertFor := func(firstID, count int) {
			for orderID := firstID; orderID < firstID+count; orderID++ {
				require.NoError(c.t, c.insertRows(schema, orderID, orderID, 1))
				time.Sleep(50 * time.Millisecond)
			}
		}
		insertFor(0, 120)
		startTime := time.Now().UnixMilli()
		require.NoError(c.t, c.client.ChangePartitions(c.ctx, &protocol.ChangePartitionsRequest{
			GroupId:   schema.Table.GroupId,
			Operation: &protocol.ChangePartitionsRequest_SplitPartitionId{SplitPartitionId: c.getOverview().Sample.Groups[0].BusiestPartitions[0].PartitionId},
		}))
		insertFor(120, 120)
		for _, sample := range c.listSamples() {
			if sample.EndTime > startTime {
				require.InDelta(c.t, 20, sample.WritesPerSecond, 8, "%d ms after the split", sample.EndTime-startTime)
			}
		}
	})
}

func TestOverviewCountsTheStatementsOfRunningRouters(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		require.NoError(c.t, c.reportRouter(&protocol.RouterReport{Address: "router:1", BootId: 1, RunningStatementCount: 2}))
		time.Sleep(2 * time.Second)
		require.EqualValues(c.t, 2, c.getOverview().RunningStatementCount)
		c.waitForDownNodes("router:1")
		require.Zero(c.t, c.getOverview().RunningStatementCount)
	})
}

func TestOutagesOfTheFeedAndTheControllersLeaveEvents(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.createTable("orders", "", 1)
		require.NoError(c.t, c.changeSettings(func(settings *protocol.ClusterSettings) { settings.ArchiveLocation = "/archive" }))
		time.Sleep(40 * time.Second)
		require.Zero(c.t, c.countEvents("has become the leader"))
		for _, node := range c.controllers[1:] {
			node.kill()
		}
		time.Sleep(40 * time.Second)
		for _, node := range c.controllers[1:] {
			c.startController(node)
		}
		time.Sleep(40 * time.Second)
		require.Equal(c.t, 1, c.countEvents("has become the leader"))
		require.Equal(c.t, 1, c.countEvents("the change feed is over 10 s behind"))
		require.Zero(c.t, c.countEvents("no longer behind"))
		require.NoError(c.t, c.changeSettings(func(settings *protocol.ClusterSettings) { settings.ArchiveLocation = "" }))
		c.waitUntil("the delay has ended", func() bool { return c.countEvents("no longer behind") == 1 })
	})
}
