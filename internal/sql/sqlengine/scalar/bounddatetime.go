package scalar

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

func (e *Expression) isBoundDateTime() bool { return e.isParameter && e.Kind == rowcodec.KindDateTime }

// convertBoundDateTimes returns operands with each bound DATETIME as a TIME, if the operands that have their own
// type are times. MySQL gives the placeholder that type, so its date does not make the other operands dates.
func (c Compiler) convertBoundDateTimes(operands []*Expression) []*Expression {
	if !slices.ContainsFunc(operands, (*Expression).isBoundDateTime) || !hasOnlyTimesAndBoundTypes(operands) ||
		!slices.ContainsFunc(operands, func(operand *Expression) bool { return operand.Kind == rowcodec.KindTime && !operand.isParameter }) {
		return operands
	}
	converted := slices.Clone(operands)
	for index, operand := range operands {
		if operand.Kind == rowcodec.KindDate {
			return operands // A bound DATE makes MySQL keep all bound types.
		} else if operand.isBoundDateTime() {
			converted[index] = newUnaryFunction(fullTimeType, operand, c.readTime)
		}
	}
	return converted
}
