package scalar

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/data/temporal"
)

// isMaterializedTime reports whether e is a computed TIME column of a derived table that MySQL materializes.
func (e *Expression) isMaterializedTime() bool {
	return e.Kind == rowcodec.KindTime && e.isMaterializedColumn && !e.isColumn()
}

// isMaterializedDate reports whether e is a date or datetime column of a derived table that MySQL materializes.
// As for a stored column, it reads a constant number that is compared with e as a date.
func (e *Expression) isMaterializedDate() bool { return e.Kind.HasDate() && e.isMaterializedColumn }

// convertMaterializedTimeOperands converts operands to TIME, in place, if subject isMaterializedTime and each operand
// is a TIME, or a folded constant with a valid time. MySQL treats subject as a stored column, so it rounds
// a folded constant to its scale.
func (c Compiler) convertMaterializedTimeOperands(subject *Expression, operands []*Expression) {
	if !subject.isMaterializedTime() {
		return
	}
	converted := make([]*Expression, len(operands))
	for index, operand := range operands {
		converted[index] = c.readFoldedTime(operand, subject.Scale)
		if converted[index].Kind != rowcodec.KindTime {
			return
		}
	}
	copy(operands, converted)
}

// readFoldedTime returns operand as a TIME rounded to scale, if it is a folded string or number with a valid time.
func (c Compiler) readFoldedTime(operand *Expression, scale int) *Expression {
	if !operand.isFolded || operand.IsJSON || operand.Kind == rowcodec.KindHex || !operand.Kind.IsString() && !operand.Kind.IsNumber() {
		return operand
	}
	value := c.getConstantValue(operand)
	if value.IsNull() {
		return operand
	}
	value, status := value.ReadTime(c.Location)
	if status != temporal.Valid {
		return operand
	}
	return NewConstant(rowcodec.NewTime(value.Duration().Round(getScaleUnit(scale)), scale))
}

// convertMaterializedTimePairs applies convertMaterializedTimeOperands to both sides of each pair of two rows.
func (c Compiler) convertMaterializedTimePairs(left, right []*Expression) {
	for index := range min(len(left), len(right)) {
		c.convertMaterializedTimeOperands(left[index], right[index:index+1])
		c.convertMaterializedTimeOperands(right[index], left[index:index+1])
	}
}

// convertMaterializedTimeList applies convertMaterializedTimeOperands to the operands of IN. MySQL compares
// a single candidate as "=" does, and converts a longer list only if all are folded strings.
func (c Compiler) convertMaterializedTimeList(operands []*Expression) {
	if len(operands) == 2 {
		c.convertMaterializedTimePairs(operands[:1], operands[1:])
	} else if !slices.ContainsFunc(operands[1:], func(candidate *Expression) bool {
		return !candidate.isFolded || !candidate.Kind.IsString()
	}) {
		c.convertMaterializedTimeOperands(operands[0], operands[1:])
	}
}

func areConstant(operands []*Expression) bool {
	return !slices.ContainsFunc(operands, func(operand *Expression) bool { return !operand.IsConstant() })
}
