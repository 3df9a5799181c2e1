package expression

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

const microsecondScale = 6

// UpdateTimeLimits keep an ON UPDATE value from going backwards.
//
// Invariant: a time that a row has from any router's clock is at most the IssuedAt of a request that its
// partition has applied. Kept covers all of those, and Advanced does not exceed the next one.
type UpdateTimeLimits struct {
	// Kept is the latest stored time that can be from a clock. A later one was assigned explicitly, and is replaced as in MySQL.
	Kept time.Time
	// Advanced is the latest time to which a stored time is raised.
	Advanced time.Time
}

// UpdateTimeLimiter is called after a row has been read, and only if its stored time is after the statement's.
type UpdateTimeLimiter interface {
	GetUpdateTimeLimits() UpdateTimeLimits
}

// ChooseUpdateTime returns the ON UPDATE value of a column that has the value stored. A stored time after statementTime
// is from an update that has overtaken this one, or from a router whose clock is ahead. This one then follows it.
// With a nil limiter it returns statementTime.
func ChooseUpdateTime(limiter UpdateTimeLimiter, statementTime, stored rowcodec.Value) rowcodec.Value {
	if limiter == nil || stored.Kind() != rowcodec.KindDateTime || statementTime.Kind() != rowcodec.KindDateTime ||
		!stored.Time().After(statementTime.Time()) {
		return statementTime
	}
	limits := limiter.GetUpdateTimeLimits()
	if stored.Time().After(limits.Kept) {
		return statementTime
	}
	if next := stored.Time().Add(time.Microsecond); statementTime.Scale() == microsecondScale && !next.After(limits.Advanced) {
		return rowcodec.NewDateTime(next, microsecondScale)
	}
	return stored
}

// mayReorderTimes reports whether an explicit assignment to column must not commit after a later update of its row.
// The user's time is stored as it is, so it could move ON UPDATE backwards, or differ from the NOW() that ON UPDATE took.
func mayReorderTimes(schema *rowcodec.Schema, column *rowcodec.Column) bool {
	return column.ValueKind == rowcodec.KindDateTime &&
		slices.ContainsFunc(schema.Columns, func(other *rowcodec.Column) bool { return other.Definition.OnUpdateSql != "" })
}

// ShareClockColumns returns the assignments of an increment that has read lockedRow under a shared lock. Their constants for
// clockColumns become ON UPDATE values, so they do not replace the NOW() of an increment that starts later and commits earlier.
// A time that lockedRow already has is still replaced. AnalyzeAssignments must have found Increments, so their order is irrelevant.
func (e *Evaluator) ShareClockColumns(
	schema *rowcodec.Schema, assignments []byte, clockColumns rowcodec.ColumnSet, lockedRow []byte,
) ([]byte, error) {
	e.schema, e.err = schema, nil
	c := compiler{schema: schema}
	var updateTimes []byte
	for code := assignments; len(code) > 0 && e.err == nil; {
		start := code
		columnIndex := int(e.readUvarint(&code) >> 1)
		if !clockColumns.Contains(columnIndex) {
			if Operator(code[0]) == opConstant {
				e.evaluateUnmetered(&code, 0)
			} else {
				e.readCall(&code)
			}
			c.code = append(c.code, start[:len(start)-len(code)]...)
			continue
		}
		column, now := schema.Columns[columnIndex], e.evaluateUnmetered(&code, 0)
		updateTimes = rowcodec.AppendValue(append(binary.AppendUvarint(updateTimes, uint64(columnIndex)<<1|1), byte(opConstant)), now)
		if locked := e.keepError(schema.DecodeColumn(lockedRow, columnIndex)); !locked.IsNull() && locked.Time().After(now.Time()) {
			stored := NewColumn(columnIndex)
			c.compileTarget(columnIndex, 0)
			c.compileAssignedValue(column, NewCall(If, NewCall(Equal, stored, NewConstant(locked)), NewConstant(now), stored))
		}
	}
	if e.err != nil {
		return nil, e.err
	}
	c.code = append(c.code, updateTimes...)
	return c.finish()
}

// AdvanceUpdateTimes returns update, or a copy, whose increments have the ON UPDATE values that its assignments give on row.
func (e *Evaluator) AdvanceUpdateTimes(schema *rowcodec.Schema, update *protocol.Mutation, row []byte) *protocol.Mutation {
	e.schema, e.encodedRow, e.encodedInsertedRow, e.row, e.err = schema, row, nil, e.row[:0], nil
	for code := update.Assignments; len(code) > 0 && e.err == nil; {
		target := e.readUvarint(&code)
		if e.hasOperand(code) && Operator(code[0]) != opConstant {
			e.readCall(&code)
			continue
		}
		statementTime, columnIndex := e.evaluateUnmetered(&code, 0), target>>1
		if target&1 == 0 || columnIndex >= uint64(len(schema.Columns)) {
			continue
		}
		advanced := ChooseUpdateTime(e.UpdateTimeLimiter, statementTime, e.keepError(schema.DecodeColumn(row, int(columnIndex))))
		if advanced == statementTime {
			continue
		}
		update = update.CloneVT()
		for _, increment := range update.Increments {
			if increment.ColumnId == schema.Columns[columnIndex].Definition.Id {
				increment.Constant = rowcodec.AppendValue(nil, advanced)
			}
		}
	}
	return update
}
