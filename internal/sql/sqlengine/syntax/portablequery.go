package syntax

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/sql/lexer"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// textEdit replaces the bytes of a statement from start to end.
type textEdit struct {
	start, end  int
	replacement string
}

// FormatPortableQuery returns query, that of a view, with the same result but without two forms that MySQL can refuse:
// an index hint, whose index need not exist, and a LIMIT in a subquery of IN, ANY or ALL.
func FormatPortableQuery(query string) (string, error) {
	p := newParser(query, Options{IsStored: true})
	p.portableEdits = []textEdit{}
	p.readStatement()
	if err := p.expectEnd(); err != nil {
		return "", err
	}
	slices.SortStableFunc(p.portableEdits, func(left, right textEdit) int { return cmp.Compare(left.start, right.start) })
	var result strings.Builder
	offset := 0
	for _, edit := range p.portableEdits {
		result.WriteString(query[offset:edit.start] + edit.replacement)
		offset = edit.end
	}
	return result.String() + query[offset:], nil
}

// wrapLimitedSubquery follows the right operand of comparison, which begins at start. MySQL accepts a LIMIT in a derived table.
func (p *parser) wrapLimitedSubquery(comparison *ast.Comparison, start int) {
	if p.portableEdits == nil || p.err != nil {
		return
	} else if _, isSubquery := ast.StripParentheses(comparison.Right).(*ast.Subquery); !isSubquery || !hasLimit(p.Text[start:p.PreviousEnd]) {
		return
	}
	columns, _ := ast.StripParentheses(comparison.Left).(ast.Tuple)
	names := make([]string, max(1, len(columns)))
	for index := range names {
		names[index] = fmt.Sprint("c", index)
	}
	p.portableEdits = append(p.portableEdits,
		textEdit{start, start, "(select * from "}, textEdit{p.PreviousEnd, p.PreviousEnd, " limited (" + strings.Join(names, ", ") + "))"})
}

func hasLimit(query string) bool {
	tokens := lexer.Lexer{Text: query}
	for tokens.ScanToken(); tokens.Kind != lexer.End; tokens.ScanToken() {
		if tokens.Is("LIMIT") {
			return true
		}
	}
	return false
}
