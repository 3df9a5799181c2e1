package sqlengine

import (
	"context"
	"strings"

	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// getTransactionOptions describes the open transaction under the current settings.
func (s *Session) getTransactionOptions() kvclient.TransactionOptions {
	return kvclient.TransactionOptions{
		LocksRows: true, ChecksInserts: !s.settings.defersInsertChecks, PipelinesLocks: s.settings.pipelinesLocks,
		IsReadCommitted: strings.HasPrefix(s.current.isolation, "READ-"),
	}
}

// LimitLockWaits applies @@innodb_lock_wait_timeout to the statements that run under the result.
func (s *Session) LimitLockWaits(ctx context.Context) context.Context {
	return kvclient.WithLockWaitTimeout(ctx, s.settings.lockWaitTimeout)
}
