package controller_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

func TestOverlappingReadersBesideAWriter(t *testing.T) {
	t.Run("ReadersWriteNothing", func(t *testing.T) { runWriterBesideReaders(t, writesNothing) })
	t.Run("ReadersWriteOtherRows", func(t *testing.T) { runWriterBesideReaders(t, writesOtherRows) })
	t.Run("ReadersAreNoOpWrites", func(t *testing.T) { runWriterBesideReaders(t, insertsDuplicates) })
}

type readerKind int

const (
	writesNothing readerKind = iota
	writesOtherRows
	insertsDuplicates
)

// Each reader's commit holds its shared locks for a round trip, and the readers start at even intervals.
func runWriterBesideReaders(t *testing.T, kind readerKind) {
	const readerCount, latency = 12, 20 * time.Millisecond
	runCluster(t, 3, func(c *testCluster) {
		orders, archive := c.createTable("orders", "", 1), c.createArchive()
		c.rows.UpdateClusterVersion(c.watcher.Get())
		rows := []kvclient.Mutation{c.newMutation(kvclient.Replace, orders, 1, 1), c.newMutation(kvclient.Replace, archive, 1, 1)}
		c.network.SetInterceptor(func(frame simnet.Frame) bool {
			if frame.Method != protocol.MethodWrite {
				return false
			}
			frame.DeliverAfter(latency)
			return true
		})
		_, err := c.rows.Mutate(c.ctx, rows...)
		require.NoError(c.t, err, "the write without readers")

		var isStopped atomic.Bool
		var readers sync.WaitGroup
		defer readers.Wait()
		defer isStopped.Store(true)
		for index := range readerCount {
			readers.Go(func() {
				for !isStopped.Load() {
					if kind == insertsDuplicates {
						_, err := c.rows.Mutate(c.ctx, c.newMutation(kvclient.InsertIgnore, orders, 1, 1), c.newMutation(kvclient.InsertIgnore, archive, 1, 1))
						assert.NoError(c.t, err, "the no-op write")
						time.Sleep(time.Millisecond)
						continue
					}
					transaction := c.rows.Begin()
					// The writer may abort a reader, which then starts again.
					for _, row := range rows {
						_, _ = transaction.Get(c.ctx, row.Schema, row.Key)
					}
					if kind == writesOtherRows {
						_, _ = transaction.Mutate(c.ctx, c.newMutation(kvclient.Replace, orders, int64(2+index), 1),
							c.newMutation(kvclient.Replace, archive, int64(2+index), 1))
					}
					_ = transaction.Commit(c.ctx)
					time.Sleep(time.Millisecond)
				}
			})
			time.Sleep(latency / 2)
		}
		_, err = c.rows.Mutate(c.ctx, c.newMutation(kvclient.Replace, orders, 1, 2), c.newMutation(kvclient.Replace, archive, 1, 2))
		require.NoError(c.t, err, "the write of both partitions")
		for _, row := range rows {
			time.Sleep(time.Second) // The readers overlap again.
			_, err = c.rows.Mutate(c.ctx, row)
			require.NoError(c.t, err, "the write of table %s", row.Schema.Table.Name)
		}
	})
}

// The no-op writes have a new primary key each time, and find the writers' rows through a unique index.
func TestWritersBesideUniqueDuplicates(t *testing.T) {
	for _, writerCount := range []int{1, 48} {
		t.Run(fmt.Sprintf("%dWriters", writerCount), func(t *testing.T) {
			runCluster(t, 3, func(c *testCluster) { runWritersBesideUniqueDuplicates(c, writerCount) })
		})
	}
}

func runWritersBesideUniqueDuplicates(c *testCluster, writerCount int) {
	const sessionCount, latency = 12, time.Millisecond
	var tables []*rowcodec.Schema
	for _, database := range []string{"shop", "other"} {
		request := newCreateTable("orders", "", 1)
		table := request.GetCreateTable().Table
		table.Database, table.PartitionColumnIds = database, []uint32{1}
		table.Indexes = []*protocol.Index{{Name: "by_amount", ColumnIds: []uint32{1, 3}, Unique: true}}
		require.NoError(c.t, c.changeSchema(newCreateDatabase(database)))
		require.NoError(c.t, c.changeSchema(request))
		tables = append(tables, c.watcher.Get().GetTable(database, "orders"))
	}
	c.rows.UpdateClusterVersion(c.watcher.Get())
	writeBothTables := func(kind protocol.MutationKind, orderID int64) error {
		_, err := c.rows.Mutate(c.ctx, c.newMutation(kind, tables[0], orderID, 1), c.newMutation(kind, tables[1], orderID, 1))
		return err
	}
	require.NoError(c.t, writeBothTables(kvclient.Insert, 1))
	c.network.SetInterceptor(func(frame simnet.Frame) bool {
		if frame.Method == protocol.MethodWrite {
			frame.DeliverAfter(latency)
		}
		return frame.Method == protocol.MethodWrite
	})
	var isStopped atomic.Bool
	var orderID atomic.Int64
	var sessions, writers sync.WaitGroup
	defer sessions.Wait()
	defer isStopped.Store(true)
	for range sessionCount {
		sessions.Go(func() {
			for !isStopped.Load() {
				err := writeBothTables(kvclient.InsertIgnore, 1+orderID.Add(1))
				assert.NoError(c.t, err, "the no-op write")
			}
		})
		time.Sleep(latency / 2)
	}
	for range writerCount {
		writers.Go(func() { assert.NoError(c.t, writeBothTables(kvclient.Replace, 1), "the write of both partitions") })
	}
	writers.Wait()
}

