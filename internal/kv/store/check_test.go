package store

import (
	"runtime/debug"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// startChecksum starts a checksum on the only store, and returns the request for its result.
func (c *testCluster) startChecksum(checksumID uint64) *protocol.AdminRequest {
	partition := c.stores[0].replicas.list()[0].getPartition()
	response := c.stores[0].Admin(c.t.Context(), &protocol.AdminRequest{
		PartitionId: partition.PartitionId, ExpectedGeneration: partition.Generation,
		Operation: &protocol.AdminRequest_StartChecksum{StartChecksum: &protocol.StartChecksum{ChecksumId: checksumID}},
	})
	require.Nil(c.t, response.Failure)
	get := &protocol.GetChecksum{ChecksumId: checksumID, EntryIndex: response.ChecksumProgress.EntryIndex}
	return &protocol.AdminRequest{PartitionId: partition.PartitionId, Operation: &protocol.AdminRequest_GetChecksum{GetChecksum: get}}
}

func (c *testCluster) waitForChecksumScan(request *protocol.AdminRequest) (progress *protocol.ChecksumProgress) {
	c.waitUntil("no scan is running", func() bool {
		progress = c.stores[0].Admin(c.t.Context(), request).ChecksumProgress
		return progress.GetState() != protocol.ChecksumProgress_COMPUTING
	})
	return progress
}

func TestGetChecksumReportsUnappliedAndMissedEntries(t *testing.T) {
	c := startTestCluster(t, 1, 1, nil)
	c.put(makeKey(0), "first")
	request := c.startChecksum(100)
	require.Equal(t, protocol.ChecksumProgress_DONE, c.waitForChecksumScan(request).GetState())
	for index := range uint64(maxChecksumTasks) {
		c.startChecksum(index + 1)
	}
	require.Equal(t, protocol.ChecksumProgress_MISSED, c.waitForChecksumScan(request).GetState())
	request.GetGetChecksum().EntryIndex += 1000
	require.Equal(t, protocol.ChecksumProgress_NOT_APPLIED, c.waitForChecksumScan(request).GetState())
}

func TestGetChecksumReportsTheErrorOfItsScan(t *testing.T) {
	c := startTestCluster(t, 1, 1, func(config *Config) {
		config.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			// A failure of any other read would stop the store. Concurrent readers of a file share the error of its opening.
			if operation.Kind != errorfs.OpFileReadAt {
				return nil
			}
			if stack := string(debug.Stack()); strings.Contains(stack, "computeChecksum") && !strings.Contains(stack, "sstable.NewReader") {
				return syscall.ENOMEM
			}
			return nil
		}))
	})
	for index := range 8 { // Only the scan reads the blocks of these values, so they are not cached.
		c.put(makeKey(index), strings.Repeat("x", 64<<10))
	}
	require.NoError(t, c.stores[0].flush(t.Context()))
	progress := c.waitForChecksumScan(c.startChecksum(1))
	require.Equal(t, protocol.ChecksumProgress_FAILED, progress.GetState())
	require.Contains(t, progress.Error, syscall.ENOMEM.Error())
}
