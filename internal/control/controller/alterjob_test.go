package controller_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/tool/backup"
)

// createNullableOrders creates shop.orders with a nullable amount, which has a global index.
func (c *testCluster) createNullableOrders() *rowcodec.Schema {
	request := newCreateTable("orders", "", 2)
	table := request.GetCreateTable().Table
	table.Columns[2].Nullable = true
	table.Indexes = []*protocol.Index{{Name: "by_amount", ColumnIds: []uint32{3}, Global: &protocol.GlobalIndex{}}}
	require.NoError(c.t, c.changeSchema(newCreateDatabase("shop")))
	require.NoError(c.t, c.changeSchema(request))
	return c.getTable("orders")
}

// newCompoundAlter makes amount NOT NULL, replaces its index by a local and a global one on a new column, and renames the table.
func newCompoundAlter(current *protocol.Table, isUnique bool) *protocol.ChangeSchemaRequest {
	table := current.CloneVT()
	table.Name, table.NextColumnId = "sales", 5
	table.Columns[2].Nullable, table.Columns[2].KeepsNullMarker = false, true
	table.Columns = append(table.Columns, &protocol.Column{
		Id: 4, Name: "region", Type: table.Columns[2].Type, KeepsNullMarker: true, MissingValue: rowcodec.EncodeMissingValue(rowcodec.NewInt(5)),
	})
	table.Indexes = []*protocol.Index{
		{Name: "by_region", ColumnIds: []uint32{4}},
		{Name: "by_amount", ColumnIds: []uint32{4, 3}, Unique: isUnique, Global: &protocol.GlobalIndex{}},
	}
	return newAlterTable(table)
}

func newAlterTable(table *protocol.Table) *protocol.ChangeSchemaRequest {
	return &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_AlterTable{AlterTable: &protocol.AlterTable{Table: table}}}
}

func (c *testCluster) requireDefinition(expected *protocol.Table) {
	actual := c.getTable(expected.Name).Table.CloneVT()
	actual.Version, actual.NextColumnId = expected.Version, expected.NextColumnId
	require.Equal(c.t, expected.String(), actual.String())
}

// startHeldAlter starts request, and returns while its first index is being built.
func (c *testCluster) startHeldAlter(request *protocol.ChangeSchemaRequest) <-chan error {
	isHolding, _ := c.holdWrites(func(request *protocol.WriteRequest) bool { return request.GetBackfill() != nil })
	result := c.startChange(request)
	c.waitUntil("the backfill starts", isHolding)
	return result
}

func (c *testCluster) newNullAmount(schema *rowcodec.Schema) kvclient.Mutation {
	row := []rowcodec.Value{rowcodec.NewInt(99), rowcodec.NewInt(1), {}}
	encoded, err := schema.AppendRow(nil, row)
	require.NoError(c.t, err)
	return kvclient.Mutation{Kind: kvclient.Insert, Schema: schema, Key: schema.AppendKey(nil, row), Row: encoded}
}

func TestAlterIsAtomicAcrossAFailover(t *testing.T) {
	const rowCount = 4
	for name, code := range map[string]sqlerror.Code{"success": 0, "duplicate": sqlerror.DuplicateKey, "name taken": sqlerror.TableExists} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(c *testCluster) {
				original := c.createNullableOrders()
				require.NoError(c.t, c.insertRows(original, 1, 0, rowCount-1))
				result := c.startHeldAlter(newCompoundAlter(original.Table, code == sqlerror.DuplicateKey))

				transitional := c.getTable("orders")
				require.Len(c.t, transitional.GetVisibleColumns(), 3)
				row := []rowcodec.Value{rowcodec.NewInt(2), rowcodec.NewInt(1), rowcodec.NewInt(7), {}}
				encoded, err := transitional.AppendRow(nil, row)
				require.NoError(c.t, err)
				_, err = c.rows.Mutate(c.ctx, kvclient.Mutation{Kind: kvclient.Insert, Schema: transitional, Key: transitional.AppendKey(nil, row), Row: encoded})
				require.NoError(c.t, err)
				if code == sqlerror.TableExists {
					c.createTable("sales", "", 1)
				}
				c.restartLeader()
				c.network.SetInterceptor(nil)

				if err = <-result; code != 0 {
					require.True(c.t, sqlerror.HasCode(err, code), "%v", err)
					c.requireDefinition(original.Table)
					c.assertKeyCount(2 * rowCount)
					return
				}
				require.NoError(c.t, err)
				final := c.getTable("sales")
				require.Nil(c.t, c.getTable("orders"))
				inRegion := final.NewRange(final.Indexes[0], []rowcodec.Value{rowcodec.NewInt(5)}, rowcodec.Bound{}, rowcodec.Bound{})
				count, err := c.rows.Count(c.ctx, scan.Scan{Schema: final, Range: inRegion})
				require.NoError(c.t, err)
				require.EqualValues(c.t, rowCount, count)
				c.assertKeyCount(3 * rowCount)
			})
		})
	}
}

func TestAlterThatFindsNullLeavesNoGuard(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		original := c.createNullableOrders()
		_, err := c.rows.Mutate(c.ctx, c.newNullAmount(original))
		require.NoError(c.t, err)
		err = c.changeSchema(newCompoundAlter(original.Table, false))
		require.True(c.t, sqlerror.HasCode(err, sqlerror.InvalidNull), "%v", err)
		c.requireDefinition(original.Table)
		c.assertKeyCount(1)
	})
}

