package scalar

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

var timeColumn = &rowcodec.Column{Type: &rowcodec.Type{Kind: protocol.TypeKind_TYPE_TIME, ValueKind: rowcodec.KindTime}}

// convertMaterializedTimeOperands converts operands to TIME, in place, if subject is a computed TIME column of a
// materialized derived table and each operand is a string literal or bound string with a valid time.
// MySQL treats subject as a stored column, so it also rounds a literal, but not a bound string, to its scale.
func (c Compiler) convertMaterializedTimeOperands(subject *Expression, operands []*Expression) {
	if subject.Kind != rowcodec.KindTime || !subject.isMaterializedColumn || subject.isColumn() {
		return
	}
	converted := make([]*Expression, len(operands))
	for index, operand := range operands {
		if isBoundString := operand.isParameter && operand.Kind == rowcodec.KindString; !isBoundString && !operand.isStringLiteral() {
			return
		}
		value, isValid := timeColumn.ConvertComparand(c.getConstantValue(operand))
		if !isValid || value.IsNull() {
			return
		} else if !operand.isParameter {
			value = rowcodec.NewTime(value.Duration().Round(getScaleUnit(subject.Scale)), subject.Scale)
		}
		converted[index] = NewConstant(value)
	}
	copy(operands, converted)
}

// convertMaterializedTimePairs applies convertMaterializedTimeOperands to both sides of each pair of two rows.
func (c Compiler) convertMaterializedTimePairs(left, right []*Expression) {
	for index := range min(len(left), len(right)) {
		c.convertMaterializedTimeOperands(left[index], right[index:index+1])
		c.convertMaterializedTimeOperands(right[index], left[index:index+1])
	}
}

// convertMaterializedTimeList applies convertMaterializedTimeOperands to the operands of IN,
// unless a parameter is one of several candidates. MySQL does not compare such a list as times.
func (c Compiler) convertMaterializedTimeList(operands []*Expression) {
	if len(operands) == 2 || !slices.ContainsFunc(operands[1:], func(candidate *Expression) bool { return candidate.isParameter }) {
		c.convertMaterializedTimeOperands(operands[0], operands[1:])
	}
}
