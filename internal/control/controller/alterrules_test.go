package controller_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/foreignkey"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
)

// newEdit returns the ALTER TABLE that gives shop.<name> what edit does to its definition.
func (c *testCluster) newEdit(name string, edit func(*protocol.Table)) *protocol.ChangeSchemaRequest {
	table := c.getTable(name).Table.CloneVT()
	edit(table)
	return newAlterTable(table)
}

// addLocalIndex gives startHeldAlter a backfill to hold, which follows the validation of the rows.
func addLocalIndex(table *protocol.Table) {
	table.Indexes = append(table.Indexes, &protocol.Index{Name: "held", ColumnIds: []uint32{2}})
}

func addGeneratedColumn(table *protocol.Table) {
	table.NextColumnId++
	table.Columns = append(table.Columns, &protocol.Column{
		Id: 4, Name: "tax", Type: table.Columns[2].Type, Nullable: true, Generation: &protocol.Generation{Sql: "`amount` + 1", ColumnIds: []uint32{3}},
	})
}

// createOrdersAndPrices creates the empty tables orders and prices, each with a nullable amount that is unique in prices.
func (c *testCluster) createOrdersAndPrices() {
	c.createNullableOrders()
	request := newCreateTable("prices", "", 1)
	table := request.GetCreateTable().Table
	table.Columns[2].Nullable = true
	table.Indexes = []*protocol.Index{{Name: "by_amount", ColumnIds: []uint32{3}, Unique: true, Global: &protocol.GlobalIndex{}}}
	require.NoError(c.t, c.changeSchema(request))
}

func addPriceKey(table *protocol.Table) {
	table.ForeignKeys = []*protocol.ForeignKey{{
		Name: "price", ColumnIds: []uint32{3}, ParentDatabase: "shop", ParentTable: "prices", ParentColumns: []string{"amount"},
		OnDelete: protocol.ForeignKey_SET_NULL,
	}}
}

func makeAmountText(table *protocol.Table) {
	table.Columns[2].Type = &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_VARCHAR, Length: 9, Collation: rowcodec.DefaultCollationName}
}

func (c *testCluster) requireCode(expected sqlerror.Code, err error) {
	c.t.Helper()
	require.True(c.t, sqlerror.HasCode(err, expected), "expected error %d: %v", expected, err)
}

func TestPanicRevertsItsAlter(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		original := c.createTable("orders", "", 2)
		c.fillTable(original)
		for name, edit := range map[string]func(*protocol.Table){
			"in a step": func(table *protocol.Table) { // The expression has a column without an id.
				table.Checks = []*protocol.ColumnCheck{{Name: "positive", Kind: protocol.ColumnCheck_EXPRESSION, Sql: "`amount` > 0"}}
			},
			"in an update": func(table *protocol.Table) {
				table.Checks = []*protocol.ColumnCheck{{Name: "positive", Kind: protocol.ColumnCheck_EXPRESSION, Sql: "`amount` > 0", ColumnIds: []uint32{99}}}
			},
		} {
			require.ErrorContains(c.t, c.changeSchema(c.newEdit("orders", edit)), "internal error", name)
			c.requireDefinition(original.Table)
		}
	})
}

func TestConflictingChangeWaitsForARunningAlter(t *testing.T) {
	for name, test := range map[string]struct {
		table string
		edit  func(*protocol.Table)
		code  sqlerror.Code
	}{
		"type of the parent": {"prices", makeAmountText, sqlerror.IncompatibleForeignKeyColumns},
		"name of the key":    {"carts", addPriceKey, sqlerror.DuplicateForeignKeyName},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(c *testCluster) {
				c.createOrdersAndPrices()
				c.createTable("carts", "", 1)
				first := c.startHeldAlter(c.newEdit("orders", func(table *protocol.Table) { addPriceKey(table); addLocalIndex(table) }))
				require.NoError(c.t, c.changeSchema(c.newEdit("prices", func(table *protocol.Table) { table.Comment = "no conflict" })))
				second := c.startChange(c.newEdit(test.table, test.edit))
				c.network.SetInterceptor(nil)
				require.NoError(c.t, <-first)
				c.requireCode(test.code, <-second)
			})
		})
	}
}

