package syntax

import (
	"cmp"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/sql/lexer"
)

// Limits on one statement. They are checked before parsing, because the parser
// and the compiler recurse over the syntax tree.
const (
	MaxNestingDepth     = 100
	MaxExpressionTokens = 50_000
	MaxStatementTokens  = 4_000_000
	MaxSetOperators     = 1000
)

// statementSize counts the tokens that have been read.
type statementSize struct {
	tokenCount, placeholderCount, setOperatorCount int
	// expressionTokens counts the tokens since the last comma, including those
	// of enclosing parentheses, whose counts are in enclosingTokens.
	expressionTokens int
	enclosingTokens  []int
}

// checkTokens checks the limits and reads the hints of the statement that l is about to scan.
func (s *Statement) checkTokens(l lexer.Lexer) error {
	var size statementSize
	followsOutermostSelect := false
	for l.ScanToken(); l.Kind != lexer.End; l.ScanToken() {
		switch l.Kind {
		case lexer.Unterminated:
			return sqlerror.New(sqlerror.Syntax, "syntax error: unterminated string, name or comment")
		case lexer.Hint:
			timeout, err := readHints(l.GetToken())
			if err != nil {
				return err
			} else if followsOutermostSelect {
				s.Timeout = cmp.Or(s.Timeout, timeout)
			}
			continue
		}
		depth := len(size.enclosingTokens)
		followsOutermostSelect = l.Is("SELECT") && (depth == 0 || depth == size.tokenCount)
		if err := size.addToken(&l); err != nil {
			return err
		}
	}
	s.TokenCount = size.tokenCount
	return nil
}

func (s *statementSize) addToken(l *lexer.Lexer) error {
	s.tokenCount++
	s.expressionTokens++
	switch depth := len(s.enclosingTokens); {
	case l.Kind == lexer.Placeholder:
		s.placeholderCount++
	case l.Is("("):
		s.enclosingTokens = append(s.enclosingTokens, s.expressionTokens)
	case l.Is(")") && depth > 0:
		s.expressionTokens, s.enclosingTokens = s.enclosingTokens[depth-1], s.enclosingTokens[:depth-1]
	case l.Is(",") && depth > 0:
		s.expressionTokens = s.enclosingTokens[depth-1]
	case l.Is(","):
		s.expressionTokens = 0
	case l.Is("UNION") || l.Is("EXCEPT") || l.Is("INTERSECT"):
		s.setOperatorCount++
	}
	switch {
	case len(s.enclosingTokens) > MaxNestingDepth:
		return sqlerror.New(sqlerror.NestingTooDeep, "statement nests more than %d parentheses", MaxNestingDepth)
	case s.expressionTokens > MaxExpressionTokens:
		return sqlerror.New(sqlerror.NestingTooDeep,
			"expression has more than %d tokens; use an IN list or several statements", MaxExpressionTokens)
	case s.setOperatorCount > MaxSetOperators:
		return sqlerror.New(sqlerror.NestingTooDeep, "statement has more than %d set operators", MaxSetOperators)
	case s.tokenCount > MaxStatementTokens:
		return sqlerror.New(sqlerror.CapacityExceeded,
			"statement has more than %d tokens; send smaller statements", MaxStatementTokens)
	case s.placeholderCount > lexer.MaxParameterCount:
		return sqlerror.New(sqlerror.TooManyPlaceholders, "statement has more than %d placeholders", lexer.MaxParameterCount)
	}
	return nil
}
