package scalar

import (
	"math/bits"
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

var bitOperations = map[string]func(left, right uint64) uint64{
	"&":  func(left, right uint64) uint64 { return left & right },
	"|":  func(left, right uint64) uint64 { return left | right },
	"^":  func(left, right uint64) uint64 { return left ^ right },
	"<<": func(left, right uint64) uint64 { return left << right },
	">>": func(left, right uint64) uint64 { return left >> right },
}

// refuseBitString fails if MySQL would apply a bit operation to each byte of operands, not to their numbers.
func (c Compiler) refuseBitString(operands ...*Expression) {
	isBytes := func(operand *Expression) bool { return operand.Kind == rowcodec.KindBytes }
	isOther := func(operand *Expression) bool { return operand.Collation != rowcodec.BinaryCollation }
	if slices.ContainsFunc(operands, isBytes) && !slices.ContainsFunc(operands, isOther) {
		c.Fail(syntax.NewUnsupportedError("bit operations on binary strings"))
	}
}

func (c Compiler) newBitOperation(operator string, left, right *Expression) *Expression {
	isShift := operator == "<<" || operator == ">>"
	if isShift {
		c.refuseBitString(left)
	}
	c.refuseBitString(left, right)
	// A placeholder takes an integer type only from the other operand, and not from a shift count.
	if left.hasOwnKind() && left.Collation != rowcodec.BinaryCollation {
		right = c.convertIntegerPlaceholder(right, rowcodec.KindUint)
	} else if !isShift && right.hasOwnKind() && right.Collation != rowcodec.BinaryCollation {
		left = c.convertIntegerPlaceholder(left, rowcodec.KindUint)
	}
	operation, operands := bitOperations[operator], []*Expression{c.toBits(left), c.toBits(right)}
	return newStrictFunction(unsignedType, operands, func(values []Value) (Value, error) {
		return rowcodec.NewUint(operation(values[0].Uint(), values[1].Uint())), nil
	})
}

func (c Compiler) newComplement(operand *Expression) *Expression {
	c.refuseBitString(operand)
	return newUnaryFunction(unsignedType, c.toBits(operand), func(value Value) (Value, error) {
		return rowcodec.NewUint(^value.Uint()), nil
	})
}

func newBitCount(c Compiler, arguments []*Expression) *Expression {
	c.refuseBitString(arguments[0])
	return newUnaryFunction(integerType, c.toBits(arguments[0]), func(value Value) (Value, error) {
		return rowcodec.NewInt(int64(bits.OnesCount64(value.Uint()))), nil
	})
}
