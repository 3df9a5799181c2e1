package simdisk

import (
	"io"
	"io/fs"
	"math/rand/v2"
	"path"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// refusalDelay lets simulated time pass while Pebble retries a flush on a full
// disk, which it does without a backoff.
const refusalDelay = 20 * time.Millisecond

type file struct {
	disk   *Disk
	inode  *inode
	name   string
	offset int64
}

func (f *file) Close() error               { return nil }
func (f *file) Fd() uintptr                { return vfs.InvalidFd }
func (f *file) Prefetch(_, _ int64) error  { return nil }
func (f *file) SyncTo(int64) (bool, error) { return false, nil }
func (f *file) SyncData() error            { return f.Sync() }

// Preallocate has no effect on a full disk. A power loss undoes it.
func (f *file) Preallocate(offset, length int64) error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if !f.disk.faults.IsFull {
		f.inode.allocatedBytes = max(f.inode.allocatedBytes, int(offset+length))
	}
	return nil
}

func (f *file) Read(buffer []byte) (int, error) {
	byteCount, err := f.ReadAt(buffer, f.offset)
	if f.offset += int64(byteCount); byteCount > 0 {
		return byteCount, nil
	}
	return 0, err
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	byteCount := copy(buffer, f.inode.data[min(int(offset), len(f.inode.data)):])
	if byteCount < len(buffer) {
		return byteCount, io.EOF
	}
	return byteCount, nil
}

func (f *file) Write(data []byte) (int, error) {
	byteCount, err := f.WriteAt(data, f.offset)
	f.offset += int64(byteCount)
	return byteCount, err
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	f.disk.waitForBandwidth(len(data))
	f.disk.mu.Lock()
	isRefused := f.disk.faults.IsFull && int(offset)+len(data) > max(len(f.inode.data), f.inode.allocatedBytes)
	if !isRefused {
		f.inode.write(data, int(offset))
	}
	f.disk.mu.Unlock()
	if isRefused {
		time.Sleep(refusalDelay)
		return 0, &fs.PathError{Op: "write", Path: f.name, Err: syscall.ENOSPC}
	}
	return len(data), nil
}

// waitForBandwidth queues a write behind the earlier ones.
func (d *Disk) waitForBandwidth(byteCount int) {
	d.mu.Lock()
	d.writtenBytes += byteCount
	var delay time.Duration
	if rate := d.faults.BytesPerSecond; rate > 0 {
		delay = max(time.Until(d.idleTime), 0) + time.Duration(byteCount)*time.Second/time.Duration(rate)
		d.idleTime = time.Now().Add(delay)
	}
	d.mu.Unlock()
	time.Sleep(delay)
}

func (f *file) Sync() error {
	f.disk.mu.Lock()
	faults := f.disk.faults
	f.disk.mu.Unlock()
	time.Sleep(faults.SyncDelay + rand.N(faults.SyncDelay+1))
	if faults.SyncGate != nil {
		<-faults.SyncGate
	}

	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if rand.Float64() < faults.SyncErrorRate || faults.ShouldFailSync != nil && faults.ShouldFailSync() {
		f.inode.dirtyStart, f.inode.dirtyEnd = 0, 0
		return &fs.PathError{Op: "sync", Path: f.name, Err: syscall.EIO}
	}
	f.inode.sync()
	return nil
}

func (f *file) Stat() (vfs.FileInfo, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	info := fileInfo{name: path.Base(f.name), size: int64(len(f.inode.data)), mode: 0o600}
	if f.inode.isDirectory() {
		info.mode = fs.ModeDir | 0o700
	}
	return info, nil
}

type fileInfo struct {
	name string
	size int64
	mode fs.FileMode
}

func (i fileInfo) Name() string           { return i.name }
func (i fileInfo) Size() int64            { return i.size }
func (i fileInfo) Mode() fs.FileMode      { return i.mode }
func (i fileInfo) IsDir() bool            { return i.mode.IsDir() }
func (i fileInfo) ModTime() time.Time     { return time.Time{} }
func (i fileInfo) Sys() any               { return nil }
func (i fileInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }
