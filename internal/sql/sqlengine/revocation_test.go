package sqlengine

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

// delayedEngine gets an accounts version only when the test delivers it.
type delayedEngine struct {
	*Engine
	t        *testing.T
	received chan struct{}
	released chan struct{}
}

func (f *fixture) startDelayedEngine(t *testing.T) *delayedEngine {
	e := &delayedEngine{t: t, received: make(chan struct{}, 8), released: make(chan struct{})}
	pool, version := transport.NewPool(transport.TCP{}), uint64(0)
	e.Engine = f.startEngineOnPool(t, pool, 0, func(snapshot *catalog.Snapshot) {
		if version != 0 && snapshot.Catalog.PrivilegesVersion > version {
			e.received <- struct{}{}
			select {
			case <-e.released:
			case <-t.Context().Done():
			}
		}
		version = snapshot.Catalog.PrivilegesVersion
	})
	pool.ReportAccounts(transport.AccountsReport{GetVersion: e.GetEnforcedAccountsVersion})
	return e
}

// deliverAccounts installs and enforces the version that is held back.
func (e *delayedEngine) deliverAccounts() {
	previous := e.getAccounts().version
	e.released <- struct{}{}
	clustertest.WaitUntil(e.t, time.Minute, func() error {
		if e.getAccounts().version == previous {
			return fmt.Errorf("the accounts version is still %d", previous)
		}
		return nil
	})
	e.EnforceAccounts(e.t.Context())
}

// recordDisconnection makes the engine able to close the session.
func (c *client) recordDisconnection() (isClosed *atomic.Bool) {
	isClosed = &atomic.Bool{}
	c.options.CloseConnection = func() {
		isClosed.Store(true)
		c.Close()
	}
	return isClosed
}

func createClerk(t *testing.T) (f *fixture, root *client) {
	f = startFixture(t)
	root = f.connectToNewDatabase(t, "shop")
	root.mustRun("CREATE TABLE items (id INT AUTO_INCREMENT PRIMARY KEY)")
	root.mustRun("CREATE TABLE notes (id INT PRIMARY KEY)")
	root.mustRun("CREATE USER clerk")
	root.mustRun("GRANT ALL ON *.* TO clerk")
	return f, root
}

// A paused router finds the reply with the earlier version in its socket, and needs a round trip for the revocation.
func TestEarlierAccountsVersionConfirmsNoRevokedAccess(t *testing.T) {
	for _, revocation := range []string{"ALTER USER clerk ACCOUNT LOCK", "REVOKE INSERT ON *.* FROM clerk"} {
		t.Run(revocation, func(t *testing.T) {
			f, root := createClerk(t)
			engine := f.startDelayedEngine(t)
			root.mustRun("CREATE USER other")
			<-engine.received
			root.mustRun(revocation)
			clerk := f.connectToEngine(t, engine.Engine, "clerk")
			isClosed := clerk.recordDisconnection()
			clerk.mustRun("SET hotsplit_check_inserts = OFF")
			clerk.mustRun("BEGIN")
			clerk.mustRun("INSERT INTO shop.notes VALUES (1)")
			clerk.EndStatement()
			engine.deliverAccounts()
			engine.deliverAccounts()
			require.True(t, isClosed.Load(), "the session can commit its insert")
		})
	}
}

func TestLateRouterKeepsSessionThatNoLongerUsesRevokedGrants(t *testing.T) {
	f, root := createClerk(t)
	engine := f.startDelayedEngine(t)
	clerk := f.connectToEngine(t, engine.Engine, "clerk")
	isClosed := clerk.recordDisconnection()
	clerk.mustRun("SELECT * FROM shop.notes")
	clerk.EndStatement()
	root.mustRun("REVOKE DELETE ON *.* FROM clerk")
	engine.deliverAccounts()
	for _, statement := range []string{"SELECT * FROM shop.notes", "BEGIN", "INSERT INTO shop.notes VALUES (1)"} {
		clerk.mustRun(statement)
		clerk.EndStatement()
	}
	root.mustRun("DROP USER IF EXISTS other")
	engine.deliverAccounts()
	require.False(t, isClosed.Load())
	clerk.mustRun("COMMIT")
}

