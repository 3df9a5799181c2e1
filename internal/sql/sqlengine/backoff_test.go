package sqlengine

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestConflictBackoff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var backoff conflictBackoff
		backoff.waitToStart()
		// measureDelay ends a transaction of 1 ms and returns the delay of the next.
		measureDelay := func(isConflict bool, clientDelay time.Duration) time.Duration {
			time.Sleep(time.Millisecond)
			backoff.recordCommit(isConflict)
			time.Sleep(clientDelay)
			start := time.Now()
			backoff.waitToStart()
			return time.Since(start)
		}
		var total time.Duration
		for conflictCount := 1; conflictCount <= 40; conflictCount++ {
			delay, limit := measureDelay(true, 0), min(2*time.Millisecond<<conflictCount, maxConflictBackoff)
			if total += delay; delay > limit {
				t.Errorf("delay %v after %d conflicts, expected at most %v", delay, conflictCount, limit)
			}
		}
		if total < maxConflictBackoff {
			t.Errorf("40 conflicts were delayed by %v in all, expected at least %v", total, maxConflictBackoff)
		}
		if delay := measureDelay(true, maxConflictBackoff); delay != 0 {
			t.Errorf("delay %v after the client's own backoff, expected none", delay)
		}
		if delay := measureDelay(false, 0); delay != 0 {
			t.Errorf("delay %v after a commit, expected none", delay)
		}
	})
}
