package resolve

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/data/temporal"
)

// Binder holds the placeholder types of one prepared statement. As in MySQL, a value that does not fit its
// type changes the types for this and all later executions. A Binder is not safe for concurrent use.
type Binder struct {
	// derived is the result of PREPARE at catalogVersion. Both slices are immutable, so statements can share them.
	derived, current Parameters
	catalogVersion   uint64
	// hasUnresolvedTypes says that Bind has reset the types of NULL values.
	hasUnresolvedTypes bool
	// hasStaticTypes is false if all placeholders act as literals, as in most INSERT statements.
	hasStaticTypes bool
}

// IsCurrent reports whether the types were derived at catalogVersion.
func (b *Binder) IsCurrent(catalogVersion uint64) bool {
	return b.derived != nil && b.catalogVersion == catalogVersion
}

// SetDerivedTypes records the result of a Pass. It keeps the changes by earlier executions if derived is unchanged.
func (b *Binder) SetDerivedTypes(derived Parameters, catalogVersion uint64) {
	if b.derived == nil || !slices.Equal(derived, b.derived) {
		*b = Binder{derived: derived, current: derived, hasStaticTypes: slices.ContainsFunc(derived, dependsOnOtherValues)}
	}
	b.catalogVersion = catalogVersion
}

// dependsOnOtherValues reports whether another placeholder's value can change the type of parameter.
func dependsOnOtherValues(parameter Parameter) bool {
	return parameter.HasStaticType() || parameter.origin == originCast && parameter.Kind.IsString()
}

// GetTypes returns the current types, which the caller must not modify.
func (b *Binder) GetTypes() Parameters { return b.current }

// CompleteTypes follows Bind. If that has left types unresolved, it calls runPass to derive them in place.
func (b *Binder) CompleteTypes(runPass func(Parameters) error) error {
	if !b.hasUnresolvedTypes {
		return nil
	}
	completed := slices.Clone(b.current)
	err := runPass(completed)
	if err == nil {
		b.current, b.hasUnresolvedTypes = completed, false
	}
	return err
}

// Bind converts values, in place, to the types of their placeholders. It leaves a value unchanged if its conversion
// needs a warning. actsAsLiterals is false if there is one, or a NULL in a list of rows or with another type than its context.
// A second call with the same input has the same result.
func (b *Binder) Bind(values []rowcodec.Value, location *time.Location) (actsAsLiterals bool) {
	if b.losesText(values, location) {
		b.current, b.hasUnresolvedTypes = b.derived, false
	}
	areAccepted := true
	for index, parameter := range b.current {
		if parameter.origin != originAssignment {
			values[index] = parameter.parseValue(values[index], location)
			areAccepted = areAccepted && (!parameter.HasStaticType() || parameter.acceptsValue(values[index]))
		}
	}
	if !areAccepted || !b.acceptsAssignedValues(values, location) {
		b.adoptValueTypes(values, location)
	}
	actsAsLiterals = !b.hasUnresolvedTypes
	for index, parameter := range b.current {
		switch value := &values[index]; {
		case parameter.origin == originAssignment:
			parameter.convertAssignedValue(value)
		case parameter.origin == originCast && parameter.adoptedKind == value.Kind():
			*value = addFullFraction(*value)
		case !parameter.HasStaticType():
		case value.IsNull():
			actsAsLiterals = actsAsLiterals && parameter.Type == b.derived[index].Type && !b.derived[index].isInRowList
		case value.Kind() != parameter.Kind || parameter.isTemporal():
			*value = parameter.widenValue(*value)
			actsAsLiterals = actsAsLiterals && (value.Kind() == parameter.Kind || value.Kind().HasDate() && parameter.Kind.HasDate())
		}
	}
	return actsAsLiterals
}

// losesText reports whether an earlier execution has made a number or time of a text placeholder whose value is none.
func (b *Binder) losesText(values []rowcodec.Value, location *time.Location) bool {
	for index, parameter := range b.current {
		if !parameter.Kind.IsString() && b.derived[index].Kind.IsString() && parameter.HasStaticType() &&
			parameter.parseValue(values[index], location).Kind().IsString() {
			return true
		}
	}
	return false
}

