package compatibility

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

func TestUpgradeOfKilledCluster(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.V1, clusterversion.V2, clusterversion.V3, clusterversion.V4} {
		t.Run(releaseCommits[version], func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, cluster.Options{Executable: buildRelease(t, version), ControllerCount: 1})
			c.Execute(c.OpenDatabase(0, "shop"), "CREATE TABLE promoted (a INT NOT NULL, UNIQUE KEY by_a (a))",
				"CREATE TABLE orders (id BIGINT PRIMARY KEY) PARTITION BY KEY (id) PARTITIONS 8",
				"CREATE TABLE totals (id INT PRIMARY KEY, n BIGINT NOT NULL)", "INSERT INTO totals VALUES (0, 0), (1, 0), (2, 0), (3, 0)")
			for _, node := range []*cluster.Node{c.Stores[0], c.Routers[0], c.Controllers[0]} {
				if version < clusterversion.Oldest {
					verifyNewBinaryIsRefused(t, c, node)
				}
			}
			acknowledgedIDs := killUnderLoad(t, c)
			for _, node := range c.ListNodes() {
				node.Command[0] = clustertest.BuildBinary(t)
			}
			c.Restart(c.ListNodes()...)

			db := c.OpenDatabase(0, "shop")
			storedIDs := "\n" + queryText(t, db, "SELECT id FROM orders")
			for id := range acknowledgedIDs.Range {
				require.Contains(t, storedIDs, fmt.Sprintf("\n%d\n", id))
			}
			require.Equal(t, queryText(t, db, "SELECT id % 4, COUNT(*) FROM orders GROUP BY 1 ORDER BY 1"),
				queryText(t, db, "SELECT id, n FROM totals ORDER BY id"))
			if version < clusterversion.V4 {
				_, err := db.Exec("ALTER TABLE promoted DROP INDEX IF EXISTS by_a")
				require.ErrorContains(t, err, "Error 1235")
				verifyKeyNameIsUnknown(t, c, "orders")
			}
			if version == clusterversion.V3 {
				verifyHistoryBegins(t, c)
			}
			if version >= clusterversion.V3 { // The earlier ones take the same step from version 4.
				waitForVersion(t, c, clusterversion.Latest, 0)
			}
			c.Execute(db, "INSERT INTO promoted VALUES (1)", "ALTER TABLE totals ADD note INT", "UPDATE totals SET n = n + 1")
			runCommand(t, c, "check")
		})
	}
}

// verifyHistoryBegins requires AS OF TIMESTAMP and an archive of rows and transactions that are older than the timestamps.
func verifyHistoryBegins(t *testing.T, c *clustertest.Cluster) {
	db, archive := c.OpenDatabase(0, "shop"), filepath.Join(t.TempDir(), "archive")
	_, err := db.Exec("SELECT COUNT(*) FROM orders AS OF TIMESTAMP NOW() - INTERVAL 1 DAY") // The rows would appear at any time.
	require.ErrorContains(t, err, "Error 1412")
	clustertest.WaitUntil(t, time.Minute, func() error { // The controller stamps the table after a barrier.
		_, err := db.Exec("SELECT 1 FROM orders AS OF TIMESTAMP NOW(6) LIMIT 1")
		return err
	})
	runCommand(t, c, "settings", "--archive", archive, "--archive-streams=2")
	c.SetExecutable(clustertest.BuildBinary(t))
	collector, err := c.AddCollector()
	require.NoError(t, err)
	require.NoError(t, collector.WaitUntilReady(t.Context()))
	verifyArchive(t, c, archive, "shop")
}

// verifyNewBinaryIsRefused tries a rolling upgrade of node, and then starts its old binary again.
func verifyNewBinaryIsRefused(t *testing.T, c *clustertest.Cluster, node *cluster.Node) {
	require.NoError(t, node.Stop())
	path := filepath.Join(node.DataDirectory, "identity.json")
	expected, _ := os.ReadFile(path) // A router has none.
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	output, err := exec.CommandContext(ctx, clustertest.BuildBinary(t), node.Command[1:]...).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output)+node.ReadLogTail(1), clusterversion.UpgradeSteps, node.Name)
	actual, _ := os.ReadFile(path)
	require.Equal(t, expected, actual)
	c.Restart(node)
}

// killUnderLoad kills all nodes amid two-phase commits of an order and an increment, and returns the acknowledged order ids.
func killUnderLoad(t *testing.T, c *clustertest.Cluster) *sync.Map {
	db := c.OpenDatabase(0, "shop")
	ctx, cancel := context.WithCancel(t.Context())
	var acknowledgedIDs sync.Map
	var lastID, commitCount atomic.Int64
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	for range 16 {
		workers.Go(func() {
			for ctx.Err() == nil {
				transaction, err := db.BeginTx(ctx, nil)
				if err != nil {
					continue
				}
				id := lastID.Add(1)
				if _, err = transaction.Exec(fmt.Sprintf("INSERT INTO orders VALUES (%d)", id)); err == nil {
					_, err = transaction.Exec(fmt.Sprint("UPDATE totals SET n = n + 1 WHERE id = ", id%4))
				}
				if err != nil {
					_ = transaction.Rollback() // The router may be dead.
				} else if transaction.Commit() == nil {
					acknowledgedIDs.Store(id, true)
					commitCount.Add(1)
				}
			}
		})
	}
	clustertest.WaitUntil(t, time.Minute, func() error {
		if count := commitCount.Load(); count < 300 {
			return fmt.Errorf("%d commits, expected 300", count)
		}
		return nil
	})
	cluster.KillNodes(c.ListNodes()...)
	return &acknowledgedIDs
}
