package store

import (
	"runtime"
	"time"
)

const (
	copyBurst = time.Millisecond
	// keysPerClockCheck keeps the clock out of the cost of a key.
	keysPerClockCheck = 128
)

func getCPUCount() int { return min(runtime.NumCPU(), runtime.GOMAXPROCS(0)) }

// copySlots limits the reading and writing of snapshots, together, to half of the
// store's CPUs in short bursts. A hot seller's pieces are copied all at once, while
// their stores are busiest. Each slot holds the time worked since its last pause.
type copySlots chan time.Duration

func newCopySlots() copySlots {
	slots := make(copySlots, max(1, getCPUCount()/2))
	for range cap(slots) {
		slots <- 0
	}
	return slots
}

// copyTurn is one goroutine's use of copySlots. It must not span a network call.
type copyTurn struct {
	slots    copySlots
	start    time.Time
	keyCount int
}

func (s copySlots) acquire() copyTurn {
	worked := <-s
	return copyTurn{slots: s, start: time.Now().Add(-worked)}
}

// countKey lets other copies and requests run once the burst is over.
func (t *copyTurn) countKey() {
	if t.keyCount++; t.keyCount%keysPerClockCheck == 0 && time.Since(t.start) >= copyBurst {
		t.release()
		*t = t.slots.acquire()
	}
}

func (t *copyTurn) release() {
	worked := time.Since(t.start)
	if worked >= copyBurst {
		if worked = 0; getCPUCount() == 1 {
			time.Sleep(copyBurst)
		}
	}
	t.slots <- worked
}
