// Package resolve gives each placeholder of a prepared statement a type, by the rules of MySQL 8.4.
//
// At PREPARE, one pass over the syntax tree derives each type from the placeholder's context. At each
// execution, Binder.Bind converts the bound values to those types, or changes the types if a value
// does not fit. Templates, stores and the general engine all receive the converted values, so none of
// them has rules for placeholders. See journal/type-resolution.md.
package resolve

import (
	"unsafe"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/data/temporal"
)

// Type is the type of a placeholder. The zero Type is unresolved.
type Type struct {
	Kind rowcodec.Kind
	// IsJSON marks a string that holds a JSON document.
	IsJSON bool
	// keepsBytes marks a string for which bound bytes are not read as UTF-8.
	keepsBytes bool
	// acceptsDate marks a TIME for which a date without a time of day is midnight.
	acceptsDate bool
	// keepsDateTime marks a TIME for which the digits of a datetime, without separators, are no time of day.
	keepsDateTime bool
	// keepsInvalidDateTime marks a TIME for which binding does not take the time of day of an invalid datetime.
	keepsInvalidDateTime bool
}

var (
	integerType   = Type{Kind: rowcodec.KindInt}
	decimalType   = Type{Kind: rowcodec.KindDecimal}
	doubleType    = Type{Kind: rowcodec.KindDouble}
	textType      = Type{Kind: rowcodec.KindString}
	bytesType     = Type{Kind: rowcodec.KindBytes}
	jsonType      = Type{Kind: rowcodec.KindString, IsJSON: true}
	dateType      = Type{Kind: rowcodec.KindDate}
	dateTimeType  = Type{Kind: rowcodec.KindDateTime}
	timeType      = Type{Kind: rowcodec.KindTime}
	timeOfDayType = Type{Kind: rowcodec.KindTime, acceptsDate: true}
	durationType  = Type{Kind: rowcodec.KindTime, keepsDateTime: true, keepsInvalidDateTime: true}
	startTimeType = Type{Kind: rowcodec.KindTime, keepsInvalidDateTime: true}
)

// NewType returns the type that a placeholder takes from an operand. collation is nil unless that is a string.
func NewType(kind rowcodec.Kind, collation *rowcodec.Collation, isJSON bool) Type {
	switch kind {
	case rowcodec.KindFloat:
		return doubleType
	case rowcodec.KindNull, rowcodec.KindHex:
		return bytesType
	case rowcodec.KindString, rowcodec.KindEnum:
		return Type{Kind: rowcodec.KindString, IsJSON: isJSON, keepsBytes: collation != nil && collation.CharacterSet == "latin1"}
	}
	return Type{Kind: kind}
}

func getColumnType(column *rowcodec.Column) Type {
	return NewType(column.ValueKind, column.Collation, column.Kind == protocol.TypeKind_TYPE_JSON)
}

// GetScale returns the number of fractional digits, which is the maximum for the kind.
func (t Type) GetScale() int {
	switch t.Kind {
	case rowcodec.KindDecimal:
		return rowcodec.MaxDecimalScale
	case rowcodec.KindDateTime, rowcodec.KindTime:
		return temporal.MaxScale
	}
	return 0
}

// KeepsBytes reports whether t is text for which a bound BLOB stays a binary string.
func (t Type) KeepsBytes() bool { return t.keepsBytes }

func (t Type) isTemporal() bool { return t.Kind.HasDate() || t.Kind == rowcodec.KindTime }

// origin says what has determined the type of a placeholder.
type origin uint8

const (
	originContext origin = iota
	// originValue is a value that was bound in an execution.
	originValue
	// originCast is CAST, originRowCount is LIMIT, and originAssignment a column. Each converts a value of any type itself.
	originCast
	originRowCount
	originAssignment
)

// Parameter describes one placeholder.
type Parameter struct {
	Type
	origin origin
	// adoptedKind is the kind that an earlier execution has given to an assigned or cast placeholder. It does not change that value's kind.
	adoptedKind rowcodec.Kind
	// isInRowList marks a placeholder in a list of several rows after IN, where a bound NULL differs from a literal one.
	isInRowList bool
}

// getCheckedType returns the type that an assigned or cast value must fit, or else the other placeholders' types change.
func (p Parameter) getCheckedType() Type {
	if p.adoptedKind != rowcodec.KindNull {
		return Type{Kind: p.adoptedKind}
	}
	return p.Type
}

// HasStaticType reports whether the placeholder has p.Type whatever its value. Otherwise it acts as a literal.
func (p Parameter) HasStaticType() bool { return p.Kind != rowcodec.KindNull && p.origin < originCast }

// Parameters describes the placeholders of a statement, by index.
type Parameters []Parameter

// GetRetainedBytes returns the memory of a Binder's derived and current types for parameterCount placeholders.
func GetRetainedBytes(parameterCount int) int {
	return 2 * parameterCount * int(unsafe.Sizeof(Parameter{}))
}

// ListKinds returns the kind of each placeholder.
func (p Parameters) ListKinds() []rowcodec.Kind {
	kinds := make([]rowcodec.Kind, len(p))
	for index, parameter := range p {
		kinds[index] = parameter.Kind
	}
	return kinds
}
