package statemachine

import (
	"golang.org/x/sync/semaphore"

	"github.com/hotsplit/hotsplit/internal/base/workerpool"
)

const (
	// gateStepBytes is what a request may hold without the MemoryGate, and the unit in which it gets more.
	gateStepBytes = 1 << 20
	// writeMemoryBytes estimates the structures around one written key.
	writeMemoryBytes = 160
)

// MemoryGate bounds the writes that a store's Appliers hold together. Once its bytes are taken,
// one Applier at a time may exceed them, so every request finishes. It only delays evaluation,
// and never changes a result. It is safe for concurrent use.
type MemoryGate struct {
	bytes     *semaphore.Weighted
	overdraft chan struct{} // Has an element while an Applier exceeds bytes.
	scheduler *workerpool.Scheduler
}

// NewMemoryGate returns a gate of byteCount bytes for the Appliers that run on the pools of scheduler.
func NewMemoryGate(byteCount int64, scheduler *workerpool.Scheduler) *MemoryGate {
	return &MemoryGate{bytes: semaphore.NewWeighted(byteCount), overdraft: make(chan struct{}, 1), scheduler: scheduler}
}

// memoryGrant is an Applier's part of a MemoryGate.
//
// Invariant: an Applier that holds a part reports its run as full, so it waits for nothing but
// Pebble until it releases that part. Otherwise two partitions could wait for each other.
type memoryGrant struct {
	gate         *MemoryGate // Nil means no limit.
	usedBytes    int         // By the current request.
	grantedBytes int
	hasOverdraft bool
}

// addBytes waits until the request may hold byteCount more bytes.
func (g *memoryGrant) addBytes(byteCount int) {
	g.usedBytes += byteCount
	for g.gate != nil && !g.hasOverdraft && g.usedBytes > gateStepBytes+g.grantedBytes {
		if g.gate.bytes.TryAcquire(gateStepBytes) {
			g.grantedBytes += gateStepBytes
			continue
		}
		// Like a disk read, the wait uses no CPU, so another worker applies the other partitions.
		g.gate.scheduler.BeginDiskRead()
		g.gate.overdraft <- struct{}{}
		g.gate.scheduler.EndDiskRead()
		g.hasOverdraft = true
	}
}

func (g *memoryGrant) isHeld() bool { return g.grantedBytes > 0 || g.hasOverdraft }

func (g *memoryGrant) release() {
	if g.grantedBytes > 0 {
		g.gate.bytes.Release(int64(g.grantedBytes))
	}
	if g.hasOverdraft {
		<-g.gate.overdraft
	}
	*g = memoryGrant{gate: g.gate}
}
