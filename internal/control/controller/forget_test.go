package controller_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
)

func (c *testCluster) changeSettings(change func(*protocol.ClusterSettings)) error {
	settings := c.getStatus().Settings
	change(settings)
	return c.client.SetSettings(c.ctx, settings)
}

func (c *testCluster) waitForStoreState(node *testNode, state protocol.StoreState) {
	c.waitForStatus("the store is "+state.String(), func(status *protocol.ClusterStatus) bool {
		return slices.ContainsFunc(status.Stores, func(store *protocol.StoreStatus) bool {
			return store.Address == node.address && store.State == state
		})
	})
}

func TestForgetThatLeavesNoMajorityIsRefused(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.fillTable(c.createTable("orders", "", 3))
		c.stores[1].kill()
		c.stores[2].kill()
		c.waitForStoreState(c.stores[1], protocol.StoreState_STORE_DOWN)
		c.waitForStoreState(c.stores[2], protocol.StoreState_STORE_DOWN)
		for index := 1; index <= 2; index++ {
			require.ErrorContains(c.t, c.changeStore(c.stores[index], protocol.StoreAction_STORE_ACTION_FORGET), "3 partitions would have no majority")
			require.EqualValues(c.t, 3, c.getStatus().Stores[index].RequiredReplicaCount)
		}

		c.startStore(c.stores[1])
		c.waitForStoreState(c.stores[1], protocol.StoreState_STORE_UP)
		require.Zero(c.t, c.getStatus().Stores[2].RequiredReplicaCount)
		require.NoError(c.t, c.changeStore(c.stores[2], protocol.StoreAction_STORE_ACTION_FORGET))
		c.addStore()
		c.assertKeyCount(sellerCount * ordersPerSeller)
	})
}

func TestForcedForgetGivesUpAMajority(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.createTable("orders", "", 1)
		c.stores[1].kill()
		c.stores[2].kill()
		c.waitForStoreState(c.stores[2], protocol.StoreState_STORE_DOWN)
		require.ErrorContains(c.t, c.changeStore(c.stores[0], protocol.StoreAction_STORE_ACTION_FORCE_FORGET), "stop it first")
		require.NoError(c.t, c.changeStore(c.stores[2], protocol.StoreAction_STORE_ACTION_FORCE_FORGET))
		c.waitForStoreState(c.stores[2], protocol.StoreState_STORE_LOST)
	})
}

// The first controller is told to forget the second, whose removal never follows.
func TestForgottenControllerThatReturnsCountsAgain(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		first, second, third := c.controllers[0], c.controllers[1], c.controllers[2]
		forget := func(recipient, forgotten *testNode) {
			request := &protocol.ProbeControllerRequest{ForgetAddresses: []string{forgotten.address}}
			_, err := c.client.ProbeController(c.ctx, recipient.address, request)
			require.NoError(c.t, err)
		}
		second.kill()
		forget(first, second)
		c.startController(second)
		c.waitForVoters(c.controllers...)
		require.NoError(c.t, c.client.RemoveController(c.ctx, third.address))
		third.kill()
		time.Sleep(time.Second)
		require.NoError(c.t, c.changeSchema(newCreateDatabase("shop")))

		first.kill()
		forget(second, first)
		require.True(c.t, sqlerror.HasCode(c.changeSchema(newCreateDatabase("shop")), sqlerror.DatabaseExists))
	})
}

func TestLowerReplicationFactorKeepsNoCrashedMajority(t *testing.T) {
	runCluster(t, 5, func(c *testCluster) {
		require.NoError(c.t, c.changeSettings(func(settings *protocol.ClusterSettings) { settings.ReplicationFactor = 5 }))
		c.fillTable(c.createTable("orders", "", 40))
		c.waitUntilSettled()
		c.stores[0].kill()
		c.stores[1].kill()
		require.NoError(c.t, c.changeSettings(func(settings *protocol.ClusterSettings) { settings.ReplicationFactor = 3 }))
		time.Sleep(10 * time.Second)
		require.Zero(c.t, c.getStatus().UnavailableCount)
	})
}

func TestDeadAndLostStoresAreNoSpares(t *testing.T) {
	runCluster(t, 5, func(c *testCluster) {
		c.stores[3].kill()
		c.stores[4].kill()
		c.waitForStoreState(c.stores[3], protocol.StoreState_STORE_DEAD)
		require.NoError(c.t, c.changeStore(c.stores[4], protocol.StoreAction_STORE_ACTION_FORGET))
		require.ErrorContains(c.t, c.changeStore(c.stores[0], protocol.StoreAction_STORE_ACTION_DRAIN), "add a store first")
		err := c.changeSettings(func(settings *protocol.ClusterSettings) { settings.ReplicationFactor = 5 })
		require.ErrorContains(c.t, err, "exceeds the store count 3")
	})
}

