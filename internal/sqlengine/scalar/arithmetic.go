package scalar

import (
	"math"
	"math/big"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/expression"
	"github.com/hotsplit/hotsplit/internal/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sqlerror"
)

// divisionDigitGroup is the unit in which MySQL extends a quotient's scale.
const divisionDigitGroup = 9

var bitOperations = map[string]func(left, right uint64) uint64{
	ast.BitAndStr:     func(left, right uint64) uint64 { return left & right },
	ast.BitOrStr:      func(left, right uint64) uint64 { return left | right },
	ast.BitXorStr:     func(left, right uint64) uint64 { return left ^ right },
	ast.ShiftLeftStr:  func(left, right uint64) uint64 { return left << right },
	ast.ShiftRightStr: func(left, right uint64) uint64 { return left >> right },
}

func (c Compiler) compileBinary(node *ast.BinaryExpr) *Expression {
	if interval, ok := node.Right.(*ast.IntervalExpr); ok && (node.Operator == ast.PlusStr || node.Operator == ast.MinusStr) {
		return c.newDateAdd(c.Compile(node.Left), c.Compile(interval.Expr), interval.Unit, node.Operator == ast.MinusStr)
	}
	if interval, ok := node.Left.(*ast.IntervalExpr); ok && node.Operator == ast.PlusStr {
		return c.newDateAdd(c.Compile(node.Right), c.Compile(interval.Expr), interval.Unit, false)
	}
	operands := c.compileAll(node.Left, node.Right)
	switch node.Operator {
	case ast.JSONExtractOp:
		return c.newLibraryCall("json_extract", operands)
	case ast.JSONUnquoteExtractOp:
		return newJSONUnquote(c, []*Expression{c.newLibraryCall("json_extract", operands)})
	}
	if operation := bitOperations[node.Operator]; operation != nil {
		return newStrictFunction(unsignedType, operands, func(values []Value) (Value, error) {
			return rowcodec.NewUint(operation(toBits(values[0]), toBits(values[1]))), nil
		})
	}
	return c.newArithmetic(node.Operator, operands[0], operands[1])
}

// toNumeric converts operand as arithmetic does.
func (c Compiler) toNumeric(operand *Expression) *Expression {
	if operand.Kind.IsNumber() || operand.Kind == rowcodec.KindNull {
		return operand
	}
	return newUnaryFunction(operand.getNumericType(), operand, func(value Value) (Value, error) {
		number, isComplete := value.ToNumber()
		if !isComplete {
			return number, c.warn(sqlerror.IncorrectTemporalValue, "Truncated incorrect DOUBLE value: '%.60s'", value.Text())
		}
		return number, nil
	})
}

func (c Compiler) newArithmetic(operatorText string, left, right *Expression) *Expression {
	left, right = c.toNumeric(left), c.toNumeric(right)
	resultType := Type{Kind: rowcodec.GetArithmeticKind(left.getNumericType().Kind, right.getNumericType().Kind), Scale: max(left.Scale, right.Scale)}
	var operator expression.Operator
	var compute func(left, right Value) (Value, error)
	switch operatorText {
	case ast.PlusStr:
		operator, compute = expression.Add, rowcodec.Add
	case ast.MinusStr:
		operator, compute = expression.Subtract, rowcodec.Subtract
	case ast.MultStr:
		operator, compute, resultType.Scale = expression.Multiply, rowcodec.Multiply, left.Scale+right.Scale
	case ast.DivStr:
		if compute, resultType.Scale = divideUnrounded, left.Scale+rowcodec.DivisionScaleIncrement; resultType.Kind.IsExact() {
			resultType.Kind = rowcodec.KindDecimal
		}
	case ast.IntDivStr:
		if compute, resultType = rowcodec.IntegerDivide, integerType; left.Kind == rowcodec.KindUint || right.Kind == rowcodec.KindUint {
			resultType = unsignedType
		}
	case ast.ModStr:
		if compute = rowcodec.Modulo; resultType.Kind.IsInteger() {
			resultType.Kind = left.Kind
		}
	default:
		return c.Fail(sqlerror.New(sqlerror.NotSupported, "hotsplit does not support the operator %s", operatorText))
	}
	if resultType.Scale = min(resultType.Scale, rowcodec.MaxDecimalScale); resultType.Kind != rowcodec.KindDecimal {
		resultType.Scale = 0
	}
	result := newStrictFunction(resultType, []*Expression{left.GetUnrounded(), right.GetUnrounded()}, func(values []Value) (Value, error) {
		value, err := compute(values[0], values[1])
		if err == nil && value.IsNull() {
			err = c.warn(sqlerror.DivisionByZero, "Division by 0")
		}
		return value, err
	})
	if operatorText == ast.DivStr || left.unrounded != nil || right.unrounded != nil {
		return newRounded(result)
	}
	return result.withOperator(operator)
}

