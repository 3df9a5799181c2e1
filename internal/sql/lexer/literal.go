package lexer

import (
	"encoding/hex"
	"math"
	"strings"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// IsNationalString reports whether the current token is N'text'.
func (l *Lexer) IsNationalString() bool {
	return l.Kind == String && l.Text[l.Start] != l.Text[l.End-1]
}

// DecodeLiteral returns the value of the current token, which aliases Text or bytes that it
// appends to *buffer. isValid is false for a number out of range, for malformed digits,
// or for a national string with a character that utf8mb3 lacks.
func (l *Lexer) DecodeLiteral(buffer *[]byte) (value rowcodec.Value, isValid bool) {
	token := l.GetToken()
	switch l.Kind {
	case Number:
		return decodeNumber(token)
	case String:
		isValid = true
		if l.IsNationalString() {
			token, isValid = token[len("N"):], !strings.ContainsFunc(token, func(character rune) bool { return character > math.MaxUint16 })
		}
		return rowcodec.NewString(decodeString(token, buffer)), isValid
	case BinaryString:
		return rowcodec.NewBytes(rowcodec.NewString(decodeString(token[len("_binary"):], buffer)).Bytes()), true
	case Hexadecimal:
		digits := strings.TrimSuffix(token[2:], "'")
		if token[0] == '0' && len(digits)%2 != 0 {
			digits = "0" + digits
		}
		decoded, err := hex.AppendDecode(*buffer, rowcodec.NewString(digits).Bytes())
		value, *buffer = rowcodec.NewHex(decoded[len(*buffer):]), decoded
		return value, err == nil
	case Bits:
		return decodeBits(strings.TrimSuffix(token[2:], "'"))
	}
	return value, l.Kind == Null
}

func decodeNumber(token string) (rowcodec.Value, bool) {
	const maxInt64DigitCount = 18
	var integer int64
	for index := range len(token) {
		digit := token[index] - '0'
		if digit > 9 || index == maxInt64DigitCount {
			return rowcodec.ParseNumber(token)
		}
		integer = integer*10 + int64(digit)
	}
	return rowcodec.NewInt(integer), true
}

func decodeBits(digits string) (rowcodec.Value, bool) {
	decoded := make([]byte, (len(digits)+7)/8)
	for bit := range len(digits) {
		decoded[len(decoded)-1-bit/8] |= (digits[len(digits)-1-bit] & 1) << (bit % 8)
	}
	return rowcodec.NewHex(decoded), strings.Trim(digits, "01") == ""
}

func decodeString(quoted string, buffer *[]byte) string {
	quote, content := quoted[0], quoted[1:len(quoted)-1]
	if strings.IndexByte(content, '\\') < 0 && strings.IndexByte(content, quote) < 0 {
		return content
	}
	decoded := *buffer
	for index := 0; index < len(content); index++ {
		switch content[index] {
		case '\\':
			index++
			decoded = appendEscaped(decoded, content[index])
			continue
		case quote:
			index++
		}
		decoded = append(decoded, content[index])
	}
	text := rowcodec.NewText(decoded[len(*buffer):]).Text()
	*buffer = decoded
	return text
}

// appendEscaped appends the meaning of a backslash followed by character.
func appendEscaped(text []byte, character byte) []byte {
	if character == '%' || character == '_' {
		return append(text, '\\', character)
	}
	if index := strings.IndexByte("0bnrtZ", character); index >= 0 {
		character = "\x00\b\n\r\t\x1a"[index]
	}
	return append(text, character)
}

// DecodeName returns the name that a Word, a QuotedName or the part of a Variable after "@" stands for.
func DecodeName(text string) string {
	if text == "" || strings.IndexByte("'\"`", text[0]) < 0 {
		return text
	}
	quote := text[:1]
	return strings.ReplaceAll(text[1:len(text)-1], quote+quote, quote)
}