// acceptsAssignedValues reports whether the values that are assigned to columns, or cast, leave the other placeholders' types as they are.
func (b *Binder) acceptsAssignedValues(values []rowcodec.Value, location *time.Location) bool {
	if !b.hasStaticTypes {
		return true
	}
	for index, parameter := range b.current {
		if parameter.origin == originAssignment || parameter.adoptedKind != rowcodec.KindNull {
			// Of the types for which a string is parsed, DATETIME and DOUBLE accept each result.
			checked := parameter.getCheckedType()
			if checked.Kind != rowcodec.KindDateTime && checked.Kind != rowcodec.KindDouble &&
				!checked.acceptsValue(checked.parseValue(values[index], location)) {
				return false
			}
		}
	}
	return true
}

// adoptValueTypes does what MySQL does when it prepares a statement again.
func (b *Binder) adoptValueTypes(values []rowcodec.Value, location *time.Location) {
	b.current = slices.Clone(b.current)
	for index, value := range values {
		switch parameter := &b.current[index]; {
		case parameter.origin == originAssignment:
			parameter.adoptedKind = parameter.getCheckedType().parseValue(value, location).Kind()
		case parameter.origin == originCast:
			parameter.adoptedKind = value.Kind()
		case !parameter.HasStaticType():
		case value.IsNull():
			*parameter, b.hasUnresolvedTypes = Parameter{}, true
		default:
			*parameter = Parameter{Type: Type{Kind: value.Kind(), keepsBytes: parameter.keepsBytes}, origin: originValue}
		}
	}
}

// acceptsValue reports whether value, a result of parseValue, leaves the statement's types as they are.
func (t Type) acceptsValue(value rowcodec.Value) bool {
	switch kind := value.Kind(); {
	case kind == t.Kind || kind == rowcodec.KindNull || kind.IsString():
		return true
	case t.Kind == rowcodec.KindDecimal:
		return kind.IsInteger()
	case t.Kind == rowcodec.KindDouble:
		return kind.IsNumber()
	case t.Kind == rowcodec.KindDate: // Zero is MySQL's zero date, which has no value here and compares as the number does.
		return kind.IsNumber() && value.IsTrue()
	case t.Kind == rowcodec.KindTime:
		return kind != rowcodec.KindDate || t.acceptsDate
	}
	return t.Kind == rowcodec.KindDateTime
}

// convertAssignedValue drops the fractional seconds of a value for a string column.
func (t Type) convertAssignedValue(value *rowcodec.Value) {
	switch {
	case !t.Kind.IsString() || t.IsJSON:
	case value.Kind() == rowcodec.KindDateTime:
		*value = rowcodec.NewDateTime(value.Time().Truncate(time.Second), 0)
	case value.Kind() == rowcodec.KindTime:
		*value = rowcodec.NewTime(value.Duration().Truncate(time.Second), 0)
	}
}

// parseValue returns the number or temporal value that value spells for t, which can have another kind than t, or else value.
func (t Type) parseValue(value rowcodec.Value, location *time.Location) rowcodec.Value {
	switch kind := value.Kind(); {
	case kind.IsString() && t.Kind.IsNumber():
		return parseNumber(value, t.Kind)
	case (kind.IsString() || kind.IsNumber()) && t.isTemporal():
		return addFullFraction(t.readTemporal(value, location))
	}
	return value
}

func parseNumber(value rowcodec.Value, kind rowcodec.Kind) rowcodec.Value {
	text := strings.Trim(value.Text(), " ")
	if text == "-0" && kind.IsInteger() {
		text = "0"
	}
	if kind.IsInteger() { // MySQL reads a negative integer as a decimal.
		if integer, err := strconv.ParseUint(strings.TrimPrefix(text, "+"), 10, 64); err == nil && kind == rowcodec.KindUint {
			return rowcodec.NewUint(integer)
		} else if err == nil && int64(integer) >= 0 {
			return rowcodec.NewInt(int64(integer))
		}
	}
	if kind.IsExact() {
		decimal, ok := rowcodec.ParseDecimal(text)
		if ok && decimal.Scale() <= rowcodec.MaxDecimalScale && decimal.CountDigits() <= rowcodec.MaxDecimalPrecision {
			return decimal
		}
	}
	if double, isComplete := value.ToNumber(); isComplete || kind.IsInteger() && math.Abs(double.Float()) == math.MaxFloat64 {
		return double // The integer prefix of '1e400' would be 1.
	}
	return value
}

