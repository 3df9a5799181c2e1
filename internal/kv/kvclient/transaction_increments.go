package kvclient

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/mutation"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/rowlock"
)

// replay is an update of a row of which the client has learned only that it
// changed. The commit evaluates the update again and checks just that, so
// transactions that decrement one stock count need no exclusive lock.
type replay struct {
	filter, assignments []byte
	assigned            rowcodec.ColumnSet
	check               *protocol.RowCheck // Needed once the transaction learns more about the row.
}

// readBackHints predicts, by a hash of the table and the assigned columns, whether a transaction
// will read the result of its increment, as the last such one did. It then takes an exclusive
// lock at once, and keeps the lock order that the application has chosen.
type readBackHints [1024]atomic.Bool

func (h *readBackHints) findHint(schema *rowcodec.Schema, assigned rowcodec.ColumnSet) *atomic.Bool {
	const goldenRatio = 0x9e3779b97f4a7c15
	return &h[(uint64(assigned)*goldenRatio+uint64(schema.Table.Id))*goldenRatio>>54]
}

func (h *readBackHints) recordOutcome(write *mutation.Write[writeAnnotation], isRead bool) {
	if hint := h.findHint(write.Annotation.schema, write.Annotation.replay.assigned); hint.Load() != isRead {
		hint.Store(isRead)
	}
}

// changesIndexEntries reports whether later statements or a global index could depend on the values of assigned.
func changesIndexEntries(schema *rowcodec.Schema, assigned rowcodec.ColumnSet) bool {
	return changesGlobalIndex(schema, assigned) || slices.ContainsFunc(schema.Indexes, func(index *rowcodec.Index) bool {
		return index.Unique &&
			slices.ContainsFunc(index.Columns, func(column int) bool { return assigned.With(column) == assigned })
	})
}

// markForReplay applies to a mutation that has made the last write and the last read.
func (t *Transaction) markForReplay(m *Mutation) {
	if m.Kind != Update {
		return
	}
	assigned, _ := t.expressions.AnalyzeAssignments(m.Schema, m.Assignments)
	if changesIndexEntries(m.Schema, assigned) {
		return
	}
	last := len(t.rowChecks) - 1
	t.size.byteCount += len(m.Filter) + len(m.Assignments)
	t.writes.Writes[len(t.writes.Writes)-1].Annotation.replay = &replay{
		filter: bytes.Clone(m.Filter), assignments: bytes.Clone(m.Assignments),
		assigned: assigned, check: t.rowChecks[last],
	}
	t.rowChecks = t.rowChecks[:last]
}

// observeWrite returns the written value.
//
// Invariant: whatever reads or undoes a write calls this first, or observeColumns, which makes
// the commit validate the row that the write was computed from. Otherwise the
// transaction could commit after it has seen a value that never existed.
func (t *Transaction) observeWrite(write *mutation.Write[writeAnnotation]) []byte {
	if replayed := write.Annotation.replay; replayed != nil {
		t.rowChecks, write.Annotation.replay = append(t.rowChecks, replayed.check), nil
	}
	return write.Value
}

// observeColumns is observeWrite for a caller that uses only columns of the result.
func (t *Transaction) observeColumns(write *mutation.Write[writeAnnotation], columns rowcodec.ColumnSet) []byte {
	if replayed := write.Annotation.replay; replayed != nil && replayed.assigned&columns == 0 {
		check := newRowCheck(write.Annotation.schema, write.Key)
		setCheckedColumns(check, write.Annotation.schema, write.Value, columns)
		t.size.addKey(len(write.Key))
		t.rowChecks = append(t.rowChecks, check)
		return write.Value
	} else if replayed != nil {
		t.client.readBackHints.recordOutcome(write, true)
	}
	return t.observeWrite(write)
}

// lockIncrement takes a lock that other increments share, if m is an increment of a row that the
// transaction has not touched, and changes that row whichever of the others commit.
func (t *Transaction) lockIncrement(ctx context.Context, m *Mutation) (isLocked bool, err error) {
	if _, wasRead := t.reads[string(m.Key)]; wasRead || t.writes.Find(m.Key) >= 0 || t.locks.findLock(m.Key).isHeld {
		return false, nil
	}
	assigned, increments := t.expressions.AnalyzeAssignments(m.Schema, m.Assignments)
	if increments == nil || changesIndexEntries(m.Schema, assigned) ||
		t.client.readBackHints.findHint(m.Schema, assigned).Load() {
		return false, nil
	}
	request := newLockRequest(m.Schema, rowlock.Increment, forRead)
	request.ConfirmsLeadership = false // The client does not see the row.
	for _, increment := range increments {
		request.Increments = append(request.Increments, &protocol.ColumnIncrement{
			ColumnId:    m.Schema.Columns[increment.ColumnIndex].Definition.Id,
			NegativeSum: min(increment.Amount, 0), PositiveSum: max(increment.Amount, 0),
		})
	}
	rows, err := t.acquireRows(ctx, m.Schema, request, Wait, m.Key)
	if err != nil || len(rows) == 0 ||
		!t.changesRowInAnyOrder(m, rows[0].Value, t.locks.findLock(m.Key).otherIncrements) {
		return false, err
	}
	if lock := t.locks.findLock(m.Key); lock.contention > 0 {
		lock.prepareKey = replaceIndexID(m.Schema.Table, m.Key, ^m.Schema.Table.Id)
		t.locks.setLock(m.Key, lock)
	}
	return true, t.recordRead(m.Schema, rows[0], rowcodec.AllColumns, true)
}

