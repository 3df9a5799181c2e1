package mysqlserver

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"strconv"
)

// nullBitmapOffset is the number of reserved bits in a binary row's NULL bitmap.
const nullBitmapOffset = 2

// appendBinaryRow converts values from the text format to a binary row.
func appendBinaryRow(buffer []byte, columns []Column, values [][]byte) ([]byte, error) {
	buffer = append(buffer, markerOK)
	bitmapStart := len(buffer)
	buffer = append(buffer, make([]byte, (len(values)+nullBitmapOffset+7)/8)...)
	for index, value := range values {
		if value == nil {
			bit := index + nullBitmapOffset
			buffer[bitmapStart+bit/8] |= 1 << (bit % 8)
			continue
		}
		column := &columns[index]
		var isValid bool
		if buffer, isValid = appendBinaryValue(buffer, column, value); !isValid {
			return nil, fmt.Errorf("encode column %q: value %q does not fit field type %d", column.Name, value, column.Type)
		}
	}
	return buffer, nil
}

func appendBinaryValue(buffer []byte, column *Column, text []byte) (result []byte, isValid bool) {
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
	return binary.LittleEndian.AppendUint32(buffer, microseconds)[:end], isValid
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
