package main

import (
	"context"
	"runtime"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	sweepPollInterval = 400 * time.Microsecond
	// sweptBytesPerPoll is about the heap that the runtime sweeps in sweepPollInterval.
	sweptBytesPerPoll = 16 << 20
	// The runtime sweeps the objects above 32 KiB that have pointers first.
	sweepSentinelLength = 5 << 10
)

// pollDuringSweeps keeps the network served after each garbage collection, until ctx ends. The runtime's
// sweeper stays runnable for milliseconds, and a sole processor polls the network only when nothing is
// runnable, or after it has stopped the world. See journal/store-scheduling.md.
func pollDuringSweeps(ctx context.Context) {
	sweepStarts := make(chan struct{}, 1)
	var statistics runtime.MemStats
	for {
		// A cleanup would run only after the sweep.
		runtime.SetFinalizer(new([sweepSentinelLength]*byte), func(any) { wait.Notify(sweepStarts) })
		select {
		case <-ctx.Done():
			return
		case <-sweepStarts:
		}
		for pollCount := uint64(0); runtime.GOMAXPROCS(0) == 1 && pollCount*sweptBytesPerPoll <= statistics.HeapInuse; pollCount++ {
			runtime.ReadMemStats(&statistics) // Stops the world, which on one processor waits for nothing.
			time.Sleep(sweepPollInterval)
		}
	}
}
