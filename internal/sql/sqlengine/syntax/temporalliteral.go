package syntax

import (
	"regexp"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/temporal"
)

var temporalLiteralPattern = regexp.MustCompile(`^(?i)(DATE|TIME|TIMESTAMP)\s*('[-+0-9:./ T]+')`)

func (l *lexer) isAtTemporalLiteral(rest string) bool {
	isPartOfName := l.position > 0 && strings.ContainsRune(".@", rune(l.input[l.position-1]))
	return !isPartOfName && temporalLiteralPattern.MatchString(rest)
}

// scanTemporalLiteral validates DATE 'text' and rewrites it as DATE('text'), and likewise
// TIME and TIMESTAMP, because the library drops the keyword.
func (l *lexer) scanTemporalLiteral(rest string) error {
	match := temporalLiteralPattern.FindStringSubmatch(rest)
	typeName, text := strings.ToUpper(match[1]), strings.Trim(match[2], "'")
	parsed, status := temporal.ParseDateTime(text, time.UTC)
	if typeName == "TIME" {
		_, status = temporal.ParseTime(text, time.UTC)
	}
	if status != temporal.Valid || typeName == "DATE" && parsed.HasTime {
		return sqlerror.New(sqlerror.InvalidLiteral, "Incorrect %s value: '%.60s'", typeName, text)
	}
	l.output = append(l.output, match[1]+"("+match[2]+")"...)
	l.position += len(match[0])
	l.tokenCount++
	l.expressionTokens++
	return nil
}
