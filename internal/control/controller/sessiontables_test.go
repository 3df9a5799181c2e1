package controller_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/tool/backup"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// newTemporaryName returns the name of a table of a new session, whose lock is renewed until the test's cluster stops.
func (c *testCluster) newTemporaryName() string {
	lock := &protocol.NamedLock{Name: catalog.NewSessionLockName(), Token: 1, OwnsTables: true}
	_, err := c.client.ChangeNamedLock(c.ctx, protocol.NamedLockRequest_ACQUIRE, lock)
	require.NoError(c.t, err)
	go func() {
		for wait.Sleep(c.ctx, protocol.NamedLockLease/4) == nil {
			_, _ = c.client.ChangeNamedLock(c.ctx, protocol.NamedLockRequest_RENEW, lock) // It fails once the cluster stops.
		}
	}()
	return catalog.FormatSessionTableName(catalog.TemporaryPrefix, lock.Name, 1)
}

func (c *testCluster) createTemporaryTable() *rowcodec.Schema {
	return c.createTable(c.newTemporaryName(), "", 1)
}

func TestTemporaryTablesAreNoChangeOfTheFeed(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.createTemporaryTable()
		require.NoError(c.t, c.client.SetSettings(c.ctx, &protocol.ClusterSettings{ArchiveLocation: "/archive"}))
		syncFeed := func(request *protocol.SyncFeedRequest) *protocol.SyncFeedResponse {
			response, err := c.client.SyncFeed(c.ctx, request)
			require.NoError(c.t, err)
			return response
		}
		syncFeed(&protocol.SyncFeedRequest{Epoch: syncFeed(&protocol.SyncFeedRequest{}).Status.Record.Epoch, Starts: true})
		getChangeAfter := func(version uint64) *protocol.CatalogChange {
			return syncFeed(&protocol.SyncFeedRequest{CatalogVersion: version, UntilTimestamp: uint64(c.pool.GetClock().Get())}).Change
		}
		first := getChangeAfter(0).Changed
		require.Empty(c.t, first.Tables)
		require.False(c.t, c.dropAndCheckRetention(c.createTemporaryTable()))
		require.Nil(c.t, getChangeAfter(first.Version))
		require.True(c.t, c.dropAndCheckRetention(c.createTable("orders", "", 1)), "no collector has archived its drop")
	})
}

func TestTemporaryTablesCannotFillTheCatalog(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.createTable("orders", "", 1)
		createLargeTable := func(name string) error {
			request := newCreateTable(name, "", 1)
			request.GetCreateTable().Table.Columns[2].Comment = strings.Repeat("x", 250_000)
			return c.changeSchema(request)
		}
		var err error
		for err == nil {
			err = createLargeTable(c.newTemporaryName())
		}
		require.ErrorContains(c.t, err, "the cluster's temporary tables")
		require.NoError(c.t, createLargeTable("large"))
	})
}

func TestNamedLocksDoNotLimitSessionTables(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.findLeader().controller.TakeAllNamedLocks()
		_, err := c.client.ChangeNamedLock(c.ctx, protocol.NamedLockRequest_ACQUIRE, &protocol.NamedLock{Name: "refused", Token: 1})
		require.True(c.t, sqlerror.HasCode(err, sqlerror.CapacityExceeded), "error %v", err)
		c.createTemporaryTable()
	})
}

func TestReleaseOfNamedLockOvertakesItsAcquisition(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		changeLock := func(action protocol.NamedLockRequest_Action, token uint64) (holderToken uint64) {
			holder, err := c.client.ChangeNamedLock(c.ctx, action, &protocol.NamedLock{Name: "job", Token: token})
			require.NoError(c.t, err)
			return holder.Token
		}
		changeLock(protocol.NamedLockRequest_RELEASE, 1)
		require.Zero(c.t, changeLock(protocol.NamedLockRequest_ACQUIRE, 1))
		require.EqualValues(c.t, 3, changeLock(protocol.NamedLockRequest_ACQUIRE, 3))
	})
}

func TestLoadingTableCannotBeTruncated(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		require.NoError(c.t, c.changeSchema(newCreateDatabase("shop")))
		request := newCreateTable("orders", "", 1)
		request.GetCreateTable().Table.LoadId = 7
		require.NoError(c.t, c.changeSchema(request))
		require.ErrorContains(c.t, c.changeSchema(newTruncateTable(c.getTable("orders").Table.Id)), "is still being loaded")
	})
}

func TestBackupBesideSchemaChanges(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.fillTable(c.createTable("orders", "", 1))
		c.fillTable(c.createTemporaryTable())
		var changes sync.WaitGroup
		defer changes.Wait()
		defer c.network.SetInterceptor(nil)
		c.network.SetInterceptor(func(frame simnet.Frame) bool { // A change starts in each attempt.
			request := &protocol.PinRequest{}
			if frame.Method != protocol.MethodPin || frame.Kind != transport.KindRequest ||
				request.UnmarshalVT(frame.Payload) != nil || request.Step != protocol.PinRequest_PIN || request.StoreId != c.stores[0].identity.StoreId {
				return false
			}
			change := newCreateDatabase(fmt.Sprint("changed", request.BackupId))
			changes.Go(func() { require.NoError(c.t, c.changeSchema(change)) })
			frame.DeliverAfter(50 * time.Millisecond)
			return true
		})
		summary, err := backup.Create(c.ctx, c.newBackupConfig())
		require.NoError(c.t, err)
		require.Equal(c.t, 1, summary.TableCount)
		require.EqualValues(c.t, sellerCount*ordersPerSeller, summary.RowCount)
	})
}

func TestCatalogPauseDelaysChangeOfAccounts(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.replacePrivileges("old")
		startTime := time.Now()
		c.newBackupConfig().Controller.PauseCatalog(c.ctx, c.watcher.Get().Catalog, time.Second)
		c.replacePrivileges("new")
		require.GreaterOrEqual(c.t, time.Since(startTime), time.Second)
	})
}

func TestTemporaryTablesOutdateNoExpectedCatalogVersion(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		orders, items := c.createTable("orders", "", 1), c.createTable("items", "", 1)
		dropOrders, dropItems, version := newDropTable(orders.Table.Id), newDropTable(items.Table.Id), c.watcher.Get().GetVersion()
		dropOrders.ExpectedCatalogVersion, dropItems.ExpectedCatalogVersion = version, version
		c.createTemporaryTable()
		require.NoError(c.t, c.changeSchema(dropOrders))
		require.ErrorContains(c.t, c.changeSchema(dropItems), "was planned for version")
	})
}
