package scalar

import (
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// maxSummedDigits keeps every sum from overflowing, so that the order of additions does not matter.
const maxSummedDigits = 40

// ToStoreAggregate returns the part of a that stores can compute on the rows of source, or nil.
// A sum of floating-point numbers has none, because it depends on their order.
func (a *Aggregate) ToStoreAggregate(source *Source) *protocol.Aggregate {
	if a.CountsRows {
		return &protocol.Aggregate{} // AddGroup uses the group's row count instead.
	}
	if a.isDistinct || len(a.operands) != 1 || !a.operands[0].IsStoredColumnOf(source) {
		return nil
	}
	column := a.operands[0]
	result := &protocol.Aggregate{Column: uint32(column.ColumnIndex)}
	switch isOrdered := column.Kind.IsExact() || column.isTemporal(); {
	case a.name == "count":
	case (a.name == "sum" || a.name == "avg") && column.Kind.IsExact() && column.getColumn().Length <= maxSummedDigits:
		result.Function = protocol.AggregateFunction_AGGREGATE_SUM
	case a.name == "min" && isOrdered:
		result.Function = protocol.AggregateFunction_AGGREGATE_MIN
	case a.name == "max" && isOrdered:
		result.Function = protocol.AggregateFunction_AGGREGATE_MAX
	default:
		return nil
	}
	return result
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
