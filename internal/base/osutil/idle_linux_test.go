package osutil

import (
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestRunUntilIdleFinishesRunnableGoroutines(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var stepCount atomic.Int32
	go func() {
		for range 100 {
			runtime.Gosched()
			stepCount.Add(1)
		}
	}()
	NewRunUntilIdle()()
	require.EqualValues(t, 100, stepCount.Load())
}

func TestSleepWithProcessorDelaysNoOtherWork(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	require.False(t, SleepWithProcessor(time.Microsecond), "with two processors")
	runtime.GOMAXPROCS(1)
	require.True(t, SleepWithProcessor(time.Microsecond))

	event, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(event)
	returned := make(chan struct{})
	go func() {
		defer close(returned)
		_, _ = callBlocking(unix.SYS_READ, uintptr(event), uintptr(unsafe.Pointer(new(uint64))), 8, 0)
	}()
	NewRunUntilIdle()()
	require.False(t, SleepWithProcessor(time.Microsecond), "during a blocking call")
	_, err = unix.Write(event, []byte{1, 0, 0, 0, 0, 0, 0, 1})
	require.NoError(t, err)
	<-returned
	require.True(t, SleepWithProcessor(time.Microsecond))
}
