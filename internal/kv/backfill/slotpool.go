package backfill

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"
)

// slowSlotTimeout returns work to the quick slots, because it may have been slow only once.
const slowSlotTimeout = 30 * time.Second

var errSlotExpired = errors.New("the work has outlasted its quick slot, and no slow one is free")

// slotPool limits concurrent work. Work that outlasts maxSlotTime, as in a wait for a row lock
// or a partition, needs a slow slot. So any amount of it leaves the quick slots to other jobs.
type slotPool struct{ quick, slow *semaphore.Weighted }

func newSlotPool(quickCount, slowCount int64) slotPool {
	return slotPool{semaphore.NewWeighted(quickCount), semaphore.NewWeighted(slowCount)}
}

// run calls work with a slot. If work needs a slow slot and none is free, its context ends, and it is called again later.
func (p slotPool) run(ctx context.Context, work func(context.Context) error) error {
	for {
		if err := p.runInQuickSlot(ctx, work); !errors.Is(err, errSlotExpired) {
			return err
		}
		waitCtx, cancel := context.WithTimeout(ctx, slowSlotTimeout)
		err := p.slow.Acquire(waitCtx, 1)
		if cancel(); err == nil {
			defer p.slow.Release(1)
			return work(ctx)
		}
	}
}

func (p slotPool) runInQuickSlot(ctx context.Context, work func(context.Context) error) error {
	if err := p.quick.Acquire(ctx, 1); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	held, timerDone := p.quick, make(chan struct{})
	timer := time.AfterFunc(maxSlotTime, func() {
		defer close(timerDone)
		if p.slow.TryAcquire(1) {
			held = p.slow
			p.quick.Release(1)
		} else {
			cancel(errSlotExpired)
		}
	})
	defer func() {
		if !timer.Stop() {
			<-timerDone
		}
		held.Release(1)
	}()
	err := work(ctx)
	if err != nil && errors.Is(context.Cause(ctx), errSlotExpired) {
		return errSlotExpired
	}
	return err
}
