package store

import (
	"crypto/rand"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// contendedDisk has, once isLimited is set, the space for a flush but not for a compaction. A compaction wins every race for
// that space: a flush fails unless no compaction has written during its last requiredAttemptCount attempts.
type contendedDisk struct {
	vfs.FS
	isLimited atomic.Bool
	// remainingFailureCount is how many more flushes fail.
	remainingFailureCount atomic.Int64
}

const requiredAttemptCount = 8

func (d *contendedDisk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if d.isLimited.Load() && strings.HasSuffix(path, ".sst") {
		if category == compactionWriteCategory {
			d.remainingFailureCount.Store(requiredAttemptCount)
			return nil, syscall.ENOSPC
		} else if d.remainingFailureCount.Add(-1) >= 0 {
			return nil, syscall.ENOSPC
		}
	}
	return d.FS.Create(path, category)
}

func TestFailingCompactionDoesNotStarveFlush(t *testing.T) {
	disk := &contendedDisk{FS: vfs.Default}
	c := startTestCluster(t, 1, 1, func(config *Config) { config.FS = disk })
	s := c.stores[0]
	disk.isLimited.Store(true)
	startFlush := func() <-chan struct{} {
		c.put(makeKey(0), rand.Text())
		flushed, err := s.db.AsyncFlush()
		require.NoError(t, err)
		return flushed
	}
	c.waitUntil("a compaction fails", func() bool {
		startFlush()
		return disk.remainingFailureCount.Load() > 0
	})
	flushed := startFlush()
	c.waitUntil("the flush succeeds", func() bool {
		select {
		case <-flushed:
			return true
		default:
			return false
		}
	})

	disk.isLimited.Store(false)
	c.waitUntil("compactions resume", func() bool { return s.db.Compact(t.Context(), makeKey(0), makeKey(1), false) == nil })
}

func TestAdmittedRowsLeaveTheSpaceForTheirFlush(t *testing.T) {
	const floorBytes, rowBytes = 80 << 20, 1 << 20
	for _, testCase := range []struct{ availableBytes, unflushedBytes uint64 }{{300 << 20, 0}, {300 << 20, 100 << 20}, {500 << 20, 400 << 20}} {
		space := diskSpace{floorBytes: floorBytes, startBallast: ballast{sizeBytes: startBallastBytes}}
		isExhausted, err := space.update(testCase.availableBytes, testCase.unflushedBytes)
		require.NoError(t, err)
		require.True(t, isExhausted)
		remainingBytes := int64(testCase.availableBytes - testCase.unflushedBytes)
		for space.admitRows(rowBytes, false) {
			remainingBytes -= 2 * rowBytes // The log keeps a row until a table file has it too.
		}
		require.EqualValues(t, floorBytes, remainingBytes)
	}
}
