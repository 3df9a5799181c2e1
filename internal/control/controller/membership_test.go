package controller_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
)

func (c *testCluster) waitForVoters(nodes ...*testNode) {
	c.t.Helper()
	c.waitForStatus("the controllers are voters", func(status *protocol.ClusterStatus) bool {
		return len(status.Controllers) == len(nodes) && !slices.ContainsFunc(nodes, func(node *testNode) bool { return !node.controller.IsReady() })
	})
}

// forgetController does what "hotsplit controller forget" does while a successor runs.
func (c *testCluster) forgetController(node *testNode) {
	probe, err := c.client.ProbeController(c.ctx, node.address, &protocol.ProbeControllerRequest{})
	require.NoError(c.t, err)
	for _, address := range c.addresses {
		_, err := c.client.ProbeController(c.ctx, address, &protocol.ProbeControllerRequest{ForgetAddresses: []string{node.address}, SuccessorId: probe.Identity.GetStoreId()})
		require.NoError(c.t, err)
	}
}

func TestNothingIsServedUntilAllInitialControllersRun(t *testing.T) {
	runEmptyCluster(t, func(c *testCluster) {
		c.startController(c.controllers[0])
		c.startController(c.controllers[1])
		c.assertUnavailable()
		c.startController(c.controllers[2])
		c.waitForVoters(c.controllers...)
	})
}

func TestEmptyControllerRejoins(t *testing.T) {
	for index := range 2 {
		t.Run(fmt.Sprintf("controller%d", index), func(t *testing.T) {
			runCluster(t, 0, func(c *testCluster) {
				require.NoError(c.t, c.changeSchema(newCreateDatabase("shop")))
				clusterID := c.getStatus().ClusterId
				for _, node := range c.controllers {
					node.kill()
				}
				// Alone, even the first address must not start a second cluster.
				c.controllers[index].disk = simdisk.New()
				c.startController(c.controllers[index])
				c.assertUnavailable()

				for _, node := range c.controllers {
					if node.close == nil {
						c.startController(node)
					}
				}
				// The restarted members wait for the earlier disk, until the operator gives it up.
				c.assertUnavailable()
				c.forgetController(c.controllers[index])
				c.waitForVoters(c.controllers...)
				c.controllers[2].kill()
				require.Equal(c.t, clusterID, c.getStatus().ClusterId)
				require.True(c.t, sqlerror.HasCode(c.changeSchema(newCreateDatabase("shop")), sqlerror.DatabaseExists))
			})
		})
	}
}

func TestRolledBackControllerCannotUndoACommit(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		rolledBack, witness, lagging := c.controllers[0], c.controllers[1], c.controllers[2]
		oldDisk := rolledBack.disk.CloneAfterPowerLoss(0)
		lagging.kill()
		require.NoError(c.t, c.changeSchema(newCreateDatabase("shop")))
		witness.kill()
		rolledBack.kill()

		// These two are a majority, but neither has the database.
		rolledBack.disk = oldDisk
		c.startController(rolledBack)
		c.startController(lagging)
		c.assertUnavailable()
		// Nor does it help that the witness starts on the wrong, empty directory.
		ownDisk := witness.disk
		witness.disk = simdisk.New()
		c.startController(witness)
		c.assertUnavailable()
		witness.kill()
		witness.disk = ownDisk
		c.startController(witness)
		require.True(c.t, sqlerror.HasCode(c.changeSchema(newCreateDatabase("shop")), sqlerror.DatabaseExists))
	})
}

func TestEveryControllerIsReplacedOnline(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.createTable("orders", "", 0)
		for range 3 {
			c.startController(c.defineController())
		}
		c.waitForVoters(c.controllers...)
		for _, node := range c.controllers[:3] {
			require.NoError(c.t, c.client.RemoveController(c.ctx, node.address))
			time.Sleep(6 * time.Second) // Stores and routers learn the new addresses.
			node.kill()
		}
		c.waitForVoters(c.controllers[3:]...)
		c.fillTable(c.createTable("items", "", 0))
		c.assertKeyCount(sellerCount * ordersPerSeller)

		removed := c.controllers[0]
		c.addresses = []string{c.controllers[3].address}
		c.startController(removed)
		require.ErrorContains(c.t, <-removed.controller.Failed(), "was removed from the cluster")
	})
}

