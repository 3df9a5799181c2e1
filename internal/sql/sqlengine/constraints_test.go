package sqlengine

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

func TestConstraints(t *testing.T) {
	f := startFixture(t)
	for name, run := range map[string]func(*testing.T, *fixture, string){
		"children_do_not_wait": testChildrenDoNotWait, "one_of_two_commits_fails": testOneOfTwoCommitsFails,
		"outdated_router": testOutdatedRouter, "check_beside_writes": testCheckBesideWrites, "orphan_is_reported": testOrphanIsReported,
		"generation_beside_writes": testGenerationBesideWrites,
	} {
		t.Run(name, func(t *testing.T) { run(t, f, name) })
	}
}

// startFamily returns two sessions on different engines, in a database with the parents 1 and 2.
func startFamily(t *testing.T, f *fixture, database string) (first, second *client) {
	first, second = f.connectToNewDatabase(t, database), f.connect(t, 1, "root")
	second.mustRun("USE " + database)
	first.mustRun("CREATE TABLE p (id INT PRIMARY KEY, stock INT)")
	first.mustRun("CREATE TABLE c (p_id INT, id INT, PRIMARY KEY (p_id, id), CONSTRAINT parent FOREIGN KEY (p_id) REFERENCES p (id) ON DELETE CASCADE)")
	first.mustRun("INSERT INTO p VALUES (1, 9), (2, 9)")
	second.expect("SELECT COUNT(*) FROM p JOIN c", "0")
	return first, second
}

func testChildrenDoNotWait(t *testing.T, f *fixture, database string) {
	first, second := startFamily(t, f, database)
	first.mustRun("ALTER TABLE p ADD CHECK (stock >= 7)")
	second.mustRun("SHOW TABLES")
	for index, session := range []*client{first, second} {
		session.mustRun("SET innodb_lock_wait_timeout = 1")
		session.mustRun("BEGIN")
		session.mustRun(fmt.Sprintf("INSERT INTO c VALUES (1, %d)", index))
		session.mustRun("UPDATE p SET stock = stock - 1 WHERE id = 1")
	}
	first.mustRun("COMMIT")
	second.mustRun("COMMIT")
	first.expect("SELECT stock, COUNT(*) FROM p JOIN c ON p_id = p.id GROUP BY p.id", "7 | 2")
	first.expect("UPDATE p SET stock = stock - 1 WHERE id = 1", "error 3819")
}

func testOneOfTwoCommitsFails(t *testing.T, f *fixture, database string) {
	first, second := startFamily(t, f, database)
	first.mustRun("BEGIN")
	first.mustRun("INSERT INTO c VALUES (1, 1)")
	second.mustRun("DELETE FROM p WHERE id = 1")
	first.expect("COMMIT", "error 1213")

	// Error 1062 exempts other empty scans from the validation under READ COMMITTED.
	first.mustRun("SET transaction_isolation = 'READ-COMMITTED'")
	first.mustRun("BEGIN")
	first.mustRun("DELETE FROM p WHERE id = 2")
	second.mustRun("INSERT INTO c VALUES (2, 1)")
	first.expect("INSERT INTO c VALUES (2, 1)", "error 1062")
	first.expect("COMMIT", "error 1213")
	first.expect("SELECT p.id FROM c LEFT JOIN p ON p_id = p.id", "2")
}

// testOutdatedRouter starts each statement on a router that has not yet received the schema change before it.
func testOutdatedRouter(t *testing.T, f *fixture, database string) {
	current, _ := startFamily(t, f, database)
	current.mustRun("CREATE VIEW v AS SELECT stock FROM p WHERE id = 1")
	var delivery sync.Mutex
	pool := transport.NewPool(transport.TCP{})
	engine := f.startEngineOnPool(t, pool, time.Minute, func(*catalog.Snapshot) {
		delivery.Lock()
		defer delivery.Unlock()
	})
	pool.ReportAccounts(transport.AccountsReport{GetVersion: engine.GetEnforcedAccountsVersion})
	outdated := f.connectToEngine(t, engine, "root")
	outdated.mustRun("USE " + database)
	for _, step := range []struct {
		changes             []string
		statement, expected string
	}{
		{[]string{"CREATE TABLE d (id INT PRIMARY KEY REFERENCES p (id))", "INSERT INTO d VALUES (1)"}, "DELETE FROM p WHERE id = 1", "error 1451"},
		{[]string{"ALTER TABLE c DROP FOREIGN KEY parent"}, "INSERT INTO c VALUES (3, 1)", "affected 1"},
		{[]string{"ALTER TABLE p ADD CHECK (stock > 0)"}, "UPDATE p SET stock = 0 WHERE id = 1", "error 3819"},
		{[]string{"ALTER VIEW v AS SELECT stock + 1 FROM p WHERE id = 1"}, "SELECT * FROM v", "10"},
	} {
		outdated.mustRun("SHOW TABLES")
		delivery.Lock()
		for _, change := range step.changes {
			current.mustRun(change)
		}
		var delivering sync.WaitGroup
		delivering.Go(func() {
			time.Sleep(100 * time.Millisecond)
			delivery.Unlock()
			engine.tryRefresh(t.Context())
			engine.EnforceAccounts(t.Context())
		})
		outdated.expect(step.statement, step.expected)
		delivering.Wait()
	}
}

