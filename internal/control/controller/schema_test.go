package controller_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

func newCreateGroup(name string) *protocol.ChangeSchemaRequest {
	return &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_CreateTableGroup{CreateTableGroup: &protocol.TableGroup{Name: name}}}
}

func newDropGroup(name string) *protocol.ChangeSchemaRequest {
	return &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_DropTableGroup{DropTableGroup: name}}
}

func newDropTable(tableID uint32) *protocol.ChangeSchemaRequest {
	return &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_DropTableId{DropTableId: tableID}}
}

func newTruncateTable(tableID uint32) *protocol.ChangeSchemaRequest {
	return &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_TruncateTableId{TruncateTableId: tableID}}
}

func newCreateIndex(tableID uint32, index *protocol.Index) *protocol.ChangeSchemaRequest {
	return &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_CreateIndex{CreateIndex: &protocol.CreateIndex{TableId: tableID, Index: index}}}
}

func newDropIndex(tableID uint32, name string) *protocol.ChangeSchemaRequest {
	return &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_DropIndex{DropIndex: &protocol.DropIndex{TableId: tableID, Name: name}}}
}

func newUpdateTable(table *protocol.Table, edit func(*protocol.Table)) *protocol.ChangeSchemaRequest {
	table = table.CloneVT()
	edit(table)
	return &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_UpdateTable{UpdateTable: table}}
}

func TestInvalidSchemaChangesLeaveTheCatalogAlone(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		require.NoError(c.t, c.changeSchema(newCreateGroup("tg")))
		orders := c.createTable("orders", "tg", 0).Table
		version := c.watcher.Get().GetVersion()
		for _, refused := range []struct {
			code    sqlerror.Code
			request *protocol.ChangeSchemaRequest
		}{
			{sqlerror.NotSupported, &protocol.ChangeSchemaRequest{}},
			{sqlerror.DatabaseExists, newCreateDatabase("SHOP")},
			{sqlerror.WrongDatabaseName, newCreateDatabase("")},
			{sqlerror.TableExists, newCreateGroup("tg")},
			{sqlerror.TableExists, newCreateTable("Orders", "", 0)},
			{sqlerror.TableGroupMismatch, newCreateTable("items", "missing", 0)},
			{sqlerror.TooManyPartitions, newCreateTable("items", "", 1<<20)},
			{sqlerror.TooManyPartitions, newCreateTable("items", "", 1<<14+1)},
			{sqlerror.WrongArguments, newDropGroup("tg")},
			{sqlerror.UnknownTable, newDropTable(999)},
			{sqlerror.WrongArguments, newCreateIndex(orders.Id, nil)},
			{sqlerror.KeyLacksPartitionColumn, newCreateIndex(orders.Id, &protocol.Index{Name: "by_amount", ColumnIds: []uint32{3}, Unique: true})},
			{sqlerror.CannotDropColumnOrIndex, newDropIndex(orders.Id, "missing")},
			{sqlerror.NotSupported, newUpdateTable(orders, func(table *protocol.Table) { table.Columns[0].Type.Unsigned = true })},
			{sqlerror.TableDefinitionChanged, newUpdateTable(orders, func(table *protocol.Table) { table.Version++ })},
		} {
			require.Equal(c.t, refused.code, sqlerror.From(c.changeSchema(refused.request)).Code, "%v", refused.request)
		}
		require.Equal(c.t, version, c.watcher.Get().GetVersion())
	})
}

func TestCreateTableNeedsEnoughStores(t *testing.T) {
	runCluster(t, 2, func(c *testCluster) {
		require.NoError(c.t, c.changeSchema(newCreateDatabase("shop")))
		require.ErrorContains(c.t, c.changeSchema(newCreateTable("orders", "", 0)), "2 stores are up and the replication factor is 3")
	})
}

func TestNewTableIsSpreadEvenly(t *testing.T) {
	runCluster(t, 6, func(c *testCluster) {
		c.createTable("orders", "", 24)
		for _, store := range c.getStatus().Stores {
			require.InDelta(c.t, 12, store.ReplicaCount, 1)
			require.InDelta(c.t, 4, store.LeaderCount, 1)
		}
	})
}

