package scalar

import (
	"cmp"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/data/temporal"
	"github.com/hotsplit/hotsplit/internal/sql/resolve"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// StartTypePass makes compilation derive the unresolved types in parameters. The result cannot run.
func (e *Environment) StartTypePass(parameters resolve.Parameters) {
	e.ParameterTypes, e.Parameters = parameters, make([]Value, len(parameters))
	e.compiledOperands, e.resolvedOperations = map[ast.Expr][]*Expression{}, map[*ast.Binary]bool{}
}

// GetTypePass returns the pass that derives the types of placeholders. It does nothing without StartTypePass.
func (c Compiler) GetTypePass() resolve.Pass {
	if c.compiledOperands == nil {
		return resolve.Pass{}
	}
	return resolve.Pass{
		Parameters: c.ParameterTypes, ResolvedOperations: c.resolvedOperations, ListTypes: c.listOperandTypes, IsComputedTime: c.isComputedTime,
	}
}

// listOperandTypes compiles operand before its siblings, and keeps the result for takeCompiledOperand.
func (c Compiler) listOperandTypes(operand ast.Expr) []resolve.Type {
	operand = ast.StripParentheses(operand)
	if _, isRow := operand.(ast.Tuple); isRow {
		return []resolve.Type{c.failColumnCount(1).getParameterType()}
	}
	if c.compiledOperands[operand] == nil {
		c.compiledOperands[operand] = c.compileRow(operand)
	}
	var types []resolve.Type
	for _, column := range c.compiledOperands[operand] {
		types = append(types, column.getParameterType())
	}
	return types
}

func (c Compiler) isComputedTime(operand ast.Expr) bool {
	if c.listOperandTypes(operand)[0].Kind != rowcodec.KindTime {
		return false
	}
	compiled := c.compiledOperands[ast.StripParentheses(operand)][0]
	return !compiled.isColumn() && !compiled.isParameter
}

// takeCompiledOperand returns nil unless listOperandTypes has compiled node.
func (c Compiler) takeCompiledOperand(node ast.Expr) []*Expression {
	if _, isRow := node.(ast.Tuple); isRow || len(c.compiledOperands) == 0 {
		return nil
	}
	defer delete(c.compiledOperands, node)
	return c.compiledOperands[node]
}

// getParameterType returns the type that a placeholder takes from an operand of type t.
func (t Type) getParameterType() resolve.Type {
	if t.coercibility < coercibilityColumn {
		t.Collation = nil // Sessions with different character sets share a template.
	}
	return resolve.NewType(t.Kind, t.Collation, t.IsJSON)
}

func (c Compiler) getParameter(node *ast.Parameter) (Value, error) {
	if node.Index >= len(c.Parameters) {
		return Value{}, sqlerror.New(sqlerror.Syntax, "syntax error: placeholder %d has no value", node.Index+1)
	}
	return c.Parameters[node.Index], nil
}

// compileParameter returns a bound value in the type of its placeholder, with a cast if binding has not converted it.
func (c Compiler) compileParameter(node *ast.Parameter) *Expression {
	input := c.applySessionCollation(c.newInput(func() (Value, error) { return c.getParameter(node) }))
	if input.isParameter, input.readsParameter = !node.IsLiteral, !node.IsLiteral; node.IsLiteral {
		c.nonLiteralCount--
	}
	if node.Index >= len(c.ParameterTypes) {
		return input
	}
	parameter := c.ParameterTypes[node.Index]
	c.AddGuard(func() bool { return c.ParameterTypes[node.Index] == parameter })
	staticType := Type{Kind: parameter.Kind, Scale: parameter.GetScale()}
	switch {
	case !parameter.HasStaticType():
		return input
	case parameter.IsJSON && inspectConstant(c, newJSONValid(c, []*Expression{input}), isNotFalse):
		return c.newJSONCast(input)
	case parameter.IsJSON:
		input.textAsJSON = textAsDocument
		return input
	case parameter.Kind.IsString() && input.Kind != rowcodec.KindNull:
		input.isBlobForText = parameter.KeepsBytes() && input.isBinary()
		return input
	case parameter.Kind == rowcodec.KindString:
		staticType = c.getTextType()
	case parameter.Kind == rowcodec.KindBytes:
		staticType = bytesType
	case input.Kind != parameter.Kind && input.Kind != rowcodec.KindNull:
		cast := c.newParameterCast(input, parameter.Type)
		if cast.Type, cast.boundValue = staticType, input; parameter.Kind == rowcodec.KindDouble && input.Kind.IsNumber() ||
			input.Kind == rowcodec.KindDate {
			cast.uncast = input
		}
		return cast
	}
	input.Type = staticType
	return input
}

// refuseBlobBesideText refuses a binary conditional of a BLOB and text, for which MySQL converts each branch by itself.
// It returns Expression.isBlobForText for the conditional.
func (c Compiler) refuseBlobBesideText(resultType Type, branches []*Expression) bool {
	hasBlob := resultType.isBinary() && slices.ContainsFunc(branches, func(branch *Expression) bool { return branch.isBlobForText })
	if hasBlob && slices.ContainsFunc(branches, func(branch *Expression) bool { return branch.Kind == rowcodec.KindString }) {
		c.Fail(syntax.NewUnsupportedError("a BLOB parameter beside text in this conditional; CAST the parameter"))
	}
	return hasBlob
}

// markTemporalParameters records the placeholders among the branches of e, which is IF or CASE.
// MySQL reads such a branch directly in the type that the use of e needs, not in the type of e.
func (e *Expression) markTemporalParameters(branches []*Expression) {
	for _, branch := range branches {
		if e.Kind == rowcodec.KindTime && (branch.selectsBoundTime || branch.getBoundValue().isParameter) {
			e.selectsBoundTime = true
		}
		if e.isTemporal() && (branch.selectsInvalidTemporal || branch.isInvalidTemporal()) {
			e.selectsInvalidTemporal = true
		}
	}
}

// newSelectedText returns Expression.selectedText for choice, which is IF or CASE.
func (c Compiler) newSelectedText(choice *Expression, branches []*Expression, choose func([]*Expression) (Value, error)) *Expression {
	if !choice.Kind.IsNumber() ||
		!slices.ContainsFunc(branches, func(branch *Expression) bool { return branch.isInvalidNumber() || branch.selectedText != nil }) {
		return nil
	}
	texts := make([]*Expression, len(branches))
	for index, branch := range branches {
		texts[index] = c.toText(branch)
	}
	return newOperation(c.getResultType(choice), choice.Operands, func() (Value, error) { return choose(texts) })
}

// refuseInvalidNumbers returns the branches of a decimal IF or CASE, with an error in place of each bound string
// that is no number. MySQL returns that text in a DECIMAL column.
func refuseInvalidNumbers(branches []*Expression) []*Expression {
	numbers := slices.Clone(branches)
	for index, branch := range branches {
		if branch.isInvalidNumber() {
			numbers[index] = newRefusal(branch, "a string parameter that is no number in IF or CASE of decimals; CAST the parameter")
		}
	}
	return numbers
}

// refuseTimeParametersBesideDates refuses BETWEEN on a TIME with a placeholder for a time and a date, of which MySQL compares unrelated integers.
func (c Compiler) refuseTimeParametersBesideDates(operands []*Expression) {
	isTimeParameter := func(bound *Expression) bool {
		return bound.Kind == rowcodec.KindTime && bound.getBoundValue().isParameter
	}
	if operands[0].Kind == rowcodec.KindTime && newTypeSet(operands).hasDate && slices.ContainsFunc(operands[1:], isTimeParameter) {
		c.Fail(syntax.NewUnsupportedError("a time parameter beside a date in BETWEEN; CAST the parameter"))
	}
}

// refuseBoundTimeAsDate refuses to read operand as a date if it selects a bound time, which has a zero date in MySQL.
func (c Compiler) refuseBoundTimeAsDate(operand *Expression) {
	if operand.selectsBoundTime {
		c.Fail(syntax.NewUnsupportedError("a time parameter in IF or CASE that is read as a date; CAST the parameter"))
	}
}

// refuseInvalidTemporalAsNumber refuses to read operand as a number if it selects text, of which MySQL takes the numeric prefix.
func (c Compiler) refuseInvalidTemporalAsNumber(operand *Expression) {
	if operand.selectsInvalidTemporal {
		c.Fail(syntax.NewUnsupportedError("a parameter that is no date or time in IF or CASE that is read as a number; CAST the parameter"))
	}
}

// refuseTimeParameters refuses a bound time or datetime in FIELD, where earlier executions decide MySQL's text of its fraction.
func (c Compiler) refuseTimeParameters(arguments []*Expression) {
	if slices.ContainsFunc(arguments, func(argument *Expression) bool {
		return argument.getBoundValue().isParameter && argument.isTemporal() && argument.Kind != rowcodec.KindDate
	}) {
		c.Fail(syntax.NewUnsupportedError("a time or datetime parameter in FIELD; CAST the parameter"))
	}
}

// MergeOffsetTypes returns the type of LAG or LEAD. If a placeholder makes text of a double, MySQL varies its exponent's format.
func (c Compiler) MergeOffsetTypes(value, fallback *Expression) Type {
	c.mergeBitTypes(value.Type, fallback.Type)
	result := MergeTypes(value.Type, fallback.Type)
	if result.Kind.IsString() && (value.isFloating() || fallback.isFloating()) && (value.readsParameter || fallback.readsParameter) {
		c.Fail(syntax.NewUnsupportedError("a parameter that mixes a double with text in LAG or LEAD; CAST the parameter"))
	}
	return result
}

func isNotFalse(value Value) bool { return value.IsNull() || value.IsTrue() }

// newParameterCast converts input when it is evaluated, with a warning if it is invalid for target.
func (c Compiler) newParameterCast(input *Expression, target resolve.Type) *Expression {
	input.isDeferred = !input.isTemporal() // An error must not end a write that does not evaluate input.
	switch {
	case target.Kind == rowcodec.KindInt:
		return c.newSignedCast(input)
	case target.Kind == rowcodec.KindUint:
		return c.toBits(input)
	case target.Kind == rowcodec.KindDecimal:
		return c.toDecimal(input)
	case target.Kind == rowcodec.KindDouble:
		return c.toDouble(input)
	case target.Kind.HasDate():
		return c.newTemporalCast(c.toDateTime(c.refuseIncompleteDate(input)), Type{Kind: target.Kind, Scale: target.GetScale()})
	}
	return newUnaryFunction(fullTimeType, input, func(value Value) (_ Value, err error) {
		if err := checkTimeSign(value); err != nil {
			return Value{}, err
		}
		duration, status := target.ReadTime(value, c.Location)
		if status != temporal.Valid {
			err = c.warnTruncated("time", value)
		}
		return fullTimeType.truncateTemporal(duration), err
	})
}

// getBoundValue returns the expression from which MySQL reads e in another type than that of its placeholder.
func (e *Expression) getBoundValue() *Expression { return cmp.Or(e.boundValue, e) }

// getSelectedValue returns e before the conversions of its conditionals and placeholders.
func (e *Expression) getSelectedValue() *Expression { return cmp.Or(e.selected, e.boundValue, e) }

// isInvalidTemporal reports whether e is a placeholder for a date or time whose value is none.
func (e *Expression) isInvalidTemporal() bool {
	return e.boundValue != nil && e.isTemporal() && e.isDeferred
}

// isInvalidNumber reports whether e is a placeholder for a number whose value is other text.
func (e *Expression) isInvalidNumber() bool {
	return e.boundValue != nil && e.Kind.IsNumber() && e.boundValue.Kind.IsString()
}
