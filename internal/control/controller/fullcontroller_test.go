package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFullControllerHandsOverOrKeepsServing(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.waitForVoters(c.controllers...)
		orders, leader := c.createTable("orders", "", 1), c.findLeader()
		leader.isDiskFull.Store(true)
		time.Sleep(3 * time.Second)
		require.NotSame(c.t, leader, c.findLeader())
		for _, node := range c.controllers {
			node.isDiskFull.Store(true)
		}
		c.setDisksFull(true)
		time.Sleep(3 * time.Second)
		require.NoError(c.t, c.changeSchema(newDropTable(orders.Table.Id)))
	})
}