func TestDroppedDataIsDeletedAndStaleRoutersAreRefused(t *testing.T) {
	runCluster(t, 4, func(c *testCluster) {
		const rowCount = sellerCount * ordersPerSeller
		require.NoError(c.t, c.changeSchema(newCreateGroup("tg")))
		orders, items, notes := c.createTable("orders", "tg", 4), c.createTable("items", "tg", 0), c.createTable("notes", "", 2)
		c.fillTable(orders)
		c.fillTable(items)
		c.fillTable(notes)
		require.NoError(c.t, c.changeSchema(newCreateIndex(items.Table.Id, &protocol.Index{Name: "by_amount", ColumnIds: []uint32{3}})))
		require.ErrorIs(c.t, c.insertRows(items, 100, 0, 1), kvclient.ErrStaleSchema)
		c.assertKeyCount(4 * rowCount)

		require.NoError(c.t, c.changeSchema(newDropIndex(items.Table.Id, "by_amount")))
		require.NoError(c.t, c.changeSchema(newDropTable(items.Table.Id)))
		c.assertKeyCount(2 * rowCount)

		require.NoError(c.t, c.changeSchema(newTruncateTable(orders.Table.Id)))
		require.ErrorIs(c.t, c.insertRows(orders, 100, 0, 1), kvclient.ErrStaleSchema)
		require.NoError(c.t, c.insertRows(c.getTable("orders"), 1, 0, 1))
		c.assertKeyCount(rowCount + 1)

		// A store that is down during the drop deletes its replicas when it returns.
		c.stores[0].kill()
		require.NoError(c.t, c.changeSchema(&protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_DropDatabase{DropDatabase: "shop"}}))
		require.Error(c.t, c.insertRows(notes, 100, 0, 1))
		require.NoError(c.t, c.changeSchema(newDropGroup("tg")))
		c.startStore(c.stores[0])
		c.assertKeyCount(0)
		require.Zero(c.t, c.getStatus().PartitionCount)
	})
}

func TestViolatedUniqueIndexIsRolledBack(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		request := newCreateTable("orders", "", 3)
		request.GetCreateTable().Table.PartitionColumnIds = []uint32{1}
		require.NoError(c.t, c.changeSchema(newCreateDatabase("shop")))
		require.NoError(c.t, c.changeSchema(request))
		c.fillTable(c.getTable("orders"))
		err := c.changeSchema(newCreateIndex(c.getTable("orders").Table.Id, &protocol.Index{Name: "by_amount", ColumnIds: []uint32{1, 3}, Unique: true}))
		require.True(c.t, sqlerror.HasCode(err, sqlerror.DuplicateKey), "%v", err)
		require.Empty(c.t, c.getTable("orders").Indexes)
		require.NoError(c.t, c.insertRows(c.getTable("orders"), 100, 0, 2))
		c.assertKeyCount(sellerCount*ordersPerSeller + 2)
	})
}

func TestAllocatorsSurviveAFailover(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		tableID := c.createTable("orders", "", 1).Table.Id
		allocate := func(count, minimum uint64) uint64 {
			first, err := c.client.AllocateAutoIncrement(c.ctx, tableID, count, minimum)
			require.NoError(c.t, err)
			return first
		}
		swapPrivileges := func(version uint64) bool {
			isSwapped, err := c.watcher.SetPrivileges(c.ctx, version, []byte("grants"))
			require.NoError(c.t, err)
			return isSwapped
		}
		require.EqualValues(c.t, 1, allocate(100, 0))
		require.EqualValues(c.t, 500, allocate(10, 500))
		require.True(c.t, swapPrivileges(0))
		c.findLeader().kill()
		require.EqualValues(c.t, 510, allocate(1, 20))
		require.False(c.t, swapPrivileges(0))
		require.True(c.t, swapPrivileges(1))
		_, err := c.client.AllocateAutoIncrement(c.ctx, tableID, 10, math.MaxUint64-5)
		require.True(c.t, sqlerror.HasCode(err, sqlerror.AutoIncrementExhausted))
	})
}
