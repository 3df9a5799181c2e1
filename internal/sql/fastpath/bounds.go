package fastpath

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/expression"
)

func (a *accessPath) findBounds(conjuncts []*term, columnIndex int) {
	for _, conjunct := range conjuncts {
		isUsed := a.addBound(conjunct, columnIndex) || a.addKeysetBound(conjunct, columnIndex)
		a.isNarrowable = a.isNarrowable || !isUsed && conjunct.constrainsColumn(columnIndex)
	}
}

func (a *accessPath) addBound(condition *term, columnIndex int) (isAdded bool) {
	if !condition.comparesColumn(columnIndex) {
		return false
	}
	lower, upper := a.lower, a.upper
	switch valueIndex := condition.operands[1].index; condition.operator {
	case expression.Greater, expression.GreaterOrEqual:
		a.lower = &columnBound{valueIndex, condition.operator == expression.GreaterOrEqual}
	case expression.Less, expression.LessOrEqual:
		a.upper = &columnBound{valueIndex, condition.operator == expression.LessOrEqual}
	case expression.Between:
		a.lower, a.upper = &columnBound{valueIndex, true}, &columnBound{condition.operands[2].index, true}
	default:
		return false
	}
	// The bound that this one replaces may be the tighter one.
	a.isNarrowable = a.isNarrowable || lower != nil && lower != a.lower || upper != nil && upper != a.upper
	return true
}

// addKeysetBound reads "a < x OR (a = y AND ...)" as a <= x, which holds for the usual x = y.
func (a *accessPath) addKeysetBound(condition *term, columnIndex int) (isAdded bool) {
	if condition.operator != expression.Or {
		return false
	}
	var bound *term
	var valueIndexes []int
	for _, branch := range condition.operands {
		conjuncts := appendConjuncts(nil, branch)
		switch position := findEquality(conjuncts, columnIndex); {
		case position >= 0:
			valueIndexes = append(valueIndexes, conjuncts[position].operands[1].index)
		case bound == nil && branch.operator == expression.Less:
			bound = newCall(expression.LessOrEqual, branch.operands...)
		case bound == nil && branch.operator == expression.Greater:
			bound = newCall(expression.GreaterOrEqual, branch.operands...)
		default:
			return false
		}
	}
	if bound == nil || !a.addBound(bound, columnIndex) {
		return false
	}
	for _, valueIndex := range valueIndexes {
		a.tiedValueIndexes = append(a.tiedValueIndexes, [2]int{valueIndex, bound.operands[1].index})
	}
	return true
}

// constrainsColumn reports whether t confines the column to some ranges, as an IN list does.
func (t *term) constrainsColumn(columnIndex int) bool {
	constrains := func(operand *term) bool { return operand.constrainsColumn(columnIndex) }
	switch t.operator {
	case expression.And:
		return slices.ContainsFunc(t.operands, constrains)
	case expression.Or:
		return !slices.ContainsFunc(t.operands, func(operand *term) bool { return !constrains(operand) })
	case expression.Equal, expression.In, expression.Between,
		expression.Less, expression.LessOrEqual, expression.Greater, expression.GreaterOrEqual:
		variables := slices.DeleteFunc(slices.Clone(t.operands), (*term).isConstant)
		return len(variables) == 1 && variables[0].isColumn && variables[0].index == columnIndex
	}
	return false
}

func (t *term) isConstant() bool {
	return !t.isColumn && !slices.ContainsFunc(t.operands, func(operand *term) bool { return !operand.isConstant() })
}