// changesRowInAnyOrder evaluates m on row after all negative, and after all positive, increments
// of others. Each order of commits lies between these two.
func (t *Transaction) changesRowInAnyOrder(m *Mutation, row []byte, others []*protocol.ColumnIncrement) bool {
	if row == nil || len(others) == 0 {
		return t.evaluateUpdate(m.Schema, m.Filter, m.Assignments, row) != nil
	}
	for _, getSum := range []func(*protocol.ColumnIncrement) int64{
		(*protocol.ColumnIncrement).GetNegativeSum, (*protocol.ColumnIncrement).GetPositiveSum,
	} {
		extreme, err := addSums(m.Schema, row, others, getSum)
		if err != nil || t.evaluateUpdate(m.Schema, m.Filter, m.Assignments, extreme) == nil {
			return false
		}
	}
	return true
}

func addSums(
	schema *rowcodec.Schema, row []byte, sums []*protocol.ColumnIncrement, getSum func(*protocol.ColumnIncrement) int64,
) ([]byte, error) {
	values, err := schema.DecodeRow(nil, row)
	for index, column := range schema.Columns {
		for _, sum := range sums {
			if err != nil || sum.ColumnId != column.Definition.Id || getSum(sum) == 0 {
				continue
			}
			if values[index], err = rowcodec.Add(values[index], rowcodec.NewDecimal(getSum(sum), column.Scale)); err == nil {
				values[index], err = column.Convert(values[index], 1)
			}
		}
	}
	if err != nil {
		return nil, err
	}
	return schema.AppendRow(nil, values)
}

// evaluateUpdate returns the updated row, or nil if the update fails or changes nothing.
func (t *Transaction) evaluateUpdate(schema *rowcodec.Schema, filter, assignments, row []byte) []byte {
	if row == nil {
		return nil
	}
	if matches, err := t.expressions.Match(schema, filter, row); err != nil || !matches {
		return nil
	}
	if updated, isChanged, err := t.expressions.Assign(nil, schema, assignments, row, nil); err == nil && isChanged {
		return updated
	}
	return nil
}

// upgradeIncrement precedes a read of columns at key. If the transaction has incremented one of
// them under a shared lock, it takes an exclusive one and repeats the increment on the current row.
func (t *Transaction) upgradeIncrement(ctx context.Context, key []byte, columns rowcodec.ColumnSet) error {
	if t.locks.findLock(key).mode != rowlock.Increment {
		return nil
	}
	index := t.writes.Find(key)
	if index < 0 {
		return nil
	}
	write := &t.writes.Writes[index]
	schema, replayed := write.Annotation.schema, write.Annotation.replay
	if replayed == nil || replayed.assigned&columns == 0 {
		return nil
	}
	request := newLockRequest(schema, rowlock.Exclusive, forRead)
	request.PreemptsIncrements = true
	rows, err := t.acquireRows(ctx, schema, request, Wait, key)
	if err != nil {
		return err
	}
	current := rows[0].Value
	updated := t.evaluateUpdate(schema, replayed.filter, replayed.assignments, current)
	if updated == nil {
		return errConflict
	}
	write.Value = updated
	setCheckedColumns(replayed.check, schema, current, rowcodec.AllColumns)
	t.reads[string(key)] = rowRead{check: replayed.check, value: current, isCached: true, isLocked: true}
	return nil
}

// planReplays sends the result of an update under a contended exclusive lock instead of the
// update, so that the leader can pass the row to the next holder before it is applied.
func (t *Transaction) planReplays() {
	for index := range t.writes.Writes {
		if write := &t.writes.Writes[index]; write.Annotation.replay != nil {
			t.client.readBackHints.recordOutcome(write, false)
			lock := t.locks.findLock(write.Key)
			if (t.options.PipelinesLocks && lock.contention > 0 || lock.isProposed) && lock.mode == rowlock.Exclusive {
				t.observeWrite(write)
			}
		}
	}
}
