package controller_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

func listNodeNames(nodes ...*testNode) (names []string) {
	for _, node := range nodes {
		names = append(names, node.name)
	}
	return names
}

// matchRequests selects the requests from sources to targets, but not the replies to opposite requests.
func matchRequests(sources, targets []*testNode) simnet.Interceptor {
	sourceNames, targetNames := listNodeNames(sources...), listNodeNames(targets...)
	return func(frame simnet.Frame) bool {
		return frame.Kind == transport.KindRequest && slices.Contains(sourceNames, frame.From) && slices.Contains(targetNames, frame.To)
	}
}

// assertStableLeader asserts that no election takes place for a minute.
func (c *testCluster) assertStableLeader() {
	c.t.Helper()
	getTerm := func() uint64 {
		probe, err := c.client.ProbeController(c.ctx, c.findLeader().address, &protocol.ProbeControllerRequest{})
		require.NoError(c.t, err)
		return probe.Route.LeaderTerm
	}
	term := getTerm()
	time.Sleep(time.Minute)
	require.Equal(c.t, term, getTerm())
}

func TestControllerThatCannotCallStoresHandsOver(t *testing.T) {
	runCluster(t, 4, func(c *testCluster) {
		c.fillTable(c.createTable("orders", "", 4))
		leaderIndex := slices.Index(c.controllers, c.findLeader())
		blocked := []*testNode{c.controllers[leaderIndex], c.controllers[(leaderIndex+1)%3]}
		c.network.SetInterceptor(matchRequests(blocked, c.stores))
		c.stores[3].kill()
		c.waitForStore(c.stores[3].identity.StoreId, "is empty", hasNoReplicas)
		require.Equal(c.t, c.controllers[(leaderIndex+2)%3].name, c.findLeader().name)
		c.assertStableLeader()
		c.startStore(c.stores[3])
		c.assertKeyCount(sellerCount * ordersPerSeller)
	})
}

func TestControllerKeepsLeadingWithoutABetterCaller(t *testing.T) {
	for name, injectFault := range map[string]func(*testCluster){
		"no controller can call": func(c *testCluster) { c.network.SetInterceptor(matchRequests(c.controllers, c.stores)) },
		"one store is blocked": func(c *testCluster) {
			c.network.SetInterceptor(matchRequests([]*testNode{c.findLeader()}, c.stores[:1]))
		},
		"all stores are dead": func(c *testCluster) {
			for _, node := range c.stores {
				node.kill()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(c *testCluster) {
				injectFault(c)
				c.assertStableLeader()
			})
		})
	}
}

// The stores can call only the first leader, and only the other controllers can call the stores.
func TestControllerLeadershipSettlesBetweenOppositeCuts(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		first := c.findLeader()
		others := slices.DeleteFunc(slices.Clone(c.controllers), func(node *testNode) bool { return node == first })
		isOutbound, isInbound := matchRequests([]*testNode{first}, c.stores), matchRequests(c.stores, others)
		c.network.SetInterceptor(func(frame simnet.Frame) bool { return isOutbound(frame) || isInbound(frame) })
		time.Sleep(2 * time.Minute)
		c.assertStableLeader()
	})
}

func TestDrainEndsBesideAStoreThatIsCutFromTheControllers(t *testing.T) {
	runCluster(t, 5, func(c *testCluster) {
		c.fillTable(c.createTable("orders", "", 20))
		c.waitUntilSettled()
		cutNames, controllerNames := listNodeNames(c.stores[0]), listNodeNames(c.controllers...)
		healOutbound, healInbound := c.network.Cut(cutNames, controllerNames), c.network.Cut(controllerNames, cutNames)
		require.NoError(c.t, c.changeStore(c.stores[1], protocol.StoreAction_STORE_ACTION_DRAIN))
		for _, node := range c.stores[:2] {
			c.waitForStore(node.identity.StoreId, "is empty", hasNoReplicas)
		}
		c.waitForStatus("all have a leader", func(status *protocol.ClusterStatus) bool { return status.UnavailableCount == 0 })
		healOutbound()
		healInbound()
		c.assertKeyCount(sellerCount * ordersPerSeller)
	})
}

// The routers cannot call the first leader, and its successor cannot call the stores.
func TestControllerLeadershipReachesTheMemberWithoutAFault(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		router, first := newTestNode("reporter"), c.findLeader()
		defer c.startRouterReports(router)()
		isInbound := matchRequests([]*testNode{router}, []*testNode{first})
		c.network.SetInterceptor(isInbound)
		c.waitUntil("the first leader has handed over", func() bool { return c.findLeader() != first })
		second := c.findLeader()
		isOutbound := matchRequests([]*testNode{second}, c.stores)
		c.network.SetInterceptor(func(frame simnet.Frame) bool { return isOutbound(frame) || isInbound(frame) })
		time.Sleep(time.Minute)
		require.Equal(c.t, c.listControllersExcept(first, second)[0].name, c.findLeader().name)
		c.assertStableLeader()
	})
}

