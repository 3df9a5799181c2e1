package scalar

import (
	"errors"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// ErrNoTemplate means that a statement must be compiled with its values.
var ErrNoTemplate = errors.New("statement has no template")

// maxTemplateNodeCount limits the expressions of a template.
const maxTemplateNodeCount = 4096

// Inputs maps the leaves of a template that are not columns to their syntax: a placeholder, a
// literal or a call of NOW.
//
// Placeholders and strings compile as NULL, which has no implicit conversion. The tree thus keeps
// its written form, and package expression checks the actual types at each execution.
type Inputs map[*Expression]ast.Expr

func (c Compiler) compileForTemplate(node ast.Expr) *Expression {
	if c.nodeCount > maxTemplateNodeCount || !hasFixedStructure(node) {
		return c.Fail(ErrNoTemplate)
	}
	compiled := c.compileNode(node)
	if literal, ok := node.(*ast.Literal); ok && literal.Value.Kind() == rowcodec.KindString {
		compiled = NewNull()
	}
	if IsInput(node) {
		c.Inputs[compiled] = node
	}
	return compiled
}

// isUntyped reports whether the type of operand is known only when a template runs.
func (c Compiler) isUntyped(operand *Expression) bool {
	return c.Inputs != nil && operand.Kind == rowcodec.KindNull
}

// IsInput reports whether node is a parameter, a literal or a call of NOW.
func IsInput(node ast.Expr) bool {
	switch node.(type) {
	case *ast.Literal, *ast.Parameter:
		return true
	}
	_, isClock := GetClockScale(node)
	return isClock
}

// GetClockScale returns the fractional digits of a valid call of NOW.
func GetClockScale(node ast.Expr) (scale int, isClock bool) {
	call, ok := node.(*ast.Call)
	if !ok || call.Name != "now" && call.Name != "current_timestamp" || call.Over != nil || call.IsDistinct {
		return 0, false
	} else if len(call.Arguments) != 1 {
		return 0, len(call.Arguments) == 0
	}
	literal, ok := call.Arguments[0].(*ast.Literal)
	if !ok || literal.Value.Kind() != rowcodec.KindInt {
		return 0, false
	}
	return int(literal.Value.Int()), literal.Value.Uint() <= uint64(fullDateTimeType.Scale)
}

// hasFixedStructure reports whether node compiles to the same operators for all values of its
// inputs, apart from the conversions that package expression applies or refuses.
func hasFixedStructure(node ast.Expr) bool {
	switch node := node.(type) {
	case *ast.Column, *ast.Inserted, ast.Tuple, *ast.Logical, *ast.Is:
		return true
	case *ast.Comparison:
		return comparisonOperators[node.Operator] != 0 || node.Operator == "in"
	case *ast.Between:
		// In other forms the type of one operand decides how the other two are compared.
		_, isColumn := node.Operand.(*ast.Column)
		return isColumn && IsInput(node.Lower) && IsInput(node.Upper)
	case *ast.Binary:
		return arithmeticOperations[node.Operator].operator != 0
	case *ast.Unary:
		return node.Operator == "-" || node.Operator == "not"
	case *ast.Call:
		switch node.Name {
		case "coalesce", "ifnull", "if", "concat":
			return true
		}
	}
	return IsInput(node)
}
