package scalar

import (
	"math"
)

// maxExactDouble is the magnitude from which a double no longer holds every integer.
const maxExactDouble = 1 << 53

// newIntegerSum returns the asInteger of a sum or difference of doubles, or nil unless both operands have an integer form.
func (c Compiler) newIntegerSum(operatorText string, operands []*Expression) *Expression {
	if operatorText != "+" && operatorText != "-" || operands[0].asInteger == nil && operands[1].asInteger == nil {
		return nil
	}
	var integers [2]*Expression
	for index, operand := range operands {
		if integers[index] = operand.asInteger; operand.Kind.IsInteger() {
			integers[index] = operand
		}
		if integers[index] == nil || operand.IsVolatile {
			return nil
		}
	}
	return c.newTypedArithmetic(operatorText, integers[0], integers[1])
}

// selectIntegerIfRounded returns e, which has asInteger, with the value of that from maxExactDouble on.
// Its consumer must convert each value by its own kind.
func (e *Expression) selectIntegerIfRounded() *Expression {
	return newUnaryFunction(e.Type, e, func(value Value) (Value, error) {
		if math.Abs(value.Float()) < maxExactDouble {
			return value, nil
		}
		return e.asInteger.Evaluate()
	})
}
