package controller_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

func (c *testCluster) getOverview() *protocol.Overview {
	overview, err := c.client.GetOverview(c.ctx)
	require.NoError(c.t, err)
	return overview
}

func (c *testCluster) listSamples() []*protocol.LoadSample {
	response, err := c.client.ListLoadSamples(c.ctx, &protocol.ListLoadSamplesRequest{EndTime: math.MaxInt64})
	require.NoError(c.t, err)
	return response.Samples
}

func (c *testCluster) waitForDownNodes(expectedAddresses ...string) {
	c.t.Helper()
	c.waitForStatus("the expected nodes are down", func(status *protocol.ClusterStatus) bool {
		hasAddress := func(node *protocol.NodeLiveness, address string) bool { return node.Address == address }
		return slices.EqualFunc(status.DownNodes, expectedAddresses, hasAddress)
	})
}

func TestHistorySurvivesFailoverWithoutFalseState(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		schema := c.createTable("orders", "", 6)
		for orderID := range 100 {
			require.NoError(c.t, c.insertRows(schema, orderID%7, orderID, 1))
			time.Sleep(50 * time.Millisecond)
		}
		before := c.listSamples()
		require.InDelta(c.t, 20, before[len(before)-1].WritesPerSecond, 8)
		time.Sleep(100 * time.Millisecond)
		leader := c.findLeader()
		leader.kill()
		for range 50 {
			overview := c.getOverview()
			require.Zero(c.t, overview.Sample.UnavailableCount+overview.UnderReplicatedCount)
			require.NotEqual(c.t, overview.IsCollectingReports, overview.Sample.HasLoad)
			time.Sleep(200 * time.Millisecond)
		}
		c.waitForDownNodes(leader.address)
		require.Equal(c.t, 1, c.countEvents("is down"))

		for _, node := range c.controllers {
			node.kill()
		}
		time.Sleep(5 * time.Second)
		outageTime := time.Now().UnixMilli()
		for _, node := range c.controllers {
			c.startController(node)
		}
		after := c.listSamples()
		require.True(c.t, slices.EqualFunc(before, after[:len(before)],
			func(a, b *protocol.LoadSample) bool { return proto.Equal(a, b) }))
		require.False(c.t, slices.ContainsFunc(after, func(sample *protocol.LoadSample) bool {
			return sample.StartTime < outageTime && outageTime < sample.EndTime
		}), "a sample covers the outage")
	})
}

func TestDownNodesAreRecordedOnce(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		for _, report := range []*protocol.RouterReport{
			{Address: "crashed:1", BootId: 1}, {Address: "stopped:1", BootId: 2, IsStopping: true},
		} {
			require.NoError(c.t, c.reportRouter(report))
		}
		require.Error(c.t, c.reportRouter(&protocol.RouterReport{}))
		store := c.stores[1]
		store.kill()
		c.waitForDownNodes(store.address)
		time.Sleep(500 * time.Millisecond)
		// The next leader never hears from the crashed router.
		leader := c.findLeader()
		leader.kill()
		c.waitForDownNodes(leader.address, "crashed:1", store.address)

		c.startStore(store)
		c.startController(leader)
		c.waitForDownNodes("crashed:1")
		require.NoError(c.t, c.reportRouter(&protocol.RouterReport{Address: "crashed:1", BootId: 3}))
		c.waitForDownNodes()
		time.Sleep(time.Second)
		for _, address := range []string{leader.address, "crashed:1", store.address} {
			require.Equal(c.t, 1, c.countEvents(address+" is down"), address)
			require.Equal(c.t, 1, c.countEvents(address+" is up again"), address)
		}
		require.Equal(c.t, 1, c.countEvents("stopped:1"))

		for _, node := range c.stores {
			node.kill()
		}
		time.Sleep(4 * time.Second)
		overview := c.getOverview()
		require.False(c.t, overview.Sample.HasLoad || overview.IsCollectingReports, overview)
	})
}

func TestLightlyLoadedSplitValueHasItsLabelAndShare(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		schema := c.createTable("orders", "", 3)
		seller := []rowcodec.Value{rowcodec.NewInt(88)}
		prefix := schema.NewRange(schema.Primary, seller, rowcodec.Bound{}, rowcodec.Bound{}).Prefix
		require.NoError(c.t, c.client.ChangePartitions(c.ctx, &protocol.ChangePartitionsRequest{
			GroupId: schema.Table.GroupId, Operation: &protocol.ChangePartitionsRequest_SplitHotValue{
				SplitHotValue: &protocol.SplitHotValue{Prefix: prefix, ColumnCount: 1, PieceCount: 32},
			},
		}))
		for orderID := range 1000 {
			require.NoError(c.t, c.insertRows(schema, []int{88, 100 + orderID}[orderID%2], orderID, 1))
			time.Sleep(8 * time.Millisecond)
		}
		values := c.getOverview().Sample.Values
		require.NotEmpty(c.t, values)
		require.Equal(c.t, "seller_id = 88", values[0].Label)
		require.InDelta(c.t, 0.5, values[0].Share, 0.1)
	})
}

func (c *testCluster) reportRouter(report *protocol.RouterReport) error {
	_, err := c.client.ReportRouter(c.ctx, report)
	return err
}
