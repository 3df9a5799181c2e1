package txn

import (
	"bytes"
	"context"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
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
}

// SetOptions applies to the following calls.
func (t *Transaction) SetOptions(options TransactionOptions) {
	t.options = options
}

// Rollback discards the writes and releases the locks. It does nothing after Commit.
func (t *Transaction) Rollback() {
	if t.commitBuffers != nil {
		t.snapshot.Release()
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
	if t.readOnlyReads != nil {
		t.readOnlyReads.Abandon() // It does not record these rows.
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

// outdatedChecks are the checks of reads that the client has since seen to be outdated. An ORM's
// "find or create" reads no row, fails to insert it, reads it again and commits.
type outdatedChecks struct {
	rowChecks []*protocol.RowCheck
	// duplicates has, for scans that found no row, the duplicates that they would find now, by key.
	duplicates map[*protocol.RangeCheck]map[string][]byte
	// requiredRows and requiredRanges found no row, but their statement did. They stay checked; see EndStatement.
	requiredRows   map[*protocol.RowCheck]bool
	requiredRanges map[*protocol.RangeCheck]bool
	// candidates are the stored rows that the inserts of the running Mutate have met.
	candidates []tableRow
}

type tableRow struct {
	schema *rowcodec.Schema
	row    scan.Row
}

// resolveDuplicateCandidates follows a Mutate that has returned err. Only error 1062 for inserts shows the client
// a duplicate. A change of a primary key also deletes a row, whose own index entries are among the candidates.
func (t *Transaction) resolveDuplicateCandidates(mutations []kvclient.Mutation, err error) {
	if len(t.outdated.candidates) == 0 {
		return
	}
	isShown := sqlerror.HasCode(err, sqlerror.DuplicateKey) && !slices.ContainsFunc(mutations, func(m kvclient.Mutation) bool { return m.Kind != kvclient.Insert })
	for _, candidate := range t.outdated.candidates {
		if isShown {
			t.markEmptyScansOutdated(candidate.schema, candidate.row)
		}
	}
	t.outdated.candidates = nil
}

func (o *outdatedChecks) addDuplicate(check *protocol.RangeCheck, row scan.Row) {
	if o.duplicates == nil {
		o.duplicates = map[*protocol.RangeCheck]map[string][]byte{}
	}
	if o.duplicates[check] == nil {
		o.duplicates[check] = map[string][]byte{}
	}
	o.duplicates[check][string(row.Key)] = bytes.Clone(row.Value)
}

// markEmptyScansOutdated follows error 1062 for a duplicate of row. It applies to the scans that select that row.
func (t *Transaction) markEmptyScansOutdated(schema *rowcodec.Schema, row scan.Row) {
	for _, check := range t.rangeChecks {
		if selection := check.Selection; selection.TableId == schema.Table.Id && check.Digest.Equals(nil) {
			key, keyErr := scan.GetScannedKey(schema, selection, row)
			isMatch, filterErr := t.expressions.Match(schema, selection.Filter, row.Value)
			if keyErr == nil && filterErr == nil && isMatch && selection.ContainsKey(key) {
				t.outdated.addDuplicate(check, row)
			}
		}
	}
	for _, index := range schema.GlobalIndexes {
		if key, entry, err := schema.DeriveEntry(index, row.Value); err == nil && key != nil {
			t.markEmptyScansOutdated(index.Global.Entries, scan.Row{Key: key, Value: entry})
		}
	}
}

// dropOutdatedChecks keeps them for a serializable transaction that writes, which then fails.
// An empty scan stays checked for any row other than the duplicates.
func (t *Transaction) dropOutdatedChecks() {
	if t.options.IsReadCommitted || len(t.writes.Writes) == 0 {
		t.outdated.rowChecks = slices.DeleteFunc(t.outdated.rowChecks, func(check *protocol.RowCheck) bool { return t.outdated.requiredRows[check] })
		t.rowChecks = deleteElements(t.rowChecks, t.outdated.rowChecks)
		for check := range t.outdated.duplicates {
			check.Digest = t.outdated.getExpectedDigest(check)
		}
	}
}

// getExpectedDigest returns the digest of the duplicates that have outdated check, or its own if there are none or it is required.
func (o *outdatedChecks) getExpectedDigest(check *protocol.RangeCheck) *protocol.Digest {
	if o.duplicates[check] == nil || o.requiredRanges[check] {
		return check.Digest
	}
	digest := &protocol.Digest{HashKey: check.Digest.HashKey}
	for key, value := range o.duplicates[check] {
		digest.AddRow([]byte(key), value)
	}
	return digest
}

func deleteElements[Element comparable](elements, deleted []Element) []Element {
	if len(deleted) == 0 {
		return elements
	}
	isDeleted := make(map[Element]bool, len(deleted))
	for _, element := range deleted {
		isDeleted[element] = true
	}
	return slices.DeleteFunc(elements, func(element Element) bool { return isDeleted[element] })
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
