package controller_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// holdHistoryLease renews a lease on all keys at the present timestamp, as an open snapshot does.
func (c *testCluster) holdHistoryLease() (release func()) {
	request := &protocol.RetainHistoryRequest{OldestTimestamp: uint64(c.pool.GetClock().Advance(0, 1))}
	renew := func() {
		for _, node := range c.stores {
			target := transport.Target{NodeID: node.identity.StoreId, Address: node.address}
			require.NoError(c.t, c.pool.Call(c.ctx, target, protocol.MethodRetainHistory, request, &protocol.RetainHistoryResponse{}))
		}
	}
	renew()
	ctx, cancel := context.WithCancel(c.ctx)
	var renewals sync.WaitGroup
	renewals.Go(func() {
		for wait.Sleep(ctx, 5*time.Second) == nil {
			renew()
		}
	})
	return func() {
		cancel()
		renewals.Wait()
	}
}

// dropAndCheckRetention drops a table, and reports whether its partitions exist a while later.
func (c *testCluster) dropAndCheckRetention(schema *rowcodec.Schema) (isRetained bool) {
	require.NoError(c.t, c.changeSchema(newDropTable(schema.Table.Id)))
	time.Sleep(15 * time.Second)
	start, end := hashvector.GetGroupSpan(schema.Table.GroupId)
	routes, err := c.client.ListRoutes(c.ctx, start, end, 1)
	require.NoError(c.t, err)
	return len(routes) > 0
}

func (c *testCluster) assertAccountsCanChange() {
	isSwapped, err := c.watcher.SetPrivileges(c.ctx, c.watcher.Get().Catalog.PrivilegesVersion, []byte("accounts"))
	require.NoError(c.t, err)
	require.True(c.t, isSwapped)
}

func TestSnapshotRetainsOnlyTablesThatItCanRead(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		earlier, temporary := c.createTable("earlier", "", 1), c.createTemporaryTable()
		defer c.holdHistoryLease()()
		time.Sleep(time.Second)
		c.fillTable(earlier) // The clocks pass the lease.
		require.False(c.t, c.dropAndCheckRetention(c.createTable("later", "", 1)))
		require.False(c.t, c.dropAndCheckRetention(temporary))
		require.True(c.t, c.dropAndCheckRetention(earlier))
	})
}

func TestHistoryRetentionRetainsNoDroppedTable(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		orders := c.createTable("orders", "", 1)
		c.fillTable(orders)
		require.NoError(c.t, c.client.SetSettings(c.ctx, &protocol.ClusterSettings{HistoryRetentionNanoseconds: int64(time.Nanosecond)}))
		time.Sleep(5 * time.Second)
		c.fillTable(c.createTable("other", "", 1))
		require.False(c.t, c.dropAndCheckRetention(orders))
	})
}

func TestUnansweredLeasePollRetainsDroppedTable(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		orders := c.createTable("orders", "", 1)
		c.network.SetInterceptor(func(frame simnet.Frame) bool { return frame.Method == protocol.MethodRetainHistory })
		require.True(c.t, c.dropAndCheckRetention(orders))
		c.network.SetInterceptor(nil)
		c.waitUntilSettled()
		require.Zero(c.t, c.getStatus().PartitionCount)
	})
}

func TestSavedRetainedDropsTakeNoJobSlots(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		orders := c.createTable("orders", "", 1)
		release := c.holdHistoryLease()
		require.True(c.t, c.dropAndCheckRetention(orders))
		require.NoError(c.t, c.findLeader().controller.SaveJobCopies(c.ctx, &protocol.JobRecord{Done: true, RetainedGroupIds: []uint32{orders.Table.GroupId}}))
		c.restartLeader()
		c.createTable("later", "", 1)
		c.assertAccountsCanChange()
		release()
		c.waitUntilSettled()
		require.EqualValues(c.t, 1, c.getStatus().PartitionCount)
	})
}

func TestDropsAndAccountChangesNeedNoJobSlot(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		orders := c.createTable("orders", "", 1)
		require.NoError(c.t, c.findLeader().controller.SaveJobCopies(c.ctx, &protocol.JobRecord{Description: "a job that does not end"}))
		require.NoError(c.t, c.changeSchema(newDropTable(orders.Table.Id)))
		c.assertAccountsCanChange()
		ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
		defer cancel()
		require.Error(c.t, c.watcher.ChangeSchema(ctx, newCreateTable("later", "", 1)))
	})
}
