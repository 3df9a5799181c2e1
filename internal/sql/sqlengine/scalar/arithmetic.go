package scalar

import (
	"math/big"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// MySQL computes decimals in groups of digits, before and after the point.
const (
	digitGroupLength   = 9
	maxDigitGroupCount = 9
)

func (c Compiler) compileBinary(node *ast.Binary) *Expression {
	if interval, ok := node.Right.(*ast.Interval); ok &&
		(node.Operator == "+" || node.Operator == "-") {
		return c.newDateAdd(
			c.Compile(node.Left),
			c.Compile(interval.Count),
			interval.Unit,
			node.Operator == "-",
		)
	}
	if interval, ok := node.Left.(*ast.Interval); ok && node.Operator == "+" {
		return c.newDateAdd(c.Compile(node.Right), c.Compile(interval.Count), interval.Unit, false)
	}
	operands := c.compileAll(node.Left, node.Right)
	switch node.Operator {
	case "xor":
		return newExclusiveOr(c.toCondition(operands[0]), c.toCondition(operands[1]))
	case "->":
		return c.newCall(builtins["json_extract"], operands...)
	case "->>":
		return newJSONUnquote(c, []*Expression{c.newCall(builtins["json_extract"], operands...)})
	}
	if bitOperations[node.Operator] != nil {
		return c.newBitOperation(node.Operator, operands[0], operands[1])
	}
	if c.ParameterTypes.IsIntegerQuotient(node) {
		return c.newArithmetic("div", operands[0], operands[1])
	}
	return c.newArithmetic(node.Operator, operands[0], operands[1])
}

var arithmeticOperations = map[string]struct {
	// operator is zero if the stores do not have the operation.
	operator expression.Operator
	compute  func(left, right Value) (Value, error)
}{
	"+": {expression.Add, rowcodec.Add}, "-": {expression.Subtract, rowcodec.Subtract},
	"*": {expression.Multiply, rowcodec.Multiply}, "/": {0, divideUnrounded},
	"div": {0, rowcodec.IntegerDivide}, "%": {0, rowcodec.Modulo},
}

func getArithmeticType(operatorText string, left, right Type) Type {
	isFloating := left.isFloating() || right.isFloating() // NULL is a double with no fractional digits.
	left, right = left.getNumericType(), right.getNumericType()
	result := Type{Kind: rowcodec.GetArithmeticKind(left.Kind, right.Kind), Scale: max(left.Scale, right.Scale)}
	switch {
	case operatorText == "div" && (left.Kind == rowcodec.KindUint || right.Kind == rowcodec.KindUint):
		return unsignedType
	case operatorText == "div":
		return integerType
	case isFloating:
		return doubleType
	case operatorText == "/" && result.Kind == rowcodec.KindDouble:
		result.Scale += rowcodec.DivisionScaleIncrement
	case operatorText == "/":
		result = Type{Kind: rowcodec.KindDecimal, Scale: left.Scale + rowcodec.DivisionScaleIncrement}
	case operatorText == "*" && result.Kind == rowcodec.KindDecimal:
		result.Scale = left.Scale + right.Scale
	case operatorText == "%" && result.Kind.IsInteger():
		result.Kind = left.Kind
	}
	if result.Scale > rowcodec.MaxDecimalScale && result.Kind == rowcodec.KindDouble {
		return doubleType
	}
	result.Scale = min(result.Scale, rowcodec.MaxDecimalScale)
	return result
}

func (c Compiler) newArithmetic(operatorText string, left, right *Expression) *Expression {
	result := c.newArithmeticOperation(operatorText, left, right)
	result.countIntegerDigits = func() int { return c.getResultIntegerDigits(operatorText, left, right) }
	return result
}

func (c Compiler) newArithmeticOperation(operatorText string, left, right *Expression) *Expression {
	operation, found := arithmeticOperations[operatorText]
	if !found {
		return c.Fail(syntax.NewUnsupportedError("the operator %s", operatorText))
	}
	operands, hasExtraDigits := []*Expression{left, right}, false
	for index, operand := range operands {
		if operatorText == "div" && operand.getNumericType().isFloating() {
			operand = c.toDecimal(operand)
		} else if operatorText == "/" && operand.isInvalidNumber() && operand.Kind.IsInteger() {
			operand = c.toDecimal(operand.boundValue) // The quotient keeps the fraction of its numeric prefix.
		} else if operatorText == "/" && operand.Kind == rowcodec.KindDecimal {
			operand = operand.getBranchValue() // Its own scale decides the digits of the quotient.
		}
		operand = c.toNumeric(operand)
		operands[index], hasExtraDigits = operand.GetUnrounded(), hasExtraDigits || operand.unrounded != nil
	}
	resultType := getArithmeticType(operatorText, operands[0].Type, operands[1].Type)
	sources := operands
	if resultType.Kind == rowcodec.KindDecimal {
		sources = []*Expression{operands[0].getBranchValue(), operands[1].getBranchValue()}
	}
	result := newFunction(resultType, sources, func(values []Value) (Value, error) {
		if values[0].IsNull() || values[1].IsNull() {
			return Value{}, nil
		}
		for index, value := range values {
			if value.Kind().IsInteger() &&
				(resultType.Kind == rowcodec.KindDecimal || sources[index].Kind == rowcodec.KindDecimal) {
				values[index] = value.Rescale(0)
			}
		}
		switch value, err := operation.compute(values[0], values[1]); {
		case err != nil:
			return Value{}, err
		case value.IsNull():
			return value, c.warn(sqlerror.DivisionByZero, "Division by 0")
		case resultType.Kind == rowcodec.KindDouble:
			return resultType.Cast(value)
		case resultType.Kind == rowcodec.KindDecimal && !value.IsTrue() && (operatorText != "+" || values[0].IsTrue()):
			return value.Rescale(0), nil // In MySQL, a zero keeps its scale only as a sum of zeros.
		default:
			return value, checkDigitCount(value)
		}
	})
	switch {
	case c.isUntyped(left) && right.Kind == rowcodec.KindDecimal,
		c.isUntyped(right) && left.Kind == rowcodec.KindDecimal:
		result.Type = NewNull().Type // The input decides the type when the template runs.
	case resultType.Kind == rowcodec.KindDouble && resultType.Scale > 0:
		return result
	case operatorText == "/" || operatorText == "%" || hasExtraDigits ||
		resultType.Scale == rowcodec.MaxDecimalScale:
		return newRoundedIf(resultType.Kind == rowcodec.KindDecimal, result)
	case resultType.Kind == rowcodec.KindDecimal:
		// An operand from IF can have fewer digits than its type.
		result = newPadded(result)
		result.Operands = operands
	}
	return result.withOperator(operation.operator)
}

// checkDigitCount refuses a decimal that MySQL would cut off, because it exceeds maxDigitGroupCount.
func checkDigitCount(value Value) error {
	if value.Text() != "" &&
		countDigitGroups(value.CountDigits()-value.Scale())+countDigitGroups(value.Scale()) > maxDigitGroupCount {
		return sqlerror.New(sqlerror.ArithmeticOverflow, "DECIMAL value is out of range: %s", value)
	}
	return nil
}

func countDigitGroups(digitCount int) int {
	return (digitCount + digitGroupLength - 1) / digitGroupLength
}

// newRoundedIf rounds a decimal to its type's scale if hasExtraDigits, and keeps those for GetUnrounded.
func newRoundedIf(hasExtraDigits bool, unrounded *Expression) *Expression {
	if !hasExtraDigits {
		return unrounded
	}
	result := newUnaryFunction(unrounded.Type, unrounded, unrounded.Cast)
	result.unrounded = unrounded
	return result
}

// newPadded pads a decimal to its type's scale, and keeps the value's own scale for getUnpadded.
func newPadded(unpadded *Expression) *Expression {
	result := newUnaryFunction(unpadded.Type, unpadded, unpadded.Cast)
	result.uncast = unpadded
	return result
}

// deferPadding keeps the scale that a placeholder gives to operation out of its value, also where
// that passes through NULLIF, a subquery or an aggregate. Only a displayed result is padded.
func deferPadding(operation *Expression) *Expression {
	if operation.isPaddedToMaxScale() {
		operation.unrounded, operation.uncast = operation.uncast, nil
		operation.unrounded.Operator, operation.unrounded.Operands = operation.Operator, operation.Operands
	}
	return operation
}

// isPadded reports whether e only pads the decimal e.uncast to the scale of its type.
func (e *Expression) isPadded() bool {
	return e.Kind == rowcodec.KindDecimal && e.uncast != nil && e.unrounded == nil && !e.showsBranchScale
}

// isPaddedToMaxScale reports whether e has the scale of a placeholder, and values with fewer fractional digits.
func (e *Expression) isPaddedToMaxScale() bool {
	return e.Kind == rowcodec.KindDecimal && e.Scale == rowcodec.MaxDecimalScale && e.uncast != nil
}

// getUnpadded is GetUnrounded, but a decimal can also have fewer fractional digits than its type.
func (e *Expression) getUnpadded() *Expression {
	if e.Kind == rowcodec.KindDecimal {
		return e.getBranchValue()
	}
	return e.GetUnrounded()
}

// divideUnrounded truncates a decimal quotient at a whole number of digit groups.
func divideUnrounded(left, right Value) (Value, error) {
	if !left.Kind().IsExact() || !right.Kind().IsExact() || !right.IsTrue() {
		return rowcodec.Divide(left, right)
	}
	if !left.IsTrue() {
		return rowcodec.NewDecimal(0, 0), nil
	}
	roundUp := func(scale int) int { return countDigitGroups(scale) * digitGroupLength }
	scale := max(
		roundUp(left.Scale())+roundUp(right.Scale()),
		roundUp(left.Scale()+right.Scale()+rowcodec.DivisionScaleIncrement),
	)
	isCapped := scale > roundUp(rowcodec.MaxDecimalScale)
	scale = min(scale, roundUp(rowcodec.MaxDecimalScale))
	dividend := new(big.Int).Mul(left.GetCoefficient(), getPowerOfTen(scale+right.Scale()))
	divisor := new(big.Int).Mul(right.GetCoefficient(), getPowerOfTen(left.Scale()))
	quotient := rowcodec.NewBigDecimal(dividend.Quo(dividend, divisor), scale)
	if quotient.CountDigits()-scale > rowcodec.MaxDecimalPrecision || isCapped && !quotient.IsTrue() {
		return Value{}, sqlerror.New(
			sqlerror.ArithmeticOverflow,
			"DECIMAL value is out of range in '%s / %s'",
			left,
			right,
		)
	}
	return quotient, nil
}

func getPowerOfTen(exponent int) *big.Int {
	return new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(exponent)), nil)
}

