package expression

import (
	"math"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// maxIncrement keeps the sum of the increments of millions of transactions within 64 bits.
const maxIncrement = 1 << 40

// Increment is an assignment "column = column ± constant".
type Increment struct {
	ColumnIndex int
	// Amount is in units of the column's last digit, rounded away from zero.
	Amount int64
}

// AnalyzeAssignments returns the columns that assignments set. It returns their increments
// if every other assignment sets a constant, and no column is set twice.
func (e *Evaluator) AnalyzeAssignments(
	schema *rowcodec.Schema, assignments []byte,
) (assigned rowcodec.ColumnSet, increments []Increment) {
	e.schema, e.err = schema, nil
	hasOtherForm := false
	for len(assignments) > 0 {
		columnIndex := e.readUvarint(&assignments) >> 1
		if !e.requireWellFormed(columnIndex < uint64(len(schema.Columns)) && len(assignments) > 0) {
			return rowcodec.AllColumns, nil
		}
		hasOtherForm = hasOtherForm || assigned.With(int(columnIndex)) == assigned
		assigned = assigned.With(int(columnIndex))
		switch operator := Operator(assignments[0]); operator {
		case opConstant:
			e.evaluate(&assignments, 0)
		case opColumn, opInserted:
			assignments, hasOtherForm = assignments[1:], true
			e.readUvarint(&assignments)
		default:
			_, operands := e.readCall(&assignments)
			amount, isIncrement := e.parseIncrement(operator, operands, columnIndex)
			increments, hasOtherForm = append(
				increments,
				Increment{int(columnIndex), amount},
			), hasOtherForm ||
				!isIncrement
		}
	}
	if hasOtherForm {
		return assigned, nil
	}
	return assigned, increments
}

func (e *Evaluator) parseIncrement(operator Operator, operands []byte, columnIndex uint64) (amount int64, ok bool) {
	if operator != Add && operator != Subtract || !e.hasOperand(operands) || Operator(operands[0]) != opColumn {
		return 0, false
	}
	operands = operands[1:]
	if e.readUvarint(&operands) != columnIndex || !e.hasOperand(operands) || Operator(operands[0]) != opConstant {
		return 0, false
	}
	scale := math.Pow10(e.schema.Columns[columnIndex].Scale)
	if operator == Subtract {
		scale = -scale
	}
	scaled, err := rowcodec.Multiply(rowcodec.NewDouble(scale), e.evaluate(&operands, 0))
	magnitude := math.Ceil(math.Abs(scaled.Float()))
	return int64(math.Copysign(magnitude, scaled.Float())), err == nil && magnitude > 0 && magnitude < maxIncrement
}
