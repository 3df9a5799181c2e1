package scalar

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// Type is the static type of an expression.
type Type struct {
	Kind rowcodec.Kind
	// Scale is the number of fractional digits of a decimal, datetime or time. A
	// floating-point number has one only if it derives from FLOAT(M,D), DOUBLE(M,D) or PI().
	Scale int
	// Collation is set for the string kinds.
	Collation    *rowcodec.Collation
	coercibility int
	// yieldsCollation marks a user variable with the session's collation, which loses against another collation
	// of equal rank. MySQL reports a conflict, which its defaults avoid but hotsplit's differ from most drivers'.
	yieldsCollation bool
	IsJSON          bool
	// location is set for a TIMESTAMP that is read in a time zone other than UTC.
	location *time.Location
	// isBoolean marks an integer that is a truth value.
	isBoolean bool
	// isNarrowUnsigned marks a merge of unsigned types of fewer than 64 bits.
	isNarrowUnsigned bool
	// Schema, if set, has the column whose unchanged values these are.
	Schema            *rowcodec.Schema
	SchemaColumnIndex int
	// IsNullable says that the values can be NULL even if that column cannot.
	IsNullable bool
}

var (
	integerType      = Type{Kind: rowcodec.KindInt}
	booleanType      = Type{Kind: rowcodec.KindInt, isBoolean: true}
	unsignedType     = Type{Kind: rowcodec.KindUint}
	doubleType       = Type{Kind: rowcodec.KindDouble}
	bytesType        = Type{Kind: rowcodec.KindBytes, Collation: rowcodec.BinaryCollation, coercibility: coercibilityLiteral}
	defaultCollation = mustLookupCollation(rowcodec.DefaultCollationName)
	textType         = Type{Kind: rowcodec.KindString, Collation: defaultCollation, coercibility: coercibilityLiteral}
	jsonType         = Type{Kind: rowcodec.KindString, Collation: mustLookupCollation("utf8mb4_bin"), coercibility: coercibilityColumn, IsJSON: true}
)

func mustLookupCollation(name string) *rowcodec.Collation {
	collation, err := rowcodec.LookupCollation(name)
	if err != nil {
		panic(err)
	}
	return collation
}

func getValueType(value Value) Type {
	switch value.Kind() {
	case rowcodec.KindString, rowcodec.KindEnum:
		return textType
	case rowcodec.KindBytes, rowcodec.KindHex:
		result := bytesType
		result.Kind = value.Kind()
		return result
	}
	return Type{Kind: value.Kind(), Scale: value.Scale()}
}

// GetDerivedType returns the type of a derived table's column with values of type t. As in MySQL, it keeps their coercibility.
func (t Type) GetDerivedType() Type {
	t.IsNullable, t.isBoolean = true, false
	return t
}

// ListTypes returns the type of each expression.
func ListTypes(expressions []*Expression) []Type {
	types := make([]Type, len(expressions))
	for index, current := range expressions {
		types[index] = current.Type
	}
	return types
}

// getNumericType returns the type of rowcodec.Value.ToNumber.
func (t Type) getNumericType() Type {
	switch {
	case t.Kind.IsExact() || t.Kind == rowcodec.KindDouble:
		return Type{Kind: t.Kind, Scale: t.Scale}
	case t.Kind == rowcodec.KindFloat:
		return Type{Kind: rowcodec.KindDouble, Scale: t.Scale}
	case t.Kind == rowcodec.KindHex:
		return unsignedType
	case !t.isTemporal():
		return doubleType
	case t.Scale > 0:
		return Type{Kind: rowcodec.KindDecimal, Scale: t.Scale}
	}
	return integerType
}

func (t Type) isTemporal() bool { return t.Kind.HasDate() || t.Kind == rowcodec.KindTime }

func (t Type) isBinary() bool { return t.Kind == rowcodec.KindBytes || t.Kind == rowcodec.KindHex }