func TestReplacedDisksDoNotBlockSchemaChanges(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.waitForStatus("the cluster version has risen", func(status *protocol.ClusterStatus) bool { return status.ClusterVersion > 1 })
		require.NoError(c.t, c.changeSchema(newCreateDatabase("first")))
		c.controllers[2].kill()
		for _, node := range c.stores[:2] {
			node.kill()
			node.disk = simdisk.New()
			c.startStore(node)
		}
		c.waitForStatus("the new disks have joined", func(status *protocol.ClusterStatus) bool { return len(status.Stores) == 5 })
		require.NoError(c.t, c.changeSchema(newCreateDatabase("second")))
	})
}

// The leader that removes itself hands over first, and the client does not ask its successor.
func TestInterruptedControllerRemovalIsFinished(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		leader := c.findLeader()
		request := &protocol.RemoveControllerRequest{Address: leader.address}
		_ = c.pool.Call(c.ctx, transport.Target{Address: leader.address}, protocol.MethodRemoveController, request, &protocol.JobResponse{})
		c.waitForStatus("two controllers remain", func(status *protocol.ClusterStatus) bool { return len(status.Controllers) == 2 })
	})
}

// The removal is saved, but the controller crashes while it is still a voter, whom the quorum needs.
func TestControllerThatCrashesDuringItsRemovalVotesUntilItEnds(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		require.NoError(c.t, c.client.RemoveController(c.ctx, c.controllers[2].address))
		c.controllers[2].kill()
		c.waitForVoters(c.controllers[:2]...)
		removed := c.findLeader()
		require.NoError(c.t, removed.controller.SaveOwnRemoval(c.ctx))
		removed.kill()
		c.startController(removed)
		select {
		case err := <-removed.controller.Failed():
			require.ErrorContains(c.t, err, "was removed from the cluster")
		case <-c.ctx.Done():
			c.t.Fatal("the removed controller has not exited")
		}
		removed.kill()
		require.Len(c.t, c.getStatus().Controllers, 1)
		require.NoError(c.t, c.changeSchema(newCreateDatabase("shop")))
	})
}

func TestHeartbeatResponseListsForgottenAndRemovedStores(t *testing.T) {
	runCluster(t, 4, func(c *testCluster) {
		recipient, forgotten, removed := c.stores[0], c.stores[1], c.stores[2]
		for _, node := range c.stores[:3] {
			node.kill()
		}
		c.waitForStoreState(removed, protocol.StoreState_STORE_DOWN)
		require.NoError(c.t, c.changeStore(forgotten, protocol.StoreAction_STORE_ACTION_FORGET))
		require.NoError(c.t, c.changeStore(removed, protocol.StoreAction_STORE_ACTION_REMOVE))
		response, err := c.client.SendHeartbeat(c.ctx, &protocol.StoreHeartbeatRequest{Identity: recipient.identity})
		require.NoError(c.t, err)
		require.ElementsMatch(c.t, []uint64{forgotten.identity.StoreId, removed.identity.StoreId}, response.ForgottenStoreIds)
	})
}

func TestForgetEndsTheCreationOfATableBesideADownStore(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.createTable("sellers", "", 1)
		c.stores[1].kill()
		time.Sleep(14 * time.Second)
		c.stores[2].kill() // It still counts as up, so it becomes a voter.
		go func() {
			time.Sleep(5 * time.Second)
			for _, node := range []*testNode{c.stores[2], c.stores[1]} {
				assert.NoError(c.t, c.changeStore(node, protocol.StoreAction_STORE_ACTION_FORGET))
			}
		}()
		orders := c.createTable("orders", "", 2)
		time.Sleep(time.Second)
		c.addStore()
		c.addStore()
		c.fillTable(orders)
		require.Equal(c.t, sellerCount*ordersPerSeller, c.countRows(orders, orders.Primary))
	})
}

// The requests were built for an earlier controller at the address of a present one.
func TestDelayedForgetSparesTheSuccessor(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		const earlierID = 7
		first, second, third := c.controllers[0], c.controllers[1], c.controllers[2]
		require.NoError(c.t, c.client.RemoveController(c.ctx, third.address, earlierID))
		require.Len(c.t, c.getStatus().Controllers, 3)

		require.NoError(c.t, c.client.RemoveController(c.ctx, third.address))
		third.kill()
		time.Sleep(time.Second)
		first.kill()
		_, err := c.client.ProbeController(c.ctx, second.address, &protocol.ProbeControllerRequest{ForgetAddresses: []string{first.address}, ForgetIds: []uint64{earlierID}})
		require.NoError(c.t, err)
		c.assertUnavailable()
	})
}
