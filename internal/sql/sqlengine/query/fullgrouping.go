package query

import (
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/sql/plan"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// groupingCheck collects what the ONLY_FULL_GROUP_BY mode checks in one query block.
type groupingCheck struct {
	// anyValueDepth is Environment.AnyValueDepth outside the block's own calls of ANY_VALUE.
	anyValueDepth int
	// uses are the references to the block's columns outside aggregates and ANY_VALUE.
	uses []columnUse
	// terms are the items of the select list and of ORDER BY, and the keys of windows.
	terms []groupedTerm
	// keyTerms holds, for each key of GROUP BY, the key and the terms that equal it.
	keyTerms [][]*scalar.Expression
	// joins is the block's join tree before planning.
	joins plan.Group
}

type columnUse struct {
	scalar.Field
	clause string
}

type groupedTerm struct {
	node     ast.Expr
	compiled *scalar.Expression
	// The term's column references are uses[useStart:useEnd].
	useStart, useEnd                      int
	isSelected, isSortItem, hasAggregates bool
}

// recordUse notes that the current clause reads field, a column of this block.
func (s *scope) recordUse(field scalar.Field) {
	c := s.groupingCheck
	if c != nil && !s.insideAggregate && s.clause != groupClause && s.AnyValueDepth == c.anyValueDepth {
		c.uses = append(c.uses, columnUse{field, s.clause})
	}
}

// compileTerm compiles an expression that may read any column if it equals a key of GROUP BY.
func (s *scope) compileTerm(node ast.Expr) *scalar.Expression {
	c := s.groupingCheck
	if c == nil {
		return s.compile(node)
	}
	useStart, aggregateCount := len(c.uses), len(s.grouping.aggregates)
	compiled, isWindowKey := s.compile(node), s.windows == nil
	c.terms = append(c.terms, groupedTerm{
		node: node, compiled: compiled, useStart: useStart, useEnd: len(c.uses), hasAggregates: len(s.grouping.aggregates) > aggregateCount,
		isSelected: !isWindowKey && s.clause != orderClause, isSortItem: !isWindowKey && s.clause == orderClause,
	})
	return compiled
}

// checkGrouping refuses a block whose result depends on which row represents a group. It precedes planning.
func (s *scope) checkGrouping(node *ast.Select) {
	isSortedDistinct := node.IsDistinct && len(node.OrderBy) > 0
	if isRequired := s.RequiresFullGrouping; s.grouping.isNeeded() || isSortedDistinct {
		statement := s.Statement
		s.AddGuard(func() bool { return statement.RequiresFullGrouping == isRequired })
	}
	if s.groupingCheck == nil || s.Err() != nil {
		return
	}
	s.groupingCheck.joins = s.from.group
	// As in MySQL, the clauses that cannot change the result of a subquery are not checked.
	if s.isExistsOperand && len(s.grouping.aggregates) == 0 && node.Having == nil {
		return
	}
	ignoresOrder := s.isUnordered && node.Limit == nil
	if node.HasRollup {
		s.checkRollupColumns(ignoresOrder)
	} else if s.grouping.isNeeded() {
		s.checkGroupedColumns(node.GroupBy, ignoresOrder)
	}
	if isSortedDistinct && !ignoresOrder && (node.HasRollup || !s.selectsAllGroupKeys()) {
		s.checkDistinctOrder()
	}
}

// selectsAllGroupKeys reports whether grouping makes the rows distinct already.
func (s *scope) selectsAllGroupKeys() bool {
	isSelected := s.collectSelectedTerms()
	return s.grouping.isNeeded() && !slices.ContainsFunc(s.groupingCheck.keyTerms, func(equalTerms []*scalar.Expression) bool {
		return !slices.ContainsFunc(equalTerms, func(term *scalar.Expression) bool { return isSelected[getTermID(term)] })
	})
}

func (s *scope) collectSelectedTerms() map[termID]bool {
	isSelected := map[termID]bool{}
	for _, item := range s.selectList {
		isSelected[getTermID(item.Expression)] = true
	}
	return isSelected
}

func (s *scope) checkGroupedColumns(keyNodes []ast.Expr, ignoresOrder bool) {
	c := s.groupingCheck
	isInKey := make([]bool, len(c.uses))
	for index, key := range s.grouping.keys {
		keyNode, equalTerms := keyNodes[index], []*scalar.Expression{key}
		if named := slices.IndexFunc(c.terms, func(term groupedTerm) bool { return term.compiled == key }); named >= 0 {
			keyNode = c.terms[named].node
		}
		for _, term := range c.terms {
			if s.CheckContext() == nil && (term.compiled == key || ast.Equal(term.node, keyNode, scalar.CanonicalizeSynonym, s.areOperandsEqual)) {
				equalTerms = append(equalTerms, term.compiled)
				copy(isInKey[term.useStart:], slices.Repeat([]bool{true}, term.useEnd-term.useStart))
			}
		}
		c.keyTerms = append(c.keyTerms, equalTerms)
	}
	dependencies, err := s.findDependentColumns()
	if err != nil {
		s.Fail(err)
		return
	}
	for index, use := range c.uses {
		switch {
		case isInKey[index] || ignoresOrder && use.clause == orderClause || dependencies.isDetermined(use.Expression):
		case len(keyNodes) > 0:
			s.failUngroupedColumn(use)
			return
		case use.clause != orderClause: // The order of one row does not matter.
			s.Fail(sqlerror.New(sqlerror.ColumnBesideAggregate, "In aggregated query without GROUP BY, the %s contains "+
				"nonaggregated column '%s'; this is incompatible with sql_mode=only_full_group_by", use.clause, use.Name))
			return
		}
	}
}

func (s *scope) failUngroupedColumn(use columnUse) {
	s.Fail(sqlerror.New(sqlerror.UngroupedColumn, "Column '%s' in the %s is not aggregated and not functionally "+
		"dependent on columns in GROUP BY clause; this is incompatible with sql_mode=only_full_group_by", use.Name, use.clause))
}

// checkRollupColumns refuses each column outside the keys, since a key that is rolled up determines none.
func (s *scope) checkRollupColumns(ignoresOrder bool) {
	for _, use := range s.groupingCheck.uses {
		if !ignoresOrder || use.clause != orderClause {
			s.failUngroupedColumn(use)
		}
	}
}

func (s *scope) checkDistinctOrder() {
	c, isSelected := s.groupingCheck, s.collectSelectedTerms()
	for _, term := range c.terms {
		if !term.isSortItem || s.CheckContext() != nil || slices.ContainsFunc(c.terms, func(item groupedTerm) bool {
			return item.isSelected && ast.Equal(item.node, term.node, scalar.CanonicalizeSynonym, s.areOperandsEqual)
		}) {
			continue
		}
		for _, use := range c.uses[term.useStart:term.useEnd] {
			if !isSelected[getTermID(use.Expression)] {
				s.Fail(sqlerror.New(sqlerror.UnselectedOrderColumn,
					"ORDER BY references column '%s' which is not in SELECT list; this is incompatible with DISTINCT", use.Name))
				return
			}
		}
		if term.hasAggregates {
			s.Fail(sqlerror.New(sqlerror.UnselectedOrderAggregate,
				"ORDER BY contains an aggregate function which is not in SELECT list; this is incompatible with DISTINCT"))
		}
	}
}

// areOperandsEqual compares a column, parameter or literal with another expression.
func (s *scope) areOperandsEqual(left, right ast.Expr) bool {
	if name, isColumn := left.(*ast.Column); isColumn {
		other, isColumn := right.(*ast.Column)
		return isColumn && strings.EqualFold(name.Name, other.Name) && slices.Equal(s.findColumns(name), s.findColumns(other))
	}
	if !scalar.IsLiteral(right) {
		return false
	}
	_, isLeftParameter := left.(*ast.Parameter)
	if _, isRightParameter := right.(*ast.Parameter); isLeftParameter || isRightParameter {
		if s.IsPreparing {
			return true
		}
		s.IsReusable = false // The answer holds only for these values.
	}
	leftValue, leftErr := s.getCompiler().EvaluateLiteral(left)
	rightValue, rightErr := s.getCompiler().EvaluateLiteral(right)
	return leftErr == nil && rightErr == nil && leftValue == rightValue
}
