package txn

import (
	"bytes"
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/mutation"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/rowlock"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// replay is an update of a row of which the client has learned only that it
// changed. The commit evaluates the update again and checks just that, so
// transactions that decrement one stock count need no exclusive lock.
type replay struct {
	filter, assignments []byte
	assigned            rowcodec.ColumnSet
	check               *protocol.RowCheck // Needed once the transaction learns more about the row.
	// increments is nil unless the update commutes; see protocol.Mutation.
	increments  []*protocol.ColumnIncrement
	readColumns rowcodec.ColumnSet // Those that the transaction has read, none of them assigned.
}

// changesIndexEntries reports whether later statements, a foreign key or a global index could depend on the values of assigned.
func changesIndexEntries(schema *rowcodec.Schema, assigned rowcodec.ColumnSet) bool {
	return schema.ForeignKeyColumns&assigned != 0 || changesGlobalIndex(schema, assigned) || slices.ContainsFunc(schema.Indexes, func(index *rowcodec.Index) bool {
		return index.Unique && hasAnyColumn(index, assigned)
	})
}

func hasAnyColumn(index *rowcodec.Index, columns rowcodec.ColumnSet) bool {
	return slices.ContainsFunc(index.Columns, func(column int) bool { return columns.With(column) == columns })
}

// markForReplay applies to a mutation that has made the last write and the last read.
// sharedAssignments, if not nil, are those from lockIncrement.
func (t *Transaction) markForReplay(m *kvclient.Mutation, sharedAssignments []byte, readColumns rowcodec.ColumnSet) {
	if m.Kind != kvclient.Update {
		return
	}
	assignments := m.Assignments
	if sharedAssignments != nil {
		assignments = sharedAssignments
	}
	analysis := t.expressions.AnalyzeAssignments(m.Schema, assignments)
	if changesIndexEntries(m.Schema, analysis.Assigned) {
		return
	}
	last := len(t.rowChecks) - 1
	t.size.byteCount += len(m.Filter) + len(assignments)
	replayed := &replay{
		filter: bytes.Clone(m.Filter), assignments: bytes.Clone(assignments),
		assigned: analysis.Assigned, check: t.rowChecks[last], readColumns: readColumns,
	}
	isChanged := func(index *rowcodec.Index) bool { return hasAnyColumn(index, analysis.Assigned) }
	if analysis.IsExact && t.locks.findLock(m.Key).mode == rowlock.Increment &&
		!slices.ContainsFunc(m.Schema.Indexes, isChanged) &&
		t.expressions.IsConvexFilter(m.Schema, m.Filter, analysis.Overwritten) {
		replayed.increments = analysis.Increments
	}
	t.writes.Writes[len(t.writes.Writes)-1].Annotation.replay, t.rowChecks = replayed, t.rowChecks[:last]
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
		t.client.setCheckedColumns(check, write.Annotation.schema, write.Value, columns)
		t.size.addKey(len(write.Key))
		t.rowChecks, replayed.readColumns = append(t.rowChecks, check), replayed.readColumns|columns
		return write.Value
	}
	return t.observeWrite(write)
}

// getReadColumns returns the columns of the row at key that the commit will check.
func (t *Transaction) getReadColumns(key []byte) rowcodec.ColumnSet {
	if earlier, wasRead := t.reads[string(key)]; wasRead {
		return scan.GetCheckedColumns(earlier.check)
	}
	return 0
}

