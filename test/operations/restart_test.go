package operations_test

import (
	"bytes"
	"context"
	"database/sql"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/restartmarker"
	"github.com/hotsplit/hotsplit/internal/kv/store"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

func requireMarkers(t *testing.T) {
	if _, err := restartmarker.PrepareLocation(restartmarker.GetDefaultDirectory()); err != nil {
		t.Skipf("this machine has no restart markers: %v", err)
	}
}

// cutPower kills stores or controllers and deletes their restart markers, as a reboot does.
func (s *shop) cutPower(nodes ...*cluster.Node) {
	cluster.KillNodes(nodes...)
	for _, node := range nodes {
		identity, err := store.LoadIdentity(vfs.Default, node.DataDirectory)
		require.NoError(s.t, err)
		pattern := fmt.Sprintf("%016x-%d-*", identity.ClusterId, identity.StoreId)
		paths, err := filepath.Glob(filepath.Join(restartmarker.GetDefaultDirectory(), pattern))
		require.NoError(s.t, err)
		for _, path := range paths {
			require.NoError(s.t, os.Remove(path))
		}
	}
}

// copyDisk returns a function that replaces the directory of the stopped node with its present state.
func (s *shop) copyDisk(node *cluster.Node) (restore func()) {
	directory := filepath.Join(s.t.TempDir(), "copy")
	node.Pause()
	require.NoError(s.t, os.CopyFS(directory, os.DirFS(node.DataDirectory)))
	node.Resume()
	return func() {
		require.NoError(s.t, os.RemoveAll(node.DataDirectory))
		require.NoError(s.t, os.CopyFS(node.DataDirectory, os.DirFS(directory)))
	}
}

// measureStart starts nodes, and logs the time until statement succeeds.
func (s *shop) measureStart(statement string, nodes ...*cluster.Node) {
	start := time.Now()
	require.NoError(s.t, s.StartNodes(nodes...))
	clustertest.WaitUntil(s.t, waitTimeout, func() error {
		_, err := s.db.Exec(statement)
		return err
	})
	s.t.Logf("%q succeeded %v after the start of %d nodes", statement, time.Since(start), len(nodes))
}

func (s *shop) waitForStatusText(expected string) {
	clustertest.WaitUntil(s.t, waitTimeout, func() error {
		output, _ := s.tryCommand("status")
		if !strings.Contains(output, expected) {
			return fmt.Errorf("expected %q in the status:\n%s", expected, output)
		}
		s.t.Log(output)
		return nil
	})
}

func (s *shop) waitForVoterCount(voterCount int) {
	clustertest.WaitUntil(s.t, waitTimeout, func() error {
		ctx, cancel := context.WithTimeout(s.t.Context(), waitTimeout)
		defer cancel()
		partitions, err := s.Control.ListPartitions(ctx, hashvector.FirstUserGroupID)
		for _, status := range partitions {
			if partition := status.Route.Partition; partition.IsJoint() || len(partition.ListVoterStoreIDs()) != voterCount {
				return fmt.Errorf("expected %d voters in %v", voterCount, partition)
			}
		}
		return err
	})
}

const readAllPartitions = "SELECT COUNT(*) FROM orders"

func TestNodesRestartWhileAPeerIsDown(t *testing.T) {
	requireMarkers(t)
	s := startShop(t, cluster.Options{})
	s.runCommand("settings", "--store-dead-timeout", "1h")
	cluster.KillNodes(s.Stores[2], s.Controllers[2])
	terminate := func(node *cluster.Node) { require.NoError(t, node.Stop()) }
	for index, stop := range []func(*cluster.Node){(*cluster.Node).Kill, terminate} {
		stop(s.Stores[index])
		s.measureStart(readAllPartitions, s.Stores[index])
		stop(s.Controllers[index])
		s.measureStart(fmt.Sprint("CREATE DATABASE IF NOT EXISTS archive", index), s.Controllers[index])
		s.waitForOrders()
	}
	survivors := slices.Concat(s.Controllers[:2], s.Stores[:2], s.Routers)
	cluster.KillNodes(survivors...)
	s.measureStart(readAllPartitions, survivors...)
	s.Execute(s.db, "CREATE DATABASE reports")
	s.waitForOrders()
	s.Restart(s.Stores[2], s.Controllers[2])
	s.verifyOrders()
}

func TestPowerLossWithMissingNodes(t *testing.T) {
	s := startShop(t, cluster.Options{})
	s.runCommand("settings", "--store-dead-timeout", "1h")
	s.Execute(s.db, "CREATE USER clerk", "GRANT SELECT, INSERT ON shop.* TO clerk")
	// Neither of the two controllers that return has the revocation.
	restoreController := s.copyDisk(s.Controllers[0])
	s.Controllers[1].Kill()
	s.Execute(s.db, "REVOKE SELECT ON shop.* FROM clerk")
	s.cutPower(slices.Concat(s.Controllers, s.Stores)...)
	restoreController()

	s.Routers[0].Kill()
	require.NoError(t, s.Routers[0].Start())
	clustertest.WaitUntil(t, waitTimeout, func() error {
		if err := s.db.Ping(); !strings.Contains(fmt.Sprint(err), "waiting for the controllers") {
			return fmt.Errorf("expected the router to name its wait: %w", err)
		}
		return nil
	})
	s.measureStart(readAllPartitions, slices.Concat(s.Controllers[:2], s.Stores)...)
	s.waitForOrders()
	clerk, err := sql.Open("mysql", strings.Replace(s.FormatDSN(0, "shop"), "root", "clerk", 1))
	require.NoError(t, err)
	defer clerk.Close()
	_, err = clerk.Exec(readAllPartitions)
	require.ErrorContains(t, err, "command denied")
	s.waitForStatusText("hotsplit controller forget " + s.Controllers[2].Address)
	s.Restart(s.Controllers[2])

	s.cutPower(s.Stores...)
	require.NoError(t, s.StartNodes(s.Stores[:2]...))
	s.waitForStatusText(s.Stores[2].Address + " is missing")
	s.Restart(s.Stores[2])
	s.verifyOrders()
}

// restartFromOldDisk lets node run on an old disk while it reaches no other store.
func (s *shop) restartFromOldDisk(node *cluster.Node, restoreDisk func()) {
	s.waitForVoterCount(3)
	s.waitForOrders()
	s.cutPower(node)
	restoreDisk()
	for _, other := range s.Stores {
		other.Pause()
	}
	require.NoError(s.t, node.Start())
	time.Sleep(3 * time.Second)
	for _, other := range s.Stores {
		other.Resume()
	}
	require.NoError(s.t, s.WaitUntilReady(s.t.Context()))
	s.waitUntilReplicated()
	s.verifyOrders()
}

func TestDiskFromReplicationFactorOneLosesNoOrder(t *testing.T) {
	s := startShop(t, cluster.Options{ReplicationFactor: 1})
	restoreDisk := s.copyDisk(s.Stores[0])
	s.runCommand("settings", "--replication-factor", "3", "--store-dead-timeout", "1h")
	s.restartFromOldDisk(s.Stores[0], restoreDisk)
}

func TestDiskOfTheLastSurvivorLosesNoOrder(t *testing.T) {
	s := startShop(t, cluster.Options{})
	s.Stores[2].Kill()
	s.waitForVoterCount(2)
	s.Stores[1].Kill()
	require.NoError(t, os.RemoveAll(s.Stores[1].DataDirectory))
	clustertest.WaitUntil(t, waitTimeout, func() error {
		_, err := s.tryCommand("store", "forget", s.Stores[1].Address)
		return err
	})
	s.waitForVoterCount(1)
	restoreDisk := s.copyDisk(s.Stores[0])
	s.runCommand("settings", "--store-dead-timeout", "1h")
	s.Restart(s.Stores[1:]...)
	s.restartFromOldDisk(s.Stores[0], restoreDisk)
}

func TestSoleCopyWithAChangedByteServesNothing(t *testing.T) {
	requireMarkers(t)
	// The note is in the last record of the log.
	for name, stop := range map[string]func(*shop){
		"crash":      func(s *shop) { s.Stores[0].Kill() },
		"power loss": func(s *shop) { s.cutPower(s.Stores[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			const note = "a note"
			c := clustertest.Start(t, cluster.Options{
				ControllerCount: 1, StoreCount: 1, ReplicationFactor: 1, OnExit: func(*cluster.Node, error) {},
			})
			db, node := c.OpenDatabase(0, "shop"), c.Stores[0]
			c.Execute(db, "CREATE TABLE notes (id INT PRIMARY KEY, note TEXT)", "INSERT INTO notes VALUES (1, '"+note+"')")
			stop(&shop{Cluster: c, t: t, db: db})
			paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "log", "*.segment"))
			require.NoError(t, err)
			for _, path := range paths {
				content, err := os.ReadFile(path)
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(path, bytes.Replace(content, []byte(note), []byte("X"+note[1:]), 1), 0o600))
			}
			require.NoError(t, node.Start())
			refusal := regexp.MustCompile("only copy has lost|only voter lacks")
			require.Eventually(t, func() bool {
				return refusal.MatchString(node.ReadLogTail(50))
			}, waitTimeout, 20*time.Millisecond)
			_, err = db.Exec("SELECT COUNT(*) FROM notes")
			require.Error(t, err)
		})
	}
}

