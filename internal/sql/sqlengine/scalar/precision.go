package scalar

import (
	"math"
	"strconv"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// getMaxIntegerDigits returns the most digits before the point in the types of operands.
// It is rowcodec.MaxDecimalPrecision if one is unknown.
func (c Compiler) getMaxIntegerDigits(operands ...*Expression) (digitCount int) {
	for _, operand := range operands {
		digitCount = max(digitCount, c.getIntegerDigits(operand))
	}
	return digitCount
}

func (c Compiler) getIntegerDigits(operand *Expression) int {
	switch {
	case operand.countIntegerDigits != nil:
		return operand.countIntegerDigits()
	case operand.Schema != nil && operand.Kind.IsInteger():
		return len(strconv.FormatUint(operand.getColumn().GetMaxInteger(), 10))
	case operand.Schema != nil && operand.Kind == rowcodec.KindDecimal:
		return int(operand.getColumn().Length) - operand.Scale
	case operand.isFolded && len(operand.Operands) == 0 && (operand.Kind.IsExact() || operand.Kind == rowcodec.KindNull):
		return inspectConstant(c, operand, func(value Value) int {
			if value.IsNull() {
				return 0
			}
			return max(value.Rescale(value.Scale()).CountDigits()-value.Scale(), 1)
		})
	}
	return rowcodec.MaxDecimalPrecision
}

// getResultIntegerDigits is getIntegerDigits for an arithmetic operation.
func (c Compiler) getResultIntegerDigits(operatorText string, left, right *Expression) int {
	switch operatorText {
	case "*":
		return c.getIntegerDigits(left) + c.getIntegerDigits(right)
	case "/", "div":
		return c.getIntegerDigits(left) + right.Scale
	case "%":
		return c.getMaxIntegerDigits(left, right)
	}
	return c.getMaxIntegerDigits(left, right) + 1
}

// newIntegerCall builds FLOOR or CEILING, which give a BIGINT for a decimal whose type has only values that fit.
func (r rounding) newIntegerCall(c Compiler, arguments []*Expression) *Expression {
	const maxDigitCount = 18
	operand, result := arguments[0], r.newCall(c, arguments)
	if operand.Kind == rowcodec.KindDecimal && c.getIntegerDigits(operand)+min(operand.Scale, 1) <= maxDigitCount {
		return c.newSignedCast(result)
	}
	return result
}

// fitsSignedInteger reports whether t is an unsigned type of fewer than 64 bits.
func (t Type) fitsSignedInteger() bool {
	return t.Kind == rowcodec.KindUint && (t.isNarrowUnsigned || t.Schema != nil && t.getColumn().GetMaxInteger() <= math.MaxInt64)
}
