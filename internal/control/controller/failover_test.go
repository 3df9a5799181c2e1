package controller_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// killLeaderAtEachStep runs the change that prepare returns again and again. Run
// n kills the leading controller at the nth request or response that it exchanges
// with a store or sends to the client, and loses that frame. The runs end when
// one finishes before its step.
func killLeaderAtEachStep(c *testCluster, prepare func(step int) (change func() error, verify func())) {
	for step := 1; ; step++ {
		change, verify := prepare(step)
		leader, reached := c.findLeader(), make(chan struct{})
		var frameCount atomic.Int64
		c.network.SetInterceptor(func(frame simnet.Frame) bool {
			isStoreStep := (frame.Method == protocol.MethodAdmin || frame.Method == protocol.MethodWrite) && (frame.From == leader.name || frame.To == leader.name)
			isReply := (frame.Method == protocol.MethodChangeSchema || frame.Method == protocol.MethodChangePartitions) && frame.From == leader.name
			if !isStoreStep && !isReply {
				return false
			}
			count := frameCount.Add(1)
			if count == int64(step) {
				close(reached)
			}
			return count >= int64(step)
		})
		result := make(chan error, 1)
		go func() { result <- change() }()
		select {
		case err := <-result:
			c.network.SetInterceptor(nil)
			require.NoError(c.t, err)
			require.Greater(c.t, step, 3, "the change has too few steps to test")
			verify()
			return
		case <-reached:
		}
		leader.kill()
		c.network.SetInterceptor(nil)
		c.startController(leader)
		require.NoError(c.t, <-result, "step %d", step)
		verify()
		c.waitForVoters(c.controllers...)
	}
}

func newHotSplit(schema *rowcodec.Schema, sellerID int, pieceCount uint32) *protocol.ChangePartitionsRequest {
	split := &protocol.SplitHotValue{Prefix: schema.AppendHashPrefix(nil, []rowcodec.Value{rowcodec.NewInt(int64(sellerID))}), ColumnCount: 1, PieceCount: pieceCount}
	return &protocol.ChangePartitionsRequest{GroupId: schema.Table.GroupId, Operation: &protocol.ChangePartitionsRequest_SplitHotValue{SplitHotValue: split}}
}

func newSplit(schema *rowcodec.Schema, partitionID uint64) *protocol.ChangePartitionsRequest {
	return &protocol.ChangePartitionsRequest{GroupId: schema.Table.GroupId, Operation: &protocol.ChangePartitionsRequest_SplitPartitionId{SplitPartitionId: partitionID}}
}

func newMerge(schema *rowcodec.Schema, partitions ...*protocol.PartitionStatus) *protocol.ChangePartitionsRequest {
	merge := &protocol.MergePartitions{}
	for _, partition := range partitions {
		merge.PartitionIds = append(merge.PartitionIds, partition.Route.Partition.PartitionId)
	}
	return &protocol.ChangePartitionsRequest{GroupId: schema.Table.GroupId, Operation: &protocol.ChangePartitionsRequest_MergePartitions{MergePartitions: merge}}
}

func newMove(schema *rowcodec.Schema, partitionID uint64, store string) *protocol.ChangePartitionsRequest {
	move := &protocol.MovePartitions{PartitionIds: []uint64{partitionID}, Store: store}
	return &protocol.ChangePartitionsRequest{GroupId: schema.Table.GroupId, Operation: &protocol.ChangePartitionsRequest_MovePartitions{MovePartitions: move}}
}

func TestSplitSurvivesFailoverAtEachStep(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		orders := c.createTable("orders", "", 1)
		c.fillTable(orders)
		killLeaderAtEachStep(c, func(step int) (func() error, func()) {
			return func() error { return c.client.ChangePartitions(c.ctx, newHotSplit(orders, step, 4)) }, func() {
				c.assertKeyCount(sellerCount * ordersPerSeller)
				require.Len(c.t, c.listPartitions(orders), 1+5*step)
			}
		})
	})
}

func TestMoveSurvivesFailoverAtEachStep(t *testing.T) {
	runCluster(t, 4, func(c *testCluster) {
		orders := c.createTable("orders", "", 1)
		c.fillTable(orders)
		killLeaderAtEachStep(c, func(int) (func() error, func()) {
			partition := c.listPartitions(orders)[0].Route.Partition
			target := c.stores[slices.IndexFunc(c.stores, func(node *testNode) bool { return partition.FindReplicaOnStore(node.identity.StoreId) == nil })]
			return func() error {
					return c.client.ChangePartitions(c.ctx, newMove(orders, partition.PartitionId, target.address))
				}, func() {
					c.assertKeyCount(sellerCount * ordersPerSeller)
					route := c.listPartitions(orders)[0].Route
					require.Equal(c.t, target.identity.StoreId, route.LeaderStoreId)
					require.Len(c.t, route.Partition.Replicas, 3)
				}
		})
	})
}

