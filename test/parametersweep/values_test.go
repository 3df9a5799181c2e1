package parametersweep

import (
	"encoding/binary"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/hotsplit/hotsplit/internal/sql/mysqlserver"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// value is a parameter as a driver binds it.
type value struct {
	// literal is the SQL that gives a user variable the same value.
	literal    string
	fieldType  mysqlserver.FieldType
	isUnsigned bool
	encoded    []byte
}

func (v value) String() string { return v.literal }

var nullValue = value{literal: "NULL", fieldType: mysqlserver.TypeNull}

func encodeText(text string) []byte { return append([]byte{byte(len(text))}, text...) }

func newString(text string) value {
	return value{literal: ast.QuoteString(text), fieldType: mysqlserver.TypeVarString, encoded: encodeText(text)}
}

func newBlob(text string) value {
	return value{literal: "_binary" + ast.QuoteString(text), fieldType: mysqlserver.TypeBlob, encoded: encodeText(text)}
}

func newDecimal(text string) value {
	return value{literal: text, fieldType: mysqlserver.TypeDecimal, encoded: encodeText(text)}
}

func newInteger(number int64) value {
	return value{literal: fmt.Sprint(number), fieldType: mysqlserver.TypeLongLong, encoded: binary.LittleEndian.AppendUint64(nil, uint64(number))}
}

func newUnsigned(number int64) value {
	result := newInteger(number)
	result.literal, result.isUnsigned = fmt.Sprintf("CAST(%d AS UNSIGNED)", number), true
	return result
}

func newDouble(number float64) value {
	encoded := binary.LittleEndian.AppendUint64(nil, math.Float64bits(number))
	return value{literal: strconv.FormatFloat(number, 'f', -1, 64) + "e0", fieldType: mysqlserver.TypeDouble, encoded: encoded}
}

const dateTimeLayout = "TIMESTAMP '2006-01-02 15:04:05.999999'"

func newDateTime(day, hour, microsecond int) value {
	instant := time.Date(2024, time.March, day, hour, 0, 0, microsecond*1000, time.UTC)
	encoded := append(binary.LittleEndian.AppendUint16([]byte{11}, 2024), byte(time.March), byte(day), byte(hour), 0, 0)
	return value{
		literal: instant.Format(dateTimeLayout), fieldType: mysqlserver.TypeDateTime,
		encoded: binary.LittleEndian.AppendUint32(encoded, uint32(microsecond)),
	}
}

func newDate(day int) value {
	encoded := append([]byte{4}, newDateTime(day, 0, 0).encoded[1:5]...)
	return value{literal: fmt.Sprintf("DATE '2024-03-%02d'", day), fieldType: mysqlserver.TypeDate, encoded: encoded}
}

func newTime(hour, microsecond int) value {
	return value{
		literal: fmt.Sprintf("TIME '%02d:00:00.%06d'", hour, microsecond), fieldType: mysqlserver.TypeTime,
		encoded: binary.LittleEndian.AppendUint32([]byte{12, 0, byte(hour / 24), 0, 0, 0, byte(hour % 24), 0, 0}, uint32(microsecond)),
	}
}

func listValues(texts []string, others ...value) []value {
	for _, text := range texts {
		others = append(others, newString(text))
	}
	return others
}

// valuesByClass holds the values for each placeholder class of testdata/grammar.txt.
var valuesByClass = map[byte][]value{
	'n': listValues([]string{"7", "10", "-3", "1.5", "19.99", "0", "1e1", "9007199254740993"}, nullValue, newInteger(7), newInteger(-3),
		newInteger(9007199254740993), newUnsigned(10), newDouble(7), newDouble(2.5), newDecimal("1.50"), newDecimal("-19.995")),
	'i': listValues([]string{"1", "2", "-1", "1.5"}, nullValue, newInteger(0), newInteger(1), newInteger(3), newDouble(2), newDecimal("2.0")),
	'k': listValues([]string{"1", "3"}, newInteger(1), newInteger(2), newInteger(3), newDouble(1)),
	's': listValues([]string{"abc", "ABC", "b", "", "10", "9", "é "}, nullValue, newInteger(10), newDouble(1.5), newBlob("abc")),
	'd': listValues([]string{"2024-03-05", "2024-3-6", "2024-03-05 10:00:00", "2024-03-05 10:00:00.5", "2024-03-05 11:00:00+01:00"},
		nullValue, newDate(5), newDateTime(5, 10, 0), newDateTime(5, 0, 0), newDateTime(6, 10, 250000), newInteger(20240305)),
	't': listValues([]string{"10:00:00", "9:00", "10:00:00.4", "100:00:00", "-01:00:00"},
		nullValue, newTime(10, 0), newTime(30, 400000), newInteger(93000)),
	'c': listValues([]string{"9:00", "-01:00:00", "09:30:45.5"}, nullValue, newInteger(93000)),
	'j': listValues([]string{`[1, 2]`, `{"a": 7}`, `"abc"`, `7`}, nullValue),
	'p': listValues([]string{"$.a", "$[0]", "$.b"}, nullValue),
}
