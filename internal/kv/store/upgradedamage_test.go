package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
)

// writeVersion2Files gives a stopped store the files of format version 2.
func (c *testCluster) writeVersion2Files(index int) {
	directory := c.getDirectory(index)
	identity := &protocol.StoreIdentity{ClusterId: 7, StoreId: uint64(index + 1), Address: c.addresses[index], FormatVersion: uint32(clusterversion.V2)}
	identity.Checksum = computeIdentityChecksum(identity)
	data, err := protojson.Marshal(identity)
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(filepath.Join(directory, identityFileName), data, 0o600))
	for _, name := range []string{soleVoterFileName, ballastFileName, startBallastFileName} {
		require.NoError(c.t, os.RemoveAll(filepath.Join(directory, name)))
	}
}

// upgradeFromVersion2 is writeVersion2Files that then loads the identity as the command does.
func (c *testCluster) upgradeFromVersion2(index int) {
	c.writeVersion2Files(index)
	_, err := LoadIdentity(Config{}.withDefaults().FS, c.getDirectory(index))
	require.NoError(c.t, err)
}

func TestDamagedSoleCopyOfAnOlderReleaseKeepsItsFiles(t *testing.T) {
	for name, damage := range tableDamages {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, 1, 1, nil)
			values, config := c.loadPartitions(), c.stores[0].config
			c.stop(0)
			damage(c, 0, values[15])
			damaged := c.readTableFiles(0)
			expectRefusal := func() {
				c.upgradeFromVersion2(0)
				config.Server = transport.NewServer(config.Logger)
				_, err := Open(config)
				require.ErrorIs(t, err, ErrSoleCopyDamaged)
				require.Equal(t, damaged, c.readTableFiles(0))
			}
			expectRefusal()
			require.NoError(t, os.Mkdir(filepath.Join(config.Directory, quarantineNamePrefix+"1"), 0o700))
			expectRefusal()
			require.NoError(t, os.RemoveAll(filepath.Join(config.Directory, logDirectoryName)))
			expectRefusal()
		})
	}
}

func TestUpgradedStoreFindsThatItHasNoSoleCopy(t *testing.T) {
	c := startTestCluster(t, 4, 3, nil)
	values := c.loadPartitions()
	for _, index := range []int{0, 3} { // The last store has no replica.
		c.stop(index)
		c.upgradeFromVersion2(index)
		c.start(index)
		c.waitUntil("the mark is removed", func() bool { return !c.stores[index].hasFile(soleVoterFileName) })
	}
	c.expectValues(values)
}