// isFloating reports whether t is a number without a fixed count of fractional digits.
func (t Type) isFloating() bool { return t.Kind.IsNumber() && !t.Kind.IsExact() && t.Scale == 0 }

// isFixedFloating reports whether t is a FLOAT or DOUBLE with a fixed count of fractional digits.
func (t Type) isFixedFloating() bool { return t.Kind.IsNumber() && !t.Kind.IsExact() && t.Scale > 0 }

// MergeTypes returns the type that holds values of all types, as for CASE or UNION.
func MergeTypes(types ...Type) Type {
	var result Type
	isJSON, isFloat, isFloating, fitsSigned := true, true, false, true
	for _, other := range types {
		if other.Kind == rowcodec.KindNull {
			continue
		}
		fitsSigned = fitsSigned && (other.Kind == rowcodec.KindInt || other.fitsSignedInteger())
		isJSON = isJSON && other.IsJSON
		isFloat, isFloating = isFloat && other.mergesToFloat(isFloating || result.isFixedFloating()), isFloating || other.isFloating()
		if result.Kind == rowcodec.KindNull || other.location == nil {
			result.location = other.location
		}
		result.Kind, result.Scale = mergeKinds(result.Kind, other.Kind), max(result.Scale, other.Scale)
	}
	switch {
	case result.Kind == rowcodec.KindString:
		stringType, _ := getStringType(types...)
		stringType.IsJSON = isJSON
		return stringType
	case fitsSigned && result.Kind == rowcodec.KindDecimal:
		return integerType
	case result.Kind == rowcodec.KindUint:
		result.isNarrowUnsigned = fitsSigned
	case isFloat && result.isFixedFloating() && !isFloating:
		result.Kind = rowcodec.KindFloat
	case isFloating && isFloat:
		return Type{Kind: rowcodec.KindFloat}
	case isFloating:
		return doubleType
	}
	return result
}

// MergeColumnTypes is MergeTypes for a column of a set operation, whose values only Type.Cast converts.
func (e *Environment) MergeColumnTypes(types []Type) Type {
	types = slices.DeleteFunc(slices.Clone(types), func(t Type) bool { return t.Kind == rowcodec.KindNull })
	if len(types) == 1 && types[0].Kind == rowcodec.KindEnum {
		return types[0].GetDerivedType()
	}
	if widest, areBits := e.mergeBitTypes(types...); areBits {
		return widest
	}
	for index := 1; index < len(types); index++ {
		if types[0].padsOnMerge(types[index]) || types[index].padsOnMerge(types[0]) {
			e.Fail(syntax.NewUnsupportedError("BINARY with another type of fixed length in one result column"))
		}
	}
	result := MergeTypes(types...)
	for _, side := range types {
		switch {
		case result.coercibility == coercibilityConflict:
			e.Fail(newCollationMixError(result.Collation))
		case result.Kind.IsString() && side.Kind == rowcodec.KindFloat,
			result.Kind == rowcodec.KindBytes && side.Collation != nil && side.Collation.CharacterSet == "latin1":
			e.Fail(syntax.NewUnsupportedError("FLOAT with a string, or latin1 with binary, in one result column"))
		}
	}
	return result
}

func mergeKinds(merged, other rowcodec.Kind) rowcodec.Kind {
	switch {
	case other.IsString():
	case merged == rowcodec.KindNull || merged == other:
		return other
	case merged.IsExact() && other.IsExact():
		return rowcodec.KindDecimal
	case merged.IsNumber() && other.IsNumber():
		return rowcodec.KindDouble
	case Type{Kind: merged}.isTemporal() && Type{Kind: other}.isTemporal():
		return rowcodec.KindDateTime
	}
	return rowcodec.KindString
}

// mergesToFloat reports whether MySQL merges t and FLOAT to FLOAT. For a 64-bit integer, it does only if followsFloat.
func (t Type) mergesToFloat(followsFloat bool) bool {
	isWide := t.Schema == nil || t.hasColumnKind(protocol.TypeKind_TYPE_BIGINT)
	return t.Kind == rowcodec.KindFloat ||
		t.Kind.IsInteger() && !t.hasColumnKind(protocol.TypeKind_TYPE_INT) && (followsFloat || !isWide)
}