func TestMergeSurvivesFailoverAtEachStep(t *testing.T) {
	runCluster(t, 5, func(c *testCluster) {
		const partitionCount = 16
		orders := c.createTable("orders", "", partitionCount)
		c.fillTable(orders)
		killLeaderAtEachStep(c, func(step int) (func() error, func()) {
			request := newMerge(orders, c.listPartitions(orders)[:2]...)
			return func() error { return c.client.ChangePartitions(c.ctx, request) }, func() {
				c.assertKeyCount(sellerCount * ordersPerSeller)
				require.Len(c.t, c.listPartitions(orders), partitionCount-step)
			}
		})
	})
}

func TestCreateTableSurvivesFailoverAtEachStep(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		require.NoError(c.t, c.changeSchema(newCreateDatabase("shop")))
		killLeaderAtEachStep(c, func(step int) (func() error, func()) {
			name := fmt.Sprintf("orders%d", step)
			return func() error { return c.changeSchema(newCreateTable(name, "", 1)) }, func() {
				require.NoError(c.t, c.insertRows(c.getTable(name), 1, 0, 1))
				c.assertKeyCount(step)
			}
		})
	})
}

func TestCreateIndexSurvivesFailoverAtEachStep(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		const rowCount = sellerCount * ordersPerSeller
		c.fillTable(c.createTable("orders", "", 2))
		killLeaderAtEachStep(c, func(step int) (func() error, func()) {
			request := newCreateIndex(c.getTable("orders").Table.Id, &protocol.Index{Name: fmt.Sprintf("index%d", step), ColumnIds: []uint32{3}})
			return func() error { return c.changeSchema(request) }, func() {
				orders := c.getTable("orders")
				require.Len(c.t, orders.Indexes, step)
				require.True(c.t, orders.Indexes[step-1].Public)
				require.Equal(c.t, rowCount, c.countRows(orders, orders.Indexes[step-1]))
			}
		})
	})
}

func TestTruncateSurvivesFailoverAtEachStep(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.createTable("orders", "", 2)
		killLeaderAtEachStep(c, func(step int) (func() error, func()) {
			orders := c.getTable("orders")
			c.fillTable(orders)
			return func() error { return c.changeSchema(newTruncateTable(orders.Table.Id)) }, func() {
				c.assertKeyCount(0)
				require.Equal(c.t, step, c.countEvents("truncate table"))
			}
		})
	})
}

func TestManualChangeFailsSoonAfterItsStoreDies(t *testing.T) {
	runCluster(t, 4, func(c *testCluster) {
		orders := c.createTable("orders", "", 4)
		c.fillTable(orders)
		time.Sleep(2 * deadTimeout)
		spare, target := c.addStore(), c.stores[0]
		c.waitForStore(spare.identity.StoreId, "is up", func(store *protocol.StoreStatus) bool { return store.State == protocol.StoreState_STORE_UP })
		require.Zero(c.t, c.countEvents("is dead"))

		partitions := c.listPartitions(orders)
		moved := partitions[slices.IndexFunc(partitions, func(status *protocol.PartitionStatus) bool {
			return status.Route.LeaderStoreId != target.identity.StoreId
		})]
		target.kill()
		startTime := time.Now()
		require.ErrorContains(c.t, c.client.ChangePartitions(c.ctx, newMove(orders, moved.Route.Partition.PartitionId, target.address)), "store 1 is down")
		require.Less(c.t, time.Since(startTime), deadTimeout)
		c.waitForStore(target.identity.StoreId, "is empty", hasNoReplicas)
		require.Less(c.t, time.Since(startTime), 3*deadTimeout)
	})
}

func TestAbortedMergeIsRepeatedAndThenRetryable(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		orders := c.createTable("orders", "", 3)
		c.fillTable(orders)
		mergeWithLostSteps := func(duration time.Duration) error {
			startTime := time.Now()
			c.network.SetInterceptor(func(frame simnet.Frame) bool {
				return frame.Method == protocol.MethodMergeStep && time.Since(startTime) < duration
			})
			defer c.network.SetInterceptor(nil)
			return c.client.ChangePartitions(c.ctx, newMerge(orders, c.listPartitions(orders)[:2]...))
		}
		require.NoError(c.t, mergeWithLostSteps(10*time.Second))
		require.Equal(c.t, sqlerror.Retryable, sqlerror.From(mergeWithLostSteps(time.Hour)).Code)
		c.assertKeyCount(sellerCount * ordersPerSeller)
		require.Len(c.t, c.listPartitions(orders), 2)
	})
}

