package store

import (
	"context"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/kv/rowlock"
)

// waitForLockExport keeps a stopping store available to fetchRowLocks of its successors. Each renewal of a lock
// makes its new leader fetch, so a lock that is still here after rowlock.Lease has expired or has no new leader.
func (s *Store) waitForLockExport(ctx context.Context) {
	for deadline := time.Now().Add(rowlock.Lease); s.rowLocks.countLocks() > 0 && time.Now().Before(deadline); {
		if wait.Sleep(ctx, maxProgressPoll) != nil {
			return
		}
	}
	_ = wait.Sleep(ctx, lockFetchTimeout) // The response with the last locks may be unsent.
}
