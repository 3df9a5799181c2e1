package controller_test

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

func TestCheckReportsNothingBesideTruncations(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		request := newCreateTable("orders", "", 2)
		request.GetCreateTable().Table.Indexes = []*protocol.Index{{Name: "by_amount", ColumnIds: []uint32{3}, Global: &protocol.GlobalIndex{}}}
		require.NoError(c.t, c.changeSchema(newCreateDatabase("shop")))
		require.NoError(c.t, c.changeSchema(request))
		// Slow calls make each check span several truncations, each of which drops the index's group.
		c.network.SetInterceptor(func(frame simnet.Frame) bool {
			if frame.From != "client" || frame.Method != protocol.MethodAdmin && frame.Method != protocol.MethodInspect {
				return false
			}
			frame.DeliverAfter(500 * time.Millisecond)
			return true
		})
		var isStopped atomic.Bool
		var truncations sync.WaitGroup
		defer truncations.Wait()
		defer isStopped.Store(true)
		truncations.Go(func() {
			for !isStopped.Load() && assert.NoError(c.t, c.changeSchema(newTruncateTable(c.getTable("orders").Table.Id))) {
				time.Sleep(200 * time.Millisecond)
			}
		})
		for range 3 {
			require.Empty(c.t, c.checkCluster().Problems)
		}
	})
}

func TestCheckReportsNothingBesideARemoval(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.fillTable(c.createTable("orders", "", 1))
		removed := c.addStore()
		c.waitUntil("the store is drained", func() bool { return c.changeStore(removed, protocol.StoreAction_STORE_ACTION_DRAIN) == nil })
		c.waitForStore(removed.identity.StoreId, "is empty", hasNoReplicas)
		removed.kill()
		var removal sync.WaitGroup
		defer removal.Wait()
		removal.Go(func() {
			time.Sleep(time.Second)
			assert.NoError(c.t, c.changeStore(removed, protocol.StoreAction_STORE_ACTION_REMOVE))
		})
		require.Empty(c.t, c.checkCluster().Problems)
	})
}

func TestCheckComparesALaggingFollower(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.fillTable(c.createTable("orders", "", 1))
		c.waitUntilSettled()
		baseline := c.checkCluster()
		require.Empty(c.t, baseline.Problems)
		c.network.SetInterceptor(func(frame simnet.Frame) bool {
			if frame.To != "store2" || frame.Method != protocol.MethodRaft {
				return false
			}
			frame.DeliverAfter(25 * time.Second)
			return true
		})
		time.Sleep(time.Minute) // The other stores become the leaders.
		report := c.checkCluster()
		require.Empty(c.t, report.Problems)
		require.Equal(c.t, baseline.ReplicaCount, report.ReplicaCount)
		c.network.SetInterceptor(nil)
		time.Sleep(time.Minute) // The follower catches up.
		require.Empty(c.t, c.checkCluster().Problems)
	})
}

func TestCheckReportsAStalledFollowerAfterOneWait(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.fillTable(c.createTable("orders", "", 1))
		c.waitUntilSettled()
		heal := c.network.Cut([]string{"store0", "store1"}, []string{"store2"})
		time.Sleep(time.Minute) // The other stores become the leaders.
		startTime := time.Now()
		require.Regexp(c.t, `no progress for 2m0s: store \d has applied log entry \d+ of \d+`, strings.Join(c.checkCluster().Problems, "\n"))
		require.Less(c.t, time.Since(startTime), 4*time.Minute, "in simulated time")
		heal()
		require.Empty(c.t, c.checkCluster().Problems)
	})
}

// The store keeps the file open and its blocks cached, so the replicas' checksums still agree.
func TestCheckReportsADeletedTableFile(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.fillTable(c.createTable("orders", "", 1))
		time.Sleep(time.Minute)
		require.Empty(c.t, c.checkCluster().Problems)
		disk := c.stores[0].disk
		names, err := disk.List(disk.PathJoin(dataDirectory, "tables"))
		require.NoError(c.t, err)
		for _, name := range names {
			if strings.HasSuffix(name, ".sst") {
				require.NoError(c.t, disk.Remove(disk.PathJoin(dataDirectory, "tables", name)))
			}
		}
		require.Contains(c.t, strings.Join(c.checkCluster().Problems, "\n"), "store 1: table file")
	})
}
