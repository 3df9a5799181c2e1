package compatibility

import (
	"database/sql"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

// runFeatures uses each kind of object and of write through one router, in a new database.
func runFeatures(t *testing.T, c *clustertest.Cluster, routerIndex int, database string) {
	db := c.OpenDatabase(routerIndex, database)
	db.SetMaxOpenConns(1) // A temporary table belongs to its connection.
	createFeatureTables(c, db)
	for id := 4; id < 24; id++ {
		time.Sleep(30 * time.Millisecond) // An infrequent writer.
		c.Execute(db, fmt.Sprintf("INSERT INTO sellers (id, name) VALUES (%d, 'n%[1]d')", id))
	}
	c.Execute(db, "CREATE TEMPORARY TABLE closed SELECT id FROM sellers WHERE id > 3",
		"DELETE FROM sellers WHERE id IN (SELECT id FROM closed)", "DROP TEMPORARY TABLE closed",
		"CREATE TABLE copied SELECT * FROM offers", "TRUNCATE copied", "DROP TABLE copied")
	require.Equal(t, expectedFeatureRows, queryText(t, db, featureQuery))
}

const (
	featureQuery        = "SELECT * FROM totals ORDER BY name"
	expectedFeatureRows = "a\t30\nc\t70\n"
)

func createFeatureTables(c *clustertest.Cluster, db *sql.DB) {
	c.Execute(db, "CREATE TABLE sellers (id INT PRIMARY KEY, name VARCHAR(9), UNIQUE KEY (name)) PARTITION BY KEY (id) PARTITIONS 5",
		"CREATE TABLE offers (id BIGINT AUTO_INCREMENT PRIMARY KEY, seller_id INT, price INT) PARTITION BY KEY (id) PARTITIONS 5",
		"INSERT INTO sellers VALUES (1, 'a'), (2, 'b'), (3, 'c')", "INSERT INTO offers (seller_id, price) VALUES (1, 1), (1, 2), (2, 5), (3, 7)",
		"ALTER TABLE offers ADD FOREIGN KEY (seller_id) REFERENCES sellers (id) ON DELETE CASCADE, ADD CHECK (price > 0)",
		"ALTER TABLE offers ADD cents INT AS (price * 10) STORED", "DELETE FROM sellers WHERE id = 2",
		"CREATE VIEW sums AS SELECT name, SUM(cents) AS cents FROM sellers s JOIN offers o ON o.seller_id = s.id GROUP BY name",
		"RENAME TABLE sums TO totals")
}

func TestBackupAndArchiveOfVersion4RestoreWhole(t *testing.T) {
	oldBinary, archive, backup := buildRelease(t, clusterversion.V4), filepath.Join(t.TempDir(), "archive"), filepath.Join(t.TempDir(), "backup")
	source := clustertest.Start(t, cluster.Options{Executable: oldBinary, ControllerCount: 1, Archive: &archive})
	waitForFullBackup(t, source)
	db := source.OpenDatabase(0, "shop")
	createFeatureTables(source, db)
	source.Execute(db, "SHOW BINARY LOG STATUS")
	output, err := exec.CommandContext(t.Context(), oldBinary, "backup", "--dir", source.Directory, backup).CombinedOutput()
	require.NoError(t, err, "%s", output)
	cluster.KillNodes(source.ListNodes()...)

	for _, location := range []string{backup, archive} {
		target := clustertest.Start(t, cluster.Options{ControllerCount: 1})
		runCommand(t, target, "restore", location)
		db := target.OpenDatabase(0, "shop")
		require.Equal(t, expectedFeatureRows, queryText(t, db, featureQuery), location)
		_, err := db.Exec("INSERT INTO offers (seller_id, price) VALUES (2, 1)")
		require.ErrorContains(t, err, "Error 1452")
		runCommand(t, target, "check")
	}
}