func TestLateRouterKeepsFirstTransactionAfterRevocation(t *testing.T) {
	f, root := createClerk(t)
	engine := f.startDelayedEngine(t)
	clerk := f.connectToEngine(t, engine.Engine, "clerk")
	isClosed := clerk.recordDisconnection()
	clerk.mustRun("SELECT * FROM shop.notes")
	clerk.EndStatement()
	root.mustRun("REVOKE DELETE ON *.* FROM clerk")
	engine.deliverAccounts()
	for _, statement := range []string{"BEGIN", "INSERT INTO shop.notes VALUES (1)"} {
		clerk.mustRun(statement)
		clerk.EndStatement()
	}
	root.mustRun("DROP USER IF EXISTS other")
	engine.deliverAccounts()
	require.False(t, isClosed.Load())
	clerk.mustRun("COMMIT")
}

// The fast path caches the answers of CheckTablePrivilege across statements.
func TestLateRouterInterruptsStatementWithCachedGrants(t *testing.T) {
	f, root := createClerk(t)
	engine := f.startDelayedEngine(t)
	clerk := f.connectToEngine(t, engine.Engine, "clerk")
	clerk.mustRun("SELECT * FROM shop.notes")
	clerk.EndStatement()
	root.mustRun("REVOKE SELECT ON *.* FROM clerk")
	ctx := clerk.StartStatement(t.Context(), time.Now())
	defer context.AfterFunc(ctx, clerk.EndStatement)()
	engine.deliverAccounts()
	require.ErrorIs(t, ctx.Err(), context.Canceled)
}

func TestLateRouterShowsAutoIncrementCounter(t *testing.T) {
	f, root := createClerk(t)
	root.mustRun("ALTER TABLE items AUTO_INCREMENT = 5000")
	engine := f.startDelayedEngine(t)
	root.mustRun("DROP USER clerk")
	engine.released <- struct{}{} // The version is installed, but not enforced.
	require.Contains(t, f.connectToEngine(t, engine.Engine, "root").mustRun("SHOW CREATE TABLE shop.items"), "AUTO_INCREMENT=5000")
}

func TestShowCreateTableReportsUnavailableCounter(t *testing.T) {
	f, root := createClerk(t)
	root.mustRun("ALTER TABLE items AUTO_ID_CACHE = 1024")
	root.mustRun("SELECT * FROM items") // It loads the routes, without which no partition could confirm the accounts.
	f.processes.Controllers[0].Kill()
	root.expect("SHOW CREATE TABLE items", "error 1213") // A dump without the counter would repeat ids.

	// The controller fails after it has confirmed the catalog.
	ctx, cancel := context.WithTimeout(t.Context(), 2*optionalRefreshTimeout)
	defer cancel()
	x, finish := root.startExecution(ctx, "", new(error))
	defer finish()
	_, err := x.peekAutoIncrement(x.snapshot.GetTable("shop", "items").Table)
	require.Error(t, err)
}

// A failover can outlast the statement's refresh of the catalog.
func TestShowCreateTableReadsCounterAfterFailedRefresh(t *testing.T) {
	_, root := createClerk(t)
	root.mustRun("INSERT INTO items VALUES (500)")
	x, finish := root.startExecution(t.Context(), "", new(error))
	defer finish()
	x.isCatalogUnconfirmed = true
	next, err := x.peekAutoIncrement(x.snapshot.GetTable("shop", "items").Table)
	require.NoError(t, err)
	require.Greater(t, next, uint64(500))
}

func TestRevokedAccessChangesNothingAtTheController(t *testing.T) {
	f, root := createClerk(t)
	engine := f.startDelayedEngine(t)
	root.mustRun("DROP USER clerk")
	var running sync.WaitGroup
	for _, statement := range []string{"INSERT INTO shop.items VALUES (2147483647)", "SELECT GET_LOCK('job', 0)"} {
		clerk := f.connectToEngine(t, engine.Engine, "clerk")
		running.Go(func() { clerk.expect(statement, "error 1213") })
	}
	running.Wait()
	root.expect("SELECT IS_FREE_LOCK('job')", "1")
	root.expect("INSERT INTO items VALUES ()", "affected 1, id 1")
}

