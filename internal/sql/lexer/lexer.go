// Package lexer divides SQL text into MySQL's tokens without allocating. The parser, the keys of
// the plan cache and the splitting of multi-statement queries all use it, so they agree on
// which text is a string or a comment.
package lexer

import (
	"strconv"
	"strings"
)

const (
	serverVersionNumber = 80036
	// ExtensionCommentPrefix opens a comment that hotsplit executes and that
	// MySQL and MariaDB skip. Clients do not strip it, unlike a plain comment.
	ExtensionCommentPrefix = "/*!99999"
)

// Kind classifies a token.
type Kind uint8

// The kinds of tokens. Those from Number on are literals.
const (
	End Kind = iota
	// Unterminated is a string, name or comment that lacks its end.
	Unterminated
	Word // A keyword or an unquoted name.
	QuotedName
	Variable // @name or @@name.
	Symbol
	Placeholder
	Hint // A comment that starts with "/*+".
	Number
	String
	BinaryString // _binary'text'.
	Hexadecimal
	Bits
	// Null is NULL after an operator, "(" or ",". Elsewhere it is a Word.
	Null
)

// IsLiteral reports whether DecodeLiteral accepts tokens of kind k.
func (k Kind) IsLiteral() bool { return k >= Number }

// Lexer holds one token of Text. A copy continues independently.
type Lexer struct {
	Text       string
	ANSIQuotes bool

	// Kind, Start and End describe the current token.
	Kind       Kind
	Start, End int
	// PreviousEnd is the end of the token before it.
	PreviousEnd int
	// InExecutableComment says that the token is inside "/*!" and "*/".
	InExecutableComment bool
}

const (
	classOther = iota
	classSpace
	classDigit
	classLetter // Any other byte of a word.
)

var byteClasses = func() (classes [256]uint8) {
	for character := range classes {
		switch lower := character | 0x20; {
		case character == ' ' || '\t' <= character && character <= '\r':
			classes[character] = classSpace
		case '0' <= character && character <= '9':
			classes[character] = classDigit
		case 'a' <= lower && lower <= 'z' || character == '_' || character == '$' || character >= 0x80:
			classes[character] = classLetter
		}
	}
	return classes
}()

// GetToken returns the text of the current token.
func (l *Lexer) GetToken() string { return l.Text[l.Start:l.End] }

// Is reports whether the current token is text: a symbol, or a keyword in upper case.
func (l *Lexer) Is(text string) bool {
	return l.End-l.Start == len(text) && l.matches(text)
}

func (l *Lexer) matches(text string) bool {
	for index := range len(text) {
		actual, expected := l.Text[l.Start+index], text[index]
		if actual != expected && (expected < 'A' || expected > 'Z' || actual != expected|0x20) {
			return false
		}
	}
	return true
}

// IsQualifier reports whether a dot and a word follow the current token without a space.
func (l *Lexer) IsQualifier() bool {
	return l.getByte(l.End) == '.' && byteClasses[l.getByte(l.End+1)] >= classDigit
}

// getByte returns 0 past the end of Text.
func (l *Lexer) getByte(offset int) byte {
	if offset < len(l.Text) {
		return l.Text[offset]
	}
	return 0
}

func (l *Lexer) isDigit(offset int) bool { return byteClasses[l.getByte(offset)] == classDigit }

func (l *Lexer) skipWord(offset int) int {
	for offset < len(l.Text) && byteClasses[l.Text[offset]] >= classDigit {
		offset++
	}
	return offset
}

func (l *Lexer) skipDigits(offset int) int {
	for l.isDigit(offset) {
		offset++
	}
	return offset
}

// ScanToken advances to the next token. The first call reads the first one.
func (l *Lexer) ScanToken() {
	start := l.End
	for start < len(l.Text) {
		if character := l.Text[start]; byteClasses[character] == classSpace {
			start++
		} else if character > '/' || character == ',' {
			break
		} else if end := l.skipComment(start); end > start {
			start = end
		} else {
			break
		}
	}
	kind, end := l.measureToken(start)
	l.Kind, l.PreviousEnd, l.Start, l.End = kind, l.End, start, end
}

// skipComment returns the end of a comment at start, or of a delimiter of an executable one, or else start.
func (l *Lexer) skipComment(start int) int {
	switch rest, second := l.Text[start:], l.getByte(start+1); {
	case rest[0] == '#', rest[0] == '-' && second == '-' && l.getByte(start+2) <= ' ':
		line, _, _ := strings.Cut(rest, "\n")
		return start + len(line)
	case rest[0] == '*' && second == '/' && l.InExecutableComment:
		l.InExecutableComment = false
		return start + len("*/")
	case rest[0] != '/' || second != '*' || l.getByte(start+2) == '+':
		return start
	case l.getByte(start+2) == '!' && !l.InExecutableComment:
		const minVersionDigitCount = 5
		bodyStart := start + len("/*!")
		digits := l.Text[bodyStart:l.skipDigits(bodyStart)]
		if len(digits) < minVersionDigitCount {
			digits = ""
		}
		if version, _ := strconv.Atoi(digits); version <= serverVersionNumber || "/*!"+digits == ExtensionCommentPrefix {
			l.InExecutableComment = true
			return bodyStart + len(digits)
		}
	}
	if kind, end := l.measureComment(start); kind != Unterminated {
		return end
	}
	return start
}

func (l *Lexer) measureComment(start int) (Kind, int) {
	if length := strings.Index(l.Text[start+len("/*"):], "*/"); length >= 0 {
		return Hint, start + length + len("/**/")
	}
	return Unterminated, len(l.Text)
}

