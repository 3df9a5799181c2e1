package changefeed

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/kv/archive"
	"github.com/hotsplit/hotsplit/internal/tool/backup"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

func (f *fixture) runRestore(location string, arguments ...string) (string, error) {
	return clustertest.RunCommand(f.t, append([]string{"restore", "--dir", f.Directory, location}, arguments...)...)
}

// parseSummary takes the result of a command with --json.
func (f *fixture) parseSummary(output string, err error) (summary backup.Summary) {
	require.NoError(f.t, err, output)
	require.NoError(f.t, json.Unmarshal([]byte(output[strings.Index(output, "{\n"):]), &summary))
	return summary
}

func (f *fixture) runBackup() backup.Summary {
	return f.parseSummary(clustertest.RunCommand(f.t, "backup", "--dir", f.Directory, "--json"))
}

func (f *fixture) waitForStatus(text string) {
	clustertest.WaitUntil(f.t, waitTimeout, func() error {
		if output, _ := clustertest.RunCommand(f.t, "status", "--dir", f.Directory); !strings.Contains(output, text) {
			return errors.New(output)
		}
		return nil
	})
}

// markTime returns a time that is clearly after the last statement and before the next.
func markTime() string {
	const margin = 50 * time.Millisecond
	time.Sleep(margin)
	defer time.Sleep(margin)
	return time.Now().Format(time.RFC3339Nano)
}

// requireOrdersOf checks the restored shop against what the clients of load saw. The database has whole orders only, all that
// were acknowledged before minTime, and none that began after maxTime.
func requireOrdersOf(t *testing.T, db *sql.DB, load *orderLoad, minTime, maxTime time.Time) {
	isRestored := map[int64]bool{}
	for _, text := range listRows(t, db, "SELECT id FROM orders") {
		id, _ := strconv.ParseInt(text, 10, 64)
		isRestored[id] = true
	}
	for _, attempt := range load.attempts {
		require.False(t, !isRestored[attempt.id] && attempt.isCommitted && attempt.endTime.Before(minTime), "order %+v is missing at %v", attempt, minTime)
		require.False(t, isRestored[attempt.id] && attempt.startTime.After(maxTime), "order %+v is present at %v", attempt, maxTime)
		delete(isRestored, attempt.id)
	}
	require.Empty(t, isRestored)
	require.Equal(t, listRows(t, db, fmt.Sprintf("SELECT seller, id, %d FROM orders", itemCount)), listRows(t, db, "SELECT seller, id, COUNT(*) FROM items GROUP BY seller, id"))
	require.Equal(t, []string{fmt.Sprint(accountCount, " 0")}, listRows(t, db, "SELECT COUNT(*), SUM(balance) FROM accounts"))
}

