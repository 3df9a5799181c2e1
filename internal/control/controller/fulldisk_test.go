package controller_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// fillableDisk can report that it is below the reserve, while its writes still succeed.
type fillableDisk struct {
	vfs.FS
	isFull *atomic.Bool
}

func (d fillableDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := d.FS.GetDiskUsage(path)
	if d.isFull.Load() {
		usage.UsedBytes, usage.AvailBytes = usage.TotalBytes-64<<20, 64<<20
	}
	return usage, err
}

func (c *testCluster) setDisksFull(isFull bool) {
	for _, node := range c.stores {
		node.isDiskFull.Store(isFull)
	}
	c.waitForStatus("the stores report their disks", func(status *protocol.ClusterStatus) bool {
		for _, store := range status.Stores {
			if store.Statistics.GetDiskFull() != isFull {
				return false
			}
		}
		return true
	})
}

func TestSchemaChangesWorkOnFullDisks(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		orders, notes := c.createTable("orders", "", 2), c.createTable("notes", "", 1)
		c.fillTable(orders)
		c.fillTable(notes)
		require.NoError(c.t, c.changeSchema(newCreateIndex(orders.Table.Id, &protocol.Index{Name: "first", ColumnIds: []uint32{3}})))
		kept := &protocol.Index{Name: "kept", ColumnIds: []uint32{3}, Global: &protocol.GlobalIndex{}}
		require.NoError(c.t, c.changeSchema(newCreateIndex(orders.Table.Id, kept)))
		c.setDisksFull(true)
		require.True(c.t, sqlerror.HasCode(c.insertRows(notes, 100, 0, 1), sqlerror.DiskFull))

		require.NoError(c.t, c.changeSchema(newRenameTable(notes.Table.Id, "renamed")))
		require.NoError(c.t, c.changeSchema(newDropIndex(orders.Table.Id, "first")))
		for _, global := range []*protocol.GlobalIndex{nil, {}} {
			err := c.changeSchema(newCreateIndex(orders.Table.Id, &protocol.Index{Name: "second", ColumnIds: []uint32{3}, Global: global}))
			require.True(c.t, sqlerror.HasCode(err, sqlerror.DiskFull), "%v", err)
		}
		orders = c.getTable("orders")
		require.Equal(c.t, sellerCount*ordersPerSeller, c.countRows(orders, orders.Primary))
		require.NoError(c.t, c.changeSchema(newTruncateTable(orders.Table.Id)))
		require.NoError(c.t, c.changeSchema(newDropTable(notes.Table.Id)))
		c.assertKeyCount(0)
	})
}

func TestTruncateOnFullDisksWaitsForItsSpace(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		request := newCreateTable("logs", "", 1)
		request.GetCreateTable().Table.Columns[2].Type = &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_BLOB, Length: 1<<24 - 1}
		require.NoError(c.t, c.changeSchema(newCreateDatabase("shop")))
		require.NoError(c.t, c.changeSchema(request))
		logs := c.getTable("logs")
		for orderID := range int64(5) {
			row := []rowcodec.Value{rowcodec.NewInt(1), rowcodec.NewInt(orderID), rowcodec.NewBytes(make([]byte, 512<<10))}
			encoded, err := logs.AppendRow(nil, row)
			require.NoError(c.t, err)
			_, err = c.rows.Mutate(c.ctx, kvclient.Mutation{Kind: kvclient.Insert, Schema: logs, Key: logs.AppendKey(nil, row), Row: encoded})
			require.NoError(c.t, err)
		}
		c.waitUntil("the size is reported", func() bool { return c.listPartitions(logs)[0].SizeBytes > 2<<20 })
		c.setDisksFull(true)
		result := c.startChange(newTruncateTable(logs.Table.Id))
		time.Sleep(10 * time.Second)
		require.Empty(c.t, result, "the statement has returned")
		c.setDisksFull(false)
		time.Sleep(time.Second)
		require.Len(c.t, result, 1, "the statement still waits")
		require.NoError(c.t, <-result)
	})
}

func TestFullStoreIsNoSpareForAStop(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.createTable("orders", "", 2)
		for _, isFull := range []bool{false, true, false} {
			c.stores[0].isDiskFull.Store(isFull)
			time.Sleep(10 * time.Second)
			status, err := c.client.CheckStop(c.t.Context(), []string{c.stores[1].address}, nil)
			require.NoError(c.t, err)
			require.Equal(c.t, isFull, status.StopCheck.BlockingCount > 0)
		}
	})
}
