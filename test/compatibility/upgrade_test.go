package compatibility

import (
	"context"
	"database/sql"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/tool/bench/mysqlclient"
	"github.com/hotsplit/hotsplit/internal/tool/chaos"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/testenv"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

// stageDuration is how long each mix of the two releases carries the load.
const stageDuration = 2 * time.Second

// releaseCommits has the last commit of each earlier cluster version.
var releaseCommits = map[clusterversion.Version]string{
	clusterversion.V1: "f897b38", clusterversion.V2: "55885d9", clusterversion.V3: "eff73624", clusterversion.V4: "088bac11",
}

// buildRelease returns $HOTSPLIT_V<version>_BINARY, or builds that release from git.
func buildRelease(t *testing.T, version clusterversion.Version) string {
	variable := fmt.Sprintf("HOTSPLIT_V%d_BINARY", version)
	if path := os.Getenv(variable); path != "" {
		return path
	}
	directory, commit := t.TempDir(), releaseCommits[version]
	export := exec.Command("git", "-C", "../..", "archive", "-o", filepath.Join(directory, "source.tar"), commit)
	if output, err := export.CombinedOutput(); err != nil {
		testenv.SkipOutsideCI(t, "commit %s is not available; set $%s: %v: %s", commit, variable, err, output)
	}
	build := exec.Command("sh", "-c", "tar -xf source.tar && CGO_ENABLED=0 go build -trimpath -tags gms_pure_go -o hotsplit ./cmd/hotsplit")
	build.Dir = directory
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return filepath.Join(directory, "hotsplit")
}

func TestRollingUpgradeUnderLoad(t *testing.T) {
	oldBinary, archive := buildRelease(t, clusterversion.Oldest), filepath.Join(t.TempDir(), "archive")
	c := clustertest.Start(t, cluster.Options{Executable: oldBinary, StoreCount: 5, RouterCount: 2, Archive: &archive})
	db := c.OpenDatabase(0, "shop")
	c.Execute(db, "CREATE TABLE t (id BIGINT PRIMARY KEY) PARTITION BY KEY (id) PARTITIONS 8",
		"CREATE USER reader IDENTIFIED BY 'example'", "GRANT SELECT ON shop.* TO reader")
	snapshots, stopLoad, stopInserts := startSnapshotLoad(t, c), startLoad(t, c), startInserts(t, db)

	upgradeNodes(t, c, c.Controllers...)
	runFeatures(t, c, 0, "new_controllers")
	upgradeNodes(t, c, slices.Concat(c.Stores[1:], c.Routers[1:])...)
	waitForVersion(t, c, clusterversion.Oldest, 2) // A store, and the router and collector.
	for index := range c.Routers {                 // The old store halts at an entry that it does not know.
		runFeatures(t, c, index, fmt.Sprint("old_store_", index))
	}
	verifyRevocations(t, c)
	for _, binary := range []string{oldBinary, clustertest.BuildBinary(t)} {
		// Under load and beside splits, a partition may stay uncompared.
		output, _ := exec.CommandContext(t.Context(), binary, "check", "--dir", c.Directory).CombinedOutput()
		require.Contains(t, string(output), " problem")
		require.NotContains(t, string(output), "replicas differ")
	}
	refusal, _ := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "import", "--dir", c.Directory, "--from", "mysql://root@"+c.Routers[0].Address+"/shop", "--into", "imported").CombinedOutput()
	require.Contains(t, string(refusal), "an import needs cluster version 5")
	upgradeNodes(t, c, c.Stores[0], c.Collectors[0])
	waitForVersion(t, c, clusterversion.Oldest, 1)
	rowCount := stopInserts() // A router's clients must reconnect.
	restartOnNewBinary(t, c, c.Routers[0])
	snapshots.runAround(func() {
		waitForVersion(t, c, clusterversion.Latest, 0)
		runCommand(t, c, "settings", "--log-voters=lazy")
	})
	runFeatures(t, c, 0, "upgraded")
	snapshots.waitForCommits()
	snapshots.stop()
	stopLoad()

	require.Equal(t, fmt.Sprintln(rowCount), queryText(t, db, "SELECT COUNT(*) FROM t"))
	verifyArchive(t, c, archive, mysqlclient.DefaultDatabase) // The old release wrote its full backup and first segments.
	clustertest.WaitUntil(t, time.Minute, func() error {
		status, err := c.Control.GetStatus(t.Context())
		if err == nil && status.LogVoterShortageCount > 0 {
			err = fmt.Errorf("%d partitions lack log-only voters", status.LogVoterShortageCount)
		}
		return err
	})
	runCommand(t, c, "check")
	verifyOldBinaryIsRefused(t, c, oldBinary)
}

func upgradeNodes(t *testing.T, c *clustertest.Cluster, nodes ...*cluster.Node) {
	for _, node := range nodes {
		restartOnNewBinary(t, c, node)
		time.Sleep(stageDuration)
	}
}

// upgradedAddresses has the nodes that restartOnNewBinary has stopped.
var upgradedAddresses sync.Map

func restartOnNewBinary(t *testing.T, c *clustertest.Cluster, nodes ...*cluster.Node) {
	for _, node := range nodes {
		require.NoError(t, node.Stop())
		node.Command[0] = clustertest.BuildBinary(t)
		upgradedAddresses.Store(node.Address, true)
		t.Cleanup(func() { upgradedAddresses.Delete(node.Address) })
		c.Restart(node)
	}
}

