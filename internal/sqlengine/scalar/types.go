package scalar

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sqlerror"
)

const maxTemporalScale = 6

// A higher coercibility decides the collation of an operation. MySQL's
// COERCIBILITY function counts in the opposite direction.
const (
	coercibilityNumber = iota
	coercibilityLiteral
	coercibilityColumn
	coercibilityExplicit
)

// Type is the static type of an expression.
type Type struct {
	Kind rowcodec.Kind
	// Scale is the number of fractional digits of a decimal, datetime or time.
	Scale int
	// Collation is set for the string kinds.
	Collation    *rowcodec.Collation
	coercibility int
	IsJSON       bool
	// isBoolean marks an integer that is a truth value.
	isBoolean bool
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

// GetDerivedType returns the type of a derived table's column with values of type t.
func (t Type) GetDerivedType() Type {
	t.coercibility, t.IsNullable, t.isBoolean = coercibilityColumn, true, false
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

// getStringType returns the type of a string computed from values of types. ok
// is false if two of them have different collations with equal claims.
func getStringType(types ...Type) (result Type, ok bool) {
	result, ok = Type{Kind: rowcodec.KindString, Collation: defaultCollation}, true
	for _, other := range types {
		switch {
		case other.Collation == nil:
		case other.coercibility > result.coercibility:
			result.Collation, result.coercibility, ok = other.Collation, other.coercibility, true
		case other.coercibility == result.coercibility && other.Collation != result.Collation:
			order := cmp.Compare(getCollationRank(other.Collation), getCollationRank(result.Collation))
			if ok = ok && order != 0 && other.coercibility != coercibilityExplicit; order > 0 {
				result.Collation = other.Collation
			}
		}
	}
	if result.Collation == rowcodec.BinaryCollation {
		result.Kind = rowcodec.KindBytes
	}
	return result, ok
}

// getCollationRank prefers binary, then the larger character set, then _bin.
func getCollationRank(collation *rowcodec.Collation) int {
	rank := map[string]int{"ascii": 0, "latin1": 2, "utf8mb3": 4, "utf8mb4": 6, "binary": 8}[collation.CharacterSet]
	if strings.HasSuffix(collation.Name, "_bin") {
		rank++
	}
	return rank
}

// getNumericType returns the type of rowcodec.Value.ToNumber.
func (t Type) getNumericType() Type {
	switch {
	case t.Kind.IsExact():
		return Type{Kind: t.Kind, Scale: t.Scale}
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

// MergeTypes returns the type that holds values of all types, as for CASE or UNION.
func MergeTypes(types ...Type) Type {
	var result Type
	isJSON := true
	for _, other := range types {
		if other.Kind == rowcodec.KindNull {
			continue
		}
		isJSON = isJSON && other.IsJSON
		result.Scale = max(result.Scale, other.Scale)
		switch {
		case other.Kind.IsString():
			result.Kind = rowcodec.KindString
		case result.Kind == rowcodec.KindNull || result.Kind == other.Kind:
			result.Kind = other.Kind
		case result.Kind.IsExact() && other.Kind.IsExact():
			result.Kind = rowcodec.KindDecimal
		case result.Kind.IsNumber() && other.Kind.IsNumber():
			result.Kind = rowcodec.KindDouble
		case result.Kind.HasDate() && other.Kind.HasDate():
			result.Kind = rowcodec.KindDateTime
		default:
			result.Kind = rowcodec.KindString
		}
	}
	if result.Kind == rowcodec.KindString {
		result, _ = getStringType(types...)
		result.IsJSON = isJSON
	}
	return result
}

// Cast widens a value of one of the types that MergeTypes merged into t.
func (t Type) Cast(value Value) (Value, error) {
	switch {
	case value.IsNull():
	case t.Kind == rowcodec.KindString && value.Kind() != t.Kind:
		return rowcodec.NewString(getText(value)), nil
	case t.Kind == rowcodec.KindBytes && value.Kind() != t.Kind:
		return rowcodec.NewBytes([]byte(getText(value))), nil
	case t.Kind == rowcodec.KindDouble:
		return rowcodec.NewDouble(value.ToDouble()), nil
	case t.Kind == rowcodec.KindDecimal:
		decimal, ok := value.ToDecimal()
		if !ok {
			return Value{}, sqlerror.New(sqlerror.ArithmeticOverflow, "DECIMAL value is out of range in '%s'", value)
		}
		return decimal.Rescale(t.Scale), nil
	case t.Kind == rowcodec.KindDateTime:
		return rowcodec.NewDateTime(value.Time(), t.Scale), nil
	case t.Kind == rowcodec.KindTime:
		return rowcodec.NewTime(value.Duration(), t.Scale), nil
	}
	return value, nil
}

// getText returns a non-NULL value in string context.
func getText(value Value) string {
	if value.Kind().IsString() {
		return value.Text()
	}
	return value.String()
}

// Compare orders two values of type t as ORDER BY does: NULL first, enums by ordinal.
func (t *Type) Compare(left, right Value) int {
	return (&rowcodec.Type{Collation: t.Collation}).Compare(left, right)
}

// GetHashType returns a type whose hash keys are equal exactly if a value of
// left equals a value of right. ok is false if there is none.
func GetHashType(left, right Type) (hashType Type, ok bool) {
	switch {
	case left.Kind.IsExact() && right.Kind.IsExact(), left.Kind.HasDate() && right.Kind.HasDate(),
		left.Kind == rowcodec.KindTime && right.Kind == rowcodec.KindTime:
		return Type{Kind: left.Kind}, true
	case left.Kind.IsNumber() && right.Kind.IsNumber():
		return doubleType, true
	case left.Kind.IsString() && right.Kind.IsString() && !left.IsJSON && !right.IsJSON:
		return getStringType(left, right)
	}
	return Type{}, false
}

// AppendHashKey appends an encoding that is equal exactly for equal values, and
// that is no prefix of another.
func (t *Type) AppendHashKey(key []byte, value Value) []byte {
	if value.IsNull() {
		return append(key, 0)
	}
	key = append(key, 1)
	switch {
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
	return binary.BigEndian.AppendUint64(key, value.Uint())
}

// AppendRowHashKey appends the hash keys of the first len(types) values of row.
func AppendRowHashKey(key []byte, types []Type, row []Value) []byte {
	for index := range types {
		key = types[index].AppendHashKey(key, row[index])
	}
	return key
}

// NewValue converts nil, a Value, a Go number, bool, string, byte slice or time.
func NewValue(native any) Value {
	switch native := native.(type) {
	case nil:
		return Value{}
	case Value:
		return native
	case bool:
		return rowcodec.NewBoolean(native)
	case string:
		return rowcodec.NewString(native)
	case []byte:
		return rowcodec.NewBytes(native)
	case float32:
		return rowcodec.NewDouble(float64(native))
	case float64:
		return rowcodec.NewDouble(native)
	case time.Time:
		return rowcodec.NewDateTime(native, 0)
	case int, int8, int16, int32, int64, uint, uint8, uint16, uint32, uint64:
		number, _ := rowcodec.ParseNumber(fmt.Sprint(native))
		return number
	}
	return rowcodec.NewString(fmt.Sprint(native))
}

// NewTable returns a relation of rows of NewValue operands, with inferred types.
func NewTable(columnNames []string, nativeRows [][]any) *Relation {
	types := make([]Type, len(columnNames))
	rows := make([][]Value, len(nativeRows))
	for rowIndex, nativeRow := range nativeRows {
		rows[rowIndex] = make([]Value, len(columnNames))
		for index, native := range nativeRow {
			rows[rowIndex][index] = NewValue(native)
			types[index] = MergeTypes(types[index], getValueType(rows[rowIndex][index]))
		}
	}
	relation := &Relation{Run: func(emit func([]Value) error) error { return EmitRows(rows, emit) }}
	for index, name := range columnNames {
		if types[index].Kind == rowcodec.KindNull {
			types[index] = textType
		}
		for _, row := range rows {
			// Only a double beyond the range of DECIMAL can fail, and doubles merge to DOUBLE.
			row[index], _ = types[index].Cast(row[index])
		}
		relation.Fields = append(relation.Fields, NewField(name, types[index]))
	}
	return relation
}

// EmitRows calls emit for each row.
func EmitRows(rows [][]Value, emit func([]Value) error) error {
	for _, row := range rows {
		if err := emit(row); err != nil {
			return err
		}
	}
	return nil
}
