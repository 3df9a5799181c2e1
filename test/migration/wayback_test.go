package migration

import (
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

// startWayBack imports the tables that statements create, cuts over, and makes the source a replica of the cluster.
func startWayBack(t *testing.T, isMariaDB bool, statements ...string) *migration {
	m := newMigrationWithArchive(t, isMariaDB, statements...)
	m.cutOverAndReverse(isMariaDB)
	return m
}

func newMigrationWithArchive(t *testing.T, isMariaDB bool, statements ...string) *migration {
	var server *testmysql.Source
	if isMariaDB {
		server = testmysql.StartMariaDBSource(t, "--relay-log=relay")
	} else {
		server = testmysql.StartMySQLSource(t, "--relay-log=relay")
	}
	c := clustertest.Start(t, cluster.Options{ControllerCount: 1, StoreCount: 1, ReplicationFactor: 1, Archive: new(filepath.Join(t.TempDir(), "archive"))})
	return newMigration(t, c, "shop", []*testmysql.Source{server}, statements...)
}

func (m *migration) cutOverAndReverse(isMariaDB bool) {
	template := "CHANGE REPLICATION SOURCE TO SOURCE_HOST = '%s', SOURCE_PORT = %s, SOURCE_USER = 'root', SOURCE_LOG_FILE = '%s', SOURCE_LOG_POS = %s"
	if isMariaDB {
		template = strings.NewReplacer("REPLICATION SOURCE", "MASTER", "SOURCE_", "MASTER_").Replace(template)
	}
	m.execute("SET GLOBAL /*!80000 super_read_only = ON, GLOBAL */ read_only = ON")
	require.NoError(m.t, m.startImporter("--cutover").waitForExit())
	status, err := listRows("SHOW BINARY LOG STATUS", m.target)
	require.NoError(m.t, err)
	fields := strings.Split(status[0], "|")
	host, port, _ := net.SplitHostPort(m.cluster.Routers[0].Address)
	m.execute(fmt.Sprintf(template, host, port, fields[0], fields[1]), "START REPLICA")
}

// applyOnWayBack runs statements in the cluster, and returns an error if the source's replication stops before their end.
func (m *migration) applyOnWayBack(statements ...string) (stopErr error) {
	m.cluster.Execute(m.target, append(statements, "CREATE TABLE last_table (id INT PRIMARY KEY)")...)
	clustertest.WaitUntil(m.t, waitTimeout, func() error {
		const sqlThreadColumn = 11
		status, err := listRows("SHOW REPLICA STATUS", m.sources[0])
		if err == nil && strings.Split(status[0], "|")[sqlThreadColumn] == "No" {
			stopErr = fmt.Errorf("the replica has stopped: %s", status)
			return nil
		}
		return m.compareTables()
	})
	return stopErr
}

// Unlike the tables of a dump, those of a source have no partitioning, and have indexes that the server has generated.
func TestWayBackFollowsSchemaChanges(t *testing.T) {
	t.Parallel()
	for _, flavor := range []string{"mysql", "mariadb"} {
		t.Run(flavor, func(t *testing.T) {
			t.Parallel()
			m := startWayBack(t, flavor == "mariadb",
				"CREATE TABLE customers (id INT PRIMARY KEY, email VARCHAR(99), options JSON, settings JSON)", "CREATE TABLE sellers (id INT PRIMARY KEY)",
				"CREATE TABLE events (id INT PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 2", "CREATE TABLE orders (id INT PRIMARY KEY)",
				"CREATE TABLE items (id INT PRIMARY KEY, order_id INT, quantity INT, CONSTRAINT positive CHECK (quantity > 0), FOREIGN KEY (order_id) REFERENCES orders (id))",
				"CREATE TABLE refunds (id INT PRIMARY KEY, order_id INT, FOREIGN KEY (order_id) REFERENCES orders (id))", "INSERT INTO customers (id) VALUES (1)")
			require.NoError(t, m.applyOnWayBack(
				"ALTER TABLE customers ADD UNIQUE (email)", "ALTER TABLE customers DROP options, RENAME COLUMN settings TO preferences",
				"CREATE TABLE offers (id INT PRIMARY KEY, seller_id INT, FOREIGN KEY (seller_id) REFERENCES sellers (id))", "ALTER TABLE events RENAME COLUMN id TO event_id",
				"ALTER TABLE items ADD INDEX by_order (order_id, quantity)", "ALTER TABLE items DROP INDEX order_id, DROP CHECK positive",
				"RENAME TABLE refunds TO credits", "ALTER TABLE credits RENAME INDEX order_id TO by_order",
				"INSERT INTO items VALUES (1, NULL, 0)", "UPDATE customers SET email = 'a'"))
		})
	}
}

// While it is followed, the source drops one index that it had generated for a foreign key, and replaces another. It logs neither.
func TestWayBackHasTheIndexesOfTheSource(t *testing.T) {
	t.Parallel()
	m := newMigrationWithArchive(t, true, "CREATE TABLE orders (id INT PRIMARY KEY)",
		"CREATE TABLE items (id INT PRIMARY KEY, order_id INT, quantity INT, FOREIGN KEY (order_id) REFERENCES orders (id))",
		"CREATE TABLE refunds (id INT PRIMARY KEY, order_id INT, CONSTRAINT old_key FOREIGN KEY (order_id) REFERENCES orders (id))",
		"CREATE TABLE coupons (id INT PRIMARY KEY, order_id INT, amount INT, CONSTRAINT dropped_key FOREIGN KEY (order_id) REFERENCES orders (id))")
	require.NoError(t, m.startImporter().waitForExit())
	m.execute("ALTER TABLE items ADD INDEX by_quantity (order_id, quantity)", "ALTER TABLE refunds DROP FOREIGN KEY old_key",
		"ALTER TABLE refunds ADD CONSTRAINT new_key FOREIGN KEY (order_id) REFERENCES orders (id)",
		"ALTER TABLE coupons ADD INDEX by_amount (order_id, amount)", "ALTER TABLE coupons DROP FOREIGN KEY dropped_key")
	m.cutOverAndReverse(true)
	const listIndexes = "SELECT DISTINCT table_name, index_name FROM information_schema.statistics WHERE table_schema = DATABASE() AND table_name <> 'coupons'"
	expected, err := listRows(listIndexes, m.sources[0])
	require.NoError(t, err)
	actual, err := listRows(listIndexes, m.target)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.NoError(t, m.applyOnWayBack("ALTER TABLE items RENAME INDEX by_quantity TO order_id", "ALTER TABLE refunds RENAME INDEX new_key TO by_order"))

	// The cutover has missed the index of coupons, whose foreign key was gone.
	knownissue.Expect(t, "way_back_stops_at_missing_index", func() error {
		if err := m.applyOnWayBack("ALTER TABLE coupons RENAME INDEX dropped_key TO by_order", "INSERT INTO coupons (id) VALUES (1)", "DROP TABLE last_table"); err != nil {
			return knownissue.NewViolation("%v", err)
		}
		return nil
	})
}
