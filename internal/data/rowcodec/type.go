package rowcodec

import (
	"cmp"
	"math"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// Type is a compiled column type. It is immutable.
type Type struct {
	Kind     protocol.TypeKind
	Unsigned bool
	// See protocol.ColumnType.
	Length uint64
	Scale  int
	// Nil unless the type is a string or an enum.
	Collation  *Collation
	EnumValues []string
	// ValueKind is the kind of the type's converted values.
	ValueKind Kind

	// The range of an integer type.
	minimum int64
	maximum uint64
}

var integerBitCounts = map[protocol.TypeKind]int{
	protocol.TypeKind_TYPE_TINYINT:   8,
	protocol.TypeKind_TYPE_SMALLINT:  16,
	protocol.TypeKind_TYPE_MEDIUMINT: 24,
	protocol.TypeKind_TYPE_INT:       32,
	protocol.TypeKind_TYPE_BIGINT:    64,
}

// NewType validates and compiles a type.
func NewType(definition *protocol.ColumnType) (*Type, error) {
	t := &Type{
		Kind:       definition.GetKind(),
		Unsigned:   definition.GetUnsigned(),
		Length:     definition.GetLength(),
		Scale:      int(definition.GetScale()),
		EnumValues: definition.GetEnumValues(),
	}
	var err error
	maxScale := MaxDecimalScale
	switch t.Kind {
	case protocol.TypeKind_TYPE_DECIMAL:
		t.ValueKind = KindDecimal
	case protocol.TypeKind_TYPE_FLOAT:
		t.ValueKind = KindFloat
	case protocol.TypeKind_TYPE_DOUBLE:
		t.ValueKind = KindDouble
	case protocol.TypeKind_TYPE_CHAR, protocol.TypeKind_TYPE_VARCHAR, protocol.TypeKind_TYPE_TEXT:
		t.ValueKind = KindString
		t.Collation, err = LookupCollation(definition.Collation)
	case protocol.TypeKind_TYPE_ENUM:
		t.ValueKind = KindEnum
		t.Collation, err = LookupCollation(definition.Collation)
	case protocol.TypeKind_TYPE_JSON:
		t.ValueKind = KindString
		t.Collation, err = LookupCollation("utf8mb4_bin")
	case protocol.TypeKind_TYPE_BINARY, protocol.TypeKind_TYPE_VARBINARY, protocol.TypeKind_TYPE_BLOB:
		t.ValueKind, t.Collation = KindBytes, BinaryCollation
	case protocol.TypeKind_TYPE_DATE:
		t.ValueKind, maxScale = KindDate, 0
	case protocol.TypeKind_TYPE_DATETIME, protocol.TypeKind_TYPE_TIMESTAMP:
		t.ValueKind, maxScale = KindDateTime, maxTemporalScale
	case protocol.TypeKind_TYPE_TIME:
		t.ValueKind, maxScale = KindTime, maxTemporalScale
	case protocol.TypeKind_TYPE_BIT:
		err = t.setBitRange()
	default:
		err = t.setIntegerRange()
	}
	switch {
	case err != nil:
		return nil, err
	case t.Scale > maxScale && t.ValueKind.IsNumber():
		return nil, sqlerror.New(sqlerror.ScaleTooBig, "Too big scale %d specified for %s. Maximum is %d", t.Scale, t.GetName(), maxScale)
	case t.IsFixedFloating() && t.Length > maxFloatingWidth:
		return nil, newDisplayWidthError(t, maxFloatingWidth)
	case t.Scale > maxScale:
		return nil, sqlerror.New(sqlerror.PrecisionTooBig, "Too big precision %d specified for %s. Maximum is %d", t.Scale, t.GetName(), maxScale)
	case t.ValueKind == KindDecimal && t.Length > MaxDecimalPrecision:
		return nil, sqlerror.New(sqlerror.PrecisionTooBig, "Too big precision %d specified for DECIMAL. Maximum is %d", t.Length, MaxDecimalPrecision)
	case (t.ValueKind == KindDecimal || t.IsFixedFloating() && t.Length > 0) && t.Length < uint64(t.Scale):
		return nil, sqlerror.New(sqlerror.ScaleAbovePrecision, "For %s(M,D), M must be >= D, but M is %d and D is %d", t.GetName(), t.Length, t.Scale)
	}
	return t, nil
}

func (t *Type) setIntegerRange() error {
	bitCount, ok := integerBitCounts[t.Kind]
	if !ok {
		return sqlerror.New(sqlerror.NotSupported, "column type %s is not supported", t.GetName())
	}
	t.ValueKind, t.maximum = KindUint, math.MaxUint64>>(64-bitCount)
	if !t.Unsigned {
		t.ValueKind, t.minimum, t.maximum = KindInt, -1<<(bitCount-1), t.maximum>>1
	}
	return nil
}

// GetName returns the SQL keyword of the type, such as "VARCHAR".
func (t *Type) GetName() string { return strings.TrimPrefix(t.Kind.String(), "TYPE_") }

// GetMaxInteger returns the largest value of an integer type.
func (t *Type) GetMaxInteger() uint64 { return t.maximum }

// IsLargeObject reports whether the type is TEXT, BLOB or JSON.
func (t *Type) IsLargeObject() bool {
	return t.Kind == protocol.TypeKind_TYPE_TEXT || t.Kind == protocol.TypeKind_TYPE_BLOB || t.Kind == protocol.TypeKind_TYPE_JSON
}

// GetZeroValue returns the implicit default that existing rows get for a new NOT
// NULL column. It reports false for the types that have no valid zero value.
func (t *Type) GetZeroValue() (Value, bool) {
	switch {
	case t.ValueKind.HasDate() || t.Kind == protocol.TypeKind_TYPE_JSON:
		return Value{}, false
	case t.ValueKind == KindEnum:
		return t.getEnumValue(1)
	case t.Kind == protocol.TypeKind_TYPE_BINARY:
		return NewBytes(make([]byte, t.Length)), true
	case t.ValueKind == KindDecimal || t.ValueKind == KindTime || t.IsFixedFloating():
		return Value{kind: t.ValueKind, scale: uint8(t.Scale)}, true
	default:
		return Value{kind: t.ValueKind}, true
	}
}

func (t *Type) getEnumValue(ordinal uint64) (Value, bool) {
	if ordinal-1 >= uint64(len(t.EnumValues)) {
		return Value{}, false
	}
	return Value{kind: KindEnum, number: ordinal, text: t.EnumValues[ordinal-1]}, true
}

func (t *Type) findEnumValue(label string) (Value, bool) {
	for index, candidate := range t.EnumValues {
		if t.Collation.Compare(candidate, label) == 0 {
			return t.getEnumValue(uint64(index + 1))
		}
	}
	return Value{}, false
}

// Compare orders two converted values as ORDER BY does: NULL first, enums by ordinal.
func (t *Type) Compare(left, right Value) int {
	if left.kind == KindEnum && right.kind == KindEnum {
		return cmp.Compare(left.number, right.number)
	}
	order, _ := Compare(left, right, t.Collation)
	return order
}

// Compare orders two numbers, two strings, two dates or datetimes, or two times
// as MySQL's comparison operators do. For other pairs, NULL included, it
// reports false and orders by kind. collation is needed only for strings.
func Compare(left, right Value, collation *Collation) (order int, ok bool) {
	switch {
	case left.kind.IsExact() && right.kind.IsExact():
		return compareExact(left, right), true
	case left.kind.IsNumber() && right.kind.IsNumber():
		return cmp.Compare(left.ToDouble(), right.ToDouble()), true
	case left.kind.IsString() && right.kind.IsString() && collation != nil:
		return collation.Compare(left.text, right.text), true
	case left.kind.HasDate() && right.kind.HasDate(), left.kind == KindTime && right.kind == KindTime:
		return cmp.Compare(left.Int(), right.Int()), true
	default:
		return cmp.Compare(left.kind, right.kind), false
	}
}
