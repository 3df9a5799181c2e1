package controller_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/backup"
)

func TestRestoreKeepsTableGroups(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		orders := c.createTable("orders", "", 1)
		c.createTable("sellers", "", 1)
		c.createTable("items", c.watcher.Get().GetGroupByID(orders.Table.GroupId).Name, 1)
		request := newCreateGroup("wide")
		request.GetCreateTableGroup().Layout = &protocol.KeyLayout{LastHashBits: 20}
		require.NoError(c.t, c.changeSchema(request))
		config := c.newBackupConfig()
		_, err := backup.Create(c.ctx, config)
		require.NoError(c.t, err)
		require.NoError(c.t, c.changeSchema(newDropDatabase("shop")))
		_, err = backup.Restore(c.ctx, config)
		require.NoError(c.t, err)

		require.NoError(c.t, c.changeSchema(newCreateTable("events", "wide", 1)))
		require.Equal(c.t, c.getTable("orders").Table.GroupId, c.getTable("items").Table.GroupId)
		require.NotEqual(c.t, c.getTable("orders").Table.GroupId, c.getTable("sellers").Table.GroupId)
		require.EqualValues(c.t, 20, c.getTable("events").Table.Layout.LastHashBits)
	})
}
