package osutil

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
)

const (
	defaultGarbagePercent = 100
	// minLiveBytes is the least heap size to which the runtime applies its percentage.
	minLiveBytes = 4 << 20
)

// SetMinHeapGrowth lets the Go heap grow by about byteCount, or else to twice its live
// size, before the next collection. Callers repeat it as the live size changes. It does
// nothing if GOGC is set. See journal/router-cpu.md.
func SetMinHeapGrowth(byteCount uint64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/gogc:percent"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"}}
	metrics.Read(samples)
	current, liveBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64()+samples[2].Value.Uint64()+samples[3].Value.Uint64()
	percent := max(defaultGarbagePercent, 100*byteCount/max(liveBytes, minLiveBytes))
	// Each change stops the world, so small ones are skipped.
	if 4*percent > 5*current || 5*percent < 4*current || percent == defaultGarbagePercent && percent != current {
		debug.SetGCPercent(int(percent))
	}
}