// hasColumnKind reports whether t is that of a stored column of one of kinds.
func (t Type) hasColumnKind(kinds ...protocol.TypeKind) bool {
	return t.Schema != nil && slices.Contains(kinds, t.getColumn().Kind)
}

func (t Type) getColumn() *rowcodec.Column { return t.Schema.Columns[t.SchemaColumnIndex] }

// padsOnMerge reports whether t is BINARY and MySQL would pad its values, or those of other, in one result column.
func (t Type) padsOnMerge(other Type) bool {
	switch {
	case !t.hasColumnKind(protocol.TypeKind_TYPE_BINARY) || other.Kind == rowcodec.KindNull:
		return false
	case other.hasColumnKind(protocol.TypeKind_TYPE_BINARY):
		return t.getColumn().Length != other.getColumn().Length
	}
	return other.Collation == nil || other.hasColumnKind(protocol.TypeKind_TYPE_CHAR, protocol.TypeKind_TYPE_ENUM)
}

// Cast widens a value of one of the types that MergeTypes merged into t.
func (t Type) Cast(value Value) (Value, error) {
	switch {
	case value.IsNull():
	case t.IsJSON:
		return rowcodec.NewJSON(value.Text()), nil
	case t.Kind == rowcodec.KindString:
		return rowcodec.NewString(getText(value)), nil
	case t.Kind == rowcodec.KindBytes && value.Kind() != t.Kind:
		return rowcodec.NewBytes(rowcodec.NewString(getText(value)).Bytes()), nil
	case t.Kind == rowcodec.KindInt && value.Kind() == rowcodec.KindUint && value.Int() >= 0:
		return rowcodec.NewInt(value.Int()), nil
	case t.Kind == rowcodec.KindDouble:
		return rowcodec.NewFixedDouble(value.ToDouble(), t.Scale), nil
	case t.Kind == rowcodec.KindFloat:
		return rowcodec.NewFixedFloat(float32(value.ToDouble()), t.Scale), nil
	case t.Kind == rowcodec.KindDecimal:
		decimal, ok := value.ToDecimal()
		if ok && t.Scale == rowcodec.MaxDecimalScale && decimal.CountDigits() <= rowcodec.MaxDecimalPrecision {
			// A bound string has this scale whatever its value. MySQL pads within the digit groups that remain.
			groupCount := maxDigitGroupCount - countDigitGroups(decimal.CountDigits()-decimal.Scale())
			return decimal.Rescale(min(t.Scale, groupCount*digitGroupLength)), nil
		}
		if decimal = decimal.Rescale(t.Scale); !ok || decimal.CountDigits() > rowcodec.MaxDecimalPrecision {
			return Value{}, sqlerror.New(sqlerror.ArithmeticOverflow, "DECIMAL value is out of range in '%s'", value)
		}
		return decimal, nil
	case t.Kind == rowcodec.KindDateTime && value.Kind() == rowcodec.KindTime:
		return Value{}, syntax.NewUnsupportedError("times and dates in one result column")
	case t.isTemporal():
		return t.truncateTemporal(value), nil
	}
	return value, nil
}

// getText returns a non-NULL value in string context.
func getText(value Value) string {
	switch kind := value.Kind(); {
	case kind.IsString() && !value.IsJSON():
		return value.Text()
	case kind == rowcodec.KindFloat:
		return value.FormatWithin(rowcodec.FloatWidth)
	case kind == rowcodec.KindDouble:
		return value.FormatWithin(rowcodec.DoubleWidth)
	}
	return value.String()
}

// Compare orders two values of type t as ORDER BY does: NULL first, enums by ordinal.
func (t *Type) Compare(left, right Value) int {
	if t.IsJSON && !left.IsNull() && !right.IsNull() {
		return compareJSONForSort(left, right)
	}
	if t.location != nil {
		left, right = t.toUTC(left), t.toUTC(right)
	}
	return (&rowcodec.Type{Collation: t.Collation}).Compare(left, right)
}

