package migration

import (
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

// TestDocumentedSteps follows docs/migration.md, and kills each party on the way.
func TestDocumentedSteps(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{ControllerCount: 1})
	server := testmysql.StartMySQLSource(t, "--sync-binlog=1", "--innodb-flush-log-at-trx-commit=1", "--relay-log=relay")
	m := newMigration(t, c, "shop", []*testmysql.Source{server}, slices.Concat(shopSchema, testmysql.ListTypeStatements())...)
	source := server.Open(t, "shop")
	load := startTraffic(t, source)
	load.waitForOrders(t, 50)

	require.NoError(t, m.startImporter("--check", "--follow").waitForExit())
	follower := m.startFollowing()
	m.execute("INSERT INTO copies SELECT * FROM types WHERE id = 2", "UPDATE types SET c5 = 8", "UPDATE copies SET id = id + 10")
	for _, injectFault := range []func(){
		func() { follower.kill(); follower = m.startFollowing() },
		func() { server.Restart(t) },
		func() { c.Restart(c.Stores...) }, // The outcome of the commit in progress is unknown.
		func() { c.Restart(c.Controllers...) },
		func() { // The paused importer resumes with transactions that its successor has applied.
			previous := follower
			require.NoError(t, previous.process.Signal(syscall.SIGSTOP))
			follower = m.startFollowing()
			load.waitForOrders(t, 30)
			require.NoError(t, previous.process.Signal(syscall.SIGCONT))
			previous.requireFailure("another importer has taken over")
		},
	} {
		injectFault()
		load.waitForOrders(t, 50)
		requireConsistent(t, m.target)
	}
	m.requireVerified()

	output, err := clustertest.RunCommand(t, "settings", "--dir", c.Directory, "--archive", filepath.Join(t.TempDir(), "archive"))
	require.NoError(t, err, output)
	startCollector(t, c)
	// The counter is above every stored id.
	m.execute("BEGIN", "INSERT INTO orders VALUES (0, 1000000, -1, 0, 'new')", "DELETE FROM orders WHERE token = -1", "COMMIT", "CREATE TABLE drafts (id INT AUTO_INCREMENT PRIMARY KEY)",
		"BEGIN", "INSERT INTO drafts VALUES (NULL), (NULL)", "ROLLBACK")
	cutover := m.startImporter("--cutover")
	cutover.waitForOutput("SET GLOBAL super_read_only = ON")
	follower.requireFailure("another importer has taken over")
	load.waitForOrders(t, 20)

	startTime := time.Now()
	load.pause.Lock()
	resume := sync.OnceFunc(load.pause.Unlock)
	defer resume()
	m.execute("SET lock_wait_timeout = 2", "SET GLOBAL super_read_only = ON")
	require.NoError(t, cutover.waitForExit())
	var gtids string
	require.NoError(t, m.target.QueryRow("SELECT @@gtid_executed").Scan(&gtids))
	load.current.Store(m.target)
	resume()
	load.waitForOrders(t, 1)
	downtime := time.Since(startTime)
	t.Logf("%v without writes", downtime)
	require.Less(t, downtime, 10*time.Second)
	result, err := m.target.Exec("INSERT INTO drafts VALUES (NULL)")
	require.NoError(t, err)
	draftID, _ := result.LastInsertId()
	require.Greater(t, draftID, int64(2))
	m.startImporter("--follow").requireFailure("the cutover is complete")

	host, port, _ := net.SplitHostPort(c.Routers[0].Address)
	c.Execute(m.target, "CREATE USER feed IDENTIFIED BY 'secret'", "GRANT REPLICATION SLAVE ON *.* TO feed")
	m.execute(fmt.Sprintf("SET GLOBAL gtid_purged = '+%s'", gtids), "CHANGE REPLICATION FILTER REPLICATE_WILD_DO_TABLE = ('shop.%')",
		fmt.Sprintf("CHANGE REPLICATION SOURCE TO SOURCE_HOST = '%s', SOURCE_PORT = %s, SOURCE_USER = 'feed', SOURCE_PASSWORD = 'secret', SOURCE_AUTO_POSITION = 1", host, port),
		"START REPLICA")
	c.Execute(m.target, "UPDATE types SET c5 = 9", "DELETE FROM copies", "INSERT INTO copies SELECT * FROM types")
	load.waitForOrders(t, 100)

	load.stop()
	require.NoError(t, m.target.QueryRow("SELECT @@gtid_executed").Scan(&gtids))
	var hasTimedOut bool
	require.NoError(t, source.QueryRow("SELECT WAIT_FOR_EXECUTED_GTID_SET(?, 60)", gtids).Scan(&hasTimedOut))
	status, _ := listRows("SHOW REPLICA STATUS", source)
	require.False(t, hasTimedOut, strings.Join(status, "\n"))
	m.execute("STOP REPLICA", "RESET REPLICA ALL", "SET GLOBAL read_only = OFF")
	load.requireOrders(t, m.target)
	load.requireOrders(t, source)
	require.NoError(t, m.compareTables())
	m.requireVerified()
	var nextID int64
	m.execute("INSERT INTO orders (seller_id, token, amount, status) VALUES (0, -2, 0, 'new')")
	require.NoError(t, source.QueryRow("SELECT id FROM orders WHERE token = -2").Scan(&nextID))
	require.False(t, load.usedIDs[nextID])
}

// startCollector runs "hotsplit feed" until the test ends.
func startCollector(t *testing.T, c *clustertest.Cluster) {
	command := exec.Command(clustertest.BuildBinary(t), "feed", "--join", c.Controllers[0].Address)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
}
