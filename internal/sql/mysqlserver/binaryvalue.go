package mysqlserver

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"strconv"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// appendBinaryValue appends a value that is not NULL in the binary format of its
// column. Numbers are converted directly, because the text of a FLOAT is rounded.
func appendBinaryValue(buffer []byte, column *Column, value rowcodec.Value) ([]byte, error) {
	switch kind := value.Kind(); {
	case kind.IsInteger() && fitsIntegerColumn(column, value):
		return binary.LittleEndian.AppendUint64(buffer, value.Uint())[:len(buffer)+getIntegerWidth(column.Type)], nil
	case kind.HasDate() && (column.Type == TypeDateTime || column.Type == TypeTimestamp || column.Type == TypeDate):
		fields, microseconds := splitDateTime(value)
		return appendDateTimeFields(buffer, fields, microseconds), nil
	case column.Type == TypeFloat && kind == rowcodec.KindFloat:
		return binary.LittleEndian.AppendUint32(buffer, math.Float32bits(float32(value.Float()))), nil
	case column.Type == TypeDouble && (kind == rowcodec.KindFloat || kind == rowcodec.KindDouble):
		return binary.LittleEndian.AppendUint64(buffer, math.Float64bits(value.Float())), nil
	case column.Type >= TypeVarChar: // All these types are length-encoded strings.
		return appendTextValue(buffer, value), nil
	}
	var text [maxScalarTextLength]byte
	buffer, isValid := appendBinaryFromText(buffer, column, value.AppendText(text[:0]))
	if !isValid {
		return nil, fmt.Errorf("encode column %q: value %.64q does not fit field type %d", column.Name, value.String(), column.Type)
	}
	return buffer, nil
}

// fitsIntegerColumn takes a value of an integer kind.
func fitsIntegerColumn(column *Column, value rowcodec.Value) bool {
	width, isNegative := getIntegerWidth(column.Type), value.Kind() == rowcodec.KindInt && value.Int() < 0
	switch {
	case width == 0:
		return false
	case column.Flags&FlagUnsigned != 0:
		return !isNegative && value.Uint()>>(8*width) == 0
	case isNegative:
		return value.Int()>>(8*width-1) == -1
	}
	return value.Uint()>>(8*width-1) == 0
}

// splitDateTime returns what parseTemporalFields finds in the text of value, which has a date.
func splitDateTime(value rowcodec.Value) (fields [6]uint32, microseconds uint32) {
	wallClock := value.Time()
	year, month, day := wallClock.Date()
	if value.Kind() == rowcodec.KindDate {
		return [6]uint32{uint32(year), uint32(month), uint32(day)}, 0
	}
	hour, minute, second := wallClock.Clock()
	microseconds = uint32(wallClock.Nanosecond() / 1000)
	microseconds -= microseconds % microsecondsPerDigit[min(value.Scale(), len(microsecondsPerDigit)-1)]
	return [6]uint32{uint32(year), uint32(month), uint32(day), uint32(hour), uint32(minute), uint32(second)}, microseconds
}

// microsecondsPerDigit is indexed by the number of fractional digits.
var microsecondsPerDigit = [...]uint32{1e6, 1e5, 1e4, 1e3, 100, 10, 1}

func appendBinaryFromText(buffer []byte, column *Column, text []byte) (result []byte, isValid bool) {
	if width := getIntegerWidth(column.Type); width > 0 {
		value, err := parseInteger(text, 8*width, column.Flags&FlagUnsigned != 0)
		return binary.LittleEndian.AppendUint64(buffer, value)[:len(buffer)+width], err == nil
	}
	switch column.Type {
	case TypeFloat:
		value, err := strconv.ParseFloat(string(text), 32)
		return binary.LittleEndian.AppendUint32(buffer, math.Float32bits(float32(value))), err == nil
	case TypeDouble:
		value, err := strconv.ParseFloat(string(text), 64)
		return binary.LittleEndian.AppendUint64(buffer, math.Float64bits(value)), err == nil
	case TypeDate, TypeDateTime, TypeTimestamp:
		return appendBinaryDateTime(buffer, text)
	case TypeTime:
		return appendBinaryTime(buffer, text)
	case TypeNull:
		return buffer, false
	default:
		return appendString(buffer, text), true
	}
}

func parseInteger(text []byte, bitCount int, isUnsigned bool) (uint64, error) {
	if isUnsigned {
		return strconv.ParseUint(string(text), 10, bitCount)
	}
	value, err := strconv.ParseInt(string(text), 10, bitCount)
	return uint64(value), err
}

// appendBinaryDateTime converts "YYYY-MM-DD[ hh:mm:ss[.ffffff]]".
func appendBinaryDateTime(buffer, text []byte) (result []byte, isValid bool) {
	fields, microseconds, isValid := parseTemporalFields(text, "-- ::")
	return appendDateTimeFields(buffer, fields, microseconds), isValid
}

func appendDateTimeFields(buffer []byte, fields [6]uint32, microseconds uint32) []byte {
	length := 11
	if microseconds == 0 {
		length = 7
		if fields[3]|fields[4]|fields[5] == 0 {
			length = 4
		}
	}
	end := len(buffer) + 1 + length
	buffer = binary.LittleEndian.AppendUint16(append(buffer, byte(length)), uint16(fields[0]))
	buffer = append(buffer, byte(fields[1]), byte(fields[2]), byte(fields[3]), byte(fields[4]), byte(fields[5]))
	return binary.LittleEndian.AppendUint32(buffer, microseconds)[:end]
}

// appendBinaryTime converts "[-]hhh:mm:ss[.ffffff]".
func appendBinaryTime(buffer, text []byte) (result []byte, isValid bool) {
	text, isNegative := bytes.CutPrefix(text, []byte("-"))
	fields, microseconds, isValid := parseTemporalFields(text, "::")
	length, sign := 12, byte(0)
	if microseconds == 0 {
		length = 8
	}
	if isNegative {
		sign = 1
	}
	end := len(buffer) + 1 + length
	buffer = binary.LittleEndian.AppendUint32(append(buffer, byte(length), sign), fields[0]/24)
	buffer = append(buffer, byte(fields[0]%24), byte(fields[1]), byte(fields[2]))
	return binary.LittleEndian.AppendUint32(buffer, microseconds)[:end], isValid
}

// parseTemporalFields parses numbers divided by separators, in that order, and
// an optional fraction of a second. Missing fields are zero.
func parseTemporalFields(text []byte, separators string) (fields [6]uint32, microseconds uint32, isValid bool) {
	text, fraction, _ := bytes.Cut(text, []byte("."))
	fieldIndex := 0
	for _, character := range text {
		switch {
		case '0' <= character && character <= '9':
			fields[fieldIndex] = fields[fieldIndex]*10 + uint32(character-'0')
		case fieldIndex < len(separators) && character == separators[fieldIndex]:
			fieldIndex++
		default:
			return fields, 0, false
		}
	}
	weight := uint32(100_000)
	for _, character := range fraction {
		if character < '0' || character > '9' {
			return fields, 0, false
		}
		microseconds += uint32(character-'0') * weight
		weight /= 10
	}
	return fields, microseconds, fieldIndex >= 2
}