func TestBackupDuringAlterRestoresThePreviousDefinition(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		original := c.createNullableOrders()
		require.NoError(c.t, c.insertRows(original, 1, 0, 3))
		result, config := c.startHeldAlter(newCompoundAlter(original.Table, false)), c.newBackupConfig()
		_, err := backup.Create(c.ctx, config)
		require.NoError(c.t, err)
		c.network.SetInterceptor(nil)
		require.NoError(c.t, <-result)
		require.NoError(c.t, c.changeSchema(newDropDatabase("shop")))
		_, err = backup.Restore(c.ctx, config)
		require.NoError(c.t, err)
		restored := c.getTable("orders")
		require.Len(c.t, restored.Columns, 3)
		require.False(c.t, restored.Table.Columns[2].HasGuard())
		require.Len(c.t, restored.AllIndexes, 1)
		require.Equal(c.t, []int{2}, restored.AllIndexes[0].Columns)
	})
}

func TestUpgradeClearsColumnGuards(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		original := c.createNullableOrders().Table
		release := c.holdClusterVersion(clusterversion.Oldest)
		require.NoError(c.t, c.changeSchema(newUpdateTable(original, func(table *protocol.Table) { table.Columns[2].RejectsNewNulls = true })))
		release()
		c.waitUntil("the upgrade", func() bool { return c.watcher.Get().Catalog.ClusterVersion == uint32(clusterversion.Latest) })
		c.requireDefinition(original)
		_, err := c.rows.Mutate(c.ctx, c.newNullAmount(c.getTable("orders")))
		require.NoError(c.t, err)
	})
}

// holdPreparedOrder prepares a transaction that inserts into orders, and has its commit record in archive.
func (c *testCluster) holdPreparedOrder(orders, archive *rowcodec.Schema) (finishCommit func() error) {
	transaction := c.rows.Begin()
	for _, schema := range []*rowcodec.Schema{archive, orders} {
		_, err := transaction.Mutate(c.ctx, c.newMutation(kvclient.Insert, schema, 1, 7))
		require.NoError(c.t, err)
	}
	return c.holdPreparedCommit(transaction)
}

func TestColumnChangeDecidesPreparedTransactionsBeforeItReturns(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		orders, archive := c.createTable("orders", "", 2), c.createArchive()
		finishCommit := c.holdPreparedOrder(orders, archive)
		final := orders.Table.CloneVT()
		final.Columns[2].Name = "previous_amount"
		require.NoError(c.t, c.changeSchema(newAlterTable(final)))
		require.Error(c.t, finishCommit(), "the transaction has committed under the previous definition")
		require.Zero(c.t, c.countRows(archive, archive.Primary))
	})
}

func TestColumnNameIsReusedOnlyAfterPreparedTransactionsAreDecided(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		orders, archive := c.createTable("orders", "", 2), c.createArchive()
		finishCommit := c.holdPreparedOrder(orders, archive)
		final := orders.Table.CloneVT()
		final.NextColumnId, final.Columns[2] = 5, &protocol.Column{
			Id: 4, Name: "AMOUNT", Type: final.Columns[2].Type, MissingValue: rowcodec.EncodeMissingValue(rowcodec.NewInt(0)),
		}
		_, releaseSteps := c.holdWrites(func(request *protocol.WriteRequest) bool { return request.GetStep() != nil })
		result := c.startChange(newAlterTable(final))
		require.Nil(c.t, c.getTable("orders").Table.FindColumnByID(4), "the catalog has the new column beside an undecided transaction")
		releaseSteps()
		require.NoError(c.t, <-result)
		require.Error(c.t, finishCommit(), "the transaction has committed its amount to the dropped column")
		require.Zero(c.t, c.countRows(archive, archive.Primary))
		require.NoError(c.t, c.insertRows(c.getTable("orders"), 1, 0, 1))
	})
}

// A router confirms with one partition that a key outside its column's type does not exist.
func TestWidenedKeyIsPublishedOnlyAfterEveryPartitionRefusesTheOldVersion(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		request := newCreateTable("orders", "", 2)
		request.GetCreateTable().Table.Columns[1].Type.Kind = protocol.TypeKind_TYPE_INT
		require.NoError(c.t, c.changeSchema(newCreateDatabase("shop")))
		require.NoError(c.t, c.changeSchema(request))
		final := c.getTable("orders").Table.CloneVT()
		final.Columns[1].Type.Kind = protocol.TypeKind_TYPE_BIGINT

		isHolding, release := c.holdWrites(func(request *protocol.WriteRequest) bool { return request.GetSetSchema() != nil })
		result := c.startChange(newAlterTable(final))
		c.waitUntil("the definition is sent", isHolding)
		c.requireWaitingJob()
		pending := c.getTable("orders").Table
		release()
		require.NoError(c.t, <-result)
		require.Equal(c.t, protocol.TypeKind_TYPE_INT, pending.Columns[1].Type.Kind)
		require.True(c.t, pending.IsWideningKey)
		c.requireDefinition(final)
	})
}
