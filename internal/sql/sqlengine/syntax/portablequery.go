package syntax

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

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
	return p.applyEdits(query, p.portableEdits), nil
}

// applyEdits gives each edited select item its former text as an alias, because other views select it by that name.
// MySQL replaces a generated name that is too long or outside utf8mb3, but can refuse such an alias.
func (p *parser) applyEdits(query string, edits []textEdit) string {
	const maxColumnNameLength, maxUTF8MB3 = 64, 0xFFFF
	var aliases []textEdit
	for _, item := range p.unaliasedItems {
		name := item.replacement
		if utf8.RuneCountInString(name) <= maxColumnNameLength && !strings.ContainsFunc(name, func(character rune) bool { return character > maxUTF8MB3 }) &&
			slices.ContainsFunc(edits, func(edit textEdit) bool { return item.start <= edit.start && edit.end <= item.end }) {
			aliases = append(aliases, textEdit{item.end, item.end, " AS " + ast.QuoteName(name) + " "})
		}
	}
	edits = append(edits, aliases...)
	slices.SortStableFunc(edits, func(left, right textEdit) int { return cmp.Compare(left.start, right.start) })
	var result strings.Builder
	offset := 0
	for _, edit := range edits {
		result.WriteString(query[offset:edit.start] + edit.replacement)
		offset = edit.end
	}
	return result.String() + query[offset:]
}

// wrapLimitedSubquery follows the right operand of comparison, which begins at start. MySQL accepts a LIMIT in a derived table.
func (p *parser) wrapLimitedSubquery(comparison *ast.Comparison, start int) {
	if p.portableEdits == nil || p.err != nil {
		return
	}
	subquery, isSubquery := ast.StripParentheses(comparison.Right).(*ast.Subquery)
	if !isSubquery || !hasLimit(subquery.Query) {
		return
	}
	columnCount := 1
	switch left := ast.StripParentheses(comparison.Left).(type) {
	case ast.Tuple:
		columnCount = len(left)
	case *ast.Subquery:
		columnCount = cmp.Or(countColumns(left.Query), countColumns(subquery.Query))
	}
	names, columnList := make([]string, columnCount), ""
	for index := range names {
		names[index] = fmt.Sprint("c", index)
	}
	if columnCount > 0 {
		columnList = " (" + strings.Join(names, ", ") + ")"
	}
	p.portableEdits = append(p.portableEdits,
		textEdit{start, start, "(select * from "}, textEdit{p.PreviousEnd, p.PreviousEnd, " limited" + columnList + ")"})
}

// countColumns returns 0 if the first block of query has a star.
func countColumns(query ast.Query) int {
	block, isBlock := getFirstOperand(query).(*ast.Select)
	if !isBlock || slices.ContainsFunc(block.Items, func(item ast.SelectItem) bool { return item.Expr == nil }) {
		return 0
	}
	return len(block.Items)
}

func getFirstOperand(query ast.Query) ast.Query {
	if operation, isOperation := query.(*ast.SetOperation); isOperation {
		return getFirstOperand(operation.Left)
	}
	return query
}

// hasLimit reports whether query or one of its set operands has a LIMIT. MySQL accepts one in their derived tables and subqueries.
func hasLimit(query ast.Query) bool {
	if operation, isOperation := query.(*ast.SetOperation); isOperation && (hasLimit(operation.Left) || operation.Right != nil && hasLimit(operation.Right)) {
		return true
	}
	return query.GetClauses().Limit != nil
}

// OmitGeneratedNames returns those of names, the columns of query, that are not the text of an expression. MySQL makes the others unique.
func OmitGeneratedNames(query string, names []string) (explicitNames []string) {
	p := newParser(query, Options{IsStored: true})
	block, isBlock := getFirstOperand(p.readQuery(p.readWith())).(*ast.Select)
	if p.expectEnd() != nil || !isBlock || len(block.Items) != len(names) {
		return names
	}
	for index, item := range block.Items {
		if _, isColumn := ast.StripParentheses(item.Expr).(*ast.Column); item.Expr == nil || item.HasAlias || isColumn {
			explicitNames = append(explicitNames, names[index])
		}
	}
	return explicitNames
}
