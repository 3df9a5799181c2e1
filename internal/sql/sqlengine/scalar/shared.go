package scalar

import "github.com/hotsplit/hotsplit/internal/data/rowcodec"

// sharedOperands are evaluated once by refresh and then read several times through references.
type sharedOperands struct {
	references []*Expression
	// computed are the operands that are neither constants nor columns, with their current values.
	computed []*Expression
	values   []Value
}

func shareOperands(operands []*Expression) sharedOperands {
	shared := sharedOperands{values: make([]Value, len(operands))}
	for _, operand := range operands {
		if !operand.IsConstant() && operand.Source == nil {
			value := &shared.values[len(shared.computed)]
			shared.computed = append(shared.computed, operand.GetUnrounded())
			reference := newOperation(operand.Type, []*Expression{operand}, func() (Value, error) { return *value, nil })
			if operand.uncast != nil && operand.uncast.Kind == rowcodec.KindInt && !operand.IsVolatile {
				reference.uncast = operand.uncast // The number of a DAYNAME.
			}
			operand = newRoundedIf(operand.unrounded != nil, reference)
		}
		shared.references = append(shared.references, operand)
	}
	return shared
}

func (s *sharedOperands) refresh() error { return EvaluateAll(s.computed, s.values) }

// newWithSharedOperands returns the condition build(operands), but evaluates each
// operand once. The result keeps the structure of build(operands) for the planner.
func newWithSharedOperands(operands []*Expression, build func([]*Expression) *Expression) *Expression {
	result, shared := build(operands), shareOperands(operands)
	if result.IsVolatile {
		result.Operator = 0
	}
	if len(shared.computed) > 0 {
		onReferences := build(shared.references)
		result.Evaluate = func() (Value, error) {
			if err := shared.refresh(); err != nil {
				return Value{}, err
			}
			return onReferences.Evaluate()
		}
	}
	return result
}
