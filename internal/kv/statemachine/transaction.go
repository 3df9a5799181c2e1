package statemachine

import (
	"bytes"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// TransactionIDLength is the length of TransactionRef.Id.
const TransactionIDLength = 16

// maxValidatedKeys limits the keys that one request's range checks visit,
// because they delay every partition of the store. Routers enforce a lower
// limit; this one matters only if the ranges have grown since they were read.
const maxValidatedKeys = 1_000_000

// verifyReads compares the request's checks with the current rows. A prepare
// returns its range digests instead, because a range may span partitions.
func (a *Applier) verifyReads(request *protocol.WriteRequest, response *protocol.WriteResponse) error {
	for _, check := range request.RowChecks {
		schema, err := a.current.state.getSchemaForKey(check.TableId, check.TableVersion, check.Key)
		if err != nil {
			return err
		}
		value, err := a.readCheckedRow(schema, check)
		if err != nil {
			return err
		}
		if schema != nil {
			value = schema.ProjectRow(value, ^rowcodec.ColumnSet(check.UnusedColumns))
		}
		digest := protocol.Digest{HashKey: check.Digest.GetHashKey()}
		if digest.AddRow(check.Key, value); !digest.Equals(check.Digest) {
			return newRefusal(protocol.FailureCode_CONFLICT, "row %x changed after it was read; not applied", check.Key)
		}
	}
	// Only a router at cluster version 2 sets LockOwner. A leader of version 1 does not report a changed range.
	if a.SkipsChecks && !a.current.isPreparing && request.LockOwner != 0 {
		return nil
	}
	err := a.verifyRanges(request, response)
	a.HasFailedCheck = a.HasFailedCheck || err != nil
	return err
}

func (a *Applier) verifyRanges(request *protocol.WriteRequest, response *protocol.WriteResponse) error {
	keyBudget := maxValidatedKeys
	for _, check := range request.RangeChecks {
		if a.current.isPreparing && request.GetStep().OnlyLocksRanges {
			if _, err := a.current.state.getSchemaForSelection(check.Selection); err != nil {
				return err
			}
			response.RangeDigests = append(response.RangeDigests, &protocol.Digest{})
			continue
		}
		page, err := a.computeRangeDigest(check.Selection, check.Digest.GetHashKey(), keyBudget)
		if err != nil {
			return err
		}
		keyBudget -= int(page.ExaminedCount)
		if a.current.isPreparing {
			response.RangeDigests = append(response.RangeDigests, page.Digest)
		} else if !page.Digest.Equals(check.Digest) {
			return newRefusal(protocol.FailureCode_CONFLICT, "rows in [%x, %x) changed after they were read; not applied", check.Selection.Start, check.Selection.End)
		}
	}
	return nil
}

func (a *Applier) computeRangeDigest(selection *protocol.Selection, hashKey uint64, keyBudget int) (*protocol.ReadResponse, error) {
	schema, err := a.current.state.getSchemaForSelection(selection)
	if err != nil {
		return nil, err
	}
	if err := a.current.checkSelectionLocks(selection); err != nil {
		return nil, err
	}
	iterator, err := a.writeSet.newIterator()
	if err != nil {
		return nil, err
	}
	builder := newPageBuilder(schema, selection, &protocol.ScanRequest{CountOnly: true, ComputeDigest: true, DigestHashKey: hashKey})
	builder.evaluator.Meter = a.current.chargeRead
	page, err := builder.readSelection(iterator, selection, keyBudget, nil)
	if closeErr := iterator.Close(); closeErr != nil {
		return nil, closeErr
	}
	if toRefusal(err).isSQLError() {
		// The filter did not fail when the transaction read these rows.
		return nil, newRefusal(protocol.FailureCode_CONFLICT, "rows changed after they were read (%v); not applied", err)
	}
	if err == nil && !bytes.Equal(page.ResumeKey, selection.End) {
		err = sqlerror.New(sqlerror.TransactionTooLarge, "validating the transaction's reads visits more than %d keys; not applied", maxValidatedKeys)
	}
	return page, err
}

func (a *Applier) evaluateStep(request *protocol.WriteRequest, response *protocol.WriteResponse) error {
	state, action, transaction := a.current.state, request.GetStep().Action, request.GetStep().Transaction
	if len(transaction.GetId()) != TransactionIDLength || len(transaction.PrimaryKey) < hashvector.GroupPrefixLength {
		return newInvalidRequest("transaction has id %x and primary key %x, expected %d bytes and a table group id", transaction.GetId(), transaction.GetPrimaryKey(), TransactionIDLength)
	}
	isDecision := action == protocol.TransactionStep_COMMIT || action == protocol.TransactionStep_ABORT
	if isDecision && !a.current.partition.ContainsKey(transaction.PrimaryKey) {
		return newSpansPartitions(a.current.partition, transaction.PrimaryKey)
	}
	a.current.transactionID = transaction.Id
	record := state.records[string(transaction.Id)]
	switch action {
	case protocol.TransactionStep_PREPARE, protocol.TransactionStep_COMMIT:
		// Invariant: nothing is prepared or committed after an abort record.
		// The expiry floor takes the place of the record once that is deleted.
		if record != nil || isDecision && transaction.StartedAt < state.expiryFloor {
			refused := newRefusal(protocol.FailureCode_ABORTED, "transaction %x is aborted; not applied", transaction.Id)
			refused.detail.PartitionTime = state.expiryFloor + int64(RetentionPeriod)
			return refused
		}
		a.current.isPreparing = !isDecision
		if err := a.evaluateMutations(request, response); err != nil {
			return err
		}
		if isDecision {
			response.CommitTimestamp, a.current.isDecision = uint64(a.Timestamp), true
			a.putRecord(state, (&protocol.TransactionRecord{
				Transaction: transaction, Committed: true, PreparedSpans: request.GetStep().PreparedSpans, CommitTimestamp: response.CommitTimestamp,
			}).CloneVT())
			return nil
		}
		if request.Budget != nil {
			response.Cost = a.current.cost.CloneVT()
		}
		return a.prepareWrites(request)
	case protocol.TransactionStep_ABORT:
		response.Committed, response.CommitTimestamp = record.GetCommitted(), record.GetCommitTimestamp()
		if record == nil {
			a.putAbortRecord(state, transaction)
		}
	case protocol.TransactionStep_RESOLVE_COMMITTED, protocol.TransactionStep_RESOLVE_ABORTED, protocol.TransactionStep_RESOLVE_AND_FENCE:
		response.ResumeKey = a.current.partition.End
		isCommitted := action == protocol.TransactionStep_RESOLVE_COMMITTED
		if isCommitted {
			a.Timestamp, a.current.skipsNoIncrement = hlc.Timestamp(request.GetStep().CommitTimestamp), request.GetStep().SkipsNoIncrement
			a.current.primaryApplyTimestamp = hlc.Timestamp(request.GetStep().ApplyTimestamp)
		}
		if action == protocol.TransactionStep_RESOLVE_ABORTED {
			if err := state.checkDiscardedKeys(request.GetStep()); err != nil {
				return err
			}
		}
		if err := a.resolveFragment(transaction.Id, isCommitted); err != nil {
			return err
		}
		if action == protocol.TransactionStep_RESOLVE_AND_FENCE && record == nil {
			a.putAbortRecord(state, transaction)
		}
	case protocol.TransactionStep_FORGET:
		return a.forgetRecords(request.GetStep())
	default:
		return newInvalidRequest("transaction action %d is unknown", action)
	}
	return nil
}

// prepareWrites moves the request's writes from the write set to a fragment.
func (a *Applier) prepareWrites(request *protocol.WriteRequest) error {
	fragment := &protocol.PreparedFragment{
		Transaction: request.GetStep().Transaction, PreparedAt: a.current.timestamp, IsSavedInParts: request.Budget != nil,
		PrepareTimestamp: uint64(a.Timestamp),
	}
	for _, pending := range a.writeSet.Writes[a.current.firstWrite:] {
		if pending.IsSuperseded {
			continue
		}
		prepared := &protocol.PreparedWrite{Key: pending.Key, Value: pending.Value, Deleted: pending.Value == nil, SizeDelta: pending.Annotation.sizeDelta}
		for index := pending.Previous; index >= a.current.firstWrite; index = a.writeSet.Writes[index].Previous {
			prepared.SizeDelta += a.writeSet.Writes[index].Annotation.sizeDelta
		}
		fragment.Writes = append(fragment.Writes, prepared)
	}
	for _, write := range a.current.increments {
		// A horizon that covers the fragment must cover its batch, also after the clock has gone back.
		fragment.PreparedAt = max(fragment.PreparedAt, write.Increment.BatchStartedAt)
		fragment.PrepareTimestamp = min(fragment.PrepareTimestamp, write.Increment.BatchTimestamp)
		fragment.Writes = append(fragment.Writes, write)
	}
	slices.SortFunc(fragment.Writes, compareWrites)
	for _, key := range a.current.readKeys {
		if !writesKey(fragment, key) {
			fragment.ReadKeys = append(fragment.ReadKeys, key)
		}
	}
	for _, check := range request.RangeChecks {
		fragment.ReadRanges = append(fragment.ReadRanges, check.Selection)
	}
	a.current.sharedKeys = fragment.ReadKeys
	a.writeSet.Truncate(a.current.firstWrite)
	return a.addFragment(a.current.state, fragment.CloneVT())
}

// GetSharedKeys returns the keys on which the last call of Apply took read locks. They are valid until the next call.
func (a *Applier) GetSharedKeys() [][]byte { return a.current.sharedKeys }

// resolveFragment writes or discards what a transaction prepared, if anything.
func (a *Applier) resolveFragment(transactionID []byte, isCommitted bool) (err error) {
	var fragment *protocol.PreparedFragment
	if !isCommitted {
		fragment = a.removeFragment(a.current.state, transactionID)
	} else if fragment, err = a.takeFragment(a.current.state, transactionID); err != nil {
		return err
	}
	a.current.resolved = fragment
	for _, prepared := range fragment.GetWrites() {
		if isCommitted || prepared.Increment != nil {
			a.memory.addBytes(len(prepared.Key) + len(prepared.Value) + writeMemoryBytes)
		}
		if prepared.Increment != nil {
			err = a.finishIncrement(prepared, isCommitted)
		} else if isCommitted {
			err = a.addResolvedWrite(prepared)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *State) findFragment(transactionID []byte) (index int, found bool) {
	return slices.BinarySearchFunc(s.prepared, transactionID, func(fragment *protocol.PreparedFragment, id []byte) int {
		return bytes.Compare(fragment.Transaction.GetId(), id)
	})
}

// addFragment takes ownership of fragment, which is complete, and unites it with the one
// that its transaction already has here, whose keys are disjoint from it.
func (a *Applier) addFragment(state *State, fragment *protocol.PreparedFragment) error {
	if getAnyKey(fragment) == nil {
		return nil
	}
	existing, err := a.takeFragment(state, fragment.Transaction.Id)
	if err != nil {
		return err
	}
	if existing != nil {
		fragment.PreparedAt, fragment.IsSavedInParts = existing.PreparedAt, fragment.IsSavedInParts || existing.IsSavedInParts
		fragment.PrepareTimestamp = min(fragment.PrepareTimestamp, existing.PrepareTimestamp)
		fragment.Writes = append(fragment.Writes, existing.Writes...)
		fragment.ReadKeys = append(fragment.ReadKeys, existing.ReadKeys...)
		fragment.ReadRanges = append(fragment.ReadRanges, existing.ReadRanges...)
	}
	slices.SortStableFunc(fragment.Writes, compareWrites)
	slices.SortFunc(fragment.ReadKeys, bytes.Compare)
	fragment.ReadKeys = slices.CompactFunc(fragment.ReadKeys, bytes.Equal)
	a.runBytes += fragment.SizeVT()
	a.putFragment(unsavedFragment{state: state, complete: fragment})
	return nil
}

// putFragment replaces any fragment of the same transaction.
func (a *Applier) putFragment(unsaved unsavedFragment) {
	state, fragment := unsaved.state, unsaved.state.abridgeFragment(unsaved.complete)
	if index, found := state.findFragment(fragment.Transaction.Id); found {
		a.forgetFragment(state, state.prepared[index])
		state.prepared[index] = fragment
	} else {
		state.prepared = slices.Insert(state.prepared, index, fragment)
	}
	state.locks.countFragment(fragment, 1)
	a.unsavedFragments[fragment] = unsaved
}

// forgetFragment ends the locks and the records of a fragment that leaves state.prepared.
func (a *Applier) forgetFragment(state *State, fragment *protocol.PreparedFragment) {
	state.locks.countFragment(fragment, -1)
	delete(state.abridged, fragment)
	delete(a.unsavedFragments, fragment)
}

// removeFragment returns the removed fragment, which may be abridged, or nil.
func (a *Applier) removeFragment(state *State, transactionID []byte) *protocol.PreparedFragment {
	index, found := state.findFragment(transactionID)
	if !found {
		return nil
	}
	fragment := state.prepared[index]
	state.prepared = slices.Delete(state.prepared, index, index+1)
	a.forgetFragment(state, fragment)
	a.setPartCount(state, transactionID, 0)
	return fragment
}

func (a *Applier) forgetRecords(step *protocol.TransactionStep) error {
	state, partition := a.current.state, a.current.partition
	for _, span := range step.PreparedSpans {
		if !partition.ContainsKey(span.Start) || bytes.Compare(span.End, partition.End) > 0 {
			return newSpansPartitions(partition, span.End)
		}
	}
	for _, id := range slices.Concat(step.MoreIds, [][]byte{step.Transaction.Id}) {
		if state.records[string(id)].GetCommitted() {
			a.deleteRecord(state, id)
		}
	}
	return nil
}

func (a *Applier) putAbortRecord(state *State, transaction *protocol.TransactionRef) {
	if transaction.StartedAt >= state.expiryFloor {
		a.putRecord(state, &protocol.TransactionRecord{Transaction: transaction.CloneVT()})
	}
}

// putRecord retains record, which must not change afterwards.
func (a *Applier) putRecord(state *State, record *protocol.TransactionRecord) {
	state.records[string(record.Transaction.Id)] = record
	a.metadata.set(state, kindRecord, record.Transaction.Id, encodeMessage(record))
}

func (a *Applier) deleteRecord(state *State, transactionID []byte) {
	delete(state.records, string(transactionID))
	a.metadata.delete(state, kindRecord, transactionID)
}
