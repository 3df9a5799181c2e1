package scalar

import (
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/expression"
	"github.com/hotsplit/hotsplit/internal/rowcodec"
)

// newLogical returns AND or OR in three-valued logic.
func newLogical(operator expression.Operator, operands ...*Expression) *Expression {
	decisive := operator == expression.Or
	return newOperation(booleanType, operands, func() (Value, error) {
		result := rowcodec.NewBoolean(!decisive)
		for _, operand := range operands {
			value, err := operand.Evaluate()
			switch {
			case err != nil:
				return Value{}, err
			case value.IsNull():
				result = value
			case value.IsTrue() == decisive:
				return rowcodec.NewBoolean(decisive), nil
			}
		}
		return result, nil
	}).withOperator(operator)
}

func newNot(operand *Expression) *Expression {
	return newUnaryFunction(booleanType, operand, func(value Value) (Value, error) {
		return rowcodec.NewBoolean(!value.IsTrue()), nil
	}).withOperator(expression.Not)
}

func negateIf(isNegated bool, operand *Expression) *Expression {
	if isNegated {
		return newNot(operand)
	}
	return operand
}

func compileIs(operand *Expression, operator string) *Expression {
	testsNull, testsTrue := strings.HasSuffix(operator, "null"), strings.HasSuffix(operator, "true")
	test := newFunction(booleanType, []*Expression{operand}, func(values []Value) (Value, error) {
		if testsNull || values[0].IsNull() {
			return rowcodec.NewBoolean(testsNull && values[0].IsNull()), nil
		}
		return rowcodec.NewBoolean(values[0].IsTrue() == testsTrue), nil
	})
	if testsNull {
		test.Operator = expression.IsNull
	}
	return negateIf(strings.Contains(operator, "not"), test)
}

// newChoice evaluates the one of results that choose selects, or NULL for -1.
func newChoice(conditions, results []*Expression, choose func() (int, error)) *Expression {
	resultType := MergeTypes(ListTypes(results)...)
	return newOperation(resultType, slices.Concat(conditions, results), func() (Value, error) {
		index, err := choose()
		if err != nil || index < 0 {
			return Value{}, err
		}
		value, err := results[index].Evaluate()
		if err != nil {
			return Value{}, err
		}
		return resultType.Cast(value)
	})
}

func (c Compiler) compileCase(node *ast.CaseExpr) *Expression {
	var conditions, results []*Expression
	for _, when := range node.Whens {
		conditions, results = append(conditions, c.Compile(when.Cond)), append(results, c.Compile(when.Val))
	}
	if node.Else != nil {
		results = append(results, c.Compile(node.Else))
	}
	operands := conditions
	var subject *sharedOperand
	if node.Expr != nil {
		subject = newSharedOperand(c.Compile(node.Expr))
		operands = append(slices.Clone(conditions), subject.original)
		for index, candidate := range conditions {
			conditions[index] = c.NewComparison(expression.Equal, subject.Expression, candidate)
		}
	}
	return newChoice(operands, results, func() (int, error) {
		if subject != nil {
			if err := subject.refresh(); err != nil {
				return -1, err
			}
		}
		for index, condition := range conditions {
			if isTrue, err := condition.Test(); err != nil || isTrue {
				return index, err
			}
		}
		if len(results) > len(conditions) {
			return len(conditions), nil
		}
		return -1, nil
	})
}

// sharedOperand is evaluated once by refresh and then read several times.
type sharedOperand struct {
	*Expression
	original *Expression
}

func newSharedOperand(original *Expression) *sharedOperand {
	return &sharedOperand{NewColumn(NewSource("", 1), 0, original.Type), original}
}

func (s *sharedOperand) refresh() (err error) {
	s.Source.Row[0], err = s.original.Evaluate()
	return err
}

// newWithSharedOperands returns build(operands), but evaluates each operand once.
// The result keeps the structure of build(operands) for the planner.
func newWithSharedOperands(operands []*Expression, build func([]*Expression) *Expression) *Expression {
	shared, references := make([]*sharedOperand, len(operands)), make([]*Expression, len(operands))
	for index, operand := range operands {
		shared[index] = newSharedOperand(operand)
		references[index] = shared[index].Expression
	}
	result, onReferences := build(operands), build(references)
	if result.IsVolatile {
		result.Operator = 0
	}
	result.Evaluate = func() (Value, error) {
		for _, operand := range shared {
			if err := operand.refresh(); err != nil {
				return Value{}, err
			}
		}
		return onReferences.Evaluate()
	}
	return result
}

func newIf(_ Compiler, arguments []*Expression) *Expression {
	return newChoice(arguments[:1], arguments[1:], func() (int, error) {
		if isTrue, err := arguments[0].Test(); err != nil || isTrue {
			return 0, err
		}
		return 1, nil
	}).withOperator(expression.If)
}

func newCoalesce(_ Compiler, arguments []*Expression) *Expression {
	resultType := MergeTypes(ListTypes(arguments)...)
	return newOperation(resultType, arguments, func() (Value, error) {
		for _, argument := range arguments {
			value, err := argument.Evaluate()
			if err != nil {
				return Value{}, err
			}
			if !value.IsNull() {
				return resultType.Cast(value)
			}
		}
		return Value{}, nil
	}).withOperator(expression.Coalesce)
}

func newNullIf(c Compiler, arguments []*Expression) *Expression {
	return newWithSharedOperands(arguments, func(operands []*Expression) *Expression {
		return newIf(c, []*Expression{c.NewComparison(expression.Equal, operands[0], operands[1]), NewNull(), operands[0]})
	})
}
