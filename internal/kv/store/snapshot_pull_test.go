package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func TestCopiesStartOnlyIfTheyFitTogether(t *testing.T) {
	disk := &limitedDisk{FS: vfs.Default, directory: t.TempDir()}
	disk.setFreeBytes(350)
	s := &Store{lifecycle: newLifecycle(Config{FS: disk, DiskReserveBytes: 100})}
	s.pulls.active = map[uint64]*snapshotPull{}
	startPull := func(partitionID, totalBytes uint64, isNeededForQuorum bool) error {
		pull := &snapshotPull{store: s}
		pull.notice.Store(&protocol.RaftNotice{IsNeededForQuorum: isNeededForQuorum})
		s.pulls.active[partitionID] = pull
		return pull.reserveSpace(totalBytes)
	}
	require.NoError(t, startPull(1, 100, false))
	require.NoError(t, startPull(2, 100, false))
	require.ErrorIs(t, startPull(3, 100, false), errSpaceReserved)
	require.NoError(t, startPull(3, 100, true))
	clear(s.pulls.active)
	require.NoError(t, startPull(4, 1000, false), "it may compress")
}