// The fixture does not call EnforceAccounts, so the statements always precede it.
func TestLockedAccountNeitherKillsNorReadsMetadata(t *testing.T) {
	f, root := createClerk(t)
	initial, disconnect := context.WithCancel(t.Context())
	network := &disconnectableNetwork{initial: initial}
	engine := f.startEngineWith(t, network, 0)
	network.isDown.Store(true)
	disconnect()
	root.mustRun("ALTER USER clerk ACCOUNT LOCK")
	target := f.connectToEngine(t, engine, "root")
	isClosed := target.recordDisconnection()
	clients := map[string]*client{}
	for _, statement := range []string{
		fmt.Sprint("KILL ", target.options.ConnectionID), "SHOW STORES", "SHOW PROCESSLIST", "SHOW GRANTS FOR root@localhost",
		"SELECT * FROM information_schema.tables", "SELECT * FROM mysql.user",
		"EXPLAIN SELECT * FROM shop.notes", "ANALYZE TABLE shop.notes", "LOCK TABLES shop.notes READ", "FLUSH TABLES",
	} {
		clients[statement] = f.connectToEngine(t, engine, "clerk")
	}
	network.isDown.Store(false)
	_, err := engine.watcher.Refresh(t.Context())
	require.NoError(t, err)
	var running sync.WaitGroup
	for statement, clerk := range clients {
		running.Go(func() { clerk.expect(statement, "error 1213") })
	}
	running.Wait()
	require.False(t, isClosed.Load())
}

func TestLocalKillNeedsNoController(t *testing.T) {
	f := startFixture(t)
	root, target := f.connect(t, 0, "root"), f.connect(t, 0, "root")
	isClosed := target.recordDisconnection()
	f.processes.Controllers[0].Kill()
	root.mustRun(fmt.Sprint("KILL ", target.options.ConnectionID))
	require.True(t, isClosed.Load())
}

func TestIsolatedRouterRefusesLockedAccount(t *testing.T) {
	f, root := createClerk(t)
	initial, disconnect := context.WithCancel(t.Context())
	network := &disconnectableNetwork{initial: initial}
	engine := f.startEngineWith(t, network, 0)
	network.isDown.Store(true)
	disconnect()
	root.mustRun("ALTER USER clerk ACCOUNT LOCK")
	target := f.connectToEngine(t, engine, "root")
	isClosed := target.recordDisconnection()
	f.expectMetadataRefusals(t, engine, target)
	require.False(t, isClosed.Load())
}

// expectMetadataRefusals runs statements that need no row as clerk, among them a KILL of target.
func (f *fixture) expectMetadataRefusals(t *testing.T, engine *Engine, target *client) {
	var running sync.WaitGroup
	for _, statement := range []string{
		"SELECT * FROM mysql.user", "SHOW TABLES FROM shop", fmt.Sprint("KILL ", target.options.ConnectionID),
		"SHOW PROCESSLIST", "SHOW GRANTS FOR root@localhost", "SELECT * FROM information_schema.columns", "EXPLAIN SELECT 1",
	} {
		clerk := f.connectToEngine(t, engine, "clerk")
		running.Go(func() { clerk.expect(statement, "error 1213") })
	}
	running.Wait()
}

func TestPartitionConfirmsAccountsWithoutController(t *testing.T) {
	f, root := createClerk(t)
	late := f.startDelayedEngine(t)
	lateRoot := f.connectToEngine(t, late.Engine, "root")
	lateRoot.mustRun("SELECT * FROM shop.notes") // It loads the routes.
	root.mustRun("ALTER USER clerk ACCOUNT LOCK")
	current := f.startDelayedEngine(t)
	currentRoot := f.connectToEngine(t, current.Engine, "root")
	currentRoot.mustRun("SELECT * FROM shop.notes")
	f.processes.Controllers[0].Kill()

	f.expectMetadataRefusals(t, late.Engine, lateRoot)
	require.Contains(t, currentRoot.mustRun("SELECT user FROM mysql.user"), "clerk")
	require.Contains(t, currentRoot.mustRun("SHOW TABLES FROM shop"), "notes")
	currentRoot.mustRunAll("START TRANSACTION WITH CONSISTENT SNAPSHOT", "SELECT * FROM shop.notes")
	currentRoot.expect("SHOW TABLES FROM shop", "error 1213") // A dump could omit a table.
	currentRoot.mustRun("ROLLBACK")
}
