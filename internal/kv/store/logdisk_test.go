package store

import (
	"context"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// interceptLogFiles returns a file system that calls intercept before each operation on a file of the Raft log.
func interceptLogFiles(intercept func(errorfs.Op) error) vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if filepath.Base(filepath.Dir(operation.Path)) != logDirectoryName {
			return nil
		}
		return intercept(operation)
	}))
}

// The disk reports free space, so the reserve does not help, and the log is kept for a dead member.
func TestStoreRecoversFromAFullLogDisk(t *testing.T) {
	const segmentBytes, maxSegmentCount, valueBytes = 64 << 10, 6, 4 << 10
	var refusalCount atomic.Int64
	c := startTestCluster(t, 3, 3, func(config *Config) {
		config.LogSegmentBytes = segmentBytes
		config.FS = interceptLogFiles(func(operation errorfs.Op) error {
			if operation.Kind != errorfs.OpFileWriteAt || !strings.HasSuffix(operation.Path, ".tmp") {
				return nil
			}
			if names, _ := vfs.Default.List(filepath.Dir(operation.Path)); len(names) <= maxSegmentCount {
				return nil
			}
			refusalCount.Add(1)
			return syscall.ENOSPC
		})
	})
	c.stop(2)
	for number := range 2 * maxSegmentCount * segmentBytes / valueBytes {
		c.put(makeKey(number), strings.Repeat("x", valueBytes))
	}
	require.NotZero(t, refusalCount.Load())
	c.start(2)
	c.expectEqualReplicas(makeKey(0))
}

func TestBlockedLogReadDelaysNoRequest(t *testing.T) {
	var isBlocking, isBlocked atomic.Bool
	blocked, unblock := context.WithCancel(t.Context())
	defer unblock()
	c := startTestCluster(t, 3, 3, func(config *Config) {
		config.FS = interceptLogFiles(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && isBlocking.Load() && config.Identity.StoreId != 3 {
				isBlocked.Store(true)
				<-blocked.Done()
			}
			return nil
		})
	})
	c.put(makeKey(0), "old")
	c.stop(2)
	for number := range 128 { // More than the entry cache holds.
		c.put(makeKey(1+number), strings.Repeat("x", 64<<10))
	}
	isBlocking.Store(true)
	c.start(2)
	c.waitUntil("the leader reads its log", isBlocked.Load)
	c.put(makeKey(0), "new")
	c.expectValue(makeKey(0), "new")
	unblock()
	c.expectEqualReplicas(makeKey(0))
	require.Zero(t, c.stores[2].metrics.snapshotCount.Load())
}

func TestRetentionFollowsPartitionSizeAndFreeSpace(t *testing.T) {
	policy := retentionPolicy{config: new(Config{}.withDefaults())}
	const partitionBytes, logBytes = 800 << 20, 2 << 30
	policy.update(logBytes, 100<<30, false)
	unlimited := policy.getRetention(partitionBytes).DeadBytes
	require.Greater(t, unlimited, uint64(partitionBytes/2))
	require.Less(t, policy.getRetention(0).DeadBytes, unlimited/10)
	policy.update(logBytes, 8<<30, false)
	require.Equal(t, unlimited/2, policy.getRetention(partitionBytes).DeadBytes)
	policy.update(logBytes, logBytes, true)
	require.Zero(t, policy.getRetention(partitionBytes))
}

func TestRetentionDropsTheLogOfCopiesLast(t *testing.T) {
	policy := retentionPolicy{config: new(Config{}.withDefaults())}
	const usableBytes = 4 * minCatchUpRetentionBytes
	policy.update(minCatchUpRetentionBytes*9/8, usableBytes, false)
	require.Less(t, policy.getRetention(0).LiveBytes, uint64(minCatchUpRetentionBytes))
	require.Positive(t, policy.getRetention(0).SnapshotFactor)
	policy.update(minCatchUpRetentionBytes*3/2, usableBytes, false)
	require.Zero(t, policy.getRetention(0).SnapshotFactor)
}
