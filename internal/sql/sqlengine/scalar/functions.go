package scalar

import (
	"math"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

const anyCount = math.MaxInt

type callBuilder func(Compiler, []*Expression) *Expression

type builtin struct {
	// signature has a letter of convertArgument for each argument. Those after "?" are
	// optional, and a final "*" repeats the last.
	signature string
	build     callBuilder
}

// builtins maps each lower-case name to its function. The tables list synonyms in one key,
// and canonicalNames maps each name to the first of those.
var builtins, canonicalNames = func() (map[string]builtin, map[string]string) {
	functions, canonicalNames := map[string]builtin{}, map[string]string{}
	for _, table := range []map[string]builtin{
		controlFunctions, numberFunctions, stringFunctions, encodingFunctions, addressFunctions,
		temporalFunctions, datePartFunctions, jsonFunctions, lockFunctions,
		timeFunctions, calendarFunctions, textBuildingFunctions, regexpFunctions,
	} {
		for names, function := range table {
			for name := range strings.FieldsSeq(names) {
				functions[name] = function
				canonicalNames[name], _, _ = strings.Cut(names, " ")
			}
		}
	}
	return functions, canonicalNames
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

func (c Compiler) compileFunction(node *ast.Call) *Expression {
	name := node.Name
	if name == "any_value" {
		c.AnyValueDepth++
		defer func() { c.AnyValueDepth-- }()
	}
	switch {
	case node.Over != nil:
		return c.Scope.CompileWindowFunction(node)
	case IsAggregate(name) || name == "group_concat":
		return c.Scope.CompileAggregate(node)
	case name == "grouping": // A block with ROLLUP has substituted it.
		return c.Fail(sqlerror.New(sqlerror.InvalidGroupFunction, "Invalid use of group function"))
	case node.IsDistinct:
		return c.failUnsupported(node)
	case node.Keyword != "":
		return c.compileKeywordCall(node.Name, node.Keyword, c.compileAll(node.Arguments...))
	case len(node.Arguments) == 0 && name == "last_insert_id" && c.Session.AssignsLastInsertID():
		return c.newCurrentInsertID()
	case len(node.Arguments) == 0 && name == "current_user" && c.ViewDefiner != "":
		definer := rowcodec.NewString(c.ViewDefiner)
		return c.newInput(func() (Value, error) { return definer, nil })
	case len(node.Arguments) == 0:
		if _, found := c.Session.GetInformation(name); found {
			return c.newInput(func() (Value, error) {
				value, _ := c.Session.GetInformation(name)
				return value, nil
			})
		}
	case isDateAdd(name):
		return c.compileDateAdd(node, strings.Contains(name, "sub"))
	}
	function, found := builtins[name]
	if !found {
		return c.Fail(sqlerror.New(sqlerror.DoesNotExist, "FUNCTION %.64s does not exist or is not supported", name))
	}
	minCount, maxCount := function.getArgumentCounts()
	arguments := c.CompileArguments(node, minCount, maxCount)
	if (name == "bin" || name == "oct" || name == "conv") && arguments[0].IsBit() {
		arguments[0] = c.toBits(arguments[0])
	}
	keepsBinaryText := slices.Contains(binaryTextFunctions, name) &&
		(arguments[0].keepsBinaryText || !arguments[0].Kind.IsString() && arguments[0].Kind != rowcodec.KindNull && hasBinaryText(arguments[0]))
	result := c.newCall(function, arguments...)
	result.keepsBinaryText = result.keepsBinaryText || keepsBinaryText
	return result
}

// binaryTextFunctions return text that MySQL marks as binary if hasBinaryText holds for their first argument.
var binaryTextFunctions = []string{"substring", "substr", "mid", "left", "right", "upper", "ucase", "lower", "lcase", "repeat"}

// CompileArguments returns at least minCount expressions, even after an error.
func (c Compiler) CompileArguments(node *ast.Call, minCount, maxCount int) []*Expression {
	arguments := c.compileAll(node.Arguments...)
	if len(arguments) < minCount || len(arguments) > maxCount {
		return slices.Repeat([]*Expression{c.failArgumentCount(node.Name)}, minCount)
	}
	return arguments
}

func (c Compiler) failArgumentCount(name string) *Expression {
	return c.Fail(sqlerror.New(sqlerror.WrongArgumentCount, "Incorrect parameter count in the call to native function '%s'", name))
}

// compileKeywordCall compiles the functions that have an ast.Call.Keyword.
func (c Compiler) compileKeywordCall(name, keyword string, arguments []*Expression) *Expression {
	switch name {
	case "trim":
		return c.newTrim(arguments[0], arguments[1], keyword)
	case "extract":
		return c.newExtract(keyword, arguments[0])
	case "timestampadd":
		c.lookupUnit(keyword) // It accepts no compound unit.
		return c.newDateAdd(arguments[1], arguments[0], keyword, false)
	case "timestampdiff":
		return c.newTimestampDifference(keyword, arguments[0], arguments[1])
	}
	return c.newCharacterSetCast(c.newCall(builtins["char"], arguments...), keyword, coercibilityLiteral)
}