// newRounded rounds a decimal that has more digits than its type's scale.
func newRounded(unrounded *Expression) *Expression {
	if unrounded.Kind != rowcodec.KindDecimal {
		return unrounded
	}
	result := newUnaryFunction(unrounded.Type, unrounded, unrounded.Cast)
	result.unrounded = unrounded
	return result
}

// divideUnrounded truncates a decimal quotient at a whole number of digit groups.
func divideUnrounded(left, right Value) (Value, error) {
	if !left.Kind().IsExact() || !right.Kind().IsExact() || !right.IsTrue() {
		return rowcodec.Divide(left, right)
	}
	roundUp := func(scale int) int { return (scale + divisionDigitGroup - 1) / divisionDigitGroup * divisionDigitGroup }
	scale := max(roundUp(left.Scale())+roundUp(right.Scale()), roundUp(left.Scale()+right.Scale()+rowcodec.DivisionScaleIncrement))
	scale = min(scale, roundUp(rowcodec.MaxDecimalScale))
	dividend := new(big.Int).Mul(left.GetCoefficient(), getPowerOfTen(scale+right.Scale()))
	divisor := new(big.Int).Mul(right.GetCoefficient(), getPowerOfTen(left.Scale()))
	quotient := rowcodec.NewBigDecimal(dividend.Quo(dividend, divisor), scale)
	if quotient.CountDigits()-scale > rowcodec.MaxDecimalPrecision {
		return Value{}, sqlerror.New(sqlerror.ArithmeticOverflow, "DECIMAL value is out of range in '%s / %s'", left, right)
	}
	return quotient, nil
}

func getPowerOfTen(exponent int) *big.Int {
	return new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(exponent)), nil)
}

func (c Compiler) compileUnary(node *ast.UnaryExpr) *Expression {
	operand := c.Compile(node.Expr)
	switch operator := strings.TrimSpace(strings.ToLower(node.Operator)); operator {
	case ast.UPlusStr:
		return operand
	case ast.UMinusStr:
		return c.newNegation(c.toNumeric(operand))
	case ast.BangStr:
		return newNot(operand)
	case ast.TildaStr:
		return newUnaryFunction(unsignedType, operand, func(value Value) (Value, error) { return rowcodec.NewUint(^toBits(value)), nil })
	case "binary":
		return c.newCharacterSetCast(operand, operator, coercibilityColumn)
	default:
		characterSet, isIntroducer := strings.CutPrefix(operator, "_")
		if !isIntroducer || characterSet == "latin1" {
			return c.failUnsupported(node)
		}
		if operand.coercibility == coercibilityExplicit {
			return operand
		}
		return c.newCharacterSetCast(operand, characterSet, coercibilityLiteral)
	}
}

func (c Compiler) newNegation(operand *Expression) *Expression {
	resultType := operand.getNumericType()
	if operand.Kind == rowcodec.KindUint {
		if resultType = integerType; operand.IsConstant() {
			resultType.Kind = rowcodec.KindDecimal
		}
	}
	negation := newUnaryFunction(resultType, operand.GetUnrounded(), func(value Value) (Value, error) {
		if resultType.Kind == rowcodec.KindDecimal {
			value = value.Rescale(value.Scale())
		}
		return rowcodec.Negate(value)
	})
	if operand.unrounded != nil {
		return newRounded(negation)
	}
	return negation.withOperator(expression.Negate)
}

// toWholeNumber rounds a number, and truncates a string's numeric prefix.
func toWholeNumber(value Value) *big.Int {
	if value.Kind().IsString() && value.Kind() != rowcodec.KindHex {
		if decimal, ok := value.ToDecimal(); ok {
			return new(big.Int).Quo(decimal.GetCoefficient(), getPowerOfTen(decimal.Scale()))
		}
	}
	if number, _ := value.ToNumber(); number.Kind().IsExact() {
		return number.Rescale(0).GetCoefficient()
	}
	whole, _ := big.NewFloat(math.RoundToEven(value.ToDouble())).Int(nil)
	return whole
}

