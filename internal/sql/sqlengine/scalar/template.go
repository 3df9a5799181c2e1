package scalar

import (
	"errors"
	"strconv"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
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
	if literal, ok := node.(*ast.SQLVal); ok && literal.Type == ast.StrVal {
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

// IsInput reports whether node is a placeholder, a literal or a call of NOW.
func IsInput(node ast.Expr) bool {
	switch node := node.(type) {
	case *ast.SQLVal, *ast.NullVal, ast.BoolVal:
		return true
	case *ast.UnaryExpr:
		number, ok := node.Expr.(*ast.SQLVal)
		return ok && node.Operator == ast.UMinusStr && number.Type == ast.FloatVal
	}
	_, isClock := GetClockScale(node)
	return isClock
}

// GetClockScale returns the fractional digits of a valid call of NOW.
func GetClockScale(node ast.Expr) (scale int, isClock bool) {
	call, ok := node.(*ast.FuncExpr)
	if !ok {
		return 0, false
	}
	name, argument, _ := strings.Cut(strings.ToLower(ast.String(call)), "(")
	if name != "now" && name != "current_timestamp" {
		return 0, false
	} else if len(call.Exprs) == 0 {
		return 0, true
	}
	digitCount, err := strconv.ParseUint(strings.TrimSuffix(argument, ")"), 10, 8)
	return int(digitCount), err == nil && int(digitCount) <= fullDateTimeType.Scale
}

// hasFixedStructure reports whether node compiles to the same operators for all values of its
// inputs, apart from the conversions that package expression applies or refuses.
func hasFixedStructure(node ast.Expr) bool {
	switch node := node.(type) {
	case *ast.ValuesFuncExpr, *ast.ParenExpr, ast.ValTuple, *ast.AndExpr, *ast.OrExpr, *ast.NotExpr, *ast.IsExpr:
		return true
	case *ast.ColName:
		return !IsVariable(node)
	case *ast.ComparisonExpr:
		return comparisonOperators[node.Operator] != 0 || node.Operator == ast.InStr || node.Operator == ast.NotInStr
	case *ast.RangeCond:
		// In other forms the type of one operand decides how the other two are compared.
		_, isColumn := node.Left.(*ast.ColName)
		return isColumn && IsInput(node.From) && IsInput(node.To)
	case *ast.BinaryExpr:
		return arithmeticOperations[node.Operator].operator != 0
	case *ast.UnaryExpr:
		return node.Operator == ast.UMinusStr
	case *ast.FuncExpr:
		switch node.Name.Lowered() {
		case "coalesce", "ifnull", "if", "concat":
			return true
		}
	}
	return IsInput(node)
}

// GetParameterIndex returns the index of a placeholder, or a negative number for any other node.
func GetParameterIndex(node ast.Expr) int {
	placeholder, ok := node.(*ast.SQLVal)
	if !ok || placeholder.Type != ast.ValArg {
		return -1
	}
	position, _ := strconv.Atoi(strings.TrimPrefix(string(placeholder.Val), ":v"))
	return position - 1
}
