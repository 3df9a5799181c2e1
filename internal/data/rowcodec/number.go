package rowcodec

import (
	"math/big"
	"strconv"
	"strings"
)

const whitespace = " \t\n\v\f\r"

// numberText is the syntax of a number: [sign] integer [. fraction] [e exponent].
type numberText struct {
	text              string // Empty if there are no digits.
	integer, fraction string
	exponent          int
	hasPoint          bool
	hasExponent       bool
}

func cutDigits(text string) (digits, rest string) {
	length := 0
	for length < len(text) && text[length]-'0' <= 9 {
		length++
	}
	return text[:length], text[length:]
}

func trimSign(text string) string {
	if text != "" && (text[0] == '-' || text[0] == '+') {
		return text[1:]
	}
	return text
}

// scanNumber parses the longest prefix of text that is a number.
func scanNumber(text string) (number numberText, rest string) {
	number.integer, rest = cutDigits(trimSign(text))
	if rest, number.hasPoint = strings.CutPrefix(rest, "."); number.hasPoint {
		number.fraction, rest = cutDigits(rest)
	}
	if number.integer == "" && number.fraction == "" {
		return numberText{}, text
	}
	if rest != "" && rest[0]|0x20 == 'e' {
		if digits, afterExponent := cutDigits(trimSign(rest[1:])); digits != "" {
			// On overflow ParseInt returns the nearest int32, which is as far out of range.
			exponent, _ := strconv.ParseInt(rest[1:len(rest)-len(afterExponent)], 10, 32)
			number.exponent, number.hasExponent, rest = int(exponent), true, afterExponent
		}
	}
	number.text = text[:len(text)-len(rest)]
	return number, rest
}

// scanNumericString parses a string in numeric context, which may have
// surrounding whitespace. isComplete is false if other characters follow.
func scanNumericString(text string) (number numberText, isComplete bool) {
	number, rest := scanNumber(strings.TrimLeft(text, whitespace))
	return number, number.text != "" && strings.TrimLeft(rest, whitespace) == ""
}

// toDecimal drops the digits beyond maxDecimalDigits fractional digits. It
// reports false if the integer part has more digits than that.
func (n numberText) toDecimal() (Value, bool) {
	isNegative := strings.HasPrefix(n.text, "-")
	if !n.hasExponent && len(n.integer)+len(n.fraction) < len(powersOfTen) {
		coefficient := parseDigits(n.integer)*powersOfTen[len(n.fraction)] + parseDigits(n.fraction)
		if isNegative {
			coefficient = -coefficient
		}
		return NewDecimal(coefficient, len(n.fraction)), true
	}
	digits := strings.TrimLeft(n.integer+n.fraction, "0")
	scale := len(n.fraction) - n.exponent
	if digits != "" && len(digits)-scale > maxDecimalDigits {
		return Value{}, false
	}
	if scale > maxDecimalDigits {
		digits, scale = digits[:max(0, len(digits)-(scale-maxDecimalDigits))], maxDecimalDigits
	}
	if digits == "" {
		return NewDecimal(0, max(scale, 0)), true
	}
	coefficient, _ := new(big.Int).SetString(digits+strings.Repeat("0", max(-scale, 0)), 10)
	if isNegative {
		coefficient.Neg(coefficient)
	}
	return NewBigDecimal(coefficient, max(scale, 0)), true
}

// toDouble reports false if the number is outside the range of a float64.
func (n numberText) toDouble() (Value, bool) {
	number, err := strconv.ParseFloat(n.text, 64)
	return NewDouble(number), err == nil
}

// parseDigits parses at most 18 decimal digits.
func parseDigits(digits string) (number int64) {
	for index := range len(digits) {
		number = number*10 + int64(digits[index]-'0')
	}
	return number
}

// ParseNumber parses an SQL numeric literal with an optional sign. As in MySQL,
// 7 is KindInt (KindUint, then KindDecimal, above that range), 7.0 is
// KindDecimal and 7e0 is KindDouble. It reports false for other text and for
// numbers that their kind cannot hold.
func ParseNumber(text string) (Value, bool) {
	number, rest := scanNumber(text)
	if number.text == "" || rest != "" {
		return Value{}, false
	}
	if number.hasExponent {
		return number.toDouble()
	}
	value, ok := number.toDecimal()
	if ok && !number.hasPoint {
		if integer, ok := value.roundToInteger(); ok {
			return integer, true
		}
	}
	return value, ok && len(number.fraction) <= maxDecimalDigits
}

// ParseDecimal parses a number as KindDecimal.
func ParseDecimal(text string) (Value, bool) {
	number, rest := scanNumber(text)
	if number.text == "" || rest != "" {
		return Value{}, false
	}
	return number.toDecimal()
}

// parseHexNumber interprets the bytes of a hexadecimal literal as an integer.
func parseHexNumber(data string) (Value, bool) {
	var number uint64
	for index := range len(data) {
		number = number<<8 | uint64(data[index])
	}
	return NewUint(number), len(data) <= 8
}
