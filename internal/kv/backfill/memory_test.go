package backfill

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

func TestEvaluationsShareOneBudget(t *testing.T) {
	const taskCount = 100
	synctest.Test(t, func(t *testing.T) {
		runner := NewRunner(nil, nil)
		var usedBytes atomic.Int64
		require.NoError(t, kvclient.RunOnWorkers(taskCount, taskCount, func(index int) error {
			return runner.RunEvaluation(t.Context(), func(_ context.Context, limitBytes int) error {
				defer usedBytes.Add(-int64(limitBytes))
				if total := usedBytes.Add(int64(limitBytes)); total > 384<<20 {
					t.Errorf("%d bytes are in use", total)
				}
				if time.Sleep(time.Second); index%3 == 0 && limitBytes < maxEvaluationBytes {
					return sqlerror.New(sqlerror.CapacityExceeded, "task %d needs the whole budget", index)
				}
				return nil
			})
		}))
	})
}

func TestEndlessEvaluationsDelayNoOther(t *testing.T) {
	const endlessCount = 40
	synctest.Test(t, func(t *testing.T) {
		runner := NewRunner(nil, nil)
		for index := range endlessCount {
			go func() {
				_ = runner.RunEvaluation(t.Context(), func(ctx context.Context, limitBytes int) error {
					if index%2 == 0 && limitBytes < maxEvaluationBytes {
						return sqlerror.New(sqlerror.CapacityExceeded, "task %d needs the whole budget", index)
					}
					<-ctx.Done()
					return ctx.Err()
				})
			}()
		}
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), 2*maxSlotTime)
		defer cancel()
		require.NoError(t, runner.RunEvaluation(ctx, func(context.Context, int) error { return nil }))
	})
}

func TestSlowScansAllEndWithinTheirSlots(t *testing.T) {
	const taskCount = 300
	synctest.Test(t, func(t *testing.T) {
		runner := NewRunner(nil, nil)
		var openCount, doneCount atomic.Int64
		require.NoError(t, kvclient.RunOnWorkers(taskCount, taskCount, func(int) error {
			return runner.RunScan(t.Context(), func(ctx context.Context) error {
				defer openCount.Add(-1)
				if count := openCount.Add(1); count > quickScanCount+slowScanCount {
					t.Errorf("%d scans are open", count)
				}
				err := wait.Sleep(ctx, time.Minute)
				if err == nil {
					doneCount.Add(1)
				}
				return err
			})
		}))
		require.EqualValues(t, taskCount, doneCount.Load())
	})
}
