package workerpool

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestPoolBoundsWorkersAndQueueAndFinishesAcceptedTasks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, release := New(2, 3), make(chan struct{})
		var startedCount atomic.Int64
		task := func() {
			startedCount.Add(1)
			<-release
		}
		require.True(t, pool.Submit(func() {}))
		synctest.Wait() // The worker is idle, and is reused.
		for range 5 {
			require.True(t, pool.Submit(task))
		}
		require.False(t, pool.Submit(task))
		synctest.Wait()
		require.EqualValues(t, 2, startedCount.Load())

		close(release)
		pool.Close()
		require.EqualValues(t, 5, startedCount.Load())
		require.False(t, pool.Submit(task))
	})
}
