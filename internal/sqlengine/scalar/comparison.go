package scalar

import (
	"encoding/json"
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/expression"
	"github.com/hotsplit/hotsplit/internal/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sqlerror"
)

// minHashedCandidateCount is the length from which an IN list is hashed.
const minHashedCandidateCount = 8

var comparisonOperators = map[string]expression.Operator{
	ast.EqualStr: expression.Equal, ast.NotEqualStr: expression.NotEqual, ast.NullSafeEqualStr: expression.NullSafeEqual,
	ast.LessThanStr: expression.Less, ast.LessEqualStr: expression.LessOrEqual,
	ast.GreaterThanStr: expression.Greater, ast.GreaterEqualStr: expression.GreaterOrEqual,
}

func (c Compiler) compileComparison(node *ast.ComparisonExpr) *Expression {
	operator, isNegated := strings.CutPrefix(node.Operator, "not ")
	switch operator {
	case ast.InStr:
		return negateIf(isNegated, c.compileIn(node))
	case ast.LikeStr:
		return negateIf(isNegated, c.compileLike(node))
	case ast.RegexpStr:
		return negateIf(isNegated, newRegexpLike(c, c.compileAll(node.Left, node.Right)))
	}
	if comparisonOperators[operator] == 0 {
		return c.failUnsupported(node)
	}
	if subquery, isAll := getQuantifiedSubquery(node.Right); subquery != nil {
		return c.compileQuantifiedComparison(comparisonOperators[operator], node.Left, subquery, isAll)
	}
	return c.newRowComparison(comparisonOperators[operator], c.compileRow(node.Left), c.compileRow(node.Right))
}

// compileRow compiles a row constructor, or a single value as a row of one.
func (c Compiler) compileRow(node ast.Expr) []*Expression {
	switch node := node.(type) {
	case *ast.ParenExpr:
		return c.compileRow(node.Expr)
	case *ast.Subquery:
		return c.compileRowSubquery(node)
	case ast.ValTuple:
		if len(node) == 1 {
			return c.compileRow(node[0])
		}
		return c.compileAll(node...)
	}
	return c.compileAll(node)
}

// resolveCollation returns the collation in which operands are compared.
func (c Compiler) resolveCollation(operands ...*Expression) *rowcodec.Collation {
	stringType, ok := getStringType(ListTypes(operands)...)
	if !ok {
		c.Fail(sqlerror.New(sqlerror.IllegalCollationMix, "Illegal mix of collations (%s and another); add COLLATE to one operand", stringType.Collation.Name))
	}
	return stringType.Collation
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
	operands := []*Expression{unquoteJSON(left, right), unquoteJSON(right, left)}
	collation := c.resolveCollation(operands...)
	comparison := newFunction(booleanType, operands, func(values []Value) (Value, error) {
		if values[0].IsNull() || values[1].IsNull() {
			if operator == expression.NullSafeEqual {
				return rowcodec.NewBoolean(values[0].IsNull() == values[1].IsNull()), nil
			}
			return Value{}, nil
		}
		return rowcodec.NewBoolean(satisfies(operator, rowcodec.CompareValues(values[0], values[1], collation))), c.checkNumericText(values)
	})
	if keepsColumnCollations(collation, operands) {
		comparison.Operator = operator
	}
	return comparison
}

// checkNumericText warns if one of two compared values is a number and the other
// is text that is not. In a write that is an error, so that
// "DELETE ... WHERE name = 0" does not delete every row.
func (c Compiler) checkNumericText(values []Value) error {
	for index, value := range values {
		if value.Kind() == rowcodec.KindString && value.Text() != "" && values[1-index].Kind().IsNumber() {
			if _, isComplete := value.ToNumber(); !isComplete {
				return c.warn(sqlerror.IncorrectTemporalValue, "Truncated incorrect DOUBLE value: '%.60s'", value.Text())
			}
		}
	}
	return nil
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

// unquoteJSON lets a JSON string that a function extracted equal an SQL string.
func unquoteJSON(operand, other *Expression) *Expression {
	if !operand.IsJSON || operand.Schema != nil || other.IsJSON {
		return operand
	}
	resultType := operand.Type
	resultType.IsJSON = false
	return newUnaryFunction(resultType, operand, func(value Value) (Value, error) {
		var text string
		switch {
		case strings.HasPrefix(value.Text(), `"`) && json.Unmarshal(value.Bytes(), &text) == nil:
			return rowcodec.NewString(text), nil
		case other.Kind.IsNumber() && value.Text() == "true":
			return rowcodec.NewString("1"), nil
		}
		return value, nil
	})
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
	strictOperator := expression.Less
	if satisfies(operator, 1) {
		strictOperator = expression.Greater
	}
	return newWithSharedOperands(slices.Concat(left, right), func(operands []*Expression) *Expression {
		left, right := operands[:len(left)], operands[len(left):]
		last := len(left) - 1
		result := c.NewComparison(operator, left[last], right[last])
		for index := last - 1; index >= 0; index-- {
			tie := newLogical(expression.And, c.NewComparison(expression.Equal, left[index], right[index]), result)
			result = newLogical(expression.Or, c.NewComparison(strictOperator, left[index], right[index]), tie)
		}
		return result
	})
}

func (c Compiler) newBetween(arguments []*Expression) *Expression {
	return newWithSharedOperands(arguments, func(operands []*Expression) *Expression {
		return newLogical(expression.And,
			c.NewComparison(expression.GreaterOrEqual, operands[0], operands[1]),
			c.NewComparison(expression.LessOrEqual, operands[0], operands[2]))
	})
}

func (c Compiler) compileIn(node *ast.ComparisonExpr) *Expression {
	left := c.compileRow(node.Left)
	list, isList := node.Right.(ast.ValTuple)
	if subquery := unwrapSubquery(node.Right); subquery != nil {
		return c.newInSubquery(left, c.Scope.CompileSubquery(subquery.Select))
	} else if !isList {
		return c.failUnsupported(node)
	}
	candidates := make([][]*Expression, len(list))
	for index, item := range list {
		if candidates[index] = c.compileRow(item); len(candidates[index]) != len(left) {
			return c.failColumnCount(len(left))
		}
	}
	result := newWithSharedOperands(left, func(operands []*Expression) *Expression {
		equalities := make([]*Expression, len(candidates))
		for index, candidate := range candidates {
			equalities[index] = c.newRowComparison(expression.Equal, operands, candidate)
		}
		return newLogical(expression.Or, equalities...)
	})
	isStorable := !slices.ContainsFunc(result.Operands, func(equality *Expression) bool {
		return equality.Operator != expression.Equal || equality.Operands[0] != left[0]
	})
	if isStorable && !result.IsVolatile {
		result.Operator, result.Operands = expression.In, slices.Concat(left, slices.Concat(candidates...))
	}
	if len(candidates) >= minHashedCandidateCount {
		c.hashCandidates(result, left, candidates)
	}
	return result
}

// hashCandidates gives in a hash lookup if its candidates are constants of one kind of type.
func (c Compiler) hashCandidates(in *Expression, left []*Expression, candidates [][]*Expression) {
	hashTypes := getHashTypes(ListTypes(left), ListTypes(candidates[0]))
	for _, candidate := range candidates {
		if hashTypes == nil || !slices.Equal(hashTypes, getHashTypes(ListTypes(left), ListTypes(candidate))) ||
			slices.ContainsFunc(candidate, func(item *Expression) bool { return !item.IsConstant() }) {
			return
		}
	}
	in.Evaluate = c.newMembershipTest(left, ListTypes(candidates[0]), memoize(func() (*rowSet, error) {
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
