package kvclient

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	// A paced step keeps its slot for pauseFactor times its duration afterwards, but at most maxStepPause.
	// Steps take longer on busy stores, so they then come less often. See journal/global-indexes.md.
	pauseFactor  = 2
	maxStepPause = 250 * time.Millisecond
	// pacerCapacity is divided by the number of slots, which can thus change between steps.
	pacerCapacity = 1 << 30
)

// stepPacer limits the share of the stores' time that the steps of all backfills and purges take.
type stepPacer struct {
	countSlots func() int // Config.CountBackgroundSlots.
	slots      *semaphore.Weighted
}

func newStepPacer(countSlots func() int) stepPacer {
	if countSlots == nil {
		countSlots = func() int { return 0 }
	}
	return stepPacer{countSlots, semaphore.NewWeighted(pacerCapacity)}
}

func (p stepPacer) runStep(ctx context.Context, step func() error) error {
	slotCount := p.countSlots()
	if slotCount == 0 {
		return step()
	}
	weight := pacerCapacity / int64(slotCount)
	if err := p.slots.Acquire(ctx, weight); err != nil {
		return err
	}
	defer p.slots.Release(weight)
	start := time.Now()
	if err := step(); err != nil {
		return err
	}
	return wait.Sleep(ctx, min(pauseFactor*time.Since(start), maxStepPause))
}
