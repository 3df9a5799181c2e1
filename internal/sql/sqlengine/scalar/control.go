package scalar

import (
	"math"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

var controlFunctions = map[string]builtin{
	"if":        {"aaa", newIf},
	"ifnull":    {"aa", newCoalesce},
	"coalesce":  {"a*", newUnconvertedCoalesce},
	"any_value": {"a", newUnconvertedCoalesce},
	"nullif":    {"aa", newNullIf},
	"isnull": {"a", func(c Compiler, arguments []*Expression) *Expression {
		return c.newIs(arguments[0], "null")
	}},
	"greatest":       {"aa*", newExtreme(1)},
	"least":          {"aa*", newExtreme(-1)},
	"field":          {"aa*", newFieldSearch},
	"last_insert_id": {"u", newLastInsertID},
	"sleep":          {"f", newSleep},
}

// newChoice returns an operation whose value is that of one of branches, in their merged type.
// choose evaluates the one of its operands, which stand for branches, that applies.
func (c Compiler) newChoice(
	conditions, branches []*Expression, choose func([]*Expression) (Value, error),
) (result *Expression) {
	c.mergeBitTypes(ListTypes(branches)...)
	resultType := MergeTypes(ListTypes(branches)...)
	if resultType.Kind.IsString() && resultType.coercibility == coercibilityNumber {
		resultType = c.getTextType()
	}
	converted, unrounded, uncast := slices.Clone(branches), slices.Clone(branches), slices.Clone(branches)
	for index, branch := range branches {
		if resultType.Kind == rowcodec.KindBytes && branch.Collation != nil && branch.Collation.CharacterSet == "latin1" {
			c.Fail(syntax.NewUnsupportedError("a conditional with latin1 and binary results"))
		}
		if branch.uncast != nil {
			uncast[index] = branch.uncast
		} else if resultType.isFloating() {
			uncast[index] = branch.getBoundValue()
		}
		if unrounded[index] = branch.GetUnrounded(); resultType.Kind.IsString() {
			c.checkLiterals(branches[index:index+1], resultType)
			converted[index] = convertCharacterSet(branch, resultType)
		} else if resultType.Kind.HasDate() {
			converted[index] = c.toDateTime(branch)
		} else if resultType.isFloating() {
			converted[index] = unrounded[index]
		}
	}
	operands := slices.Concat(conditions, converted)
	result = newOperation(resultType, operands, func() (Value, error) {
		value, err := choose(converted)
		if err != nil {
			return Value{}, err
		}
		return resultType.Cast(value)
	})
	result.countIntegerDigits = func() int { return c.getMaxIntegerDigits(branches...) }
	result.isBlobForText = c.refuseBlobBesideText(resultType, branches)
	switch isDecimal := resultType.Kind == rowcodec.KindDecimal; {
	case isDecimal && !slices.Equal(unrounded, branches):
		for index, branch := range branches {
			unrounded[index] = branch.getUnpadded()
		}
		result.unrounded = newOperation(resultType, operands, func() (Value, error) { return choose(unrounded) })
	case isDecimal || resultType.Kind.IsString() && !resultType.IsJSON ||
		resultType.Kind == rowcodec.KindDateTime || resultType.isFloating():
		result.uncast = newOperation(resultType, operands, func() (Value, error) { return choose(uncast) })
	}
	if resultType.Kind == rowcodec.KindDateTime {
		result.selected = newSelection(result, branches, choose)
	} else if resultType.Kind == rowcodec.KindString && !resultType.IsJSON && !slices.ContainsFunc(branches, isNoDocument) {
		result.textAsJSON = textAsDocument
	} else if hasOnlyOneEnum(branches) {
		result.textAsJSON = textAsString
	}
	if resultType.Kind == rowcodec.KindFloat {
		// MySQL rounds to single precision only what it returns or stores.
		result.unrounded = c.toDouble(result)
	}
	return result
}

// newSelection returns Expression.selected for choice.
func newSelection(choice *Expression, branches []*Expression, choose func([]*Expression) (Value, error)) *Expression {
	unconverted := make([]*Expression, len(branches))
	for index, branch := range branches {
		unconverted[index] = branch.getSelectedValue()
	}
	return newOperation(choice.Type, choice.Operands, func() (Value, error) { return choose(unconverted) })
}

// newBranch returns IF or CASE. findBranch returns an index of branches, or -1 for NULL.
func (c Compiler) newBranch(conditions, branches []*Expression, findBranch func() (int, error)) *Expression {
	choose := func(operands []*Expression) (Value, error) {
		index, err := findBranch()
		if err != nil || index < 0 {
			return Value{}, err
		}
		return operands[index].Evaluate()
	}
	result := c.newChoice(conditions, branches, choose)
	result.markTemporalParameters(branches)
	if slices.ContainsFunc(branches, func(branch *Expression) bool { return branch.integer != nil }) {
		integers := make([]*Expression, len(branches))
		for index, branch := range branches {
			integers[index] = branch.getIntegerSource()
		}
		result.integer = newOperation(result.Type, result.Operands, func() (Value, error) { return choose(integers) })
	}
	result.selectedText = c.newSelectedText(result, branches, choose)
	if result.Kind == rowcodec.KindDecimal {
		result.showsBranchScale = true
		numbers := refuseInvalidNumbers(branches)
		result.Evaluate = func() (Value, error) {
			value, err := choose(numbers)
			if value.Kind().IsInteger() {
				value = value.Rescale(0)
			}
			return value, err
		}
	}
	return result
}

// newTextBranch returns a date or time as text from which, as from IF, any number is read without parsing.
func (c Compiler) newTextBranch(operand *Expression) *Expression {
	text := c.toText(operand)
	text.uncast, text.isTextBranch = newOperation(text.Type, []*Expression{operand}, operand.Evaluate), true
	return text
}

func newIf(c Compiler, arguments []*Expression) *Expression {
	condition := c.toNumeric(arguments[0]).GetUnrounded()
	return c.newBranch([]*Expression{condition}, arguments[1:], func() (int, error) {
		if isTrue, err := condition.Test(); err != nil || isTrue {
			return 0, err
		}
		return 1, nil
	}).withOperator(expression.If)
}

func (c Compiler) compileCase(node *ast.Case) *Expression {
	var operands, conditions, branches []*Expression
	var subject sharedOperands
	if node.Subject != nil {
		operands = c.compileAll(node.Subject)
		subject = shareOperands(operands)
	}
	for index, condition := range node.Conditions {
		operands, branches = append(operands, c.Compile(condition)), append(branches, c.Compile(node.Results[index]))
	}
	if node.Subject != nil {
		c.checkListTypes(operands)
		unifyCandidateCollations(operands)
	}
	for _, operand := range operands[len(subject.references):] {
		if node.Subject != nil {
			operand = c.newCaseEquality(subject.references[0], operand)
		}
		conditions = append(conditions, c.toNumeric(operand).GetUnrounded())
	}
	elseIndex := -1
	if node.Else != nil {
		elseIndex, branches = len(branches), append(branches, c.Compile(node.Else))
	}
	result := c.newBranch(operands, branches, func() (int, error) {
		if err := subject.refresh(); err != nil {
			return -1, err
		}
		for index, condition := range conditions {
			if isTrue, err := condition.Test(); err != nil || isTrue {
				return index, err
			}
		}
		return elseIndex, nil
	})
	if len(conditions) == 1 && conditions[0] == operands[0] && node.Else != nil {
		result.Operator = expression.If
	}
	return result
}

// newCaseEquality differs from "=" in that it compares JSON as a number or as text,
// and that only the type of subject can make it compare dates or times.
func (c Compiler) newCaseEquality(subject, candidate *Expression) *Expression {
	hasJSON, hasNumber := subject.IsJSON || candidate.IsJSON, subject.Kind.IsNumber() || candidate.Kind.IsNumber()
	if hasNumber && (hasJSON || subject.isTemporal() || candidate.isTemporal()) {
		subject, candidate = c.toDouble(subject), c.toDouble(candidate)
	} else if hasJSON || subject.Kind.IsString() && candidate.isTemporal() {
		subject, candidate = c.toText(subject), c.toText(candidate)
	} else if subject.Kind == rowcodec.KindTime && candidate.Kind.HasDate() {
		return c.Fail(syntax.NewUnsupportedError("CASE on a time with a date among its candidates"))
	} else if subject.Kind == rowcodec.KindTime && candidate.Kind.IsString() &&
		(!candidate.IsConstant() || !subject.isColumn()) {
		candidate = newUnaryFunction(fullTimeType, candidate.getBranchValue(), c.readTimeCandidate)
	} else if subject.Kind == rowcodec.KindTime {
		candidate = c.toTime(candidate)
	}
	operands := []*Expression{subject, candidate}
	c.convertListOperands(operands)
	return c.NewComparison(expression.Equal, operands[0], operands[1])
}

func chooseFirstValue(operands []*Expression) (value Value, err error) {
	for _, operand := range operands {
		if value, err = operand.Evaluate(); err != nil || !value.IsNull() {
			break
		}
	}
	return value, err
}

func newCoalesce(c Compiler, arguments []*Expression) *Expression {
	result := c.newChoice(nil, arguments, chooseFirstValue)
	if result.Kind != rowcodec.KindDecimal {
		result.uncast = nil
	}
	return deferPadding(result.withOperator(expression.Coalesce))
}

// newUnconvertedCoalesce builds COALESCE. Unlike MySQL's IFNULL, it keeps each value's character set.
func newUnconvertedCoalesce(c Compiler, arguments []*Expression) *Expression {
	result := newCoalesce(c, arguments)
	if result.Kind.IsString() && !result.IsJSON && slices.ContainsFunc(arguments, func(argument *Expression) bool {
		return argument.Kind.IsString() && argument.selected != nil || argument.Kind != rowcodec.KindNull && hasBinaryText(argument) != result.isBinary()
	}) {
		texts := slices.Clone(arguments)
		for index, argument := range arguments {
			if hasBinaryText(argument) && !argument.Kind.IsString() {
				texts[index] = c.toBytes(argument)
			} else if !argument.Kind.IsString() || argument.selected == nil {
				texts[index] = c.toText(argument)
			}
		}
		result.selected = newSelection(result, texts, chooseFirstValue)
	}
	return result
}

// hasBinaryText reports whether MySQL marks the text of operand as a binary string.
func hasBinaryText(operand *Expression) bool {
	if operand.getBoundValue().isParameter && !operand.Kind.IsString() {
		return operand.Kind != rowcodec.KindDecimal
	}
	return operand.isBinary() || operand.Kind == rowcodec.KindDouble && operand.isKnown() && len(operand.Operands) == 0
}

func newNullIf(c Compiler, arguments []*Expression) *Expression {
	if arguments[0].isInvalidNumber() { // MySQL returns that text in a numeric column.
		return c.Fail(syntax.NewUnsupportedError("a string parameter that is no number in NULLIF of numbers; CAST the parameter"))
	}
	shared := shareOperands(arguments[:1])
	operands := []*Expression{shared.references[0], arguments[1]}
	c.roundTimeLiteralPairs(operands[:1], operands[1:])
	c.convertMaterializedTimePairs(operands[:1], operands[1:])
	c.convertListOperands(operands)
	equality := c.NewComparison(expression.Equal, operands[0], operands[1])
	result := c.newBranch(arguments, shared.references, func() (int, error) {
		if err := shared.refresh(); err != nil {
			return -1, err
		}
		if isEqual, err := equality.Test(); err != nil || isEqual {
			return -1, err
		}
		return 0, nil
	})
	if result.textAsJSON == textAsString {
		result.textAsJSON = textAsContextDecides
	}
	if result.isTemporal() {
		if arguments[0].boundValue != nil || arguments[0].isParameter {
			result = newUnaryFunction(result.Type, result, func(Value) (Value, error) { return arguments[0].getBoundValue().Evaluate() })
		}
		return c.newTextBranch(result)
	} else if first := arguments[0]; first.isPadded() && !first.IsVolatile {
		result.uncast = newUnaryFunction(result.Type, result.uncast, func(Value) (Value, error) { return first.uncast.Evaluate() })
	}
	return result
}

// newExtreme builds GREATEST for direction 1 and LEAST for -1.
func newExtreme(direction int) callBuilder {
	return func(c Compiler, arguments []*Expression) *Expression {
		c.mergeBitTypes(ListTypes(arguments)...)
		resultType := MergeTypes(ListTypes(arguments)...)
		dates := slices.DeleteFunc(ListTypes(arguments), func(t Type) bool { return !t.Kind.HasDate() })
		var collation *rowcodec.Collation
		hasTime := false
		switch {
		case slices.ContainsFunc(arguments, func(argument *Expression) bool { return argument.IsJSON }):
			return c.Fail(syntax.NewUnsupportedError("JSON in LEAST or GREATEST; CAST it to a number or a string"))
		case resultType.Kind.IsString() && len(dates) > 0:
			date := newExtreme(direction)(c, c.requireDates(arguments, MergeTypes(dates...)))
			text := c.toText(date)
			text.uncast = newRefusal(date, "LEAST or GREATEST of a date and a string as a number")
			text.integer = text.uncast
			return text
		case resultType.Kind.IsString():
			for index, argument := range arguments {
				hasTime, arguments[index] = hasTime || argument.Kind == rowcodec.KindTime, c.toText(argument)
			}
			collation = c.resolveCollation(arguments)
		}
		result := c.newChoice(nil, arguments, func(operands []*Expression) (extreme Value, _ error) {
			for index, operand := range operands {
				value, err := operand.Evaluate()
				if err != nil || value.IsNull() {
					return Value{}, err
				}
				if order, _ := rowcodec.Compare(value, extreme, collation); index == 0 || order < 0 == (direction < 0) {
					extreme = value
				}
			}
			return extreme, nil
		})
		result.isAssignedAsText = result.Kind == rowcodec.KindTime && result.readsParameter
		if hasTime {
			result.uncast = newRefusal(result, "converting LEAST or GREATEST of a time and a string")
		} else if result.Kind != rowcodec.KindDecimal {
			result.uncast, result.selected = nil, nil
		}
		return deferPadding(result)
	}
}

// requireDates converts operands to dateType. An invalid value is an error.
func (c Compiler) requireDates(operands []*Expression, dateType Type) (dates []*Expression) {
	for _, operand := range operands {
		if dateType.Kind == rowcodec.KindDateTime {
			dateType.Scale = max(dateType.Scale, c.toDateTime(operand).Scale)
		}
	}
	for _, operand := range operands {
		dates = append(dates, newUnaryFunction(dateType, operand, func(value Value) (Value, error) {
			date, err := c.readDateTime(value)
			if date.IsNull() || value.Kind().IsNumber() && !value.Kind().IsInteger() {
				return date, sqlerror.New(sqlerror.IncorrectTemporalValue, "Incorrect datetime value: '%.60s'", value)
			}
			return dateType.truncateTemporal(date), err
		}))
	}
	return dates
}

// newFieldSearch builds FIELD, which compares dates as text.
func newFieldSearch(c Compiler, arguments []*Expression) *Expression {
	c.refuseTimeParameters(arguments)
	var collation *rowcodec.Collation
	convert := c.toDouble
	if !slices.ContainsFunc(arguments, func(argument *Expression) bool { return argument.Kind.IsNumber() }) {
		convert, collation = c.toText, c.adoptFirstCollation(arguments).Collation
	} else if MergeTypes(ListTypes(arguments)...).Kind.IsExact() {
		convert = c.toDecimal
	}
	for index, argument := range arguments {
		arguments[index] = convert(argument)
	}
	return newFunction(integerType, arguments, func(values []Value) (Value, error) {
		return rowcodec.NewInt(1 + int64(slices.IndexFunc(values[1:], func(candidate Value) bool {
			order, ok := rowcodec.Compare(values[0], candidate, collation)
			return ok && order == 0
		}))), nil
	})
}

func newLastInsertID(c Compiler, arguments []*Expression) *Expression {
	return newFunction(unsignedType, append(arguments, newVolatileOperand()), func(values []Value) (Value, error) {
		c.Session.SetLastInsertID(values[0].Uint())
		return values[0], nil
	})
}

func newSleep(c Compiler, arguments []*Expression) *Expression {
	return newFunction(integerType, append(arguments, newVolatileOperand()), func(values []Value) (Value, error) {
		if values[0].IsNull() || values[0].Float() < 0 {
			return Value{}, sqlerror.New(sqlerror.WrongArguments, "Incorrect arguments to sleep: %s", values[0])
		}
		select {
		case <-time.After(time.Duration(min(values[0].Float(), math.MaxInt32) * float64(time.Second))):
			return rowcodec.NewInt(0), nil
		case <-c.Context.Done():
			return Value{}, c.Context.Err()
		}
	})
}
