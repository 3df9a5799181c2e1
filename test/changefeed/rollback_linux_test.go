package changefeed

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

func TestClusterFromOldDisksStartsNewFeed(t *testing.T) {
	t.Parallel()
	for _, lostSegmentCount := range []int{1, 2} {
		t.Run(strconv.Itoa(lostSegmentCount), func(t *testing.T) { verifyRollbackStartsNewFeed(t, lostSegmentCount, true) })
	}
	t.Run("OnlyStores", func(t *testing.T) { verifyRollbackStartsNewFeed(t, 1, false) })
}

func verifyRollbackStartsNewFeed(t *testing.T, lostSegmentCount int, includesController bool) {
	t.Parallel()
	markerDirectory, err := os.MkdirTemp("/dev/shm", "hotsplit-test-") //nolint:usetesting // It must be on tmpfs.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(markerDirectory)) })
	arguments := []string{"--runtime-dir", markerDirectory}
	f := startFixture(t, cluster.Options{
		ControllerCount: 1, StoreCount: 1, ReplicationFactor: 1,
		ExtraArguments: map[cluster.Role][]string{cluster.RoleController: arguments, cluster.RoleStore: arguments},
	})
	f.insertInSegments(1)
	copyDirectory, dataNodes := t.TempDir(), []*cluster.Node{f.Stores[0]}
	if includesController {
		dataNodes = append(dataNodes, f.Controllers[0])
	}
	cluster.KillNodes(f.ListNodes()...)
	for _, node := range dataNodes {
		require.NoError(t, os.CopyFS(filepath.Join(copyDirectory, node.Name), os.DirFS(node.DataDirectory)))
	}
	f.Restart(f.ListNodes()...)
	lost := f.insertInSegments(lostSegmentCount)[lostSegmentCount]

	cluster.KillNodes(f.ListNodes()...)
	require.NoError(t, os.RemoveAll(markerDirectory)) // As after a reboot.
	for _, node := range dataNodes {
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		require.NoError(t, os.Rename(filepath.Join(copyDirectory, node.Name), node.DataDirectory))
	}
	f.Restart(f.ListNodes()...)
	require.Equal(t, []string{"1"}, listRows(t, f.db, "SELECT COUNT(*) FROM numbers"))
	require.NotEqual(t, lost.gtids[:36], f.insertInSegments(1)[1].gtids[:36])
	f.requireFatalError(lost, 0, "load a new dump")
}