// toInteger converts a count or a position, saturating at the range of int64.
func toInteger(value Value) int64 {
	if value.Kind() == rowcodec.KindInt {
		return value.Int()
	}
	switch whole := toWholeNumber(value); {
	case whole.IsInt64():
		return whole.Int64()
	case whole.Sign() < 0:
		return math.MinInt64
	}
	return math.MaxInt64
}

// toBits converts an operand of a bit operation: two's complement, saturating.
func toBits(value Value) uint64 {
	if value.Kind().IsInteger() {
		return value.Uint()
	}
	switch whole := toWholeNumber(value); {
	case whole.IsUint64():
		return whole.Uint64()
	case whole.Sign() > 0:
		return math.MaxUint64
	}
	return uint64(toInteger(value))
}

func newAbsoluteValue(c Compiler, arguments []*Expression) *Expression {
	operand := c.toNumeric(arguments[0])
	return newUnaryFunction(operand.getNumericType(), operand, func(value Value) (Value, error) {
		if value.Kind() == rowcodec.KindFloat {
			value = rowcodec.NewDouble(value.Float())
		}
		if value.ToDouble() < 0 {
			return rowcodec.Negate(value)
		}
		return value, nil
	})
}

// rounding is how ROUND, TRUNCATE, FLOOR or CEILING treats the dropped digits.
type rounding struct {
	roundDouble func(float64) float64
	// getAdjustment returns what to add to a quotient that was truncated towards zero.
	getAdjustment func(remainder, divisor *big.Int) int
}

var (
	roundToNearest = rounding{math.RoundToEven, func(remainder, divisor *big.Int) int {
		if new(big.Int).Lsh(remainder, 1).CmpAbs(divisor) >= 0 {
			return remainder.Sign()
		}
		return 0
	}}
	roundToZero = rounding{math.Trunc, func(_, _ *big.Int) int { return 0 }}
	roundDown   = rounding{math.Floor, func(remainder, _ *big.Int) int { return min(remainder.Sign(), 0) }}
	roundUp     = rounding{math.Ceil, func(remainder, _ *big.Int) int { return max(remainder.Sign(), 0) }}
)

func (r rounding) newCall(c Compiler, arguments []*Expression) *Expression {
	operand, digitCount := c.toNumeric(arguments[0]), NewConstant(rowcodec.NewInt(0))
	if len(arguments) > 1 {
		digitCount = arguments[1]
	}
	resultType := operand.getNumericType()
	if scale, isConstant := c.evaluateConstant(digitCount); isConstant && resultType.Kind == rowcodec.KindDecimal {
		resultType.Scale = int(min(max(scale, 0), rowcodec.MaxDecimalScale))
	}
	return newStrictFunction(resultType, []*Expression{operand.GetUnrounded(), digitCount}, func(values []Value) (Value, error) {
		const maxDigitCount = 308
		scale := int(min(max(toInteger(values[1]), -maxDigitCount), maxDigitCount))
		if !values[0].Kind().IsExact() {
			return rowcodec.NewDouble(r.applyToDouble(values[0].Float(), scale)), nil
		}
		return r.applyToExact(values[0], scale, resultType)
	})
}

func (r rounding) applyToDouble(number float64, scale int) float64 {
	factor := math.Pow10(max(scale, -scale))
	switch {
	case scale < 0:
		return r.roundDouble(number/factor) * factor
	case math.IsInf(number*factor, 0):
		return number
	}
	return r.roundDouble(number*factor) / factor
}

func (r rounding) applyToExact(value Value, scale int, resultType Type) (Value, error) {
	coefficient := value.GetCoefficient()
	if droppedCount := value.Scale() - scale; droppedCount > 0 {
		divisor := getPowerOfTen(droppedCount)
		quotient, remainder := new(big.Int).QuoRem(coefficient, divisor, new(big.Int))
		coefficient = quotient.Mul(quotient.Add(quotient, big.NewInt(int64(r.getAdjustment(remainder, divisor)))), divisor)
	}
	switch {
	case resultType.Kind == rowcodec.KindDecimal:
		return rowcodec.NewBigDecimal(coefficient, value.Scale()).Rescale(resultType.Scale), nil
	case resultType.Kind == rowcodec.KindInt && coefficient.IsInt64():
		return rowcodec.NewInt(coefficient.Int64()), nil
	case resultType.Kind == rowcodec.KindUint && coefficient.IsUint64():
		return rowcodec.NewUint(coefficient.Uint64()), nil
	}
	return Value{}, sqlerror.New(sqlerror.ArithmeticOverflow, "BIGINT value is out of range in 'round(%s,%d)'", value, scale)
}
