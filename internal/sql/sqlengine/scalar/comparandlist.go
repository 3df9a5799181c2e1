package scalar

import (
	"cmp"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/jsondoc"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/data/temporal"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// typeSet records which classes of types occur among the operands of IN, CASE or BETWEEN.
type typeSet struct {
	hasNumber, hasString, hasDate, hasTime, hasJSON bool
}

func newTypeSet(operands []*Expression) (set typeSet) {
	for _, operand := range operands {
		set.hasNumber = set.hasNumber || operand.Kind.IsNumber()
		set.hasString = set.hasString || operand.Kind.IsString()
		set.hasDate = set.hasDate || operand.Kind.HasDate()
		set.hasTime = set.hasTime || operand.Kind == rowcodec.KindTime
		set.hasJSON = set.hasJSON || operand.IsJSON
	}
	return set
}

func (s typeSet) hasTemporal() bool { return s.hasDate || s.hasTime }

// refuseMixedList fails for a list that MySQL compares in a type that depends on its plan,
// unless all candidates are constants that are valid for the column operands[0].
func (c Compiler) refuseMixedList(operands []*Expression) {
	subject := operands[0]
	if !subject.isColumn() || !subject.isTemporal() || slices.ContainsFunc(operands[1:], func(candidate *Expression) bool {
		isValid := c.isValidComparand(subject, candidate)
		return !candidate.isKnown() || !isValid && (subject.Kind != rowcodec.KindTime || !candidate.Kind.IsInteger())
	}) {
		c.Fail(syntax.NewUnsupportedError(
			"this mix of numbers with dates or times in IN, CASE or BETWEEN; CAST the operands to one type"))
	}
}

func (c Compiler) isValidComparand(column, constant *Expression) bool {
	return inspectConstant(c, constant, func(value Value) bool {
		_, isValid := column.getColumn().ConvertComparand(value)
		return isValid
	})
}

// checkListTypes fails unless operands[0] can be compared with all other operands of IN or CASE.
func (c Compiler) checkListTypes(operands []*Expression) {
	subject, candidates := operands[0], newTypeSet(operands[1:])
	if subject.isInvalidTemporal() && subject.boundValue.Kind.IsNumber() && subject.Kind == rowcodec.KindTime {
		c.Fail(syntax.NewUnsupportedError("a number that is no time before a list of times in IN or CASE; CAST the parameter"))
	}
	if candidates.hasNumber && (candidates.hasTemporal() || candidates.hasString && subject.isTemporal()) {
		c.refuseMixedList(operands)
	}
	if !subject.Kind.IsNumber() {
		c.checkCollations(operands)
	}
}

// checkCollations fails if the strings among operands have no common collation.
func (c Compiler) checkCollations(operands []*Expression) {
	stringType, ok := getStringType(ListTypes(operands)...)
	if !ok {
		c.Fail(newCollationMixError(stringType.Collation))
	}
	c.checkLiterals(operands, stringType)
}

// unifyListCollation gives the string operands[0], in place, the collation that all operands compare in.
func (c Compiler) unifyListCollation(operands []*Expression) {
	collation := c.resolveCollation(operands)
	if slices.ContainsFunc(operands, func(operand *Expression) bool {
		pairType, _ := getStringType(operands[0].Type, operand.Type)
		return pairType.Collation != collation
	}) {
		stringType := newStringType(collation, coercibilityExplicit)
		operands[0] = newUnaryFunction(stringType, operands[0], stringType.Cast)
	}
}

// unifyCandidateCollations converts the strings in operands[1:], in place, so that each is compared
// with operands[0] in the collation of the whole list. operands[0] is unchanged for other candidates.
func unifyCandidateCollations(operands []*Expression) {
	listType, _ := getStringType(ListTypes(operands)...)
	target := newStringType(listType.Collation, coercibilityExplicit)
	isString := func(operand *Expression) bool { return operand.Kind.IsString() && !operand.IsJSON }
	for index, candidate := range operands[1:] {
		pairType, _ := getStringType(operands[0].Type, candidate.Type)
		if isString(operands[0]) && isString(candidate) && pairType.Collation != target.Collation {
			operands[index+1] = newUnaryFunction(target, convertCharacterSet(candidate, target), target.Cast)
		}
	}
}

// convertListOperands applies the rule that one date makes IN and CASE compare all strings as dates.
func (c Compiler) convertListOperands(operands []*Expression) {
	for index, operand := range operands {
		if len(operands) > 2 && operand.isInvalidTemporal() && operand.boundValue.Kind.IsString() {
			operands[index] = operand.boundValue
		}
	}
	types := newTypeSet(operands)
	// A list that is not constant is also compared as times.
	comparesTimes := operands[0].Kind == rowcodec.KindTime && len(operands) > 2 &&
		slices.ContainsFunc(operands[1:], func(candidate *Expression) bool { return !candidate.IsConstant() })
	for index, operand := range operands {
		switch {
		case len(operands) == 2 && types.hasJSON:
		case types.hasJSON && !operands[0].IsJSON && operands[0].Kind != rowcodec.KindNull:
			c.Fail(syntax.NewUnsupportedError("JSON in an IN list for a value that is not JSON; use ->>"))
		case types.hasJSON && operand.isTemporal():
			c.Fail(errTemporalJSONComparison)
		case types.hasJSON:
			operands[index] = c.toJSONValue(operand)
		case types.hasDate && !types.hasNumber:
			operands[index] = c.toDateComparand(operand)
		case comparesTimes && operand.Kind.IsString():
			operands[index] = newUnaryFunction(fullTimeType, operand, c.readTimeCandidate)
		case !comparesTimes && len(operands) > 2 && index > 0 && operand.Kind == rowcodec.KindTime && operand.isInvalidTemporal():
			operands[index] = newUnaryFunction(fullTimeType, operand.boundValue, func(Value) (Value, error) {
				converted, err := operand.Evaluate()
				return cmp.Or(converted, unequalTime), err
			})
		}
	}
	if types == (typeSet{hasString: true}) && len(operands) > 2 && operands[0].Kind.IsString() {
		c.unifyListCollation(operands)
	} else if len(operands) > 2 {
		unifyCandidateCollations(operands)
	}
}

// unequalTime equals no valid time. Unlike NULL, it leaves NOT IN true.
var unequalTime = rowcodec.NewTime(2*temporal.MaxTime, 0)

// readTimeCandidate converts a string that is no time, or that has a date, to a value that equals no time.
func (e *Environment) readTimeCandidate(value Value) (Value, error) {
	converted, err := e.readTime(value)
	if parsed, status := value.ReadDateTime(e.Location); status.HasValue() && parsed.Kind() == rowcodec.KindDateTime {
		converted = Value{}
	}
	return cmp.Or(converted, unequalTime), err
}

// convertRowOperands applies convertListOperands to each pair of two rows of several values.
func (c Compiler) convertRowOperands(left, right []*Expression) (convertedLeft, convertedRight []*Expression) {
	if len(left) == 1 {
		return left, right
	}
	for index := range left {
		pair := []*Expression{requireJSONNumber(left[index], right[index]), requireJSONNumber(right[index], left[index])}
		c.convertListOperands(pair)
		convertedLeft, convertedRight = append(convertedLeft, pair[0]), append(convertedRight, pair[1])
	}
	return convertedLeft, convertedRight
}

// convertRowList converts the rows of an IN list in place. If there are several, MySQL compares a number,
// date or time with a string of subject as text, and the strings of a constant list with a computed TIME as times.
func (c Compiler) convertRowList(subject []*Expression, candidates [][]*Expression) {
	if len(candidates) == 1 {
		return
	}
	isConstant := !slices.ContainsFunc(candidates, func(row []*Expression) bool { return !areConstant(row) })
	if c.Inputs != nil && slices.ContainsFunc(candidates, c.hasNullBesideParameter) {
		c.Fail(ErrNoTemplate)
	} else if isConstant && c.Inputs == nil && !slices.ContainsFunc(subject, (*Expression).mayBeNull) {
		c.spreadBoundNulls(candidates)
	}
	for _, row := range candidates {
		for index, candidate := range row {
			switch column := subject[index]; {
			case column.IsJSON:
			case (column.Kind == rowcodec.KindString || column.Kind == rowcodec.KindBytes) &&
				(candidate.getBoundValue().Kind.IsNumber() || candidate.getBoundValue().isTemporal()):
				text := newStringType(column.Collation, coercibilityNumber)
				row[index] = newUnaryFunction(text, convertCharacterSet(candidate, text), text.Cast)
			case column.Kind == rowcodec.KindTime && !column.isColumn() && candidate.Kind.IsString() && isConstant &&
				(candidate.isParameter || c.readFoldedTime(candidate, temporal.MaxScale) != candidate):
				row[index] = newUnaryFunction(fullTimeType, candidate, c.readTimeCandidate)
			}
		}
	}
}

// spreadBoundNulls makes each row with a NULL all NULL, so that a subject without a match gives NULL. MySQL
// searches a constant list for a subject that is never NULL as it does a list of single values, unless a row hasLiteralNull.
func (c Compiler) spreadBoundNulls(candidates [][]*Expression) {
	var nullRows [][]*Expression
	for _, row := range candidates {
		if slices.ContainsFunc(row, c.isKnownNull) {
			nullRows = append(nullRows, row)
		}
	}
	if nullRows == nil || slices.ContainsFunc(candidates, c.hasLiteralNull) {
		return
	}
	for _, row := range nullRows {
		for index := range row {
			row[index] = NewNull()
		}
	}
}

func (c Compiler) hasNullBesideParameter(row []*Expression) bool {
	return slices.ContainsFunc(row, func(candidate *Expression) bool { return candidate.readsParameter }) && slices.ContainsFunc(row, c.isKnownNull)
}

func (c Compiler) isKnownNull(candidate *Expression) bool {
	return candidate.isKnown() && inspectConstant(c, candidate, Value.IsNull)
}

// hasLiteralNull reports whether row has a NULL among its leading literals. MySQL notices no later one when it resolves the statement.
func (c Compiler) hasLiteralNull(row []*Expression) bool {
	for _, candidate := range row {
		if !candidate.isFolded && candidate.foldedField == nil {
			break
		} else if c.isKnownNull(candidate) {
			return true
		}
	}
	return false
}

// listSubqueryNullTests is spreadBoundNulls for the candidates with a subquery of a table, whose values are not yet known.
// Each result is NULL if its candidate is, and otherwise false.
func (c Compiler) listSubqueryNullTests(subject []*Expression, list ast.Tuple, candidates [][]*Expression) (tests []*Expression) {
	if len(candidates) == 1 || !areConstant(slices.Concat(candidates...)) || slices.ContainsFunc(subject, (*Expression).mayBeNull) {
		return nil
	}
	for rowIndex, item := range list {
		if row, isRow := ast.StripParentheses(item).(ast.Tuple); isRow && len(row) == len(subject) {
			for index, node := range row {
				if containsTableSubquery(node) {
					tests = append(tests, newUnaryFunction(booleanType, candidates[rowIndex][index], func(Value) (Value, error) { return rowcodec.NewBoolean(false), nil }))
				}
			}
		}
	}
	if tests == nil || slices.ContainsFunc(candidates, c.hasLiteralNull) {
		return nil
	}
	return tests
}

func containsTableSubquery(root ast.Expr) (isFound bool) {
	ast.Walk(root, func(node ast.Expr) {
		if subquery, isSubquery := node.(*ast.Subquery); isSubquery {
			block, isBlock := subquery.Query.(*ast.Select)
			isFound = isFound || !isBlock || len(block.From) > 0
		}
	})
	return isFound
}

// requireJSONNumber makes operand fail if it is a JSON constant other than a number and other is a
// BIGINT column. Inside a row, MySQL does not apply the rule of convertJSONForBigint.
func requireJSONNumber(operand, other *Expression) *Expression {
	if !operand.IsJSON || !operand.IsConstant() || !other.hasColumnKind(protocol.TypeKind_TYPE_BIGINT) {
		return operand
	}
	return newUnaryFunction(operand.Type, operand, func(value Value) (Value, error) {
		if getJSONNode(value).Kind != jsondoc.Number {
			return Value{}, syntax.NewUnsupportedError("comparing BIGINT with non-numeric JSON inside a row; use ->>")
		}
		return value, nil
	})
}

// hasNonNumericBound reports whether a string that is not a number makes MySQL compare
// the column operands[0] with both constant bounds of BETWEEN as doubles.
func (c Compiler) hasNonNumericBound(operands []*Expression) bool {
	column, hasIntegerBound := operands[0], operands[1].Kind.IsInteger() || operands[2].Kind.IsInteger()
	return (column.Kind == rowcodec.KindDecimal || column.Kind.IsInteger() && hasIntegerBound) &&
		slices.ContainsFunc(operands[1:], func(bound *Expression) bool {
			return bound.Kind.IsString() && !c.isValidComparand(column, bound)
		})
}

// convertRangeOperands applies the rule that BETWEEN compares its three operands in one type.
func (c Compiler) convertRangeOperands(operands []*Expression) {
	for index, operand := range operands {
		operands[index] = operand.GetUnrounded()
	}
	c.refuseTimeParametersBesideDates(operands)
	subject, types := operands[0], newTypeSet(operands)
	hasInexact := slices.ContainsFunc(operands, func(operand *Expression) bool {
		return !operand.Kind.IsExact() && operand.Kind != rowcodec.KindNull
	})
	// Each bound is converted for the column, which stays usable as a key.
	keepsColumn := (subject.isColumn() || subject.isMaterializedDate()) && !subject.Kind.IsString() && areConstant(operands[1:])
	switch {
	case types.hasJSON && (keepsColumn || types.hasTemporal()):
		c.Fail(syntax.NewUnsupportedError("this mix of JSON and other types in BETWEEN; use ->> or CAST"))
	case types.hasNumber && (types.hasTemporal() && types.hasString || types.hasDate && types.hasTime),
		types.hasNumber && subject.isTemporal() && newTypeSet(operands[1:]).hasTemporal() && !keepsColumn:
		c.refuseMixedList(operands)
	case !types.hasNumber:
		c.checkCollations(operands)
	}
	keepsColumn = keepsColumn && !c.hasNonNumericBound(operands)
	comparesTimes := subject.isColumn() && !slices.ContainsFunc(operands, func(operand *Expression) bool {
		return operand.Kind != rowcodec.KindTime && !operand.IsConstant()
	})
	for index, operand := range operands {
		switch {
		case types.hasNumber && hasInexact && (!keepsColumn || operand.IsJSON):
			if operands[index] = c.toDouble(operand); operand.IsJSON {
				c.checkConstant(operands[index]) // MySQL converts the upper bound even if the lower one decides.
			}
		case subject.Kind == rowcodec.KindDecimal && getTolerance(subject.Type, operand.Type) > 0:
			operands[index] = c.toDouble(operand) // Unlike "<=", BETWEEN has no tolerance for a double with a fixed scale.
		case keepsColumn && subject.Kind == rowcodec.KindTime && (operands[1].isParameter || operands[2].isParameter):
		case types.hasDate && !types.hasNumber:
			operands[index] = c.toDateComparand(operand)
		case operand.IsJSON || operand.Kind == rowcodec.KindTime && types.hasString && !keepsColumn && !comparesTimes:
			operands[index] = c.toText(operand)
		}
	}
	if operands[0].Kind.IsString() {
		c.unifyListCollation(operands)
	}
}
