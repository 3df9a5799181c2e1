package osutil

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadFromPageCache fills buffer from offset of a file, and reports whether that was possible without
// waiting for the disk. It also returns false after any error, which an ordinary read then reports.
func ReadFromPageCache(descriptor uintptr, buffer []byte, offset int64) bool {
	byteCount, err := unix.Preadv2(int(descriptor), [][]byte{buffer}, offset, unix.RWF_NOWAIT)
	return err == nil && byteCount == len(buffer)
}

// ReadFromDisk is like ReadFromPageCache, but waits, without its Go processor.
func ReadFromDisk(descriptor uintptr, buffer []byte, offset int64) bool {
	if unsafe.Sizeof(descriptor) < unsafe.Sizeof(offset) {
		return false
	}
	byteCount, errno := callBlocking(unix.SYS_PREAD64, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), uintptr(offset))
	return errno == 0 && int(byteCount) == len(buffer)
}
