package main

import (
	"context"
	"runtime"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/hotsplit/hotsplit/internal/base/busypoll"
	"github.com/hotsplit/hotsplit/internal/base/osutil"
)

// startBusyPolling lets a store or a router poll during lock handoffs until ctx ends.
func startBusyPolling(ctx context.Context, registerer prometheus.Registerer) {
	promauto.With(registerer).NewCounterFunc(prometheus.CounterOpts{
		Name: "hotsplit_cpu_polling_seconds_total", Help: "CPU time spent polling the network while a contended row lock changed hands.",
	}, func() float64 { return osutil.GetPollTime().Seconds() })
	sampleCPUs := newCPUSampler()
	go busypoll.Run(ctx, busypoll.Config{
		GetCPULimit:    func() float64 { return min(float64(runtime.NumCPU()), getCPUQuota()) },
		CountIdleCPUs:  func() float64 { return sampleCPUs().idleCount },
		Yield:          osutil.NewYield(),
		RecordPollTime: osutil.RecordPollTime,
	})
}