// lockIncrement takes a lock that other increments share, if m increments columns that the
// transaction has not touched, and changes the row whichever of the others commit.
// It returns the assignments that the commit is to evaluate, or nil if m needs an exclusive lock.
func (t *Transaction) lockIncrement(ctx context.Context, m *kvclient.Mutation) (assignments []byte, err error) {
	if m.Kind != kvclient.Update || t.writes.Find(m.Key) >= 0 || t.locks.findLock(m.Key).isHeld {
		return nil, nil
	}
	analysis, readColumns := t.expressions.AnalyzeAssignments(m.Schema, m.Assignments), t.getReadColumns(m.Key)
	if analysis.Increments == nil || readColumns&analysis.Assigned != 0 || changesIndexEntries(m.Schema, analysis.Assigned) {
		return nil, nil
	}
	request := newLockRequest(m.Schema, rowlock.Increment, forRead)
	request.Increments, request.ConfirmsLeadership = describeIncrements(m, analysis.Increments), false // The client does not see the row.
	rows, err := t.acquireRows(ctx, m.Schema, request, Wait, m.Key)
	if err != nil || len(rows) == 0 {
		return nil, err
	}
	lock := t.locks.findLock(m.Key)
	if assignments = m.Assignments; m.ClockColumns != 0 {
		// The commit stores NOW() only if another column changes, which an increment of NULL does not.
		assignments, err = t.expressions.ShareClockColumns(m.Schema, assignments, m.ClockColumns, rows[0].Value)
		if err != nil || expression.HasNullOperand(m.Schema, rows[0].Value, analysis.Increments) {
			return nil, nil //nolint:nilerr // An exclusive lock needs no other assignments.
		}
	}
	bounds := t.expressions.ComputeBounds(m.Schema, rows[0].Value, lock.otherIncrements)
	if !t.expressions.ChangesBothBounds(m.Schema, m.Filter, assignments, bounds) {
		return nil, nil
	}
	if lock.contention > 0 {
		lock.prepareKey = replaceIndexID(m.Schema.Table, m.Key, ^m.Schema.Table.Id)
		t.locks.setLock(m.Key, lock)
	}
	if _, wasRead := t.reads[string(m.Key)]; wasRead {
		if t.recordRead(m.Schema, rows[0], readColumns, false) != nil {
			return nil, nil //nolint:nilerr // The isolation level decides under the exclusive lock.
		}
		delete(t.reads, string(m.Key)) // Its check stays, and must not be widened.
	}
	return assignments, t.recordRead(m.Schema, rows[0], rowcodec.AllColumns, true)
}

// clockConstant stands for any NOW() in a lock request. It equals no other constant of a DATETIME or TIMESTAMP column.
var clockConstant = rowcodec.AppendValue(nil, rowcodec.NewInt(0))

// describeIncrements returns increments for a lock request. It leaves out the constants of ON UPDATE columns, and gives
// m.ClockColumns one constant. Neither kind goes back, so different times may share a lock.
func describeIncrements(m *kvclient.Mutation, increments []*protocol.ColumnIncrement) []*protocol.ColumnIncrement {
	for index, column := range m.Schema.Columns {
		isClock := m.ClockColumns.Contains(index)
		if !isClock && column.Definition.OnUpdateSql == "" {
			continue
		}
		increments = slices.DeleteFunc(slices.Clone(increments), func(increment *protocol.ColumnIncrement) bool {
			return increment.ColumnId == column.Definition.Id && len(increment.Constant) > 0
		})
		if isClock {
			increments = append(increments, &protocol.ColumnIncrement{ColumnId: column.Definition.Id, Constant: clockConstant})
		}
	}
	return increments
}

// upgradeIncrement precedes a read of columns at key. If the transaction has incremented one of
// them under a shared lock, it takes an exclusive one and repeats the increment on the current row.
// mayRead is false after an error, or if policy skips the row.
func (t *Transaction) upgradeIncrement(
	ctx context.Context, key []byte, columns rowcodec.ColumnSet, policy WaitPolicy,
) (mayRead bool, err error) {
	if t.locks.findLock(key).mode != rowlock.Increment {
		return true, nil
	}
	increment, isUndone := t.undoneIncrements[string(key)]
	index := t.writes.Find(key)
	if index >= 0 {
		increment = t.writes.Writes[index].Annotation
	}
	schema, replayed := increment.schema, increment.replay
	if replayed == nil || !isUndone && replayed.assigned&columns == 0 {
		return true, nil
	}
	request := newLockRequest(schema, rowlock.Exclusive, forRead)
	request.PreemptsIncrements = true
	rows, err := t.acquireRows(ctx, schema, request, policy, key)
	if err != nil || len(rows) == 0 {
		return false, err
	}
	current := rows[0].Value
	updated := t.expressions.UpdateRow(schema, replayed.filter, replayed.assignments, current)
	if updated == nil {
		return false, kvclient.ErrConflict
	}
	if delete(t.undoneIncrements, string(key)); index >= 0 {
		t.writes.Writes[index].Value = updated
	}
	t.client.setCheckedColumns(replayed.check, schema, current, rowcodec.AllColumns)
	t.reads[string(key)] = rowRead{check: replayed.check, value: current, isCached: true, isLocked: true}
	if reads, ok := ctx.Value(scan.ReadSetKey{}).(*scan.ReadSet); ok {
		reads.HasUpgradedLock = true
	}
	return true, nil
}

