package expression

import (
	"math"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// ListReadColumns returns the columns that filter reads, or all if it is malformed.
func (e *Evaluator) ListReadColumns(filter []byte) rowcodec.ColumnSet {
	e.err = nil
	if columns := e.collectColumns(filter, 0); e.err == nil {
		return columns
	}
	return rowcodec.AllColumns
}

// collectColumns returns the columns of a sequence of expressions.
func (e *Evaluator) collectColumns(code []byte, depth int) (columns rowcodec.ColumnSet) {
	for e.hasOperand(code) && e.requireWellFormed(depth <= MaxDepth) {
		switch Operator(code[0]) {
		case opConstant:
			e.evaluate(&code, depth)
		case opColumn, opInserted:
			code = code[1:]
			columns = columns.With(int(min(e.readUvarint(&code), math.MaxInt32)))
		default:
			_, operands := e.readCall(&code)
			columns |= e.collectColumns(operands, depth+1)
		}
	}
	return columns
}
