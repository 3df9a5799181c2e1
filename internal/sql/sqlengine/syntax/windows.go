package syntax

import (
	"github.com/hotsplit/hotsplit/internal/sql/lexer"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// offsetFunctions are the window functions that accept RESPECT NULLS.
var offsetFunctions = newWordSet("lag lead first_value last_value nth_value")

// readOver reads what follows the arguments of a window function. It returns nil for another function.
func (p *parser) readOver(functionName string) *ast.Window {
	if functionName == "nth_value" {
		p.refuse("FROM LAST", "FROM LAST")
		p.accept("FROM FIRST")
	}
	if offsetFunctions[functionName] {
		p.refuse("IGNORE NULLS", "IGNORE NULLS")
		p.accept("RESPECT NULLS")
	}
	switch {
	case !p.accept("OVER"):
		return nil
	case p.Is("("):
		return p.readWindow()
	}
	return &ast.Window{BaseName: p.readIdentifier()}
}

func (p *parser) readWindow() *ast.Window {
	window := &ast.Window{}
	if p.expect("("); p.isIdentifier() && !p.Is("ROWS") && !p.Is("RANGE") && !p.Is("GROUPS") {
		window.BaseName = p.readIdentifier()
	}
	if p.accept("PARTITION BY") {
		window.PartitionBy = readList(p, p.readExpression)
	}
	window.OrderBy = p.readOrderBy()
	p.refuse("GROUPS frames", "GROUPS")
	if unit := p.readChoice("ROWS", "RANGE"); unit != "" {
		hasEnd := p.accept("BETWEEN")
		window.Frame = &ast.Frame{IsRange: unit == "range", Start: p.readFrameBound(), End: ast.FrameBound{Kind: ast.CurrentRow}}
		if hasEnd {
			p.expect("AND")
			window.Frame.End = p.readFrameBound()
		} else if window.Frame.Start.Kind > ast.CurrentRow {
			p.failAtToken("BETWEEN before a bound with FOLLOWING")
		}
		p.refuse("EXCLUDE in a window frame", "EXCLUDE")
	}
	p.expect(")")
	return window
}

func (p *parser) readFrameBound() (bound ast.FrameBound) {
	switch {
	case p.accept("UNBOUNDED PRECEDING"):
		return ast.FrameBound{Kind: ast.UnboundedPreceding}
	case p.accept("UNBOUNDED FOLLOWING"):
		return ast.FrameBound{Kind: ast.UnboundedFollowing}
	case p.accept("CURRENT ROW"):
		return ast.FrameBound{Kind: ast.CurrentRow}
	case p.Is("INTERVAL") || p.Kind == lexer.Number || p.Kind == lexer.Placeholder:
		bound.Offset = p.readPrimary()
	default:
		p.failAtToken("a frame bound")
	}
	if bound.Kind = ast.Preceding; !p.accept("PRECEDING") {
		p.expect("FOLLOWING")
		bound.Kind = ast.Following
	}
	return bound
}
