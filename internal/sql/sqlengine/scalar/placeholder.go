package scalar

import (
	"cmp"
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// getDerivedKind returns the kind of e if its placeholders are bound as ParameterKinds describes them.
func (e *Expression) getDerivedKind() rowcodec.Kind { return cmp.Or(e.derivedKind, e.Kind) }

// inheritsKind reports whether e is a placeholder, or an operation whose type depends only on placeholders.
func (e *Expression) inheritsKind() bool { return e.isParameter || e.rebuild != nil }

func (e *Expression) hasOwnKind() bool { return !e.inheritsKind() }

// newInheritingOperation returns build(operands). If all operands inherit their kind, the
// result passes the kind of its own siblings on to them, as the sign does in "column + -?".
func (c Compiler) newInheritingOperation(operands []*Expression, build callBuilder) *Expression {
	result := build(c, slices.Clone(operands))
	if slices.ContainsFunc(operands, (*Expression).hasOwnKind) {
		return result
	}
	result.rebuild = func(siblingKind rowcodec.Kind) *Expression {
		if converted := c.propagateKind(operands, siblingKind); !slices.Equal(converted, operands) {
			return c.reserveResult(build(c, converted))
		}
		return nil
	}
	return result
}

// newInheritingQuotient is newInheritingOperation for "/". Beside an integer, MySQL truncates a quotient of
// non-negative integers. Here that is an integer if the remainder is zero, and otherwise keeps the bound types.
func (c Compiler) newInheritingQuotient(dividend, divisor *Expression) *Expression {
	operands, result := []*Expression{dividend, divisor}, c.newTypedArithmetic("/", dividend, divisor)
	result.rebuild = func(siblingKind rowcodec.Kind) *Expression {
		if siblingKind.IsInteger() && c.ParameterKinds != nil {
			return nil // A driver would bind its doubles as integers, whose quotient has fewer digits.
		} else if siblingKind == rowcodec.KindUint && (dividend.Kind == rowcodec.KindInt || divisor.Kind == rowcodec.KindInt) {
			return nil // MySQL keeps the bound types, so a negative result does not overflow.
		} else if siblingKind.IsInteger() {
			siblingKind = rowcodec.KindInt // A negative quotient would overflow an unsigned type.
		}
		converted := c.propagateKind(operands, siblingKind)
		isTruncatedByMySQL := siblingKind.IsInteger() && c.isNonNegativeInteger(converted[0]) && c.isNonNegativeInteger(converted[1])
		if isTruncatedByMySQL && !c.hasRemainder(converted) {
			return c.newTypedArithmetic("div", converted[0], converted[1])
		} else if isTruncatedByMySQL && result.Kind == rowcodec.KindDouble {
			result.asInteger = c.newTypedArithmetic("div", converted[0], converted[1])
		}
		if isTruncatedByMySQL || slices.Equal(converted, operands) {
			return nil
		}
		return c.newTypedArithmetic("/", converted[0], converted[1])
	}
	return result
}

// isNonNegativeInteger reports whether operand is a signed integer constant that is NULL or at least zero.
func (c Compiler) isNonNegativeInteger(operand *Expression) bool {
	return operand.Kind == rowcodec.KindInt && operand.isKnown() && inspectConstant(c, operand, func(value Value) bool { return value.Int() >= 0 })
}

// hasRemainder takes a constant dividend and divisor.
func (c Compiler) hasRemainder(operands []*Expression) bool {
	remainder := newStrictFunction(integerType, operands, func(values []Value) (Value, error) {
		return rowcodec.Modulo(values[0], values[1])
	})
	return inspectConstant(c, remainder, Value.IsTrue)
}

// withInheritedKind applies newInheritingOperation to all arguments of a function.
func withInheritedKind(build callBuilder) callBuilder {
	return func(c Compiler, arguments []*Expression) *Expression {
		return c.newInheritingOperation(arguments, build)
	}
}

// convertPlaceholders gives the placeholders among and inside operands the type of the others, if that is an exact number.
func (c Compiler) convertPlaceholders(operands []*Expression) []*Expression {
	if !slices.ContainsFunc(operands, (*Expression).inheritsKind) {
		return operands
	}
	var siblingTypes []Type
	hasTypedOperand := slices.ContainsFunc(operands, (*Expression).hasOwnKind)
	for _, operand := range operands {
		switch {
		case operand.isParameter || hasTypedOperand && operand.inheritsKind():
		case operand.derivedKind != rowcodec.KindNull:
			siblingTypes = append(siblingTypes, Type{Kind: operand.derivedKind})
		default:
			siblingTypes = append(siblingTypes, operand.Type)
		}
	}
	return c.propagateKind(operands, MergeTypes(siblingTypes...).Kind)
}

// ConvertNestedPlaceholders passes kind, that of a column or comparand, to the placeholders
// in an operation such as "? + ?". A plain placeholder is converted by its assignment or comparison.
func (c Compiler) ConvertNestedPlaceholders(operation *Expression, kind rowcodec.Kind) *Expression {
	if operation.rebuild == nil {
		return operation
	}
	return c.propagateKind([]*Expression{operation}, kind)[0]
}

// convertIntegerPlaceholder makes a bound string a number where an integer of kind is expected.
// It is then rounded, whereas a string literal ends at its first non-digit.
func (c Compiler) convertIntegerPlaceholder(operand *Expression, kind rowcodec.Kind) *Expression {
	if !operand.isParameter {
		kind = rowcodec.KindInt // With unsigned operands, a negative result of "? - ?" would overflow.
	}
	return c.propagateKind([]*Expression{operand}, kind)[0]
}

// propagateKind returns operands with their bound strings read as siblingKind. During preparation it fills ParameterKinds.
func (c Compiler) propagateKind(operands []*Expression, siblingKind rowcodec.Kind) []*Expression {
	converted := slices.Clone(operands)
	for index, operand := range operands {
		if operand.hasOwnKind() || !siblingKind.IsExact() {
			continue
		}
		isDescribed := c.ParameterKinds != nil && siblingKind.IsInteger()
		if isDescribed {
			operand.derivedKind = siblingKind
		}
		switch {
		case operand.rebuild != nil:
			converted[index] = cmp.Or(operand.rebuild(siblingKind), operand)
		case isDescribed:
			c.ParameterKinds[operand.parameterIndex] = siblingKind
		case operand.Kind == rowcodec.KindString:
			converted[index] = c.convertBoundString(operand, siblingKind)
		case operand.Kind == rowcodec.KindNull && c.ParameterKinds == nil:
			// Arithmetic on an untyped NULL is a double, and would make an enclosing conditional one.
			converted[index] = NewNull()
			if converted[index].Kind = siblingKind; siblingKind == rowcodec.KindDecimal {
				converted[index].Scale = rowcodec.MaxDecimalScale
			}
		}
	}
	return converted
}

// convertDecimalBounds reads, in place, a bound string of BETWEEN as a decimal if operands[0] is a DECIMAL column
// and the other bound is an exact number. A string literal there makes all three operands doubles.
func (c Compiler) convertDecimalBounds(operands []*Expression) {
	if !operands[0].isColumn() || operands[0].Kind != rowcodec.KindDecimal {
		return
	}
	bounds := operands[1:]
	for index, bound := range bounds {
		if bound.isParameter && bound.Kind == rowcodec.KindString && bounds[1-index].Kind.IsExact() {
			bounds[index] = c.convertBoundString(bound, rowcodec.KindDecimal)
		}
	}
}

func (c Compiler) convertBoundString(placeholder *Expression, siblingKind rowcodec.Kind) *Expression {
	number := c.newInput(func() (Value, error) {
		value, err := placeholder.Evaluate()
		return expression.ConvertPlaceholder(value, siblingKind), err
	})
	if !number.Kind.IsExact() {
		return placeholder
	} else if number.Kind == rowcodec.KindDecimal {
		number.Scale = rowcodec.MaxDecimalScale // As in MySQL, the value keeps its own scale.
	}
	return number
}
