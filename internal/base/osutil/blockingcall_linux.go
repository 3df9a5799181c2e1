package osutil

import (
	"syscall"
	_ "unsafe" // For go:linkname.
)

// callBlocking makes a system call that is expected to wait. It releases its Go processor at once, which an
// ordinary call keeps from the other goroutines for up to 20 ms, until the runtime's monitor notices.
//
//go:uintptrescapes
func callBlocking(number, first, second, third, fourth uintptr) (result uintptr, errno syscall.Errno) {
	resumingCount.Add(1)
	defer resumingCount.Add(-1)
	for errno = syscall.EINTR; errno == syscall.EINTR; {
		result, errno = callWithoutProcessor(number, first, second, third, fourth)
	}
	return result, errno
}

//go:nosplit
//go:norace
func callWithoutProcessor(number, first, second, third, fourth uintptr) (result uintptr, errno syscall.Errno) {
	enterBlockingCall()
	result, _, errno = syscall.RawSyscall6(number, first, second, third, fourth, 0, 0)
	exitBlockingCall()
	return result, errno
}

// The runtime keeps these two available to other packages; see go.dev/issue/67401.

//go:linkname enterBlockingCall runtime.entersyscallblock
func enterBlockingCall()

//go:linkname exitBlockingCall runtime.exitsyscall
func exitBlockingCall()
