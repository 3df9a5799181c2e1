package controller_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/tool/backup"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// A restore stalls at each of its changes in turn. Its rerun completes, and the cluster is in use when the first run continues.
func TestStalledRestoreChangesNothingAfterItsRerun(t *testing.T) {
	for stallIndex, name := range []string{"drop", "create database", "create table", "accounts", "publish"} {
		runClusterSubtest(t, name, func(c *testCluster) {
			setAccounts := func() {
				current, err := c.watcher.Refresh(c.ctx)
				require.NoError(c.t, err)
				decoded, err := accounts.Decode(current.Catalog)
				require.NoError(c.t, err)
				encoded, err := decoded.Encode()
				require.NoError(c.t, err)
				isSwapped, err := c.watcher.SetPrivileges(c.ctx, current.Catalog.PrivilegesVersion, encoded)
				require.True(c.t, isSwapped, err)
			}
			setAccounts()
			orders, config := c.createTable("orders", "", 1), c.newBackupConfig()
			require.NoError(c.t, c.insertRows(orders, 1, 0, 1))
			_, err := backup.Create(c.ctx, config)
			require.NoError(c.t, err)
			require.NoError(c.t, c.changeSchema(newDropTable(orders.Table.Id)))

			stalledConfig, result := config, make(chan error, 1)
			stalledConfig.Pool = transport.NewPool(c.network.NewHost("stalled"))
			defer stalledConfig.Pool.Close()
			stalledConfig.Controller = controlclient.New(stalledConfig.Pool, c.addresses)
			isHolding, release := c.holdChangesFrom("stalled", stallIndex)
			go func() {
				_, err := backup.Restore(c.ctx, stalledConfig)
				result <- err
			}()
			c.waitUntil("the first run stalls", isHolding)
			_, err = backup.Restore(c.ctx, config)
			require.NoError(c.t, err)
			setAccounts()
			require.NoError(c.t, c.insertRows(c.getTable("orders"), 1, 1, 1))
			expected := c.watcher.Get().Catalog
			release()
			require.Error(c.t, <-result)
			current, err := c.watcher.Refresh(c.ctx)
			require.NoError(c.t, err)
			require.Equal(c.t, expected.Version, current.Catalog.Version)
			orders = c.getTable("orders")
			require.Equal(c.t, 2, c.countRows(orders, orders.Primary))
		})
	}
}

// holdChangesFrom lets passedCount distinct changes of the schema or the accounts from host pass, and holds the later ones.
func (c *testCluster) holdChangesFrom(host string, passedCount int) (isHolding func() bool, release func()) {
	var mu sync.Mutex
	var held []simnet.Frame
	isPassed := map[string]bool{} // By request.
	c.network.SetInterceptor(func(frame simnet.Frame) bool {
		if frame.From != host || frame.Kind != transport.KindRequest || frame.Method != protocol.MethodChangeSchema && frame.Method != protocol.MethodSetPrivileges {
			return false
		}
		mu.Lock()
		defer mu.Unlock()
		if request := string(frame.Payload); isPassed[request] || len(isPassed) < passedCount {
			isPassed[request] = true
			return false
		}
		held = append(held, frame)
		return true
	})
	listHeld := func() []simnet.Frame {
		mu.Lock()
		defer mu.Unlock()
		return held
	}
	return func() bool { return len(listHeld()) > 0 }, func() {
		c.network.SetInterceptor(nil)
		for _, frame := range listHeld() {
			frame.Deliver()
		}
	}
}

func TestRestoreContinuesBesideUnrelatedNewTable(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		orders, items, config := c.createTable("orders", "", 1), c.createTable("items", "", 1), c.newBackupConfig()
		require.NoError(c.t, c.insertRows(items, 1, 0, 1))
		_, err := backup.Create(c.ctx, config)
		require.NoError(c.t, err)
		require.NoError(c.t, c.changeSchema(newDropTable(orders.Table.Id)))
		require.NoError(c.t, c.changeSchema(newDropTable(items.Table.Id)))

		result := make(chan error, 1)
		config.Pool = transport.NewPool(c.network.NewHost("stalled"))
		defer config.Pool.Close()
		config.Controller = controlclient.New(config.Pool, c.addresses)
		const changeCountBeforeSecondTable = 3
		isHolding, release := c.holdChangesFrom("stalled", changeCountBeforeSecondTable)
		go func() {
			_, err := backup.Restore(c.ctx, config)
			result <- err
		}()
		c.waitUntil("the restore stalls", isHolding)
		c.createTable("unrelated", "", 1)
		release()
		require.NoError(c.t, <-result)
		_, err = c.watcher.Refresh(c.ctx)
		require.NoError(c.t, err)
		items = c.getTable("items")
		require.Equal(c.t, 1, c.countRows(items, items.Primary))
	})
}

// The rerun's tables are in use, and one is dropped, when the first run continues to create them.
func TestStalledRestoreCreatesNoTableAfterItsRerun(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		orders, items, config := c.createTable("orders", "", 1), c.createTable("items", "", 1), c.newBackupConfig()
		_, err := backup.Create(c.ctx, config)
		require.NoError(c.t, err)
		require.NoError(c.t, c.changeSchema(newDropTable(orders.Table.Id)))
		require.NoError(c.t, c.changeSchema(newDropTable(items.Table.Id)))

		stalledConfig, result := config, make(chan error, 1)
		stalledConfig.Pool = transport.NewPool(c.network.NewHost("stalled"))
		defer stalledConfig.Pool.Close()
		stalledConfig.Controller = controlclient.New(stalledConfig.Pool, c.addresses)
		const namespaceChangeCount = 2
		isHolding, release := c.holdChangesFrom("stalled", namespaceChangeCount)
		go func() {
			_, err := backup.Restore(c.ctx, stalledConfig)
			result <- err
		}()
		c.waitUntil("the first run stalls", isHolding)
		_, err = backup.Restore(c.ctx, config)
		require.NoError(c.t, err)
		require.NoError(c.t, c.changeSchema(newDropTable(c.getTable("orders").Table.Id)))
		release()
		require.ErrorContains(c.t, <-result, "this run has stopped")
		current, err := c.watcher.Refresh(c.ctx)
		require.NoError(c.t, err)
		require.Len(c.t, current.Catalog.Tables, 1)
	})
}
