package rowcodec

import (
	"math"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// maxFloatingWidth limits M in FLOAT(M,D) and DOUBLE(M,D).
const maxFloatingWidth = 255

// IsFixedFloating reports whether the type is FLOAT(M,D) or DOUBLE(M,D). Their values have the scale D, which is above 0.
func (t *Type) IsFixedFloating() bool {
	return t.Scale > 0 && (t.ValueKind == KindFloat || t.ValueKind == KindDouble)
}

// NewFixedFloat is NewFixedDouble for a single-precision number.
func NewFixedFloat(number float32, scale int) Value {
	value := NewFloat(number)
	value.scale = uint8(scale)
	return value
}

// RoundToScale rounds number with the operations of MySQL. The invariant of Convert applies to it: the conversions
// to float64 prevent fused operations, with which replicas on different processors would disagree.
func RoundToScale(number float64, scale int) float64 {
	unit, integer := math.Pow10(scale), math.Floor(number)
	return integer + float64(math.RoundToEven(float64((number-integer)*unit))/unit)
}

func (t *Type) convertFixedFloating(number float64, kind Kind) (Value, sqlerror.Code) {
	number = RoundToScale(number, t.Scale)
	limit := t.getFixedLimit()
	if t.ValueKind == KindDouble {
		return requireRange(NewFixedDouble(number, t.Scale), math.Abs(number) <= limit)
	}
	if limit = min(limit, math.MaxFloat32); kind == KindFloat { // A converted value stays valid, although single precision may have raised it.
		limit = max(limit, float64(float32(limit)))
	}
	return requireRange(NewFixedFloat(float32(number), t.Scale), math.Abs(number) <= limit)
}

// RestoreFloatLimit returns value, unless that is the limit of a FLOAT(M,D) as a query prints it. Single precision
// can raise the limit to a number that ConvertInput refuses, such as 100000000.00 in FLOAT(10,2), and accepts as a FLOAT.
func (t *Type) RestoreFloatLimit(value Value) Value {
	if t.ValueKind != KindFloat || !t.IsFixedFloating() {
		return value
	}
	number := value
	if value.kind.IsString() {
		number, _ = ParseNumber(value.text)
	}
	if !number.kind.IsNumber() || math.Abs(number.ToDouble()) <= t.getFixedLimit() {
		return value
	} else if rounded := float32(number.ToDouble()); max(rounded, -rounded) == float32(t.getFixedLimit()) {
		return NewFloat(rounded)
	}
	return value
}

func (t *Type) getFixedLimit() float64 {
	if t.Length == 0 { // The type of an expression has no length.
		return math.MaxFloat64
	}
	return math.Pow10(int(t.Length)-t.Scale) - float64(1/math.Pow10(t.Scale))
}
