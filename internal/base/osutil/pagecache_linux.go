package osutil

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadFromPageCache fills buffer from offset of a file, and reports whether that was possible without
// waiting for the disk. It also returns false after any error, which an ordinary read then reports.
func ReadFromPageCache(descriptor uintptr, buffer []byte, offset int64) bool {
	byteCount, err := unix.Preadv2(int(descriptor), [][]byte{buffer}, offset, unix.RWF_NOWAIT)
	return err == nil && byteCount == len(buffer)
}

// ReadFromDisk is like ReadFromPageCache, but waits. It releases its Go processor at once, which an
// ordinary read keeps from the other goroutines until the runtime's monitor notices.
//
//go:nosplit
//go:norace
func ReadFromDisk(descriptor uintptr, buffer []byte, offset int64) bool {
	if unsafe.Sizeof(descriptor) < unsafe.Sizeof(offset) {
		return false
	}
	enterBlockingCall()
	byteCount, _, errno := syscall.RawSyscall6(syscall.SYS_PREAD64, descriptor,
		uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), uintptr(offset), 0, 0)
	exitBlockingCall()
	return errno == 0 && int(byteCount) == len(buffer)
}

// The runtime keeps these two available to other packages; see go.dev/issue/67401.

//go:linkname enterBlockingCall runtime.entersyscallblock
func enterBlockingCall()

//go:linkname exitBlockingCall runtime.exitsyscall
func exitBlockingCall()
