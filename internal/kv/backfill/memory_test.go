package backfill

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

func TestEvaluationsShareOneBudget(t *testing.T) {
	const taskCount = 100
	synctest.Test(t, func(t *testing.T) {
		runner := NewRunner(nil, nil)
		var usedBytes atomic.Int64
		require.NoError(t, kvclient.RunOnWorkers(taskCount, taskCount, func(index int) error {
			return runner.RunEvaluation(t.Context(), func(limitBytes int) error {
				defer usedBytes.Add(-int64(limitBytes))
				if total := usedBytes.Add(int64(limitBytes)); total > maxEvaluationBytes {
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
