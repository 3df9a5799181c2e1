// Package localcluster tests "hotsplit cluster start" and "hotsplit demo" as a
// user runs them.
package localcluster

import (
	"database/sql"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

// startProcess returns a channel that delivers the result of the process.
func startProcess(t *testing.T, argv ...string) (*os.Process, <-chan error) {
	command := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	command.Stderr = os.Stderr
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()
	return command.Process, exited
}

// startLauncher returns once SQL is served. stop sends SIGTERM and waits.
func startLauncher(t *testing.T, directory string, arguments ...string) (manifest *cluster.Manifest, db *sql.DB, stop func()) {
	if err := os.RemoveAll(filepath.Join(directory, "cluster.json")); err != nil {
		t.Fatal(err)
	}
	launcher, exited := startProcess(t, append([]string{clustertest.BuildBinary(t), "cluster", "start", "--dir", directory, "--sql-port=0", "--memory=128MiB"}, arguments...)...)
	clustertest.WaitUntil(t, 2*time.Minute, func() (err error) {
		manifest, err = cluster.ReadManifest(directory)
		return err
	})
	db, err := sql.Open("mysql", fmt.Sprintf("root@tcp(%s)/", manifest.ListAddresses(cluster.RoleRouter)[0]))
	if err != nil {
		t.Fatal(err)
	}
	return manifest, db, func() {
		db.Close()
		if err := errors.Join(launcher.Signal(syscall.SIGTERM), <-exited); err != nil {
			t.Fatal(err)
		}
	}
}

func TestCollectorStartsWhenAnArchiveIsSet(t *testing.T) {
	directory := t.TempDir()
	_, db, stop := startLauncher(t, directory, "--controllers=1")
	defer stop()
	countCollectors := func() int {
		manifest, err := cluster.ReadManifest(directory)
		if err != nil {
			t.Fatal(err)
		}
		return len(manifest.ListAddresses(cluster.RoleCollector))
	}
	time.Sleep(2 * time.Second) // Two polls.
	if count := countCollectors(); count != 0 {
		t.Fatalf("%d collectors run without an archive", count)
	}
	if output, err := clustertest.RunCommand(t, "settings", "--dir", directory, "--archive", t.TempDir()); err != nil {
		t.Fatal(err, output)
	}
	clustertest.WaitUntil(t, time.Minute, func() error {
		_, err := db.ExecContext(t.Context(), "SHOW BINARY LOG STATUS")
		if err == nil && countCollectors() != 1 {
			return errors.New("cluster.json lists no collector")
		}
		return err
	})
}

func TestClusterStart(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("restarted nodes are found through /proc")
	}
	directory := filepath.Join(t.TempDir(), "data with spaces")
	manifest, db, stop := startLauncher(t, directory, "--stores=4")
	if len(manifest.Nodes) != 8 {
		t.Fatalf("cluster.json lists %d nodes, expected 3 controllers, 4 stores and 1 router", len(manifest.Nodes))
	}
	testmysql.Execute(t, db, "CREATE DATABASE shop", "CREATE TABLE shop.t (id INT PRIMARY KEY)", "INSERT INTO shop.t VALUES (1)")
	if output, err := clustertest.RunCommand(t, "cluster", "start", "--dir", directory); err == nil || !strings.Contains(output, "stop the cluster") {
		t.Errorf("a second start on the directory returned %v, %q; expected a refusal", err, output)
	}

	store := manifest.Nodes[3]
	if err := syscall.Kill(store.PID, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	testmysql.Execute(t, db, "INSERT INTO shop.t VALUES (2)")
	clustertest.WaitUntil(t, time.Minute, func() error {
		if syscall.Kill(store.PID, 0) == nil {
			return fmt.Errorf("pid %d still exists", store.PID)
		}
		return nil
	})
	_, storeExited := startProcess(t, store.Command...)
	clustertest.WaitUntil(t, time.Minute, func() error {
		connection, err := net.Dial("tcp", store.Address)
		if err != nil {
			return err
		}
		return connection.Close()
	})
	stop()
	if err := <-storeExited; err != nil {
		t.Errorf("the restarted store ended with %v, expected a graceful stop by the launcher", err)
	}
	for _, node := range manifest.Nodes {
		if syscall.Kill(node.PID, 0) == nil {
			t.Errorf("%s is still running", node.Name)
		}
	}

	if output, err := clustertest.RunCommand(t, "cluster", "start", "--dir", directory, "--stores=3"); err == nil || !strings.Contains(output, "4 stores") {
		t.Errorf("a start with fewer stores returned %v, %q; expected a refusal", err, output)
	}
	manifest, db, stop = startLauncher(t, directory)
	defer stop()
	var rowCount int
	if err := db.QueryRow("SELECT COUNT(*) FROM shop.t").Scan(&rowCount); err != nil || rowCount != 2 || len(manifest.Nodes) != 8 {
		t.Errorf("after a restart: %d rows, %d nodes, error %v; expected 2 rows and 8 nodes", rowCount, len(manifest.Nodes), err)
	}
}

func TestDemo(t *testing.T) {
	clustertest.BuildBinary(t)
	temporaryDirectory := t.TempDir()
	t.Setenv("TMPDIR", temporaryDirectory)
	output, err := clustertest.RunCommand(t, "demo", "--rate=1000", "--ramp=2s", "--hold=6s", "--preload=10000", "--hot-preload=200")
	if err != nil || !strings.Contains(output, "> split") || !strings.Contains(output, "no wrong answer") {
		t.Errorf("expected a split and no wrong answer, got error %v:\n%s", err, output)
	}
	if entries, err := os.ReadDir(temporaryDirectory); err != nil || len(entries) > 0 {
		t.Errorf("the demo left %v behind, error %v", entries, err)
	}
}

func TestRestartChangesOnlyTheGivenSettings(t *testing.T) {
	directory := t.TempDir()
	runSettings := func(arguments ...string) string {
		output, err := clustertest.RunCommand(t, append([]string{"settings", "--json", "--dir", directory}, arguments...)...)
		require.NoError(t, err, output)
		return output
	}
	_, _, stop := startLauncher(t, directory, "--controllers=1", "--replication-factor=1")
	original := runSettings()
	changed := runSettings("--replication-factor=3", "--auto-split=false", "--max-partition-size=2GiB", "--spread-size=0")
	stop()

	_, _, stop = startLauncher(t, directory)
	require.Equal(t, changed, runSettings())
	stop()

	_, _, stop = startLauncher(t, directory, "--replication-factor=1", "--auto-split", "--max-partition-size=1GiB", "--spread-size=16MiB")
	defer stop()
	require.Equal(t, original, runSettings())
}
