package scalar

import (
	"math"
	"slices"
	"strings"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/expression"
	"github.com/hotsplit/hotsplit/internal/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sqlerror"
)

const anyCount = math.MaxInt

type callBuilder func(Compiler, []*Expression) *Expression

type builtin struct {
	minArgumentCount, maxArgumentCount int
	build                              callBuilder
}

// lookupBuiltin returns the functions that depend on types, collations or the
// session, or that can produce very long results. The library has the others.
func lookupBuiltin(name string) (function builtin, found bool) {
	if function, found = lookupStringFunction(name); found {
		return function, true
	}
	if function, found = lookupTemporalFunction(name); found {
		return function, true
	}
	switch name {
	case "if":
		return builtin{3, 3, newIf}, true
	case "ifnull":
		return builtin{2, 2, newCoalesce}, true
	case "coalesce":
		return builtin{1, anyCount, newCoalesce}, true
	case "nullif":
		return builtin{2, 2, newNullIf}, true
	case "isnull":
		return builtin{1, 1, func(_ Compiler, arguments []*Expression) *Expression { return compileIs(arguments[0], ast.IsNullStr) }}, true
	case "any_value":
		return builtin{1, 1, func(_ Compiler, arguments []*Expression) *Expression { return arguments[0] }}, true
	case "greatest":
		return builtin{2, anyCount, newExtreme(1)}, true
	case "least":
		return builtin{2, anyCount, newExtreme(-1)}, true
	case "field":
		return builtin{2, anyCount, newFieldSearch}, true
	case "abs":
		return builtin{1, 1, newAbsoluteValue}, true
	case "sign":
		return builtin{1, 1, newSign}, true
	case "round":
		return builtin{1, 2, roundToNearest.newCall}, true
	case "truncate":
		return builtin{2, 2, roundToZero.newCall}, true
	case "floor":
		return builtin{1, 1, roundDown.newCall}, true
	case "ceil", "ceiling":
		return builtin{1, 1, roundUp.newCall}, true
	case "mod":
		return builtin{2, 2, func(c Compiler, arguments []*Expression) *Expression {
			return c.newArithmetic(ast.ModStr, arguments[0], arguments[1])
		}}, true
	case "format":
		return builtin{2, 2, newNumberFormat}, true
	case "bin":
		return builtin{1, 1, newRadixFormat(2)}, true
	case "oct":
		return builtin{1, 1, newRadixFormat(8)}, true
	case "bit_count":
		return builtin{1, 1, newBitCount}, true
	case "json_unquote":
		return builtin{1, 1, newJSONUnquote}, true
	case "json_value":
		return builtin{2, 2, newJSONValue}, true
	case "last_insert_id":
		return builtin{1, 1, newLastInsertID}, true
	case "sleep":
		return builtin{1, 1, newSleep}, true
	}
	return builtin{}, false
}

func (c Compiler) compileFunction(node *ast.FuncExpr) *Expression {
	name := node.Name.Lowered()
	switch {
	case node.Over != nil:
		return c.Scope.CompileWindowFunction(node)
	case isAggregate(name):
		return c.Scope.CompileAggregate(node)
	case node.Distinct || !node.Qualifier.IsEmpty():
		return c.failUnsupported(node)
	case len(node.Exprs) == 0 && name == "last_insert_id" && c.Session.AssignsLastInsertID():
		return c.newCurrentInsertID()
	case len(node.Exprs) == 0:
		if value, found := c.Session.GetInformation(name); found {
			return NewConstant(value)
		}
	case name == "date_add" || name == "adddate" || name == "date_sub" || name == "subdate":
		return c.compileDateAdd(node, strings.Contains(name, "sub"))
	}
	if function, found := lookupBuiltin(name); found {
		arguments := c.CompileArguments(node, function.minArgumentCount, function.maxArgumentCount)
		return function.build(c, arguments)
	}
	return c.newLibraryCall(name, c.CompileArguments(node, 0, anyCount))
}

