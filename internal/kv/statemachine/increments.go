package statemachine

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// incrementBatch is the prepared increments of one row, sorted by transaction id. See docs/transactions.md.
//
// Invariant: every member's update changes the row, whichever other members commit before it.
// admitsUpdate maintains that. Otherwise committed decrements could take a stock below zero.
//
// Invariant: the stored row does not change until the last member is resolved. Members are not
// resolved in the order of their commits, so a read could otherwise see a value that never existed.
type incrementBatch []batchMember

type batchMember struct {
	*protocol.PreparedWrite
	fragment *protocol.PreparedFragment
}

// findBatch returns the prepared increments of the row at key. It is valid until the next change of a fragment.
func (f *lockFilter) findBatch(key []byte) incrementBatch { return f.batches[string(key)] }

// countMember adds member to its batch, or removes it if delta is negative.
func (f *lockFilter) countMember(member batchMember, delta int) {
	batch := f.findBatch(member.Key)
	index, _ := slices.BinarySearchFunc(batch, member, func(left, right batchMember) int {
		return bytes.Compare(left.fragment.Transaction.Id, right.fragment.Transaction.Id)
	})
	switch {
	case f.batches == nil:
		f.batches = map[string]incrementBatch{string(member.Key): {member}}
	case delta > 0:
		f.batches[string(member.Key)] = slices.Insert(batch, index, member)
	case len(batch) > 1:
		f.batches[string(member.Key)] = slices.Delete(batch, index, index+1)
	default:
		delete(f.batches, string(member.Key))
	}
}

// findCarrier returns the member that has the committed row, or else the one that should get it.
// That is the last, because a router's transactions tend to end in the order of their ids.
func (b incrementBatch) findCarrier() batchMember {
	for _, member := range slices.Backward(b) {
		if len(member.Increment.CommittedRow) > 0 {
			return member
		}
	}
	return b[len(b)-1]
}

// getCommittedRow returns the row after the increments that have committed and left the batch.
func (b incrementBatch) getCommittedRow() []byte {
	if row := b.findCarrier().Increment.CommittedRow; len(row) > 0 {
		return row
	}
	return b[0].Value
}

// Limits on the versions that the end of a batch writes, beyond those of its prepared members.
const (
	maxBatchVersionCount = 1024
	maxBatchVersionBytes = 4 << 20
)

// isFull reports whether the batch must end before its row gets another increment.
func (b incrementBatch) isFull() bool {
	carrier := b.findCarrier().Increment
	return len(carrier.Commits) > maxBatchVersionCount || len(carrier.Commits)*len(carrier.CommittedRow) > maxBatchVersionBytes
}

func changesColumns(schema *rowcodec.Schema, update *protocol.Mutation, columns rowcodec.ColumnSet) bool {
	return columns != 0 && slices.ContainsFunc(update.Increments, func(increment *protocol.ColumnIncrement) bool {
		isChanged := func(column *rowcodec.Column) bool { return column.Definition.Id == increment.ColumnId }
		index := slices.IndexFunc(schema.Columns, isChanged)
		return index >= 0 && columns.With(index) == columns
	})
}

// admitsUpdate reports whether update and all members succeed in any order.
func (b incrementBatch) admitsUpdate(e *expression.Evaluator, schema *rowcodec.Schema, update *protocol.Mutation) bool {
	sums := protocol.AddIncrements(nil, update.Increments, 1)
	for _, member := range b {
		other := member.Increment.Update
		if other.TableVersion != update.TableVersion ||
			!protocol.HaveEqualConstants(other.Increments, update.Increments) ||
			changesColumns(schema, update, rowcodec.ColumnSet(other.ReadColumns)) {
			return false
		}
		sums = protocol.AddIncrements(sums, other.Increments, 1)
	}
	bounds := e.ComputeBounds(schema, b.getCommittedRow(), sums)
	return e.ChangesBothBounds(schema, update.Filter, update.Assignments, bounds) &&
		!slices.ContainsFunc(b, func(member batchMember) bool {
			// Bounds that are in range prove the assignments, so only another filter can fail.
			other := member.Increment.Update
			return !bytes.Equal(other.Filter, update.Filter) &&
				!e.ChangesBothBounds(schema, other.Filter, other.Assignments, bounds)
		})
}

// canApplyInPlace reports whether the resolution of update will succeed, and keep the row within the size
// limit together with any members. The bounds do not show the size: a subset of the members can make more
// values longer than all negative or all positive amounts do.
func (b incrementBatch) canApplyInPlace(schema *rowcodec.Schema, stored []byte, update *protocol.Mutation) bool {
	row := stored
	if len(b) > 0 {
		row = b.getCommittedRow()
	}
	if _, err := expression.ApplyIncrementsInPlace(schema, row, update.Increments); err != nil {
		return false
	}
	// All members set the constants of update, so any other column that changes gets a number.
	growth := len(schema.Columns) * rowcodec.MaxNumberBytes
	for _, increment := range update.Increments {
		growth += len(increment.Constant)
	}
	return len(row)+growth <= rowcodec.MaxRowBytes
}