func TestDemotedStoreReturnsAsAnotherDies(t *testing.T) {
	s := startShop(t, cluster.Options{})
	s.cutPower(s.Stores[2])
	s.waitForVoterCount(2)
	s.waitForOrders()
	s.Stores[1].Kill()
	s.measureStart("DELETE FROM orders WHERE order_id = 0", s.Stores[2])
	s.waitForOrders()
	s.Restart(s.Stores[1])
	s.waitUntilReplicated()
	s.verifyOrders()
}

func TestDiskOfASoleControllerUndoesNothing(t *testing.T) {
	s := startShop(t, cluster.Options{})
	first, others := s.Controllers[0], s.Controllers[1:]
	for _, node := range others {
		s.runCommand("controller", "remove", node.Address)
		node.Kill()
		require.NoError(t, os.RemoveAll(node.DataDirectory))
	}
	restoreDisk := s.copyDisk(first)
	s.Restart(others...)
	s.Execute(s.db, "CREATE TABLE items (id BIGINT PRIMARY KEY)")

	s.cutPower(slices.Concat(s.Controllers, s.Stores)...)
	s.Routers[0].Kill()
	restoreDisk()
	require.NoError(t, s.StartNodes(slices.Concat(s.Controllers[:1], s.Stores, s.Routers)...))
	s.waitForStatusText(others[0].Address + " is missing")
	s.measureStart("DROP TABLE items", others...)
	require.NoError(t, s.WaitUntilReady(t.Context()))
	s.verifyOrders()
}
