package txn

import (
	"bytes"
	"context"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/spill"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/admission"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/rowlock"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// TransactionOptions select how a Transaction treats concurrent ones. With the zero value
// it takes no locks, and a duplicate key is an error of Commit.
type TransactionOptions struct {
	// LocksRows makes writes and locking reads wait for their rows.
	LocksRows bool
	// ChecksInserts makes Mutate report a duplicate key.
	ChecksInserts bool
	// IsReadCommitted lets a transaction that writes commit although error 1062 has outdated a read.
	IsReadCommitted bool
	// PipelinesLocks passes a lock on when its holder's commit starts, to transactions that also set it.
	// That takes the log write out of a hot row's critical path. It is off by default because a locking
	// read can then return a row whose commit a fault aborts; the reader's commit fails. Turn it on if
	// the application acts on nothing that it read until COMMIT succeeds. See journal/row-locks.md.
	PipelinesLocks bool
	// SpillQuota, if not nil, limits the temporary file with the reads of a large snapshot transaction.
	SpillQuota *spill.Quota
}

// SetOptions applies to the following calls.
func (t *Transaction) SetOptions(options TransactionOptions) {
	t.options = options
}

// Rollback discards the writes and releases the locks. It does nothing after Commit.
func (t *Transaction) Rollback() {
	if t.commitBuffers != nil {
		t.releaseSnapshot()
		t.ReleaseRangeLocks()
		t.locks.releaseAll()
		t.locks = nil
	}
}

func (b *commitBuffers) getLocks(client *Client) *lockSet {
	if b.locks == nil {
		b.locks = client.newLockSet()
	}
	return b.locks
}

// lockPurpose says what the transaction does with a row after it has locked it.
type lockPurpose uint8

const (
	// forRead returns the row to the client, or evaluates a mutation on it.
	forRead lockPurpose = iota
	// forScan reads the row from the stores again, so its last write must be applied.
	forScan
	// forInsert expects no row. An outdated answer causes a conflict, so it needs no quorum.
	forInsert
)

func newLockRequest(schema *rowcodec.Schema, mode protocol.LockMode, purpose lockPurpose) *protocol.LockRequest {
	return &protocol.LockRequest{
		TableId: schema.Table.Id, TableVersion: schema.Table.Version, Mode: mode,
		AcceptsProposed: purpose == forRead, ConfirmsLeadership: purpose != forInsert,
	}
}

// acquireRows locks the keys that the transaction has not yet locked as request demands,
// as far as MaxLockCount and policy allow, and returns their rows.
func (t *Transaction) acquireRows(
	ctx context.Context, schema *rowcodec.Schema, request *protocol.LockRequest, policy WaitPolicy, keys ...[]byte,
) (rows []scan.Row, err error) {
	request.Keys, request.AcceptsProposed = request.Keys[:0], request.AcceptsProposed && t.options.PipelinesLocks
	for _, key := range keys {
		lock := t.locks.findLock(key)
		if !lock.includes(request.Mode, request.AcceptsProposed) &&
			(lock.isHeld || t.locks.countLocks()+len(request.Keys) < MaxLockCount) {
			request.Keys = append(request.Keys, key)
		}
	}
	slices.SortFunc(request.Keys, bytes.Compare)
	if request.Keys = slices.CompactFunc(request.Keys, bytes.Equal); len(request.Keys) == 0 {
		return nil, nil
	}
	if t.locks == nil && request.Mode != rowlock.Shared {
		var window *admission.Window
		if window, err = t.client.WaitForWriteWindow(ctx, request.Keys[0]); err != nil {
			return nil, err
		} else if window != nil {
			defer func() { leaveAfterLock(window, err) }()
		}
	}
	t.getLocks(t.client).isPipelined = t.options.PipelinesLocks
	outcomes, err := t.locks.acquireKeys(ctx, request, policy, hashvector.GetVectorLength(schema.Table.Layout))
	if err != nil {
		return nil, err
	}
	var unreadKeys [][]byte
	for index, outcome := range outcomes {
		t.hasUnconfirmedRead = t.hasUnconfirmedRead || outcome.GetIsProposed() || !request.ConfirmsLeadership
		switch key := request.Keys[index]; {
		case isRefused(outcome):
		case !outcome.HasRow:
			unreadKeys = append(unreadKeys, key)
		case len(outcome.Row) == 0:
			rows = append(rows, scan.Row{Key: key})
		default:
			rows = append(rows, scan.Row{Key: key, Value: outcome.Row})
		}
	}
	if unreadKeys == nil {
		return rows, nil
	}
	values, err := t.client.GetMany(ctx, schema, unreadKeys)
	for index, value := range values {
		rows = append(rows, scan.Row{Key: unreadKeys[index], Value: value})
	}
	return rows, err
}

func leaveAfterLock(window *admission.Window, err error) {
	if sqlerror.HasCode(err, sqlerror.Retryable) {
		window.Leave(admission.Refused)
	} else {
		window.Leave(admission.Unanswered) // Its commit is the answer.
	}
}

// lockRows is acquireRows that records the rows as read, so that Get finds them.
func (t *Transaction) lockRows(
	ctx context.Context, schema *rowcodec.Schema, request *protocol.LockRequest, policy WaitPolicy, keys ...[]byte,
) error {
	for index := 0; index < len(keys); index++ {
		if mayRead, err := t.upgradeIncrement(ctx, keys[index], rowcodec.AllColumns, policy); err != nil {
			return err
		} else if !mayRead {
			keys, index = slices.Concat(keys[:index], keys[index+1:]), index-1
		}
	}
	rows, err := t.acquireRows(ctx, schema, request, policy, keys...)
	for index := 0; index < len(rows) && err == nil; index++ {
		err = t.recordLockedRead(schema, rows[index], false)
	}
	return err
}

// recordLockedRead records row, which may differ from an earlier read of it. That is a conflict,
// unless a read without a lock found no row and this is the duplicate of an insert: the client gets error 1062 first.
func (t *Transaction) recordLockedRead(schema *rowcodec.Schema, row scan.Row, isDuplicate bool) error {
	if t.writes.Find(row.Key) >= 0 {
		return nil
	}
	earlier, wasRead := t.reads[string(row.Key)]
	if wasRead && !earlier.isLocked && isDuplicate && earlier.check.Digest.Equals(nil) {
		delete(t.reads, string(row.Key))
		t.outdated.rowChecks = append(t.outdated.rowChecks, earlier.check)
	}
	return t.recordRead(schema, row, rowcodec.AllColumns, true)
}

// lockMutations locks and reads the rows of mutations, and the unique index entries of inserts.
func (t *Transaction) lockMutations(ctx context.Context, mutations []kvclient.Mutation) error {
	for isLocked, index := make([]bool, len(mutations)), 0; index >= 0; index = slices.Index(isLocked, false) {
		var keys [][]byte
		schema, isInsert := mutations[index].Schema, mutations[index].Kind == kvclient.Insert
		for ; index < len(mutations); index++ {
			if m := &mutations[index]; m.Schema == schema && isInsert == (m.Kind == kvclient.Insert) {
				if keys, isLocked[index] = append(keys, m.Key), true; isInsert {
					keys = t.evaluator.AppendUniqueKeys(keys, m)
				}
			}
		}
		var err error
		if !isInsert {
			err = t.lockRows(ctx, schema, newLockRequest(schema, rowlock.Exclusive, forRead), Wait, keys...)
		} else if t.options.ChecksInserts {
			err = t.lockInsertedKeys(ctx, schema, schema, keys)
		}
		if err != nil {
			return err
		}
	}
	return t.lockInsertedEntries(ctx, mutations)
}