func TestControllerRemovalKeepsAQuorum(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		c.controllers[2].kill()
		require.ErrorContains(c.t, c.client.RemoveController(c.ctx, c.controllers[1].address), "no majority")
		require.NoError(c.t, c.client.RemoveController(c.ctx, c.controllers[2].address))
		c.waitForVoters(c.controllers[:2]...)
	})
}

func (c *testCluster) waitForLearner(node *testNode) {
	c.t.Helper()
	c.waitForStatus(node.name+" is a learner", func(status *protocol.ClusterStatus) bool {
		return slices.ContainsFunc(status.Controllers, func(member *protocol.ControllerStatus) bool { return member.Address == node.address && !member.Voter })
	})
	time.Sleep(time.Second) // The joint configuration ends.
}

func TestDeadControllerIsDemotedAndPromotedOnReturn(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		dead := c.controllers[2]
		dead.kill()
		c.waitForLearner(dead)
		// A restart no longer waits for the dead controller.
		c.controllers[0].kill()
		c.startController(c.controllers[0])
		require.NoError(c.t, c.changeSchema(newCreateDatabase("shop")))
		c.startController(dead)
		c.waitForVoters(c.controllers...)

		// A controller that was only cut off does not ask to join.
		others := []string{"controller0", "controller1"}
		healInbound, healOutbound := c.network.Cut(others, []string{dead.name}), c.network.Cut([]string{dead.name}, others)
		c.waitForLearner(dead)
		healInbound()
		healOutbound()
		c.waitUntil("the return is recorded", func() bool { return c.countEvents("votes again") > 0 })
		c.controllers[0].kill()
		require.True(c.t, sqlerror.HasCode(c.changeSchema(newCreateDatabase("shop")), sqlerror.DatabaseExists))
	})
}

// The descriptor on the disk of a demoted controller still lists it as a voter.
func TestDemotedControllerIsReadyOnlyAfterItsPromotion(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		dead := c.controllers[2]
		dead.kill()
		c.waitForLearner(dead)
		c.startController(dead)
		require.Eventually(c.t, dead.controller.IsReady, 10*time.Second, 50*time.Microsecond)
		for _, member := range c.getStatus().Controllers {
			require.True(c.t, member.Voter, member.Address)
		}
	})
}

func TestSpareControllerReplacesADeadOne(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		c.startController(c.defineController())
		c.waitForVoters(c.controllers...)
		for _, node := range c.controllers[:2] {
			node.kill()
			c.waitForLearner(node)
		}
		require.NoError(c.t, c.changeSchema(newCreateDatabase("shop")))
		require.NoError(c.t, c.client.RemoveController(c.ctx, c.controllers[0].address))
		require.Len(c.t, c.getStatus().Controllers, 3)
	})
}

func TestForgottenControllerUnblocksARestart(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		c.controllers[2].kill()
		c.controllers[0].kill()
		c.startController(c.controllers[0])
		c.assertUnavailable()
		for _, node := range c.controllers[:2] {
			_, err := c.client.ProbeController(c.ctx, node.address, &protocol.ProbeControllerRequest{ForgetAddresses: c.addresses[2:]})
			require.NoError(c.t, err)
		}
		require.NoError(c.t, c.changeSchema(newCreateDatabase("shop")))
	})
}

func TestDeposedLeaderServesNoStaleCatalog(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		leader := c.findLeader()
		var otherNames, otherAddresses []string
		for _, node := range c.controllers {
			if node != leader {
				otherNames, otherAddresses = append(otherNames, node.name), append(otherAddresses, node.address)
			}
		}
		defer c.network.Cut([]string{leader.name}, otherNames)()
		defer c.network.Cut(otherNames, []string{leader.name})()
		// It has not noticed the cut yet, and cannot know that it is still current.
		reply := &protocol.ControllerReply{}
		request := &protocol.GetCatalogRequest{BinaryVersion: uint32(clusterversion.Latest)}
		require.NoError(c.t, c.pool.Call(c.ctx, transport.Target{Address: leader.address}, protocol.MethodGetCatalog, request, reply))
		require.NotEmpty(c.t, reply.RetryReason)

		require.NoError(c.t, controlclient.New(c.pool, otherAddresses).ChangeSchema(c.ctx, newCreateDatabase("shop")))
		definition, err := controlclient.New(c.pool, []string{leader.address}).GetCatalog(c.ctx)
		require.NoError(c.t, err)
		require.Len(c.t, definition.Databases, 1)
	})
}

