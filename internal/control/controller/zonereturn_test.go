package controller_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
)

// runZoneOutage calls body after the three stores of one of three zones have been down for twice the dead timeout.
func runZoneOutage(t *testing.T, body func(c *testCluster, zoneStores []*testNode)) {
	const deadTimeout = 20 * time.Second
	runCluster(t, 0, func(c *testCluster) {
		for index := range 9 {
			node := newTestNode(fmt.Sprintf("store%d", index))
			node.zone, c.stores = fmt.Sprint(index/3), append(c.stores, node)
			c.startStore(node)
		}
		require.NoError(c.t, c.changeSettings(func(settings *protocol.ClusterSettings) { settings.StoreDeadTimeoutNanoseconds = int64(deadTimeout) }))
		time.Sleep(2 * time.Second)
		c.createTable("orders", "", 6)
		for _, node := range c.stores[:3] {
			node.kill()
		}
		time.Sleep(2 * deadTimeout)
		body(c, c.stores[:3])
	})
}

func TestZoneOutageIsNoCrashLoop(t *testing.T) {
	runZoneOutage(t, func(c *testCluster, zoneStores []*testNode) {
		for _, node := range zoneStores {
			c.startStore(node)
		}
		for range 2 {
			time.Sleep(2 * time.Second)
			zoneStores[0].kill()
			c.startStore(zoneStores[0])
		}
		time.Sleep(5 * time.Second)
		require.Zero(c.t, c.countEvents("keeps failing"))
	})
}

func TestLastStoreOfAZoneIsAwaitedAfterAControllerFailover(t *testing.T) {
	runZoneOutage(t, func(c *testCluster, zoneStores []*testNode) {
		for _, node := range zoneStores[:2] {
			c.startStore(node)
		}
		time.Sleep(3 * time.Second)
		c.findLeader().kill()
		time.Sleep(12 * time.Second)
		require.Zero(c.t, c.countEvents("is dead; replacing its replicas"))
		time.Sleep(10 * time.Second)
		require.Equal(c.t, 1, c.countEvents("is dead; replacing its replicas"))
	})
}

// The stores answer surveys 3 s before their first heartbeat, and a heartbeat of another store reaches each follower meanwhile.
func TestZoneReturnCausesNoHandover(t *testing.T) {
	runZoneOutage(t, func(c *testCluster, zoneStores []*testNode) {
		leader := c.findLeader()
		c.network.SetInterceptor(matchRequests(zoneStores, c.controllers))
		for _, node := range zoneStores {
			c.startStore(node)
		}
		pool := transport.NewPool(c.network.NewHost("other"))
		defer pool.Close()
		for range 12 {
			for _, follower := range c.listControllersExcept(leader) {
				ctx, cancel := context.WithTimeout(c.ctx, time.Second)
				target, reply := transport.Target{Address: follower.address}, &protocol.ControllerReply{}
				require.NoError(c.t, pool.Call(ctx, target, protocol.MethodStoreHeartbeat, &protocol.StoreHeartbeatRequest{}, reply))
				cancel()
			}
			time.Sleep(250 * time.Millisecond)
		}
		c.network.SetInterceptor(nil)
		c.waitForStatus("all stores are up", func(status *protocol.ClusterStatus) bool {
			return !slices.ContainsFunc(status.Stores, func(store *protocol.StoreStatus) bool { return store.State != protocol.StoreState_STORE_UP })
		})
		require.Equal(c.t, leader.name, c.findLeader().name)
	})
}

func TestControllerThatAStoreCannotCallHandsOver(t *testing.T) {
	runCluster(t, 4, func(c *testCluster) {
		first := c.findLeader()
		c.network.SetInterceptor(matchRequests(c.stores[:1], []*testNode{first}))
		time.Sleep(10 * time.Second)
		require.NotEqual(c.t, first.name, c.findLeader().name)
	})
}
