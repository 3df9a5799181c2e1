package main

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/hotsplit/hotsplit/internal/base/coalesce"
	"github.com/hotsplit/hotsplit/internal/base/osutil"
)

const (
	// A longer interval saves more CPU time, but delays each of a read's one to three messages to stores; see journal/wake-ups.md.
	defaultMaxPollInterval = time.Millisecond
	maxMaxPollInterval     = 5 * time.Millisecond
)

// startCoalescing lets a store with many deferrable requests poll at an interval of up to maxInterval, unless that is zero, until ctx ends.
func startCoalescing(ctx context.Context, maxInterval time.Duration, registerer prometheus.Registerer) {
	sleepSeconds := promauto.With(registerer).NewCounter(prometheus.CounterOpts{
		Name: "hotsplit_cpu_coalescing_seconds_total", Help: "Idle time in which messages waited for the next poll instead of waking the store.",
	})
	if maxInterval > 0 {
		go coalesce.Run(ctx, coalesce.Config{
			MaxInterval: maxInterval, RunUntilIdle: osutil.NewRunUntilIdle(), SleepWithProcessor: osutil.SleepWithProcessor,
			RecordSleep: func(duration time.Duration) { sleepSeconds.Add(duration.Seconds()) },
		})
	}
}
