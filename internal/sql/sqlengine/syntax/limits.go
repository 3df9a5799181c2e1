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

// Recursion over a tree takes as much stack for each level as the tree takes for
// stackTokensPerLevel tokens. The first freeDepth levels are not charged.
const freeDepth, stackTokensPerLevel = 1000, 16

// tokenGroup is the statement, or a pair of parentheses. Its depth bounds that of its syntax tree,
// since each level of a tree has a token of its own, and a comma ends all levels within the group.
type tokenGroup struct {
	// tokenCount counts the group's own tokens since its last comma. nestedDepth is
	// the largest depth of a closed group among them.
	tokenCount, nestedDepth int
	depth                   int
	// isDefinition marks a common table or a window, which others can nest by its name.
	isDefinition bool
}

// statementSize counts the tokens that have been read.
type statementSize struct {
	tokenCount, placeholderCount, setOperatorCount int
	// current is the innermost open group. enclosingTokens sums tokenCount over enclosing.
	current         tokenGroup
	enclosing       []tokenGroup
	enclosingTokens int
	// definitionDepth sums the depths of the closed definitions.
	definitionDepth int
	followsAs       bool
}

func (s *statementSize) getDepth() int {
	return s.enclosingTokens + s.current.depth + s.definitionDepth
}

func (s *statementSize) closeGroup() {
	closed, last := s.current, len(s.enclosing)-1
	s.current, s.enclosing = s.enclosing[last], s.enclosing[:last]
	if s.enclosingTokens -= s.current.tokenCount; closed.isDefinition {
		s.definitionDepth += closed.depth
	} else {
		s.current.nestedDepth = max(s.current.nestedDepth, closed.depth)
	}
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
		depth := len(size.enclosing)
		followsOutermostSelect = l.Is("SELECT") && (depth == 0 || depth == size.tokenCount)
		if err := size.addToken(&l); err != nil {
			return err
		}
	}
	s.TokenCount = size.tokenCount + stackTokensPerLevel*max(size.getDepth()-freeDepth, 0)
	return nil
}

func (s *statementSize) addToken(l *lexer.Lexer) error {
	s.tokenCount++
	s.current.tokenCount++
	switch {
	case l.Kind == lexer.Placeholder:
		s.placeholderCount++
	case l.Is("("):
		s.enclosing, s.enclosingTokens = append(s.enclosing, s.current), s.enclosingTokens+s.current.tokenCount
		s.current = tokenGroup{isDefinition: s.followsAs}
	case l.Is(")") && len(s.enclosing) > 0:
		s.closeGroup()
	case l.Is(","):
		s.current.tokenCount, s.current.nestedDepth = 0, 0
	case l.Is("UNION") || l.Is("EXCEPT") || l.Is("INTERSECT"):
		s.setOperatorCount++
	}
	s.current.depth, s.followsAs = max(s.current.depth, s.current.tokenCount+s.current.nestedDepth), l.Is("AS")
	switch {
	case len(s.enclosing) > MaxNestingDepth:
		return sqlerror.New(sqlerror.NestingTooDeep, "statement nests more than %d parentheses", MaxNestingDepth)
	case s.getDepth() > MaxExpressionTokens:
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