// testCheckBesideWrites moves a violating row between keys, so that it can pass the validation's scan.
func testCheckBesideWrites(t *testing.T, f *fixture, database string) {
	altering, writing := startFamily(t, f, database)
	altering.mustRun("INSERT INTO p WITH RECURSIVE s (n) AS (SELECT 3 UNION ALL SELECT n + 1 FROM s WHERE n < 900) SELECT n, 1 FROM s")
	altering.mustRun("INSERT INTO p VALUES (1000, -1)")
	id := 1000
	defer repeatInBackground(func() {
		if _, err := writing.run(fmt.Sprintf("UPDATE p SET id = id + 1 WHERE id = %d", id)); err == nil {
			id++
		}
	})()
	for range 5 {
		altering.expect("ALTER TABLE p ADD CHECK (stock > 0)", "error 3819")
	}
}

func repeatInBackground(step func()) (stop func()) {
	var isStopped atomic.Bool
	var running sync.WaitGroup
	running.Go(func() {
		for !isStopped.Load() {
			step()
		}
	})
	return func() {
		isStopped.Store(true)
		running.Wait()
	}
}

func testGenerationBesideWrites(t *testing.T, f *fixture, database string) {
	altering, writing := startFamily(t, f, database)
	altering.mustRun("ALTER TABLE p ADD COLUMN other INT NOT NULL")
	altering.mustRun("INSERT INTO p WITH RECURSIVE s (n) AS (SELECT 3 UNION ALL SELECT n + 1 FROM s WHERE n < 900) SELECT n, n, 0 FROM s")
	random := rand.New(rand.NewPCG(1, 0))
	stop := repeatInBackground(func() {
		assignment := []string{"stock = stock + 1", "other = other + 1", "id = id + 1000"}[random.IntN(3)]
		if output, err := writing.run(fmt.Sprintf("UPDATE p SET %s WHERE id = %d", assignment, random.IntN(900))); err != nil && output != "error 1213" {
			t.Errorf("%s: %v", assignment, err)
		}
	})
	altering.mustRun("ALTER TABLE p ADD COLUMN half INT AS (stock DIV 2) NOT NULL, ADD KEY (half), ADD LOCAL KEY (half, id)")
	altering.mustRun("ALTER TABLE p ADD COLUMN code BIGINT AS (half * 10000 + id) UNIQUE")
	stop()
	altering.expect("SELECT COUNT(*), SUM(half = stock DIV 2 AND code = half * 10000 + id) FROM p", "900 | 900")
	altering.expect("SELECT COUNT(*) FROM p a JOIN p b ON b.code = a.code AND b.half = a.half", "900")
}

func testOrphanIsReported(t *testing.T, f *fixture, database string) {
	session, _ := startFamily(t, f, database)
	session.mustRun("SET foreign_key_checks = 0")
	session.mustRun("INSERT INTO c VALUES (1, 1), (7, 1)")
	output, err := clustertest.RunCommand(t, "check", "--dir", f.processes.Directory)
	require.Error(t, err)
	require.Contains(t, output, `foreign key parent of orphan_is_reported.c: a row references ["7"], which orphan_is_reported.p lacks`)
}

func TestUpdateByKeyChecksValueWithTheSignOfItsColumn(t *testing.T) {
	c := startFixture(t).connectToNewDatabase(t, "signs")
	c.mustRun("CREATE TABLE stock (id INT PRIMARY KEY, quantity INT UNSIGNED, reserved INT, CHECK (quantity - reserved <= 1000))")
	c.mustRun("INSERT INTO stock VALUES (1, 50, 10)")
	for _, value := range []string{"0", "reserved - 5"} {
		_, err := c.run("UPDATE stock SET quantity = " + value + " WHERE id = 1")
		require.ErrorContains(t, err, "out of range", value)
	}
	c.mustRun("UPDATE stock SET quantity = quantity - 1 WHERE id = 1")
	c.expect("SELECT quantity FROM stock", "49")
}
