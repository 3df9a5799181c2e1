package osutil

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"

	"github.com/stretchr/testify/require"
)

func readMetric(name string) uint64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

func TestSetMinHeapGrowth(t *testing.T) {
	const growthBytes = 64 << 20
	t.Setenv("GOGC", "")
	defer debug.SetGCPercent(debug.SetGCPercent(defaultGarbagePercent))
	runtime.GC()
	SetMinHeapGrowth(growthBytes)
	require.InEpsilon(t, growthBytes, readMetric("/gc/heap/goal:bytes"), 0.25)
	SetMinHeapGrowth(0)
	require.EqualValues(t, defaultGarbagePercent, readMetric("/gc/gogc:percent"))

	SetMinHeapGrowth(growthBytes)
	largeHeap := make([]byte, 2*growthBytes)
	runtime.GC()
	SetMinHeapGrowth(growthBytes)
	require.EqualValues(t, defaultGarbagePercent, readMetric("/gc/gogc:percent"), "a large heap gets no extra growth")
	runtime.KeepAlive(largeHeap)

	t.Setenv("GOGC", "100")
	SetMinHeapGrowth(100 * growthBytes)
	require.EqualValues(t, defaultGarbagePercent, readMetric("/gc/gogc:percent"), "GOGC takes precedence")
}
