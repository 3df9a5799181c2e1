package scalar

import (
	"cmp"
	"math"
	"math/big"
	"strconv"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/data/temporal"
)

// This file holds the implicit conversions to numbers. Each warns where MySQL does,
// which in a write is an error, so that "DELETE ... WHERE name = 0" deletes nothing.

const whitespace = " \t\n\v\f\r"

// toNumeric converts operand as arithmetic does.
func (c Compiler) toNumeric(operand *Expression) *Expression {
	c.refuseInvalidTemporalAsNumber(operand)
	if bound := operand.boundValue; bound != nil && bound.isTemporal() {
		operand = newOperation(operand.Type, []*Expression{bound}, bound.Evaluate)
	} else if operand.isInvalidTemporal() {
		operand = bound
	}
	switch resultType := operand.getNumericType(); {
	case operand.Kind.IsNumber() || operand.Kind == rowcodec.KindNull:
		return operand
	case resultType.Kind == rowcodec.KindDouble:
		return c.toDouble(operand)
	case resultType.Kind == rowcodec.KindDecimal:
		// MySQL holds fractional seconds with six digits, which extends a quotient.
		return newRoundedIf(true, newConversion(resultType, operand, func(value Value) (Value, error) {
			number, err := c.readNumber(value)
			if value.Int()%time.Second.Microseconds() == 0 {
				return number.Rescale(0), err
			}
			return number.Rescale(temporal.MaxScale), err
		}))
	default:
		return newConversion(resultType, operand, c.readNumber)
	}
}

// toUnaryOperand converts the operand of "-", ABS or FORMAT, for which a date or time is a double.
func (c Compiler) toUnaryOperand(operand *Expression) *Expression {
	if resultType := (Type{Kind: rowcodec.KindDouble, Scale: operand.Scale}); !operand.Kind.IsNumber() &&
		!c.isUntyped(operand) {
		return newUnaryFunction(resultType, c.toDouble(operand), resultType.Cast)
	}
	return operand
}

func (c Compiler) toDouble(operand *Expression) *Expression {
	c.refuseInvalidTemporalAsNumber(operand)
	if operand.Type == doubleType {
		return operand
	}
	return newConversion(doubleType, operand, func(value Value) (Value, error) {
		number, err := c.readNumber(value)
		return rowcodec.NewDouble(number.ToDouble()), err
	})
}

// toDecimal keeps the scale of each value, whatever the result's type says.
func (c Compiler) toDecimal(operand *Expression) *Expression {
	c.refuseInvalidTemporalAsNumber(operand)
	if operand.Kind.IsExact() {
		return operand.GetUnrounded()
	}
	return newConversion(Type{Kind: rowcodec.KindDecimal}, operand, func(value Value) (Value, error) {
		value, err := c.unwrapJSON(value)
		if err == nil && isBlank(value) {
			err = c.warnTruncated("DECIMAL", value)
		} else if err == nil {
			_, err = c.readNumber(value)
		}
		if decimal, ok := value.ToDecimal(); ok || err != nil {
			return decimal, err
		}
		return newLargestDecimal(value, rowcodec.MaxDecimalPrecision, 0), c.warnTruncated("DECIMAL", value)
	})
}

// newLargestDecimal returns the DECIMAL(precision, scale) of greatest magnitude with the sign of value.
func newLargestDecimal(value Value, precision, scale int) Value {
	largest := new(big.Int).Sub(getPowerOfTen(precision), big.NewInt(1))
	if value.ToDouble() < 0 {
		largest.Neg(largest)
	}
	return rowcodec.NewBigDecimal(largest, scale)
}

// toBits converts operand to 64 bits, in two's complement if it is negative.
func (c Compiler) toBits(operand *Expression) *Expression {
	c.refuseInvalidTemporalAsNumber(operand)
	return newUnaryFunction(unsignedType, operand.getIntegerSource(), func(value Value) (Value, error) {
		integer, err := c.readInteger(value)
		return rowcodec.NewUint(integer.Uint()), err
	})
}

// toInteger converts a count or a position, saturating at the range of int64.
func (c Compiler) toInteger(operand *Expression) *Expression {
	c.refuseInvalidTemporalAsNumber(operand)
	if operand.Kind == rowcodec.KindInt && operand.boundValue == nil {
		return operand
	}
	return newUnaryFunction(integerType, operand.getIntegerSource(), func(value Value) (Value, error) {
		integer, err := c.readInteger(value)
		if integer.Kind() == rowcodec.KindUint {
			if integer.Uint() > math.MaxInt64 && value.Kind() == rowcodec.KindString {
				// MySQL would take it for negative.
				return Value{}, newIntegerRangeError(value)
			}
			integer = rowcodec.NewInt(int64(min(integer.Uint(), math.MaxInt64)))
		}
		return integer, err
	})
}

// toCondition converts operand for a test of its truth.
func (c Compiler) toCondition(operand *Expression) *Expression {
	if operand.IsJSON {
		return c.NewComparison(expression.NotEqual, operand, NewConstant(rowcodec.NewInt(0)))
	}
	return c.toNumeric(operand).GetUnrounded()
}

// newConversion applies convert to the unrounded value of operand, or of the branch that it selects.
func newConversion(resultType Type, operand *Expression, convert func(Value) (Value, error)) *Expression {
	if operand.uncast != nil {
		operand = operand.uncast
	}
	return newUnaryFunction(resultType, operand.GetUnrounded(), convert)
}

