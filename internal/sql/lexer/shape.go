package lexer

import (
	"strings"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// MaxParameterCount limits the placeholders of a statement, and the parameters of a shape.
const MaxParameterCount = 65535

// ShapeLexer is a Lexer that tracks select lists. The text of a select item is the name
// of its column, so a statement's shape keeps it. All other literals are parameters.
type ShapeLexer struct {
	Lexer
	// selectListDepth is zero outside select lists, and otherwise 1 plus the parentheses open in the outermost.
	selectListDepth int
}

// ScanToken advances to the next token.
func (l *ShapeLexer) ScanToken() {
	switch {
	case l.selectListDepth == 0:
		if l.Is("SELECT") {
			l.selectListDepth = 1
		}
	case l.Is("("):
		l.selectListDepth++
	case l.Is(")"), l.selectListDepth == 1 && l.Is("FROM") && l.Text[l.PreviousEnd-1] != '.':
		l.selectListDepth--
	}
	l.Lexer.ScanToken()
}

// IsParameter reports whether the current token is a literal that AppendShape replaces.
func (l *ShapeLexer) IsParameter() bool { return l.Kind.IsLiteral() && l.selectListDepth == 0 }

// Shape is a statement without the values of its literals, and without comments that have no effect.
type Shape struct {
	// Text has "?" for each of Values.
	Text []byte
	// Values alias the statement or Decoded.
	Values  []rowcodec.Value
	Decoded []byte
}

// AppendStatement appends the shape of text. It reports false if text has a placeholder,
// an invalid token or more than MaxParameterCount literals.
func (s *Shape) AppendStatement(text string, hasANSIQuotes bool) bool {
	l := ShapeLexer{Lexer: Lexer{Text: text, ANSIQuotes: hasANSIQuotes}}
	for copiedEnd := 0; ; {
		l.ScanToken()
		if l.Start-l.PreviousEnd > 1 && l.selectListDepth == 0 {
			s.Text, copiedEnd = append(append(s.Text, text[copiedEnd:l.PreviousEnd]...), ' '), l.Start
		}
		switch {
		case l.IsParameter():
			value, isValid := l.DecodeLiteral(&s.Decoded)
			if !isValid || len(s.Values) == MaxParameterCount {
				return false
			}
			valueStart := l.Start
			if l.IsNationalString() {
				valueStart += len("N") // The prefix decides the character set.
			}
			s.Text, copiedEnd = append(append(s.Text, text[copiedEnd:valueStart]...), '?'), l.End
			s.Values = append(s.Values, value)
		case l.Kind == End:
			s.Text = append(s.Text, text[copiedEnd:max(copiedEnd, l.PreviousEnd)]...)
			return true
		case l.Kind == Unterminated || l.Kind == Placeholder:
			return false
		}
	}
}

// CutStatement returns the end of the first statement of text, before its semicolon, and the
// start of the next. That is len(text) if only spaces, semicolons and comments follow.
func CutStatement(text string) (end, nextStart int) {
	if strings.IndexByte(text, ';') < 0 {
		return len(text), len(text)
	}
	l := Lexer{Text: text}
	isSeparator := func() bool { return l.Is(";") && !l.InExecutableComment }
	for l.ScanToken(); l.Kind != End && !isSeparator(); {
		l.ScanToken()
	}
	for end = l.Start; isSeparator(); {
		l.ScanToken()
	}
	if l.Kind == End {
		return end, len(text)
	}
	return end, len(text) - len(strings.TrimLeft(text[l.PreviousEnd:], " \t\r\n"))
}
