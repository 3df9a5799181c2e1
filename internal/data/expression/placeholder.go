package expression

import (
	"strconv"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// NewPlaceholder is NewParameter for a value that the client has bound, to which ConvertPlaceholder applies.
func NewPlaceholder(index int) *Node {
	return &Node{operator: opParameter, index: index, isPlaceholder: true}
}

// ConvertPlaceholder returns a bound value as MySQL reads it beside operands of siblingKind.
// Drivers send exact numbers as strings, which would otherwise make the whole operation inexact.
func ConvertPlaceholder(value rowcodec.Value, siblingKind rowcodec.Kind) rowcodec.Value {
	if value.Kind() != rowcodec.KindString || value.IsJSON() || !siblingKind.IsExact() {
		return value
	}
	text := strings.Trim(value.Text(), " ")
	if integer, err := strconv.ParseUint(text, 10, 64); err == nil && siblingKind == rowcodec.KindUint {
		return rowcodec.NewUint(integer)
	}
	if integer, err := strconv.ParseInt(text, 10, 64); err == nil && siblingKind == rowcodec.KindInt && integer >= 0 {
		return rowcodec.NewInt(integer)
	}
	decimal, ok := rowcodec.ParseDecimal(text)
	if !ok || decimal.Scale() > rowcodec.MaxDecimalScale || decimal.CountDigits() > rowcodec.MaxDecimalPrecision {
		return value
	}
	return decimal
}

// ConvertAssignedPlaceholder returns a bound value as MySQL assigns it to column: a string column
// gets a binary DATETIME or TIME without its fractional seconds.
func ConvertAssignedPlaceholder(value rowcodec.Value, column *rowcodec.Column) rowcodec.Value {
	switch {
	case !column.ValueKind.IsString() || column.Kind == protocol.TypeKind_TYPE_JSON:
	case value.Kind() == rowcodec.KindDateTime:
		return rowcodec.NewDateTime(value.Time().Truncate(time.Second), 0)
	case value.Kind() == rowcodec.KindTime:
		return rowcodec.NewTime(value.Duration().Truncate(time.Second), 0)
	}
	return value
}

// compileArithmeticOperands converts a placeholder on the right. One on the left
// is compiled before the other's type is known, so it must need no conversion.
func (c *compiler) compileArithmeticOperands(leftNode, rightNode *Node) (left, right resultType) {
	left = c.compileNumber(leftNode)
	if rightNode.isPlaceholder && !leftNode.isPlaceholder {
		value, _ := c.getConstant(rightNode)
		if number := ConvertPlaceholder(value, left.kind); number.Kind().IsExact() {
			return left, c.compileConstant(number)
		}
	}
	right = c.compileNumber(rightNode)
	if leftNode.isPlaceholder && !rightNode.isPlaceholder {
		value, _ := c.getConstant(leftNode)
		c.require(ConvertPlaceholder(value, right.kind).Kind() == value.Kind())
	} else if leftNode.isPlaceholder {
		c.refuseBoundString(leftNode)
		c.refuseBoundString(rightNode)
	}
	return left, right
}

// refuseBoundString leaves to the engine a placeholder whose conversion depends on an enclosing operation.
func (c *compiler) refuseBoundString(node *Node) {
	value, _ := c.getConstant(node)
	c.require(!node.isPlaceholder || value.Kind() != rowcodec.KindString)
}
