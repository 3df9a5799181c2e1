package router

import (
	"os"
	"runtime/debug"
)

// garbageCollectionPercent trades memory for CPU: a router's live heap is a few
// megabytes, so the default of 100 would collect many times a second.
const garbageCollectionPercent = 400

// TuneGarbageCollector configures the Go runtime of a process that runs only a
// router. It does nothing if the environment sets GOGC.
func TuneGarbageCollector() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(garbageCollectionPercent)
	}
}