// getBranchValue returns uncast only for IF and CASE. MySQL reads an integer from the text of a computed date.
func (e *Expression) getBranchValue() *Expression {
	if e.uncast != nil && e.uncast.Kind == e.Kind {
		return e.uncast
	}
	return e.GetUnrounded()
}

// getIntegerSource returns the expression from which MySQL reads e as an integer.
func (e *Expression) getIntegerSource() *Expression {
	return cmp.Or(e.integer, e.getBoundValue().getBranchValue())
}

// truncateForIntegers makes a number lose its fraction, instead of being rounded, where it is read as an integer.
func (c Compiler) truncateForIntegers(number *Expression) *Expression {
	number.integer = roundToZero.newCall(c, []*Expression{number})
	return number
}

func newIntegerRangeError(value Value) error {
	return sqlerror.New(sqlerror.ArithmeticOverflow, "BIGINT value is out of range in '%.70s'", value)
}

func (e *Environment) warnTruncated(typeName string, value Value) error {
	return e.warn(sqlerror.IncorrectTemporalValue, "Truncated incorrect %s value: '%.60s'", typeName, value)
}

// unwrapJSON returns the scalar in a JSON value, or 0 if it has none. Other values pass unchanged.
func (e *Environment) unwrapJSON(value Value) (Value, error) {
	if !value.IsJSON() {
		return value, nil
	}
	if content := value.GetJSONScalar(); !content.IsNull() {
		return content, nil
	}
	return rowcodec.NewInt(0), e.warn(sqlerror.InvalidJSONCast, "Invalid JSON value for CAST to a number: %.60s", value)
}

func isBlank(value Value) bool {
	isString := value.Kind() == rowcodec.KindString || value.Kind() == rowcodec.KindBytes
	return isString && strings.Trim(value.Text(), " ") == ""
}

func (e *Environment) readNumber(value Value) (Value, error) {
	value, err := e.unwrapJSON(value)
	number, isComplete := value.ToNumber()
	switch {
	case isComplete:
	case value.Kind() == rowcodec.KindHex:
		err = sqlerror.New(
			sqlerror.ArithmeticOverflow,
			"BIGINT UNSIGNED value is out of range in x'%.30x'",
			value.Text(),
		)
	case !isBlank(value):
		err = e.warnTruncated("DOUBLE", value)
	}
	return number, err
}

// readInteger returns KindInt or KindUint. It rounds a number, but cuts a string at its first non-digit.
func (e *Environment) readInteger(value Value) (Value, error) {
	value, err := e.unwrapJSON(value)
	switch value.Kind() {
	case rowcodec.KindInt, rowcodec.KindUint:
		return value, err
	case rowcodec.KindString, rowcodec.KindBytes:
		bits, isComplete := parseIntegerPrefix(value.Text(), 10)
		if !isComplete {
			err = e.warnTruncated("INTEGER", value)
		}
		if strings.HasPrefix(strings.TrimLeft(value.Text(), whitespace), "-") {
			return rowcodec.NewInt(int64(bits)), err
		}
		return rowcodec.NewUint(bits), err
	case rowcodec.KindDateTime:
		if value = rowcodec.NewDateTime(value.Time().Round(time.Second), 0); !temporal.IsInRange(value.Time()) {
			return Value{}, sqlerror.New(sqlerror.ArithmeticOverflow, "DATETIME value is out of range in '%s'", value)
		}
	case rowcodec.KindTime:
		value = rowcodec.NewTime(value.Duration().Round(time.Second), 0)
	}
	number, err := e.readNumber(value)
	rounded := math.RoundToEven(number.ToDouble())
	switch {
	case number.Kind().IsInteger():
		return number, err
	case number.Kind() == rowcodec.KindDecimal:
		if integer, fits := number.Rescale(0).GetSmallCoefficient(); fits {
			return rowcodec.NewInt(integer), nil
		}
		err = e.warnTruncated("DECIMAL", value)
	case math.Abs(rounded) < 1<<63:
		return rowcodec.NewInt(int64(rounded)), nil
	default:
		// MySQL saturates, wraps or fails, depending on what computed the double.
		err = newIntegerRangeError(value)
	}
	if rounded < 0 {
		return rowcodec.NewInt(math.MinInt64), err
	}
	return rowcodec.NewInt(math.MaxInt64), err
}

// parseIntegerPrefix returns two's complement bits. It saturates at math.MinInt64 and math.MaxUint64.
func parseIntegerPrefix(text string, base int) (bits uint64, isComplete bool) {
	text, isNegative := strings.CutPrefix(strings.TrimLeft(text, whitespace), "-")
	if !isNegative {
		text = strings.TrimPrefix(text, "+")
	}
	const digits = "00112233445566778899aAbBcCdDeEfFgGhHiIjJkKlLmMnNoOpPqQrRsStTuUvVwWxXyYzZ"
	rest := strings.TrimLeft(text, digits[:2*base])
	bits, err := strconv.ParseUint(text[:len(text)-len(rest)], base, 64)
	if isComplete = err == nil && strings.TrimLeft(rest, " ") == ""; isNegative {
		return -min(bits, 1<<63), isComplete && bits <= 1<<63
	}
	return bits, isComplete
}
