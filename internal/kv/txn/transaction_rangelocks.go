package txn

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/rowlock"
)

// rangeLocks is the first prepare of a transaction's commit, which locks a selection without reading it. A
// writer that it blocks for LockTimeout records an abort, so a commit under its id proves that it has lasted.
type rangeLocks struct {
	attempt commitAttempt
	// queueKey has a row lock that orders the holders of range locks on one table. Each would block the other's writes.
	queueKey []byte
}

func (t *Transaction) acquireRangeLocks(ctx context.Context, schema *rowcodec.Schema, selection *protocol.Selection) error {
	firstKey := make([]byte, int(selection.VectorLength)+rowcodec.IndexIDLength)
	copy(firstKey, hashvector.AppendGroupPrefix(nil, schema.Table.GroupId))
	op, queueKey := t.client.NewOperation(ctx), replaceIndexID(schema.Table, firstKey, ^schema.Table.Id)
	if err := t.getLocks(t.client).acquireDuringCommit(&op, queueKey, heldLock{mode: rowlock.Exclusive}); err != nil {
		return err
	}
	t.rangeLocks = &rangeLocks{queueKey: queueKey}
	a := &t.rangeLocks.attempt
	a.client, a.schemas, a.onlyLocksRanges = t.client, kvclient.SchemaSet{schema}, true
	a.work.rangeChecks = []*protocol.RangeCheck{{Selection: selection, Digest: &protocol.Digest{}}}
	entry, err := t.client.FindRoute(&op, selection.Start)
	if err != nil {
		return err
	}
	a.begin(entry)
	parts, err := t.client.divideWorkload(&op, &a.work)
	if err == nil {
		err = a.prepareParts(&op, parts)
	}
	return convertRefusal(err)
}

// HasRangeLocks reports whether RowWatch.LockRange was called after the last ReleaseRangeLocks.
func (t *Transaction) HasRangeLocks() bool { return t.rangeLocks != nil }

// ReleaseRangeLocks undoes RowWatch.LockRange, if that was called.
func (t *Transaction) ReleaseRangeLocks() {
	if held := t.rangeLocks; held != nil {
		t.rangeLocks = nil
		held.attempt.finish(kvclient.ErrConflict)
		t.locks.setLock(held.queueKey, heldLock{})
		t.locks.sendCancellation(protocol.LockRequest_UNLOCK, held.queueKey)
	}
}

// commit is Client.commit under the id of the range locks. A second attempt would not have them, so there is none.
func (r *rangeLocks) commit(op kvclient.Operation, buffers *commitBuffers) error {
	a := &r.attempt
	defer a.client.releaseCommitBuffers(buffers)
	op.Deadline = op.Deadline.Add(buffers.getExtraTimeout(buffers.getMaxReadBytes()))
	a.buffers, a.locks, a.schemas, a.work, a.onlyLocksRanges = buffers, buffers.locks, buffers.schemas, buffers.work, false
	a.budget = a.client.newPrepareBudget(&a.work, a.schemas, buffers.size.byteCount)
	var mutationErr error
	err := a.prepareAll(&op)
	if isMutationError(err) {
		// The error, too, stands only if the locks have lasted. A commit without the prepared writes proves that.
		mutationErr, err = err, a.discardPrepared()
	}
	if a.work = (workload{emptyKey: a.transaction.PrimaryKey}); err == nil {
		err = a.run(&op)
	}
	if a.finish(err); err != nil {
		buffers.locks.releaseAll()
		if mutationErr != nil {
			return kvclient.ErrConflict
		}
	}
	return convertRefusal(cmp.Or(err, mutationErr))
}

// discardPrepared removes the attempt's locks and writes from all partitions, without recording an abort.
func (a *commitAttempt) discardPrepared() error {
	if a.hasPendingPrepare || len(a.work.rangeChecks) > 0 { // A part whose mutation fails returns no digests.
		return kvclient.ErrConflict
	}
	record := &protocol.TransactionRecord{Transaction: a.transaction, PreparedSpans: a.preparedSpans}
	return a.client.ResolveSpans(record, protocol.TransactionStep_RESOLVE_ABORTED, nil, 0, a.client.Config.Timeout)
}

// prepareAll prepares all of a.work. It waits for other transactions' read locks, because a new attempt is expensive.
func (a *commitAttempt) prepareAll(op *kvclient.Operation) error {
	isPreparedMutation, isPreparedCheck := map[*protocol.Mutation]bool{}, map[*protocol.RowCheck]bool{}
	a.onPrepared = func(part *workload) {
		for _, encoded := range part.mutations {
			isPreparedMutation[encoded] = true
		}
		for _, check := range part.rowChecks {
			isPreparedCheck[check] = true
		}
	}
	for rest := a.work; ; {
		parts, err := a.client.divideWorkload(op, &rest)
		if err != nil {
			return err
		}
		if err = a.prepareParts(op, parts); err == nil {
			return compareDigests(&rest, &workload{})
		}
		detail := findLockDetail(err)
		if detail == nil || len(rest.rangeChecks) > 0 || a.hasPendingPrepare {
			return err
		}
		if err := a.client.WaitForLocks(op, detail.Holders); err != nil {
			return err
		}
		rest.mutations = slices.DeleteFunc(slices.Clone(rest.mutations), func(m *protocol.Mutation) bool { return isPreparedMutation[m] })
		rest.rowChecks = slices.DeleteFunc(slices.Clone(rest.rowChecks), func(c *protocol.RowCheck) bool { return isPreparedCheck[c] })
	}
}

// convertRefusal returns the client's error for that of a commit attempt which is not repeated.
func convertRefusal(err error) error {
	refused, isRefused := errors.AsType[*refusedPart](err)
	if !isRefused {
		return err
	}
	switch refused.response.Failure.Code {
	case protocol.FailureCode_LOCKED, protocol.FailureCode_ROW_LOCKED, protocol.FailureCode_ABORTED:
		return kvclient.ErrConflict
	}
	return kvclient.ConvertFailure(refused.response.Failure, refused.response.Detail)
}
