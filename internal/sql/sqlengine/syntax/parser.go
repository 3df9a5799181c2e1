package syntax

import (
	"strconv"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// parser reads tokens. After its first error it reports the end of the input.
type parser struct {
	text   string
	tokens []token
	index  int
	mode   Mode
	err    error
}

func (p *parser) fail(err error) {
	if p.err == nil {
		p.err = err
	}
}

func (p *parser) failAtToken(expected string) {
	p.fail(sqlerror.New(sqlerror.Syntax, "syntax error near '%.40s': expected %s", p.text[p.peek().start:], expected))
}

func (p *parser) peek() token {
	if p.err != nil || p.index >= len(p.tokens) {
		return token{tokenEnd, len(p.text), len(p.text)}
	}
	return p.tokens[p.index]
}

func (p *parser) readText() string {
	next := p.peek()
	p.index++
	return p.text[next.start:next.end]
}

// accept consumes the space-separated keywords or symbols of phrase, or nothing.
func (p *parser) accept(phrase string) bool {
	startIndex := p.index
	for word := range strings.SplitSeq(phrase, " ") {
		if !strings.EqualFold(p.readText(), word) {
			p.index = startIndex
			return false
		}
	}
	return true
}

// acceptAny consumes the first of phrases that matches.
func (p *parser) acceptAny(phrases ...string) bool {
	for _, phrase := range phrases {
		if p.accept(phrase) {
			return true
		}
	}
	return false
}

func (p *parser) expect(phrase string) {
	if !p.accept(phrase) {
		p.failAtToken(phrase)
	}
}

// readName reads an identifier or a string without backslash escapes.
func (p *parser) readName() string {
	switch p.peek().kind {
	case tokenWord:
		return p.readText()
	case tokenQuotedName, tokenString:
		text := p.readText()
		quote := text[:1]
		return strings.ReplaceAll(text[1:len(text)-1], quote+quote, quote)
	default:
		p.failAtToken("a name")
		return ""
	}
}

// readString reads a string literal and decodes its escapes.
func (p *parser) readString() string {
	if p.peek().kind == tokenString {
		for _, node := range p.parseExpressionList(p.readText()) {
			if literal, ok := node.(*ast.SQLVal); ok {
				return string(literal.Val)
			}
		}
	}
	p.failAtToken("a string")
	return ""
}

func (p *parser) readNameList() []string {
	names := []string{p.readName()}
	for p.accept(",") {
		names = append(names, p.readName())
	}
	return names
}

func (p *parser) readTableName() ast.TableName {
	name := ast.TableName{Name: ast.NewTableIdent(p.readName())}
	if p.accept(".") {
		name = ast.TableName{DbQualifier: name.Name, Name: ast.NewTableIdent(p.readName())}
	}
	return name
}

func (p *parser) readInteger(minimum, maximum uint64) uint64 {
	number, err := strconv.ParseUint(p.readText(), 10, 64)
	if err != nil || number < minimum || number > maximum {
		p.index--
		p.failAtToken("an integer from " + strconv.FormatUint(minimum, 10) + " to " + strconv.FormatUint(maximum, 10))
	}
	return number
}

// readPartitionIDs reads a list of partitions, each written as p7 or 7.
func (p *parser) readPartitionIDs() []uint64 {
	var ids []uint64
	for _, name := range p.readNameList() {
		id, err := strconv.ParseUint(strings.TrimPrefix(strings.ToLower(name), "p"), 10, 64)
		if err != nil {
			p.fail(sqlerror.New(sqlerror.UnknownPartition, "unknown partition %q: expected a name from SHOW TOPOLOGY, such as p7", name))
		}
		ids = append(ids, id)
	}
	return ids
}

// readParenthesized reads "(" text ")" with balanced parentheses and returns text.
func (p *parser) readParenthesized() string {
	p.expect("(")
	start := p.peek().start
	for depth := 1; p.peek().kind != tokenEnd; {
		end := p.peek().start
		switch p.readText() {
		case "(":
			depth++
		case ")":
			if depth--; depth == 0 {
				return p.text[start:end]
			}
		}
	}
	p.failAtToken(")")
	return ""
}

// parseExpressionList parses text as a comma-separated list of expressions.
func (p *parser) parseExpressionList(text string) []ast.Expr {
	query, ok := p.parseStandard("SELECT " + text).(*ast.Select)
	if !ok {
		p.failAtToken("a list of values")
		return nil
	}
	var expressions []ast.Expr
	for _, item := range query.SelectExprs {
		if aliased, ok := item.(*ast.AliasedExpr); ok {
			expressions = append(expressions, aliased.Expr)
		} else {
			p.failAtToken("a list of values")
		}
	}
	return expressions
}

// readRest returns the text of all remaining tokens.
func (p *parser) readRest() string {
	rest := p.text[p.peek().start:]
	p.index = len(p.tokens)
	return rest
}
