package scalar

import (
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

func (c Compiler) compileLogical(node *ast.Logical) *Expression {
	operands := make([]*Expression, len(node.Operands))
	for index, operand := range node.Operands {
		operands[index] = c.CompileCondition(operand)
	}
	if node.Operator == "and" {
		return newLogical(expression.And, operands...)
	}
	return newLogical(expression.Or, operands...)
}

func newExclusiveOr(operands ...*Expression) *Expression {
	return newStrictFunction(booleanType, operands, func(values []Value) (Value, error) {
		return rowcodec.NewBoolean(values[0].IsTrue() != values[1].IsTrue()), nil
	})
}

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

// newIs tests operand for the value "null", "true" or "false".
func (c Compiler) newIs(operand *Expression, value string) *Expression {
	testsNull, testsTrue := value == "null", value == "true"
	if !testsNull {
		operand = c.toCondition(operand)
	} else {
		operand = operand.getBoundValue()
	}
	test := newFunction(booleanType, []*Expression{operand}, func(values []Value) (Value, error) {
		if testsNull || values[0].IsNull() {
			return rowcodec.NewBoolean(testsNull && values[0].IsNull()), nil
		}
		return rowcodec.NewBoolean(values[0].IsTrue() == testsTrue), nil
	})
	if testsNull {
		test.Operator = expression.IsNull
	}
	return test
}