// measureToken returns the kind and the end of the token at start. The current token precedes it.
func (l *Lexer) measureToken(start int) (Kind, int) {
	if start == len(l.Text) {
		if l.InExecutableComment {
			l.InExecutableComment = false
			return Unterminated, start
		}
		return End, start
	}
	switch byteClasses[l.Text[start]] {
	case classLetter:
		return l.measureWord(start)
	case classDigit:
		if l.Is(".") && l.End == start {
			return Word, l.skipWord(start)
		}
		return l.measureNumber(start)
	}
	switch l.Text[start] {
	case '(', ')', ',', '=':
		return Symbol, start + 1
	case '?':
		return Placeholder, start + 1
	case '\'', '"', '`':
		return l.measureQuoted(start, String)
	case '@':
		return l.measureVariable(start)
	case '.':
		if l.isDigit(start+1) && (l.End < start || l.Kind != Word && l.Kind != QuotedName) {
			return l.measureNumber(start)
		}
	case '-':
		// The sign belongs to the number, so that it does not change the shape of a statement.
		if l.isDigit(start+1) && l.precedesOperand() {
			if kind, end := l.measureNumber(start + 1); kind == Number {
				return kind, end
			}
		}
	case '/':
		if l.getByte(start+1) == '*' {
			return l.measureComment(start)
		}
	}
	for _, symbol := range [...]string{"<=>", "<=", "<>", "<<", ">=", ">>", "!=", ":=", "&&", "||", "->>", "->"} {
		if symbol[0] == l.Text[start] && strings.HasPrefix(l.Text[start:], symbol) {
			return Symbol, start + len(symbol)
		}
	}
	return Symbol, start + 1
}

func (l *Lexer) isOperatorSymbol() bool {
	return l.Kind == Symbol && l.Text[l.Start] != ')' && l.Text[l.Start] != '.'
}

// precedesOperand reports whether a minus sign after the current token is unary. It may err towards false.
func (l *Lexer) precedesOperand() bool {
	if l.Kind == Word && (l.PreviousEnd == 0 || l.Text[l.PreviousEnd-1] != '.') {
		for _, keyword := range [...]string{
			"SELECT", "WHERE", "AND", "OR", "NOT", "BETWEEN", "CASE", "WHEN", "THEN", "ELSE", "INTERVAL", "DIV", "MOD",
		} {
			if l.Is(keyword) {
				return true
			}
		}
	}
	return l.Kind == End || l.isOperatorSymbol()
}

func (l *Lexer) measureWord(start int) (Kind, int) {
	end := l.skipWord(start + 1)
	word := l.Text[start:end]
	switch {
	case l.getByte(end) != '\'':
		if len(word) == len("null") && l.isOperatorSymbol() && strings.EqualFold(word, "null") {
			return Null, end
		}
	case strings.EqualFold(word, "_binary"):
		return l.measureQuoted(end, BinaryString)
	case strings.EqualFold(word, "x"):
		return l.measureQuoted(end, Hexadecimal)
	case strings.EqualFold(word, "b"):
		return l.measureQuoted(end, Bits)
	case strings.EqualFold(word, "n"):
		return l.measureQuoted(end, String)
	}
	return Word, end
}

// measureNumber returns Word for a name that starts with a digit.
func (l *Lexer) measureNumber(start int) (Kind, int) {
	integerEnd := l.skipDigits(start)
	end := integerEnd
	if l.getByte(end) == '.' {
		end = l.skipDigits(end + 1)
	}
	if exponent := end + 1; l.getByte(end)|0x20 == 'e' {
		if sign := l.getByte(exponent); sign == '+' || sign == '-' {
			exponent++
		}
		if l.isDigit(exponent) {
			return Number, l.skipDigits(exponent)
		}
	}
	if end > integerEnd || byteClasses[l.getByte(end)] != classLetter {
		return Number, end
	}
	end = l.skipWord(end)
	switch prefix, digits := l.Text[start:start+2], l.Text[start+2:end]; {
	case digits == "":
	case prefix == "0x" && strings.Trim(digits, "0123456789abcdefABCDEF") == "":
		return Hexadecimal, end
	case prefix == "0b" && strings.Trim(digits, "01") == "":
		return Bits, end
	}
	return Word, end
}

// measureQuoted returns QuotedName or stringKind for the text whose opening quote is at start.
func (l *Lexer) measureQuoted(start int, stringKind Kind) (Kind, int) {
	kind, quote := stringKind, l.Text[start]
	if quote == '`' || quote == '"' && l.ANSIQuotes {
		kind = QuotedName
	}
	for end := start + 1; ; {
		length := strings.IndexByte(l.Text[end:], quote)
		if length < 0 {
			return Unterminated, len(l.Text)
		}
		isEscaped := false
		for index := end + length - 1; kind != QuotedName && l.Text[index] == '\\'; index-- {
			isEscaped = !isEscaped
		}
		if end += length + 1; isEscaped {
			continue
		} else if l.getByte(end) != quote {
			return kind, end
		}
		end++
	}
}

// measureVariable also reads the host of an account, such as @10.1.2.3.
func (l *Lexer) measureVariable(start int) (Kind, int) {
	end := start + 1
	if l.getByte(end) == '@' {
		end++
	}
	for {
		if strings.IndexByte("'\"`", l.getByte(end)) >= 0 {
			kind, end := l.measureQuoted(end, String)
			if kind != Unterminated {
				kind = Variable
			}
			return kind, end
		}
		if end = l.skipWord(end); l.getByte(end) != '.' {
			return Variable, end
		}
		end++
	}
}
