package migration

import (
	"fmt"
	"io"
	"net"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

// startProxy returns an address whose connections go to the current value of destination.
func startProxy(t *testing.T, destination *atomic.Value) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	forward := func(to, from net.Conn) {
		_, _ = io.Copy(to, from)
		_ = to.Close()
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			server, err := net.Dial("tcp", destination.Load().(string))
			if err != nil {
				_ = client.Close()
				continue
			}
			go forward(client, server)
			go forward(server, client)
		}
	}()
	return listener.Addr().String()
}

func TestFailoverAndWayBackOfMariaDB(t *testing.T) {
	t.Parallel()
	primary, replica := testmysql.StartMariaDBSource(t), testmysql.StartMariaDBSource(t, "--log-slave-updates")
	var destination atomic.Value
	destination.Store(primary.Address)
	proxy := &testmysql.Source{Address: startProxy(t, &destination)}
	proxy.DSN = fmt.Sprintf("root@tcp(%s)", proxy.Address)
	host, port, _ := net.SplitHostPort(primary.Address)
	replicaSession := replica.Open(t, "")
	// The same transactions have other files and offsets in the replica.
	testmysql.Execute(t, replicaSession, "FLUSH BINARY LOGS",
		fmt.Sprintf("CHANGE MASTER TO MASTER_HOST = '%s', MASTER_PORT = %s, MASTER_USER = 'root', MASTER_USE_GTID = slave_pos", host, port), "START SLAVE")
	c := clustertest.Start(t, cluster.Options{ControllerCount: 1, StoreCount: 1, ReplicationFactor: 1, Archive: new(filepath.Join(t.TempDir(), "archive"))})
	m := newMigration(t, c, "shop", []*testmysql.Source{proxy}, createNotes)
	follower := m.startFollowing()
	m.requireApplied(follower, "INSERT INTO notes (id) VALUES (1)", "UPDATE notes SET id = 2")
	follower.kill()
	m.execute("INSERT INTO notes (id) VALUES (1)")
	var gtids string
	require.NoError(t, m.sources[0].QueryRow("SELECT @@gtid_binlog_pos").Scan(&gtids))
	testmysql.Execute(t, replicaSession, fmt.Sprintf("DO MASTER_GTID_WAIT('%s', 60)", gtids))

	destination.Store(replica.Address)
	primary.Kill()
	m.sources[0] = replica.Open(t, "shop")
	follower = m.startFollowing()
	m.requireApplied(follower, "INSERT INTO notes (id) VALUES (3)")
	m.requireVerified()
	m.execute("INSERT INTO notes (id) VALUES (4)", "SET GLOBAL read_only = ON")
	cutover := m.startImporter("--cutover")
	cutover.waitForOutput("is a running replica")
	m.execute("STOP SLAVE", "RESET SLAVE ALL")
	require.NoError(t, cutover.waitForExit())
	require.NoError(t, m.compareTables())

	// MariaDB's way back is by file and offset.
	status, err := listRows("SHOW BINARY LOG STATUS", m.target)
	require.NoError(t, err)
	fields := strings.Split(status[0], "|")
	host, port, _ = net.SplitHostPort(c.Routers[0].Address)
	m.execute(fmt.Sprintf("CHANGE MASTER TO MASTER_HOST = '%s', MASTER_PORT = %s, MASTER_USER = 'root', MASTER_LOG_FILE = '%s', MASTER_LOG_POS = %s, MASTER_USE_GTID = no",
		host, port, fields[0], fields[1]), "START SLAVE")
	c.Execute(m.target, "INSERT INTO notes VALUES (7, 'é', '2020-01-01')", "UPDATE notes SET id = 8 WHERE id = 1", "DELETE FROM notes WHERE id = 2")
	clustertest.WaitUntil(t, waitTimeout, m.compareTables)
}

// The second server stands for a replica that is promoted without the last transaction of its primary.
func TestFailoverOfMySQLThatLosesATransaction(t *testing.T) {
	t.Parallel()
	primary, replica := testmysql.StartMySQLSource(t), testmysql.StartMySQLSource(t)
	var destination atomic.Value
	destination.Store(primary.Address)
	proxy := &testmysql.Source{Address: startProxy(t, &destination)}
	proxy.DSN = fmt.Sprintf("root@tcp(%s)", proxy.Address)
	m := newMigration(t, startSmallCluster(t), "shop", []*testmysql.Source{proxy}, createNotes)
	follower := m.startFollowing()
	m.requireApplied(follower, "INSERT INTO notes (id) VALUES (1)")
	var primaryID string
	require.NoError(t, m.sources[0].QueryRow("SELECT @@server_uuid").Scan(&primaryID))

	m.sources[0] = replica.Open(t, "")
	m.sources[0].SetMaxOpenConns(1)
	setNextGTID := func(number int) string { return fmt.Sprintf("SET gtid_next = '%s:%d'", primaryID, number) }
	m.execute(setNextGTID(1), "CREATE DATABASE shop", setNextGTID(2), "USE shop", createNotes, "SET gtid_next = AUTOMATIC", "INSERT INTO notes (id) VALUES (2)")
	destination.Store(replica.Address)
	primary.Kill()
	follower.kill()
	follower = m.startFollowing()
	follower.waitForOutput(fmt.Sprintf(`lacks the transactions "%s:3"`, primaryID))
	m.requireApplied(follower, setNextGTID(3), "INSERT INTO notes (id) VALUES (1)", "SET gtid_next = AUTOMATIC")
}
