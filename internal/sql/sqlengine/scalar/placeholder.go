package scalar

import (
	"cmp"
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// getDerivedKind returns the kind of e if its placeholders are bound as ParameterKinds describes them.
func (e *Expression) getDerivedKind() rowcodec.Kind { return cmp.Or(e.derivedKind, e.Kind) }

// convertPlaceholders gives the placeholders among operands the type of the others, if that is an exact number.
func (c Compiler) convertPlaceholders(operands []*Expression) []*Expression {
	if !slices.ContainsFunc(operands, func(operand *Expression) bool { return operand.isParameter }) {
		return operands
	}
	var siblingTypes []Type
	for _, operand := range operands {
		if operand.derivedKind != rowcodec.KindNull && !operand.isParameter {
			siblingTypes = append(siblingTypes, Type{Kind: operand.derivedKind})
		} else if !operand.isParameter {
			siblingTypes = append(siblingTypes, operand.Type)
		}
	}
	siblingKind, converted := MergeTypes(siblingTypes...).Kind, slices.Clone(operands)
	for index, operand := range operands {
		switch {
		case !operand.isParameter:
		case c.ParameterKinds != nil && siblingKind.IsInteger():
			operand.derivedKind, c.ParameterKinds[operand.parameterIndex] = siblingKind, siblingKind
		case operand.Kind == rowcodec.KindString && siblingKind.IsExact():
			converted[index] = c.convertBoundString(operand, siblingKind)
		}
	}
	return converted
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
