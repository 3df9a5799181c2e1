package controller_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// listOtherStores returns the stores that hold no replica of a table with one partition.
func (c *testCluster) listOtherStores(schema *rowcodec.Schema) []*testNode {
	partition := c.listPartitions(schema)[0].Route.Partition
	return slices.DeleteFunc(slices.Clone(c.stores), func(node *testNode) bool {
		return partition.FindReplicaOnStore(node.identity.StoreId) != nil
	})
}

func TestIndexWithALostPartitionIsRemoved(t *testing.T) {
	for name, isCreated := range map[string]bool{"during its creation": false, "during its backfill": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 5, func(c *testCluster) {
				orders := c.createTable("orders", "", 1)
				c.fillTable(orders)
				lostStores := c.listOtherStores(orders)
				c.network.SetInterceptor(func(frame simnet.Frame) bool {
					isHeld := frame.Method == protocol.MethodWrite || !isCreated && frame.Method == protocol.MethodAdmin
					return isHeld && strings.HasPrefix(frame.From, "controller")
				})
				index := &protocol.Index{Name: "by_amount", ColumnIds: []uint32{3}, Global: &protocol.GlobalIndex{}}
				result := c.startChange(newCreateIndex(orders.Table.Id, index))
				for _, node := range lostStores {
					node.kill()
				}
				c.network.SetInterceptor(nil)
				time.Sleep(outageDuration)
				for _, node := range lostStores {
					c.forgetStore(node)
				}
				c.waitUntil("the statement returns", func() bool { return len(result) > 0 })
				require.ErrorContains(c.t, <-result, "is lost")
				orders = c.getTable("orders")
				require.Empty(c.t, orders.Table.Indexes)
				require.NoError(c.t, c.insertRows(orders, sellerCount, 0, 1))
				c.assertKeyCount(sellerCount*ordersPerSeller + 1)
			})
		})
	}
}

func TestRowCheckWithALostPartitionIsRefused(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		request := newCreateTable("orders", "", 1)
		request.GetCreateTable().Table.Columns[2].Nullable = true
		require.NoError(c.t, c.changeSchema(newCreateDatabase("shop")))
		require.NoError(c.t, c.changeSchema(request))
		table := c.getTable("orders").Table.CloneVT()
		table.Columns[2].Nullable, table.Columns[2].KeepsNullMarker = false, true
		c.stores[0].kill()
		c.stores[1].kill()
		alter := &protocol.ChangeSchemaRequest_AlterTable{AlterTable: &protocol.AlterTable{Table: table}}
		result := c.startChange(&protocol.ChangeSchemaRequest{Operation: alter})
		time.Sleep(outageDuration)
		c.forgetStore(c.stores[0])
		c.forgetStore(c.stores[1])
		c.waitUntil("the statement returns", func() bool { return len(result) > 0 })
		require.ErrorContains(c.t, <-result, "is lost")
		require.True(c.t, c.getTable("orders").Table.Columns[2].Nullable)
		require.NoError(c.t, c.changeSchema(newRenameTable(table.Id, "renamed")))
	})
}
