package expression

import (
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

const microsecondScale = 6

// advanceUpdateTime returns the ON UPDATE value of a column that has the value stored.
//
// A stored time after statementTime and before UpdateTimeLimit is from an update that has overtaken this one, which
// then counts as executed just after it. A later one was assigned explicitly, and is replaced as in MySQL.
func (e *Evaluator) advanceUpdateTime(statementTime, stored rowcodec.Value) rowcodec.Value {
	if e.UpdateTimeLimit.IsZero() || stored.Kind() != rowcodec.KindDateTime || statementTime.Kind() != rowcodec.KindDateTime ||
		!stored.Time().After(statementTime.Time()) || stored.Time().After(e.UpdateTimeLimit) {
		return statementTime
	}
	if statementTime.Scale() < microsecondScale {
		return stored
	}
	return rowcodec.NewDateTime(stored.Time().Add(time.Microsecond), microsecondScale)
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
		advanced := e.advanceUpdateTime(statementTime, e.keepError(schema.DecodeColumn(row, int(columnIndex))))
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
