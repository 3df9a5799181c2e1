package osutil

import (
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// resumingCount counts the goroutines in a yield or a blocking call. They are not runnable, but soon need a processor.
var resumingCount atomic.Int32

// writeBarrier is enabled while the garbage collector marks. The runtime keeps it available; see go.dev/issue/67401.
//
//go:linkname writeBarrier runtime.writeBarrier
var writeBarrier struct {
	isEnabled bool
	_         [3]byte
	_         uint64
}

// NewRunUntilIdle returns a function that polls the network once, and returns when no other goroutine is runnable.
// One goroutine of a process may use it.
func NewRunUntilIdle() func() {
	yield := NewNetworkYield()
	runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	return func() {
		yield()
		for metrics.Read(runnable); runnable[0].Value.Uint64() > 0; metrics.Read(runnable) {
			runtime.Gosched()
		}
	}
}

// SleepWithProcessor keeps the process's only Go processor for duration, or until a signal, so that no message wakes a thread.
// It returns false at once if there are several, or if a yield, a blocking call or the garbage collector needs the idle time.
func SleepWithProcessor(duration time.Duration) bool {
	if resumingCount.Load() > 0 || writeBarrier.isEnabled || runtime.GOMAXPROCS(0) > 1 {
		return false
	}
	timeout := unix.NsecToTimespec(int64(duration))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0) // Fails only for a signal.
	return true
}
