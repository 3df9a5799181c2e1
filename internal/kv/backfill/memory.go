package backfill

import (
	"context"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// These limits bound the memory of all jobs of a Runner together.
const (
	// maxScanCount limits the scans that are open. Each holds a few pages and one batch of rows.
	maxScanCount = 64
	// maxEvaluationBytes is shared by the evaluations of expressions, and equals the limit of one statement in a router.
	maxEvaluationBytes = 256 << 20
	// initialEvaluationBytes suffices for all but unusual expressions.
	initialEvaluationBytes = 8 << 20
)

// RunScan calls scan, which reads rows in batches, once fewer than maxScanCount are running.
func (c *Runner) RunScan(ctx context.Context, scan func() error) error {
	if err := c.scans.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.scans.Release(1)
	return scan()
}

// RunEvaluation calls evaluate with the memory that it may use. After error 3170 it repeats the call with the whole budget.
func (c *Runner) RunEvaluation(ctx context.Context, evaluate func(limitBytes int) error) error {
	evaluateWithin := func(limitBytes int64) error {
		if err := c.evaluationBytes.Acquire(ctx, limitBytes); err != nil {
			return err
		}
		defer c.evaluationBytes.Release(limitBytes)
		return evaluate(int(limitBytes))
	}
	if err := evaluateWithin(initialEvaluationBytes); !sqlerror.HasCode(err, sqlerror.CapacityExceeded) {
		return err
	}
	return evaluateWithin(maxEvaluationBytes)
}
