package scalar

import (
	"math/big"
	"math/bits"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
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

// areBitStrings reports whether MySQL applies a bit operation to each byte of operands, not to their numbers.
func areBitStrings(operands ...*Expression) bool {
	isBytes := func(operand *Expression) bool { return operand.Kind == rowcodec.KindBytes }
	isOther := func(operand *Expression) bool { return operand.Collation != rowcodec.BinaryCollation }
	return slices.ContainsFunc(operands, isBytes) && !slices.ContainsFunc(operands, isOther)
}

// refuseBitString guards an aggregate. A placeholder that PREPARE takes for a binary string can still get a number.
func (c Compiler) refuseBitString(operand *Expression) {
	if areBitStrings(operand) && (c.compiledOperands == nil || !operand.readsParameter) {
		c.Fail(syntax.NewUnsupportedError("bit aggregates of binary strings"))
	}
}

// newBytewiseOperation combines the bytes of the first and the last of operands.
func newBytewiseOperation(operands []*Expression, combine func(left, right uint64) uint64) *Expression {
	return newStrictFunction(bytesType, operands, func(values []Value) (Value, error) {
		result, right := []byte(values[0].Text()), values[len(values)-1].Text()
		if len(result) != len(right) {
			return Value{}, sqlerror.New(sqlerror.UnequalBitOperands, "Binary operands of bitwise operators must be of equal length")
		}
		for index, left := range result {
			result[index] = byte(combine(uint64(left), uint64(right[index])))
		}
		return rowcodec.NewBytes(result), nil
	})
}

func (c Compiler) newBitStringShift(isLeftShift bool, data, count *Expression) *Expression {
	return newStrictFunction(bytesType, []*Expression{data, c.toBits(count)}, func(values []Value) (Value, error) {
		number, length := new(big.Int).SetBytes(values[0].Bytes()), len(values[0].Text())
		shift := number.Rsh
		if isLeftShift {
			shift = number.Lsh
		}
		shifted := shift(number, uint(min(values[1].Uint(), uint64(8*length))))
		return rowcodec.NewBytes(shifted.FillBytes(make([]byte, 2*length))[length:]), nil
	})
}

func (c Compiler) newBitOperation(operator string, left, right *Expression) *Expression {
	if (operator == "<<" || operator == ">>") && areBitStrings(left) {
		return c.newBitStringShift(operator == "<<", left, right)
	} else if operator != "<<" && operator != ">>" && areBitStrings(left, right) {
		return newBytewiseOperation([]*Expression{left, right}, bitOperations[operator])
	}
	operation, operands := bitOperations[operator], []*Expression{c.toBits(left), c.toBits(right)}
	return newStrictFunction(unsignedType, operands, func(values []Value) (Value, error) {
		return rowcodec.NewUint(operation(values[0].Uint(), values[1].Uint())), nil
	})
}

func (c Compiler) newComplement(operand *Expression) *Expression {
	if areBitStrings(operand) {
		return newBytewiseOperation([]*Expression{operand}, func(octet, _ uint64) uint64 { return ^octet })
	}
	return newUnaryFunction(unsignedType, c.toBits(operand), func(value Value) (Value, error) {
		return rowcodec.NewUint(^value.Uint()), nil
	})
}

func newBitCount(c Compiler, arguments []*Expression) *Expression {
	if arguments[0].Kind == rowcodec.KindBytes {
		return newUnaryFunction(integerType, arguments[0], func(value Value) (Value, error) {
			count := 0
			for _, octet := range value.Bytes() {
				count += bits.OnesCount8(octet)
			}
			return rowcodec.NewInt(int64(count)), nil
		})
	}
	return newUnaryFunction(integerType, c.toBits(arguments[0]), func(value Value) (Value, error) {
		return rowcodec.NewInt(int64(bits.OnesCount64(value.Uint()))), nil
	})
}
