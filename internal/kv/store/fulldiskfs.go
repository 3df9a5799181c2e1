package store

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	// compactionWriteCategory is Pebble's category for the output files of a compaction.
	compactionWriteCategory vfs.DiskWriteCategory = "pebble-compaction"
	// compactionBackoff is below failedWriteTimeout, so that the disk stays exhausted between the attempts.
	compactionBackoff = failedWriteTimeout / 2
)

var errCompactionSuspended = fmt.Errorf("compactions are suspended after a failed write: %w", syscall.ENOSPC)

// compactionGate suspends compactions on a full disk. Pebble repeats a failed compaction at once, so one that does
// not fit would always occupy the free space that flushes and the Raft log need. It is safe for concurrent use.
type compactionGate struct {
	hasFlushFailed atomic.Bool
	backoffEnd     atomic.Pointer[time.Time]
}

func (g *compactionGate) recordFlush(err error) { g.hasFlushFailed.Store(isDiskFullError(err)) }

func (g *compactionGate) recordCompaction(err error) {
	if isDiskFullError(err) && !errors.Is(err, errCompactionSuspended) {
		g.backoffEnd.Store(new(time.Now().Add(compactionBackoff)))
	}
}

func (g *compactionGate) isSuspended() bool {
	backoffEnd := g.backoffEnd.Load()
	return g.hasFlushFailed.Load() || (backoffEnd != nil && time.Now().Before(*backoffEnd))
}

func isDiskFullError(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// fullDiskFS delays Pebble's writes that find the disk or a quota full. Pebble would
// retry a flush at once, and end the process if the write is to its MANIFEST.
type fullDiskFS struct {
	vfs.FS
	store *Store
}

func (f fullDiskFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionWriteCategory && f.store.compactions.isSuspended() {
		// The failure deletes the compaction's earlier files. The sleep limits the rate of attempts, and ends when the store stops.
		_ = wait.Sleep(f.store.ctx, diskFullRetryInterval)
		return nil, errCompactionSuspended
	}
	file, err := f.FS.Create(name, category)
	for f.waitIfFull(err) && isManifest(f, name) {
		file, err = f.FS.Create(name, category)
	}
	if err != nil {
		return nil, err
	}
	return fullDiskFile{file, f, isManifest(f, name)}, nil
}

func (f fullDiskFS) Unwrap() vfs.FS { return f.FS }

func isManifest(fileSystem vfs.FS, path string) bool {
	return strings.HasPrefix(fileSystem.PathBase(path), "MANIFEST-")
}

// waitIfFull reports whether err is from a full disk, and the operation can be repeated. A start fails instead.
func (f fullDiskFS) waitIfFull(err error) bool {
	if !isDiskFullError(err) {
		return false
	}
	f.store.diskSpace.recordFailedWrite()
	return f.store.isOpen.Load() && wait.Sleep(f.store.ctx, diskFullRetryInterval) == nil
}

type fullDiskFile struct {
	vfs.File
	fileSystem fullDiskFS
	// isManifest is false for a table file, whose failure returns the space of its flush or compaction.
	isManifest bool
}

func (f fullDiskFile) Write(data []byte) (int, error) {
	writtenCount, err := f.File.Write(data)
	for f.fileSystem.waitIfFull(err) && f.isManifest {
		var count int
		count, err = f.File.Write(data[writtenCount:])
		writtenCount += count
	}
	return writtenCount, err
}

// Sync is not repeated, because a second sync may succeed without having written anything.
func (f fullDiskFile) Sync() error {
	err := f.File.Sync()
	f.fileSystem.waitIfFull(err)
	return err
}

func (f fullDiskFile) SyncData() error {
	err := f.File.SyncData()
	f.fileSystem.waitIfFull(err)
	return err
}
