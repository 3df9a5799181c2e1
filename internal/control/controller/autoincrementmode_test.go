package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLostAutoIncrementCounterIsReplaced(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		request := newCreateTable("orders", "", 2)
		request.GetCreateTable().Table.Columns[1].AutoIncrement = true
		require.NoError(c.t, c.changeSchema(newCreateDatabase("shop")))
		require.NoError(c.t, c.changeSchema(request))
		require.True(c.t, c.getTable("orders").Table.HasOrderedValues)
		c.stores[0].kill()
		c.stores[1].kill()
		time.Sleep(outageDuration)
		c.forgetStore(c.stores[0])
		c.forgetStore(c.stores[1])

		allocateAfterAlter := func(cacheSize uint32, minimum uint64) (uint64, error) {
			table := c.getTable("orders").Table.CloneVT()
			table.AutoIdCache = cacheSize
			alter := newAlterTable(table)
			alter.GetAlterTable().MinAutoIncrement = minimum
			require.NoError(c.t, c.changeSchema(alter))
			return c.client.AllocateAutoIncrement(c.ctx, table.Id, 1, 0)
		}
		_, err := allocateAfterAlter(100, 0)
		require.ErrorContains(c.t, err, "counter of shop.orders is lost")
		first, err := allocateAfterAlter(200, 5000)
		require.NoError(c.t, err)
		require.EqualValues(c.t, 5000, first)
	})
}
