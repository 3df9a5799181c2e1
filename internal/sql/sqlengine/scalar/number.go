package scalar

import (
	"cmp"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/precisemath"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

var numberFunctions = map[string]builtin{
	"abs":          {"a", newAbsoluteValue},
	"sign":         {"f", newSign},
	"round":        {"a?i", roundToNearest.newCall},
	"truncate":     {"ai", roundToZero.newCall},
	"floor":        {"a", roundDown.newIntegerCall},
	"ceil ceiling": {"a", roundUp.newIntegerCall},
	"mod": {"aa", func(c Compiler, arguments []*Expression) *Expression {
		return c.newArithmetic("%", arguments[0], arguments[1])
	}},
	"pi": {
		"",
		func(Compiler, []*Expression) *Expression { return NewConstant(rowcodec.NewFixedDouble(math.Pi, 6)) },
	},
	"sqrt":       {"f", newMathFunction(math.Sqrt)},
	"exp":        {"f", newMathFunction(precisemath.Exp)},
	"sin":        {"f", newAngleFunction(precisemath.Sin)},
	"cos":        {"f", newAngleFunction(precisemath.Cos)},
	"tan":        {"f", newAngleFunction(precisemath.Tan)},
	"asin":       {"f", newMathFunction(precisemath.Asin)},
	"acos":       {"f", newMathFunction(precisemath.Acos)},
	"cot":        {"f", newAngleFunction(func(angle float64) float64 { return 1 / precisemath.Tan(angle) })},
	"degrees":    {"f", newMathFunction(func(angle float64) float64 { return angle*(180/math.Pi) + 0 })},
	"radians":    {"f", newMathFunction(func(angle float64) float64 { return angle*(math.Pi/180) + 0 })},
	"atan atan2": {"f?f", newArcTangent},
	"pow power":  {"ff", newPower},
	"ln":         {"f", newLogarithm(precisemath.Log)},
	"log":        {"f?f", newLogarithm(precisemath.Log)},
	"log2":       {"f", newLogarithm(precisemath.Log2)},
	"log10":      {"f", newLogarithm(precisemath.Log10)},
	"rand":       {"?u", newRandom},
	"format":     {"ai?s", newNumberFormat},
	"conv":       {"aii", newRadixConversion},
	"bin":        {"a", newRadixFormat(2)},
	"oct":        {"a", newRadixFormat(8)},
	"bit_count":  {"a", newBitCount},
}

// newFiniteDouble returns NULL for NaN, and an error for an infinity.
func newFiniteDouble(number float64) (Value, error) {
	switch {
	case math.IsNaN(number):
		return Value{}, nil
	case math.IsInf(number, 0):
		return Value{}, errDoubleOverflow
	}
	return rowcodec.NewDouble(number), nil
}

var errDoubleOverflow = sqlerror.New(sqlerror.ArithmeticOverflow, "DOUBLE value is out of range")

func newMathFunction(compute func(float64) float64) callBuilder {
	return func(_ Compiler, arguments []*Expression) *Expression {
		return newUnaryFunction(doubleType, arguments[0], func(value Value) (Value, error) {
			return newFiniteDouble(compute(value.Float()))
		})
	}
}

func newAngleFunction(compute func(float64) float64) callBuilder {
	return func(_ Compiler, arguments []*Expression) *Expression {
		return newUnaryFunction(doubleType, arguments[0], func(value Value) (Value, error) {
			if math.Abs(value.Float()) > precisemath.MaxAngle {
				return Value{}, syntax.NewUnsupportedError("an angle as large as %s", value)
			}
			return newFiniteDouble(compute(value.Float()))
		})
	}
}

func newArcTangent(c Compiler, arguments []*Expression) *Expression {
	if len(arguments) == 1 {
		arguments = append(arguments, NewConstant(rowcodec.NewDouble(1)))
	}
	return newStrictFunction(doubleType, arguments, func(values []Value) (Value, error) {
		return newFiniteDouble(precisemath.Atan2(values[0].Float(), values[1].Float()))
	})
}

func newPower(_ Compiler, arguments []*Expression) *Expression {
	return newStrictFunction(doubleType, arguments, func(values []Value) (Value, error) {
		if power := precisemath.Pow(values[0].Float(), values[1].Float()); !math.IsNaN(power) {
			return newFiniteDouble(power)
		}
		return Value{}, errDoubleOverflow
	})
}

// newLogarithm builds a logarithm, whose base is the first argument if there are two.
func newLogarithm(compute func(float64) float64) callBuilder {
	return func(c Compiler, arguments []*Expression) *Expression {
		return newStrictFunction(doubleType, arguments, func(values []Value) (Value, error) {
			switch base, number := values[0].Float(), values[len(values)-1].Float(); {
			case number <= 0 || base <= 0 || len(values) == 2 && base == 1:
				return Value{}, c.warn(sqlerror.InvalidLogarithm, "Invalid argument for logarithm")
			case len(values) == 2:
				return newFiniteDouble(compute(number) / compute(base))
			default:
				return newFiniteDouble(compute(number))
			}
		})
	}
}

func newAbsoluteValue(c Compiler, arguments []*Expression) *Expression {
	operand := c.toUnaryOperand(arguments[0])
	absolute := newUnaryFunction(operand.getNumericType(), operand.getUnpadded(), func(value Value) (Value, error) {
		switch {
		case !value.Kind().IsExact():
			return rowcodec.NewFixedDouble(math.Abs(value.Float()), value.Scale()), nil
		case value.ToDouble() < 0:
			if operand.Kind == rowcodec.KindDecimal {
				value = value.Rescale(value.Scale()) // The branch of a conditional can be an integer.
			}
			return rowcodec.Negate(value)
		}
		return value, nil
	})
	return newRoundedIf(operand.Kind == rowcodec.KindDecimal, absolute)
}

func newSign(_ Compiler, arguments []*Expression) *Expression {
	return newUnaryFunction(integerType, arguments[0], func(value Value) (Value, error) {
		return rowcodec.NewInt(int64(cmp.Compare(value.Float(), 0))), nil
	})
}

// newRandom builds RAND. A seed gives MySQL's sequence, which restarts for each row unless the seed is a constant.
func newRandom(c Compiler, arguments []*Expression) *Expression {
	const modulus = 1<<30 - 1
	var first, second uint64
	isSeeded := false
	c.AddReset(func() { isSeeded = false })
	c.HasRandomSequence = c.HasRandomSequence || len(arguments) > 0 && arguments[0].IsConstant()
	return newFunction(doubleType, append(arguments, newVolatileOperand()), func(values []Value) (Value, error) {
		if len(arguments) == 0 {
			return rowcodec.NewDouble(rand.Float64()), nil
		}
		if seed := uint32(values[0].Int()); !isSeeded {
			first, second = uint64(seed*0x10001+55555555)%modulus, uint64(seed*0x10000001)%modulus
			isSeeded = arguments[0].IsConstant()
		}
		first = (first*3 + second) % modulus
		second = (first + second + 33) % modulus
		return rowcodec.NewDouble(float64(first) / modulus), nil
	})
}

// newNumberFormat builds FORMAT.
func newNumberFormat(c Compiler, arguments []*Expression) *Expression {
	if len(arguments) > 2 {
		return c.Fail(syntax.NewUnsupportedError("FORMAT with a locale"))
	}
	arguments[0] = c.toUnaryOperand(arguments[0]).GetUnrounded()
	return newStrictFunction(c.getTextType(), arguments, func(values []Value) (Value, error) {
		var text string
		switch number, scale := values[0], int(min(max(int32(values[1].Int()), 0), rowcodec.MaxDecimalScale)); {
		case number.Kind().IsExact():
			decimal, err := Type{Kind: rowcodec.KindDecimal, Scale: scale}.Cast(number)
			if text = decimal.String(); err != nil {
				return Value{}, err
			}
		case scale == 0:
			text = strconv.FormatFloat(math.RoundToEven(number.Float()), 'f', -1, 64)
		default:
			text = rowcodec.NewFixedDouble(roundToNearest.applyToDouble(number.Float(), scale), scale).String()
		}
		integer, _, _ := strings.Cut(text, ".")
		for offset := len(integer) - 3; offset > 0 && text[offset-1] != '-'; offset -= 3 {
			text = text[:offset] + "," + text[offset:]
		}
		return rowcodec.NewString(text), nil
	})
}

// newRadixFormat builds BIN or OCT.
func newRadixFormat(base int64) callBuilder {
	return func(c Compiler, arguments []*Expression) *Expression {
		bases := []*Expression{NewConstant(rowcodec.NewInt(10)), NewConstant(rowcodec.NewInt(base))}
		return newRadixConversion(c, append(arguments, bases...))
	}
}

// newRadixConversion builds CONV. A negative base stands for signed numbers.
func newRadixConversion(c Compiler, arguments []*Expression) *Expression {
	if arguments[0].Kind != rowcodec.KindHex {
		arguments[0] = c.toText(arguments[0])
	}
	isBase := func(base int64) bool { return max(base, -base) >= 2 && max(base, -base) <= 36 }
	return newStrictFunction(c.getTextType(), arguments, func(values []Value) (Value, error) {
		text, from, to := getText(values[0]), values[1].Int(), values[2].Int()
		if text == "" || !isBase(from) || !isBase(to) {
			return Value{}, nil
		}
		bits, _ := parseIntegerPrefix(text, int(max(from, -from)))
		switch isNegative := strings.HasPrefix(strings.TrimLeft(text, whitespace), "-"); {
		case values[0].Kind() == rowcodec.KindHex:
			number, err := c.readNumber(values[0])
			if bits = number.Uint(); err != nil {
				return Value{}, err
			}
		case from < 0 && !isNegative:
			bits = min(bits, math.MaxInt64)
		case from > 0 && isNegative && bits == 1<<63:
			return Value{}, newIntegerRangeError(values[0])
		}
		if to < 0 {
			return rowcodec.NewString(strings.ToUpper(strconv.FormatInt(int64(bits), int(-to)))), nil
		}
		return rowcodec.NewString(strings.ToUpper(strconv.FormatUint(bits, int(to)))), nil
	})
}