func TestAlterOfAnEarlierReleaseIsValidatedAgain(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.createOrdersAndPrices()
		original := c.getTable("orders").Table
		result := c.startHeldAlter(c.newEdit("orders", func(table *protocol.Table) { addPriceKey(table); addLocalIndex(table) }))
		require.NoError(c.t, c.findLeader().controller.SaveTable(c.ctx, c.getTable("prices").Table.Id, makeAmountText))
		c.network.SetInterceptor(nil)
		c.requireCode(sqlerror.IncompatibleForeignKeyColumns, <-result)
		c.requireDefinition(original)
	})
}

func TestDuplicateKeyNamesOfAnEarlierReleasePreventNoChange(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.createOrdersAndPrices()
		carts := c.createTable("carts", "", 1)
		require.NoError(c.t, c.changeSchema(c.newEdit("orders", addPriceKey)))
		require.NoError(c.t, c.findLeader().controller.SaveTable(c.ctx, carts.Table.Id, func(table *protocol.Table) {
			addPriceKey(table)
			table.ForeignKeys[0].Id = 9999
		}))
		require.NoError(c.t, c.changeSchema(newCreateDatabase("other")))
		require.NoError(c.t, c.changeSchema(c.newEdit("orders", addLocalIndex)))
		require.NoError(c.t, c.changeSchema(c.newEdit("carts", func(table *protocol.Table) { table.ForeignKeys = nil })))
	})
}

func TestActionOfADroppedKeyRespectsAnAddedRule(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.createOrdersAndPrices()
		require.NoError(c.t, c.changeSchema(c.newEdit("orders", addPriceKey)))
		require.NoError(c.t, errors.Join(c.insertRows(c.getTable("prices"), 1, 0, 1), c.insertRows(c.getTable("orders"), 1, 0, 1)))
		result := c.startHeldAlter(c.newEdit("orders", func(table *protocol.Table) {
			addLocalIndex(table)
			table.ForeignKeys = nil
			table.Checks = []*protocol.ColumnCheck{{Name: "known", Kind: protocol.ColumnCheck_EXPRESSION, Sql: "`amount` is not null", ColumnIds: []uint32{3}}}
		}))
		_, err := c.rows.Mutate(c.ctx, c.newMutation(kvclient.Delete, c.getTable("prices"), 0, 7))
		c.requireCode(sqlerror.Retryable, err)
		c.network.SetInterceptor(nil)
		require.NoError(c.t, <-result)
	})
}

func TestFillHoldsNoLockWhileItWaitsForOne(t *testing.T) {
	const rowCount, lockedID = 20, 10
	runCluster(t, 3, func(c *testCluster) {
		original := c.createTable("orders", "", 1)
		require.NoError(c.t, c.insertRows(original, 1, 0, rowCount))
		lockRow := func(schema *rowcodec.Schema, orderID int64, policy txn.WaitPolicy) *txn.Transaction {
			holder := c.rows.Begin()
			holder.SetOptions(txn.TransactionOptions{LocksRows: true})
			_, err := holder.NewReader(txn.ReadOptions{Lock: txn.ForUpdate, Policy: policy}).Get(c.ctx, schema, c.newMutation(kvclient.Put, original, orderID, 7).Key)
			require.NoError(c.t, err)
			return holder
		}
		holder := lockRow(original, lockedID, txn.NoWait)
		result := c.startChange(c.newEdit("orders", addGeneratedColumn))
		time.Sleep(3 * time.Second)
		require.True(c.t, catalog.HasPendingRule(c.getTable("orders").Table))
		for orderID := range int64(rowCount) {
			if orderID != lockedID {
				lockRow(c.getTable("orders"), orderID, txn.NoWait).Rollback()
			}
		}
		holder.Rollback()
		require.NoError(c.t, <-result)
		require.NoError(c.t, c.changeSchema(c.newEdit("orders", func(table *protocol.Table) { table.Columns[3].Nullable = false })), "every row has its value")
	})
}

