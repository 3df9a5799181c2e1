package scalar

import (
	"strconv"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// FindPosition returns the index that an ORDER BY or GROUP BY item names among itemCount
// items, or -1 if node is not a position. Only an unsigned integer literal is one.
func (e *Environment) FindPosition(node ast.Expr, itemCount int, clause string) int {
	literal, ok := StripParentheses(node).(*ast.SQLVal)
	if !ok || literal.Type != ast.IntVal || literal.Val[0] == '-' {
		return -1
	}
	position, err := strconv.Atoi(string(literal.Val))
	if err != nil || position < 1 || position > itemCount {
		e.Fail(sqlerror.New(sqlerror.UnknownColumn, "Unknown column '%.64s' in '%s'", literal.Val, clause))
		return -1
	}
	return position - 1
}

// StripParentheses returns the expression that any number of parentheses enclose.
func StripParentheses(node ast.Expr) ast.Expr {
	switch enclosing := node.(type) {
	case *ast.ParenExpr:
		return StripParentheses(enclosing.Expr)
	case ast.ValTuple:
		if len(enclosing) == 1 {
			return StripParentheses(enclosing[0])
		}
	}
	return node
}

// newCurrentInsertID returns LAST_INSERT_ID() for a statement that also assigns it.
func (c Compiler) newCurrentInsertID() *Expression {
	return newOperation(unsignedType, []*Expression{newVolatileOperand()}, func() (Value, error) {
		value, _ := c.Session.GetInformation("last_insert_id")
		return value, nil
	})
}