func TestIsolatedControllersDeclareNoStoreDead(t *testing.T) {
	runCluster(t, 4, func(c *testCluster) {
		c.createTable("orders", "", 4)
		heal := c.network.Cut([]string{"store0", "store1", "store2", "store3"}, []string{"controller0", "controller1", "controller2"})
		time.Sleep(4 * deadTimeout)
		heal()
		time.Sleep(2 * deadTimeout)
		require.Zero(c.t, c.countEvents("is dead"))
	})
}

func TestStoreOfAnotherClusterIsRefused(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		identity := c.stores[0].identity.CloneVT()
		identity.ClusterId++
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		_, err := controlclient.New(c.pool, []string{c.findLeader().address}).SendHeartbeat(ctx, &protocol.StoreHeartbeatRequest{Identity: identity})
		require.ErrorContains(c.t, err, "belongs to cluster")
	})
}

func (c *testCluster) changeStore(node *testNode, action protocol.StoreAction) error {
	return c.client.ChangeStore(c.ctx, fmt.Sprint(node.identity.StoreId), action)
}

func (c *testCluster) waitForStore(storeID uint64, description string, isReached func(*protocol.StoreStatus) bool) {
	c.t.Helper()
	c.waitForStatus(fmt.Sprintf("store %d %s", storeID, description), func(status *protocol.ClusterStatus) bool {
		return slices.ContainsFunc(status.Stores, func(store *protocol.StoreStatus) bool { return store.StoreId == storeID && isReached(store) })
	})
}

func hasNoReplicas(store *protocol.StoreStatus) bool { return store.ReplicaCount == 0 }

func TestStoreIsDrainedAndRemoved(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.fillTable(c.createTable("orders", "", 6))
		drained := c.stores[0]
		require.ErrorContains(c.t, c.changeStore(drained, protocol.StoreAction_STORE_ACTION_DRAIN), "add a store first")
		c.addStore()
		require.ErrorContains(c.t, c.changeStore(drained, protocol.StoreAction_STORE_ACTION_REMOVE), "still has")
		require.ErrorContains(c.t, c.changeStore(drained, protocol.StoreAction_STORE_ACTION_FORGET), "stop it first")
		require.NoError(c.t, c.changeStore(drained, protocol.StoreAction_STORE_ACTION_DRAIN))
		c.waitForStore(drained.identity.StoreId, "is empty", hasNoReplicas)
		c.assertKeyCount(sellerCount * ordersPerSeller)

		require.NoError(c.t, c.changeStore(drained, protocol.StoreAction_STORE_ACTION_REMOVE))
		_, err := c.client.SendHeartbeat(c.ctx, &protocol.StoreHeartbeatRequest{Identity: drained.identity})
		require.ErrorContains(c.t, err, "was removed")
		require.Len(c.t, c.getStatus().Stores, 3)
	})
}

func TestDeadStoreIsDemotedWithoutASpareAndPromotedOnReturn(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		orders := c.createTable("orders", "", 3)
		dead := c.stores[0]
		dead.kill()
		c.waitUntil("the dead store is a learner", func() bool {
			return !slices.ContainsFunc(c.listPartitions(orders), func(status *protocol.PartitionStatus) bool {
				return status.Route.Partition.FindReplicaOnStore(dead.identity.StoreId).GetRole() != protocol.ReplicaRole_ROLE_LEARNER
			})
		})
		// A restart no longer waits for the dead store, and tables can be created.
		c.stores[1].kill()
		c.startStore(c.stores[1])
		c.fillTable(orders)
		c.fillTable(c.createTable("items", "", 3))
		c.startStore(dead)
		c.assertKeyCount(2 * sellerCount * ordersPerSeller)
	})
}

func TestForgottenStoreUnblocksARestart(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		orders := c.createTable("orders", "", 3)
		c.fillTable(orders)
		c.stores[0].kill()
		c.stores[1].kill()
		c.startStore(c.stores[1])
		require.Error(c.t, c.insertRows(orders, 100, 0, 1))
		require.NoError(c.t, c.changeStore(c.stores[0], protocol.StoreAction_STORE_ACTION_FORGET))
		c.addStore()
		c.assertKeyCount(sellerCount * ordersPerSeller)
	})
}

