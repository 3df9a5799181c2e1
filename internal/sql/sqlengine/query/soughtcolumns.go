package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// soughtColumns holds the columns that a conjunct of condition compares with constants by =, <=> or IN.
type soughtColumns struct {
	condition ast.Expr
	// isSought is nil until its first use.
	isSought map[termID]bool
}

// IsSoughtInKey reports whether the current condition fixes column and those before it in
// the primary key or, unless it fixes the whole primary key, in a unique key.
func (s *scope) IsSoughtInKey(column *scalar.Expression) bool {
	sought := s.soughtColumns
	if sought == nil {
		return false
	} else if sought.isSought == nil {
		sought.isSought = map[termID]bool{}
		s.collectSoughtColumns(sought.condition)
	}
	isFree := func(columnIndex int) bool {
		return !sought.isSought[termID{source: column.Source, columnIndex: columnIndex}]
	}
	hasFixedPrefix := func(index *rowcodec.Index) bool {
		position := slices.Index(index.Columns, column.ColumnIndex)
		return position >= 0 && !slices.ContainsFunc(index.Columns[:position+1], isFree)
	}
	schema := column.Schema
	if !slices.ContainsFunc(s.from.tables, func(joined *table) bool { return joined.source == column.Source && joined.schema == schema }) {
		return false
	}
	return hasFixedPrefix(schema.Primary) || slices.ContainsFunc(schema.Primary.Columns, isFree) &&
		slices.ContainsFunc(schema.AllIndexes, func(index *rowcodec.Index) bool { return index.Unique && index.Public && hasFixedPrefix(index) })
}

func (s *scope) collectSoughtColumns(condition ast.Expr) {
	switch node := ast.StripParentheses(condition).(type) {
	case *ast.Logical:
		if node.Operator == "and" {
			for _, operand := range node.Operands {
				s.collectSoughtColumns(operand)
			}
		}
	case *ast.Comparison:
		isEquality := node.Operator == "=" || node.Operator == "<=>"
		if node.IsNegated || node.Quantifier != "" || !isEquality && node.Operator != "in" {
			return
		}
		if isIndependentOfRows(node.Right) {
			s.markSoughtColumns(node.Left)
		} else if isEquality && isIndependentOfRows(node.Left) {
			s.markSoughtColumns(node.Right)
		}
	}
}

func isIndependentOfRows(root ast.Expr) bool {
	hasColumn := false
	ast.Walk(root, func(node ast.Expr) {
		_, isColumn := node.(*ast.Column)
		hasColumn = hasColumn || isColumn
	})
	return !hasColumn && !ast.ContainsSubquery(root)
}

func (s *scope) markSoughtColumns(operand ast.Expr) {
	switch node := operand.(type) {
	case ast.Tuple:
		for _, element := range node {
			s.markSoughtColumns(element)
		}
	case *ast.Column:
		for _, column := range s.findColumns(node) {
			s.soughtColumns.isSought[getTermID(column)] = true
		}
	}
}
