//go:build !race && (amd64 || arm64)

package osutil

import (
	"syscall"
	"unsafe"
)

// ReadSocket reads from a non-blocking socket. It bypasses the Go scheduler's
// system call accounting and the kernel's file layer (journal/transport.md).
func ReadSocket(descriptor uintptr, buffer []byte) (int, error) {
	return transferBytes(syscall.SYS_RECVFROM, descriptor, buffer, 0)
}

// WriteSocket is the counterpart of ReadSocket.
func WriteSocket(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(syscall.SYS_SENDTO, descriptor, data, syscall.MSG_NOSIGNAL)
}

func transferBytes(systemCall, descriptor uintptr, data []byte, flags uintptr) (int, error) {
	byteCount, _, errno := syscall.RawSyscall6(systemCall, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(byteCount), nil
}
