package scalar

import (
	"cmp"
	"maps"
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// The functions of this file are MySQL's two stages of rewriting a filter. Each returns conjuncts that accept the
// same rows as its argument, for the current values of the parameters and variables. Neither reads a table.

// NormalizeConditions moves NOT into the comparisons, turns other spellings of an equality into one, and removes
// the predicates that literals decide. MySQL does that before it simplifies outer joins.
func (c Compiler) NormalizeConditions(conditions []*Expression) []*Expression {
	return SplitConjunction(c.pushNegation(newLogical(expression.And, conditions...), false))
}

// FoldConditions removes from normalized conditions the predicates that parameters, variables, the types of integer
// columns or the equalities on them decide. MySQL does that before it chooses a join order.
func (c Compiler) FoldConditions(conditions []*Expression) []*Expression {
	return SplitConjunction(c.foldCondition(newFlatLogical(expression.And, conditions), nil))
}

// newFlatLogical is newLogical for a filter, in which NULL counts as false. It merges nested
// operations of the same operator and removes trueCondition and falseCondition.
func newFlatLogical(operator expression.Operator, operands []*Expression) *Expression {
	var flat []*Expression
	for _, operand := range operands {
		switch {
		case operand == getTruthValue(operator == expression.Or):
			return operand
		case operand == getTruthValue(operator == expression.And):
		case operand.Operator == operator:
			flat = append(flat, operand.Operands...)
		default:
			flat = append(flat, operand)
		}
	}
	switch len(flat) {
	case 0:
		return getTruthValue(operator == expression.And)
	case 1:
		return flat[0]
	}
	return newLogical(operator, flat...)
}

var trueCondition, falseCondition = NewConstant(rowcodec.NewBoolean(true)), NewConstant(rowcodec.NewBoolean(false))

func getTruthValue(isTrue bool) *Expression {
	if isTrue {
		return trueCondition
	}
	return falseCondition
}

var dualOperators = map[expression.Operator]expression.Operator{expression.And: expression.Or, expression.Or: expression.And}

// pushNegation returns condition or its negation without a NOT above AND, OR or a comparison.
func (c Compiler) pushNegation(condition *Expression, isNegated bool) *Expression {
	if folded := cmp.Or(condition.foldedField, condition); folded.isFolded {
		return columnValues{}.decide(negateIf(isNegated, folded))
	}
	condition = c.rewriteAsEquality(condition)
	switch operator := condition.Operator; {
	case operator == expression.Not:
		return c.pushNegation(condition.Operands[0], !isNegated)
	case dualOperators[operator] != 0:
		operands := make([]*Expression, len(condition.Operands))
		for index, operand := range condition.Operands {
			operands[index] = c.pushNegation(operand, isNegated)
		}
		if isNegated {
			operator = dualOperators[operator]
		}
		return newFlatLogical(operator, operands)
	case isNegated && negatedComparisons[operator] != 0:
		return c.NewComparison(negatedComparisons[operator], condition.Operands[0], condition.Operands[1])
	case isNegated && getIntegerColumn(condition) != nil:
		return c.NewComparison(expression.Equal, condition, NewConstant(rowcodec.NewInt(0)))
	}
	return negateIf(isNegated, condition)
}

// rewriteAsEquality handles IN with one candidate, also from a subquery without tables, and BETWEEN with identical bounds.
func (c Compiler) rewriteAsEquality(condition *Expression) *Expression {
	operands := condition.Operands
	switch {
	case condition.Operator == expression.In && len(operands) == 2:
	case condition.soleCandidate != nil && condition.soleCandidate.isKnown():
		operands = []*Expression{operands[0], condition.soleCandidate}
	case condition.otherBound != nil && AreIdentical(operands[1], condition.otherBound):
	default:
		return condition
	}
	return c.NewComparison(expression.Equal, operands[0], operands[1])
}

// AreIdentical reports whether two operands are one column, or constants of equal form and value. As in MySQL, two placeholders never are.
func AreIdentical(left, right *Expression) bool {
	if left.Source != nil {
		return left.Source == right.Source && left.ColumnIndex == right.ColumnIndex
	}
	if !left.isKnown() || !right.isKnown() || left.isParameter || right.isParameter || !slices.EqualFunc(left.Operands, right.Operands, AreIdentical) {
		return false
	}
	leftValue, leftErr := left.Evaluate()
	rightValue, rightErr := right.Evaluate()
	return leftErr == nil && rightErr == nil && leftValue == rightValue
}

// MayBeMerged reports whether MySQL may take two constants that one column is equated with for the same key.
func (c Compiler) MayBeMerged(left, right *Expression) bool {
	if !left.isKnown() || !right.isKnown() {
		return true
	}
	return !left.isParameter && !right.isParameter && columnValues{}.decide(c.NewComparison(expression.Equal, left, right)) != falseCondition
}

// columnValues holds the values that equalities give to integer columns, by the address from which a column is read.
type columnValues map[*Value]Value

func getValueAddress(column *Expression) *Value { return &column.Source.Row[column.ColumnIndex] }

func getIntegerColumn(operand *Expression) *rowcodec.Column {
	if !operand.isColumn() || !operand.Kind.IsInteger() {
		return nil
	}
	return operand.Schema.Columns[operand.SchemaColumnIndex]
}

// foldCondition simplifies a result of pushNegation for the rows that have the values in enclosing.
func (c Compiler) foldCondition(condition *Expression, enclosing columnValues) *Expression {
	if c.CheckCompilation() != nil {
		return condition
	}
	if condition.Operator == expression.Or {
		operands := make([]*Expression, len(condition.Operands))
		for index, operand := range condition.Operands {
			operands[index] = c.foldCondition(operand, enclosing)
		}
		return newFlatLogical(expression.Or, operands)
	}
	var folded, pending []*Expression
	values := columnValues{}
	maps.Copy(values, enclosing)
	for _, conjunct := range SplitConjunction(condition) {
		if conjunct = c.foldPredicate(conjunct, values); values.addEquality(conjunct) {
			folded = append(folded, conjunct)
		} else {
			pending = append(pending, conjunct)
		}
	}
	for _, conjunct := range pending {
		if conjunct.Operator == expression.Or {
			conjunct = c.foldCondition(conjunct, values)
		}
		folded = append(folded, c.foldPredicate(conjunct, values))
	}
	return newFlatLogical(expression.And, folded)
}

// splitIntegerComparison returns nil unless predicate compares an integer column with a constant that is not NULL.
func splitIntegerComparison(predicate *Expression) (column *Expression, constant Value) {
	if negatedComparisons[predicate.Operator] == 0 {
		return nil, Value{}
	}
	for index, column := range predicate.Operands {
		if other := predicate.Operands[1-index]; getIntegerColumn(column) != nil && other.isKnown() {
			if constant, err := other.Evaluate(); err == nil && !constant.IsNull() {
				return column, constant
			}
		}
	}
	return nil, Value{}
}

func (v columnValues) addEquality(predicate *Expression) (isAdded bool) {
	column, constant := splitIntegerComparison(predicate)
	if column == nil || predicate.Operator != expression.Equal {
		return false
	}
	value, err := getIntegerColumn(column).Convert(constant, 1)
	if err == nil {
		v[getValueAddress(column)] = value
	}
	return err == nil
}

func (v columnValues) determines(operand *Expression) bool {
	if operand.Source != nil {
		_, found := v[getValueAddress(operand)]
		return found
	}
	return operand.isKnown() || operand.Operator != 0 && !slices.ContainsFunc(operand.Operands, func(e *Expression) bool { return !v.determines(e) })
}

// decide returns the truth value of predicate for a row with the values v, or predicate itself if those do not determine one.
func (v columnValues) decide(predicate *Expression) *Expression {
	if !v.determines(predicate) {
		return predicate
	}
	for address, value := range v {
		defer func(previous Value) { *address = previous }(*address)
		*address = value
	}
	isTrue, err := predicate.Test()
	if err != nil {
		return predicate
	}
	return getTruthValue(isTrue)
}

// foldPredicate decides predicate by values, or by the type of its column.
func (c Compiler) foldPredicate(predicate *Expression, values columnValues) *Expression {
	predicate = values.decide(predicate)
	operator, operands := predicate.Operator, predicate.Operands
	switch column, constant := splitIntegerComparison(predicate); {
	case column != nil:
		return c.foldByColumnRange(predicate, column, constant)
	case negatedComparisons[operator] != 0 && !satisfies(operator, 0) && AreIdentical(operands[0], operands[1]):
		return falseCondition
	case operator == expression.IsNull && operands[0].isColumn() && !operands[0].Source.IsOptional &&
		!operands[0].Schema.Columns[operands[0].SchemaColumnIndex].Nullable:
		return falseCondition
	}
	return predicate
}

// foldByColumnRange handles a comparison that no value of the type of column satisfies, or only its least or greatest one.
func (c Compiler) foldByColumnRange(predicate, column *Expression, constant Value) *Expression {
	definition := getIntegerColumn(column)
	accepts := func(value Value) bool {
		return columnValues{getValueAddress(column): value}.decide(predicate) != falseCondition
	}
	least, greatest := rowcodec.NewUint(0), rowcodec.NewUint(definition.GetMaxInteger())
	if column.Kind == rowcodec.KindInt {
		least, greatest = rowcodec.NewInt(-greatest.Int()-1), rowcodec.NewInt(greatest.Int())
	}
	candidates := []Value{least, greatest}
	nearest, err := definition.Convert(constant, 1)
	if err == nil && !slices.Contains(candidates, nearest) {
		candidates = append(candidates, nearest)
	}
	accepted := slices.DeleteFunc(candidates, func(value Value) bool { return !accepts(value) })
	if len(accepted) == 0 {
		return falseCondition
	}
	if order, _ := rowcodec.Compare(accepted[0], constant, nil); len(accepted) == 1 && order == 0 {
		return c.NewComparison(expression.Equal, predicate.Operands[0], predicate.Operands[1])
	}
	return predicate
}
