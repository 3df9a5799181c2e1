// Package wait sleeps and retries until a context ends, and wakes goroutines.
package wait

import (
	"context"
	"time"
)

// Sleep waits until duration has passed or ctx ends, and returns ctx.Err().
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err()
}

// ForTick waits until ticker fires or ctx ends, and returns ctx.Err(). Unlike sleeps,
// tickers do not drift apart, so those that start together share a wake-up of the process.
func ForTick(ctx context.Context, ticker *time.Ticker) error {
	select {
	case <-ctx.Done():
	case <-ticker.C:
	}
	return ctx.Err()
}

// Retry calls attempt, with interval between calls, until it returns nil. If
// timeout passes or ctx ends first, Retry returns the last error of attempt.
func Retry(ctx context.Context, timeout, interval time.Duration, attempt func() error) error {
	for startTime := time.Now(); ; {
		if err := attempt(); err == nil || time.Since(startTime) >= timeout || Sleep(ctx, interval) != nil {
			return err
		}
	}
}

// Notify wakes the receiver of wakeup, which must have capacity 1. It never
// blocks: notifications coalesce until one is received.
func Notify(wakeup chan<- struct{}) {
	select {
	case wakeup <- struct{}{}:
	default:
	}
}
