package query

import (
	"maps"
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// columnConstants maps columns to the constants that conditions equate them with.
type columnConstants = map[termID]*scalar.Expression

// mayFixFurtherKey reports whether MySQL may reduce an OR to equalities on a unique key, by rewrites that FoldConditions
// does not copy. The first table of its plan is then unknown.
func (p *mysqlPlans) mayFixFurtherKey() bool {
	equalities := slices.DeleteFunc(slices.Clone(p.innerConditions), func(e *scalar.Expression) bool { return !isEquality(e) })
	return slices.ContainsFunc(p.innerConditions, func(condition *scalar.Expression) bool {
		if condition.Operator != expression.Or {
			return false
		}
		isKnown := maps.Clone(p.hasConstantKey)
		for column := range p.findPossibleConstants(condition, equalities) {
			isKnown[column] = true
		}
		return slices.ContainsFunc(p.innerTables, func(joined *table) bool {
			return joined.hasAtMostOneRow(isKnown) && !joined.hasAtMostOneRow(p.hasConstantKey)
		})
	})
}

// findPossibleConstants returns those that each operand of disjunction has, unless constants may decide that operand.
func (p *mysqlPlans) findPossibleConstants(disjunction *scalar.Expression, enclosing []*scalar.Expression) columnConstants {
	var common columnConstants
	union := columnConstants{}
	for _, operand := range disjunction.Operands {
		switch constants := p.findCommonConstants(scalar.SplitConjunction(operand), enclosing); {
		case p.mayBeDecided(operand, constants):
			maps.Copy(union, constants)
		case common == nil:
			common = constants
		default:
			maps.DeleteFunc(common, func(column termID, constant *scalar.Expression) bool {
				return constants[column] == nil || !p.getCompiler().MayBeMerged(constant, constants[column])
			})
		}
	}
	if common == nil {
		return union
	}
	return common
}

// mayBeDecided reports whether a conjunct of condition, or a computed value that it equates a column with, reads
// only subqueries and the columns in constants. It ignores the equalities that those constants come from.
func (p *mysqlPlans) mayBeDecided(condition *scalar.Expression, constants columnConstants) bool {
	isDetermined := func(e *scalar.Expression) bool {
		return !slices.ContainsFunc(listAllTerms(e), func(term *scalar.Expression) bool {
			return len(term.Operands) == 0 && len(term.Sources) > 0 && constants[getTermID(term)] == nil
		})
	}
	return slices.ContainsFunc(scalar.SplitConjunction(condition), func(predicate *scalar.Expression) bool {
		if predicate.Operator == expression.Or {
			return !slices.ContainsFunc(predicate.Operands, func(operand *scalar.Expression) bool { return !p.mayBeDecided(operand, constants) })
		}
		isDefinition, isComputed := false, false
		visitEqualities([]*scalar.Expression{predicate}, func(column termID, other *scalar.Expression) {
			constant := constants[column]
			isDefinition = isDefinition || constant != nil && !p.isFixed[column] && (constant == other || constant == constants[getTermID(other)])
			isComputed = isComputed || other.Source == nil && !other.IsConstant() && isDetermined(other)
		})
		return isComputed || !isDefinition && isDetermined(predicate)
	})
}
