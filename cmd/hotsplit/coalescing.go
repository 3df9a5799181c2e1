package main

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/spf13/cobra"

	"github.com/hotsplit/hotsplit/internal/base/coalesce"
	"github.com/hotsplit/hotsplit/internal/base/osutil"
)

const (
	// A longer interval saves more CPU time, but delays each of a read's one to three messages to stores; see journal/wake-ups.md.
	defaultMaxPollInterval = time.Millisecond
	maxMaxPollInterval     = 5 * time.Millisecond
)

func addPollIntervalFlag(command *cobra.Command, maxInterval *time.Duration, defaultValue time.Duration) {
	command.Flags().DurationVar(maxInterval, "max-poll-interval", defaultValue, "let a message wait up to this long for others while many connections each send seldom, which saves CPU time")
}

func checkPollInterval(maxInterval time.Duration) error {
	if maxInterval < 0 || maxInterval > maxMaxPollInterval {
		return fmt.Errorf("invalid --max-poll-interval %v: expected 0 to %v", maxInterval, maxMaxPollInterval)
	}
	return nil
}

// startCoalescing lets a process with many deferrable requests poll at an interval of up to maxInterval, unless that is zero, until ctx ends.
func startCoalescing(ctx context.Context, maxInterval time.Duration, registerer prometheus.Registerer) {
	sleepSeconds := promauto.With(registerer).NewCounter(prometheus.CounterOpts{
		Name: "hotsplit_cpu_coalescing_seconds_total", Help: "Idle time in which messages waited for the next poll instead of waking the process.",
	})
	if maxInterval > 0 {
		go coalesce.Run(ctx, coalesce.Config{
			MaxInterval: maxInterval, RunUntilIdle: osutil.NewRunUntilIdle(), SleepWithProcessor: osutil.SleepWithProcessor,
			RecordSleep: func(duration time.Duration) { sleepSeconds.Add(duration.Seconds()) },
		})
	}
}
