// Package memory runs statements near their limits, and checks the peak memory of the store and the router.
package memory

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

const (
	storeMemoryBytes  = 256 << 20
	routerMemoryBytes = 2 << 30 // The default.
	// The test binary uses cgo, so Pebble's cache and memtables are outside the heap's limit, and the load alone takes 330 MiB.
	maxStorePeakBytes = 640 << 20
	// One copy of the rows would take a store past maxStorePeakBytes.
	rowCount, bodyBytes = 500, 800_000
)

func joinRows(format string, first, count int) string {
	rows := make([]string, count)
	for index := range rows {
		rows[index] = fmt.Sprintf(format, first+index)
	}
	return strings.Join(rows, ",")
}

func TestStatementsAtTheirLimitsStayWithinMemory(t *testing.T) {
	ids, emptyRows := joinRows("%d", 0, rowCount), joinRows("(1, %d, '')", 0, rowCount)
	for name, statements := range map[string][]string{
		"Replace": {"REPLACE INTO documents VALUES " + emptyRows},
		"Upsert":  {"INSERT INTO documents VALUES " + emptyRows + " ON DUPLICATE KEY UPDATE body = ''"},
		"Update":  {"UPDATE documents SET body = '' WHERE seller_id = 1 AND id IN (" + ids + ")"},
		"Delete":  {"DELETE FROM documents WHERE seller_id = 1 AND id IN (" + ids + ")"},
		"TwoPhase": {
			"ALTER TABLEGROUP sales EXTRACT TO PARTITION BY HOT VALUE (2)",
			"REPLACE INTO documents VALUES (2, 0, ''), " + emptyRows,
		},
		"Truncate": {"TRUNCATE documents"},
	} {
		t.Run(name, func(t *testing.T) {
			archive := filepath.Join(t.TempDir(), "archive")
			c := clustertest.Start(t, cluster.Options{
				ControllerCount: 1, StoreCount: 1, ReplicationFactor: 1, StoreMemoryBytes: storeMemoryBytes, Archive: &archive,
			})
			output, err := clustertest.RunCommand(t, "settings", "--history-retention=1h", "--dir", c.Directory)
			require.NoError(t, err, output)
			db := c.OpenDatabase(0, "shop")
			c.Execute(db, "CREATE TABLEGROUP sales", `CREATE TABLE documents (seller_id INT, id INT, body MEDIUMBLOB, PRIMARY KEY (seller_id, id))
				PARTITION BY KEY (seller_id) PARTITIONS 1 TABLEGROUP = sales`)
			executeUntilSuccess := func(statement string) { // Each is idempotent, and a slow host can time one out.
				clustertest.WaitUntil(t, time.Minute, func() error {
					_, err := db.Exec(statement)
					return err
				})
			}
			for first := 0; first < rowCount; first += 10 {
				executeUntilSuccess("REPLACE INTO documents VALUES " + joinRows(fmt.Sprintf("(1, %%d, REPEAT('x', %d))", bodyBytes), first, 10))
			}
			for _, statement := range statements {
				executeUntilSuccess(statement)
			}
			clustertest.WaitUntil(t, time.Minute, func() error { // A read waits for the resolution of a two-phase commit.
				var remainingCount int
				err := db.QueryRow("SELECT COUNT(*) FROM documents WHERE body <> ''").Scan(&remainingCount)
				require.Zero(t, remainingCount)
				return err
			})
			require.Less(t, readPeakBytes(t, c.Stores[0]), maxStorePeakBytes)
			require.Less(t, readPeakBytes(t, c.Routers[0]), routerMemoryBytes)
		})
	}
}

func readPeakBytes(t *testing.T, node *cluster.Node) int {
	process, err := procfs.NewProc(node.GetPID())
	require.NoError(t, err)
	status, err := process.NewStatus()
	require.NoError(t, err)
	t.Logf("%s peaked at %d MiB", node.Name, status.VmHWM>>20)
	return int(status.VmHWM)
}
