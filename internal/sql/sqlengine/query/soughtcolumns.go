package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/plan"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// soughtColumns holds the columns that a conjunct of condition, or of a join before it, fixes by =, <=> or IN.
type soughtColumns struct {
	condition ast.Expr
	// hasConstantOperand has an entry for each of these columns. It is nil until its first use.
	hasConstantOperand map[termID]bool
}

// IsSoughtInKey reports whether the current condition fixes column to constants, and those before it to
// any values, in the primary key or, unless it fixes the whole primary key, in a unique key.
func (s *scope) IsSoughtInKey(column *scalar.Expression) bool {
	sought := s.soughtColumns
	if sought == nil {
		return false
	} else if sought.hasConstantOperand == nil {
		sought.hasConstantOperand = map[termID]bool{}
		s.collectJoinedColumns(&s.from.group)
		s.collectSoughtColumns(sought.condition)
	}
	if !sought.hasConstantOperand[termID{source: column.Source, columnIndex: column.ColumnIndex}] {
		return false
	}
	isFree := func(columnIndex int) bool {
		_, isSought := sought.hasConstantOperand[termID{source: column.Source, columnIndex: columnIndex}]
		return !isSought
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

// collectJoinedColumns reads the equalities of the ON and USING clauses that are already compiled.
func (s *scope) collectJoinedColumns(group *plan.Group) {
	for _, condition := range group.Conditions {
		if condition.Operator != expression.Equal && condition.Operator != expression.NullSafeEqual {
			continue
		}
		for index, operand := range condition.Operands {
			if operand.Source != nil && operand.Source != condition.Operands[1-index].Source {
				s.soughtColumns.hasConstantOperand[getTermID(operand)] = false
			}
		}
	}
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
		s.markSoughtColumns(node.Left, node.Right)
		if isEquality {
			s.markSoughtColumns(node.Right, node.Left)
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

// markSoughtColumns marks the columns in operand, unless other is a column of the same row.
func (s *scope) markSoughtColumns(operand, other ast.Expr) {
	var otherColumns []*scalar.Expression
	if node, isColumn := other.(*ast.Column); isColumn {
		otherColumns = s.findColumns(node)
	}
	hasConstantOperand := s.soughtColumns.hasConstantOperand
	for _, column := range s.listOperandColumns(operand) {
		if !slices.ContainsFunc(otherColumns, func(other *scalar.Expression) bool { return other.Source == column.Source }) {
			id := getTermID(column)
			hasConstantOperand[id] = hasConstantOperand[id] || isIndependentOfRows(other)
		}
	}
}

func (s *scope) listOperandColumns(operand ast.Expr) (columns []*scalar.Expression) {
	switch node := operand.(type) {
	case ast.Tuple:
		for _, element := range node {
			columns = append(columns, s.listOperandColumns(element)...)
		}
	case *ast.Column:
		return s.findColumns(node)
	}
	return columns
}