// verifyRevocations requires that each of two routers enforces a REVOKE through the other as soon as it returns.
func verifyRevocations(t *testing.T, c *clustertest.Cluster) {
	for index, other := range []*cluster.Node{c.Routers[1], c.Routers[0]} {
		reader := testmysql.Open(t, "reader:example@tcp("+other.Address+")/")
		readRow := func() error {
			_, err := reader.Exec("SELECT * FROM shop.t WHERE id = 1")
			return err
		}
		clustertest.WaitUntil(t, time.Minute, readRow)
		c.Execute(c.OpenDatabase(index, ""), "REVOKE SELECT ON shop.* FROM reader")
		require.ErrorContains(t, readRow(), "Error 1142", other.Name)
		c.Execute(c.OpenDatabase(index, ""), "GRANT SELECT ON shop.* TO reader")
	}
}

// verifyArchive restores each table of database, and compares its rows.
func verifyArchive(t *testing.T, c *clustertest.Cluster, archive, database string) {
	db := c.OpenDatabase(0, database)
	waitForFullBackup(t, c)
	c.Execute(db, "SHOW BINARY LOG STATUS")
	for table := range strings.FieldsSeq(queryText(t, db, "SHOW TABLES")) {
		runCommand(t, c, "restore", archive, "--table", database+"."+table, "--into", "shop.restored_"+table)
		require.Equal(t, slices.Sorted(strings.Lines(queryText(t, db, "SELECT * FROM "+table))),
			slices.Sorted(strings.Lines(queryText(t, db, "SELECT * FROM shop.restored_"+table))), table)
	}
}

func waitForFullBackup(t *testing.T, c *clustertest.Cluster) {
	clustertest.WaitUntil(t, time.Minute, func() error {
		status, err := c.Control.GetFeedStatus(t.Context())
		if err == nil && status.Backups.GetLastUnixNanoseconds() == 0 {
			err = fmt.Errorf("no backup is complete: %v", status)
		}
		return err
	})
}

func waitForVersion(t *testing.T, c *clustertest.Cluster, expected clusterversion.Version, blockerCount int) {
	clustertest.WaitUntil(t, time.Minute, func() error {
		status, err := c.Control.GetStatus(t.Context())
		if err == nil && (clusterversion.Decode(status.ClusterVersion) != expected || len(status.UpgradeBlockers) != blockerCount) {
			err = fmt.Errorf("version %d waits for %q, expected version %d and %d blockers",
				status.ClusterVersion, status.UpgradeBlockers, expected, blockerCount)
		}
		return err
	})
}

// startLoad starts the load of package chaos. stop ends it and checks its history.
func startLoad(t *testing.T, c *clustertest.Cluster) (stop func()) {
	driver := &mysqlclient.Driver{Addresses: c.ListAddresses(cluster.RoleRouter), User: "root", Database: mysqlclient.DefaultDatabase}
	driver.HasUnorderedLists = func(address string) bool { // The old release promises no more.
		_, isUpgraded := upgradedAddresses.Load(address)
		return !isUpgraded
	}
	started := make(chan struct{})
	upgrading, endUpgrade := context.WithCancel(t.Context())
	group, ctx := errgroup.WithContext(t.Context())
	var report *chaos.Report
	group.Go(func() (err error) {
		report, err = chaos.RunLoadDuring(ctx, driver, chaos.Config{Seed: 1, Rate: 300, Output: t.Output()}, func() {
			close(started)
			<-upgrading.Done()
		})
		return err
	})
	select {
	case <-started:
	case <-ctx.Done():
		require.NoError(t, group.Wait())
	}
	return func() {
		endUpgrade()
		require.NoError(t, group.Wait())
		report.Print(t.Output())
		require.Empty(t, report.Violations.FormatLines())
	}
}

// startInserts inserts rows without retries. stop requires that none failed, and returns their number.
func startInserts(t *testing.T, db *sql.DB) (stop func() int) {
	ctx, cancel := context.WithCancel(t.Context())
	var group errgroup.Group
	rowCount := 0
	group.Go(func() (err error) {
		for ; err == nil && wait.Sleep(ctx, 10*time.Millisecond) == nil; rowCount++ {
			_, err = db.Exec("INSERT INTO t VALUES (?)", rowCount)
		}
		return err
	})
	return func() int {
		cancel()
		require.NoError(t, group.Wait())
		return rowCount
	}
}

func verifyOldBinaryIsRefused(t *testing.T, c *clustertest.Cluster, oldBinary string) {
	runOldBinary := func(node *cluster.Node, expectedError string) {
		node.Kill()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.Error(t, exec.CommandContext(ctx, oldBinary, node.Command[1:]...).Run())
		require.NoError(t, ctx.Err(), "%s kept running", node.Name)
		require.Contains(t, node.ReadLogTail(1), expectedError)
	}
	const upgradeAdvice = "upgrade its hotsplit binary"
	runOldBinary(c.Routers[0], upgradeAdvice)
	for _, node := range []*cluster.Node{c.Stores[0], c.Controllers[2]} {
		runOldBinary(node, fmt.Sprint("has format version ", clusterversion.Latest))
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		runOldBinary(node, upgradeAdvice)
	}
}