func TestFillOnFullDisksRevertsItsAlter(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		original := c.createTable("orders", "", 1)
		c.fillTable(original)
		c.setDisksFull(true)
		c.requireCode(sqlerror.DiskFull, c.changeSchema(c.newEdit("orders", addGeneratedColumn)))
		c.requireDefinition(original.Table)
	})
}

func TestCounterStartsAboveValuesThatTheRouterMissed(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		require.NoError(c.t, c.insertRows(c.createTable("orders", "", 2), 1, 0, 50))
		request := c.newEdit("orders", func(table *protocol.Table) { table.Columns[1].AutoIncrement = true })
		request.GetAlterTable().MinAutoIncrement = 10
		require.NoError(c.t, c.changeSchema(request))
		require.EqualValues(c.t, 50, c.getTable("orders").Table.AutoIncrementFloor)
	})
}

func TestSearchForOrphansKeepsNoParent(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.createOrdersAndPrices()
		require.NoError(c.t, c.changeSchema(c.newEdit("orders", addPriceKey)))
		require.NoError(c.t, errors.Join(c.insertRows(c.getTable("prices"), 1, 0, 1), c.insertRows(c.getTable("orders"), 1, 0, 9)))
		ctx := scan.WithRowMeter(c.ctx, func(int) error { return errors.New("a row was kept") })
		orphan, err := foreignkey.FindOrphan(ctx, c.rows, nil, c.getTable("orders").ForeignKeys[0])
		require.NoError(c.t, err)
		require.Nil(c.t, orphan)
	})
}

func TestBlocksAreRevokedDuringAnAlter(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		require.NoError(c.t, c.changeSchema(newCreateDatabase("shop")))
		create := newCreateTable("orders", "", 2)
		create.GetCreateTable().Table.AutoIdCache, create.GetCreateTable().Table.Columns[1].AutoIncrement = 100, true
		require.NoError(c.t, c.changeSchema(create))
		original := c.getTable("orders")
		c.fillTable(original)
		result := c.startHeldAlter(c.newEdit("orders", func(table *protocol.Table) { addLocalIndex(table); table.Name = "sales" }))
		var first uint64
		for range 2 {
			var err error
			first, err = c.client.AllocateAutoIncrement(c.ctx, original.Table.Id, 100, 0)
			require.NoError(c.t, err)
			revocation := &protocol.ChangeSchemaRequest_RevokeBlocks{RevokeBlocks: &protocol.RevokeBlocks{TableId: original.Table.Id, Value: first}}
			require.NoError(c.t, c.changeSchema(&protocol.ChangeSchemaRequest{Operation: revocation}))
		}
		c.network.SetInterceptor(nil)
		require.NoError(c.t, <-result)
		altered := c.getTable("sales")
		require.Equal(c.t, first+100, altered.Table.AutoIncrementFloor)
		require.Equal(c.t, sellerCount*ordersPerSeller, c.countRows(altered, altered.Indexes[0]))
	})
}

func TestEvaluationThatOutlastsEightLeadersIsReverted(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		original := c.createTable("orders", "", 1)
		c.fillTable(original)
		c.holdWrites(func(request *protocol.WriteRequest) bool { return request.Command == nil })
		result := c.startChange(c.newEdit("orders", addGeneratedColumn))
		for range 8 {
			require.Empty(c.t, result)
			c.restartLeader()
			time.Sleep(time.Second)
		}
		c.network.SetInterceptor(nil)
		require.ErrorContains(c.t, <-result, "8 controllers in a row")
		c.requireDefinition(original.Table)
	})
}
