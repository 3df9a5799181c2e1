package rowcodec

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/jsondoc"
	"github.com/hotsplit/hotsplit/internal/data/temporal"
)

// ConvertInput converts a value of a session in the time zone location for storing
// in the column, as MySQL does in strict mode. rowNumber, counted from 1, appears
// in errors. The result may alias value, and Convert leaves it unchanged.
//
// Only routers call it, so its rules can change between releases, unlike those of Convert.
func (c *Column) ConvertInput(value Value, location *time.Location, rowNumber int) (Value, error) {
	input, code := value, noError
	switch {
	case value.IsNull():
	case c.Kind == protocol.TypeKind_TYPE_JSON:
		if input, code = normalizeJSONInput(value); code == noError {
			return input, checkJSONKeyLengths(input.text)
		}
	case c.ValueKind.HasDate():
		input, code = c.readDateTimeInput(value, location)
	case c.ValueKind == KindTime:
		var status temporal.Status
		if input, status = value.ReadTime(location); status != temporal.Valid || input.Duration().Abs() > temporal.MaxTime {
			code = sqlerror.IncorrectTemporalValue
		}
	case c.IsBit() && value.IsJSON():
		code = sqlerror.InvalidJSONCast
	case c.IsBit():
	case value.IsJSON() && c.ValueKind.IsNumber():
		if input = value.GetJSONScalar(); input.IsNull() {
			code = sqlerror.InvalidJSONCast
		}
	case value.IsJSON():
		input = NewString(value.String())
	case value.kind.IsString() && c.ValueKind == KindDecimal && hasExcessDigits(value.text):
		code = sqlerror.IncorrectValue
	case value.kind.IsNumber() && !value.kind.IsExact() && (c.ValueKind == KindString || c.ValueKind == KindBytes):
		input = NewString(c.formatFloatingInput(value))
	case c.ValueKind == KindEnum && (value.kind.HasDate() || value.kind == KindTime):
		input = NewString(value.String())
	case value.kind == KindTime && c.ValueKind.IsInteger():
		input = NewTime(value.Duration().Round(time.Second), 0)
	case value.kind == KindDateTime && c.ValueKind.IsInteger() && roundMicroseconds(value.Int(), 0) > maxDateTime:
		code = sqlerror.OutOfRange
	}
	if code != noError {
		return Value{}, c.newConversionError(code, value, rowNumber)
	}
	return c.Convert(input, rowNumber)
}

// hasExcessDigits reports whether the number in text is too long for MySQL to round it to a DECIMAL.
func hasExcessDigits(text string) bool {
	const groupLength = 9
	number, _ := scanNumericString(text)
	integerDigits := (len(number.integer) + groupLength - 1) / groupLength * groupLength
	return integerDigits+len(number.fraction) > maxDecimalDigits ||
		len(number.fraction)-number.exponent > maxDecimalDigits
}

// formatFloatingInput rounds a FLOAT or DOUBLE to the length of a string column. A column
// too short for a sign, two digits and an exponent gets the full text, and so an error.
func (t *Type) formatFloatingInput(value Value) string {
	if t.IsLargeObject() {
		return value.FormatWithin(DoubleWidth)
	} else if t.Length < uint64(len("-1.2e-300")) {
		return value.String()
	}
	return NewDouble(value.Float()).FormatWithin(int(t.Length))
}

func (t *Type) readDateTimeInput(value Value, location *time.Location) (Value, sqlerror.Code) {
	if t.Kind == protocol.TypeKind_TYPE_TIMESTAMP && location != time.UTC && value.kind.IsString() {
		// In location, the instant could become the first pass through an hour that the clock repeats.
		if parsed, _ := temporal.ParseDateTime(value.getUnquotedText(jsondoc.Date, jsondoc.DateTime), time.UTC); parsed.HasOffset {
			location = time.UTC
		}
	}
	value, status := value.ReadDateTime(location)
	exists := true
	if t.ValueKind == KindDate {
		// MySQL rounds to seconds before it drops the time.
		value = NewDateTime(value.Time().Round(time.Second), 0)
	} else if t.Kind == protocol.TypeKind_TYPE_TIMESTAMP && location != time.UTC {
		var instant time.Time
		instant, exists = value.ToInstant(location)
		value = NewDateTime(instant, value.Scale())
	}
	if status != temporal.Valid || !exists {
		return Value{}, sqlerror.IncorrectTemporalValue
	}
	return value, noError
}

func normalizeJSONInput(value Value) (Value, sqlerror.Code) {
	switch {
	case len(value.text) > MaxRowBytes:
		return Value{}, sqlerror.DataTooLong
	case value.IsJSON():
		return NewString(value.text), noError
	case value.kind == KindBytes || value.kind == KindHex:
		return Value{}, sqlerror.BinaryJSONArgument
	}
	document, err := value.ParseJSON()
	if err != nil || !value.kind.IsString() {
		return Value{}, sqlerror.InvalidJSON
	}
	return NewString(document.String()), noError
}

