package workerpool

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWorkersFollowBacklogDiskReadsAndStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cpuCount, maxWorkerCount, maxQueueLength = 2, 5, 6
		scheduler, release := NewScheduler(cpuCount), make(chan struct{})
		pool := scheduler.NewPool(maxWorkerCount, maxQueueLength)
		var startedCount atomic.Int64
		run := func() {
			startedCount.Add(1)
			<-release
		}
		expectStarted := func(expected int) {
			t.Helper()
			synctest.Wait()
			require.EqualValues(t, expected, startedCount.Load())
		}
		require.True(t, pool.Submit(time.Second, func() {}))
		synctest.Wait() // The worker is idle, and is reused.
		for range 4 {
			require.True(t, pool.Submit(time.Microsecond, run))
		}
		expectStarted(1)
		for range 4 {
			require.True(t, pool.Submit(time.Second, run))
		}
		require.False(t, pool.Submit(0, run))
		expectStarted(cpuCount)
		time.Sleep(10 * stallTimeout)
		expectStarted(cpuCount + 1)
		scheduler.BeginDiskRead()
		expectStarted(cpuCount + 2)
		scheduler.BeginDiskRead()
		scheduler.BeginDiskRead()
		expectStarted(maxWorkerCount)

		close(release)
		pool.Close()
		expectStarted(8)
		require.False(t, pool.Submit(0, run))
	})
}
