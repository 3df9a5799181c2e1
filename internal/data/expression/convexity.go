package expression

import "github.com/hotsplit/hotsplit/internal/data/rowcodec"

// dependence is how the value of an expression depends on the columns that increments can change.
type dependence uint8

const (
	independent dependence = iota
	monotonic              // In one column.
	convex                 // True on an interval of each column.
	arbitrary
)

// IsConvexFilter reports whether filter, if it matches two rows that differ only in exact numbers,
// matches every row whose values lie between theirs. "quantity > 0" does; "quantity <> 5" does not.
// It must not depend on the overwritten columns at all.
func (e *Evaluator) IsConvexFilter(schema *rowcodec.Schema, filter []byte, overwritten rowcodec.ColumnSet) bool {
	if len(filter) == 0 {
		return true
	}
	e.schema, e.err = schema, nil
	result := e.classifyExpression(&filter, 0, overwritten)
	return e.err == nil && (result == independent || result == convex)
}

// classifyExpression consumes one expression of code.
func (e *Evaluator) classifyExpression(code *[]byte, depth int, overwritten rowcodec.ColumnSet) dependence {
	if !e.requireWellFormed(len(*code) > 0 && depth <= MaxDepth) {
		return arbitrary
	}
	switch operator := Operator((*code)[0]); operator {
	case opConstant:
		e.evaluate(code, depth)
		return independent
	case opColumn, opInserted:
		*code = (*code)[1:]
		index := e.readUvarint(code)
		if index >= uint64(len(e.schema.Columns)) || overwritten.With(int(index)) == overwritten {
			return arbitrary
		} else if !e.schema.Columns[index].ValueKind.IsExact() {
			return independent
		}
		return monotonic
	default:
		_, operands := e.readCall(code)
		return e.classifyCall(operator, operands, depth+1, overwritten)
	}
}

func (e *Evaluator) classifyCall(
	operator Operator, operands []byte, depth int, overwritten rowcodec.ColumnSet,
) dependence {
	var counts [arbitrary + 1]int
	for e.hasOperand(operands) {
		counts[e.classifyExpression(&operands, depth, overwritten)]++
	}
	switch dependentCount := counts[monotonic] + counts[convex] + counts[arbitrary]; {
	case dependentCount == 0:
		return independent
	case operator == And && dependentCount == counts[convex]:
		return convex
	case dependentCount > 1 || counts[monotonic] == 0:
		return arbitrary
	}
	switch operator {
	case Add, Subtract:
		return monotonic
	case Equal, Less, LessOrEqual, Greater, GreaterOrEqual, Between, IsNull:
		return convex
	default:
		return arbitrary
	}
}
