package osutil

import (
	"encoding/binary"
	"os"
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// NewYield returns a function that lets other threads and goroutines run.
func NewYield() func() {
	yieldToNetwork := NewNetworkYield()
	return func() {
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // Cannot fail.
		yieldToNetwork()
	}
}

// NewNetworkYield is like NewYield, but does not give the CPU to other processes.
//
// runtime.Gosched is not enough: it does not poll the network while the caller is runnable. So the
// caller waits in the network poller, for an event that it has signaled itself. The poller is edge-triggered.
func NewNetworkYield() func() {
	var events sync.Pool
	increment := binary.NativeEndian.AppendUint64(nil, 1)
	return func() {
		event, _ := events.Get().(*os.File)
		if event == nil {
			descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
			if err != nil {
				runtime.Gosched()
				return
			}
			event = os.NewFile(uintptr(descriptor), "yield")
		}
		defer events.Put(event)
		resumingCount.Add(1)
		defer resumingCount.Add(-1)
		isSignaled := false
		connection, _ := event.SyscallConn() // Fails only for a nil file.
		_ = connection.Read(func(descriptor uintptr) (isDone bool) {
			if isSignaled {
				return true
			}
			_, _, errno := unix.RawSyscall(unix.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(&increment[0])), uintptr(len(increment)))
			isSignaled = true
			return errno != 0
		})
		// The poller resumes its last event first. The second round is for the writers of the replies.
		runtime.Gosched()
		runtime.Gosched()
	}
}
