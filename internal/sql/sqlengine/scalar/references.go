package scalar

import (
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// FindPosition returns the index that an ORDER BY or GROUP BY item names among itemCount
// items, or -1 if node is not a position. Only an unsigned integer literal is one.
func (e *Environment) FindPosition(node ast.Expr, itemCount int, clause string) int {
	literal, ok := ast.StripParentheses(node).(*ast.Literal)
	if !ok || literal.IsBoolean || !literal.Value.Kind().IsInteger() || literal.Value.ToDouble() < 0 {
		return -1
	}
	position := literal.Value.Uint()
	if position < 1 || position > uint64(itemCount) {
		e.Fail(sqlerror.New(sqlerror.UnknownColumn, "Unknown column '%d' in '%s'", position, clause))
		return -1
	}
	return int(position) - 1
}

// newCurrentInsertID returns LAST_INSERT_ID() for a statement that also assigns it.
func (c Compiler) newCurrentInsertID() *Expression {
	return newOperation(unsignedType, []*Expression{newVolatileOperand()}, func() (Value, error) {
		value, _ := c.Session.GetInformation("last_insert_id")
		return value, nil
	})
}