// readTemporal returns value as a time if t is one, and else as a date or datetime. An invalid value is unchanged.
func (t Type) readTemporal(value rowcodec.Value, location *time.Location) rowcodec.Value {
	date, dateStatus := value.ReadDateTime(location)
	isDateTime := dateStatus == temporal.Valid && date.Kind() == rowcodec.KindDateTime &&
		(t.keepsDateTime || strings.Contains(value.Text(), " ") && temporal.IsDateTimeSyntax(value.Text()))
	if t.acceptsDate && value.Kind().IsNumber() && dateStatus != temporal.Valid || t.keepsInvalidDateTime && IsInvalidDateTime(value, location) {
		return value
	} else if t.Kind == rowcodec.KindTime && !isDateTime {
		if duration, status := t.ReadTime(value, location); status == temporal.Valid {
			return duration
		} else if !t.acceptsDate {
			return value
		}
	}
	if dateStatus == temporal.Valid {
		return KeepInstant(value, date, location)
	}
	return value
}

// ReadTime is Value.ReadTime for a placeholder of type t. Beside a TIME, MySQL reads only the year of an ISO 8601 datetime.
func (t Type) ReadTime(value rowcodec.Value, location *time.Location) (rowcodec.Value, temporal.Status) {
	if year, rest, _ := strings.Cut(value.Text(), "-"); !t.acceptsDate && year != "" && strings.Contains(rest, "T") {
		duration, status := rowcodec.NewString(year).ReadTime(location)
		return duration, max(status, temporal.Truncated)
	}
	return value.ReadTime(location)
}

// KeepInstant returns local, which was read from input, with the instant that a UTC offset in input names.
func KeepInstant(input, local rowcodec.Value, location *time.Location) rowcodec.Value {
	if location != time.UTC && input.Kind().IsString() && !local.IsNull() {
		if parsed, _ := temporal.ParseDateTime(input.Text(), time.UTC); parsed.HasOffset {
			return rowcodec.NewUnambiguousDateTime(parsed.WallClock, location, temporal.MaxScale)
		}
	}
	return local
}

// widenValue converts a value of a kind that p accepts to the type of p, unless that needs a warning or the current
// date. It also leaves a value from which MySQL reads other text than from the converted one.
func (p Parameter) widenValue(value rowcodec.Value) rowcodec.Value {
	switch kind := value.Kind(); {
	case p.Kind == rowcodec.KindBytes && kind.IsString() && p.origin == originContext:
		return rowcodec.NewBytes(value.Bytes())
	case p.Kind == rowcodec.KindString && kind.IsString() && !p.keepsBytes && utf8.ValidString(value.Text()):
		return rowcodec.NewString(value.Text())
	case p.Kind == rowcodec.KindDecimal && kind.IsInteger():
		return value.Rescale(0)
	case p.Kind == rowcodec.KindDouble && kind.IsNumber():
		if double := rowcodec.NewDouble(value.ToDouble()); hasEqualText(value, double) {
			return double
		}
	case kind == p.Kind && kind != rowcodec.KindDate && (p.origin == originValue || value.Scale() > 0):
		return addFullFraction(value)
	}
	return value
}

func hasEqualText(number, double rowcodec.Value) bool {
	const minExponentNotation = 1e15
	return math.Abs(double.Float()) < minExponentNotation && (number.Kind().IsInteger() || number.String() == double.String())
}

// addFullFraction gives a datetime or time six fractional digits.
func addFullFraction(value rowcodec.Value) rowcodec.Value {
	switch {
	case value.Scale() == temporal.MaxScale:
	case value.Kind() == rowcodec.KindDateTime:
		return rowcodec.NewDateTime(value.Time(), temporal.MaxScale)
	case value.Kind() == rowcodec.KindTime:
		return rowcodec.NewTime(value.Duration(), temporal.MaxScale)
	}
	return value
}

// IsInvalidDateTime reports whether value is text with the syntax of a datetime, but is no valid one.
func IsInvalidDateTime(value rowcodec.Value, location *time.Location) bool {
	if !value.Kind().IsString() || !temporal.IsDateTimeSyntax(strings.TrimSpace(value.Text())) {
		return false
	}
	_, status := value.ReadDateTime(location)
	return status == temporal.Invalid
}
