package scalar

import (
	"math"
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

const anyCount = math.MaxInt

type callBuilder func(Compiler, []*Expression) *Expression

type builtin struct {
	// signature has a letter of convertArgument for each argument. Those after "?" are
	// optional, and a final "*" repeats the last.
	signature string
	build     callBuilder
}

// builtins maps each lower-case name to its function. The tables list synonyms in one key.
var builtins = func() map[string]builtin {
	functions := map[string]builtin{}
	for _, table := range []map[string]builtin{
		controlFunctions, numberFunctions, stringFunctions, encodingFunctions, addressFunctions,
		temporalFunctions, datePartFunctions, jsonFunctions, lockFunctions,
	} {
		for names, function := range table {
			for name := range strings.FieldsSeq(names) {
				functions[name] = function
			}
		}
	}
	return functions
}()

func (b builtin) getArgumentCounts() (minCount, maxCount int) {
	letters, repeats := strings.CutSuffix(b.signature, "*")
	required, optional, _ := strings.Cut(letters, "?")
	if repeats {
		return len(required), anyCount
	}
	return len(required), len(required) + len(optional)
}

func (c Compiler) newCall(function builtin, arguments ...*Expression) *Expression {
	letters := strings.TrimSuffix(strings.Replace(function.signature, "?", "", 1), "*")
	for index, argument := range arguments {
		arguments[index] = c.convertArgument(argument, letters[min(index, len(letters)-1)])
	}
	return function.build(c, arguments)
}

// convertArgument applies one letter of a signature. "a" accepts any value unchanged.
func (c Compiler) convertArgument(argument *Expression, letter byte) *Expression {
	switch letter {
	case 'n':
		return c.toNumeric(argument)
	case 'f':
		return c.toDouble(argument)
	case 'i':
		return c.toInteger(argument)
	case 'u':
		return c.toBits(argument)
	case 's':
		return c.toText(argument)
	case 'b':
		return c.toBytes(argument)
	case 'd':
		return c.toDateTime(argument)
	case 'p':
		return c.toDateTime(c.refuseIncompleteDate(argument))
	case 't':
		return c.toTime(argument)
	case 'j':
		return c.toJSONDocument(argument)
	case 'v':
		return c.toJSONValue(argument)
	}
	return argument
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
	function, found := builtins[name]
	if !found {
		return c.Fail(sqlerror.New(sqlerror.DoesNotExist, "FUNCTION %.64s does not exist or is not supported", name))
	}
	minCount, maxCount := function.getArgumentCounts()
	return c.newCall(function, c.CompileArguments(node, minCount, maxCount)...)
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
		return c.newCall(builtins["substring"], c.compileAll(nodes...)...)
	case *ast.TrimExpr:
		return c.newTrim(c.Compile(node.Str), c.Compile(node.Pattern), node.Dir)
	case *ast.ExtractFuncExpr:
		return c.newExtract(node.Unit, c.Compile(node.Expr))
	case *ast.TimestampFuncExpr:
		operands := c.compileAll(node.Expr1, node.Expr2)
		if node.Name == "timestampadd" {
			return c.newDateAdd(operands[1], operands[0], node.Unit, false)
		}
		return c.newTimestampDifference(node.Unit, operands[0], operands[1])
	case *ast.CharExpr:
		characters := c.compileFunction(&ast.FuncExpr{Name: ast.NewColIdent("char"), Exprs: node.Exprs})
		if node.Type == "" {
			return characters
		}
		return c.newCharacterSetCast(characters, node.Type, coercibilityLiteral)
	}
	return c.failUnsupported(node)
}
