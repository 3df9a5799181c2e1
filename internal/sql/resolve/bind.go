package resolve

import (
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
}

// IsCurrent reports whether the types were derived at catalogVersion.
func (b *Binder) IsCurrent(catalogVersion uint64) bool {
	return b.derived != nil && b.catalogVersion == catalogVersion
}

// SetDerivedTypes records the result of a Pass. It keeps the changes by earlier executions if derived is unchanged.
func (b *Binder) SetDerivedTypes(derived Parameters, catalogVersion uint64) {
	if b.derived == nil || !slices.Equal(derived, b.derived) {
		*b = Binder{derived: derived, current: derived}
	}
	b.catalogVersion = catalogVersion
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
// needs a warning. actsAsLiterals is false if there is one, or a NULL whose type is not that of its context.
// A second call with the same input has the same result.
func (b *Binder) Bind(values []rowcodec.Value, location *time.Location) (actsAsLiterals bool) {
	areAccepted := true
	for index, parameter := range b.current {
		value := &values[index]
		if parameter.origin == originAssignment {
			parameter.convertAssignedValue(value)
			continue
		}
		if value.Kind().IsString() && value.Kind() != parameter.Kind {
			*value = parameter.parseString(*value, location)
		} else if value.Kind().IsNumber() && parameter.isTemporal() {
			*value = parameter.readTemporal(*value, location)
		}
		areAccepted = areAccepted && (!parameter.HasStaticType() || parameter.acceptsKind(value.Kind()))
	}
	if !areAccepted {
		b.adoptValueTypes(values)
	}
	actsAsLiterals = !b.hasUnresolvedTypes
	for index, parameter := range b.current {
		switch value := &values[index]; {
		case !parameter.HasStaticType():
		case value.IsNull():
			actsAsLiterals = actsAsLiterals && parameter.Type == b.derived[index].Type
		case value.Kind() != parameter.Kind || parameter.isTemporal():
			*value = parameter.widenValue(*value, location)
			actsAsLiterals = actsAsLiterals && (value.Kind() == parameter.Kind || value.Kind().HasDate() && parameter.Kind.HasDate())
		}
	}
	return actsAsLiterals
}

// adoptValueTypes does what MySQL does when it prepares a statement again.
func (b *Binder) adoptValueTypes(values []rowcodec.Value) {
	b.current = slices.Clone(b.current)
	for index, value := range values {
		if parameter := &b.current[index]; parameter.HasStaticType() {
			*parameter = Parameter{Type{Kind: value.Kind(), keepsBytes: parameter.keepsBytes}, originValue}
			if value.IsNull() {
				*parameter, b.hasUnresolvedTypes = Parameter{}, true
			}
		}
	}
}

// acceptsKind reports whether a value of kind leaves the statement's types as they are.
func (t Type) acceptsKind(kind rowcodec.Kind) bool {
	switch {
	case kind == t.Kind || kind == rowcodec.KindNull || kind.IsString():
		return true
	case t.Kind == rowcodec.KindDecimal:
		return kind.IsInteger()
	case t.Kind == rowcodec.KindDouble:
		return kind.IsNumber()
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

// parseString returns the value of p's type class that text spells, which can have another kind than p, or else text.
func (p Parameter) parseString(text rowcodec.Value, location *time.Location) rowcodec.Value {
	switch {
	case p.Kind.IsNumber():
		return parseNumber(text, p.Kind)
	case p.isTemporal():
		return p.readTemporal(text, location)
	case !p.HasStaticType():
	case p.Kind == rowcodec.KindBytes:
		return rowcodec.NewBytes(text.Bytes())
	case !p.keepsBytes && utf8.ValidString(text.Text()):
		return rowcodec.NewString(text.Text())
	}
	return text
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
	if double, isComplete := value.ToNumber(); isComplete {
		return double
	}
	return value
}

// readTemporal returns value as a time if t is one, and else as a date or datetime. An invalid value is unchanged.
func (t Type) readTemporal(value rowcodec.Value, location *time.Location) rowcodec.Value {
	date, dateStatus := value.ReadDateTime(location)
	isDateTime := dateStatus == temporal.Valid && date.Kind() == rowcodec.KindDateTime &&
		strings.Contains(value.Text(), " ") && temporal.IsDateTimeSyntax(value.Text())
	if t.Kind == rowcodec.KindTime && !isDateTime {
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

// widenValue converts a value of a kind that t accepts to t, unless that needs a warning or the current date.
// A date or datetime keeps its kind, because MySQL reads text or a number from that.
func (t Type) widenValue(value rowcodec.Value, location *time.Location) rowcodec.Value {
	switch kind := value.Kind(); {
	case t.Kind == rowcodec.KindDecimal && kind.IsInteger():
		return value.Rescale(0)
	case t.Kind == rowcodec.KindDouble && kind.IsNumber():
		return rowcodec.NewDouble(value.ToDouble())
	case t.Kind == rowcodec.KindDateTime && kind == t.Kind && value.Scale() != temporal.MaxScale:
		return rowcodec.NewDateTime(value.Time(), temporal.MaxScale)
	case t.Kind == rowcodec.KindTime && kind == t.Kind:
		return rowcodec.NewTime(value.Duration(), temporal.MaxScale)
	}
	return value
}
