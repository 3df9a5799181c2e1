package store

import (
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
)

// observedFS tells the store's worker pools and metrics when a read of a table file waits for the disk.
type observedFS struct {
	vfs.FS
	store *Store
}

func (f observedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return &observedFile{file, f.store, file.Fd(), slices.Contains(options, vfs.RandomReadsOption)}, nil
}

func (f observedFS) Unwrap() vfs.FS { return f.FS }

type observedFile struct {
	vfs.File
	store      *Store
	descriptor uintptr
	// isRandom is false for compactions and long scans, which open a file again for sequential reads.
	isRandom bool
}

func (f *observedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.descriptor != vfs.InvalidFd && osutil.ReadFromPageCache(f.descriptor, buffer, offset) {
		return len(buffer), nil
	}
	start := time.Since(f.store.start)
	f.store.workers.BeginDiskRead()
	f.store.cpu.NotifyDiskRead()
	// The attempt above has started the disk read, so on a busy store it ends while the other goroutines run.
	runtime.Gosched()
	byteCount, err := len(buffer), error(nil)
	if f.descriptor == vfs.InvalidFd || !osutil.ReadFromDisk(f.descriptor, buffer, offset) {
		byteCount, err = f.File.ReadAt(buffer, offset)
	}
	f.store.workers.EndDiskRead()
	if counters := &f.store.metrics.engine; f.isRandom {
		counters.readCount.Add(1)
		counters.readBytes.Add(int64(byteCount))
		counters.readNanoseconds.Add(int64(time.Since(f.store.start) - start))
	}
	return byteCount, err
}