// A service runs for up to 20 ms after its term has ended, so the status is read every millisecond.
func TestDeposedControllerAnswersNoStatus(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		for range 3 {
			first := c.findLeader()
			firstNames, otherNames := listNodeNames(first), listNodeNames(c.listControllersExcept(first)...)
			healOutbound, healInbound := c.network.Cut(firstNames, otherNames), c.network.Cut(otherNames, firstNames)
			for c.findLeader() == first {
				time.Sleep(time.Millisecond)
			}
			healOutbound()
			healInbound()
			time.Sleep(5 * time.Second)
		}
	})
}

func TestCreateTableEndsIfTheLeaderCannotCallAMinorityOfStores(t *testing.T) {
	runCluster(t, 5, func(c *testCluster) {
		c.waitForStatus("the cluster version has risen", func(status *protocol.ClusterStatus) bool { return status.ClusterVersion > 2 })
		c.network.SetInterceptor(matchRequests([]*testNode{c.findLeader()}, c.stores[:2]))
		c.fillTable(c.createTable("orders", "", 20))
		c.assertKeyCount(sellerCount * ordersPerSeller)
	})
}

func TestCatalogCopyReachesAStoreThatTheLeaderCannotCall(t *testing.T) {
	runCluster(t, 5, func(c *testCluster) {
		c.waitForStatus("the cluster version has risen", func(status *protocol.ClusterStatus) bool { return status.ClusterVersion > 2 })
		c.createTable("orders", "", 20)
		c.waitUntilSettled()
		blocked := c.stores[0]
		c.network.SetInterceptor(matchRequests([]*testNode{c.findLeader()}, []*testNode{blocked}))
		time.Sleep(time.Minute)
		getCopyVersion := func() uint64 {
			node := &protocol.NodeAddress{StoreId: blocked.identity.StoreId, Address: blocked.address}
			request := &protocol.SurveyRequest{ClusterId: blocked.identity.ClusterId, KnownVersion: &protocol.CatalogCopyVersion{}}
			return c.client.SurveyNode(c.ctx, node, request).GetCopy().GetVersion().GetCatalogVersion()
		}
		previousVersion := getCopyVersion()
		require.NotZero(c.t, previousVersion)
		require.NoError(c.t, c.changeSchema(newCreateDatabase("second")))
		c.waitUntil("the store has the new catalog", func() bool { return getCopyVersion() > previousVersion })
	})
}

// startRouterReports makes router the only source of routers' requests.
func (c *testCluster) startRouterReports(router *testNode) (stop func()) {
	pool := transport.NewPool(c.network.NewHost(router.name))
	var reports sync.WaitGroup
	ctx, cancel := context.WithCancel(c.ctx)
	c.watcher.Close()
	reports.Go(func() {
		for client := controlclient.New(pool, c.addresses); wait.Sleep(ctx, time.Second) == nil; {
			_, _ = client.ReportRouter(ctx, &protocol.RouterReport{})
		}
	})
	return func() {
		cancel()
		reports.Wait()
		pool.Close()
	}
}

func TestControllerThatIsCutFromMostStoresHandsOver(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		first := []*testNode{c.findLeader()}
		isOutbound, isInbound := matchRequests(first, c.stores[:2]), matchRequests(c.stores[:2], first)
		c.network.SetInterceptor(func(frame simnet.Frame) bool { return isOutbound(frame) || isInbound(frame) })
		time.Sleep(10 * time.Second)
		require.NotEqual(c.t, first[0].name, c.findLeader().name)
		c.assertStableLeader()
	})
}

// The stores can call only the first leader, and the routers only the other controllers.
func TestHandoversDoNotDelayRepair(t *testing.T) {
	runCluster(t, 4, func(c *testCluster) {
		const timeout = 30 * time.Second
		require.NoError(c.t, c.changeSettings(func(settings *protocol.ClusterSettings) { settings.StoreDeadTimeoutNanoseconds = int64(timeout) }))
		c.fillTable(c.createTable("orders", "", 4))
		c.waitUntilSettled()
		router, first := newTestNode("reporter"), c.findLeader()
		defer c.startRouterReports(router)()
		isFromRouter, isFromStore := matchRequests([]*testNode{router}, []*testNode{first}), matchRequests(c.stores, c.listControllersExcept(first))
		c.network.SetInterceptor(func(frame simnet.Frame) bool { return isFromRouter(frame) || isFromStore(frame) })
		c.stores[3].kill()
		start := time.Now()
		c.waitForStore(c.stores[3].identity.StoreId, "is empty", hasNoReplicas)
		require.LessOrEqual(c.t, time.Since(start), timeout+5*time.Second)
	})
}
