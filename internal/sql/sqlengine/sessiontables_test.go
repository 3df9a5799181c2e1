package sqlengine

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

func TestSessionTables(t *testing.T) {
	f := startFixture(t)
	for _, test := range []struct {
		name string
		run  func(*testing.T, *fixture, *client)
	}{
		{"CopyCommitsWithoutAutocommit", testCopyCommitsWithoutAutocommit},
		{"CopyColumnTypes", testCopyColumnTypes},
		{"CopyFollowsMovedColumn", testCopyFollowsMovedColumn},
		{"CopyTypesParameters", testCopyTypesParameters},
		{"OtherSession", testOtherSessionCannotReachTemporaryTable},
		{"DropDatabase", testTemporaryTableOutlivesDatabase},
		{"RenameView", testViewCannotTakeTemporaryName},
		{"Budget", testTemporaryTablesHaveOwnBudget},
		{"Snapshot", testSnapshotIgnoresOtherTemporaryTables},
		{"SnapshotBesideSchemaChanges", testSnapshotBesideSchemaChanges},
		{"GlobalLock", testGlobalLockIgnoresTemporaryTables},
		{"ShownNames", testTemporaryTableShowsItsName},
		{"InterruptedCreation", testInterruptedCreationHasKnownOutcome},
		{"InterruptedReset", testInterruptedResetReleasesTables},
	} {
		t.Run(test.name, func(t *testing.T) { test.run(t, f, f.connectToNewDatabase(t, test.name)) })
	}
}

// connectBeside returns a root session of the other engine, in the database of c.
func (f *fixture) connectBeside(t *testing.T, c *client) *client {
	other := f.connect(t, 1, "root")
	other.mustRun("USE " + c.database)
	return other
}

func testCopyCommitsWithoutAutocommit(t *testing.T, f *fixture, c *client) {
	c.mustRun("CREATE TABLE orders SELECT 1 AS id UNION SELECT 2")
	c.mustRun("SET autocommit = 0")
	c.expect("CREATE TABLE copied SELECT * FROM orders", "affected 2")
	c.mustRun("ROLLBACK")
	f.connectBeside(t, c).expect("SELECT COUNT(*) FROM copied", "2")
	c.expect("SELECT @@autocommit", "0")
}

func testCopyColumnTypes(_ *testing.T, _ *fixture, c *client) {
	c.mustRun("CREATE TABLE orders (id INT PRIMARY KEY, seller INT NOT NULL, changed DATETIME DEFAULT NOW() ON UPDATE NOW())")
	c.mustRun("CREATE VIEW listed AS SELECT * FROM orders")
	c.mustRun("SET @rate = 1.5, sql_mode = 'STRICT_TRANS_TABLES'")
	for query, expected := range map[string]string{ // MySQL 8.4 has the same types, but for the precision of ROUND.
		"SELECT changed AS c FROM orders":                     "datetime | YES | 1",
		"SELECT changed AS c FROM listed":                     "datetime | YES | 0",
		"SELECT changed AS c FROM (SELECT * FROM orders) o":   "datetime | YES | 0",
		"SELECT seller AS c FROM orders LIMIT 1":              "int | NO | 0",
		"SELECT seller AS c, COUNT(*) AS counted FROM orders": "int | YES | 0",
		"SELECT @rate AS c":                                   "decimal(65,30) | YES | 0",
		"SELECT c FROM (SELECT @rate * 2 AS c) r":             "decimal(65,30) | YES | 0",
		"SELECT ROUND(@rate, 1) AS c":                         "decimal(65,1) | YES | 0",
	} {
		c.mustRun("CREATE TABLE copied " + query)
		c.expect("SELECT column_type, is_nullable, extra LIKE '%on update%' FROM information_schema.columns "+
			"WHERE table_schema = DATABASE() AND table_name = 'copied' AND column_name = 'c'", expected)
		c.mustRun("DROP TABLE copied")
	}
}

func testCopyFollowsMovedColumn(t *testing.T, f *fixture, c *client) {
	c.mustRun("CREATE TABLE orders (id INT PRIMARY KEY, price INT, quantity INT)")
	c.mustRun("INSERT INTO orders VALUES (1, 500, 2)")
	isMoved := false
	engine := f.startEngineOnPool(t, transport.NewPool(transport.TCP{}), 0, func(snapshot *catalog.Snapshot) {
		if !isMoved && len(snapshot.ListTables(c.database)) == 2 { // The copy exists, and has no rows yet.
			isMoved = true
			c.mustRun("ALTER TABLE orders MODIFY quantity INT AFTER id")
		}
	})
	copier := f.connectToEngine(t, engine, "root")
	copier.mustRun("USE " + c.database)
	copier.mustRun("CREATE TABLE copied SELECT * FROM orders")
	copier.expect("SELECT price, quantity FROM copied", "500 | 2")
}

