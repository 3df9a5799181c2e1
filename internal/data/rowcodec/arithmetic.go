package rowcodec

import (
	"math"
	"math/big"
	"math/bits"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// GetArithmeticKind returns the kind of the sum, difference or product of two
// numbers, or KindNull if an operand is not a number.
func GetArithmeticKind(left, right Kind) Kind {
	switch {
	case !left.IsNumber() || !right.IsNumber():
		return KindNull
	case !left.IsExact() || !right.IsExact():
		return KindDouble
	default:
		return max(left, right)
	}
}

// Add returns left + right by MySQL's rules: an unsigned operand makes an
// integer result unsigned, and a result outside its kind is error 1690. The
// result is NULL unless both operands are numbers.
func Add(left, right Value) (Value, error) { return calculate('+', left, right) }

// Subtract returns left - right. See Add.
func Subtract(left, right Value) (Value, error) { return calculate('-', left, right) }

// Multiply returns left * right. See Add.
func Multiply(left, right Value) (Value, error) { return calculate('*', left, right) }

// Negate returns -value, which is signed even if value is unsigned.
func Negate(value Value) (Value, error) {
	switch value.kind {
	case KindFloat, KindDouble:
		return NewDouble(-value.Float()), nil
	case KindUint:
		if value.number > 1<<63 {
			return Value{}, sqlerror.New(sqlerror.ArithmeticOverflow, "BIGINT value is out of range in '-(%s)'", value)
		}
		return NewInt(-value.Int()), nil
	default:
		return Subtract(NewInt(0), value)
	}
}

// DivisionScaleIncrement is MySQL's default div_precision_increment.
const DivisionScaleIncrement = 4

// Divide returns left / right: a double if either is one, else a decimal with
// DivisionScaleIncrement more fractional digits than left. The result is NULL
// if right is zero or an operand is not a number.
func Divide(left, right Value) (Value, error) {
	switch kind := GetArithmeticKind(left.kind, right.kind); {
	case kind == KindNull || !right.IsTrue():
		return Value{}, nil
	case kind == KindDouble:
		return calculate('/', left, right)
	default:
		scale := min(left.Scale()+DivisionScaleIncrement, MaxDecimalScale)
		quotient, _ := divideExact(left, right, scale+1)
		return quotient.Rescale(scale), nil
	}
}

// IntegerDivide returns left DIV right. See Divide for NULL results.
func IntegerDivide(left, right Value) (Value, error) {
	if GetArithmeticKind(left.kind, right.kind) == KindNull || !right.IsTrue() {
		return Value{}, nil
	}
	dividend, isDividendExact := left.ToDecimal()
	divisor, isDivisorExact := right.ToDecimal()
	if isDividendExact && isDivisorExact && divisor.IsTrue() {
		quotient, _ := divideExact(dividend, divisor, 0)
		quotient, fits := quotient.roundToInteger()
		isUnsigned := left.kind == KindUint || right.kind == KindUint
		if fits && isUnsigned && !quotient.isNegative() {
			return NewUint(quotient.number), nil
		}
		if fits && !isUnsigned && quotient.kind == KindInt {
			return quotient, nil
		}
	}
	return Value{}, sqlerror.New(sqlerror.ArithmeticOverflow, "BIGINT value is out of range in '(%s DIV %s)'", left, right)
}

// Modulo returns left % right, which has the sign of left. See Divide for NULL results.
func Modulo(left, right Value) (Value, error) {
	kind := GetArithmeticKind(left.kind, right.kind)
	switch {
	case kind == KindNull || !right.IsTrue():
		return Value{}, nil
	case kind == KindDouble:
		return NewDouble(math.Mod(left.ToDouble(), right.ToDouble())), nil
	}
	_, remainder := divideExact(left, right, 0)
	if kind.IsInteger() {
		remainder, _ = remainder.roundToInteger()
		remainder.kind = left.kind
	}
	return remainder, nil
}

// divideExact truncates the quotient to scale fractional digits. The remainder
// is meaningful only for a scale of 0.
func divideExact(left, right Value, scale int) (quotient, remainder Value) {
	commonScale := max(left.Scale(), right.Scale())
	left, right = left.Rescale(commonScale+scale), right.Rescale(commonScale)
	leftNumber, isLeftSmall := left.GetSmallCoefficient()
	rightNumber, isRightSmall := right.GetSmallCoefficient()
	if isLeftSmall && isRightSmall && leftNumber != math.MinInt64 { // Only math.MinInt64 / -1 overflows.
		return NewDecimal(leftNumber/rightNumber, scale), NewDecimal(leftNumber%rightNumber, commonScale)
	}
	dividend := left.GetCoefficient()
	dividend, rest := dividend.QuoRem(dividend, right.GetCoefficient(), new(big.Int))
	return NewBigDecimal(dividend, scale), NewBigDecimal(rest, commonScale)
}

func calculate(operator byte, left, right Value) (Value, error) {
	var result Value
	var typeName string
	isInRange := true
	switch GetArithmeticKind(left.kind, right.kind) {
	case KindInt:
		result, isInRange = calculateExact(operator, left, right).roundToInteger()
		typeName, isInRange = "BIGINT", isInRange && result.kind == KindInt
	case KindUint:
		result, isInRange = calculateExact(operator, left, right).roundToInteger()
		typeName, isInRange = "BIGINT UNSIGNED", isInRange && !result.isNegative()
		result.kind = KindUint
	case KindDecimal:
		result = calculateExact(operator, left, right)
		typeName, isInRange = "DECIMAL", len(result.text) <= maxDecimalDigits && result.scale <= maxDecimalDigits
	case KindDouble:
		result = NewDouble(calculateDouble(operator, left.ToDouble(), right.ToDouble()))
		typeName, isInRange = "DOUBLE", !math.IsInf(result.Float(), 0)
	}
	if !isInRange {
		return Value{}, sqlerror.New(sqlerror.ArithmeticOverflow, "%s value is out of range in '(%s %c %s)'", typeName, left, operator, right)
	}
	return result, nil
}

func calculateDouble(operator byte, left, right float64) float64 {
	switch operator {
	case '+':
		return left + right
	case '-':
		return left - right
	case '/':
		return left / right
	default:
		return left * right
	}
}

// calculateExact returns the unrounded result as a decimal.
func calculateExact(operator byte, left, right Value) Value {
	scale := left.Scale() + right.Scale()
	if operator != '*' && scale != 0 {
		scale = max(left.Scale(), right.Scale())
		left, right = left.Rescale(scale), right.Rescale(scale)
	}
	leftNumber, isLeftSmall := left.GetSmallCoefficient()
	rightNumber, isRightSmall := right.GetSmallCoefficient()
	var result int64
	var fits bool
	var calculateBig func(result, left, right *big.Int) *big.Int
	switch operator {
	case '+':
		result = leftNumber + rightNumber
		fits, calculateBig = (result > leftNumber) == (rightNumber > 0), (*big.Int).Add
	case '-':
		result = leftNumber - rightNumber
		fits, calculateBig = (result < leftNumber) == (rightNumber > 0), (*big.Int).Sub
	default:
		result, fits = multiplyInt64(leftNumber, rightNumber)
		calculateBig = (*big.Int).Mul
	}
	if isLeftSmall && isRightSmall && fits {
		return NewDecimal(result, scale)
	}
	return NewBigDecimal(calculateBig(new(big.Int), left.GetCoefficient(), right.GetCoefficient()), scale)
}

// multiplyInt64 reports false if the product's magnitude exceeds math.MaxInt64.
func multiplyInt64(left, right int64) (int64, bool) {
	high, low := bits.Mul64(uint64(max(left, -left)), uint64(max(right, -right)))
	return left * right, high == 0 && low <= math.MaxInt64
}
