package scalar

import (
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// maxSummedDigits keeps every sum from overflowing, so that the order of additions does not matter.
const maxSummedDigits = 45

// ToStoreAggregate returns the part of a that stores can compute on the rows of source, with the
// current values of everything else, or nil. A sum of floating-point numbers has none, because it
// depends on their order.
func (a *Aggregate) ToStoreAggregate(row StoredRow) *protocol.Aggregate {
	if a.CountsRows {
		return &protocol.Aggregate{} // AddGroup uses the group's row count instead.
	}
	function, isFound := storeAggregateFunctions[a.name]
	if !isFound || a.isDistinct {
		return nil
	}
	operand := a.operands[0]
	if columnIndex := row.FindColumn(operand); columnIndex >= 0 {
		isSummable := operand.Kind.IsExact() && operand.getColumn().Length <= maxSummedDigits
		isOrdered := operand.Kind.IsExact() || operand.isTemporal()
		if a.name == "count" || isSummable || a.ExtremeOperand != nil && isOrdered {
			return &protocol.Aggregate{Function: function, Column: uint32(columnIndex)}
		}
		return nil
	}
	// Stores pad the branches of IF with zeros, which beyond this scale would extend the quotient.
	// With the scale of a bound string, they would reach a text column.
	if a.name == "avg" && operand.Scale+rowcodec.DivisionScaleIncrement > digitGroupLength ||
		a.hasExtraDigits && operand.Scale == rowcodec.MaxDecimalScale {
		return nil
	}
	// An error in a constant is left to the router, which reports it only if there is a row.
	node, err := row.Translate(operand)
	if node == nil || err != nil {
		return nil
	}
	code, err := expression.CompileExactNumber(nil, row.Schema, node, maxSummedDigits)
	if err != nil {
		return nil
	}
	return &protocol.Aggregate{Function: function, Operand: code}
}

var storeAggregateFunctions = map[string]protocol.AggregateFunction{
	"count": protocol.AggregateFunction_AGGREGATE_COUNT,
	"sum":   protocol.AggregateFunction_AGGREGATE_SUM, "avg": protocol.AggregateFunction_AGGREGATE_SUM,
	"min": protocol.AggregateFunction_AGGREGATE_MIN, "max": protocol.AggregateFunction_AGGREGATE_MAX,
}

func (s *accumulator) AddGroup(rowCount uint64, partial *protocol.PartialAggregate) error {
	a := s.aggregate
	if !a.CountsRows {
		rowCount = partial.ValueCount
	}
	total := s.rowCount + int64(rowCount)
	defer func() { s.rowCount = total }()
	if rowCount == 0 || a.name == "count" {
		return nil
	}
	if _, isValid := rowcodec.ReadValue(&a.values[0], partial.Value); !isValid {
		return sqlerror.New(sqlerror.Unknown, "a store returned the malformed partial aggregate %x", partial.Value)
	}
	s.rowCount++
	return a.add(s, a.values)
}
