package scalar

import (
	"cmp"
	"math"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// minHashedCandidateCount is the length from which an IN list is hashed.
const minHashedCandidateCount = 8

var comparisonOperators = map[string]expression.Operator{
	"=":   expression.Equal,
	"!=":  expression.NotEqual,
	"<=>": expression.NullSafeEqual,
	"<":   expression.Less,
	"<=":  expression.LessOrEqual,
	">":   expression.Greater,
	">=":  expression.GreaterOrEqual,
}

// compileComparison ignores node.IsNegated.
func (c Compiler) compileComparison(node *ast.Comparison) *Expression {
	switch node.Operator {
	case "in":
		return c.compileIn(node)
	case "like":
		return c.compileLike(node)
	case "regexp":
		return newRegexpLike(c, c.compileAll(node.Left, node.Right))
	}
	operator := comparisonOperators[node.Operator]
	if node.Quantifier != "" {
		return c.compileQuantifiedComparison(operator, node.Left, unwrapSubquery(node.Right), node.Quantifier == "all")
	}
	left, right := c.compileRow(node.Left), c.compileRow(node.Right)
	if len(left) == 1 || isEquality(operator) {
		c.roundTimeLiteralPairs(left, right)
		c.convertMaterializedTimePairs(left, right)
	}
	return c.newRowComparison(operator, left, right)
}

func isEquality(operator expression.Operator) bool {
	return operator == expression.Equal || operator == expression.NullSafeEqual || operator == expression.NotEqual
}

// compileRow compiles a row constructor, or a single value as a row of one.
func (c Compiler) compileRow(node ast.Expr) []*Expression {
	if columns := c.takeCompiledOperand(node); columns != nil {
		return columns
	}
	switch node := node.(type) {
	case *ast.Subquery:
		return c.compileRowSubquery(node)
	case ast.Tuple:
		if len(node) == 1 {
			return c.compileRow(node[0])
		}
		return c.compileAll(node...)
	}
	return c.compileAll(node)
}

// keepsColumnCollations reports whether every operand that is not a constant is
// compared in its own collation, as keys and stores compare it.
func keepsColumnCollations(collation *rowcodec.Collation, operands []*Expression) bool {
	return !slices.ContainsFunc(operands, func(operand *Expression) bool {
		return !operand.IsConstant() && operand.Collation != nil && operand.Collation != collation
	})
}

// NewComparison returns a comparison of two values.
func (c Compiler) NewComparison(operator expression.Operator, left, right *Expression) *Expression {
	if operator == expression.NullSafeEqual && cmp.Or(left.boundValue, right.boundValue) != nil {
		// An invalid value is not NULL. It comes first, so that its warning does not depend on the other operand.
		if left.boundValue == nil && right.isInvalidNumber() {
			left, right = right, left
		}
		return c.newIs(c.NewComparison(expression.Equal, left, right), "true")
	}
	if isEquality(operator) && equatesInstants(left.Type, right.Type) && (left.Source == nil || left.Source != right.Source) {
		left, right = c.toStoredTimestamp(left), c.toStoredTimestamp(right)
	}
	return c.newValueComparison(operator, left, right)
}

// newValueComparison is NewComparison with an equality that agrees with the order of its operands.
func (c Compiler) newValueComparison(operator expression.Operator, left, right *Expression) *Expression {
	operands := []*Expression{left, right}
	collation := c.convertComparands(operands)
	for _, operand := range operands {
		literal := operand
		for len(literal.Operands) == 1 {
			literal = literal.Operands[0]
		}
		if literal != operand && len(literal.Operands) == 0 {
			c.checkConstant(operand)
		}
	}
	getConstantTolerance := findConstantTolerance(operands)
	isJSON, tolerance := operands[0].IsJSON, getTolerance(operands[0].Type, operands[1].Type)
	compare := func(values []Value) (Value, error) {
		var order int
		tolerance := tolerance
		if getConstantTolerance != nil && !values[0].IsNull() && !values[1].IsNull() {
			tolerance = getConstantTolerance(values)
		}
		switch {
		case values[0].IsNull() || values[1].IsNull():
			return rowcodec.NewBoolean(values[0].IsNull() == values[1].IsNull()), nil
		case isJSON:
			order = compareJSON(values[0], values[1])
		case tolerance == 0 || math.Abs(values[0].ToDouble()-values[1].ToDouble()) >= tolerance:
			order, _ = rowcodec.Compare(values[0], values[1], collation)
		}
		return rowcodec.NewBoolean(satisfies(operator, order)), nil
	}
	if isJSON {
		compare = c.withJSONTrees(compare)
	}
	build := newStrictFunction
	if operator == expression.NullSafeEqual {
		build = newFunction
	}
	comparison := build(booleanType, operands, compare)
	if tolerance == 0 && getConstantTolerance == nil && (keepsColumnCollations(collation, operands) || slices.ContainsFunc(operands, c.isUntyped)) {
		comparison.Operator = operator
	}
	return comparison
}

// getTolerance returns the difference below which MySQL takes two numbers for equal:
// half a unit of the last digit if one is a double and both have fixed scales.
func getTolerance(left, right Type) float64 {
	if !left.isFixedFloating() && !right.isFixedFloating() || left.isFloating() ||
		right.isFloating() {
		return 0
	}
	return 0.5 / math.Pow10(max(left.Scale, right.Scale))
}

func satisfies(operator expression.Operator, order int) bool {
	switch operator {
	case expression.NotEqual:
		return order != 0
	case expression.Less:
		return order < 0
	case expression.LessOrEqual:
		return order <= 0
	case expression.Greater:
		return order > 0
	case expression.GreaterOrEqual:
		return order >= 0
	}
	return order == 0
}

// newRowComparison compares two rows in lexicographic order.
func (c Compiler) newRowComparison(operator expression.Operator, left, right []*Expression) *Expression {
	switch {
	case len(left) != len(right):
		return c.failColumnCount(len(left))
	case len(left) == 1:
		return c.NewComparison(operator, left[0], right[0])
	case operator == expression.NotEqual:
		return newNot(c.newRowComparison(expression.Equal, left, right))
	case operator == expression.Equal || operator == expression.NullSafeEqual:
		equalities := make([]*Expression, len(left))
		for index := range left {
			equalities[index] = c.NewComparison(operator, left[index], right[index])
		}
		return newLogical(expression.And, equalities...)
	}
	if err := c.admitOrderedRow(len(left)); err != nil {
		return c.Fail(err)
	}
	strictOperator := expression.Less
	if satisfies(operator, 1) {
		strictOperator = expression.Greater
	}
	left, right = c.convertRowOperands(left, right)
	return newWithSharedOperands(slices.Concat(left, right), func(operands []*Expression) *Expression {
		left, right := operands[:len(left)], operands[len(left):]
		last := len(left) - 1
		result := c.NewComparison(operator, left[last], right[last])
		for index := last - 1; index >= 0; index-- {
			tie := newLogical(expression.And, c.newValueComparison(expression.Equal, left[index], right[index]), result)
			result = newLogical(expression.Or, c.NewComparison(strictOperator, left[index], right[index]), tie)
		}
		return result
	})
}

// admitOrderedRow limits and charges the tree of a row comparison by order, which has
// two levels for each column although its syntax tree is flat.
func (c Compiler) admitOrderedRow(columnCount int) error {
	const maxColumnCount, freeColumnCount, columnBytes = 1017, 16, 2 << 10
	switch {
	case columnCount > maxColumnCount:
		return sqlerror.New(sqlerror.NestingTooDeep,
			"a row that is compared by order has %d columns, above the limit of %d", columnCount, maxColumnCount)
	case columnCount > freeColumnCount:
		return c.NewReservation("a comparison of rows").AddEntry(columnCount * columnBytes)
	}
	return nil
}

func (c Compiler) newBetween(arguments []*Expression) *Expression {
	c.dropFixedScales(arguments)
	c.roundTimeLiteralBounds(arguments)
	c.convertMaterializedTimeOperands(arguments[0], arguments[1:])
	c.convertRangeOperands(arguments)
	return newWithSharedOperands(arguments, func(operands []*Expression) *Expression {
		lower := c.NewComparison(expression.GreaterOrEqual, operands[0], operands[1])
		upper := c.NewComparison(expression.LessOrEqual, operands[0], operands[2])
		lower.otherBound, upper.otherBound = upper.Operands[1], lower.Operands[1]
		return newLogical(expression.And, lower, upper)
	})
}

func (c Compiler) compileIn(node *ast.Comparison) *Expression {
	list, isList := node.Right.(ast.Tuple)
	if subquery := unwrapSubquery(node.Right); subquery != nil {
		return c.newInSubquery(c.compileSubqueryOperands(expression.Equal, node.Left, subquery))
	} else if !isList {
		return c.failUnsupported(node)
	}
	left := c.compileRow(node.Left)
	candidates := make([][]*Expression, len(list))
	for index, item := range list {
		if candidates[index] = c.compileRow(item); len(candidates[index]) != len(left) || c.err != nil {
			return c.failColumnCount(len(left))
		}
	}
	var nullTests []*Expression
	if len(left) > 1 {
		if node.IsNegated { // They would hide the key ranges of IN, which selects the same rows without them.
			nullTests = c.listSubqueryNullTests(left, list, candidates)
		}
		c.convertRowList(left, candidates)
	} else {
		operands := slices.Concat(left, slices.Concat(candidates...))
		if len(list) > 1 {
			c.dropFixedScales(operands)
		}
		c.roundTimeLiteralList(operands)
		c.convertMaterializedTimeList(operands)
		c.checkListTypes(operands)
		c.convertListOperands(operands)
		left, candidates = operands[:1:1], slices.Collect(slices.Chunk(operands[1:], 1))
	}
	result := newWithSharedOperands(left, func(operands []*Expression) *Expression {
		equalities := make([]*Expression, len(candidates))
		for index, candidate := range candidates {
			subject, candidate := c.convertRowOperands(operands, candidate)
			equalities[index] = c.newRowComparison(expression.Equal, subject, candidate)
		}
		return newLogical(expression.Or, equalities...)
	})
	isStorable := !slices.ContainsFunc(result.Operands, func(equality *Expression) bool {
		return equality.Operator != expression.Equal || equality.Operands[0] != left[0]
	})
	if isStorable && !result.IsVolatile {
		for index, equality := range result.Operands {
			candidates[index] = equality.Operands[1:] // As converted for left.
		}
		result.Operator, result.Operands = expression.In, slices.Concat(left, slices.Concat(candidates...))
	}
	isRounded := func(operand *Expression) bool { return operand.unrounded != nil }
	if len(candidates) >= minHashedCandidateCount && !slices.ContainsFunc(left, isRounded) {
		c.hashCandidates(result, left, candidates)
	}
	if nullTests != nil {
		return newLogical(expression.Or, append([]*Expression{result}, nullTests...)...)
	}
	return result
}

// hashCandidates gives in a hash lookup if its candidates are constants of one kind of type.
func (c Compiler) hashCandidates(in *Expression, left []*Expression, candidates [][]*Expression) {
	hashTypes := getHashTypes(ListTypes(left), ListTypes(candidates[0]))
	for _, candidate := range candidates {
		if hashTypes == nil || !slices.Equal(hashTypes, getHashTypes(ListTypes(left), ListTypes(candidate))) ||
			slices.ContainsFunc(
				candidate,
				func(item *Expression) bool { return !item.IsConstant() || item.unrounded != nil },
			) {
			return
		}
	}
	for index, subject := range left {
		lacksInstant := func(candidate []*Expression) bool { return !c.hasInstant(subject, candidate[index]) }
		if subject.location != nil && slices.ContainsFunc(candidates, lacksInstant) {
			return
		}
		hashTypes[index].location = subject.location
	}
	in.Evaluate = c.newMembershipTest(left, ListTypes(candidates[0]), memoize(c.Environment, func() (*rowSet, error) {
		set := c.newRowSet(hashTypes)
		row := make([]Value, len(left))
		for _, candidate := range candidates {
			if err := EvaluateAll(candidate, row); err != nil {
				return nil, err
			}
			if err := set.addRow(row); err != nil {
				return nil, err
			}
		}
		return set, nil
	})).Evaluate
}

// getHashTypes returns nil unless each pair of types has a hash type.
func getHashTypes(left, right []Type) []Type {
	hashTypes := make([]Type, len(left))
	for index := range left {
		var ok bool
		if hashTypes[index], ok = GetHashType(left[index], right[index]); !ok {
			return nil
		}
	}
	return hashTypes
}

// findConstantTolerance returns a function that gives the tolerance for a floating-point constant beside a FLOAT(M,D) or
// DOUBLE(M,D) column, or nil. As in MySQL's filters, a constant with at most D fractional digits has the column's scale.
func findConstantTolerance(operands []*Expression) func(values []Value) float64 {
	for index, constant := range operands {
		if column := operands[1-index]; column.isColumn() && column.isFixedFloating() && constant.isFloating() && constant.IsConstant() {
			return func(values []Value) float64 {
				if decimal, ok := values[index].ToDecimal(); ok && decimal.Scale() <= column.Scale {
					return getTolerance(column.Type, column.Type)
				}
				return 0
			}
		}
	}
	return nil
}

// dropFixedScales converts the FLOAT(M,D) and DOUBLE(M,D) values among operands, in place, for BETWEEN or a list
// of IN. MySQL compares those without a tolerance.
func (c Compiler) dropFixedScales(operands []*Expression) {
	for index, operand := range operands {
		if operand.isFixedFloating() {
			operands[index] = c.toDouble(operand)
		}
	}
}
