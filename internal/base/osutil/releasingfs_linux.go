//go:build amd64 || arm64

package osutil

import (
	"io"
	"io/fs"
	"runtime"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// NewReleasingFS returns the operating system's file system. Its syncs, removals and positioned writes,
// which wait for the disk, release their Go processor at once. See journal/store-scheduling.md.
func NewReleasingFS() vfs.FS { return releasingFS{vfs.Default} }

type releasingFS struct{ vfs.FS }

func (f releasingFS) Unwrap() vfs.FS { return f.FS }

func (f releasingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return newReleasingFile(name, file, err)
}

func (f releasingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	return newReleasingFile(name, file, err)
}

func (f releasingFS) OpenDir(name string) (vfs.File, error) {
	file, err := f.FS.OpenDir(name)
	return newReleasingFile(name, file, err)
}

// Remove leaves directories and errors to the ordinary call.
func (f releasingFS) Remove(name string) error {
	if path, err := unix.BytePtrFromString(name); err == nil {
		workingDirectory := unix.AT_FDCWD
		if _, errno := callBlocking(unix.SYS_UNLINKAT, uintptr(workingDirectory), uintptr(unsafe.Pointer(path)), 0, 0); errno == 0 {
			return nil
		}
	}
	return f.FS.Remove(name)
}

// releasingFile must not be closed during another of its calls.
type releasingFile struct {
	vfs.File
	name   string
	thread *syncThread // Nil until the first WriteAtAndSync.
}

func newReleasingFile(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &releasingFile{File: file, name: name}, nil
}

// checkResult also keeps the descriptor open until the call that returned errno has ended.
func (f *releasingFile) checkResult(operation string, errno syscall.Errno) error {
	if runtime.KeepAlive(f.File); errno != 0 {
		return &fs.PathError{Op: operation, Path: f.name, Err: errno}
	}
	return nil
}

func (f *releasingFile) Sync() error {
	_, errno := callBlocking(unix.SYS_FSYNC, f.Fd(), 0, 0, 0)
	return f.checkResult("fsync", errno)
}

func (f *releasingFile) SyncData() error {
	_, errno := callBlocking(unix.SYS_FDATASYNC, f.Fd(), 0, 0, 0)
	return f.checkResult("fdatasync", errno)
}

// SyncTo starts to write the first length bytes, and so only limits the dirty pages. A system
// without that call syncs the whole file.
func (f *releasingFile) SyncTo(length int64) (isFullSync bool, err error) {
	_, errno := callBlocking(unix.SYS_SYNC_FILE_RANGE, f.Fd(), 0, uintptr(length), unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
	if errno == unix.ENOSYS {
		return f.File.SyncTo(length)
	}
	return false, f.checkResult("sync_file_range", errno)
}

func (f *releasingFile) Preallocate(offset, length int64) error {
	_, errno := callBlocking(unix.SYS_FALLOCATE, f.Fd(), unix.FALLOC_FL_KEEP_SIZE, uintptr(offset), uintptr(length))
	return f.checkResult("fallocate", errno)
}

func (f *releasingFile) WriteAt(data []byte, offset int64) (writtenCount int, err error) {
	for writtenCount < len(data) {
		rest := data[writtenCount:]
		count, errno := callBlocking(unix.SYS_PWRITE64, f.Fd(), uintptr(unsafe.Pointer(&rest[0])), uintptr(len(rest)), uintptr(offset)+uintptr(writtenCount))
		if err := f.checkResult("write", errno); err != nil {
			return writtenCount, err
		} else if count == 0 {
			return writtenCount, io.ErrShortWrite
		}
		writtenCount += int(count)
	}
	return writtenCount, nil
}