func TestRestoreAnyTimeAfterTheLossOfTheCluster(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.Options{ControllerCount: 1, StoreCount: 4, ArchiveStreamCount: 3})
	f.waitForStatus("restorable from")
	f.createShop()
	load := f.startLoad()
	var times []string
	var definitions [][]string
	listDefinitions := func(db *sql.DB) []string {
		return append(listRows(t, db, "SELECT user FROM mysql.user"), listRows(t, db, `SELECT table_name, column_name FROM information_schema.columns WHERE table_schema = 'shop'
			UNION ALL SELECT table_name, index_name FROM information_schema.statistics WHERE table_schema = 'shop'`)...)
	}
	for _, statements := range [][]string{
		{"CREATE TABLE tickets (id BIGINT AUTO_INCREMENT PRIMARY KEY) AUTO_INCREMENT = 500", "ALTER TABLE orders ADD COLUMN note INT DEFAULT 7"},
		{"CREATE USER clerk IDENTIFIED BY 'secret'", "GRANT SELECT ON shop.* TO clerk", "ALTER TABLE orders DROP COLUMN note", "CREATE INDEX by_amount ON orders (seller, amount)"},
	} {
		var faults sync.WaitGroup
		faults.Go(func() { f.reshapePartitions("orders") })
		faults.Go(func() { f.runBackup() })
		faults.Wait()
		f.Execute(f.db, statements...)
		load.waitForCommits(t, 30)
		times, definitions = append(times, markTime()), append(definitions, listDefinitions(f.db))
	}
	f.Stores[0].Kill()
	f.Collectors[0].Kill()
	f.Restart(f.Collectors[0])
	f.runBackup()
	f.Execute(f.db, "INSERT INTO tickets VALUES (9000)")
	f.readStatus(f.db)
	load.waitForCommits(t, 30)
	lossTime := time.Now()
	for _, node := range f.ListNodes() {
		node.Kill()
	}
	load.stop()

	// The new cluster continues the archive.
	target := startFixture(t, cluster.Options{ControllerCount: 1, StoreCount: 1, ReplicationFactor: 1, Archive: &f.archive})
	summary := target.parseSummary(target.runRestore(f.archive, "--json"))
	require.WithinRange(t, summary.Time, lossTime.Add(-5*time.Second), time.Now())
	requireOrdersOf(t, target.db, load, lossTime.Add(-5*time.Second), time.Now())
	target.Execute(target.db, "INSERT INTO tickets VALUES ()")
	require.Equal(t, []string{"1"}, listRows(t, target.db, "SELECT COUNT(*) FROM tickets WHERE id > 9000"))
	clerk := testmysql.Open(t, fmt.Sprintf("clerk:secret@tcp(%s)/shop", target.Routers[0].Address))
	require.Equal(t, []string{"2"}, listRows(t, clerk, "SELECT COUNT(*) FROM tickets"))

	for index, text := range times {
		target.Execute(target.db, "DROP TABLE orders, items, accounts, tickets")
		var shares sync.WaitGroup
		for share := range index + 1 {
			shares.Go(func() {
				target.parseSummary(target.runRestore(f.archive, "--json", "--as-of", text, "--share", fmt.Sprintf("%d/%d", share+1, index+1)))
			})
		}
		shares.Wait()
		asOf, _ := time.Parse(time.RFC3339, text)
		db := target.OpenDatabase(0, "shop")
		requireOrdersOf(t, db, load, asOf.Add(-50*time.Millisecond), asOf.Add(50*time.Millisecond))
		require.Equal(t, definitions[index], listDefinitions(db))
		target.Execute(db, "INSERT INTO tickets VALUES ()")
		require.Equal(t, []string{"1"}, listRows(t, db, "SELECT id >= 500 FROM tickets"))
	}
}

