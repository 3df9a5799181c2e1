package rowcodec

import (
	"cmp"
	"math"
	"math/big"
	"strconv"
	"strings"
)

// Limits of the DECIMAL type.
const (
	MaxDecimalPrecision = 65
	MaxDecimalScale     = 30
)

// maxDecimalDigits is MySQL's limit for intermediate results and literals.
const maxDecimalDigits = 81

var powersOfTen = [...]int64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18}

// NewDecimal returns coefficient / 10^scale.
func NewDecimal(coefficient int64, scale int) Value {
	return Value{kind: KindDecimal, scale: uint8(scale), number: uint64(coefficient)}
}

// NewBigDecimal returns coefficient / 10^scale, for a scale from 0 to 255.
func NewBigDecimal(coefficient *big.Int, scale int) Value {
	if coefficient.IsInt64() {
		return NewDecimal(coefficient.Int64(), scale)
	}
	return Value{kind: KindDecimal, scale: uint8(scale), text: coefficient.String()}
}

// GetSmallCoefficient returns v * 10^Scale of an exact number, if that fits in an int64.
func (v Value) GetSmallCoefficient() (int64, bool) {
	return v.Int(), v.text == "" && (v.kind != KindUint || v.Int() >= 0)
}

// GetCoefficient returns v * 10^Scale of an exact number.
func (v Value) GetCoefficient() *big.Int {
	switch {
	case v.text != "":
		coefficient, _ := new(big.Int).SetString(v.text, 10)
		return coefficient
	case v.kind == KindUint:
		return new(big.Int).SetUint64(v.number)
	default:
		return big.NewInt(v.Int())
	}
}

// isNegative reports whether an exact number is below zero.
func (v Value) isNegative() bool {
	if v.text != "" {
		return v.text[0] == '-'
	}
	return v.kind != KindUint && v.Int() < 0
}

// appendDigits appends the absolute value of an exact number's coefficient.
func (v Value) appendDigits(buffer []byte) []byte {
	switch {
	case v.text != "":
		return append(buffer, strings.TrimPrefix(v.text, "-")...)
	case v.isNegative():
		return strconv.AppendUint(buffer, -v.number, 10)
	default:
		return strconv.AppendUint(buffer, v.number, 10)
	}
}

// CountDigits returns the number of digits in an exact number's coefficient.
func (v Value) CountDigits() int {
	var buffer [24]byte
	return len(v.appendDigits(buffer[:0]))
}

// Rescale returns an exact number as a decimal with scale fractional digits,
// rounded half away from zero.
func (v Value) Rescale(scale int) Value {
	shift := scale - v.Scale()
	if coefficient, ok := v.GetSmallCoefficient(); ok && max(shift, -shift) < len(powersOfTen) {
		if shift < 0 {
			divisor := powersOfTen[-shift]
			return NewDecimal(coefficient/divisor+coefficient%divisor*2/divisor, scale)
		}
		if product, ok := multiplyInt64(coefficient, powersOfTen[shift]); ok {
			return NewDecimal(product, scale)
		}
	}
	coefficient := v.GetCoefficient()
	power := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(max(shift, -shift))), nil)
	if shift >= 0 {
		return NewBigDecimal(coefficient.Mul(coefficient, power), scale)
	}
	quotient, remainder := coefficient.QuoRem(coefficient, power, new(big.Int))
	return NewBigDecimal(quotient.Add(quotient, remainder.Quo(remainder.Lsh(remainder, 1), power)), scale)
}

// roundToInteger rounds an exact number to KindInt, or to KindUint above that
// range. It reports false if neither holds the result.
func (v Value) roundToInteger() (Value, bool) {
	if v.kind == KindDecimal {
		v = v.Rescale(0)
	}
	if number, ok := v.GetSmallCoefficient(); ok {
		return NewInt(number), true
	}
	if v.kind == KindUint {
		return v, true
	}
	number, err := strconv.ParseUint(v.text, 10, 64)
	return NewUint(number), err == nil
}

func compareExact(left, right Value) int {
	if left.scale != right.scale {
		scale := max(left.Scale(), right.Scale())
		left, right = left.Rescale(scale), right.Rescale(scale)
	}
	leftNumber, isLeftSmall := left.GetSmallCoefficient()
	rightNumber, isRightSmall := right.GetSmallCoefficient()
	if isLeftSmall && isRightSmall {
		return cmp.Compare(leftNumber, rightNumber)
	}
	return left.GetCoefficient().Cmp(right.GetCoefficient())
}

// convertDoubleToDecimal returns the shortest decimal that parses to number.
func convertDoubleToDecimal(number float64) (Value, bool) {
	if math.IsNaN(number) || math.IsInf(number, 0) {
		return Value{}, false
	}
	parsed, _ := scanNumber(strconv.FormatFloat(number, 'e', -1, 64))
	return parsed.toDecimal()
}
