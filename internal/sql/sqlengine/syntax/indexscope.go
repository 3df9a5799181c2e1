package syntax

import (
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

// The library's grammar lacks GLOBAL, LOCAL and COVERING, so they pass through it as index comments.
const (
	scopeMarker    = "\x01scope "
	coveringMarker = "\x01covering "
)

// IndexScope holds the GLOBAL, LOCAL and COVERING clauses of an index definition.
type IndexScope struct {
	IsGlobal, IsLocal bool
	CoveringColumns   []string
}

// GetIndexScope returns the clauses that the options of a parsed index carry.
func GetIndexScope(options []*ast.IndexOption) (scope IndexScope) {
	for _, option := range options {
		if option.Value == nil {
			continue
		}
		text := string(option.Value.Val)
		if name, ok := strings.CutPrefix(text, coveringMarker); ok {
			scope.CoveringColumns = append(scope.CoveringColumns, name)
		} else if keyword, ok := strings.CutPrefix(text, scopeMarker); ok {
			scope.IsGlobal = strings.EqualFold(keyword, "GLOBAL")
			scope.IsLocal = !scope.IsGlobal
		}
	}
	return scope
}

// ToOptions is the inverse of GetIndexScope.
func (s IndexScope) ToOptions() (options []*ast.IndexOption) {
	addOption := func(text string) { options = append(options, &ast.IndexOption{Value: ast.NewStrVal([]byte(text))}) }
	if s.IsGlobal {
		addOption(scopeMarker + "GLOBAL")
	} else if s.IsLocal {
		addOption(scopeMarker + "LOCAL")
	}
	for _, name := range s.CoveringColumns {
		addOption(coveringMarker + name)
	}
	return options
}

// rewriteIndexScopes returns the text of p with those clauses as comments, or "" if it has none.
func rewriteIndexScopes(p parser) (string, error) {
	if !p.acceptAny("CREATE TABLE", "ALTER TABLE", "CREATE") {
		return "", nil
	} else if p.index > 1 {
		p.accept("IF NOT EXISTS")
		p.index++ // The table's name.
	}
	var output strings.Builder
	copiedCount, keyword := 0, ""
	replace := func(start, end int, text string) {
		output.WriteString(p.text[copiedCount:start] + text)
		copiedCount = end
	}
	for next := p.peek(); next.kind != tokenEnd; next = p.peek() {
		if p.acceptAny("GLOBAL INDEX", "GLOBAL KEY", "LOCAL INDEX", "LOCAL KEY") {
			keyword = p.text[next.start:next.end]
			replace(next.start, next.end, "")
			continue
		}
		if keyword != "" && p.text[next.start] == '(' {
			p.readParenthesized()
			replace(p.peek().start, p.peek().start, " COMMENT "+QuoteString(scopeMarker+keyword)+" ")
			keyword = ""
		} else if p.readText() != ")" {
			continue
		}
		if start := p.peek().start; p.accept("COVERING (") {
			var comments strings.Builder
			for _, name := range p.readNameList() {
				comments.WriteString(" COMMENT " + QuoteString(coveringMarker+name) + " ")
			}
			p.expect(")")
			replace(start, p.peek().start, comments.String())
		}
	}
	if copiedCount == 0 {
		return "", p.err
	}
	return output.String() + p.text[copiedCount:], p.err
}
