package query

import (
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// buildOrderBound returns a condition, only for compileFilter, that accepts every row of t that sorts
// before the stored row last. It rejects the others as far as the keys of order are columns that compare as they sort.
func (t *table) buildOrderBound(order []sortKey, last []rowcodec.Value) *scalar.Expression {
	if len(order) == 0 {
		return scalar.NewConstant(rowcodec.NewBoolean(false))
	}
	key := order[0]
	if key.Source != t.source || t.virtualRules != nil || key.IsJSON || t.schema.Columns[key.ColumnIndex].ValueKind == rowcodec.KindEnum {
		return scalar.NewConstant(rowcodec.NewBoolean(true))
	}
	newCall := func(operator expression.Operator, operands ...*scalar.Expression) *scalar.Expression {
		return &scalar.Expression{Operator: operator, Operands: operands, Sources: key.Sources}
	}
	column, value := scalar.NewColumn(t.source, key.ColumnIndex, key.Type), scalar.NewConstant(last[key.ColumnIndex])
	// NULL sorts before every value.
	isNull := newCall(expression.IsNull, column)
	precedes, isEqual := newCall(expression.Or, isNull, newCall(expression.Less, column, value)), newCall(expression.Equal, column, value)
	switch isLastNull := last[key.ColumnIndex].IsNull(); {
	case isLastNull && key.isDescending:
		precedes, isEqual = newCall(expression.Not, isNull), isNull
	case isLastNull:
		precedes, isEqual = scalar.NewConstant(rowcodec.NewBoolean(false)), isNull
	case key.isDescending:
		precedes = newCall(expression.Greater, column, value)
	}
	return newCall(expression.Or, precedes, newCall(expression.And, isEqual, t.buildOrderBound(order[1:], last)))
}