// CompileArguments returns at least minCount expressions, even after an error.
func (c Compiler) CompileArguments(node *ast.FuncExpr, minCount, maxCount int) []*Expression {
	var arguments []*Expression
	for _, item := range node.Exprs {
		if aliased, ok := item.(*ast.AliasedExpr); ok {
			arguments = append(arguments, c.Compile(aliased.Expr))
		}
	}
	if len(arguments) != len(node.Exprs) || len(arguments) < minCount || len(arguments) > maxCount {
		return slices.Repeat([]*Expression{c.failArgumentCount(node.Name.String())}, minCount)
	}
	return arguments
}

func (c Compiler) failArgumentCount(name string) *Expression {
	return c.Fail(sqlerror.New(sqlerror.WrongArgumentCount, "Incorrect parameter count in the call to native function '%s'", name))
}

// compileSpecialFunction compiles the functions that have their own syntax.
func (c Compiler) compileSpecialFunction(node ast.Expr) *Expression {
	switch node := node.(type) {
	case *ast.SubstrExpr:
		nodes := []ast.Expr{node.Name, node.From}
		if node.Name == nil {
			nodes[0] = node.StrVal
		}
		if node.To != nil {
			nodes = append(nodes, node.To)
		}
		return newSubstring(c, c.compileAll(nodes...))
	case *ast.TrimExpr:
		return newTrim(c.Compile(node.Str), c.Compile(node.Pattern), node.Dir)
	case *ast.ExtractFuncExpr:
		return c.newExtract(node.Unit, c.Compile(node.Expr))
	case *ast.TimestampFuncExpr:
		operands := c.compileAll(node.Expr1, node.Expr2)
		if node.Name == "timestampadd" {
			return c.newDateAdd(operands[1], operands[0], node.Unit, false)
		}
		return c.newTimestampDifference(node.Unit, operands[0], operands[1])
	case *ast.CharExpr:
		characters := c.newLibraryCall("char", c.CompileArguments(&ast.FuncExpr{Name: ast.NewColIdent("char"), Exprs: node.Exprs}, 1, anyCount))
		if node.Type == "" {
			return characters
		}
		return c.newCharacterSetCast(characters, node.Type, coercibilityLiteral)
	}
	return c.failUnsupported(node)
}

// newExtreme builds GREATEST for direction 1 and LEAST for -1.
func newExtreme(direction int) callBuilder {
	return func(c Compiler, arguments []*Expression) *Expression {
		resultType, collation := MergeTypes(ListTypes(arguments)...), c.resolveCollation(arguments...)
		return newStrictFunction(resultType, arguments, func(values []Value) (Value, error) {
			return resultType.Cast(slices.MaxFunc(values, func(left, right Value) int {
				return direction * rowcodec.CompareValues(left, right, collation)
			}))
		})
	}
}

func newFieldSearch(c Compiler, arguments []*Expression) *Expression {
	collation := c.resolveCollation(arguments...)
	return newFunction(integerType, arguments, func(values []Value) (Value, error) {
		return rowcodec.NewInt(1 + int64(slices.IndexFunc(values[1:], func(candidate Value) bool {
			return !candidate.IsNull() && !values[0].IsNull() && rowcodec.CompareValues(values[0], candidate, collation) == 0
		}))), nil
	})
}

func newSign(c Compiler, arguments []*Expression) *Expression {
	operand, zero := c.toNumeric(arguments[0]), NewConstant(rowcodec.NewInt(0))
	return newWithSharedOperands([]*Expression{operand}, func(operands []*Expression) *Expression {
		return c.newArithmetic(ast.MinusStr, c.NewComparison(expression.Greater, operands[0], zero), c.NewComparison(expression.Less, operands[0], zero))
	})
}

func newLastInsertID(c Compiler, arguments []*Expression) *Expression {
	return newStrictFunction(unsignedType, append(arguments, newVolatileOperand()), func(values []Value) (Value, error) {
		c.Session.SetLastInsertID(toBits(values[0]))
		return rowcodec.NewUint(toBits(values[0])), nil
	})
}

func newSleep(c Compiler, arguments []*Expression) *Expression {
	return newStrictFunction(integerType, append(arguments, newVolatileOperand()), func(values []Value) (Value, error) {
		select {
		case <-time.After(time.Duration(min(values[0].ToDouble(), math.MaxInt32) * float64(time.Second))):
			return rowcodec.NewInt(0), nil
		case <-c.Context.Done():
			return Value{}, c.Context.Err()
		}
	})
}
