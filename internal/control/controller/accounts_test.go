package controller_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
)

func (c *testCluster) replacePrivileges(privileges string) {
	isSwapped, err := c.watcher.SetPrivileges(c.ctx, c.watcher.Get().Catalog.PrivilegesVersion, []byte(privileges))
	require.NoError(c.t, err)
	require.True(c.t, isSwapped)
	require.Equal(c.t, privileges, string(c.watcher.Get().Catalog.Privileges))
}

func (c *testCluster) readCatalogCopy(store *testNode) *protocol.CatalogCopy {
	request := &protocol.SurveyRequest{ClusterId: store.identity.ClusterId, KnownVersion: &protocol.CatalogCopyVersion{}}
	node := &protocol.NodeAddress{StoreId: store.identity.StoreId, Address: store.address}
	return c.client.SurveyNode(c.ctx, node, request).GetCopy()
}

func TestRolledBackSoleControllerTakesAccountsFromStores(t *testing.T) {
	runEmptyCluster(t, func(c *testCluster) {
		sole := c.controllers[0]
		c.addresses = c.addresses[:1]
		c.startController(sole)
		store := c.addStore()
		c.connectRouter()
		c.replacePrivileges("old")
		oldDisk := sole.disk.CloneAfterPowerLoss(0)
		c.replacePrivileges("newer")
		c.replacePrivileges("newest")
		sole.kill()
		store.kill()
		sole.disk = oldDisk
		c.startController(sole)
		time.Sleep(5 * time.Second)
		c.startStore(store)
		time.Sleep(5 * time.Second)

		restarted, err := c.client.StartWatcher(c.ctx, controlclient.WatcherConfig{})
		require.NoError(c.t, err)
		defer restarted.Close()
		served := restarted.Get().Catalog
		require.Equal(c.t, "newest", string(served.Privileges))
		require.GreaterOrEqual(c.t, served.PrivilegesVersion, c.readCatalogCopy(store).MinPrivilegesVersion)
		require.True(c.t, restarted.MayHaveMissedRevocation(c.ctx, served.PrivilegesVersion-1))
		c.replacePrivileges("next")
		require.Equal(c.t, "next", string(c.readCatalogCopy(store).Catalog.Privileges))
	})
}

// The removed controllers and the stores would otherwise form a read quorum for the copy of the larger group.
func TestSoleControllerSupersedesCopiesOfLargerGroup(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.replacePrivileges("granted")
		for _, node := range c.controllers[1:] {
			require.NoError(c.t, c.client.RemoveController(c.ctx, node.address))
		}
		c.waitForVoters(c.controllers[0])
		c.replacePrivileges("revoked")
		for _, store := range c.stores {
			stored := c.readCatalogCopy(store)
			require.Equal(c.t, "revoked", string(stored.Catalog.Privileges))
			require.Len(c.t, stored.Controllers, 1)
		}
	})
}

func TestRoutersAreNotLateForRevocationAfterFailover(t *testing.T) {
	const routerCount = 20
	runCluster(t, 1, func(c *testCluster) {
		var informedCount, lateCount atomic.Int64
		for index := range routerCount {
			pool := transport.NewPool(c.network.NewHost(fmt.Sprint("router", index)))
			defer pool.Close()
			var started atomic.Pointer[controlclient.Watcher]
			isInformed := false
			watcher, err := controlclient.New(pool, c.addresses).StartWatcher(c.ctx, controlclient.WatcherConfig{
				BeforeWatch: func(ctx context.Context) {
					if w := started.Load(); w != nil && !isInformed && w.Get().Catalog.PrivilegesVersion > 0 {
						if isInformed = true; w.MayHaveMissedRevocation(ctx, 0) {
							lateCount.Add(1)
						}
						informedCount.Add(1)
					}
				},
			})
			require.NoError(c.t, err)
			defer watcher.Close()
			started.Store(watcher)
		}
		c.findLeader().kill()
		c.replacePrivileges("revoked")
		c.waitUntil("all routers have the change", func() bool { return informedCount.Load() == routerCount })
		require.Zero(c.t, lateCount.Load())
	})
}