func TestManualChangesAreValidated(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		orders := c.createTable("orders", "", 3)
		partitions := c.listPartitions(orders)
		for message, request := range map[string]*protocol.ChangePartitionsRequest{
			"can have 1 to 256 partitions": newHotSplit(orders, 1, 257),
			"Unknown partition 'p999'":     newSplit(orders, 999),
			"not adjacent":                 newMerge(orders, partitions[0], partitions[2]),
			"two different partitions":     newMerge(orders, partitions[0], partitions[0]),
			"unknown store":                newMove(orders, partitions[0].Route.Partition.PartitionId, "nowhere:1"),
		} {
			require.ErrorContains(c.t, c.client.ChangePartitions(c.ctx, request), message)
		}
		require.NoError(c.t, c.client.ChangePartitions(c.ctx, newSplit(orders, partitions[1].Route.Partition.PartitionId)))
		require.Len(c.t, c.listPartitions(orders), 4)
	})
}

func TestHotSellerIsNamedSplitAndMergedAfterTheSale(t *testing.T) {
	runCluster(t, 6, func(c *testCluster) {
		orders := c.createTable("orders", "", 6)
		require.NoError(c.t, c.client.ChangePartitions(c.ctx, newHotSplit(orders, 99, 4)))
		const pinnedCount = 6 + 5

		rowCount := 0
		for startTime := time.Now(); time.Since(startTime) < 4*time.Second; rowCount++ {
			require.NoError(c.t, c.insertRows(orders, 88, rowCount, 1))
		}
		values, err := c.client.ListHotValues(c.ctx, 0, 1)
		require.NoError(c.t, err)
		require.Equal(c.t, []string{"88"}, values[0].ColumnValues)
		require.Greater(c.t, len(values[0].PartitionIds), 1)
		require.Positive(c.t, c.countEvents("for seller_id=88"))

		for startTime := time.Now(); len(c.listPartitions(orders)) > pinnedCount; time.Sleep(time.Second) {
			require.Less(c.t, time.Since(startTime), 8*time.Minute, "the seller's partitions were not merged")
		}
		c.assertKeyCount(rowCount)
		pinned := slices.DeleteFunc(c.listPartitions(orders), func(partition *protocol.PartitionStatus) bool { return !partition.Pinned })
		require.Len(c.t, pinned, 4)
	})
}

func TestCheckReportsDivergedAndUnownedRows(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		orders := c.createTable("orders", "", 1)
		c.fillTable(orders)
		c.assertKeyCount(sellerCount * ordersPerSeller)

		node := c.stores[2]
		node.close()
		db, err := pebble.Open(dataDirectory+"/tables", &pebble.Options{FS: node.disk, DisableWAL: true})
		require.NoError(c.t, err)
		for _, groupID := range []uint32{orders.Table.GroupId, orders.Table.GroupId + 1} {
			require.NoError(c.t, db.Set(append(hashvector.AppendGroupPrefix(nil, groupID), "stray row key bytes"...), nil, pebble.NoSync))
		}
		require.NoError(c.t, errors.Join(db.Flush(), db.Close()))
		node.host.Close()
		c.startStore(node)

		problems := strings.Join(c.checkCluster().Problems, "\n")
		require.Contains(c.t, problems, "replicas differ")
		require.Contains(c.t, problems, "store 3: 1 keys are outside all its replicas")
	})
}

func TestCheckReportsAnUnreachableStore(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.createTable("orders", "", 1)
		c.stores[2].kill()
		require.Contains(c.t, strings.Join(c.checkCluster().Problems, "\n"), "store 3: not inspected")
	})
}

// The end of a move is normally saved with a delay. A later move of the same
// partition must not be saved without it, or the next leader would run both.
func TestEndedMoveIsNotResumedBesideALaterOne(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		orders := c.createTable("orders", "", 1)
		route := c.listPartitions(orders)[0].Route
		moveTo := func(storeID uint64) error {
			return c.client.ChangePartitions(c.ctx, newMove(orders, route.Partition.PartitionId, fmt.Sprint(storeID)))
		}
		leader, isStarted := c.findLeader(), make(chan struct{}, 1)
		require.NoError(c.t, moveTo(route.LeaderStoreId%3+1))
		c.network.SetInterceptor(func(frame simnet.Frame) bool {
			if frame.Method == protocol.MethodAdmin {
				wait.Notify(isStarted)
			}
			return frame.Method == protocol.MethodAdmin
		})
		result := make(chan error, 1)
		go func() { result <- moveTo(route.LeaderStoreId) }()
		<-isStarted
		leader.kill()
		require.Len(c.t, c.getStatus().Operators, 1)
		c.network.SetInterceptor(nil)
		require.NoError(c.t, <-result)
	})
}
