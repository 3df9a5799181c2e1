package plan

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// RequiresMatch reports whether one of conditions cannot be true if all tables of optional are NULL.
func RequiresMatch(conditions []*scalar.Expression, optional *Group) bool {
	return slices.ContainsFunc(optional.ListTables(), func(table Table) bool {
		return slices.ContainsFunc(conditions, func(condition *scalar.Expression) bool { return rejectsNullRow(condition, table.GetSource()) })
	})
}

// rejectsNullRow reports whether condition cannot be true if all columns of source are NULL.
func rejectsNullRow(condition *scalar.Expression, source *scalar.Source) bool {
	switch {
	case !slices.Contains(condition.Sources, source):
		return false
	case condition.Operator == expression.And:
		return slices.ContainsFunc(condition.Operands, func(operand *scalar.Expression) bool { return rejectsNullRow(operand, source) })
	case condition.Operator == expression.Or:
		return !slices.ContainsFunc(condition.Operands, func(operand *scalar.Expression) bool { return !rejectsNullRow(operand, source) })
	}
	operands := ListNullRejectedOperands(condition)
	if condition.ListCandidates != nil {
		operands = expandStrictOperands(condition.Operands[0])
	}
	return slices.ContainsFunc(operands, func(operand *scalar.Expression) bool { return operand.Source == source })
}

// ListNullRejectedOperands returns operands that are not NULL if condition is true.
func ListNullRejectedOperands(condition *scalar.Expression) []*scalar.Expression {
	switch condition.Operator {
	case expression.Equal, expression.NotEqual, expression.Less, expression.LessOrEqual, expression.Greater, expression.GreaterOrEqual:
		return expandStrictOperands(condition.Operands...)
	case expression.In, expression.Between:
		return expandStrictOperands(condition.Operands[0])
	case expression.Not:
		switch negated := condition.Operands[0]; {
		case negated.Operator == expression.IsNull:
			return expandStrictOperands(negated.Operands...)
		case negated.Operator == expression.In && len(negated.Operands) > 1:
			return expandStrictOperands(negated.Operands[0])
		}
	}
	return expandStrictOperands(condition)
}

// expandStrictOperands returns terms and, at any depth, the operands that make one of them NULL by being NULL.
func expandStrictOperands(terms ...*scalar.Expression) (expanded []*scalar.Expression) {
	isVisited := map[*scalar.Expression]bool{}
	for pending := slices.Clone(terms); len(pending) > 0; pending = pending[1:] {
		if term := pending[0]; !isVisited[term] {
			isVisited[term], expanded = true, append(expanded, term)
			if term.IsStrict {
				pending = append(pending, term.Operands...)
			}
		}
	}
	return expanded
}
