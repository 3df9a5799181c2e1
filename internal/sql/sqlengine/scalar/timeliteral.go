package scalar

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/data/temporal"
)

// roundTimeLiteral returns operand rounded to the scale of column, if they are a folded string and a
// TIME column. MySQL does so in all plans of a comparison, BETWEEN, IN, NULLIF and an equality of rows.
// It does not for VALUES(), in CASE or in other comparisons of rows, and rounds a bound string only in an index lookup.
func (c Compiler) roundTimeLiteral(operand, column *Expression) *Expression {
	if operand.foldedField != nil {
		return c.roundSubqueryLiteral(operand, column)
	} else if column.Kind == rowcodec.KindDateTime {
		return c.roundDateTimeNumber(operand, column)
	} else if column.Kind != rowcodec.KindTime || !column.isColumn() || column.Source.IsProposedRow {
		return operand
	} else if c.isUntyped(operand) && !operand.isParameter {
		return c.Fail(ErrNoTemplate) // Package expression compares every input exactly.
	} else if !operand.isFolded || operand.Kind != rowcodec.KindString || operand.IsJSON {
		return operand
	}
	value, isValid := column.getColumn().ConvertComparand(c.getConstantValue(operand))
	if !isValid || value.IsNull() {
		return operand
	}
	rounded := value.Duration().Round(getScaleUnit(column.Scale))
	if rounded == value.Duration() {
		return operand
	}
	// The result stays a string, because the kinds in a list decide how it is compared.
	return c.newLiteral(rowcodec.NewString(rowcodec.NewTime(rounded, column.Scale).String()))
}

// roundDateTimeNumber is roundTimeLiteral for a DATETIME or TIMESTAMP column, for which all plans round only a number.
func (c Compiler) roundDateTimeNumber(operand, column *Expression) *Expression {
	if !operand.isFolded || !operand.Kind.IsNumber() || operand.Kind.IsInteger() ||
		!column.isColumn() && !column.isMaterializedColumn || column.Source.IsProposedRow {
		return operand
	}
	value := c.getConstantValue(operand)
	if value.IsNull() {
		return operand
	}
	value, status := value.ReadDateTime(c.Location)
	rounded := value.Time().Round(getScaleUnit(column.Scale))
	if status != temporal.Valid || rounded.Equal(value.Time()) || !temporal.IsInRange(rounded) {
		return operand
	}
	return c.toNumeric(NewConstant(rowcodec.NewDateTime(rounded, column.Scale)))
}

// roundTimeLiteralPairs applies roundTimeLiteral, in place, to both sides of each pair of two rows.
func (c Compiler) roundTimeLiteralPairs(left, right []*Expression) {
	for index := range min(len(left), len(right)) {
		left[index] = c.roundTimeLiteral(left[index], right[index])
		right[index] = c.roundTimeLiteral(right[index], left[index])
	}
}

// roundTimeLiteralList applies roundTimeLiteral, in place, to the operands of IN. MySQL
// compares a single candidate as "=" does, and rounds a longer list only if all are folded and of the roundable kind.
func (c Compiler) roundTimeLiteralList(operands []*Expression) {
	if len(operands) == 2 {
		c.roundTimeLiteralPairs(operands[:1], operands[1:])
	} else if !slices.ContainsFunc(operands[1:], func(candidate *Expression) bool {
		isRoundable := candidate.Kind.IsString() || c.isUntyped(candidate)
		if operands[0].Kind != rowcodec.KindTime {
			isRoundable = candidate.Kind.IsNumber() && operands[0].isColumn()
		}
		return !candidate.isFolded && candidate.foldedField == nil || !isRoundable
	}) {
		for index, candidate := range operands[1:] {
			operands[index+1] = c.roundTimeLiteral(candidate, operands[0])
		}
	}
}

// roundTimeLiteralBounds applies roundTimeLiteral, in place, to the bounds of BETWEEN, unless one is
// NULL or a row's value other than a TIME. MySQL then does not compare the operands as times.
func (c Compiler) roundTimeLiteralBounds(operands []*Expression) {
	if !slices.ContainsFunc(operands[1:], func(bound *Expression) bool {
		return !bound.IsConstant() && bound.Kind != rowcodec.KindTime || bound.Kind == rowcodec.KindNull && !c.isUntyped(bound)
	}) {
		operands[1], operands[2] = c.roundTimeLiteral(operands[1], operands[0]), c.roundTimeLiteral(operands[2], operands[0])
	}
}

// roundSubqueryLiteral is roundTimeLiteral for a subquery that has a foldedField.
func (c Compiler) roundSubqueryLiteral(subquery, column *Expression) *Expression {
	rounded := c.roundTimeLiteral(subquery.foldedField, column)
	switch {
	case rounded == subquery.foldedField:
		return subquery // Unlike an invalid literal, an invalid value of a subquery is no error.
	case !subquery.mayBeEmpty:
		return rounded
	case column.Kind == rowcodec.KindTime:
		rounded = c.toTime(rounded)
	default:
		rounded = c.toDateTime(rounded)
	}
	return newUnaryFunction(rounded.Type, subquery, func(Value) (Value, error) { return rounded.Evaluate() })
}
