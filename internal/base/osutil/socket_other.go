//go:build !linux || race || !(amd64 || arm64)

package osutil

import "syscall"

// The race detector needs the standard wrappers to order a write before its read.

// ReadSocket reads from a non-blocking socket.
func ReadSocket(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Read(int(descriptor), buffer)
}

// WriteSocket writes to a non-blocking socket.
func WriteSocket(descriptor uintptr, data []byte) (int, error) {
	return syscall.Write(int(descriptor), data)
}
