package expression

import (
	"math"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/jsondoc"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

const (
	maxIntegerDigits = 20
	// kindJSON fails every type check, so JSON can only be copied and tested for NULL.
	kindJSON rowcodec.Kind = math.MaxUint8
)

func getColumnType(column *rowcodec.Column) resultType {
	result := resultType{kind: column.ValueKind, collation: column.Collation}
	switch {
	case column.Kind == protocol.TypeKind_TYPE_JSON:
		result.kind = kindJSON
	case column.ValueKind.IsInteger():
		result.integerDigits = maxIntegerDigits
	case column.ValueKind == rowcodec.KindDecimal:
		result.integerDigits, result.scale = int(column.Length)-column.Scale, column.Scale
	case !column.ValueKind.IsNumber():
		result.scale = column.Scale
	}
	return result
}

// compileAssignedValue leaves to the stores only those conversions to column in
// which Column.Convert agrees with Column.ConvertInput. Convert drops the type marks of
// JSON, so it gets no stored document, and callers must check the inserted rows for marks.
func (c *compiler) compileAssignedValue(column *rowcodec.Column, node *Node) {
	if value, ok := c.getConstant(node); ok {
		converted, err := column.ConvertInput(value, time.UTC, 1)
		if c.require(err == nil); converted.Kind() == rowcodec.KindEnum {
			converted = rowcodec.NewUint(converted.Uint())
		}
		c.require(column.Kind != protocol.TypeKind_TYPE_JSON || !jsondoc.HasTypeMarks(converted.Text()))
		c.compileConstant(converted)
		return
	}
	switch result, target := c.compile(node), getColumnType(column); {
	case result.kind == rowcodec.KindNull:
	case target.kind == kindJSON:
		c.require(result.kind == kindJSON && node.operator == opInserted)
	case target.kind == rowcodec.KindBytes && result.collation != nil:
		c.require(result.collation.CharacterSet != "latin1")
	case target.kind.IsString():
		c.require(result.kind.IsString() || result.kind.IsExact() && !result.isPadded)
	default:
		c.require(result.kind == target.kind || result.kind.IsNumber() && target.kind.IsNumber())
	}
}

// compileNumber compiles an arithmetic operand. A string constant that is a
// number becomes a double, as in MySQL.
func (c *compiler) compileNumber(node *Node) resultType {
	if value, ok := c.getConstant(node); ok && value.Kind() == rowcodec.KindString {
		number, ok := rowcodec.ParseNumber(value.Text())
		c.require(ok)
		return c.compileConstant(rowcodec.NewDouble(number.ToDouble()))
	}
	result := c.compile(node)
	c.require(result.kind == rowcodec.KindNull || result.kind.IsNumber())
	return result
}

func (c *compiler) compileArithmetic(node *Node) resultType {
	left, right := c.compileNumber(node.operands[0]), c.compileNumber(node.operands[1])
	result := resultType{kind: rowcodec.GetArithmeticKind(left.kind, right.kind)}
	switch {
	case result.kind == rowcodec.KindNull:
		// MySQL types NULL as a double here.
		result.kind = rowcodec.KindDouble
	case result.kind.IsInteger():
		result.integerDigits = maxIntegerDigits
	case result.kind == rowcodec.KindDecimal && node.operator == Multiply:
		result.integerDigits, result.scale = left.integerDigits+right.integerDigits, left.scale+right.scale
	case result.kind == rowcodec.KindDecimal:
		result.integerDigits, result.scale = max(left.integerDigits, right.integerDigits)+1, max(left.scale, right.scale)
	}
	// Beyond these limits MySQL rounds intermediate results.
	c.require(result.scale <= rowcodec.MaxDecimalScale && result.integerDigits+result.scale <= rowcodec.MaxDecimalPrecision)
	return result
}

func (c *compiler) compileNegation(operand *Node) resultType {
	result := c.compileNumber(operand)
	if c.getColumn(operand) == nil && result.kind.IsInteger() {
		// MySQL makes the negation of some constant expressions a decimal.
		value, ok := c.getConstant(operand)
		c.require(ok && value.Kind() == rowcodec.KindInt && value.Int() >= 0)
	}
	c.require(result.kind != rowcodec.KindFloat)
	if result.kind == rowcodec.KindUint {
		result.kind = rowcodec.KindInt
	}
	return result
}

// mergeCollation returns the collation of an operation on two strings.
func (c *compiler) mergeCollation(left, right *rowcodec.Collation) *rowcodec.Collation {
	if left == nil {
		return right
	}
	c.require(right == nil || right == left)
	return left
}

// requireRepresentable checks that the string constants among nodes convert to
// the character set of collation. MySQL raises an error otherwise.
func (c *compiler) requireRepresentable(nodes []*Node, collation *rowcodec.Collation) {
	for _, node := range nodes {
		if value, ok := c.getConstant(node); ok && value.Kind().IsString() && collation != nil {
			c.require(collation.CanRepresent(value.Text()))
		}
	}
}

// compileComparison compiles the operands of a comparison of the first with
// each other one, and returns the collation if they are strings.
func (c *compiler) compileComparison(node *Node) *rowcodec.Collation {
	column := c.getColumn(node.operands[0])
	if column == nil && len(node.operands) == 2 {
		column = c.getColumn(node.operands[1])
	}
	var common resultType
	var exactCount, inexactCount int
	for _, operand := range node.operands {
		var operandType resultType
		if value, ok := c.getConstant(operand); ok && column != nil {
			converted, ok := column.ConvertComparand(value)
			c.require(ok)
			operandType = c.compileConstant(converted)
		} else {
			operandType = c.compile(operand)
		}
		kind := operandType.kind
		if kind == rowcodec.KindNull {
			continue
		}
		if kind.IsExact() {
			exactCount++
		} else {
			inexactCount++
		}
		if common.kind == rowcodec.KindNull {
			common.kind = kind
		}
		c.require(isComparable(common.kind, kind))
		common.collation = c.mergeCollation(common.collation, operandType.collation)
	}
	// One double makes MySQL compare all operands of BETWEEN and IN as doubles.
	c.require(exactCount < 2 || inexactCount == 0)
	// Strings without a column compare under the connection's collation.
	c.require(!common.kind.IsString() || common.collation != nil)
	c.requireRepresentable(node.operands, common.collation)
	return common.collation
}

func isComparable(left, right rowcodec.Kind) bool {
	return left.IsNumber() && right.IsNumber() || left.IsString() && right.IsString() ||
		left.HasDate() && right.HasDate() || left == rowcodec.KindTime && right == rowcodec.KindTime
}

// compileAlternatives compiles operands of which one becomes the result. They
// must have one type, except that exact numbers are widened to a decimal.
func (c *compiler) compileAlternatives(operands []*Node) resultType {
	var result resultType
	var buffer [4]int
	rescaleStarts := buffer[:0]
	for _, operand := range operands {
		start := c.beginCall(opRescale)
		operandType := c.compile(operand)
		c.endCall(start)
		rescaleStarts = append(rescaleStarts, start)
		switch {
		case operandType.kind == rowcodec.KindNull:
		case result.kind == rowcodec.KindNull:
			result = operandType
		case result.kind.IsExact() && operandType.kind.IsExact():
			c.require(result.kind == operandType.kind || max(result.kind, operandType.kind) == rowcodec.KindDecimal)
			result = resultType{
				kind: max(result.kind, operandType.kind), scale: max(result.scale, operandType.scale),
				integerDigits: max(result.integerDigits, operandType.integerDigits),
			}
		default:
			c.require(result.kind == operandType.kind && result.scale == operandType.scale)
			result.collation = c.mergeCollation(result.collation, operandType.collation)
		}
	}
	// These kinds lose their special behaviour when they pass through a function.
	c.require(result.kind != rowcodec.KindEnum && result.kind != rowcodec.KindHex && result.kind != rowcodec.KindFloat)
	c.require(result.scale <= rowcodec.MaxDecimalScale && result.integerDigits+result.scale <= rowcodec.MaxDecimalPrecision)
	c.requireRepresentable(operands, result.collation)
	for _, start := range rescaleStarts {
		if c.setAttribute(start, keepScale); result.kind == rowcodec.KindDecimal {
			c.setAttribute(start, result.scale)
		}
	}
	return result
}

func (c *compiler) compileConcatenation(operands []*Node) resultType {
	result := resultType{kind: rowcodec.KindString}
	for _, operand := range operands {
		operandType := c.compile(operand)
		switch operandType.kind {
		case rowcodec.KindBytes, rowcodec.KindHex, rowcodec.KindFloat, rowcodec.KindDouble, kindJSON:
			c.require(false)
		}
		c.require(!operandType.isPadded)
		result.collation = c.mergeCollation(result.collation, operandType.collation)
	}
	c.requireRepresentable(operands, result.collation)
	return result
}
