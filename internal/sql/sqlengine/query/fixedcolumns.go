package query

import (
	"maps"
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// findFixedColumns returns the columns that innerConditions equate with a constant, once MySQL has
// replaced the fixed columns in expressions by their constants.
func (p *mysqlPlans) findFixedColumns() map[termID]bool {
	equalities := slices.DeleteFunc(slices.Clone(p.innerConditions), p.cannotFixKey)
	plainEqualities := slices.DeleteFunc(slices.Clone(equalities), func(e *scalar.Expression) bool { return e.Operator != expression.Equal })
	isReplaced := p.findEquatedColumns(plainEqualities, (*scalar.Expression).IsConstant)
	return p.findEquatedColumns(equalities, func(value *scalar.Expression) bool {
		return value.IsConstant() || !value.IsVolatile && !value.HasSubquery() &&
			!slices.ContainsFunc(listAllTerms(value), func(term *scalar.Expression) bool { return term.Source != nil && !isReplaced[getTermID(term)] })
	})
}

// findCommonConstants returns the constants that normalized conjuncts equate with columns, directly or in every operand of an OR.
// enclosing holds the equalities that apply to conjuncts too.
func (p *mysqlPlans) findCommonConstants(conjuncts, enclosing []*scalar.Expression) map[termID]*scalar.Expression {
	constants := map[termID]*scalar.Expression{}
	equalities := slices.DeleteFunc(slices.Concat(enclosing, conjuncts), func(e *scalar.Expression) bool { return !isEquality(e) || p.cannotFixKey(e) })
	for previousCount := -1; len(constants) != previousCount && p.CheckContext() == nil; {
		previousCount = len(constants)
		visitEqualities(equalities, func(column termID, other *scalar.Expression) {
			if other.IsConstant() {
				constants[column] = other
			} else if constant := constants[getTermID(other)]; constant != nil {
				constants[column] = constant
			}
		})
	}
	for _, conjunct := range conjuncts {
		if conjunct.Operator != expression.Or {
			continue
		}
		common := p.findCommonConstants(scalar.SplitConjunction(conjunct.Operands[0]), equalities)
		for _, operand := range conjunct.Operands[1:] {
			others := p.findCommonConstants(scalar.SplitConjunction(operand), equalities)
			maps.DeleteFunc(common, func(column termID, constant *scalar.Expression) bool {
				return others[column] == nil || !scalar.AreIdentical(constant, others[column])
			})
		}
		maps.Copy(constants, common)
	}
	return constants
}

// cannotFixKey adds to canMatchSeveralKeys the equalities that may come from a row subquery, which MySQL does not split.
func (p *mysqlPlans) cannotFixKey(equality *scalar.Expression) bool {
	return canMatchSeveralKeys(equality) || equality.HasSubquery() &&
		slices.ContainsFunc(slices.Collect(maps.Values(p.subqueryBlocks)), func(block *scope) bool { return !block.isExistsOperand && len(block.selectList) > 1 })
}

// canMatchSeveralKeys reports whether an equality can be true for several rows of a unique index.
func canMatchSeveralKeys(condition *scalar.Expression) bool {
	hasNonString := slices.ContainsFunc(condition.Operands, func(operand *scalar.Expression) bool { return !operand.Kind.IsString() })
	return slices.ContainsFunc(condition.Operands, func(operand *scalar.Expression) bool {
		isNullable := operand.Schema == nil || operand.Schema.Columns[operand.SchemaColumnIndex].Nullable
		return operand.Source != nil && (operand.Kind.IsString() && hasNonString || condition.Operator == expression.NullSafeEqual && isNullable)
	})
}

func isRangePredicate(term *scalar.Expression) bool {
	return !isEquality(term) && slices.Contains([]expression.Operator{
		expression.Less, expression.LessOrEqual, expression.Greater, expression.GreaterOrEqual, expression.In, expression.IsNull,
	}, term.Operator)
}

func isEquality(term *scalar.Expression) bool {
	return len(term.Operands) == 2 && slices.Contains([]expression.Operator{expression.Equal, expression.NullSafeEqual, expression.In}, term.Operator)
}

// listAllTerms returns root and, recursively, its operands.
func listAllTerms(root *scalar.Expression) []*scalar.Expression {
	terms, isVisited := []*scalar.Expression{root}, map[*scalar.Expression]bool{}
	for index := 0; index < len(terms); index++ {
		if term := terms[index]; !isVisited[term] {
			isVisited[term], terms = true, append(terms, term.Operands...)
		}
	}
	return terms
}