// toUTC returns a TIMESTAMP as it is stored, so that a repeated hour sorts and groups by instant.
func (t *Type) toUTC(value Value) Value {
	if t.location == nil || value.IsNull() {
		return value
	}
	instant, _ := value.ToInstant(t.location)
	return rowcodec.NewDateTime(instant, value.Scale())
}

// GetHashType returns a type whose hash keys are equal exactly if a value of
// left equals a value of right. ok is false if there is none.
func GetHashType(left, right Type) (hashType Type, ok bool) {
	switch {
	case equatesInstants(left, right):
		return Type{Kind: left.Kind, location: left.location}, true
	case left.Kind.IsExact() && right.Kind.IsExact(), left.Kind.HasDate() && right.Kind.HasDate(),
		left.Kind == rowcodec.KindTime && right.Kind == rowcodec.KindTime:
		return Type{Kind: left.Kind}, true
	case left.Kind.IsNumber() && right.Kind.IsNumber():
		return doubleType, left.isFloating() || right.isFloating()
	case left.IsJSON || right.IsJSON:
		return jsonType, left.IsJSON && right.IsJSON
	case left.Kind.IsString() && right.Kind.IsString():
		hashType, ok = getStringType(left, right)
		hasLatin1 := left.Collation.CharacterSet == "latin1" || right.Collation.CharacterSet == "latin1"
		hasBinary := left.Collation == rowcodec.BinaryCollation || right.Collation == rowcodec.BinaryCollation
		return hashType, ok && (!hasLatin1 || !hasBinary)
	}
	return Type{}, false
}

// appendKey appends an encoding that is equal exactly for equal values, and
// that is no prefix of another. One that would make key long is replaced by its SHA-256,
// because the key of a row is built before it is charged. key must hold only such encodings.
func (t *Type) appendKey(key []byte, value Value) []byte {
	const nullTag, encodingTag, digestTag, maxKeyLength = 0, 1, 2, 64 << 10
	if value.IsNull() {
		return append(key, nullTag)
	}
	start := len(key)
	if key = t.appendHashEncoding(append(key, encodingTag), value); len(key) <= maxKeyLength {
		return key
	}
	digest := sha256.Sum256(key[start:])
	return append(append(key[:start], digestTag), digest[:]...)
}

func (t *Type) appendHashEncoding(key []byte, value Value) []byte {
	switch {
	case t.IsJSON:
		document := getJSONNode(value)
		return document.AppendHashKey(key)
	case t.Kind.IsString():
		return t.Collation.AppendKey(key, value.Text())
	case t.Kind.IsExact():
		if key = value.AppendText(key); value.Scale() > 0 {
			key = bytes.TrimSuffix(bytes.TrimRight(key, "0"), []byte("."))
		}
		return append(key, 0)
	case t.Kind.IsNumber():
		// Adding zero turns -0 into 0.
		return binary.BigEndian.AppendUint64(key, math.Float64bits(value.ToDouble()+0))
	}
	return binary.BigEndian.AppendUint64(key, t.toUTC(value).Uint())
}

// AppendHashKey appends an encoding of value that is equal exactly for equal values of keyType.
func (e *Environment) AppendHashKey(key []byte, keyType *Type, value Value) ([]byte, error) {
	if err := e.CheckInterrupt(); err != nil {
		return key, err
	}
	if err := e.ReserveKeyTrees(keyType, value); err != nil {
		return key, err
	}
	return keyType.appendKey(key, value), nil
}

// AppendRowHashKey appends the hash keys of the first len(types) values of row.
func (e *Environment) AppendRowHashKey(key []byte, types []Type, row []Value) (_ []byte, err error) {
	for index := range types {
		if key, err = e.AppendHashKey(key, &types[index], row[index]); err != nil {
			return key, err
		}
	}
	return key, nil
}