func testCopyTypesParameters(_ *testing.T, _ *fixture, c *client) {
	c.mustRun("CREATE TABLE orders (total DECIMAL(8,2)) SELECT 120 AS total")
	c.mustRun("PREPARE copying FROM 'CREATE TABLE copied (total DECIMAL(8,2)) SELECT GREATEST(total, ?) AS total FROM orders'")
	c.mustRun("SET @least = '9'")
	c.mustRun("EXECUTE copying USING @least")
	c.expect("SELECT total FROM copied", "120.00")
}

func testOtherSessionCannotReachTemporaryTable(t *testing.T, f *fixture, c *client) {
	c.mustRun("CREATE TEMPORARY TABLE salaries SELECT 1 AS amount")
	database, name := c.qualifyName(ast.TableName{Name: "salaries"})
	known := f.engines[0].watcher.Get()
	other := f.connectBeside(t, c)
	other.expect("CREATE VIEW exposed AS SELECT * FROM `"+name+"`", "error 1146")
	groupName := known.GetGroupByID(known.GetTable(database, name).Table.GroupId).Name
	_, err := other.run("CREATE TABLE joined (amount BIGINT) TABLEGROUP = " + groupName)
	require.ErrorContains(t, err, "belongs to a temporary table")
}

func testTemporaryTableOutlivesDatabase(t *testing.T, f *fixture, c *client) {
	c.mustRun("CREATE TEMPORARY TABLE saved SELECT 7 AS id")
	f.connectBeside(t, c).expect("DROP DATABASE "+c.database, "affected 0")
	c.mustRun("ALTER TABLE saved ADD note INT DEFAULT 3, ADD KEY (id)")
	c.expect("SELECT * FROM saved", "7 | 3")
	c.mustRun("TRUNCATE saved")
	c.mustRun("DROP TABLE saved")
}

func testViewCannotTakeTemporaryName(_ *testing.T, _ *fixture, c *client) {
	c.mustRun("CREATE VIEW draft AS SELECT 0 AS price")
	c.mustRun("CREATE TEMPORARY TABLE prices (id INT)")
	c.expect("RENAME TABLE draft TO prices", "error 1235")
	c.expect("SHOW TABLES", "draft")
}

func testTemporaryTablesHaveOwnBudget(t *testing.T, f *fixture, c *client) {
	checks := strings.Repeat(", CHECK (id <> LENGTH('"+strings.Repeat("x", 15_000)+"'))", 14)
	for _, session := range []*client{c, f.connectBeside(t, c)} {
		for index := range 2 {
			session.mustRun(fmt.Sprintf("CREATE TEMPORARY TABLE large%d (id INT %s)", index, checks))
		}
		session.expect("CREATE TEMPORARY TABLE refused (id INT "+checks+")", "error 3170")
		session.mustRun("CREATE TEMPORARY TABLE small (id INT)")
		session.expect("ALTER TABLE small ADD note INT"+strings.ReplaceAll(checks, "CHECK", "ADD CHECK"), "error 3170")
		for _, name := range []string{"large0", "large1"} {
			session.mustRun("DROP TABLE " + name)
		}
	}
}

func testSnapshotIgnoresOtherTemporaryTables(t *testing.T, f *fixture, c *client) {
	c.mustRun("CREATE TABLE orders SELECT 1 AS id")
	c.mustRun("CREATE TEMPORARY TABLE own SELECT 2 AS id")
	c.mustRun("START TRANSACTION WITH CONSISTENT SNAPSHOT")
	c.expect("SELECT orders.id, own.id FROM orders, own", "1 | 2")
	importStatement := "SET hotsplit_import_snapshot = '" + c.mustRun("SELECT @@hotsplit_snapshot_id") + "'"
	worker := f.connectBeside(t, c)
	worker.mustRun("INSERT INTO orders VALUES (5)")
	worker.mustRun("CREATE TEMPORARY TABLE later SELECT 3 AS id")
	worker.mustRun(importStatement)
	worker.mustRun("START TRANSACTION WITH CONSISTENT SNAPSHOT")
	worker.expect("SELECT id FROM orders", "1")
	worker.expect("SELECT id FROM later", "error 1412")
}

