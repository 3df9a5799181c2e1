package fastpath

import (
	"bytes"
	"encoding/hex"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

type tokenKind uint8

const (
	tokenEnd tokenKind = iota
	// tokenUnsupported is anything that is left to the engine's parser.
	tokenUnsupported
	tokenWord       // A keyword or an unquoted identifier.
	tokenQuotedName // An identifier in backticks, which text includes.
	tokenSymbol
	tokenLiteral
	tokenPlaceholder
)

// lexer finds the literals of a text statement. It recognizes a subset of MySQL's
// tokens, and drops comments that have no effect.
type lexer struct {
	rest []byte
	// unescaped holds the literals that differ from their source text.
	unescaped []byte
	// expectsOperand is set after a symbol that an operand must follow. There a
	// minus sign belongs to the number and NULL is a literal like any other, so
	// that neither changes the shape of a statement.
	expectsOperand bool

	// The current token. text and value alias the statement or unescaped.
	kind  tokenKind
	text  []byte
	value rowcodec.Value
}

var isWordByte = func() (table [256]bool) {
	for index := range table {
		lower := byte(index) | 0x20
		table[index] = 'a' <= lower && lower <= 'z' || isDigit(byte(index)) || index == '_'
	}
	return table
}()

func isDigit(character byte) bool { return '0' <= character && character <= '9' }

func (l *lexer) reset(statement []byte) {
	*l = lexer{rest: statement, unescaped: l.unescaped[:0]}
}

// peekByte returns the unread byte at offset, or 0 past the end.
func (l *lexer) peekByte(offset int) byte {
	if offset < len(l.rest) {
		return l.rest[offset]
	}
	return 0
}

// scanToken advances to the next token.
func (l *lexer) scanToken() {
	l.skipSpace()
	expectsOperand := l.expectsOperand
	l.expectsOperand = false
	var length int
	switch first := l.peekByte(0); {
	case len(l.rest) == 0:
		l.kind = tokenEnd
	case isDigit(first), first == '-' && expectsOperand && isDigit(l.peekByte(1)):
		l.kind, length = l.scanNumber()
	case isWordByte[first]:
		l.kind, length = l.scanWord(expectsOperand)
	case first == '\'' || first == '"':
		l.kind, length = l.scanString(0, rowcodec.NewText)
	case first == '`':
		l.kind, length = l.scanQuotedName()
	case first == '?':
		l.kind, length = tokenPlaceholder, 1
	default:
		l.kind, length = l.scanSymbol()
	}
	l.text, l.rest = l.rest[:length], l.rest[length:]
}

func (l *lexer) skipSpace() {
	for {
		switch l.peekByte(0) {
		case ' ', '\t', '\n', '\r':
			l.rest = l.rest[1:]
		case '/':
			// Executable comments and optimizer hints become an unsupported token.
			if l.peekByte(1) != '*' || bytes.IndexByte([]byte("!+M"), l.peekByte(2)) >= 0 {
				return
			}
			_, rest, isClosed := bytes.Cut(l.rest[2:], []byte("*/"))
			if !isClosed {
				return
			}
			l.rest = rest
		default:
			return
		}
	}
}

func (l *lexer) scanSymbol() (tokenKind, int) {
	second := l.peekByte(1)
	switch l.rest[0] {
	case '(', ',', '=':
		l.expectsOperand = true
		return tokenSymbol, 1
	case '<', '>', '!':
		length := 1
		for next := second; next == '<' || next == '>' || next == '='; next = l.peekByte(length) {
			length++
		}
		l.expectsOperand = true
		return tokenSymbol, length
	case ')', '*', '+':
		return tokenSymbol, 1
	case '-':
		if second != '-' && second != '>' {
			return tokenSymbol, 1
		}
	case '.':
		if !isDigit(second) {
			return tokenSymbol, 1
		}
	}
	return tokenUnsupported, 0
}

func (l *lexer) skipWord(offset int) int {
	for offset < len(l.rest) && isWordByte[l.rest[offset]] {
		offset++
	}
	return offset
}

func (l *lexer) skipDigits(offset int) int {
	for isDigit(l.peekByte(offset)) {
		offset++
	}
	return offset
}

func (l *lexer) scanWord(expectsOperand bool) (tokenKind, int) {
	length := l.skipWord(1)
	word := l.rest[:length]
	switch {
	case l.peekByte(length) != '\'':
		if expectsOperand && isKeyword(word, "null") {
			l.value = rowcodec.Value{}
			return tokenLiteral, length
		}
		return tokenWord, length
	case isKeyword(word, "_binary"):
		return l.scanString(length, rowcodec.NewBytes)
	case isKeyword(word, "x"):
		if end := l.skipWord(2); l.peekByte(end) == '\'' {
			return l.decodeHex(l.rest[2:end]), end + 1
		}
	}
	return tokenUnsupported, 0
}

// isKeyword reports whether word is keyword, which is in lower case.
func isKeyword(word []byte, keyword string) bool {
	return len(word) == len(keyword) && bytes.EqualFold(word, []byte(keyword))
}

func (l *lexer) scanQuotedName() (tokenKind, int) {
	length := bytes.IndexByte(l.rest[1:], '`') + 2
	if length <= 2 || l.peekByte(length) == '`' {
		return tokenUnsupported, 0
	}
	return tokenQuotedName, length
}

func (l *lexer) scanNumber() (tokenKind, int) {
	const maxInt64Digits = 18
	length, integer := 0, int64(0)
	for ; isDigit(l.peekByte(length)); length++ {
		integer = integer*10 + int64(l.rest[length]-'0')
	}
	if next := l.peekByte(length); length > 0 && length <= maxInt64Digits && next != '.' && !isWordByte[next] {
		l.value = rowcodec.NewInt(integer)
		return tokenLiteral, length
	}
	if bytes.HasPrefix(l.rest, []byte("0x")) && isWordByte[l.peekByte(2)] {
		length = l.skipWord(2)
		return l.decodeHex(l.rest[2:length]), length
	}
	if length = l.skipDigits(1); l.peekByte(length) == '.' {
		length = l.skipDigits(length + 1)
	}
	if l.peekByte(length)|0x20 == 'e' {
		if length++; l.peekByte(length) == '+' || l.peekByte(length) == '-' {
			length++
		}
		length = l.skipDigits(length)
	}
	value, isNumber := rowcodec.ParseNumber(rowcodec.NewText(l.rest[:length]).Text())
	if !isNumber || !isDigit(l.rest[length-1]) || isWordByte[l.peekByte(length)] {
		return tokenUnsupported, 0
	}
	l.value = value
	return tokenLiteral, length
}

func (l *lexer) decodeHex(digits []byte) tokenKind {
	decoded, err := hex.AppendDecode(l.unescaped, digits)
	if err != nil {
		return tokenUnsupported
	}
	l.value, l.unescaped = rowcodec.NewHex(decoded[len(l.unescaped):]), decoded
	return tokenLiteral
}

// scanString scans the string whose opening quote is at quoteOffset.
func (l *lexer) scanString(quoteOffset int, newValue func([]byte) rowcodec.Value) (tokenKind, int) {
	quote, start := l.rest[quoteOffset], quoteOffset+1
	if length := bytes.IndexByte(l.rest[start:], quote); length >= 0 && l.peekByte(start+length+1) != quote {
		if content := l.rest[start : start+length]; bytes.IndexByte(content, '\\') < 0 {
			l.value = newValue(content)
			return tokenLiteral, start + length + 1
		}
	}
	unescaped := l.unescaped
	for index := start; index < len(l.rest); index++ {
		character := l.rest[index]
		switch {
		case character == '\\':
			index++
			unescaped = appendEscaped(unescaped, l.peekByte(index))
			continue
		case character == quote && l.peekByte(index+1) == quote:
			index++
		case character == quote:
			l.value, l.unescaped = newValue(unescaped[len(l.unescaped):]), unescaped
			return tokenLiteral, index + 1
		}
		unescaped = append(unescaped, character)
	}
	return tokenUnsupported, 0
}

// appendEscaped appends the meaning of a backslash followed by character.
func appendEscaped(text []byte, character byte) []byte {
	if character == '%' || character == '_' {
		return append(text, '\\', character)
	}
	if index := bytes.IndexByte([]byte("0bnrtZ"), character); index >= 0 {
		character = "\x00\b\n\r\t\x1a"[index]
	}
	return append(text, character)
}

// endsWithClockCall reports whether the next token is the precision of NOW, which is part of its type.
func endsWithClockCall(shape []byte) bool {
	name, isCall := bytes.CutSuffix(shape, []byte(" ( "))
	if !isCall {
		return false
	}
	name = name[bytes.LastIndexByte(name, ' ')+1:]
	return isKeyword(name, "now") || isKeyword(name, "current_timestamp")
}

// normalizeStatement appends the statement's tokens to shape, with "?" for each
// literal, and the literals to values. Statements of equal shape have the same
// plan. isSupported is false if the fast path cannot run the statement.
func (l *lexer) normalizeStatement(statement, shape []byte, values []rowcodec.Value) (_ []byte, _ []rowcodec.Value, isSupported bool) {
	l.reset(statement)
	for len(values) <= maxValueCount {
		switch l.scanToken(); l.kind {
		case tokenEnd:
			return shape, values, true
		case tokenUnsupported, tokenPlaceholder:
			return shape, values, false
		case tokenLiteral:
			if len(l.text) == 1 && endsWithClockCall(shape) {
				shape = append(shape, l.text[0], ' ')
				continue
			}
			shape, values = append(shape, '?', ' '), append(values, l.value)
		default:
			shape = append(append(shape, l.text...), ' ')
		}
	}
	return shape, values, false
}
