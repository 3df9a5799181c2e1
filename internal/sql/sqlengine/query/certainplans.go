package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// isCertain is the allowlist of the statements for which p lists all plans of MySQL: joins of
// stored tables and single-row derived tables, whose conditions only compare columns and constants.
func (p *mysqlPlans) isCertain() bool {
	for _, joined := range p.from.tables {
		if joined.schema == nil && !joined.relation.HasAtMostOneRow {
			return false
		}
	}
	for _, condition := range p.listConditions() {
		if condition.HasSubquery() {
			return false
		}
		for _, term := range listAllTerms(condition) {
			if !isPlainTerm(term) || p.canDeferConstantTable(term) {
				return false
			}
		}
	}
	return true
}

// isPlainTerm reports whether term is a column, a constant, a comparison or a logical operator.
func isPlainTerm(term *scalar.Expression) bool {
	return getTermID(term).source != nil || term.IsConstant() || isRangePredicate(term) || isEquality(term) && !canMatchSeveralKeys(term) ||
		slices.Contains([]expression.Operator{expression.And, expression.Or, expression.Not, expression.NotEqual}, term.Operator)
}

// canDeferConstantTable reports whether term, which is in a condition, is an assigned column of a constant table.
// Beside some constants, such as NOW(), MySQL then defers that table if the join also has a non-constant one.
func (p *mysqlPlans) canDeferConstantTable(term *scalar.Expression) bool {
	if len(p.targets) == 1 || len(p.isConstant) == len(p.from.tables) {
		return false
	}
	return slices.ContainsFunc(p.targets, func(current *target) bool {
		return p.isConstant[current.source] && current.assignsColumn(getTermID(term))
	})
}