func (c Compiler) compileUnary(node *ast.Unary) *Expression {
	operand := c.Compile(node.Operand)
	switch operator := node.Operator; operator {
	case "+":
		return operand
	case "-":
		return c.newNegation(c.toUnaryOperand(operand))
	case "!", "not":
		return newNot(c.toCondition(operand))
	case "~":
		return c.newComplement(operand)
	case "binary":
		return c.newCharacterSetCast(operand, operator, coercibilityColumn)
	default:
		characterSet, isIntroducer := strings.CutPrefix(operator, "_")
		if !isIntroducer || characterSet == "latin1" {
			return c.failUnsupported(node)
		}
		return c.newCharacterSetCast(operand, characterSet, coercibilityLiteral)
	}
}

func (c Compiler) newNegation(operand *Expression) *Expression {
	resultType := operand.getNumericType()
	if operand.Kind.IsInteger() {
		// MySQL makes room for the negation of a constant whose highest bit is set.
		if resultType = integerType; !operand.readsParameter && inspectConstant(c, operand, func(value Value) bool { return value.Int() < 0 }) {
			resultType.Kind = rowcodec.KindDecimal
		}
	}
	negation := newUnaryFunction(resultType, operand.getUnpadded(), func(value Value) (Value, error) {
		switch resultType.Kind {
		case rowcodec.KindDouble:
			return rowcodec.NewFixedDouble(-value.Float(), resultType.Scale), nil
		case rowcodec.KindDecimal:
			value = value.Rescale(value.Scale())
		}
		return rowcodec.Negate(value)
	})
	if operand.unrounded != nil {
		return newRoundedIf(true, negation)
	} else if resultType.Kind == rowcodec.KindDecimal {
		negation = newPadded(negation)
		negation.Operands = []*Expression{operand}
	}
	return deferPadding(negation.withOperator(expression.Negate))
}
