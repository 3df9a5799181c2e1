package scalar

import (
	"fmt"
	"math"
	"math/big"
	"strconv"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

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
	operand, digitCount := arguments[0], NewConstant(rowcodec.NewInt(0))
	if !operand.Kind.IsExact() {
		operand = c.toDouble(operand)
	}
	if len(arguments) > 1 {
		digitCount = arguments[1]
	}
	resultType := operand.getNumericType()
	hasFixedScale := digitCount.isKnown() && !digitCount.readsParameter
	if hasFixedScale && resultType.Kind == rowcodec.KindDecimal {
		scale := c.getConstantValue(digitCount)
		resultType.Scale = int(min(max(scale.Int(), 0), int64(resultType.Scale)))
	}
	rounded := newStrictFunction(
		resultType,
		[]*Expression{operand.GetUnrounded(), digitCount},
		func(values []Value) (Value, error) {
			const maxDigitCount = 309 // A larger power of ten is infinite too.
			scale := int(min(max(values[1].Int(), -maxDigitCount), maxDigitCount))
			if !values[0].Kind().IsExact() {
				return newFiniteDouble(r.applyToDouble(values[0].Float(), scale))
			}
			return r.applyToExact(values[0], scale, Type{Kind: resultType.Kind, Scale: min(max(scale, 0), resultType.Scale)})
		},
	)
	return newRoundedIf(resultType.Kind == rowcodec.KindDecimal && !hasFixedScale, rounded)
}

func (r rounding) applyToDouble(number float64, scale int) float64 {
	const maxExactExponent = 22
	factor := math.Pow10(max(scale, -scale))
	if max(scale, -scale) > maxExactExponent {
		factor, _ = strconv.ParseFloat(fmt.Sprint("1e", max(scale, -scale)), 64)
	}
	switch {
	case scale < 0 && math.IsInf(factor, 0):
		return 0
	case scale < 0:
		return r.roundDouble(number/factor) * factor
	case math.IsInf(factor, 0) || math.IsInf(number*factor, 0):
		return number
	}
	return r.roundDouble(number*factor) / factor
}

func (r rounding) applyToExact(value Value, scale int, resultType Type) (Value, error) {
	coefficient := value.GetCoefficient()
	if droppedCount := value.Scale() - scale; droppedCount > 0 {
		divisor := getPowerOfTen(droppedCount)
		quotient, remainder := new(big.Int).QuoRem(coefficient, divisor, new(big.Int))
		coefficient = quotient.Mul(
			quotient.Add(quotient, big.NewInt(int64(r.getAdjustment(remainder, divisor)))),
			divisor,
		)
	}
	switch {
	case resultType.Kind == rowcodec.KindDecimal:
		return rowcodec.NewBigDecimal(coefficient, value.Scale()).Rescale(resultType.Scale), nil
	case resultType.Kind == rowcodec.KindInt && coefficient.IsInt64():
		return rowcodec.NewInt(coefficient.Int64()), nil
	case resultType.Kind == rowcodec.KindUint && coefficient.IsUint64():
		return rowcodec.NewUint(coefficient.Uint64()), nil
	}
	return Value{}, sqlerror.New(
		sqlerror.ArithmeticOverflow,
		"BIGINT value is out of range in 'round(%s,%d)'",
		value,
		scale,
	)
}