// readCheckedRow returns the row of check. Prepared increments of other columns do not block it.
func (a *Applier) readCheckedRow(schema *rowcodec.Schema, check *protocol.RowCheck) ([]byte, error) {
	batch := a.current.state.locks.findBatch(check.Key)
	if len(batch) == 0 || slices.ContainsFunc(batch, func(member batchMember) bool {
		return changesColumns(schema, member.Increment.Update, ^rowcodec.ColumnSet(check.UnusedColumns))
	}) {
		return a.current.Get(nil, check.Key)
	}
	if a.current.isPreparing {
		a.current.readKeys = append(a.current.readKeys, check.Key)
	}
	row := batch.getCommittedRow()
	return row, a.current.chargeRead(len(row))
}

// evaluateIncrement adds update to a.current.increments, and changes neither the rows nor the State.
// It returns false if update is to be evaluated like any other.
func (a *Applier) evaluateIncrement(schema *rowcodec.Schema, update *protocol.Mutation) (isAdded bool, err error) {
	e, key, batch := &a.current, update.Key, a.current.state.locks.findBatch(update.Key)
	if len(batch) == 0 && !e.isPreparing {
		return false, nil
	}
	if e.state.locks.mayExceed(key, len(batch)) {
		if err := e.checkLocks(key, e.state.locks.excludesIncrement); err != nil {
			return false, err
		}
	}
	stored, startedAt, batchTimestamp := []byte(nil), e.timestamp, uint64(a.Timestamp)
	if len(batch) > 0 {
		update = a.expressions.AdvanceUpdateTimes(schema, update, batch[0].Value)
		if batch.isFull() || !batch.admitsUpdate(&a.expressions, schema, update) {
			return false, nil // The members' locks refuse it.
		}
		stored, startedAt, batchTimestamp = batch[0].Value, batch[0].Increment.BatchStartedAt, batch[0].Increment.BatchTimestamp
	} else if stored, err = a.writeSet.get(e.state, key); err != nil ||
		a.expressions.UpdateRow(schema, update.Filter, update.Assignments, stored) == nil {
		return false, err
	} else {
		update = a.expressions.AdvanceUpdateTimes(schema, update, stored)
	}
	// Only the constants of such an update change the row, and only once.
	if expression.HasNullOperand(schema, stored, update.Increments) {
		return false, nil
	}
	isAppliedInPlace := e.budget != nil
	if isAppliedInPlace && !batch.canApplyInPlace(schema, stored, update) {
		return false, nil
	}
	if err := cmp.Or(e.chargeRead(len(stored)), e.chargeWrite(schema, key, stored)); err != nil {
		return false, err
	}
	increment := &protocol.PreparedIncrement{
		Update: update.CloneVT(), BatchStartedAt: startedAt, BatchTimestamp: batchTimestamp, IsAppliedInPlace: isAppliedInPlace,
	}
	increment.Update.Key = nil
	e.increments = append(e.increments, &protocol.PreparedWrite{Key: key, Value: stored, Increment: increment})
	return true, nil
}

// finishIncrement commits or discards an increment that is not, or no longer, in its batch.
// The result goes to another member, or to the stored row if there is none.
func (a *Applier) finishIncrement(write *protocol.PreparedWrite, isCommitted bool) (err error) {
	row, commits := write.Increment.CommittedRow, write.Increment.Commits
	if len(row) == 0 && !isCommitted {
		return nil
	}
	state, batch := a.current.state, a.current.state.locks.findBatch(write.Key)
	if len(row) == 0 && len(batch) > 0 {
		carrier := batch.findCarrier().Increment
		row, commits = carrier.CommittedRow, carrier.Commits
	}
	if isCommitted {
		if commits = a.appendCommit(commits, write.Increment.Update, len(row) > 0); len(row) == 0 {
			row = write.Value
		}
		if row, err = applyIncrement(&a.expressions, state.tables, row, write, a.current.skipsNoIncrement); err != nil {
			return err
		}
	}
	if len(batch) == 0 {
		return a.writeBatchVersions(write, row, commits)
	}
	if err := a.makeExclusive(state, batch.findCarrier().fragment); err != nil {
		return err
	}
	if isCommitted { // The write of the stored row will name only the last member.
		a.logBatchedIncrement(write.Key)
	}
	carrier := state.locks.findBatch(write.Key).findCarrier().Increment
	carrier.CommittedRow, carrier.Commits = row, commits
	return nil
}

// applyIncrement returns row after the committed increment of write. The row of a dropped table stays as it is.
//
// Invariant: it does not fail, because schema changes only widen a column that has values, so the result is
// in the range that the prepare has checked. An error is therefore no refusal: it stops the replica, which
// would otherwise lose an acknowledged write.
func applyIncrement(
	e *expression.Evaluator, tables map[uint32]table, row []byte, write *protocol.PreparedWrite, skipsNoIncrement bool,
) ([]byte, error) {
	update := write.Increment.Update
	schema := tables[update.TableId].schema
	if schema == nil {
		return row, nil
	}
	if !write.Increment.IsAppliedInPlace {
		if updated := e.ApplyIncrements(schema, row, update.Increments); updated != nil {
			return updated, nil
		} else if !skipsNoIncrement {
			return row, nil // Earlier releases may have applied this entry so, and all replicas must agree.
		}
	}
	updated, err := expression.ApplyIncrementsInPlace(schema, row, update.Increments)
	if err != nil {
		return nil, fmt.Errorf("apply the committed increment of row %x: %s", write.Key, err.Error())
	}
	return updated, nil
}
