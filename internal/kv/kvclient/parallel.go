package kvclient

import (
	"sync"
	"sync/atomic"
)

// RunUntilError calls task for each index below count, at most
// MaxParallelRequests at a time, and starts no more after an error. It returns
// the first error once all calls have returned.
func RunUntilError(count int, task func(index int) error) error {
	return RunOnWorkers(count, MaxParallelRequests, task)
}

// RunOnWorkers is RunUntilError with at most workerCount calls at a time.
func RunOnWorkers(count, workerCount int, task func(index int) error) error {
	if count == 1 {
		return task(0)
	}
	var shared struct {
		next     atomic.Int64
		firstErr atomic.Pointer[error]
		workers  sync.WaitGroup
	}
	work := func() {
		for index := shared.next.Add(1) - 1; index < int64(count) && shared.firstErr.Load() == nil; index = shared.next.Add(1) - 1 {
			if err := task(int(index)); err != nil {
				shared.firstErr.CompareAndSwap(nil, new(err))
			}
		}
	}
	for range min(count, workerCount) - 1 {
		shared.workers.Go(work)
	}
	work()
	shared.workers.Wait()
	if err := shared.firstErr.Load(); err != nil {
		return *err
	}
	return nil
}
