package store

import (
	"errors"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hotsplit/hotsplit/internal/base/wait"
)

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
