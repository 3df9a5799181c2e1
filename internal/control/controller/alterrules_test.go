package controller_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/foreignkey"
	"github.com/hotsplit/hotsplit/internal/kv/globalindex"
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

// addLargeEnum adds a column whose definition has about 100 KB.
func addLargeEnum(table *protocol.Table) {
	columnType := &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_ENUM, Collation: rowcodec.DefaultCollationName}
	for number := range 500 {
		columnType.EnumValues = append(columnType.EnumValues, fmt.Sprintf("%0200d", number))
	}
	table.Columns = append(table.Columns, &protocol.Column{Id: table.NextColumnId, Name: fmt.Sprint("large_", table.NextColumnId), Type: columnType, Nullable: true})
	table.NextColumnId++
}

func TestFencedChangesEndInAFullCatalog(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		original := c.createTable("orders", "", 1)
		c.createTable("carts", "", 1)
		filler := c.createTable("filler", "", 1)
		fillCatalog := func(freeBytes int) {
			otherBytes := c.watcher.Get().Catalog.SizeVT() - len(c.getTable("filler").Table.Comment)
			require.NoError(c.t, c.findLeader().controller.SaveTable(c.ctx, filler.Table.Id, func(table *protocol.Table) {
				table.Comment = strings.Repeat("x", 8<<20-freeBytes-otherBytes)
			}))
		}
		newRename := func(name string) *protocol.ChangeSchemaRequest {
			return c.newEdit(name, func(table *protocol.Table) { addLargeEnum(table); table.Name = "renamed_" + name })
		}
		fillCatalog(150_000)
		_, release := c.holdWrites(func(*protocol.WriteRequest) bool { return true })
		fenced := c.startChange(newRename("carts"))
		refused := c.startChange(newRename("orders"))
		release()
		require.NoError(c.t, <-fenced)
		c.requireCode(sqlerror.CapacityExceeded, <-refused)
		c.requireDefinition(original.Table)
	})
}

func TestAltersThatWaitForRowLocksDelayNoOther(t *testing.T) {
	const tableCount = 30
	runCluster(t, 3, func(c *testCluster) {
		c.fillTable(c.createTable("orders", "", 1))
		holder := c.rows.Begin()
		holder.SetOptions(txn.TransactionOptions{LocksRows: true})
		var requests []*protocol.ChangeSchemaRequest
		for index := range tableCount {
			schema := c.createTable(fmt.Sprint("locked_", index), "", 4)
			c.fillTable(schema)
			_, err := holder.NewReader(txn.ReadOptions{Lock: txn.ForUpdate}).GetMany(c.ctx, schema, c.listRowKeys(schema))
			require.NoError(c.t, err)
			requests = append(requests, c.newEdit(schema.Table.Name, addGeneratedColumn))
		}
		var results []<-chan error
		for _, request := range requests {
			results = append(results, c.startChange(request))
		}
		result := c.startChange(c.newEdit("orders", addGeneratedColumn))
		time.Sleep(10 * time.Second)
		require.Len(c.t, result, 1)
		require.Empty(c.t, results[0])
		holder.Rollback()
		for index, locked := range append(results, result) {
			require.NoError(c.t, <-locked, "statement %d", index)
		}
		require.NoError(c.t, c.changeSchema(c.newEdit("locked_29", func(table *protocol.Table) { table.Columns[3].Nullable = false })), "every row has its value")
	})
}

func (c *testCluster) listRowKeys(schema *rowcodec.Schema) (keys [][]byte) {
	var mu sync.Mutex
	require.NoError(c.t, globalindex.NewBuilder(c.rows, nil).VisitRows(c.ctx, schema, nil, nil, func(_ context.Context, rows []scan.Row) error {
		mu.Lock()
		defer mu.Unlock()
		for _, row := range rows {
			keys = append(keys, row.Key)
		}
		return nil
	}))
	return keys
}

func TestSlowVisitOfRowsProgressesBetweenInterruptions(t *testing.T) {
	const rowCount, rowTime = 100, 50 * time.Millisecond
	runCluster(t, 3, func(c *testCluster) {
		schema := c.createTable("orders", "", 1)
		require.NoError(c.t, c.insertRows(schema, 1, 0, rowCount))
		for _, timeout := range []time.Duration{time.Hour, time.Second} {
			var resumeKey []byte
			visitCounts, err := map[string]int{}, context.DeadlineExceeded
			for attempt := 0; attempt < rowCount && err != nil; attempt++ {
				ctx, cancel := context.WithTimeout(c.ctx, timeout)
				err = globalindex.NewBuilder(c.rows, nil).VisitRows(ctx, schema, resumeKey, func(key []byte) { resumeKey = key }, func(ctx context.Context, rows []scan.Row) error {
					for _, row := range rows {
						visitCounts[string(row.Key)]++
					}
					return wait.Sleep(ctx, time.Duration(len(rows))*rowTime)
				})
				cancel()
			}
			require.NoError(c.t, err)
			require.Len(c.t, visitCounts, rowCount)
			if timeout == time.Hour {
				require.Equal(c.t, 1, slices.Max(slices.Collect(maps.Values(visitCounts))))
			}
		}
	})
}
