package controller_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/tool/backup"
)

func (c *testCluster) newBackupConfig() backup.Config {
	return backup.Config{Pool: c.pool, Controller: c.client, Directory: filepath.Join(c.t.TempDir(), "backup")}
}

func TestBackupOmitsAPreparedWriteWhosePrimaryIsDropped(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		staging, archive := c.createTable("staging", "", 1), c.createArchive()
		require.NoError(c.t, c.insertRows(archive, 2, 0, 1))
		c.loseWrites(func(request *protocol.WriteRequest) bool {
			return request.GetStep().GetAction() > protocol.TransactionStep_PREPARE
		})
		_, err := c.rows.Mutate(c.ctx, c.newMutation(kvclient.Insert, staging, 1, 7), c.newMutation(kvclient.Insert, archive, 1, 7))
		require.True(c.t, sqlerror.HasCode(err, sqlerror.OutcomeUnknown), "%v", err)
		c.rows.Close() // The router dies.
		c.network.SetInterceptor(nil)
		require.NoError(c.t, c.changeSchema(newDropTable(staging.Table.Id)))
		summary, err := backup.Create(c.ctx, c.newBackupConfig())
		require.NoError(c.t, err)
		require.EqualValues(c.t, 1, summary.RowCount)
	})
}

func TestRestoreRefusesABackupOfALaterClusterVersion(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		orders, config := c.createTable("orders", "", 1), c.newBackupConfig()
		_, err := backup.Create(c.ctx, config)
		require.NoError(c.t, err)
		require.NoError(c.t, c.changeSchema(newDropTable(orders.Table.Id)))
		defer c.holdClusterVersion(clusterversion.Oldest)()
		_, err = backup.Restore(c.ctx, config)
		require.ErrorContains(c.t, err, "finish its upgrade first; nothing was changed")
	})
}

func TestRestoreOmitsTheTemporaryTablesOfVersion4(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		defer c.holdClusterVersion(clusterversion.V4)()
		orders, temporary, config := c.createTable("orders", "", 1), c.createTemporaryTable(), c.newBackupConfig()
		require.NoError(c.t, c.insertRows(temporary, 1, 0, 1))
		summary, err := backup.Create(c.ctx, config)
		require.NoError(c.t, err)
		require.EqualValues(c.t, 1, summary.RowCount)
		require.NoError(c.t, c.changeSchema(newDropTable(orders.Table.Id)))
		require.NoError(c.t, c.changeSchema(newDropTable(temporary.Table.Id)))
		_, err = backup.Restore(c.ctx, config)
		require.NoError(c.t, err)
		current, err := c.watcher.Refresh(c.ctx)
		require.NoError(c.t, err)
		require.Len(c.t, current.Catalog.Tables, 1)
	})
}

func TestDropIndexKeepsAKeyOfTheAutoIncrementColumn(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		request := newCreateTable("orders", "", 1)
		table := request.GetCreateTable().Table
		table.Columns[2].AutoIncrement = true
		for _, name := range []string{"first", "second"} {
			table.Indexes = append(table.Indexes, &protocol.Index{Name: name, ColumnIds: []uint32{3}, Global: &protocol.GlobalIndex{}})
		}
		require.NoError(c.t, c.changeSchema(newCreateDatabase("shop")))
		require.NoError(c.t, c.changeSchema(request))
		tableID := c.getTable("orders").Table.Id
		require.NoError(c.t, c.changeSchema(newDropIndex(tableID, "first")))
		err := c.changeSchema(newDropIndex(tableID, "second"))
		require.True(c.t, sqlerror.HasCode(err, sqlerror.WrongAutoIncrementKey), "%v", err)
	})
}

// Earlier releases could drop the last key of such a column, and their backups hold the result.
func TestRestoreAcceptsAnAutoIncrementColumnWithoutAKey(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		request := newCreateTable("orders", "", 1)
		table := request.GetCreateTable().Table
		table.Columns[2].AutoIncrement = true
		table.Indexes = []*protocol.Index{{Name: "by_order", ColumnIds: []uint32{2}, Global: &protocol.GlobalIndex{}}}
		require.NoError(c.t, c.changeSchema(newCreateDatabase("shop")))
		require.NoError(c.t, c.changeSchema(request))
		require.NoError(c.t, c.insertRows(c.getTable("orders"), 1, 0, 3))
		config := c.newBackupConfig()
		_, err := backup.Create(c.ctx, config)
		require.NoError(c.t, err)
		require.NoError(c.t, c.changeSchema(newDropDatabase("shop")))
		summary, err := backup.Restore(c.ctx, config)
		require.NoError(c.t, err)
		require.EqualValues(c.t, 3, summary.RowCount)
	})
}