// Two of three voters run, but the restarted one cannot vote yet.
func TestPartitionsThatWaitForARecoveringReplicaAreUnavailable(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.fillTable(c.createTable("orders", "", 3))
		require.Zero(c.t, c.getStatus().UnavailableCount)
		c.stores[0].kill()
		c.stores[1].kill()
		c.startStore(c.stores[1])
		time.Sleep(10 * time.Second)
		require.EqualValues(c.t, 3, c.getStatus().UnavailableCount)

		c.findLeader().kill()
		c.waitForStatus("the next controller counts them", func(status *protocol.ClusterStatus) bool { return status.UnavailableCount == 3 })
		c.startStore(c.stores[0])
		c.waitForStatus("all have a leader", func(status *protocol.ClusterStatus) bool { return status.UnavailableCount == 0 })
	})
}

// Every store reaches the controllers, but none reaches another store.
func TestPartitionsWithoutALeaderAreUnavailable(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.fillTable(c.createTable("orders", "", 3))
		storeNames := []string{"store0", "store1", "store2"}
		heal := c.network.Cut(storeNames, storeNames)
		time.Sleep(10 * time.Second)
		status := c.getStatus()
		require.Zero(c.t, status.UnderReplicatedCount)
		require.EqualValues(c.t, 3, status.UnavailableCount)

		heal()
		c.waitForStatus("all have a leader", func(status *protocol.ClusterStatus) bool { return status.UnavailableCount == 0 })
	})
}

func TestPiecesOfASplitAreAvailableBeforeTheirFirstReport(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		orders := c.createTable("orders", "", 3)
		c.waitForStatus("all have a leader", func(status *protocol.ClusterStatus) bool { return status.UnavailableCount == 0 })
		require.NoError(c.t, c.client.ChangePartitions(c.ctx, newHotSplit(orders, 88, 16)))
		require.Zero(c.t, c.getStatus().UnavailableCount)
	})
}

func TestEmptyDiskSupersedesAStoreUntilTheOriginalReturns(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.fillTable(c.createTable("orders", "", 3))
		node := c.stores[0]
		node.kill()
		originalDisk, originalID := node.disk, node.identity.StoreId
		node.disk = simdisk.New()
		c.startStore(node)
		c.waitForStore(originalID, "is empty", hasNoReplicas)
		c.assertKeyCount(sellerCount * ordersPerSeller)

		node.kill()
		node.disk = originalDisk
		c.startStore(node)
		c.waitForStore(originalID, "has replicas again", func(store *protocol.StoreStatus) bool { return store.ReplicaCount == 3 })
		c.assertKeyCount(sellerCount * ordersPerSeller)
	})
}

func TestReplicationFactorChangesOnline(t *testing.T) {
	runCluster(t, 5, func(c *testCluster) {
		c.fillTable(c.createTable("orders", "", 4))
		require.ErrorContains(c.t, c.client.SetSettings(c.ctx, &protocol.ClusterSettings{ReplicationFactor: 2}), "expected 3 or 5")
		for _, factor := range []uint32{5, 3} {
			require.NoError(c.t, c.client.SetSettings(c.ctx, &protocol.ClusterSettings{ReplicationFactor: factor}))
			c.waitUntil("the partitions have the new factor", func() bool { return c.checkCluster().ReplicaCount == 4*int(factor) })
			c.assertKeyCount(sellerCount * ordersPerSeller)
		}
	})
}

func TestSoleControllerAdmitsOnlyMembersThatItWouldAskAfterARestart(t *testing.T) {
	runEmptyCluster(t, func(c *testCluster) {
		first, second, addresses := c.controllers[0], c.controllers[1], c.addresses
		c.addresses = addresses[:1]
		c.startController(first)
		c.startController(second)
		require.ErrorContains(c.t, <-second.controller.Failed(), "restart it with --join")
		second.kill()
		first.kill()
		c.addresses = addresses[:2]
		c.startController(first)
		c.assertUnavailable()
		c.startController(second)
		c.waitForVoters(first, second)
	})
}
