package restartmarker

import (
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// memoryFS is a tmpfs, whose writes wait for no disk. They bypass the scheduler's system call
// accounting, which would wake the runtime's monitor thread after each sync of the Raft log.
type memoryFS struct{ vfs.FS }

func (f memoryFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	if err != nil || unsafe.Sizeof(uintptr(0)) < unsafe.Sizeof(int64(0)) { // An offset must fit in one argument.
		return file, err
	}
	return memoryFile{file, file.Fd()}, nil
}

type memoryFile struct {
	vfs.File
	descriptor uintptr
}

// WriteAt leaves errors and short writes to the ordinary call.
func (f memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	address := unsafe.Pointer(unsafe.SliceData(data))
	if count, _, errno := unix.RawSyscall6(unix.SYS_PWRITE64, f.descriptor, uintptr(address), uintptr(len(data)), uintptr(offset), 0, 0); errno == 0 && int(count) == len(data) {
		return len(data), nil
	}
	return f.File.WriteAt(data, offset)
}
