// Package syntax parses one SQL statement.
//
// The Vitess parser of go-mysql-server reads standard MySQL. This package adds
// the table group statements and partition clauses, parses the statements of
// which that parser silently drops a part, and enforces the limits on statement
// size and depth. All errors are sqlerror values.
package syntax

import (
	"strings"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// Mode holds the parts of sql_mode that change the grammar.
type Mode struct {
	ANSIQuotes, PipesAsConcat bool
}

// Statement is a parsed statement.
type Statement struct {
	// Node is an ast.Statement or a pointer to a statement type of this
	// package. It is nil if the text has only comments.
	Node any
	// Text is the normalized statement.
	Text           string
	ParameterCount int
	// Timeout is the argument of a MAX_EXECUTION_TIME hint, or zero.
	Timeout time.Duration
}

// Parse parses exactly one statement.
func Parse(query string, mode Mode) (*Statement, error) {
	return ParseIfAdmitted(query, mode, func(int) error { return nil })
}

// ParseIfAdmitted is Parse, but lets admit refuse the statement before its syntax tree is built.
func ParseIfAdmitted(query string, mode Mode, admit func(tokenCount int) error) (*Statement, error) {
	return parseText(query, mode, admit, true)
}

func parseText(query string, mode Mode, admit func(tokenCount int) error, isOriginal bool) (*Statement, error) {
	scanner := lexer{input: query, mode: mode}
	if err := scanner.normalize(); err != nil {
		return nil, err
	}
	if err := admit(scanner.tokenCount); err != nil {
		return nil, err
	}
	statement := &Statement{
		Text:           strings.TrimRight(string(scanner.output), "; \t\r\n"),
		ParameterCount: scanner.parameterCount, Timeout: scanner.timeout,
	}
	if strings.TrimSpace(statement.Text) == "" {
		return statement, nil
	}
	p := &parser{text: statement.Text, tokens: scanner.tokens, mode: mode}
	for len(p.tokens) > 0 && p.tokens[len(p.tokens)-1].start >= len(p.text) {
		p.tokens = p.tokens[:len(p.tokens)-1]
	}
	if scanner.keepsTokens {
		if text, err := rewriteIndexScopes(*p); err != nil {
			return nil, err
		} else if text != "" && isOriginal {
			return parseText(text, mode, admit, false)
		}
		if statement.Node = parseAccountStatement(p); statement.Node == nil {
			statement.Node = statementParsers[strings.ToUpper(p.readText())](p)
		}
		if statement.Node != nil && p.peek().kind != tokenEnd {
			p.failAtToken("the end of the statement")
		}
	}
	if statement.Node == nil && p.err == nil {
		statement.Node = p.parseStandard(p.text)
	}
	return statement, p.err
}

// ParseExpression parses a stored expression, such as a column default.
func ParseExpression(text string) (ast.Expr, error) {
	statement, err := Parse("SELECT "+text, Mode{})
	if err != nil {
		return nil, err
	}
	if query, ok := statement.Node.(*ast.Select); ok && len(query.SelectExprs) == 1 {
		if item, ok := query.SelectExprs[0].(*ast.AliasedExpr); ok {
			return item.Expr, nil
		}
	}
	return nil, sqlerror.New(sqlerror.Syntax, "syntax error: %q is not one expression", text)
}

// QuoteName returns name as a quoted identifier.
func QuoteName(name string) string {
	return "`" + strings.ReplaceAll(name, "`", "``") + "`"
}

var stringEscaper = strings.NewReplacer(`\`, `\\`, `'`, `''`, "\x00", `\0`, "\n", `\n`, "\r", `\r`)

// QuoteString returns text as a string literal.
func QuoteString(text string) string {
	return "'" + stringEscaper.Replace(text) + "'"
}
