package syntax

import (
	"bytes"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// Limits on one statement. They are checked before parsing, because the parser
// and the compiler recurse over the syntax tree.
const (
	MaxNestingDepth     = 100
	MaxExpressionTokens = 50_000
	MaxStatementTokens  = 4_000_000
	MaxSetOperators     = 1000
	MaxParameterCount   = 65535
)

const (
	serverVersionNumber = 80036
	// ExtensionCommentPrefix opens a comment that hotsplit executes and that
	// MySQL and MariaDB skip. Clients do not strip it, unlike a plain comment.
	ExtensionCommentPrefix = "/*!99999"
)

// ForShareMarker is the first table of a FOR UPDATE OF clause that stands for FOR SHARE, which the
// library lacks. A table name cannot end with a space.
const ForShareMarker = "for share "

var forSharePattern = regexp.MustCompile(`^(?i)FOR\s+SHARE(\s+OF)?\b`)

var quantifierPattern = regexp.MustCompile(`^(?i)(ANY|SOME|ALL)\s*\(`)

type tokenKind uint8

const (
	tokenEnd tokenKind = iota
	tokenWord
	tokenQuotedName
	tokenString
	tokenSymbol
)

// token is a span of the normalized text.
type token struct {
	kind       tokenKind
	start, end int
}

// lexer rewrites a statement so that the library's tokenizer reads it as MySQL
// would. That tokenizer takes "1--1" for a comment, drops the backslash of
// '\%' and executes comments of any version.
type lexer struct {
	input    string
	position int
	mode     Mode
	output   []byte

	inExecutableComment bool
	// tokens is collected only for statements that this package parses itself.
	tokens         []token
	keepsTokens    bool
	tokenCount     int
	parameterCount int
	// expressionTokens counts the tokens since the last comma, including those
	// of enclosing parentheses, whose counts are in enclosingTokens.
	expressionTokens int
	enclosingTokens  []int
	setOperatorCount int
	lastToken        token
	// quantifierDepths holds the nesting depth of each ANY or ALL whose subquery is open.
	quantifierDepths []int
	timeout          time.Duration
}

func (l *lexer) normalize() error {
	l.output = make([]byte, 0, len(l.input))
	for l.position < len(l.input) {
		if err := l.scanNext(); err != nil {
			return err
		}
	}
	if l.inExecutableComment {
		return newUnterminatedError("comment")
	}
	return nil
}

func (l *lexer) scanNext() error {
	rest := l.input[l.position:]
	character, start := rest[0], len(l.output)
	kind := tokenSymbol
	switch {
	case character == 0:
		return sqlerror.New(sqlerror.Syntax, "syntax error: NUL byte outside a string at offset %d", l.position)
	case isSpace(character):
		if character == '\f' || character == '\v' {
			character = ' '
		}
		l.output = append(l.output, character)
		l.position++
		return nil
	case character == '#' || strings.HasPrefix(rest, "--") && (len(rest) == 2 || rest[2] <= ' '):
		line, _, _ := strings.Cut(rest, "\n")
		l.position += len(line)
		return nil
	case strings.HasPrefix(rest, "/*"):
		return l.scanComment(rest)
	case l.inExecutableComment && strings.HasPrefix(rest, "*/"):
		l.inExecutableComment = false
		l.replaceWithSpace(2)
		return nil
	case character == '`' || character == '"' && l.mode.ANSIQuotes:
		kind = tokenQuotedName
		if err := l.scanQuoted(rest, false); err != nil {
			return err
		}
	case character == '\'' || character == '"':
		kind = tokenString
		if err := l.scanQuoted(rest, true); err != nil {
			return err
		}
		if start > 0 && l.output[start-1] == '@' {
			return l.requoteVariableName(start)
		}
	case strings.HasPrefix(rest, "N'") || strings.HasPrefix(rest, "n'"):
		// The library would read a national string as a column with an alias.
		l.replaceWithSpace(1)
		return nil
	case character|0x20 == 'f' && forSharePattern.MatchString(rest):
		match := forSharePattern.FindStringSubmatch(rest)
		if l.output = append(l.output, "FOR UPDATE OF `"+ForShareMarker+"`"...); match[1] != "" {
			l.output = append(l.output, ',')
		}
		l.position += len(match[0])
		return nil
	case (character|0x20 == 'd' || character|0x20 == 't') && l.isAtTemporalLiteral(rest):
		return l.scanTemporalLiteral(rest)
	case (character|0x20 == 'a' || character|0x20 == 's') && l.scanQuantifier(rest):
		return nil
	case isWordByte(character):
		kind = tokenWord
		length := 1
		for length < len(rest) && isWordByte(rest[length]) {
			length++
		}
		l.copyBytes(length)
	default:
		l.copyBytes(1)
	}
	scanned := token{kind, start, len(l.output)}
	if strings.HasPrefix(rest, "--") || strings.HasPrefix(rest, "//") {
		l.output = append(l.output, ' ')
	}
	return l.recordToken(scanned)
}

// scanQuantifier rewrites "= ANY (subquery)", which the library lacks, as the function call
// "= `ANY`((subquery))", and likewise SOME and ALL. It reports whether it did.
func (l *lexer) scanQuantifier(rest string) bool {
	if l.lastToken.kind != tokenSymbol || !strings.ContainsRune("<=>", rune(l.output[l.lastToken.start])) {
		return false
	}
	match := quantifierPattern.FindStringSubmatch(rest)
	if match == nil {
		return false
	}
	l.output = append(l.output, QuoteName(match[1])+"("...)
	l.position += len(match[1])
	l.quantifierDepths = append(l.quantifierDepths, len(l.enclosingTokens))
	return true
}

// requoteVariableName rewrites the string at start as a quoted name. The library would read
// @'name' as a variable without a name, and an alias.
func (l *lexer) requoteVariableName(start int) error {
	last := len(l.output) - 1
	if bytes.ContainsAny(l.output[start+1:last], "\\`'\"") {
		return NewUnsupportedError("quotes or backslashes in the name of a variable or host")
	}
	l.output[start], l.output[last] = '`', '`'
	return l.recordToken(token{tokenQuotedName, start, len(l.output)})
}

func (l *lexer) closeParenthesis() {
	l.enclosingTokens = l.enclosingTokens[:len(l.enclosingTokens)-1]
	if last := len(l.quantifierDepths) - 1; last >= 0 && l.quantifierDepths[last] == len(l.enclosingTokens) {
		l.output, l.quantifierDepths = append(l.output, ')'), l.quantifierDepths[:last]
	}
}

func (l *lexer) copyBytes(length int) {
	l.output = append(l.output, l.input[l.position:l.position+length]...)
	l.position += length
}

func (l *lexer) replaceWithSpace(length int) {
	l.output = append(l.output, ' ')
	l.position += length
}

func (l *lexer) scanComment(rest string) error {
	if body, ok := strings.CutPrefix(rest, "/*!"); ok && !l.inExecutableComment {
		digits := body[:len(body)-len(strings.TrimLeft(body, "0123456789"))]
		if len(digits) < 5 {
			digits = ""
		}
		version, _ := strconv.Atoi(digits)
		if version <= serverVersionNumber || "/*!"+digits == ExtensionCommentPrefix {
			l.inExecutableComment = true
			l.replaceWithSpace(len("/*!") + len(digits))
			return nil
		}
	}
	length := strings.Index(rest[2:], "*/")
	if length < 0 {
		return newUnterminatedError("comment")
	}
	l.replaceWithSpace(length + len("/**/"))
	if rest[2] == '+' {
		return l.readHints(rest[3 : 2+length])
	}
	return nil
}

func (l *lexer) scanQuoted(rest string, isString bool) error {
	quote := rest[0]
	l.output = append(l.output, quote)
	for index := 1; index < len(rest); index++ {
		character := rest[index]
		l.output = append(l.output, character)
		hasNext := index+1 < len(rest)
		switch {
		case character == '\\' && isString && hasNext:
			if next := rest[index+1]; next == '%' || next == '_' {
				l.output = append(l.output, '\\')
			} else {
				l.output = append(l.output, next)
				index++
			}
		case character == quote && hasNext && rest[index+1] == quote:
			l.output = append(l.output, quote)
			index++
		case character == quote:
			l.position += index + 1
			return nil
		}
	}
	return newUnterminatedError("quoted string or name")
}

func (l *lexer) recordToken(scanned token) error {
	text := l.output[scanned.start:scanned.end]
	if l.tokenCount == 0 {
		l.keepsTokens = statementParsers[strings.ToUpper(string(text))] != nil
	}
	if l.keepsTokens {
		l.tokens = append(l.tokens, scanned)
	}
	l.lastToken = scanned
	l.tokenCount++
	l.expressionTokens++
	switch text[0] {
	case '?':
		l.parameterCount++
	case '(':
		l.enclosingTokens = append(l.enclosingTokens, l.expressionTokens)
	case ',', ')':
		l.expressionTokens = 0
		if depth := len(l.enclosingTokens); depth > 0 {
			l.expressionTokens = l.enclosingTokens[depth-1]
			if text[0] == ')' {
				l.closeParenthesis()
			}
		}
	case 'U', 'u', 'E', 'e', 'I', 'i':
		if word := string(text); strings.EqualFold(word, "union") || strings.EqualFold(word, "except") || strings.EqualFold(word, "intersect") {
			l.setOperatorCount++
		}
	}
	return l.checkLimits()
}

func (l *lexer) checkLimits() error {
	switch {
	case len(l.enclosingTokens) > MaxNestingDepth:
		return sqlerror.New(sqlerror.NestingTooDeep, "statement nests more than %d parentheses", MaxNestingDepth)
	case l.expressionTokens > MaxExpressionTokens:
		return sqlerror.New(sqlerror.NestingTooDeep, "expression has more than %d tokens; use an IN list or several statements", MaxExpressionTokens)
	case l.setOperatorCount > MaxSetOperators:
		return sqlerror.New(sqlerror.NestingTooDeep, "statement has more than %d set operators", MaxSetOperators)
	case l.tokenCount > MaxStatementTokens:
		return sqlerror.New(sqlerror.CapacityExceeded, "statement has more than %d tokens; send smaller statements", MaxStatementTokens)
	case l.parameterCount > MaxParameterCount:
		return sqlerror.New(sqlerror.TooManyPlaceholders, "statement has more than %d placeholders", MaxParameterCount)
	}
	return nil
}

func newUnterminatedError(what string) error {
	return sqlerror.New(sqlerror.Syntax, "syntax error: unterminated %s", what)
}

func isSpace(character byte) bool {
	return character == ' ' || character >= '\t' && character <= '\r'
}

func isWordByte(character byte) bool {
	letter := character | 0x20
	return letter >= 'a' && letter <= 'z' || character >= '0' && character <= '9' ||
		character == '_' || character == '$' || character >= 0x80
}
