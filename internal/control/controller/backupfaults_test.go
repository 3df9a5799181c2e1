package controller_test

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/tool/backup"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

func TestBackupStartsOverAfterATruncation(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		request := newCreateTable("staging", "", 1)
		request.GetCreateTable().Table.Columns[0].AutoIncrement = true
		require.NoError(c.t, c.changeSchema(newCreateDatabase("shop")))
		require.NoError(c.t, c.changeSchema(request))
		var isTruncated atomic.Bool
		truncation, result := newTruncateTable(c.getTable("staging").Table.Id), make(chan error, 1)
		c.network.SetInterceptor(func(frame simnet.Frame) bool {
			if frame.Method != protocol.MethodAllocateAutoIncrement || isTruncated.Swap(true) {
				return false
			}
			go func() {
				result <- c.changeSchema(truncation)
				frame.Deliver()
			}()
			return true
		})
		_, err := backup.Create(c.ctx, c.newBackupConfig())
		require.NoError(c.t, err)
		require.NoError(c.t, <-result)
	})
}

func TestBackupOmitsAStoreThatIsTooSlowForThePause(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		require.NoError(c.t, c.insertRows(c.createTable("orders", "", 3), 1, 0, 5))
		c.network.SetInterceptor(func(frame simnet.Frame) bool {
			isDelayed := frame.Method == protocol.MethodPin && frame.Kind == transport.KindRequest && frame.To == c.stores[1].name
			if isDelayed {
				frame.DeliverAfter(400 * time.Millisecond)
			}
			return isDelayed
		})
		summary, err := backup.Create(c.ctx, c.newBackupConfig())
		require.NoError(c.t, err)
		require.EqualValues(c.t, 5, summary.RowCount)
	})
}

func TestBackupHasTheFormatVersionOfItsCatalog(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		config := c.newBackupConfig()
		_, err := backup.Create(c.ctx, config)
		require.NoError(c.t, err)
		manifest, err := os.ReadFile(filepath.Join(config.Directory, "MANIFEST"))
		require.NoError(c.t, err)
		require.EqualValues(c.t, clusterversion.Latest, binary.BigEndian.Uint32(manifest[len("hotsplit backup\n"):]))
	})
}

func TestBackupOmitsTheValuesOfDroppedColumns(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		request := newCreateTable("orders", "", 1)
		table := request.GetCreateTable().Table
		table.Columns = append(table.Columns, &protocol.Column{Id: 5, Name: "tax", Type: table.Columns[2].Type})
		table.NextColumnId = 6
		require.NoError(c.t, c.changeSchema(newCreateDatabase("shop")))
		require.NoError(c.t, c.changeSchema(request))
		schema := c.getTable("orders")
		row := []rowcodec.Value{rowcodec.NewInt(1), rowcodec.NewInt(2), rowcodec.NewInt(3), rowcodec.NewInt(4)}
		encoded, err := schema.AppendRow(nil, row)
		require.NoError(c.t, err)
		_, err = c.rows.Mutate(c.ctx, kvclient.Mutation{Kind: kvclient.Insert, Schema: schema, Key: schema.AppendKey(nil, row), Row: encoded})
		require.NoError(c.t, err)
		require.NoError(c.t, c.changeSchema(newUpdateTable(schema.Table, func(table *protocol.Table) {
			table.Columns = append(table.Columns[:2], table.Columns[3])
		})))

		config := c.newBackupConfig()
		_, err = backup.Create(c.ctx, config)
		require.NoError(c.t, err)
		manifest, err := backup.Verify(c.ctx, config.Directory)
		require.NoError(c.t, err)
		var values []rowcodec.Value
		require.NoError(c.t, backup.ReadDataFile(config.Directory, manifest.Files[0], func(_ uint32, encoded []byte) (err error) {
			values, err = schema.DecodeRow(values, encoded)
			return err
		}))
		require.Equal(c.t, []rowcodec.Value{row[0], row[1], {}, row[3]}, values)
	})
}
