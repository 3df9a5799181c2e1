package expression

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// maxIncrement keeps the sum of the increments of millions of transactions within 64 bits.
const maxIncrement = 1 << 40

// UpdateAnalysis describes the assignments of an update.
type UpdateAnalysis struct {
	Assigned rowcodec.ColumnSet
	// Overwritten is the assigned columns that get a constant.
	Overwritten rowcodec.ColumnSet
	// Increments holds the assignments "column = column ± constant", in units of the column's last digit,
	// rounded away from zero, and "column = constant". It is nil if there is none of the first form,
	// or one of a third, if a column is set twice, or if mayReorderTimes holds for one.
	Increments []*protocol.ColumnIncrement
	// IsExact says that ApplyIncrements has the same effect as the assignments.
	IsExact bool
}

// AnalyzeAssignments describes assignments without evaluating them.
func (e *Evaluator) AnalyzeAssignments(schema *rowcodec.Schema, assignments []byte) UpdateAnalysis {
	e.schema, e.err = schema, nil
	analysis, hasOtherForm := UpdateAnalysis{IsExact: true}, false
	for len(assignments) > 0 {
		target := e.readUvarint(&assignments)
		columnIndex, isOnUpdate := target>>1, target&1 != 0
		if !e.requireWellFormed(columnIndex < uint64(len(schema.Columns)) && len(assignments) > 0) {
			return UpdateAnalysis{Assigned: rowcodec.AllColumns}
		}
		hasOtherForm = hasOtherForm || analysis.Assigned.With(int(columnIndex)) == analysis.Assigned
		analysis.Assigned = analysis.Assigned.With(int(columnIndex))
		switch operator := Operator(assignments[0]); operator {
		case opConstant:
			column := schema.Columns[columnIndex]
			constant, err := column.Convert(e.evaluate(&assignments, 0), 1)
			analysis.Overwritten = analysis.Overwritten.With(int(columnIndex))
			hasOtherForm = hasOtherForm || err != nil || !isOnUpdate && mayReorderTimes(schema, column)
			analysis.Increments = append(analysis.Increments,
				&protocol.ColumnIncrement{ColumnId: column.Definition.Id, Constant: rowcodec.AppendValue(nil, constant)})
		case opColumn, opInserted:
			assignments, hasOtherForm = assignments[1:], true
			e.readUvarint(&assignments)
		default:
			_, operands := e.readCall(&assignments)
			increment, isExact := e.parseIncrement(operator, operands, columnIndex)
			analysis.Increments, analysis.IsExact = append(analysis.Increments, increment), analysis.IsExact && isExact
			hasOtherForm = hasOtherForm || increment == nil
		}
	}
	if hasOtherForm || analysis.Overwritten == analysis.Assigned {
		return UpdateAnalysis{Assigned: analysis.Assigned}
	}
	return analysis
}

// parseIncrement returns nil unless the call adds a constant to the column.
func (e *Evaluator) parseIncrement(
	operator Operator, operands []byte, columnIndex uint64,
) (increment *protocol.ColumnIncrement, isExact bool) {
	if operator != Add && operator != Subtract || !e.hasOperand(operands) || Operator(operands[0]) != opColumn {
		return nil, false
	}
	operands = operands[1:]
	if e.readUvarint(&operands) != columnIndex || !e.hasOperand(operands) || Operator(operands[0]) != opConstant {
		return nil, false
	}
	column, constant := e.schema.Columns[columnIndex], e.evaluate(&operands, 0)
	scaled, err := rowcodec.Multiply(rowcodec.NewDouble(math.Pow10(column.Scale)), constant)
	magnitude := math.Ceil(math.Abs(scaled.Float()))
	if err != nil || magnitude == 0 || magnitude >= maxIncrement {
		return nil, false
	}
	amount := int64(math.Round(scaled.Float()))
	isExact = column.ValueKind.IsExact() && constant.Kind().IsExact() &&
		compare(Equal, rowcodec.NewDecimal(amount, column.Scale), constant, nil).IsTrue()
	if !isExact {
		amount = int64(math.Copysign(magnitude, scaled.Float()))
	}
	if operator == Subtract {
		amount = -amount
	}
	return &protocol.ColumnIncrement{
		ColumnId: column.Definition.Id, NegativeSum: min(amount, 0), PositiveSum: max(amount, 0),
	}, isExact
}

// UpdateRow returns the updated row, or nil if the update fails or changes nothing.
func (e *Evaluator) UpdateRow(schema *rowcodec.Schema, filter, assignments, row []byte) []byte {
	if row == nil {
		return nil
	}
	if matches, err := e.Match(schema, filter, row); err != nil || !matches {
		return nil
	}
	if updated, isChanged, err := e.Assign(nil, schema, assignments, row, nil); err == nil && isChanged {
		return updated
	}
	return nil
}

