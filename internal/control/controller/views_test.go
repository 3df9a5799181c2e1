package controller_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// A router of cluster version 4 sends no ChangeViews.Expected.
func TestRenameByOldRouterLosesNoReplacement(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.createTable("orders", "", 1)
		changeViews := func(name, text string, dropped ...*protocol.RenameTable) error {
			change := &protocol.ChangeViews{Database: "shop", Dropped: dropped, Created: &protocol.View{Name: name, Sql: text}}
			return c.changeSchema(&protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_ChangeViews{ChangeViews: change}})
		}
		report := &protocol.RenameTable{Database: "shop", Name: "report"}
		require.NoError(c.t, changeViews("report", "select 1"))
		require.NoError(c.t, changeViews("Report", "select 2", report))
		err := changeViews("renamed", "select 1", report)
		require.True(c.t, sqlerror.HasCode(err, sqlerror.TableDefinitionChanged), "error %v", err)
		require.NoError(c.t, changeViews("renamed", "select 2", report))

		// strings.EqualFold separates these names, and the catalog does not.
		require.NoError(c.t, changeViews("items", "select 1"))
		require.NoError(c.t, changeViews("İtems", "select 2", &protocol.RenameTable{Database: "shop", Name: "İtems"}))
	})
}