// checkJSONKeyLengths refuses a document that the change feed could not encode.
func checkJSONKeyLengths(encoded string) error {
	if len(encoded) <= jsondoc.MaxKeyBytes {
		return nil
	}
	document, err := jsondoc.Decode(encoded)
	if err != nil {
		return err
	}
	return document.CheckKeyLengths()
}

// HasTypedJSON reports whether a document in row has the type marks of package jsondoc.
func (s *Schema) HasTypedJSON(row []Value) bool {
	for index, column := range s.Columns {
		if column.Kind == protocol.TypeKind_TYPE_JSON && jsondoc.HasTypeMarks(row[index].text) {
			return true
		}
	}
	return false
}

// ParseJSON parses a string as a document. As in MySQL, a number that is not a 64-bit
// integer becomes a double, unless v.IsJSON: such a document may hold decimals.
func (v Value) ParseJSON() (jsondoc.Node, error) {
	if !v.IsJSON() {
		return jsondoc.Parse(v.text, normalizeJSONNumber)
	}
	document, err := jsondoc.Decode(v.text)
	document.NormalizeNumbers(normalizeJSONNumber) // Cluster version 1 stored the client's spelling.
	return document, err
}

func normalizeJSONNumber(spelling string) (string, bool) {
	if number, ok := ParseNumber(spelling); ok && number.kind.IsInteger() {
		return number.String(), true
	}
	number, err := strconv.ParseFloat(spelling, 64)
	return FormatJSONDouble(number), err == nil
}

// FormatJSONDouble spells a double so that it cannot be taken for an integer.
func FormatJSONDouble(number float64) string {
	text := NewDouble(number).String()
	if !strings.ContainsAny(text, ".e") {
		text += ".0"
	}
	return text
}

// GetJSONScalar returns the number, the string, or the boolean as 1 or 0, that a
// document consists of. It returns NULL for any other document.
func (v Value) GetJSONScalar() Value {
	switch document, _ := v.ParseJSON(); document.Kind {
	case jsondoc.Number:
		if document.SQLType == jsondoc.TypeDecimal {
			number, _ := ParseDecimal(document.Text)
			return number
		}
		if number, ok := ParseNumber(document.Text); ok && number.kind.IsExact() &&
			document.Text != FormatJSONDouble(number.ToDouble()) {
			return number
		}
		return NewDouble(NewString(document.Text).ToDouble())
	case jsondoc.String:
		return NewString(document.Text)
	case jsondoc.Boolean:
		return NewBoolean(document.Text == "true")
	default:
		return Value{}
	}
}

// ReadDateTime interprets a non-NULL value as KindDate or KindDateTime in the time
// zone location. A TIME is invalid, because its date would depend on the clock.
func (v Value) ReadDateTime(location *time.Location) (Value, temporal.Status) {
	parsed, status := temporal.DateTime{}, temporal.Invalid
	switch {
	case v.kind.HasDate():
		return v, temporal.Valid
	case v.kind.IsString():
		parsed, status = temporal.ParseDateTime(v.getUnquotedText(jsondoc.Date, jsondoc.DateTime), location)
	case v.kind.IsNumber():
		parsed, status = temporal.ParseDateTimeNumber(v.formatRoundedNumber())
	}
	switch {
	case v.IsJSON() && status != temporal.Valid:
		return Value{}, temporal.Invalid
	case !status.HasValue():
		return Value{}, status
	case parsed.HasTime:
		return NewDateTime(parsed.WallClock, parsed.Scale), status
	}
	return NewDate(parsed.WallClock), status
}

// ReadTime interprets a non-NULL value as KindTime in the time zone location.
func (v Value) ReadTime(location *time.Location) (Value, temporal.Status) {
	parsed, status := temporal.Time{Scale: v.Scale()}, temporal.Valid
	switch {
	case v.kind == KindTime:
		return v, status
	case v.kind.HasDate():
		parsed.Duration = temporal.GetTimeOfDay(v.Time())
	case v.kind.IsString():
		parsed, status = temporal.ParseTime(v.getUnquotedText(jsondoc.Time), location)
	default:
		parsed, status = temporal.ParseTimeNumber(v.formatRoundedNumber())
	}
	if v.IsJSON() && (status != temporal.Valid || !strings.Contains(v.text, ":")) {
		status = temporal.Invalid
	}
	if !status.HasValue() {
		return Value{}, status
	}
	return NewTime(parsed.Duration, parsed.Scale), status
}

var excessFractionPattern = regexp.MustCompile(`(\.\d{6})\d+`)

// getUnquotedText returns a string, the content of a JSON string or of a scalar of
// temporalKinds, or "" for other JSON. MySQL truncates a fraction in JSON to microseconds, and rounds any other.
func (v Value) getUnquotedText(temporalKinds ...jsondoc.Kind) string {
	if !v.IsJSON() {
		return v.text
	}
	if document, _ := v.ParseJSON(); document.Kind == jsondoc.String || slices.Contains(temporalKinds, document.Kind) {
		return excessFractionPattern.ReplaceAllString(document.Text, "$1")
	}
	return ""
}
