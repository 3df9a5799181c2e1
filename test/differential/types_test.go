package differential

import (
	"encoding/hex"
	"strconv"
	"strings"
)

type typeClass int

const (
	classInteger typeClass = iota
	classDecimal
	classFloat
	classText
	classBinary
	classEnum
	classDate
	classTime
)

// columnType has few distinct values, in several spellings, so that random
// statements often hit the same rows. Literals are separated by "|".
type columnType struct {
	sql   string
	class typeClass
	// valid can be stored and invalid cannot. operands are only compared with.
	valid, invalid, operands string
}

const (
	smallIntegers   = "1|2|3|7|'7'|'007'|7.0|7e0|' 7'|0"
	integerOperands = "7.5|'2.5'|-0.5|6.5e0|18446744073709551616|-9223372036854775809|-1"
	asciiTexts      = "'a'|'A'|'a '|'ab'|'a b'|'b'|'7'|'007'|''|'it''s'|'a%'|'a\t'"
	unicodeTexts    = asciiTexts + "|'á'|'ß'|'ss'|'漢'"
	binaryStrings   = "'a'|'A'|'a '|''|0xA1|x'A1'|0x6100|0x00|0xFFFF|'7'"
	dateTimes       = "'2024-02-29 10:00:00'|'2024-02-29T10:00:00'|20240229100000|'2024-02-29'|'2024-03-01 00:00:00.4'|'2024-02-29 23:59:59.9996'|'1999-12-31 23:59:59'"
)

// keyTypes can be part of a key. The first four are drawn more often.
var keyTypes = []columnType{
	{"BIGINT", classInteger, smallIntegers + "|-1|9223372036854775807|-9223372036854775808|9007199254740993", "9223372036854775808|'7x'|'x'", integerOperands},
	{"BIGINT UNSIGNED", classInteger, smallIntegers + "|9223372036854775808|18446744073709551615", "-1|18446744073709551616", integerOperands},
	{"INT", classInteger, smallIntegers + "|-1|2147483647|2.5", "2147483648|''", integerOperands},
	{"VARCHAR(6)", classText, unicodeTexts + "|'😀'", "'abcdefg'", "'abcdefg'|'a       '"},
	{"TINYINT", classInteger, smallIntegers + "|-128|127", "128|263", integerOperands + "|263"},
	{"SMALLINT UNSIGNED", classInteger, smallIntegers + "|65535", "65536|-1", integerOperands + "|65543"},
	{"MEDIUMINT", classInteger, smallIntegers + "|-8388608", "8388608", integerOperands},
	{"DECIMAL(10,2)", classDecimal, "0|7|'7.00'|7.004|2.5|-2.5|2.5e0|0.01|99999999.99", "100000000|'x'", "2.501|7.000|1e20"},
	{"DECIMAL(30,10)", classDecimal, "0|7|2.5|-0.0000000001|12345678901234567890.0123456789|12345678901234567890.0123456788", "1e20", "2.50000000001"},
	{"CHAR(6)", classText, unicodeTexts, "'abcdefg'", "'c'"},
	{"VARCHAR(6) COLLATE utf8mb4_bin", classText, unicodeTexts + "|'😀'", "'abcdefg'", "'c'"},
	{"VARCHAR(6) COLLATE utf8mb4_unicode_ci", classText, unicodeTexts, "'abcdefg'", "'c'"},
	{"VARCHAR(6) CHARACTER SET utf8mb3", classText, unicodeTexts, "'😀'", "'c'"},
	{"VARCHAR(6) CHARACTER SET latin1", classText, asciiTexts + "|'á'|'ä'|'€'", "'漢'", "'c'"},
	{"VARCHAR(6) COLLATE ascii_bin", classText, asciiTexts, "'á'", "'c'"},
	{"VARBINARY(4)", classBinary, binaryStrings, "'abcde'", "0xA100"},
	{"BINARY(2)", classBinary, binaryStrings, "'abc'", "0xA100"},
	{"DATE", classDate, "'2024-02-29'|'24/2/29'|20240229|'2024-03-01'|'1999-12-31'|'9999-12-31'", "'2023-02-29'|'x'|'0000-00-00'", "'2024-02-29 00:00:01'|'2024-02-29 00:00:00'"},
	{"DATETIME", classDate, dateTimes + "|'1000-01-01'", "'2024-02-30'|'2024-02-29 25:00:00'", "'2024-02-29 10:00:00.1'"},
	{"DATETIME(3)", classDate, dateTimes, "'x'", "'2024-03-01 00:00:00.4001'"},
	{"TIMESTAMP(6)", classDate, dateTimes, "'2040-01-01'|'1960-01-01'", "'2040-01-01'"},
	{"TIME", classTime, "'10:00:00'|100000|'10:00'|'-01:02:03'|'838:59:59'|'00:00:00'", "'10:61:00'", "'10:00:00.5'"},
	{"ENUM('new','paid','Cancelled')", classEnum, "'new'|'NEW'|'paid'|'cancelled'", "'lost'|4", "'lost'"},
}

var allTypes = append([]columnType{
	{"DOUBLE", classFloat, "0|7|'7'|2.5|-2.5e0|0.1|1e15|1.5e300", "'x'", "0.10000000000000001|3"},
	{"FLOAT", classFloat, "0|7|2.5|0.1|16777217", "1e39", "3"},
	{"TEXT", classText, unicodeTexts, "", "'c'"},
	{"BLOB", classBinary, binaryStrings, "", "'c'"},
}, keyTypes...)

func (t columnType) isExact() bool  { return t.class == classInteger || t.class == classDecimal }
func (t columnType) isNumber() bool { return t.isExact() || t.class == classFloat }

func canJoin(left, right columnType) bool {
	isString := func(t columnType) bool { return t.class == classText || t.class == classBinary }
	return left.class == right.class || left.isNumber() && right.isNumber() || isString(left) && isString(right) ||
		left.isExact() && right.class == classText || left.class == classText && right.isExact()
}

// hasEqualSpellings reports whether different stored values can compare equal,
// in which case SQL does not define which of them represents a group.
func (t columnType) hasEqualSpellings() bool { return t.class == classText }

// parseArgument returns the driver's value for a literal. Decimals are strings,
// as applications send them.
func parseArgument(literal string) any {
	if literal == "NULL" {
		return nil
	}
	if literal[0] == '\'' {
		return strings.ReplaceAll(literal[1:len(literal)-1], "''", "'")
	}
	if strings.HasPrefix(literal, "0x") || literal[0] == 'x' {
		data, _ := hex.DecodeString(strings.TrimSuffix(literal[2:], "'"))
		return data
	}
	if number, err := strconv.ParseInt(literal, 10, 64); err == nil {
		return number
	}
	if number, err := strconv.ParseUint(literal, 10, 64); err == nil {
		return number
	}
	if number, err := strconv.ParseFloat(literal, 64); err == nil && strings.Contains(literal, "e") {
		return number
	}
	return literal
}
