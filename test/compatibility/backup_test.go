package compatibility

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

func TestBackupOfVersion3RestoresWhole(t *testing.T) {
	oldBinary, backupDirectory := buildRelease(t, clusterversion.V3), filepath.Join(t.TempDir(), "backup")
	source := clustertest.Start(t, cluster.Options{Executable: oldBinary, ControllerCount: 1})
	source.Execute(source.OpenDatabase(0, "shop"),
		"CREATE TABLE numbers (n INT)", // It has a row id.
		"INSERT INTO numbers WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 900) SELECT n FROM s",
		"CREATE TABLE promoted (a INT NOT NULL, b INT UNSIGNED CHECK (b >= 0), UNIQUE KEY by_a (a))",
		"INSERT INTO promoted SELECT n, NULLIF(n % 3, 0) FROM numbers",
		`CREATE TABLE orders (seller_id INT, id BIGINT AUTO_INCREMENT, code VARCHAR(9), price DECIMAL(20, 2), details JSON, body LONGBLOB,
			created DATETIME(6), PRIMARY KEY (seller_id, id), UNIQUE KEY by_code (code), KEY by_price (seller_id, price))
			PARTITION BY KEY (seller_id, id) PARTITIONS 4`,
		`INSERT INTO orders (seller_id, code, price, details, body, created)
			SELECT IF(n % 2, 7, n), CONCAT('ä', n), n / 7, '{"a": [1, null]}', REPEAT('x', IF(n = 1, 1000000, n)), NOW(6) FROM numbers`,
		"ALTER TABLE orders ADD note VARCHAR(9) DEFAULT 'none'", "DELETE FROM orders WHERE code = 'ä900'",
		"CREATE ROLE auditor", "GRANT SELECT ON shop.* TO auditor",
		"CREATE USER clerk IDENTIFIED BY 'example'", "GRANT auditor TO clerk")
	readContent := func(c *clustertest.Cluster) (content string) {
		db := c.OpenDatabase(0, "shop")
		for _, query := range []string{
			"SHOW TABLES", "SHOW INDEX FROM promoted", "SHOW CREATE TABLE promoted", "SHOW COLUMNS FROM orders", "SHOW GRANTS FOR clerk",
			"SELECT * FROM numbers ORDER BY n", "SELECT * FROM promoted ORDER BY a",
			"SELECT seller_id, id, code, price, details, MD5(body), created, note FROM orders ORDER BY id",
			"SELECT id FROM orders WHERE code = 'Ä77'", "SELECT id FROM orders WHERE seller_id = 7 ORDER BY price DESC LIMIT 9",
		} {
			content += queryText(t, db, query)
		}
		return content
	}
	expected := readContent(source)
	output, err := exec.CommandContext(t.Context(), oldBinary, "backup", "--dir", source.Directory, backupDirectory).CombinedOutput()
	require.NoError(t, err, "%s", output)

	target := clustertest.Start(t, cluster.Options{ControllerCount: 1})
	runCommand(t, target, "restore", backupDirectory)
	require.Equal(t, expected, readContent(target))
	clerk := testmysql.Open(t, "clerk:example@tcp("+target.Routers[0].Address+")/shop")
	require.Equal(t, "899\n", queryText(t, clerk, "SELECT COUNT(*) FROM orders"))
	db := target.OpenDatabase(0, "shop")
	target.Execute(db, "INSERT INTO numbers VALUES (901)", "INSERT INTO orders (seller_id, code) VALUES (1, 'new')")
	require.Equal(t, "901\t1\n", queryText(t, db, "SELECT COUNT(*), (SELECT id > 900 FROM orders WHERE code = 'new') FROM numbers"))
	_, err = db.Exec("INSERT INTO orders (seller_id, code) VALUES (2, 'ä1')")
	require.ErrorContains(t, err, "Error 1062")
	verifyKeyNameIsUnknown(t, target, "orders")
	runCommand(t, target, "check")
}

func runCommand(t *testing.T, c *clustertest.Cluster, arguments ...string) {
	output, err := clustertest.RunCommand(t, append(arguments, "--dir", c.Directory)...)
	require.NoError(t, err, output)
}

// verifyKeyNameIsUnknown requires that a conditional drop which may mean the primary key of table is refused until its name is confirmed.
func verifyKeyNameIsUnknown(t *testing.T, c *clustertest.Cluster, table string) {
	db, drop := c.OpenDatabase(0, "shop"), "ALTER TABLE "+table+" DROP INDEX IF EXISTS by_a"
	_, err := db.Exec(drop)
	require.ErrorContains(t, err, "Error 1235")
	c.Execute(db, "ALTER TABLE "+table+" ALTER INDEX `PRIMARY` VISIBLE", drop)
}