// testSnapshotBesideSchemaChanges starts a schema change whenever the engine learns of one, and gives it time to apply.
func testSnapshotBesideSchemaChanges(t *testing.T, f *fixture, c *client) {
	c.mustRun("CREATE TABLE orders SELECT 1 AS id")
	var isChanging atomic.Bool
	var changes sync.WaitGroup
	defer changes.Wait()
	defer isChanging.Store(false)
	changeSchema := func(snapshot *catalog.Snapshot) {
		if isChanging.Load() {
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			changes.Go(func() {
				defer cancel()
				database := &protocol.Database{Name: fmt.Sprint("changed", snapshot.GetVersion())}
				_ = f.engines[0].controller.ChangeSchema(t.Context(), &protocol.ChangeSchemaRequest{
					Operation: &protocol.ChangeSchemaRequest_CreateDatabase{CreateDatabase: database},
				})
			})
			<-ctx.Done()
		}
	}
	reader := f.connectToEngine(t, f.startEngineOnPool(t, transport.NewPool(transport.TCP{}), 0, changeSchema), "root")
	reader.mustRun("USE " + c.database)
	isChanging.Store(true)
	c.mustRun("CREATE DATABASE changed")
	reader.mustRun("START TRANSACTION WITH CONSISTENT SNAPSHOT")
	reader.expect("SHOW TABLES", "orders")
}

func testGlobalLockIgnoresTemporaryTables(t *testing.T, f *fixture, c *client) {
	c.mustRun("CREATE TABLE orders SELECT 1 AS id")
	other := f.connectBeside(t, c)
	other.mustRun("CREATE TEMPORARY TABLE earlier (id INT)")
	c.mustRun("FLUSH TABLES WITH READ LOCK")
	other.mustRun("SET lock_wait_timeout = 1")
	other.mustRun("INSERT INTO earlier VALUES (1)")
	other.mustRun("CREATE TEMPORARY TABLE later SELECT id FROM orders")
	c.expect("SELECT id FROM orders", "1")
	c.mustRun("UNLOCK TABLES")
}

func testTemporaryTableShowsItsName(t *testing.T, _ *fixture, c *client) {
	c.mustRun("CREATE TEMPORARY TABLE Scratch (id INT PRIMARY KEY)")
	require.Regexp(t, `^Scratch \| 0 \| PRIMARY`, c.mustRun("SHOW INDEX FROM Scratch"))
	require.Regexp(t, `^ShownNames.Scratch \|`, c.mustRun("ANALYZE TABLE Scratch"))
	_, err := c.run("INSERT INTO Scratch VALUES (1), (1)")
	require.ErrorContains(t, err, "'Scratch.PRIMARY'")
}

// testInterruptedCreationHasKnownOutcome interrupts the statement once its table is in the catalog.
func testInterruptedCreationHasKnownOutcome(t *testing.T, f *fixture, c *client) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	engine := f.startEngineOnPool(t, transport.NewPool(transport.TCP{}), 0, func(snapshot *catalog.Snapshot) {
		if slices.ContainsFunc(snapshot.Catalog.Tables, func(table *protocol.Table) bool { return table.Database == c.database }) {
			cancel()
		}
	})
	creator := f.connectToEngine(t, engine, "root")
	creator.mustRun("USE " + c.database)
	_, err := creator.Execute(ctx, "CREATE TEMPORARY TABLE scratch SELECT 1 AS id", nil, &textSink{})
	require.True(t, sqlerror.HasCode(err, sqlerror.Interrupted), "error %v", err)
	creator.expect("SELECT * FROM scratch", "error 1146")
}

// testInterruptedResetReleasesTables ends the wait for the release of the session's lock before the release begins.
func testInterruptedResetReleasesTables(t *testing.T, f *fixture, c *client) {
	c.mustRun("CREATE TEMPORARY TABLE scratch (id INT)")
	lock := &protocol.NamedLock{Name: c.tables.lockName}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	c.Reset(ctx)
	clustertest.WaitUntil(t, time.Minute, func() error {
		if holder, err := f.engines[0].controller.ChangeNamedLock(t.Context(), protocol.NamedLockRequest_RENEW, lock); err != nil || holder.Token != 0 {
			return fmt.Errorf("the lock's holder is %v, error %w", holder, err)
		}
		return nil
	})
}
