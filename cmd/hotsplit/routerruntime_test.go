package main

import (
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func readRuntimeMetric(name string) uint64 {
	sample := []runtimemetrics.Sample{{Name: name}}
	runtimemetrics.Read(sample)
	return sample[0].Value.Uint64()
}

func TestHeapGrowsOnlyWhileTheRouterIsBusy(t *testing.T) {
	t.Setenv("GOGC", "")
	defer debug.SetGCPercent(debug.SetGCPercent(defaultGarbagePercent))
	runtime.GC()
	tuner, now := newHeapTuner(), time.Now()

	tuner.adapt(now, minBusyCPUs)
	require.Greater(t, readRuntimeMetric("/gc/heap/goal:bytes"), uint64(busyHeapGrowthBytes))

	largeHeap := make([]byte, 2*busyHeapGrowthBytes)
	runtime.GC()
	tuner.adapt(now, minBusyCPUs)
	require.EqualValues(t, defaultGarbagePercent, readRuntimeMetric("/gc/gogc:percent"), "a large heap gets no extra growth")
	runtime.KeepAlive(largeHeap)

	runtime.GC()
	tuner.adapt(now.Add(releaseDelay), 0)
	require.Greater(t, readRuntimeMetric("/gc/gogc:percent"), uint64(defaultGarbagePercent))
	tuner.adapt(now.Add(2*releaseDelay), 0)
	require.EqualValues(t, defaultGarbagePercent, readRuntimeMetric("/gc/gogc:percent"))
}
