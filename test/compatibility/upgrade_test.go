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
	"github.com/hotsplit/hotsplit/internal/tool/history"
	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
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
	const oldVersion = clusterversion.Oldest
	oldBinary := buildRelease(t, oldVersion)
	c := clustertest.Start(t, cluster.Options{Executable: oldBinary, StoreCount: 5, RouterCount: 2})
	db := c.OpenDatabase(0, "shop")
	c.Execute(db, "CREATE TABLE t (id BIGINT PRIMARY KEY) PARTITION BY KEY (id) PARTITIONS 8",
		"CREATE USER reader IDENTIFIED BY 'example'", "GRANT SELECT ON shop.* TO reader")
	snapshots, stopLoad, stopInserts := startSnapshotLoad(t, c), startLoad(t, c), startInserts(t, db)

	upgradeNodes(t, c, slices.Concat(c.Controllers, c.Stores[1:])...)
	waitForVersion(t, c, oldVersion, 2) // A store and the routers.
	refusal, _ := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "settings", "--log-voters=lazy", "--dir", c.Directory).CombinedOutput()
	require.Contains(t, string(refusal), "log-only voters require cluster version 4")
	archive := filepath.Join(t.TempDir(), "archive")
	refusal, _ = exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "settings", "--archive", archive, "--dir", c.Directory).CombinedOutput()
	require.Contains(t, string(refusal), "an archive requires cluster version 4")
	startCollector(t, c) // It waits for the archive.
	for _, binary := range []string{oldBinary, clustertest.BuildBinary(t)} {
		// Under load and beside splits, a partition may stay uncompared.
		output, _ := exec.CommandContext(t.Context(), binary, "check", "--dir", c.Directory).CombinedOutput()
		require.Contains(t, string(output), " problem")
		require.NotContains(t, string(output), "replicas differ")
	}
	upgradeNodes(t, c, c.Stores[0])
	waitForVersion(t, c, oldVersion, 1)
	rowCount := stopInserts() // A router's clients must reconnect.
	upgradeNodes(t, c, c.Routers[0])
	snapshots.waitForCommits()
	// The old router must be able to use a table that a new one creates.
	c.Execute(c.OpenDatabase(0, "shop"), "CREATE TABLE mixed (id INT AUTO_INCREMENT PRIMARY KEY)", "INSERT INTO mixed VALUES ()")
	c.Execute(c.OpenDatabase(1, "shop"), "ALTER TABLE mixed ADD n INT", "INSERT INTO mixed VALUES ()")
	var upgradeTime time.Time
	snapshots.runAround(true, func() { // These transactions begin at the old version, and end at the new one.
		upgradeNodes(t, c, c.Routers[1])
		waitForVersion(t, c, clusterversion.Latest, 0)
		upgradeTime = time.Now()
		runCommand(t, c, "settings", "--log-voters=lazy", "--archive", archive, "--archive-streams=2")
		time.Sleep(stageDuration)
	})
	snapshots.runAround(false, func() { time.Sleep(time.Second) }) // The transfers no longer fail them.
	snapshots.waitForCommits()
	snapshots.stop()
	stopLoad(upgradeTime)
	verifyArchive(t, c, archive)
	clustertest.WaitUntil(t, time.Minute, func() error {
		status, err := c.Control.GetStatus(t.Context())
		if err == nil && status.LogVoterShortageCount > 0 {
			err = fmt.Errorf("%d partitions lack log-only voters", status.LogVoterShortageCount)
		}
		return err
	})
	verifyKeyNameIsUnknown(t, c, "t")

	reader, err := sql.Open("mysql", "reader:example@tcp("+c.Routers[1].Address+")/shop")
	require.NoError(t, err)
	defer reader.Close()
	require.Equal(t, fmt.Sprintln(rowCount), queryText(t, reader, "SELECT COUNT(*) FROM t"))
	// The rows have no timestamps, so they would appear at any time.
	_, err = reader.Exec("SELECT COUNT(*) FROM t AS OF TIMESTAMP NOW() - INTERVAL 1 DAY")
	require.ErrorContains(t, err, "Error 1412")
	clustertest.WaitUntil(t, time.Minute, func() error { // The controller stamps the table after a barrier.
		_, err := reader.Exec("SELECT 1 FROM t AS OF TIMESTAMP NOW(6) LIMIT 1")
		return err
	})
	runCommand(t, c, "check")
	verifyOldBinaryIsRefused(t, c, oldBinary)
}

