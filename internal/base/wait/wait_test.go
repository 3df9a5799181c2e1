package wait_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/wait"
)

func TestRetryEndsAtSuccessTimeoutOrCancellation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		retryFailures := func(ctx context.Context, failureCount int) error {
			attemptCount := 0
			return wait.Retry(ctx, 10*time.Second, time.Second, func() error {
				if attemptCount++; attemptCount <= failureCount {
					return fmt.Errorf("attempt %d", attemptCount)
				}
				return nil
			})
		}
		require.NoError(t, retryFailures(t.Context(), 10))
		require.EqualError(t, retryFailures(t.Context(), 100), "attempt 11")
		ctx, cancel := context.WithTimeout(t.Context(), 2500*time.Millisecond)
		defer cancel()
		require.EqualError(t, retryFailures(ctx, 100), "attempt 3")
		require.ErrorIs(t, wait.Sleep(ctx, time.Hour), context.DeadlineExceeded)
	})
}
