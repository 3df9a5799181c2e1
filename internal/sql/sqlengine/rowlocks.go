package sqlengine

import (
	"context"
	"strings"

	"github.com/hotsplit/hotsplit/internal/kv/txn"
)

// getTransactionOptions describes the open transaction under the current settings.
func (s *Session) getTransactionOptions() txn.TransactionOptions {
	return txn.TransactionOptions{
		LocksRows: true, ChecksInserts: !s.settings.defersInsertChecks, PipelinesLocks: s.settings.pipelinesLocks,
		IsReadCommitted: strings.HasPrefix(s.current.isolation, "READ-"),
	}
}

// LimitLockWaits applies @@innodb_lock_wait_timeout and @@foreign_key_checks to the statements that run under the result,
// and lets them pass the session's table lock.
func (s *Session) LimitLockWaits(ctx context.Context) context.Context {
	if s.settings.skipsForeignKeys {
		ctx = txn.WithoutForeignKeyChecks(ctx)
	}
	if s.lockedTables != nil {
		ctx = txn.WithTableLockHolder(ctx, s.lockedTables)
	}
	return txn.WithLockWaitTimeout(ctx, s.settings.lockWaitTimeout)
}
