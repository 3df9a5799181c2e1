package changefeed

import (
	"database/sql"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

// startFollowedFixture returns a cluster whose f.db is one session, and its replica, which has the definer of the views and another time zone.
func startFollowedFixture(t *testing.T) (*fixture, *replica) {
	f, r := startSmallFixture(t), startReplica(t)
	f.db.SetMaxOpenConns(1)
	r.SetMaxOpenConns(1)
	testmysql.Execute(t, r.DB, "SET GLOBAL time_zone = '-03:00'", "SET time_zone = '+00:00'",
		"CREATE USER root@'%', root@'127.0.0.1'", "GRANT ALL ON *.* TO root@'%', root@'127.0.0.1'")
	r.follow(f, 0, "SOURCE_AUTO_POSITION=1")
	return f, r
}

// requireReplicated waits for the replica, and compares the tables and views in UTC.
func (r *replica) requireReplicated(f *fixture) {
	r.t.Helper()
	f.Execute(f.db, "SET time_zone = '+00:00'")
	r.waitForGTIDs(f.readStatus(f.db).gtids)
	testmysql.Execute(r.t, r.DB, "FLUSH TABLES") // The reader's session then compiles the rules.
	const condition = " WHERE table_schema = 'shop'"
	queries := []string{
		"SELECT LOWER(table_name), table_type FROM information_schema.tables" + condition,
		"SELECT LOWER(table_name), LOWER(constraint_name), constraint_type FROM information_schema.table_constraints" + condition,
		"SELECT LOWER(table_name), index_name, non_unique, seq_in_index, column_name FROM information_schema.statistics" + condition,
		"SELECT LOWER(table_name), ordinal_position, column_name, column_type, is_nullable, collation_name FROM information_schema.columns" + condition +
			" AND table_name IN (SELECT table_name FROM information_schema.tables" + condition + " AND table_type = 'BASE TABLE')",
	}
	for _, name := range listRows(r.t, f.db, "SELECT table_name FROM information_schema.tables"+condition) {
		query := "SELECT * FROM shop.`" + name + "`"
		if _, err := f.db.Exec(query); err == nil {
			queries = append(queries, query)
		} else {
			_, replicaErr := r.Exec(query)
			require.Error(r.t, replicaErr, "%s fails only on the cluster: %v", query, err)
		}
	}
	for _, query := range queries {
		_, err := r.Exec(query)
		require.NoError(r.t, err, query)
		require.Equal(r.t, listRows(r.t, f.db, query), listRows(r.t, r.DB, query), query)
	}
}

var portabilityCases = map[string][]string{
	"rules in the writer's zone": {
		`CREATE TABLE orders (id INT PRIMARY KEY, note INT, created_at TIMESTAMP NULL, created_on DATE AS (DATE(created_at)) STORED,
			local_time TIME AS (TIME(created_at)) STORED, CHECK (created_at >= '2024-01-01'))`,
		"INSERT INTO orders (id, created_at) VALUES (1, '2024-01-01 00:00:00')",
		"SET time_zone = '+09:00'", "INSERT INTO orders (id, created_at) VALUES (2, '2024-01-01 03:00:00')",
		"BEGIN", "SET time_zone = 'America/New_York'", "INSERT INTO orders (id, created_at) VALUES (3, '2024-01-01 23:00:00'), (4, '2024-07-01 23:00:00')",
		"SET time_zone = '+01:23'", "INSERT INTO orders (id, created_at) VALUES (5, '2024-01-01 00:00:00')", "COMMIT",
		"SET time_zone = '+13:00'", "UPDATE orders SET note = 1", "ALTER TABLE orders MODIFY note BIGINT", "INSERT INTO orders (id, created_at) VALUES (6, '2024-01-01')",
	},
	"mixed zones without ALTER": {
		"CREATE TABLE orders (id INT PRIMARY KEY, seconds INT, created_at DATETIME AS (FROM_UNIXTIME(seconds)) STORED)",
		"BEGIN", "SET time_zone = '+05:45'", "INSERT INTO orders (id, seconds) VALUES (1, 1000000), (3, 1000000)",
		"SET time_zone = '-08:00'", "INSERT INTO orders (id, seconds) VALUES (2, 1000000)", "COMMIT", "DELETE FROM orders WHERE id = 3",
	},
	"rules from statements in different zones": {
		"CREATE TABLE columns (id INT PRIMARY KEY, note INT, created_at TIMESTAMP NULL CHECK (HOUR(created_at) = 1))",
		"CREATE TABLE checks (id INT PRIMARY KEY, note INT, created_at TIMESTAMP NULL, hour INT AS (HOUR(created_at)) STORED)",
		"INSERT INTO columns VALUES (1, 0, '2024-01-01 01:00:00')", "INSERT INTO checks (id, created_at) VALUES (1, '2024-01-01 01:00:00')",
		"SET time_zone = '+09:00'", "ALTER TABLE columns ADD hour INT AS (HOUR(created_at)) STORED", "ALTER TABLE checks ADD CHECK (HOUR(created_at) = 10)",
		"UPDATE columns SET note = 1 WHERE id = 1", "UPDATE checks SET note = 1 WHERE id = 1",
	},
	"index of a virtual column outside UTC": {
		"SET time_zone = '+09:00'", "CREATE TABLE events (id INT PRIMARY KEY, note INT, created_at TIMESTAMP NULL, hour INT AS (HOUR(created_at)))",
		"INSERT INTO events (id, created_at) VALUES (1, '2024-01-01 10:00:00')", "ALTER TABLE events ADD UNIQUE KEY (hour)", "ALTER TABLE events MODIFY note BIGINT",
		"INSERT INTO events (id, created_at) VALUES (2, '2024-01-01 01:00:00')", "DELETE FROM events", "ALTER TABLE events DROP KEY hour", // The replica has replaced it.
	},
	"strings with a UTC offset": {
		"CREATE TABLE events (id INT PRIMARY KEY, document JSON, created_at DATETIME AS (document->>'$.time') STORED)",
		"CREATE TABLE logs (id INT PRIMARY KEY, line VARCHAR(40), hour INT AS (HOUR(CAST(line AS DATETIME))) STORED)", "SET time_zone = '+09:00'",
		`INSERT INTO events (id, document) VALUES (1, '{"time": "2024-01-01 01:00:00+00:00"}')`,
		"SET time_zone = '-05:00'", "INSERT INTO logs (id, line) VALUES (1, '2024-01-01 01:00:00+00:00')",
	},
	"widening under a generated key": {
		"CREATE TABLE options (flags BIT(8) NOT NULL, base INT AS (flags + 0) STORED, code INT AS (base + 1) STORED PRIMARY KEY, size INT AS (LENGTH(CONCAT(flags))) STORED)",
		"CREATE TABLE choices (name VARCHAR(9), flags BIT(8), code INT AS (flags + 1) STORED, initial VARCHAR(2) AS (name) STORED, FOREIGN KEY (code) REFERENCES options (code))",
		"INSERT INTO options (flags) VALUES (5)", "INSERT INTO choices (name, flags) VALUES ('a    ', 5)", "ALTER TABLE options MODIFY flags BIT(16) NOT NULL",
		"ALTER TABLE choices MODIFY flags BIT(16), MODIFY initial VARCHAR(9) AS (name) STORED", "INSERT INTO options (flags) VALUES (300)", "UPDATE choices SET flags = 300",
	},
	"update across zones without a key": {
		"CREATE TABLE events (created_at TIMESTAMP NULL, hour INT AS (HOUR(created_at)) STORED, KEY (hour))", "SET time_zone = 'Europe/Berlin'",
		"INSERT INTO events (created_at) VALUES ('2024-01-01 01:00:00')", "UPDATE events SET created_at = '2024-07-01 01:30:00'",
	},
	"expression default beside a rule in another zone": {
		"SET time_zone = '+09:00'", "CREATE TABLE events (id INT PRIMARY KEY, created_at TIMESTAMP NULL CHECK (HOUR(created_at) = 1))",
		"INSERT INTO events VALUES (1, '2024-01-01 01:00:00')", "ALTER TABLE events ADD updated_at TIMESTAMP(3) NOT NULL DEFAULT CURRENT_TIMESTAMP(3) FIRST",
	},
	"views of a recreated table": {
		"CREATE TABLE a (s VARCHAR(9))", "CREATE TABLE b (s VARCHAR(9))", "CREATE VIEW joined AS SELECT s FROM a NATURAL JOIN b", "CREATE VIEW nested AS SELECT s FROM joined",
		`CREATE VIEW report AS WITH RECURSIVE c (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM c WHERE n < 2)
			SELECT n, RANK() OVER (ORDER BY n) AS r, (SELECT COUNT(*) FROM b WHERE s IN (SELECT s FROM b) GROUP BY s LIMIT 1) AS m FROM c`,
		"CREATE VIEW calls AS SELECT LAST_INSERT_ID(1) AS a, IS_FREE_LOCK('a') AS b, NOW() AS c, RAND() AS d, DATABASE() AS e FROM b",
		"CREATE VIEW names AS SELECT table_name FROM information_schema.tables, b",
		"DROP TABLE b", "CREATE TABLE b (s VARCHAR(9) COLLATE utf8mb4_unicode_ci)",
	},
	"renamed view": {
		"CREATE TABLE sellers (seller_id INT PRIMARY KEY, note VARCHAR(9))", "CREATE TABLE orders (order_id INT PRIMARY KEY, seller_id INT)",
		"INSERT INTO sellers VALUES (1, 'new')", "INSERT INTO orders VALUES (10, 1)",
		"CREATE VIEW report AS SELECT order_id, seller_id FROM orders NATURAL JOIN sellers", "ALTER TABLE orders ADD note VARCHAR(9)",
		"RENAME TABLE report TO summary", "RENAME TABLE orders TO sales", "RENAME TABLE summary TO digest", "RENAME TABLE sales TO orders",
	},
	"collation of a view": {
		"CREATE TABLE orders (id INT PRIMARY KEY)", "INSERT INTO orders VALUES (1)", "SET NAMES utf8mb4 COLLATE utf8mb4_bin",
		"CREATE VIEW matches AS SELECT id FROM orders WHERE IF(id = 1, 'paid', 'open') <> 'PAID'", "SET NAMES utf8mb4",
	},
	"check option": {
		"CREATE TABLE orders (id INT PRIMARY KEY)", "CREATE VIEW plain AS SELECT id FROM orders WITH CHECK OPTION",
		"CREATE VIEW totals AS SELECT MAX(id) AS id FROM orders", "CREATE VIEW nested AS SELECT id FROM totals WITH CHECK OPTION",
		"CREATE VIEW repeated AS SELECT id FROM orders WHERE id IN (SELECT id FROM orders) WITH CHECK OPTION",
	},
	"text of functions": {
		`CREATE TABLE deliveries (id INT PRIMARY KEY, day DATE, is_first INT AS (DATE_FORMAT(day, '%d') = '01') STORED,
			CHECK (DAYNAME(day) NOT IN ('sunday', 'it''s', 'a\\b')), CHECK (CONCAT(id) LIKE '1%'))`,
		"CREATE TABLE visits (id INT PRIMARY KEY, day DATE, kind INT AS (CASE MONTHNAME(day) WHEN 'MAY' THEN 1 END) STORED) COLLATE utf8mb4_bin",
		"CREATE TABLE trips (id INT PRIMARY KEY, day DATE, CHECK (DAYNAME(day) <> 'Sunday')) COLLATE utf8mb4_0900_ai_ci",
		"INSERT INTO deliveries (id, day) VALUES (1, '2030-01-01')", "INSERT INTO visits (id, day) VALUES (1, '2030-05-01')", "INSERT INTO trips VALUES (1, '2030-01-01')",
	},
	"columns of a foreign key": {
		"CREATE TABLE sellers (id INT PRIMARY KEY, rating INT)", "CREATE TABLE orders (id INT PRIMARY KEY, seller INT, amount INT, FOREIGN KEY (seller) REFERENCES sellers (id))",
		"ALTER TABLE orders RENAME COLUMN seller TO seller_id, MODIFY amount BIGINT", "ALTER TABLE sellers RENAME COLUMN id TO seller_id, MODIFY rating BIGINT",
	},
	"AUTO_INCREMENT without a key": {
		"CREATE TABLE events (id INT NOT NULL, amount INT) PARTITION BY KEY (id)", "ALTER TABLE events MODIFY id INT NOT NULL AUTO_INCREMENT", "INSERT INTO events (amount) VALUES (1)",
	},
	"names of constraints": {
		"CREATE TABLE orders (id INT PRIMARY KEY, parent INT CHECK (parent > 0), CONSTRAINT orders_chk_id CHECK (id > 0), FOREIGN KEY (parent) REFERENCES orders (id))",
		"RENAME TABLE orders TO sales", "ALTER TABLE sales RENAME TO Deals", "RENAME TABLE Deals TO trades", "ALTER TABLE trades DROP CHECK trades_chk_id",
	},
}

func TestReplicaAppliesStatementsAlike(t *testing.T) {
	t.Parallel()
	f, r := startFollowedFixture(t)
	for name, statements := range portabilityCases {
		t.Log(name)
		f.Execute(f.db, "DROP DATABASE shop", "CREATE DATABASE shop", "USE shop")
		f.Execute(f.db, statements...)
		r.requireReplicated(f)
	}
}

func TestClusterRefusesDefinitionsThatMySQLRefuses(t *testing.T) {
	t.Parallel()
	f, r := startFollowedFixture(t)
	f.Execute(f.db, "CREATE TABLE p (id INT PRIMARY KEY, u INT UNSIGNED UNIQUE)")
	r.requireReplicated(f)
	testmysql.Execute(t, r.DB, "USE shop")
	for statement, code := range map[string]string{
		"CREATE TABLE t (a INT, CHECK (CASE WHEN a > 0 THEN TRUE END))":                                        "3812",
		"ALTER TABLE p ADD CHECK (IF(u > 0, TRUE, FALSE))":                                                     "3812",
		"CREATE TABLE t (id INT UNSIGNED AUTO_INCREMENT PRIMARY KEY CHECK (id >= 0))":                          "3818",
		"CREATE TABLE t (a INT UNSIGNED CHECK (a >= 0), FOREIGN KEY (a) REFERENCES p (u) ON DELETE SET NULL)":  "3823",
		"CREATE TABLE t (a INT, g INT AS (a + 1) STORED, FOREIGN KEY (a) REFERENCES p (id) ON DELETE CASCADE)": "1215",
		"CREATE TABLE t (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES t (id))":                              "6125",
		"CREATE TABLE t (g INT AS (b + 1) STORED, b INT DEFAULT (1 + 1))":                                      "3107",
		"ALTER TABLE p ADD db_trx_id INT":                                                                      "1166",
		"ALTER TABLE p ADD KEY GEN_CLUST_INDEX (u, id)":                                                        "1280",
		"CREATE TABLE t (`😀` INT, `😁` INT)":                                                                    "Error 1",
		"CREATE DATABASE sys": "1007",
		"CREATE VIEW v AS SELECT u, COUNT(*) AS n FROM p GROUP BY u WITH CHECK OPTION":         "1368",
		"CREATE VIEW v AS SELECT p.id FROM p LEFT JOIN p AS q ON q.id = p.u WITH CHECK OPTION": "1368",
	} {
		_, err := f.db.Exec(statement)
		require.ErrorContains(t, err, code, statement)
		_, err = r.Exec(statement)
		require.ErrorContains(t, err, code, statement)
	}
}

func TestClusterRefusesTableNamesThatMySQLCannotStore(t *testing.T) {
	t.Parallel()
	f := startSmallFixture(t)
	f.Execute(f.db, "CREATE TABLE shop.t (id INT PRIMARY KEY)")
	for _, statement := range []string{"CREATE TABLE shop.`😀` LIKE shop.t", "ALTER TABLE shop.t ADD a INT, RENAME TO shop.`😀`", "CREATE TABLE shop.`😀` AS SELECT 1 AS a"} {
		_, err := f.db.Exec(statement)
		require.ErrorContains(t, err, "1300", statement)
	}
}

func TestReplicaFollowsDumpOfEarlierRelease(t *testing.T) {
	t.Parallel()
	f, r := startFollowedFixture(t)
	f.Execute(f.db, "SET foreign_key_checks = 0",
		"CREATE TABLE p (id INT UNSIGNED AUTO_INCREMENT PRIMARY KEY CHECK (id >= 0), a INT, CHECK (CASE WHEN a > 0 THEN TRUE ELSE FALSE END))",
		"CREATE TABLE children (a INT UNSIGNED, g INT AS (a + 1) STORED, FOREIGN KEY (a) REFERENCES p (id) ON DELETE CASCADE)",
		"CREATE TABLE altered (a INT UNSIGNED, FOREIGN KEY (a) REFERENCES p (id) ON DELETE CASCADE)", "ALTER TABLE altered ADD g INT AS (a + 1) STORED",
		"CREATE TABLE cycles (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES cycles (id))",
		"CREATE TABLE defaults (g INT AS (b + 1) STORED, b INT DEFAULT (1 + 1))",
		"CREATE VIEW totals AS SELECT a, COUNT(*) AS n FROM p GROUP BY a WITH CHECK OPTION",
		"SET foreign_key_checks = 1",
		"INSERT INTO p VALUES (1, 1), (2, 2)", "INSERT INTO children (a) VALUES (1), (2)", "INSERT INTO defaults () VALUES ()", "DELETE FROM p WHERE id = 1",
		"ALTER TABLE p MODIFY a BIGINT", "ALTER TABLE children ADD note INT", "ALTER TABLE altered DROP g", "ALTER TABLE altered DROP FOREIGN KEY altered_ibfk_1",
		"ALTER TABLE cycles DROP FOREIGN KEY cycles_ibfk_1", "ALTER TABLE defaults MODIFY b BIGINT DEFAULT (1 + 1)")
	r.waitForGTIDs(f.readStatus(f.db).gtids)
	for _, table := range []string{"p", "children", "defaults", "totals"} {
		require.Equal(t, listRows(t, f.db, "SELECT * FROM shop."+table), listRows(t, r.DB, "SELECT * FROM shop."+table), table)
	}
}

// ALTER TABLE of earlier releases produced these definitions, and single precision raises 99999999.99 to the last value.
func TestDumpOfAlteredTablesAndFloatLimitLoads(t *testing.T) {
	t.Parallel()
	f, r := startFollowedFixture(t)
	f.Execute(f.db, "SET foreign_key_checks = 0", "SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO'",
		"CREATE TABLE keyed (a INT, b INT AS (a + 1) VIRTUAL NOT NULL, PRIMARY KEY (b))", "INSERT INTO keyed (a) VALUES (1)",
		"CREATE TABLE counted (id INT AUTO_INCREMENT PRIMARY KEY, price FLOAT(10,2), CHECK (id < 9))", "INSERT INTO counted VALUES (1, -100000000.00), (2, 100000000.00)",
		"SET foreign_key_checks = 1", "SET sql_mode = DEFAULT", "ALTER TABLE counted ADD note INT", "RENAME TABLE counted TO renamed", "ALTER TABLE keyed ADD note INT")
	for statement, code := range map[string]string{
		"INSERT INTO keyed (a) VALUES (1)": "1062", "INSERT INTO renamed (id) VALUES (9)": "3819", "INSERT INTO renamed (id, price) VALUES (3, 100000000.00)": "1264",
	} {
		_, err := f.db.Exec(statement)
		require.ErrorContains(t, err, code, statement)
	}
	f.Execute(f.db, "ALTER TABLE renamed DROP CHECK renamed_chk_1")
	require.NoError(t, r.findViolation(f, "SELECT * FROM shop.keyed"))
	require.NoError(t, r.findViolation(f, "SELECT * FROM shop.renamed"))
}

func TestReplicaFollowsDumpOfDatabaseNamedSys(t *testing.T) {
	t.Parallel()
	f, r := startFollowedFixture(t)
	f.Execute(f.db, "SET foreign_key_checks = 0", "CREATE DATABASE sys", "CREATE TABLE sys.jobs (id INT PRIMARY KEY)", "INSERT INTO sys.jobs VALUES (1)")
	require.NoError(t, r.findViolation(f, "SELECT * FROM sys.jobs"))
}

func TestNamesThatMySQLRefusesLoadOnlyWithoutTheFeed(t *testing.T) {
	t.Parallel()
	f, r := startFollowedFixture(t)
	source := clustertest.Start(t, cluster.Options{ControllerCount: 1, StoreCount: 1, ReplicationFactor: 1})
	withoutFeed := source.OpenDatabase(0, "")
	withoutFeed.SetMaxOpenConns(1)
	for _, db := range []*sql.DB{f.db, withoutFeed} {
		f.Execute(db, "SET foreign_key_checks = 0", "CREATE DATABASE old", "CREATE TABLE old.plain (id INT)")
	}
	for _, statement := range []string{
		"CREATE TABLE old.events (db_row_id INT)", "CREATE DATABASE `😀`", "CREATE TABLE old.`😀` (id INT)", "CREATE VIEW old.`😁` AS SELECT 1",
		"CREATE TABLE old.checked (a INT, CHECK (CASE WHEN a > 0 THEN TRUE ELSE FALSE END), `😁` INT)",
		"CREATE VIEW old.duplicates AS SELECT 1 AS `😀`, 2 AS `?`",
		"CREATE TABLE old.copied SELECT 1 AS db_trx_id", "ALTER TABLE old.plain ADD KEY gen_clust_index (id)", "ALTER TABLE old.plain ADD CONSTRAINT `😀` CHECK (id > 0)",
	} {
		f.Execute(withoutFeed, statement)
		_, err := f.db.Exec(statement)
		require.ErrorContains(t, err, "a MySQL replica would stop", statement)
	}
	f.Execute(f.db, "CREATE VIEW old.labels AS SELECT 1 AS `😀`, 'a😀'", "DROP DATABASE old")
	require.NoError(t, r.findViolation(f))

	backup := filepath.Join(t.TempDir(), "backup")
	output, err := clustertest.RunCommand(t, "backup", "--dir", source.Directory, backup)
	require.NoError(t, err, output)
	output, err = clustertest.RunCommand(t, "restore", "--dir", f.Directory, backup)
	require.NoError(t, err, output)
	knownissue.Expect(t, "replica_stops_at_restored_names", func() error { return r.findViolation(f) })
}

func TestReplicaFollowsRestoreOfViews(t *testing.T) {
	t.Parallel()
	f, r := startFollowedFixture(t)
	f.Execute(f.db, "CREATE TABLE orders (id INT PRIMARY KEY, amount INT)", "CREATE TABLE sellers (id INT PRIMARY KEY)", "CREATE TABLE dropped (id INT)",
		"INSERT INTO orders VALUES (1, 2)", "INSERT INTO sellers VALUES (1)", "CREATE VIEW report AS SELECT 1 AS id",
		"CREATE VIEW outer_report AS SELECT id FROM report", "ALTER VIEW report AS SELECT id FROM orders NATURAL JOIN sellers",
		"ALTER TABLE sellers ADD amount INT", "CREATE VIEW invalid AS SELECT id FROM dropped", "DROP TABLE dropped")
	backup := filepath.Join(t.TempDir(), "backup")
	output, err := clustertest.RunCommand(t, "backup", "--dir", f.Directory, backup)
	require.NoError(t, err, output)
	f.Execute(f.db, "DROP DATABASE shop")
	output, err = clustertest.RunCommand(t, "restore", "--dir", f.Directory, backup)
	require.NoError(t, err, output)
	f.Execute(f.db, "USE shop", "RENAME TABLE invalid TO valid", "CREATE TABLE dropped (id INT)")
	r.requireReplicated(f)
	require.Equal(t, []string{"1"}, listRows(t, r.DB, "SELECT * FROM shop.outer_report"))
}

func TestFeedOmitsUpdatesWithEqualImages(t *testing.T) {
	t.Parallel()
	f := startSmallFixture(t)
	f.db.SetMaxOpenConns(1)
	f.Execute(f.db, "CREATE TABLE orders (id INT PRIMARY KEY, amount INT)", "INSERT INTO orders VALUES (1, 1), (2, 2), (3, 3)")
	f.waitForStatus("restorable from")
	f.runBackup()
	start := f.readStatus(f.db)
	f.Execute(f.db, "ALTER TABLE orders ADD total INT AS (amount * 2)", "ALTER TABLE orders ADD note INT", "REPLACE INTO orders (id, amount) VALUES (1, 1)",
		"BEGIN", "UPDATE orders SET amount = amount + 1 WHERE id > 1", "UPDATE orders SET amount = amount - 1 WHERE id = 2", "COMMIT")
	require.Equal(t, countTransactions(start)+3, countTransactions(f.readStatus(f.db)))
	host, port := f.getHostAndPort(0)
	script := runClient(t, "mysqlbinlog", nil, "--host", host, "--port", port, "--read-from-remote-server", "--to-last-log", "--verbose",
		fmt.Sprint("--start-position=", start.offset), start.file)
	require.Equal(t, 1, strings.Count(string(script), "### UPDATE"))

	// The archive keeps the values that the fill has written.
	restoreTime := markTime()
	f.Execute(f.db, "DROP TABLE orders")
	f.readStatus(f.db)
	f.parseSummary(f.runRestore(f.archive, "--as-of", restoreTime, "--json"))
	require.Equal(t, []string{"1 2", "2 4", "3 8"}, listRows(t, f.db, "SELECT id, total FROM shop.orders"))
}

func TestVirtualColumnTakesTheZoneOfItsReader(t *testing.T) {
	t.Parallel()
	f, r := startFollowedFixture(t)
	f.Execute(f.db, "CREATE TABLE events (id INT PRIMARY KEY, note INT, created_at TIMESTAMP NULL, hour INT AS (IFNULL(HOUR(created_at), -1)), next INT AS (hour + 1))",
		"CREATE VIEW hours AS SELECT id, next FROM events", "INSERT INTO events (id, created_at) VALUES (1, '2024-01-01 20:00:00'), (2, '2024-01-01 03:00:00'), (3, NULL)",
		"SET time_zone = '-05:00'", "INSERT INTO events (id, created_at) VALUES (4, '2024-01-01 15:00:00')",
		"SET time_zone = '+09:00'", "UPDATE events SET note = hour WHERE hour = 5 LIMIT 9")
	r.requireReplicated(f)
	require.Equal(t, []string{"1 5", "4 5"}, listRows(t, f.db, "SELECT id, note FROM events WHERE note IS NOT NULL"))
	testmysql.Execute(t, r.DB, "USE shop")
	for _, zone := range []string{"+09:00", "+00:00"} {
		f.Execute(f.db, "SET time_zone = '"+zone+"'")
		testmysql.Execute(t, r.DB, "SET time_zone = '"+zone+"'")
		for _, query := range []string{
			"SELECT * FROM events WHERE id = 4", "SELECT next FROM events WHERE id = 4", "SELECT id FROM events WHERE hour IN (5, 20)", "SELECT * FROM hours",
			"SELECT hour, COUNT(*), MAX(next) FROM events GROUP BY hour", "SELECT SUM(hour) FROM events", "SELECT id FROM events ORDER BY hour DESC, id LIMIT 1",
			"SELECT a.id, b.hour FROM events a LEFT JOIN events b ON b.id = a.id AND b.next > 6", "SELECT COUNT(*) FROM events a JOIN events b ON a.hour = b.hour",
		} {
			require.Equal(t, listRows(t, r.DB, query), listRows(t, f.db, query), "%s in %s", query, zone)
		}
	}
}

func TestIndexedVirtualColumnTakesTheZoneOfItsReader(t *testing.T) {
	t.Parallel()
	f, r := startFollowedFixture(t)
	f.Execute(f.db, `CREATE TABLE events (seller INT, id INT, note INT, created_at TIMESTAMP NULL, hour INT AS (HOUR(created_at)),
		PRIMARY KEY (seller, id), KEY by_hour (hour), KEY by_seller_hour (seller, hour))`, "SET time_zone = '+09:00'",
		"INSERT INTO events (seller, id, created_at) VALUES (1, 1, '2024-01-01 10:00:00'), (1, 2, '2024-01-01 03:00:00'), (1, 3, NULL)",
		"UPDATE events SET note = hour WHERE hour = 3")
	r.requireReplicated(f)
	testmysql.Execute(t, r.DB, "USE shop")
	// In these, MySQL reads the column from no index.
	queries := []string{
		"SELECT * FROM events", "SELECT hour FROM events WHERE seller = 1 AND id = 1", "SELECT note, hour FROM events WHERE hour + 0 IN (1, 3)",
		"SELECT id FROM events WHERE seller = 1 AND id = 1 AND hour = 1", "SELECT SUM(hour), COUNT(note) FROM events",
		"SELECT a.id, b.hour FROM events a LEFT JOIN events b ON b.seller = 1 AND b.id = a.note - 2 WHERE a.note = 3",
	}
	// In these, its result depends on whether it uses the index, unless the reader has the writer's zone.
	indexedQueries := []string{
		"SELECT * FROM events FORCE INDEX (by_hour) WHERE hour = 10", "SELECT * FROM events FORCE INDEX (by_hour) WHERE hour = 1",
		"SELECT * FROM events FORCE INDEX (by_seller_hour) WHERE seller = 1 AND hour = 10",
		"SELECT * FROM events FORCE INDEX (by_seller_hour) WHERE seller = 1 AND hour BETWEEN 1 AND 2",
		"SELECT * FROM events FORCE INDEX (by_seller_hour) WHERE seller = 1 ORDER BY hour DESC LIMIT 1",
	}
	for _, zone := range []string{"+09:00", "+00:00"} {
		f.Execute(f.db, "SET time_zone = '"+zone+"'")
		testmysql.Execute(t, r.DB, "SET time_zone = '"+zone+"'")
		for _, query := range slices.Concat(queries, indexedQueries) {
			assert.Equal(t, listRows(t, r.DB, query), listRows(t, f.db, query), "%s in %s", query, zone)
		}
	}
	for _, query := range indexedQueries {
		withoutIndex := strings.Replace(query, "FORCE INDEX (", "IGNORE INDEX (by_hour, by_seller_hour, ", 1)
		assert.NotEqual(t, listRows(t, r.DB, query), listRows(t, r.DB, withoutIndex), query)
	}
	// A writer in another zone replaces the entries of the stored values.
	f.Execute(f.db, "UPDATE events SET note = 7 WHERE hour = 10", "DELETE FROM events WHERE hour + 0 = 18")
	require.Equal(t, []string{"1 1"}, listRows(t, f.db, "SELECT id, hour FROM events WHERE hour IN (1, 3, 10)"))
	output, err := clustertest.RunCommand(t, "check", "--dir", f.Directory)
	require.NoError(t, err, output)
}

func TestReplicaFollowsDefinitionsThatMySQLRefusesAsWritten(t *testing.T) {
	t.Parallel()
	f, r := startFollowedFixture(t)
	f.Execute(f.db, "CREATE TABLE products (seller INT, sku VARCHAR(64), PRIMARY KEY (seller, sku))", "INSERT INTO products VALUES (1, 'a'), (1, 'b'), (2, 'c')",
		"CREATE INDEX by_sku ON products (sku(8))", "CREATE TABLE copied LIKE products", "DROP INDEX by_sku ON copied",
		"CREATE TABLE "+strings.Repeat("表", 50)+" (id INT PRIMARY KEY)", "CREATE TABLE "+strings.Repeat("表", 49)+" (id INT PRIMARY KEY)",
		"CREATE VIEW hinted AS SELECT p.sku FROM products p USE INDEX (missing) IGNORE KEY FOR JOIN (absent) JOIN products FORCE INDEX (by_sku) USING (seller)",
		"CREATE VIEW newest AS SELECT * FROM products WHERE sku IN (SELECT sku FROM products USE INDEX (missing) ORDER BY sku DESC LIMIT 2)",
		`CREATE VIEW nested AS SELECT sku FROM products p WHERE (seller, seller) NOT IN ((SELECT seller, seller FROM products WHERE sku >= ALL
			(SELECT sku FROM products WHERE seller = p.seller ORDER BY sku LIMIT 1) ORDER BY sku DESC LIMIT 1))`,
		"CREATE VIEW united AS SELECT sku FROM products WHERE sku = ANY ((SELECT sku FROM products ORDER BY sku LIMIT 1) UNION SELECT 'c')",
		"DROP INDEX by_sku ON products",
		`CREATE TABLE orders (id INT PRIMARY KEY, created_at DATETIME, note VARCHAR(30), age INT AS (DATEDIFF(created_at, '2020-01-01T00:00:00Z')) STORED,
			CHECK (created_at > '2020-01-01T00:00:00Z' AND created_at NOT IN ('2021-01-01T00:00:00.5Z', '2021-01-01') AND note = '2020-01-01T00:00:00Z'))`,
		"INSERT INTO orders (id, created_at, note) VALUES (1, '2024-01-01', '2020-01-01T00:00:00Z')", "CREATE TABLE notes (id INT PRIMARY KEY, body TEXT DEFAULT 'none')")
	const addColumn = "ALTER TABLE notes ADD body_length INT AS (LENGTH(body)) STORED AFTER id"
	_, err := f.db.Exec(addColumn)
	require.ErrorContains(t, err, "3107")
	f.Execute(f.db, "SET unique_checks = 0", addColumn, "INSERT INTO notes (id) VALUES (1)")
	_, err = f.db.Exec("ALTER TABLE notes ADD kind ENUM('" + strings.Repeat("é", 256) + "')")
	require.ErrorContains(t, err, "ENUM label")
	f.Execute(f.db, "ALTER TABLE notes ADD kind ENUM('"+strings.Repeat("é", 255)+"')")
	f.Execute(f.db, strings.ReplaceAll(`CREATE TABLE visits (id INT PRIMARY KEY, at DATETIME, year_count INT AS (YEAR(at) - YEAR(@)) STORED,
		latest DATETIME AS (GREATEST(at, @)) STORED, CHECK (at > CAST(@ AS DATETIME) AND DATE(at) > @ AND at - INTERVAL 1 DAY > @ + INTERVAL 1 HOUR),
		CHECK (at > IF(id > 1, @, '2019-01-01') AND at > TIMESTAMPADD(DAY, 1, @) AND TO_DAYS(COALESCE(NULL, @)) > id))`, "@", "'2020-01-01T00:00:00Z'"),
		"INSERT INTO visits (id, at) VALUES (2, '2024-01-01')",
		"CREATE TABLE links (a INT, b INT, CONSTRAINT e FOREIGN KEY (a) REFERENCES notes (id), FOREIGN KEY (b) REFERENCES notes (id))")
	for statement, code := range map[string]string{
		"CREATE TABLE pairs (a INT, CONSTRAINT a FOREIGN KEY (a) REFERENCES notes (id), CONSTRAINT á FOREIGN KEY (a) REFERENCES orders (id))": "1826",
		"CREATE TABLE pairs (a INT, CONSTRAINT é FOREIGN KEY (a) REFERENCES notes (id))":                                                      "1826",
		"ALTER TABLE links ADD CONSTRAINT É FOREIGN KEY (a) REFERENCES orders (id)":                                                           "1826",
		"RENAME TABLE links TO " + strings.Repeat("l", 58):                                                                                    "1059",
		"ALTER TABLE links RENAME TO " + strings.Repeat("l", 58):                                                                              "1059",
		"ALTER TABLE links ADD c INT, RENAME TO " + strings.Repeat("l", 58):                                                                   "1059",
	} {
		_, err = f.db.Exec(statement)
		require.ErrorContains(t, err, code, statement)
	}
	f.Execute(f.db, "RENAME TABLE links TO "+strings.Repeat("l", 57))
	r.requireReplicated(f)

	f.Execute(f.db, "CREATE TABLE spans (id INT PRIMARY KEY, at DATETIME, CHECK (at > CONCAT('2020-01-01T00:00:00', 'Z')))")
	knownissue.Expect(t, "replica_stops_at_rare_definitions", func() error { return r.findViolation(f) })
}

func TestDumpOfKeyBesideUniquePrefixLoads(t *testing.T) {
	t.Parallel()
	f := startSmallFixture(t)
	f.db.SetMaxOpenConns(1)
	for _, key := range []string{"PRIMARY KEY (code)", "UNIQUE KEY whole (id, code)"} {
		f.Execute(f.db, "CREATE TABLE codes (id INT NOT NULL, code VARCHAR(64) NOT NULL, UNIQUE KEY by_start (code(2)))", "ALTER TABLE codes ADD "+key)
		definition := listRows(t, f.db, "SHOW CREATE TABLE codes")
		f.Execute(f.db, "DROP TABLE codes", "SET unique_checks = 0", strings.TrimPrefix(definition[0], "codes "), "SET unique_checks = 1",
			"INSERT INTO codes VALUES (1, 'abc')")
		require.Equal(t, definition, listRows(t, f.db, "SHOW CREATE TABLE codes"))
		_, err := f.db.Exec("INSERT INTO codes VALUES (2, 'abd')")
		require.ErrorContains(t, err, "1062")
		f.Execute(f.db, "DROP TABLE codes")
	}
}
