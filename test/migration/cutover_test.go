package migration

import (
	"database/sql"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

// The writers never pause: the source refuses them, and they move to the cluster once the importer has exited.
func TestCutoverBesideWriters(t *testing.T) {
	t.Parallel()
	server := testmysql.StartMySQLSource(t)
	m := newMigration(t, startSmallCluster(t), "shop", []*testmysql.Source{server}, shopSchema...)
	source := server.Open(t, "shop")
	load := startTraffic(t, source)
	load.waitForOrders(t, 20)
	cutover := m.startImporter("--cutover")
	cutover.waitForOutput("accepts writes")
	load.waitForOrders(t, 50)
	m.execute("SET lock_wait_timeout = 2")
	cutover.waitUntil(func() error { _, err := m.sources[0].Exec("SET GLOBAL super_read_only = ON"); return err })
	require.NoError(t, cutover.waitForExit())
	require.NoError(t, m.compareTables())
	load.current.Store(m.target)
	load.waitForOrders(t, 50)
	load.stop()
	load.requireOrders(t, m.target)
}

// prepareXA leaves a prepared transaction that inserts the note id.
func (m *migration) prepareXA(id int) {
	session := m.servers[0].Open(m.t, m.database)
	session.SetMaxOpenConns(1)
	testmysql.Execute(m.t, session, fmt.Sprintf("XA START 'x%d'", id), fmt.Sprintf("INSERT INTO notes (id) VALUES (%d)", id),
		fmt.Sprintf("XA END 'x%d'", id), fmt.Sprintf("XA PREPARE 'x%d'", id))
	require.NoError(m.t, session.Close())
}

func checkEarlierPreparedXA(m *migration, _ bool) {
	m.prepareXA(1)
	var cutover *importer
	m.whileReadOnly(func() {
		cutover = m.startImporter("--cutover")
		cutover.waitForOutput("XA RECOVER")
	})
	cutover.waitUntil(func() error { _, err := m.sources[0].Exec("XA COMMIT 'x1'"); return err })
	cutover.requireFailure("was prepared before the copy ended")
}

// checkLargeCascade deletes rows whose cascades together exceed a transaction.
func checkLargeCascade(m *migration, isMariaDB bool) {
	if !isMariaDB {
		m.t.Skip("the test uses MariaDB's sequences")
	}
	m.execute("CREATE TABLE sellers (id INT PRIMARY KEY)", "INSERT INTO sellers VALUES (0), (1), (2), (3)",
		"CREATE TABLE pages (seller_id INT, url VARCHAR(700), PRIMARY KEY (seller_id, url), FOREIGN KEY (seller_id) REFERENCES sellers (id) ON DELETE CASCADE)",
		"INSERT INTO pages SELECT seq % 4, LPAD(seq, 700, 'x') FROM seq_1_to_12000")
	follower := m.startFollowing()
	m.execute("DELETE FROM sellers", "INSERT INTO notes (id) VALUES (1), (2)", "INSERT INTO notes (id) VALUES (3), (4)")
	flags := follower.requireFailure("--split-transaction")
	follower = m.startFollowing(flags...)
	m.requireApplied(follower)
	for line := range strings.Lines(follower.readOutput()) {
		if strings.Contains(line, "is applied in parts") {
			require.Contains(m.t, line, flags[1])
		}
	}
}

// startReplica makes replica follow primary by GTIDs.
func startReplica(t *testing.T, primary, replica *testmysql.Source, isMariaDB bool) {
	host, port, _ := net.SplitHostPort(primary.Address)
	statement := "CHANGE REPLICATION SOURCE TO SOURCE_HOST = '%s', SOURCE_PORT = %s, SOURCE_USER = 'root', SOURCE_AUTO_POSITION = 1"
	if isMariaDB {
		statement = "CHANGE MASTER TO MASTER_HOST = '%s', MASTER_PORT = %s, MASTER_USER = 'root', MASTER_USE_GTID = slave_pos"
	}
	testmysql.Execute(t, replica.Open(t, ""), fmt.Sprintf(statement, host, port), "START REPLICA")
}

func waitForMySQLReplica(t *testing.T, primary, replica *sql.DB) {
	var gtids string
	require.NoError(t, primary.QueryRow("SELECT @@gtid_executed").Scan(&gtids))
	testmysql.Execute(t, replica, fmt.Sprintf("DO WAIT_FOR_EXECUTED_GTID_SET('%s', 120)", gtids))
}

func TestCutoverWaitsForStoppedReplica(t *testing.T) {
	t.Parallel()
	primary, replica := testmysql.StartMySQLSource(t), testmysql.StartMySQLSource(t, "--relay-log=relay")
	m := newMigration(t, startSmallCluster(t), "shop", []*testmysql.Source{primary}, createNotes)
	replicaSession := replica.Open(t, "")
	startReplica(t, primary, replica, false)
	waitForMySQLReplica(t, m.sources[0], replicaSession)
	testmysql.Execute(t, replicaSession, "SET GLOBAL super_read_only = ON", "STOP REPLICA SQL_THREAD")
	m.execute("INSERT INTO notes (id) VALUES (1)")
	m.servers[0] = replica
	cutover := m.startImporter("--cutover")
	cutover.waitForOutput("is a running replica")
	cutover.waitUntil(func() error {
		var isReceived bool
		const query = "SELECT NOT GTID_SUBSET(?, @@gtid_executed)"
		status, err := listRows("SHOW REPLICA STATUS", replicaSession)
		if err == nil {
			const retrievedColumn = 51
			err = replicaSession.QueryRow(query, strings.Split(status[0], "|")[retrievedColumn]).Scan(&isReceived)
		}
		if err == nil && !isReceived {
			return fmt.Errorf("the replica has not received the insert: %s", status)
		}
		return err
	})
	testmysql.Execute(t, replicaSession, "STOP REPLICA")
	cutover.kill()
	cutover = m.startImporter("--cutover")
	cutover.waitForOutput("transactions that it has not applied")
	testmysql.Execute(t, replicaSession, "START REPLICA")
	waitForMySQLReplica(t, m.sources[0], replicaSession)
	testmysql.Execute(t, replicaSession, "STOP REPLICA")
	cutover.kill()
	cutover = m.startImporter("--cutover")
	cutover.waitForOutput("is a stopped replica")
	testmysql.Execute(t, replicaSession, "RESET REPLICA ALL")
	require.NoError(t, cutover.waitForExit())
	require.NoError(t, m.compareTables())
}

func TestCutoverNeedsTheStateOfAMariaDBReplica(t *testing.T) {
	t.Parallel()
	replica := testmysql.StartMariaDBSource(t, "--log-slave-updates")
	m := newMigration(t, startSmallCluster(t), "shop", []*testmysql.Source{replica}, createNotes,
		"CREATE USER import@'127.0.0.1'", "GRANT SELECT, RELOAD, PROCESS, REPLICATION CLIENT, REPLICATION SLAVE ON *.* TO import@'127.0.0.1'", "SET GLOBAL read_only = ON")
	m.user = "import"
	// The second replica has stopped before its first transaction.
	for _, statements := range [][]string{{"SET GLOBAL gtid_slave_pos = '7-7-7'"}, {"SET GLOBAL gtid_slave_pos = ''", "CHANGE MASTER TO MASTER_HOST = '127.0.0.1'"}} {
		m.execute(statements...)
		cutover := m.startImporter("--cutover")
		cutover.waitForOutput("SLAVE MONITOR")
		cutover.kill()
	}
	m.execute("GRANT SLAVE MONITOR ON *.* TO import@'127.0.0.1'")
	cutover := m.startImporter("--cutover")
	cutover.waitForOutput("RESET REPLICA ALL")
	m.execute("RESET REPLICA ALL")
	require.NoError(t, cutover.waitForExit())
}

func TestIncompleteBinlogsAreRefused(t *testing.T) {
	t.Parallel()
	primary, replica := testmysql.StartMariaDBSource(t, "--binlog-ignore-db=scratch"), testmysql.StartMariaDBSource(t)
	m := newMigration(t, startSmallCluster(t), "shop", []*testmysql.Source{replica}, createNotes)
	require.NoError(t, m.startImporter().waitForExit())

	// The source becomes a replica after the copy, and logs nothing of its primary.
	testmysql.Execute(t, primary.Open(t, ""), "CREATE DATABASE IF NOT EXISTS shop", "CREATE TABLE IF NOT EXISTS shop.notes (id INT PRIMARY KEY)", "INSERT INTO shop.notes VALUES (1)")
	startReplica(t, primary, replica, true)
	clustertest.WaitUntil(t, waitTimeout, func() error { return m.sources[0].QueryRow("SELECT id FROM notes").Scan(new(int)) })
	m.execute("STOP REPLICA", "RESET REPLICA ALL")
	m.requireRefusedCutover("log_slave_updates is OFF")

	m.servers[0] = primary
	check := m.startImporter("--check", "--follow", "--into", "filtered")
	check.requireFailure("1 problem")
	require.Contains(t, check.readOutput(), "remove binlog-do-db and binlog-ignore-db")
}

func TestFailoverWithPreparedXA(t *testing.T) {
	t.Parallel()
	primary, replica := testmysql.StartMySQLSource(t), testmysql.StartMySQLSource(t, "--relay-log=relay")
	var destination atomic.Value
	destination.Store(primary.Address)
	proxy := &testmysql.Source{Address: startProxy(t, &destination)}
	proxy.DSN = fmt.Sprintf("root@tcp(%s)", proxy.Address)
	m := newMigration(t, startSmallCluster(t), "shop", []*testmysql.Source{proxy}, createNotes)
	startReplica(t, primary, replica, false)
	follower := m.startFollowing()
	m.prepareXA(1)
	m.requireApplied(follower, "INSERT INTO notes (id) VALUES (2)")
	follower.kill()
	waitForMySQLReplica(t, m.sources[0], replica.Open(t, ""))

	m.sources[0] = replica.Open(t, "shop")
	m.execute("STOP REPLICA", "RESET REPLICA ALL")
	destination.Store(replica.Address)
	m.requireApplied(m.startFollowing(), "XA COMMIT 'x1'")
}
