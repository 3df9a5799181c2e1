package backfill

import (
	"context"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// These limits bound the memory of all jobs of a Runner together. See slotPool for quick and slow.
const (
	// Each open scan holds a few pages and one batch of rows.
	quickScanCount, slowScanCount = 64, 32
	// Each of these evaluations has initialEvaluationBytes, which suffices for all but unusual expressions.
	quickEvaluationCount, slowEvaluationCount = 12, 4
	initialEvaluationBytes                    = 8 << 20
	// One further evaluation has maxEvaluationBytes, the limit of one statement in a router.
	maxEvaluationBytes = 256 << 20
)

// MaxScanTime is how long a call of RunScan may start batches. A longer scan takes several calls, so that jobs alternate.
const MaxScanTime = maxSlotTime / 2

// RunScan calls scan, which reads rows in batches, once it has a slot. It may interrupt and repeat the call.
func (c *Runner) RunScan(ctx context.Context, scan func(context.Context) error) error {
	return c.scans.run(ctx, scan)
}

// RunEvaluation calls evaluate with the memory that it may use, and may interrupt and repeat the call.
// After error 3170 it repeats it with maxEvaluationBytes.
func (c *Runner) RunEvaluation(ctx context.Context, evaluate func(ctx context.Context, limitBytes int) error) error {
	err := c.evaluations.run(ctx, func(ctx context.Context) error { return evaluate(ctx, initialEvaluationBytes) })
	if !sqlerror.HasCode(err, sqlerror.CapacityExceeded) {
		return err
	}
	if err := c.largeEvaluation.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.largeEvaluation.Release(1)
	return evaluate(ctx, maxEvaluationBytes)
}
