package scalar

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/data/temporal"
)

// hasBoundType reports whether the Kind of e comes from a bound value, where MySQL derives it from the siblings of e.
func (e *Expression) hasBoundType() bool { return e.isParameter || e.selectsBoundTime }

// isValidTime reports whether constant is a string or DATETIME from which a time is read without a warning.
func (c Compiler) isValidTime(constant *Expression) bool {
	isString := constant.Kind.IsString() && !constant.IsJSON && constant.Kind != rowcodec.KindHex
	return (isString || constant.Kind == rowcodec.KindDateTime) && inspectConstant(c, constant, func(value Value) bool {
		if value.IsNull() {
			return false
		}
		_, status := value.ReadTime(c.Location)
		return status == temporal.Valid
	})
}

// isBoundTime reports whether operand has a bound type other than TIME, and only valid times as values.
func (c Compiler) isBoundTime(operand *Expression) bool {
	return operand.selectsBoundTime || operand.isParameter && c.isValidTime(operand)
}

// hasOnlyTimeBranches reports whether each branch of a conditional is NULL, a TIME or a bound string with a valid time.
func (c Compiler) hasOnlyTimeBranches(branches []*Expression) bool {
	return hasOnlyTimesAndBoundTypes(branches) && !slices.ContainsFunc(branches, func(branch *Expression) bool {
		return !isTimeOrNull(branch) && (!branch.Kind.IsString() || !c.isBoundTime(branch))
	})
}

func isTimeOrNull(operand *Expression) bool {
	return operand.Kind == rowcodec.KindTime || operand.Kind == rowcodec.KindNull
}

func hasOnlyTimesAndBoundTypes(operands []*Expression) bool {
	return !slices.ContainsFunc(operands, func(operand *Expression) bool { return !isTimeOrNull(operand) && !operand.hasBoundType() })
}

// convertBoundTime returns operand as a TIME if it isBoundTime and sibling is a TIME.
func (c Compiler) convertBoundTime(operand, sibling *Expression) *Expression {
	if sibling.Kind != rowcodec.KindTime || sibling.isParameter || !c.isBoundTime(operand) {
		return operand
	}
	return c.toTime(operand)
}

// convertBoundTimeOperands applies convertBoundTime, in place, to the operands of a comparison or BETWEEN, if
// all others are times. A placeholder that a stored column is compared with is left to convertTemporalConstant.
func (c Compiler) convertBoundTimeOperands(operands []*Expression) {
	siblingIndex := slices.IndexFunc(operands, func(operand *Expression) bool { return !operand.hasBoundType() })
	if siblingIndex < 0 || !hasOnlyTimesAndBoundTypes(operands) {
		return
	}
	sibling := operands[siblingIndex]
	isColumnSubject := sibling.isColumn() && (siblingIndex == 0 || len(operands) == 2)
	for index, operand := range operands {
		if !isColumnSubject || !operand.isParameter {
			operands[index] = c.convertBoundTime(operand, sibling)
		}
	}
}

// convertBoundTimeArguments returns the arguments of LEAST or GREATEST as times, if each is a TIME or a placeholder with a valid time.
func (c Compiler) convertBoundTimeArguments(arguments []*Expression) []*Expression {
	if !slices.ContainsFunc(arguments, func(argument *Expression) bool { return !argument.isParameter && argument.Kind == rowcodec.KindTime }) {
		return arguments
	}
	converted := make([]*Expression, len(arguments))
	for index, argument := range arguments {
		if argument.Kind == rowcodec.KindTime {
			converted[index] = argument
		} else if argument.isParameter && argument.Kind.IsString() && c.isValidTime(argument) {
			converted[index] = c.newTemporalCast(c.toTime(argument), fullTimeType)
		} else {
			return arguments
		}
	}
	return converted
}

// convertBoundTimePairs applies convertBoundTimeOperands to each pair of two rows.
func (c Compiler) convertBoundTimePairs(left, right []*Expression) {
	for index := range min(len(left), len(right)) {
		pair := [2]*Expression{left[index], right[index]}
		c.convertBoundTimeOperands(pair[:])
		left[index], right[index] = pair[0], pair[1]
	}
}

// convertBoundTimeList applies convertBoundTime, in place, to the operands of IN. Among several candidates,
// MySQL does not compare a bound string as a time. It converts the subject if they are times, and not all constants.
func (c Compiler) convertBoundTimeList(operands []*Expression) {
	if len(operands) == 2 {
		c.convertBoundTimeOperands(operands)
	} else if operands[0].hasBoundType() && newTypeSet(operands[1:]) == (typeSet{hasTime: true}) && !areConstant(operands[1:]) {
		operands[0] = c.convertBoundTime(operands[0], operands[1])
	}
}

func areConstant(operands []*Expression) bool {
	return !slices.ContainsFunc(operands, func(operand *Expression) bool { return !operand.IsConstant() })
}
