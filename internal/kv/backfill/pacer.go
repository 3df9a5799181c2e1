package backfill

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	// A paced step keeps its slot for pauseFactor times its duration afterwards, but at most maxStepPause.
	// Steps take longer on busy stores, so they then come less often. See journal/global-indexes.md.
	pauseFactor  = 2
	maxStepPause = 250 * time.Millisecond
	// A step that outlasts maxSlotTime is waiting, as for a row lock, and leaves its slot to other jobs.
	maxSlotTime = 2 * time.Second
	// pacerCapacity is divided by the number of slots, which can thus change between steps.
	pacerCapacity = 1 << 30
)

// Pacer limits the share of the stores' time that the steps of all backfills and purges take.
type Pacer struct {
	CountSlots func() int // See NewRunner.
	slots      *semaphore.Weighted
}

// NewPacer returns a Pacer. See NewRunner for countSlots.
func NewPacer(countSlots func() int) Pacer {
	if countSlots == nil {
		countSlots = func() int { return 0 }
	}
	return Pacer{countSlots, semaphore.NewWeighted(pacerCapacity)}
}

// RunStep waits for a slot, calls step and pauses.
func (p Pacer) RunStep(ctx context.Context, step func() error) error {
	slotCount := p.CountSlots()
	if slotCount == 0 {
		return step()
	}
	weight := pacerCapacity / int64(slotCount)
	if err := p.slots.Acquire(ctx, weight); err != nil {
		return err
	}
	release := sync.OnceFunc(func() { p.slots.Release(weight) })
	defer release()
	defer time.AfterFunc(maxSlotTime, release).Stop()
	start := time.Now()
	if err := step(); err != nil {
		return err
	}
	return wait.Sleep(ctx, min(pauseFactor*time.Since(start), maxStepPause))
}