func upgradeNodes(t *testing.T, c *clustertest.Cluster, nodes ...*cluster.Node) {
	for _, node := range nodes {
		require.NoError(t, node.Stop())
		node.Command[0] = clustertest.BuildBinary(t)
		c.Restart(node)
		time.Sleep(stageDuration)
	}
}

func TestRevocationsBesideOldestRouter(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Executable: buildRelease(t, clusterversion.Oldest), ControllerCount: 1, RouterCount: 2})
	c.Execute(c.OpenDatabase(0, "shop"), "CREATE TABLE t (id BIGINT PRIMARY KEY)", "CREATE USER reader IDENTIFIED BY 'example'", "GRANT SELECT ON shop.* TO reader")
	for _, node := range slices.Concat(c.Controllers, c.Stores, c.Routers[:1]) {
		require.NoError(t, node.Stop())
		node.Command[0] = clustertest.BuildBinary(t)
		c.Restart(node)
	}
	waitForVersion(t, c, clusterversion.Oldest, 1)
	verifyRevocations(t, c)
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

func startCollector(t *testing.T, c *clustertest.Cluster) {
	c.SetExecutable(clustertest.BuildBinary(t)) // The old binary has no such command.
	node, err := c.AddCollector()
	require.NoError(t, err)
	require.NoError(t, node.WaitUntilReady(t.Context()))
}

// verifyArchive restores the tables of the chaos load, whose rows and transactions are partly older than the timestamps.
func verifyArchive(t *testing.T, c *clustertest.Cluster, archive string) {
	db := c.OpenDatabase(0, mysqlclient.DefaultDatabase)
	waitForFullBackup(t, c)
	c.Execute(db, "SHOW BINARY LOG STATUS")
	for table := range strings.FieldsSeq(queryText(t, db, "SHOW TABLES")) {
		runCommand(t, c, "restore", archive, "--table", mysqlclient.DefaultDatabase+"."+table, "--into", "shop.restored_"+table)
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

// startLoad starts the load of package chaos. stop ends it and checks its history; the cluster version had risen by upgradeTime.
func startLoad(t *testing.T, c *clustertest.Cluster) (stop func(upgradeTime time.Time)) {
	driver := &mysqlclient.Driver{Addresses: c.ListAddresses(cluster.RoleRouter), User: "root", Database: mysqlclient.DefaultDatabase}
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
	startTime := time.Now()
	return func(upgradeTime time.Time) {
		endUpgrade()
		require.NoError(t, group.Wait())
		report.Print(t.Output())
		t.Logf("the cluster version had risen at %s", upgradeTime.Sub(startTime))
		expectEarlyListViolations(t, &report.Violations, upgradeTime.Sub(startTime))
		require.Empty(t, report.Violations.FormatLines())
	}
}

// expectEarlyListViolations removes from violations the lists that began before upgradeDuration and omit an earlier commit.
func expectEarlyListViolations(t *testing.T, violations *history.Report, upgradeDuration time.Duration) {
	var early []string
	for _, example := range violations.Examples[history.NotSerializable] {
		rest, isList := strings.CutPrefix(example, "the list at ")
		text, _, _ := strings.Cut(rest, " ")
		if start, err := time.ParseDuration(text); isList && err == nil && start < upgradeDuration {
			early = append(early, example)
		}
	}
	if len(early) > 0 && len(early) == violations.Counts[history.NotSerializable] {
		delete(violations.Counts, history.NotSerializable)
		// Without a violation, Expect would skip the rest of the test.
		knownissue.Expect(t, "list_omits_commit_in_upgrade", func() error { return knownissue.NewViolation("%s", strings.Join(early, "; ")) })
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