// KEY_RESERVED is not a recorded outcome, so it says nothing about an earlier copy of the prepare.
func TestReservationAdmitsRetryOfAppliedPrepare(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		orders, archive := c.createTable("orders", "", 1), c.createArchive()
		c.rows.UpdateClusterVersion(c.watcher.Get())
		rows := []kvclient.Mutation{c.newMutation(kvclient.Replace, orders, 1, 1), c.newMutation(kvclient.Replace, archive, 1, 1)}
		_, err := c.rows.Mutate(c.ctx, rows...)
		require.NoError(c.t, err)
		reader := c.rows.Begin()
		for _, row := range rows {
			_, err = reader.Get(c.ctx, row.Schema, row.Key)
			require.NoError(c.t, err)
		}
		var routerHost atomic.Value
		var isRefused atomic.Bool
		c.network.SetInterceptor(func(frame simnet.Frame) bool {
			if frame.Method == protocol.MethodWrite && frame.Kind != transport.KindRequest {
				response := &protocol.WriteResponse{}
				isPrepared := response.UnmarshalVT(frame.Payload) == nil && response.Cost != nil
				if response.Failure.GetCode() == protocol.FailureCode_KEY_RESERVED {
					isRefused.Store(true)
				}
				return isPrepared && routerHost.CompareAndSwap(nil, frame.To)
			}
			return false
		})
		readerErr, writerErr := make(chan error, 1), make(chan error, 1)
		go func() { readerErr <- reader.Commit(c.ctx) }()
		time.Sleep(20 * time.Millisecond)
		update := c.newMutation(kvclient.Replace, archive, 1, 2)
		go func() {
			_, err := c.rows.Mutate(c.ctx, update)
			writerErr <- err
		}()
		time.Sleep(750 * time.Millisecond) // The writer reserves the row.
		c.network.ResetConnections(routerHost.Load().(string))
		require.NoError(c.t, <-readerErr)
		require.NoError(c.t, <-writerErr)
		require.True(c.t, isRefused.Load(), "no retry has met the reservation")
	})
}

func TestFailedCommitEndsItsReservation(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		orders, archive := c.createTable("orders", "", 1), c.createArchive()
		c.rows.UpdateClusterVersion(c.watcher.Get())
		rows := []kvclient.Mutation{c.newMutation(kvclient.Replace, orders, 1, 1), c.newMutation(kvclient.Replace, archive, 1, 1)}
		_, err := c.rows.Mutate(c.ctx, rows...)
		require.NoError(c.t, err)
		readRows := func() error {
			reader := c.rows.Begin()
			for _, row := range rows {
				if _, err := reader.Get(c.ctx, row.Schema, row.Key); err != nil {
					return err
				}
			}
			return reader.Commit(c.ctx)
		}
		isHolding, release := c.holdWrites(func(request *protocol.WriteRequest) bool {
			return request.GetStep().GetAction() == protocol.TransactionStep_COMMIT
		})
		readerErr := make(chan error, 1)
		go func() { readerErr <- readRows() }()
		require.Eventually(c.t, isHolding, time.Second, time.Millisecond)
		ctx, cancel := context.WithTimeout(c.ctx, 750*time.Millisecond) // The writer reserves the row first.
		defer cancel()
		_, err = c.rows.Mutate(ctx, c.newMutation(kvclient.Replace, archive, 1, 2))
		require.Error(c.t, err)
		time.Sleep(50 * time.Millisecond) // The reservation ends in the background.
		release()
		require.NoError(c.t, <-readerErr)

		var isRefused atomic.Bool
		c.network.SetInterceptor(func(frame simnet.Frame) bool {
			response := &protocol.WriteResponse{}
			if frame.Method == protocol.MethodWrite && frame.Kind != transport.KindRequest &&
				response.UnmarshalVT(frame.Payload) == nil && response.Failure.GetCode() == protocol.FailureCode_KEY_RESERVED {
				isRefused.Store(true)
			}
			return false
		})
		require.NoError(c.t, readRows())
		require.False(c.t, isRefused.Load(), "a prepare got KEY_RESERVED after the writer had failed")
	})
}