// ApplyIncrementsInPlace returns row after increments. It changes no other value, so neither a write guard
// nor the size of a column that was added to the table can make it fail. The caller checks the row's size.
func ApplyIncrementsInPlace(schema *rowcodec.Schema, row []byte, increments []*protocol.ColumnIncrement) ([]byte, error) {
	for _, increment := range increments {
		index := slices.IndexFunc(schema.Columns, func(column *rowcodec.Column) bool {
			return column.Definition.Id == increment.ColumnId
		})
		if index < 0 {
			continue // The column is dropped.
		}
		value, err := schema.DecodeColumn(row, index)
		if err == nil {
			err = addSum(&value, schema.Columns[index], increment.Constant, getWholeSum(increment))
		}
		if err == nil {
			row, err = schema.ReplaceColumn(row, index, value)
		}
		if err != nil {
			return nil, err
		}
	}
	return row, nil
}

func getWholeSum(sum *protocol.ColumnIncrement) int64 { return sum.NegativeSum + sum.PositiveSum }

// ApplyIncrements returns row after increments, or nil if it is malformed, a value is out of range, or
// Schema.AppendRow refuses the result. Log entries of cluster version 2 depend on exactly this behaviour.
func (e *Evaluator) ApplyIncrements(schema *rowcodec.Schema, row []byte, increments []*protocol.ColumnIncrement) []byte {
	return e.addSums(schema, row, increments, getWholeSum)
}

// HasNullOperand reports whether row is malformed, or has NULL in a column that increments add to.
func HasNullOperand(schema *rowcodec.Schema, row []byte, increments []*protocol.ColumnIncrement) bool {
	for index, column := range schema.Columns {
		for _, increment := range increments {
			if increment.ColumnId == column.Definition.Id && len(increment.Constant) == 0 {
				if value, _ := schema.DecodeColumn(row, index); value.IsNull() {
					return true
				}
			}
		}
	}
	return false
}

// RowBounds is a row after all negative, and after all positive, amounts of some increments. Any subset
// of those, in any order, stays between the two. A bound that is out of a column's range is nil.
type RowBounds struct{ lower, upper []byte }

// ComputeBounds returns the bounds of row under the sums from protocol.AddIncrements.
func (e *Evaluator) ComputeBounds(schema *rowcodec.Schema, row []byte, sums []*protocol.ColumnIncrement) RowBounds {
	return RowBounds{
		lower: e.addSums(schema, row, sums, (*protocol.ColumnIncrement).GetNegativeSum),
		upper: e.addSums(schema, row, sums, (*protocol.ColumnIncrement).GetPositiveSum),
	}
}

// ChangesBothBounds reports whether the update succeeds on both bounds. If it has exact
// increments and IsConvexFilter holds, it then succeeds on every row between them.
func (e *Evaluator) ChangesBothBounds(schema *rowcodec.Schema, filter, assignments []byte, bounds RowBounds) bool {
	return e.UpdateRow(schema, filter, assignments, bounds.lower) != nil &&
		(bytes.Equal(bounds.lower, bounds.upper) || e.UpdateRow(schema, filter, assignments, bounds.upper) != nil)
}

func (e *Evaluator) addSums(
	schema *rowcodec.Schema, row []byte, sums []*protocol.ColumnIncrement, getSum func(*protocol.ColumnIncrement) int64,
) []byte {
	if row == nil || !slices.ContainsFunc(sums, func(sum *protocol.ColumnIncrement) bool { return getSum(sum) != 0 }) {
		return row
	}
	values, err := schema.DecodeRow(e.originalRow[:0], row)
	if err != nil {
		return nil
	}
	for index, column := range schema.Columns {
		for _, sum := range sums {
			if sum.ColumnId == column.Definition.Id && addSum(&values[index], column, sum.Constant, getSum(sum)) != nil {
				return nil
			}
		}
	}
	row, _ = schema.AppendRow(make([]byte, 0, len(row)), values)
	return row
}

// addSum sets value to the encoded constant, or if that is empty adds amount units of the column's last digit.
func addSum(value *rowcodec.Value, column *rowcodec.Column, constant []byte, amount int64) (err error) {
	switch {
	case len(constant) > 0:
		if _, isValid := rowcodec.ReadValue(value, constant); !isValid {
			return fmt.Errorf("the constant %x for column %s is malformed", constant, column.Name)
		}
	case amount != 0 && !value.IsNull():
		if *value, err = rowcodec.Add(*value, rowcodec.NewDecimal(amount, column.Scale)); err == nil {
			*value, err = column.Convert(*value, 1)
		}
	}
	return err
}
