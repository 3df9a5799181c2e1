package controller_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// The end of an operator is saved lazily. Here the leader dies before that, but after
// it has saved a second move of the same partition.
func TestEndedMoveIsNotResumedAfterFailover(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		orders := c.createTable("orders", "", 1)
		time.Sleep(5 * time.Second)
		route, leader := c.listPartitions(orders)[0].Route, c.findLeader()
		targets := slices.DeleteFunc(slices.Clone(c.stores), func(node *testNode) bool { return node.identity.StoreId == route.LeaderStoreId })
		moveTo := func(target *testNode) error {
			return c.client.ChangePartitions(c.ctx, newMove(orders, route.Partition.PartitionId, target.address))
		}
		// The first end is saved at once, and the second after the next flush interval.
		require.NoError(c.t, moveTo(targets[1]))
		require.NoError(c.t, moveTo(targets[0]))

		secondStarted := make(chan struct{})
		signalStart := sync.OnceFunc(func() { close(secondStarted) })
		var mu sync.Mutex
		requestedLeaders := map[uint64]bool{} // By the next controller.
		c.network.SetInterceptor(func(frame simnet.Frame) bool {
			var request protocol.AdminRequest
			if frame.Method != protocol.MethodAdmin || request.UnmarshalVT(frame.Payload) != nil || request.GetReconfigure() == nil {
				return false
			}
			if frame.From == leader.name {
				signalStart()
				return true
			}
			mu.Lock()
			defer mu.Unlock()
			requestedLeaders[request.GetReconfigure().LeaderStoreId] = true
			return false
		})
		result := make(chan error, 1)
		go func() { result <- moveTo(targets[1]) }()
		<-secondStarted
		leader.kill()
		require.NoError(c.t, <-result)
		c.waitUntilSettled()

		mu.Lock()
		defer mu.Unlock()
		require.Equal(c.t, map[uint64]bool{targets[1].identity.StoreId: true}, requestedLeaders)
	})
}
