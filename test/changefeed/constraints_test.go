package changefeed

import (
	"database/sql"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

// TestConstraintsSurviveDumpsAndBackups takes a schema to MySQL and back with mysqldump, and then through a backup.
// A dump has the child before its parent, and the view before its tables.
func TestConstraintsSurviveDumpsAndBackups(t *testing.T) {
	t.Parallel()
	f, r := &fixture{Cluster: clustertest.Start(t, cluster.Options{ControllerCount: 1}), t: t}, startReplica(t)
	db := f.OpenDatabase(0, "shop")
	f.Execute(db,
		"CREATE TABLE orders (id INT PRIMARY KEY, state VARCHAR(9) CHECK (state IN ('new', 'it''s')), details JSON, sku VARCHAR(9) AS (details->>'$.sku'), KEY (sku))",
		"CREATE TABLE items (order_id INT, n INT, price DECIMAL(6,2), total DECIMAL(8,2) AS (n * price) STORED, PRIMARY KEY (order_id, n), FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE)",
		"CREATE VIEW b_totals (id, sku, total) AS SELECT id, sku, SUM(total) FROM orders JOIN items ON order_id = id GROUP BY id",
		"CREATE SQL SECURITY INVOKER VIEW a_large AS SELECT * FROM b_totals WHERE total > 2",
		// MySQL reserves these names, and the added columns must not change what the views read.
		"CREATE TABLE a (id INT PRIMARY KEY, rank INT)", "CREATE TABLE b (id INT PRIMARY KEY, lead INT)", "INSERT INTO a VALUES (1, 10), (2, 20)", "INSERT INTO b VALUES (1, 15)",
		"CREATE VIEW reserved AS SELECT rank, RANK() OVER (ORDER BY rows.rank) AS range, CAST(id AS DECIMAL) AS number FROM a rows WHERE id = 2",
		"CREATE VIEW correlated AS SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b x USE INDEX (PRIMARY) WHERE lead < rank)",
		"CREATE VIEW joined AS SELECT * FROM a NATURAL JOIN shop.b",
		"CREATE VIEW inner_view AS SELECT id FROM b", "CREATE VIEW outer_view AS SELECT id FROM a NATURAL JOIN inner_view",
		"ALTER TABLE b ADD rank INT DEFAULT 0 FIRST", "ALTER VIEW inner_view AS SELECT rank, id FROM b",
		`INSERT INTO orders (id, state, details) VALUES (1, 'new', '{"sku": "a"}'), (2, 'it''s', '{"sku": "b"}')`,
		"INSERT INTO items (order_id, n, price) VALUES (1, 1, 1.5), (2, 1, 1.5), (2, 2, 2)")
	verify := func(t *testing.T, db *sql.DB) {
		require.Equal(t, []string{"2 b 5.50"}, listRows(t, db, "SELECT * FROM shop.a_large"))
		for view, expected := range map[string]string{"reserved": "20 1 2", "correlated": "2", "joined": "1 10 15", "outer_view": "1"} {
			require.Equal(t, []string{expected}, listRows(t, db, "SELECT * FROM shop."+view), view)
		}
		for statement, code := range map[string]string{
			"INSERT INTO shop.items (order_id, n) VALUES (3, 1)": "1452", "UPDATE shop.orders SET state = 'old'": "3819", "UPDATE shop.items SET total = 1": "3105",
		} {
			_, err := db.ExecContext(t.Context(), statement)
			require.ErrorContains(t, err, code)
		}
	}
	host, port := f.getHostAndPort(0)
	for _, mode := range []string{"--lock-tables", "--single-transaction"} {
		dump := runClient(t, "mysqldump", nil, "--host", host, "--port", port, mode, "--no-tablespaces", "--column-statistics=0", "--databases", "shop")
		testmysql.Execute(t, r.DB, "CREATE USER IF NOT EXISTS root@'%', root@'127.0.0.1'", "GRANT ALL ON *.* TO root@'%', root@'127.0.0.1'")
		runClient(t, "mysql", dump, "--socket", r.socket)
		verify(t, r.DB)
	}
	dump := runClient(t, "mysqldump", nil, "--socket", r.socket, "--set-gtid-purged=OFF", "--databases", "shop")
	runClient(t, "mysql", dump, "--host", host, "--port", port)
	verify(t, db)

	backup := filepath.Join(t.TempDir(), "backup")
	output, err := clustertest.RunCommand(t, "backup", "--dir", f.Directory, backup)
	require.NoError(t, err, output)
	f.Execute(db, "DROP DATABASE shop")
	output, err = clustertest.RunCommand(t, "restore", "--dir", f.Directory, backup)
	require.NoError(t, err, output)
	verify(t, db)
}
