package controller_test

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/control/controller"
	"github.com/hotsplit/hotsplit/internal/kv/store"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
)

func (n *testNode) removeFiles(t *testing.T, names ...string) {
	for _, name := range names {
		require.NoError(t, n.disk.RemoveAll(n.disk.PathJoin(dataDirectory, name)))
	}
}

// downgradeToVersion2 leaves the files that a release with format version 2 writes.
func (n *testNode) downgradeToVersion2(t *testing.T) {
	n.removeFiles(t, "sole-voter", "cluster-created")
	path, identity := n.disk.PathJoin(dataDirectory, "identity.json"), &protocol.StoreIdentity{}
	file, err := n.disk.Open(path)
	require.NoError(t, err)
	data, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close(), protojson.Unmarshal(data, identity)))
	identity.FormatVersion = uint32(clusterversion.V2)
	file, err = n.disk.Create(path, "")
	require.NoError(t, err)
	_, err = io.WriteString(file, protojson.Format(identity))
	require.NoError(t, errors.Join(err, file.Close()))
}

func TestCorruptSoleControllerCreatesNoNewCluster(t *testing.T) {
	disk := simdisk.New()
	require.NoError(t, disk.MkdirAll(dataDirectory, 0o700))
	_, err := disk.Create(dataDirectory+"/CORRUPT", "")
	require.NoError(t, err)
	_, err = controller.Open(controller.Config{FS: disk, Directory: dataDirectory, Address: "controller0:1"})
	require.ErrorContains(t, err, "no other controller to rebuild it from")
}

// An older release sets the identity aside together with the damaged files.
func TestControllerWithQuarantinedFilesCreatesNoNewCluster(t *testing.T) {
	runEmptyCluster(t, func(c *testCluster) {
		require.NoError(c.t, c.controllers[0].disk.MkdirAll(dataDirectory+"/corrupt-1", 0o700))
		for _, node := range c.controllers {
			c.startController(node)
		}
		c.assertUnavailable()
	})
}

func TestDamagedSoleControllerCreatesNoNewCluster(t *testing.T) {
	testDamagedSoleController(t, func(*testNode, *testing.T) {})
}

func TestDamagedSoleControllerOfAnOlderReleaseCreatesNoNewCluster(t *testing.T) {
	testDamagedSoleController(t, (*testNode).downgradeToVersion2)
}

func testDamagedSoleController(t *testing.T, editFiles func(*testNode, *testing.T)) {
	runEmptyCluster(t, func(c *testCluster) {
		sole := c.controllers[0]
		c.addresses = c.addresses[:1]
		c.startController(sole)
		c.waitForVoters(sole)
		time.Sleep(time.Second)
		sole.kill()
		editFiles(sole, c.t)
		sole.removeFiles(c.t, "tables", "log")
		_, err := controller.Open(controller.Config{
			FS: sole.disk, Directory: dataDirectory, Address: sole.address,
			Network: c.network.NewHost(sole.name), Server: transport.NewServer(nil),
		})
		require.ErrorIs(c.t, err, store.ErrSoleCopyDamaged)
	})
}

// The founder of a group that has grown may still list only itself.
func TestDamagedFounderIsRebuiltInsteadOfCreatingACluster(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		founder := c.controllers[0]
		c.waitForVoters(c.controllers...)
		time.Sleep(time.Second)
		for _, node := range c.controllers {
			node.kill()
		}
		founder.removeFiles(c.t, "tables", "log")
		addresses := c.addresses
		c.addresses = addresses[:1]
		c.startController(founder)
		c.assertUnavailable()
		c.addresses = addresses
		c.startController(c.controllers[1])
		c.startController(c.controllers[2])
		c.waitForVoters(c.controllers...)
	})
}
