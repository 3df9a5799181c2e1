package poller

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestPolledTaskPassesDeferredOnes(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		const deferredCount = 3 * minRoundLength
		var p Poller
		defer p.workers.close()
		var mu sync.Mutex
		var isUrgent []bool
		newTask := func(isUrgentTask bool) taskFunc {
			return func() {
				mu.Lock()
				defer mu.Unlock()
				isUrgent = append(isUrgent, isUrgentTask)
			}
		}
		p.workers.yield = sync.OnceFunc(func() { p.Run(newTask(true)) })
		for range deferredCount {
			p.Defer(newTask(false))
		}
		synctest.Wait()
		require.Len(t, isUrgent, deferredCount+1)
		require.Equal(t, minRoundLength, slices.Index(isUrgent, true))
	})
}

func TestDeferredQueueOutlastsFewRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p Poller
		defer p.workers.close()
		var pollCount, runCount atomic.Int64
		p.workers.yield = func() { pollCount.Add(1) }
		task := taskFunc(func() { runCount.Add(1) })
		for range 10_000 {
			p.workers.deferred.pushTask(task)
		}
		p.Defer(task)
		synctest.Wait()
		require.EqualValues(t, 10_001, runCount.Load())
		require.Less(t, pollCount.Load(), int64(30))
	})
}

func TestBlockedDeferredTasksAllStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const taskCount = 50 * minRoundLength
		p := Poller{workers: workerPool{yield: runtime.Gosched}}
		defer p.workers.close()
		var startedCount atomic.Int64
		release := make(chan struct{})
		defer close(release)
		task := taskFunc(func() {
			startedCount.Add(1)
			<-release
		})
		for index := range taskCount {
			if index%7 == 0 {
				p.Run(task)
			} else {
				p.Defer(task)
			}
		}
		synctest.Wait()
		require.EqualValues(t, taskCount, startedCount.Load())
	})
}
