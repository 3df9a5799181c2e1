package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func TestGroupWithALostPartitionTakesNoTable(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		creation := &protocol.ChangeSchemaRequest_CreateTableGroup{CreateTableGroup: &protocol.TableGroup{Name: "sales"}}
		require.NoError(c.t, c.changeSchema(&protocol.ChangeSchemaRequest{Operation: creation}))
		c.createTable("orders", "sales", 1)
		c.stores[0].kill()
		c.stores[1].kill()
		time.Sleep(outageDuration)
		c.forgetStore(c.stores[0])
		c.forgetStore(c.stores[1])
		result := c.startChange(newCreateTable("items", "sales", 1))
		c.waitUntil("the statement returns", func() bool { return len(result) > 0 })
		require.ErrorContains(c.t, <-result, "has the lost partition")
	})
}
