package sqlengine

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/query"
)

// getTransactionOptions describes the open transaction under the current settings.
func (s *Session) getTransactionOptions() txn.TransactionOptions {
	return txn.TransactionOptions{
		LocksRows: true, ChecksInserts: !s.settings.defersInsertChecks, PipelinesLocks: s.settings.pipelinesLocks,
		IsReadCommitted: strings.HasPrefix(s.current.isolation, "READ-"), SpillQuota: s.engine.spillQuota,
	}
}

// LimitLockWaits applies @@innodb_lock_wait_timeout, @@foreign_key_checks and @@time_zone to the writes of statements that run under the result,
// and lets them pass the session's table lock.
func (s *Session) LimitLockWaits(ctx context.Context) context.Context {
	if s.settings.skipsForeignKeys {
		ctx = txn.WithoutForeignKeyChecks(ctx)
	}
	if s.settings.location != time.UTC {
		ctx = context.WithValue(ctx, locationKey{}, s.settings.location)
	}
	if s.lockedTables != nil {
		ctx = txn.WithTableLockHolder(ctx, s.lockedTables)
	}
	return txn.WithLockWaitTimeout(ctx, s.settings.lockWaitTimeout)
}

type locationKey struct{}

// applyRowRules implements txn.Client.ApplyRowRules, in the time zone of the session whose write has ctx.
func (e *Engine) applyRowRules(ctx context.Context, schema *rowcodec.Schema, row []rowcodec.Value) error {
	location, _ := ctx.Value(locationKey{}).(*time.Location)
	return query.ApplyRowRules(ctx, schema, row, cmp.Or(location, time.UTC), e.statementMemoryBytes)
}
