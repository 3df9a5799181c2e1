package controller_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func (c *testCluster) listControllersExcept(excluded ...*testNode) []*testNode {
	return slices.DeleteFunc(slices.Clone(c.controllers), func(node *testNode) bool { return slices.Contains(excluded, node) })
}

// Only one of two removals is safe. The probes of a silent fourth controller make the requests overlap.
func TestRefusedConcurrentControllerRemovalHasNoEffect(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		require.NoError(c.t, c.changeSettings(func(settings *protocol.ClusterSettings) { settings.StoreDeadTimeoutNanoseconds = int64(time.Hour) }))
		c.startController(c.defineController())
		c.waitForVoters(c.controllers...)
		leader := c.findLeader()
		followers := c.listControllersExcept(leader)
		heal := c.network.Cut(listNodeNames(followers[2]), listNodeNames(c.listControllersExcept(followers[2])...))
		var removals sync.WaitGroup
		results := make([]error, 2)
		for index := range results {
			removals.Go(func() { results[index] = c.client.RemoveController(c.ctx, followers[index].address) })
		}
		removals.Wait()
		removedIndex := slices.Index(results, nil)
		require.NotEqual(c.t, -1, removedIndex, results)
		require.ErrorContains(c.t, results[1-removedIndex], "not removed")
		heal()
		time.Sleep(time.Minute)
		require.Len(c.t, c.getStatus().Controllers, 3)
	})
}

// saveBlockedRemoval saves the removal of the leader while one of its two followers is down.
func (c *testCluster) saveBlockedRemoval() (leader, running, stopped *testNode) {
	require.NoError(c.t, c.changeSettings(func(settings *protocol.ClusterSettings) { settings.StoreDeadTimeoutNanoseconds = int64(time.Hour) }))
	c.waitForVoters(c.controllers...)
	leader = c.findLeader()
	followers := c.listControllersExcept(leader)
	followers[1].kill()
	require.NoError(c.t, leader.controller.SaveOwnRemoval(c.ctx))
	return leader, followers[0], followers[1]
}

func TestSavedControllerRemovalIsReportedAsPending(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		leader, running, stopped := c.saveBlockedRemoval()
		require.ErrorContains(c.t, c.client.RemoveController(c.ctx, leader.address), "the removal is pending")
		c.startController(stopped)
		c.waitForVoters(running, stopped)
	})
}

func TestStoppedControllerIsRemovedBesideAPendingRemoval(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		_, running, stopped := c.saveBlockedRemoval()
		require.NoError(c.t, c.client.RemoveController(c.ctx, stopped.address))
		c.waitForVoters(running)
	})
}

func TestControllerRemovalDoesNotCountAVoterWithAPendingRemoval(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		require.NoError(c.t, c.client.RemoveController(c.ctx, c.controllers[2].address))
		c.controllers[2].kill()
		c.waitForVoters(c.controllers[:2]...)
		leader := c.findLeader()
		follower := c.listControllersExcept(leader)[0]
		require.NoError(c.t, leader.controller.SaveOwnRemoval(c.ctx))
		require.ErrorContains(c.t, c.client.RemoveController(c.ctx, follower.address), "not removed")
		c.waitForVoters(follower)
	})
}