// recordUndoneIncrement precedes the rollback of write. The client has learned that it changed the row,
// which the commit can check only on a row that no other increment changes meanwhile.
func (t *Transaction) recordUndoneIncrement(write *mutation.Write[writeAnnotation]) {
	if write.Annotation.replay == nil || t.locks.findLock(write.Key).mode != rowlock.Increment {
		return
	}
	if t.undoneIncrements == nil {
		t.undoneIncrements = map[string]writeAnnotation{}
	}
	t.undoneIncrements[string(write.Key)] = write.Annotation
}

// upgradeUndoneIncrements precedes the commit, so that the exclusive locks are brief.
func (t *Transaction) upgradeUndoneIncrements(ctx context.Context) error {
	if len(t.undoneIncrements) == 0 {
		return nil
	}
	for _, key := range slices.Sorted(maps.Keys(t.undoneIncrements)) {
		if _, err := t.upgradeIncrement(ctx, []byte(key), rowcodec.AllColumns, Wait); err != nil {
			return err
		}
	}
	return nil
}

// excludeIncrement reports whether the row at key is outside scan whatever is added to it. The
// commit then checks the columns that decide so, and the lock can stay shared. An unvalidated
// scan must be right without that check.
func (t *Transaction) excludeIncrement(key []byte, tableScan scan.Scan) bool {
	position := t.writes.Find(key)
	if position < 0 || t.writes.Writes[position].Annotation.replay == nil {
		return false
	}
	write, schema := &t.writes.Writes[position], tableScan.Schema
	selection, assigned := scan.NewSelection(tableScan), write.Annotation.replay.assigned
	var columns rowcodec.ColumnSet
	if index := schema.FindIndex(binary.BigEndian.Uint32(tableScan.Range.Lower)); index != schema.Primary {
		for _, column := range index.Columns {
			columns = columns.With(column)
		}
	}
	scannedKey, err := scan.GetScannedKey(schema, selection, scan.Row{Key: key, Value: write.Value})
	if err != nil {
		return false
	}
	if columns&assigned != 0 || selection.ContainsKey(scannedKey) {
		columns = t.expressions.ListReadColumns(tableScan.Filter)
		if isMatch, err := t.expressions.Match(schema, tableScan.Filter, write.Value); isMatch || err != nil || columns&assigned != 0 {
			return false
		}
	}
	if tableScan.IsUnvalidated && mayChangeUnderIncrementLock(schema, columns) {
		return false
	}
	if columns != 0 {
		t.observeColumns(write, columns)
	}
	return true
}

// mayChangeUnderIncrementLock reports whether an update that shares a row's lock can assign one of columns.
func mayChangeUnderIncrementLock(schema *rowcodec.Schema, columns rowcodec.ColumnSet) bool {
	for index := range schema.Columns {
		column := rowcodec.ColumnSet(0).With(index)
		if columns&column != 0 && !slices.Contains(schema.Primary.Columns, index) && !changesIndexEntries(schema, column) {
			return true
		}
	}
	return false
}

// findBlockedIncrement returns the only mutation of an autocommit write, if that could share the lock of other increments.
func (b *commitBuffers) findBlockedIncrement() (m kvclient.Mutation, isFound bool) {
	if len(b.writes.Writes) > 0 || len(b.work.mutations) != 1 || b.locks != nil {
		return m, false
	}
	only := b.work.mutations[0]
	m = kvclient.Mutation{Kind: only.Kind, Schema: b.schemas[0], Key: only.Key, Filter: only.Filter, Assignments: only.Assignments}
	m.ClockColumns = b.work.clockColumns
	if m.Kind != kvclient.Update {
		return m, false
	}
	analysis := b.expressions.AnalyzeAssignments(m.Schema, m.Assignments)
	return m, analysis.Increments != nil && !changesIndexEntries(m.Schema, analysis.Assigned)
}

// planReplays sends the result of an update under a contended exclusive lock instead of the
// update, so that the leader can pass the row to the next holder before it is applied.
func (t *Transaction) planReplays() {
	for index := range t.writes.Writes {
		if write := &t.writes.Writes[index]; write.Annotation.replay != nil {
			lock := t.locks.findLock(write.Key)
			if (t.options.PipelinesLocks && lock.contention > 0 || lock.isProposed) && lock.mode == rowlock.Exclusive {
				t.observeWrite(write)
			}
		}
	}
}