func TestFailoverKeepsMinAccountsVersion(t *testing.T) {
	for _, returnedCount := range []uint64{0, 1} {
		t.Run(fmt.Sprint(returnedCount, " earlier revocations"), func(t *testing.T) {
			runCluster(t, 3, func(c *testCluster) {
				c.waitForVoters(c.controllers...)
				for range returnedCount {
					c.replacePrivileges("returned")
				}
				// The leader waits for this router, and so fails between the commit and the fence.
				pool := transport.NewPool(c.network.NewHost("router"))
				defer pool.Close()
				var isPaused atomic.Bool
				paused, err := controlclient.New(pool, c.addresses).StartWatcher(c.ctx, controlclient.WatcherConfig{
					BeforeWatch: func(ctx context.Context) {
						if isPaused.Load() {
							<-ctx.Done()
						}
					},
				})
				require.NoError(c.t, err)
				defer paused.Close()
				time.Sleep(5 * time.Second)
				isPaused.Store(true)
				ctx, cancel := context.WithTimeout(c.ctx, 500*time.Millisecond)
				defer cancel()
				_, err = c.watcher.SetPrivileges(ctx, returnedCount, []byte("pending"))
				require.ErrorIs(c.t, err, controlclient.ErrUnavailable)
				c.findLeader().kill()
				c.waitUntil("a new leader serves", func() bool {
					_, err := c.watcher.Refresh(c.ctx)
					return err == nil
				})
				require.Equal(c.t, "pending", string(c.watcher.Get().Catalog.Privileges))
				require.False(c.t, c.watcher.MayHaveMissedRevocation(c.ctx, returnedCount))
				require.Equal(c.t, returnedCount > 0, c.watcher.MayHaveMissedRevocation(c.ctx, 0))
			})
		})
	}
}

func TestControllerRefusesRouterWithoutRevocation(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.waitForVoters(c.controllers...)
		tableID := c.createTable("orders", "", 1).Table.Id
		c.replacePrivileges("granted")
		var enforcedVersion atomic.Uint64
		enforcedVersion.Store(c.watcher.Get().Catalog.PrivilegesVersion)
		pool := transport.NewPool(c.network.NewHost("router"))
		defer pool.Close()
		pool.ReportAccounts(transport.AccountsReport{GetVersion: enforcedVersion.Load})
		client, lock := controlclient.New(pool, c.addresses), &protocol.NamedLock{Name: "job", Token: 1}
		c.replacePrivileges("revoked")

		requireRefusal := func(call func(context.Context) error) {
			ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second)
			defer cancel()
			require.ErrorIs(c.t, call(ctx), controlclient.ErrUnavailable)
		}
		requireRefusals := func() {
			requireRefusal(func(ctx context.Context) error {
				_, _, _, err := client.RaiseAutoIncrement(ctx, tableID, 1000)
				return err
			})
			requireRefusal(func(ctx context.Context) error {
				_, err := client.ChangeNamedLock(ctx, protocol.NamedLockRequest_ACQUIRE, lock)
				return err
			})
			requireRefusal(func(ctx context.Context) error { return client.Kill(ctx, &protocol.KillRequest{ConnectionId: 1 << 20}) })
			holder, err := client.ChangeNamedLock(c.ctx, protocol.NamedLockRequest_RENEW, lock)
			require.NoError(c.t, err)
			require.Zero(c.t, holder.Token)
			_, err = client.ChangeNamedLock(c.ctx, protocol.NamedLockRequest_RELEASE, lock)
			require.NoError(c.t, err)
		}
		requireRefusals()
		c.findLeader().kill()
		requireRefusals()

		defer time.AfterFunc(time.Second, func() { enforcedVersion.Add(1) }).Stop()
		first, err := client.AllocateAutoIncrement(c.ctx, tableID, 1, 0)
		require.NoError(c.t, err)
		require.EqualValues(c.t, 1, first)
	})
}

func TestStoresRefuseRouterWithoutRevocation(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.replacePrivileges("granted")
		knownVersion := c.watcher.Get().Catalog.PrivilegesVersion
		pool := transport.NewPool(c.network.NewHost("router"))
		defer pool.Close()
		pool.ReportAccounts(transport.AccountsReport{GetVersion: func() uint64 { return knownVersion }})
		c.replacePrivileges("revoked")
		err := pool.Call(c.ctx, transport.Target{Address: c.stores[0].address}, protocol.MethodRead,
			&protocol.ReadRequest{}, &protocol.ReadResponse{})
		require.ErrorIs(c.t, err, transport.ErrStaleAccounts)
	})
}