// runDocumentedSteps runs the code blocks of a section of docs/backup.md.
func (f *fixture) runDocumentedSteps(heading, asOf string) {
	content, err := os.ReadFile("../../docs/backup.md")
	require.NoError(f.t, err)
	_, section, _ := strings.Cut(string(content), "### "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n#")
	blocks := regexp.MustCompile("(?s)```(\\w+)\n(.*?)\n```").FindAllStringSubmatch(section, -1)
	require.NotEmpty(f.t, blocks)
	for _, block := range blocks {
		if block[1] == "sql" {
			f.Execute(f.db, strings.Split(block[2], "\n")...)
			continue
		}
		command := strings.NewReplacer("$ hotsplit", "", "--dir data", "--dir "+f.Directory, "$TIME", asOf, "$ARCHIVE", f.archive).Replace(block[2])
		output, err := clustertest.RunCommand(f.t, strings.Fields(command)...)
		require.NoError(f.t, err, output)
	}
}

// testDocumentedUndo needs the shop's tables, without a load.
func testDocumentedUndo(t *testing.T, f *fixture) {
	f.Execute(f.db, "INSERT INTO orders VALUES (42, -1, 10), (42, -2, 20), (43, -3, 30)", "INSERT INTO items VALUES (42, -1, 1), (43, -3, 1)")
	f.runBackup()
	f.Execute(f.db, "INSERT INTO orders VALUES (42, -4, 40)", "DELETE FROM items WHERE seller = 43", "INSERT INTO items VALUES (42, -4, 1)")
	orders, items, groups := listRows(t, f.db, "SELECT * FROM orders"), listRows(t, f.db, "SELECT * FROM items"), listRows(t, f.db, "SHOW CREATE TABLE items")
	asOf := markTime()
	f.Execute(f.db, "UPDATE orders SET amount = 0 WHERE seller = 42", "DROP TABLE items")
	f.runDocumentedSteps("Undo a bad UPDATE", asOf)
	f.runDocumentedSteps("Undo a DROP TABLE", asOf)
	require.Equal(t, orders, listRows(t, f.db, "SELECT * FROM orders"))
	require.Equal(t, items, listRows(t, f.db, "SELECT * FROM items"))
	require.Equal(t, groups, listRows(t, f.db, "SHOW CREATE TABLE items"))

	// The archive has the restored rows too.
	summary := f.parseSummary(f.runRestore(f.archive, "--json", "--as-of", markTime(), "--table", "shop.items", "--into", "audit.items"))
	require.EqualValues(t, len(items), summary.RowCount)
	require.Equal(t, items, listRows(t, f.db, "SELECT * FROM audit.items"))
}

// testRestoredForeignKeys restores a child table before and after the deletion of one of its parents.
func testRestoredForeignKeys(t *testing.T, f *fixture) {
	f.Execute(f.db, "CREATE TABLE parents (id INT PRIMARY KEY)", "INSERT INTO parents VALUES (1), (2)",
		"CREATE TABLE children (id INT PRIMARY KEY, CONSTRAINT has_parent FOREIGN KEY (id) REFERENCES parents (id) ON DELETE CASCADE)", "INSERT INTO children VALUES (1), (2)")
	definition := listRows(t, f.db, "SHOW CREATE TABLE children")
	arguments := []string{"--as-of", markTime(), "--table", "shop.children"}
	f.Execute(f.db, "DROP TABLE children")
	output, err := f.runRestore(f.archive, arguments...)
	require.NoError(t, err, output)
	require.Equal(t, definition, listRows(t, f.db, "SHOW CREATE TABLE children"))
	f.Execute(f.db, "DELETE FROM parents WHERE id = 2")
	require.Equal(t, []string{"1"}, listRows(t, f.db, "SELECT id FROM children"))

	f.Execute(f.db, "DROP TABLE children")
	output, err = f.runRestore(f.archive, arguments...)
	require.Error(t, err, output)
	require.Contains(t, output, "has all its rows, but lacks a foreign key")
	require.Equal(t, []string{"1", "2"}, listRows(t, f.db, "SELECT id FROM children"))
	_, clause, _ := strings.Cut(output, "ALTER TABLE with ")
	f.Execute(f.db, "DELETE FROM children WHERE id = 2", "ALTER TABLE children "+clause)
	require.Equal(t, definition, listRows(t, f.db, "SHOW CREATE TABLE children"))
}

func TestFailedRestoreChangesNothing(t *testing.T) {
	t.Parallel()
	f := startSmallFixture(t)
	f.waitForStatus("restorable from")
	f.createShop()
	testDocumentedUndo(t, f)
	testRestoredForeignKeys(t, f)
	testRerunAfterCascade(t, f)
	f.Execute(f.db, "CREATE TABLE keyless (id INT)")
	f.runBackup()
	f.Execute(f.db, "INSERT INTO orders VALUES (42, -5, 50)")
	f.readStatus(f.db)
	segments, err := filepath.Glob(filepath.Join(f.archive, "changes/*/*/segments/*/*"))
	require.NoError(t, err)
	asOf := markTime()
	databases := listRows(t, f.db, "SHOW DATABASES")
	requireRefusal := func(expected string, arguments ...string) {
		t.Helper()
		output, err := f.runRestore(f.archive, append([]string{"--as-of", asOf, "--table", "shop.orders", "--into", "other.copy"}, arguments...)...)
		require.Error(t, err, output)
		require.Regexp(t, expected, output)
		require.Equal(t, databases, listRows(t, f.db, "SHOW DATABASES"))
	}
	requireRefusal("outside the retention: the archive starts at 20", "--as-of", "2001-01-01T00:00:00Z")
	requireRefusal("has not reached that time: it ends at 20", "--as-of", "9999-01-01T00:00:00Z")
	requireRefusal("expected a time with its zone", "--as-of", "2026-01-01 00:00:00")
	requireRefusal("--as-of is empty", "--as-of", "")
	requireRefusal("there was no table", "--table", "shop.absent")
	requireRefusal("already has the table", "--into", "items")
	requireRefusal("invalid name", "--into", "other.")
	requireRefusal("system database", "--into", "mysql.orders")
	requireRefusal("invalid value", "--value", "42x")
	requireRefusal("invalid value", "--value", "42.5")
	requireRefusal("partitioned by a hidden row id", "--table", "shop.keyless", "--value", "42")
	requireRefusal("pass --cluster-id with one of", "--cluster-id", "1")

	// A file in the position of the next backup's directory makes the archive refuse it, as a full one does.
	backups, err := filepath.Glob(filepath.Join(f.archive, "changes/*/*/backups/*"))
	require.NoError(t, err)
	blocker := filepath.Join(filepath.Dir(backups[0]), fmt.Sprintf("%020d", len(backups)+1), "spans")
	require.NoError(t, errors.Join(os.Mkdir(filepath.Dir(blocker), 0o700), os.WriteFile(blocker, nil, 0o600)))
	require.NoError(t, os.Link(filepath.Join(backups[len(backups)-1], "plan"), filepath.Join(filepath.Dir(blocker), "plan")))
	f.Collectors[0].Kill()
	f.Restart(f.Collectors[0])
	f.waitForStatus("not a directory")
	require.NoError(t, os.RemoveAll(filepath.Dir(blocker)))
	f.Collectors[0].Kill()

	files, err := filepath.Glob(filepath.Join(backups[len(backups)-1], "spans/*/*.rows"))
	require.NoError(t, err)
	for _, path := range files {
		require.NoError(t, os.Truncate(path, 40))
	}
	output, err := f.runRestore(f.archive, "--dry-run", "--table", "shop.orders")
	require.NoError(t, err, output)
	require.Regexp(t, "(?s)is damaged; trying the earlier backup.* 5 rows", output)
	for _, directory := range backups[:len(backups)-1] {
		require.NoError(t, os.RemoveAll(directory))
	}
	asOf = f.parseSummary(f.runRestore(f.archive, "--json", "--dry-run", "--table", "audit.items", "--value", "7", "--into", "unused")).Time.Format(time.RFC3339Nano)
	requireRefusal(`\.rows: the file is damaged; nothing was changed`)
	for _, path := range files {
		require.NoError(t, os.Remove(path))
	}
	requireRefusal(`is missing: .*\.rows.*nothing was changed`)
	require.NoError(t, os.Remove(segments[len(segments)-1]))
	requireRefusal(`is missing: .*segments.*nothing was changed`, "--table", "audit.items", "--value", "7")
}

// The first run ends after it has added the foreign key, and an update of the parent reaches the unpublished table.
func testRerunAfterCascade(t *testing.T, f *fixture) {
	f.Execute(f.db, "CREATE TABLE owners (id INT PRIMARY KEY)", "INSERT INTO owners VALUES (1)",
		"CREATE TABLE carts (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES owners (id) ON UPDATE CASCADE)", "INSERT INTO carts VALUES (1)")
	pool := transport.NewPool(transport.TCP{})
	defer pool.Close()
	client := controlclient.New(pool, f.ListAddresses(cluster.RoleController))
	getTable := func() *protocol.Table {
		definition, err := client.GetCatalog(t.Context())
		require.NoError(t, err)
		return definition.Tables[slices.IndexFunc(definition.Tables, func(table *protocol.Table) bool { return table.Name == "carts" })]
	}
	key, asOf := getTable().ForeignKeys[0], markTime()
	f.Execute(f.db, "DROP TABLE carts")

	bucket, err := archive.OpenBucket(f.archive)
	require.NoError(t, err)
	request := backup.ArchiveRequest{Bucket: bucket, Table: "shop.carts", ShareCount: 1}
	request.Target.Time, err = time.Parse(time.RFC3339Nano, asOf)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err = backup.RestoreFromArchive(ctx, backup.Config{Pool: pool, Controller: client, OnProgress: func(progress backup.Progress) {
		if progress.Phase == "verifying" {
			cancel()
		}
	}}, request)
	require.ErrorContains(t, err, "the restore is incomplete")
	alter := &protocol.AlterTable{Table: getTable()}
	key.Id, alter.Table.ForeignKeys = 0, []*protocol.ForeignKey{key}
	require.NoError(t, client.ChangeSchema(t.Context(), &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_AlterTable{AlterTable: alter}}))
	f.Execute(f.db, "UPDATE owners SET id = 2", "INSERT INTO owners VALUES (1)")

	output, err := f.runRestore(f.archive, "--as-of", asOf, "--table", "shop.carts")
	require.NoError(t, err, output)
	require.Equal(t, []string{"1"}, listRows(t, f.db, "SELECT id FROM carts"))
}
