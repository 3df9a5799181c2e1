package resolve

import (
	"cmp"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// dependsOnlyOn reports whether only placeholders that satisfy predicate determine the type of node.
func (p Parameters) dependsOnlyOn(node ast.Expr, predicate func(Parameter) bool) bool {
	node = unwrapOperand(node)
	if placeholder, ok := node.(*ast.Parameter); ok {
		return placeholder.Index < len(p) && predicate(p[placeholder.Index])
	}
	operands := getGenericOperation(node).operands
	for _, operand := range slices.Backward(operands) { // A chain of operators is deep on the left.
		if !p.dependsOnlyOn(operand, predicate) {
			return false
		}
	}
	return len(operands) > 0
}

func (p Parameters) isResolved(node ast.Expr) bool {
	return !p.dependsOnlyOn(node, func(parameter Parameter) bool { return parameter.Kind == rowcodec.KindNull })
}

// IsIntegerQuotient reports whether node is a division that has taken an integer type from its
// context, as in "quantity * (? / ?)". MySQL computes it as DIV.
func (p Parameters) IsIntegerQuotient(node *ast.Binary) bool {
	return node.Operator == "/" && p.dependsOnlyOn(node, func(parameter Parameter) bool {
		return parameter.Kind.IsInteger() && parameter.origin == originContext
	})
}

// IsBinaryInLike reports whether node is an IF or CASE of only placeholders that have taken a string type from their
// context. MySQL's LIKE selects its collation before such an operand has one, and so takes it for a binary string.
func (p Parameters) IsBinaryInLike(node ast.Expr) bool {
	_, isCase := unwrapOperand(node).(*ast.Case)
	call, isCall := unwrapOperand(node).(*ast.Call)
	return (isCase || isCall && call.Name == "if") && p.dependsOnlyOn(node, func(parameter Parameter) bool {
		return parameter.Kind == rowcodec.KindString && parameter.origin == originContext
	})
}

// Pass derives the unresolved types in Parameters. The caller resolves names, and calls
// ResolveNode for each expression before its operands. A Pass without Parameters does nothing.
type Pass struct {
	Parameters Parameters
	// ResolvedOperations, unless nil, caches isResolved. A resolved type never becomes unresolved.
	ResolvedOperations map[*ast.Binary]bool
	// ListTypes returns the type of each column of an operand or row whose own type is resolved.
	ListTypes func(operand ast.Expr) []Type
	// IsComputedTime reports whether a resolved operand is a TIME other than a stored column or a placeholder.
	IsComputedTime func(operand ast.Expr) bool
}

// isResolved is Parameters.isResolved, in constant amortized time for the links of a chain of operators.
func (p Pass) isResolved(node ast.Expr) bool {
	binary, isBinary := unwrapOperand(node).(*ast.Binary)
	if !isBinary || p.ResolvedOperations == nil {
		return p.Parameters.isResolved(node)
	} else if !p.ResolvedOperations[binary] {
		operands := getGenericOperation(binary).operands
		p.ResolvedOperations[binary] = len(operands) == 0 || p.isResolved(operands[1]) || p.isResolved(operands[0])
	}
	return p.ResolvedOperations[binary]
}

// propagateType gives contextType to the placeholders that determine the type of node, if that is unresolved.
func (p Pass) propagateType(node ast.Expr, contextType Type) {
	if !p.isResolved(node) {
		p.setType(node, contextType, false)
	}
}

// setType requires an unresolved node. Only a branch of a conditional is parsed as JSON.
func (p Pass) setType(node ast.Expr, contextType Type, isBranch bool) {
	node = unwrapOperand(node)
	if placeholder, ok := node.(*ast.Parameter); ok {
		contextType.IsJSON = contextType.IsJSON && isBranch
		p.Parameters[placeholder.Index].Type = contextType
	}
	if call, isCall := node.(*ast.Call); isCall && (call.Name == "greatest" || call.Name == "least") {
		if contextType == timeOfDayType {
			contextType = dateTimeType // The dates decide the order.
		}
		p.propagateToAll(contextType, call.Arguments[min(2, len(call.Arguments)):]...)
	}
	operation := getGenericOperation(node)
	for _, operand := range operation.operands {
		p.setType(operand, contextType, selectsBranch(node))
	}
}

func selectsBranch(node ast.Expr) bool {
	if call, isCall := node.(*ast.Call); isCall {
		return slices.Contains([]string{"coalesce", "ifnull", "if", "any_value", "lag", "lead"}, call.Name)
	}
	_, isCase := node.(*ast.Case)
	return isCase
}

func (p Pass) propagateToAll(contextType Type, nodes ...ast.Expr) {
	for _, node := range nodes {
		p.propagateType(node, contextType)
	}
}

// propagateTarget is propagateType for the operand of a conversion to target.
func (p Pass) propagateTarget(node ast.Expr, target Type, conversion origin) {
	if placeholder, ok := unwrapOperand(node).(*ast.Parameter); ok && !p.isResolved(node) {
		p.Parameters[placeholder.Index] = Parameter{Type: target, origin: conversion}
	}
	p.propagateType(node, target)
}

// ResolveAssignment precedes ResolveNode for a value that is assigned to column.
func (p Pass) ResolveAssignment(value ast.Expr, column *rowcodec.Column) {
	if p.Parameters != nil {
		p.propagateTarget(value, getColumnType(column), originAssignment)
	}
}

// ResolveInsertedQuery applies ResolveAssignment to the select items of INSERT ... SELECT.
func (p Pass) ResolveInsertedQuery(query ast.Query, schema *rowcodec.Schema, columnIndexes []int) {
	switch query := query.(type) {
	case *ast.SetOperation:
		p.ResolveInsertedQuery(query.Left, schema, columnIndexes)
		p.ResolveInsertedQuery(query.Right, schema, columnIndexes)
	case *ast.Select:
		// The positions of the items before the first "*" and after the last are known.
		items, count := query.Items, min(len(query.Items), len(columnIndexes))
		for index := 0; index < count && items[index].Expr != nil; index++ {
			p.ResolveAssignment(items[index].Expr, schema.Columns[columnIndexes[index]])
		}
		for offset := 1; offset <= count && items[len(items)-offset].Expr != nil; offset++ {
			p.ResolveAssignment(items[len(items)-offset].Expr, schema.Columns[columnIndexes[len(columnIndexes)-offset]])
		}
	}
}

// ResolveRowCount resolves an operand of LIMIT, or the offset of LAG or LEAD.
func (p Pass) ResolveRowCount(count ast.Expr) {
	p.propagateTarget(count, Type{Kind: rowcodec.KindUint}, originRowCount)
}

// ResolveCondition precedes ResolveNode for an expression of which only the truth matters.
func (p Pass) ResolveCondition(condition ast.Expr) { p.propagateType(condition, integerType) }

// IsRowResolved reports whether each column of row, which may be a single value, has a type.
func (p Pass) IsRowResolved(row ast.Expr) bool {
	return !slices.ContainsFunc(listColumns(row), func(column ast.Expr) bool { return !p.isResolved(column) })
}

// ResolveRow precedes ResolveNode for a row that is compared with values of types.
func (p Pass) ResolveRow(row ast.Expr, types []Type) {
	if columns := listColumns(row); len(columns) == len(types) {
		for index, column := range columns {
			p.propagateType(column, cmp.Or(types[index], textType))
		}
	}
}

// ResolveNode gives a type to node, if its context has not, and to its operands.
func (p Pass) ResolveNode(node ast.Expr) {
	operation := getGenericOperation(unwrapOperand(node))
	if operation.isArithmetic {
		p.propagateType(node, doubleType)
	}
	p.propagateType(node, textType)
	switch node := node.(type) {
	case *ast.Logical:
		p.propagateToAll(integerType, node.Operands...)
	case *ast.Is:
		if node.Value != "null" {
			p.ResolveCondition(node.Operand)
		}
		p.propagateType(node.Operand, textType)
	case *ast.Unary:
		p.resolveUnary(node)
	case *ast.Binary:
		p.resolveBinary(node)
	case *ast.Comparison:
		p.resolveComparison(node)
	case *ast.Between:
		p.unifyOperands(node, textType, node.Operand, node.Lower, node.Upper)
	case *ast.Case:
		if node.Subject != nil {
			p.unifyOperands(nil, textType, append(slices.Clip(node.Conditions), node.Subject)...)
		}
		p.unifyOperands(nil, textType, node.Conditions...)
		p.unifyOperands(node, textType, operation.operands...)
	case *ast.Cast:
		p.propagateTarget(node.Operand, cmp.Or(castOperandTypes[node.Type.Name], textType), originCast)
	case *ast.Collate:
		p.propagateType(node.Operand, textType)
	case *ast.Call:
		p.resolveCall(node, operation.operands)
	}
}

// unifyOperands gives the unresolved operands of parent the type of the first resolved one, or else defaultType.
func (p Pass) unifyOperands(parent ast.Expr, defaultType Type, operands ...ast.Expr) {
	unresolved := slices.DeleteFunc(slices.Clone(operands), p.isResolved)
	if index := slices.IndexFunc(operands, p.isResolved); index >= 0 && len(unresolved) > 0 {
		defaultType = p.ListTypes(operands[index])[0]
	}
	for _, operand := range unresolved {
		p.setType(operand, defaultType, selectsBranch(parent))
	}
}

// unifyRows applies unifyOperands to each column of rows.
func (p Pass) unifyRows(rows ...ast.Expr) {
	unresolvedIndex := slices.IndexFunc(rows, func(row ast.Expr) bool { return !p.IsRowResolved(row) })
	if unresolvedIndex < 0 {
		return
	}
	types := make([]Type, len(listColumns(rows[unresolvedIndex])))
	for _, row := range rows {
		_, isSubquery := ast.StripParentheses(row).(*ast.Subquery)
		for index, column := range listColumns(row) {
			if index >= len(types) || types[index] != (Type{}) && !isSubquery || !p.isResolved(column) {
				continue
			}
			for offset, columnType := range p.ListTypes(column) { // Only a subquery has several.
				if index+offset < len(types) {
					types[index+offset] = cmp.Or(types[index+offset], columnType)
				}
			}
		}
	}
	for _, row := range rows {
		p.ResolveRow(row, types)
	}
}

func (p Pass) resolveUnary(node *ast.Unary) {
	switch node.Operator {
	case "!", "not":
		p.ResolveCondition(node.Operand)
	case "~":
		p.propagateType(node.Operand, bytesType)
	case "binary":
		p.propagateTarget(node.Operand, bytesType, originCast)
	default: // An introducer, or a sign, whose operand is resolved.
		p.propagateTarget(node.Operand, textType, originCast)
	}
}

func (p Pass) resolveBinary(node *ast.Binary) {
	switch operator := node.Operator; {
	case isInterval(node.Right):
		p.resolveDateAdd(node.Left, node.Right)
	case isInterval(node.Left):
		p.resolveDateAdd(node.Right, node.Left)
	case operator == "xor":
		p.propagateToAll(integerType, node.Left, node.Right)
	case operator == "<<" || operator == ">>":
		p.propagateType(node.Left, bytesType)
		p.propagateType(node.Right, integerType)
	case operator == "&" || operator == "|" || operator == "^":
		p.unifyOperands(node, bytesType, node.Left, node.Right)
	default:
		p.unifyOperands(node, integerType, node.Left, node.Right)
	}
}

// resolveDateAdd takes an interval, or a number of days, as amount.
func (p Pass) resolveDateAdd(date, amount ast.Expr) {
	unit := "day"
	if interval, ok := amount.(*ast.Interval); ok {
		amount, unit = interval.Count, normalizeUnit(interval.Unit)
	}
	if _, lastField, isCompound := strings.Cut(unit, "_"); isCompound {
		unit = lastField
		p.propagateType(amount, textType)
	}
	if isClockUnit(unit) {
		p.propagateType(date, dateTimeType)
	}
	if unit == "second" {
		p.propagateType(amount, decimalType)
	}
	p.propagateType(date, dateType)
	p.propagateType(amount, integerType)
}

// resolveComparison leaves IN, ANY or ALL with a subquery to ResolveRow.
func (p Pass) resolveComparison(node *ast.Comparison) {
	_, hasSubquery := ast.StripParentheses(node.Right).(*ast.Subquery)
	switch candidates, _ := node.Right.(ast.Tuple); {
	case node.Operator == "like" || node.Operator == "regexp":
		p.propagateToAll(textType, node.Left, node.Right, node.Escape)
	case hasSubquery && (node.Operator == "in" || node.Quantifier != ""):
	case node.Operator == "in":
		p.resolveTimeList(node.Left, candidates)
		p.unifyRows(append([]ast.Expr{node.Left}, candidates...)...)
		p.markRowList(node.Left, candidates)
	default:
		if !p.isResolved(node.Right) {
			p.propagateType(node.Left, textType)
		}
		p.unifyRows(node.Left, node.Right)
	}
}

func (p Pass) markRowList(subject ast.Expr, candidates ast.Tuple) {
	if len(candidates) > 1 && len(listColumns(subject)) > 1 {
		ast.Walk(candidates, func(node ast.Expr) {
			if placeholder, ok := node.(*ast.Parameter); ok && placeholder.Index < len(p.Parameters) {
				p.Parameters[placeholder.Index].isInRowList = true
			}
		})
	}
}

// resolveTimeList makes text of the placeholders in a list of several values after a computed TIME.
// MySQL compares those as text, as it does literals.
func (p Pass) resolveTimeList(subject ast.Expr, candidates ast.Tuple) {
	if len(candidates) > 1 && len(listColumns(subject)) == 1 && p.isResolved(subject) &&
		!p.IsRowResolved(candidates) && p.IsComputedTime(subject) {
		p.propagateToAll(textType, candidates...)
	}
}

func (p Pass) resolveCall(node *ast.Call, genericOperands []ast.Expr) {
	arguments := node.Arguments
	switch name := node.Name; {
	case name == "field" || name == "strcmp" || name == "timediff" || name == "greatest" || name == "least":
		genericOperands = arguments
	case name == "date" && len(arguments) == 1:
		p.propagateTarget(arguments[0], dateType, originCast)
	case name == "char":
		p.propagateToAll(integerType, arguments...)
	case name == "extract" && isClockUnit(normalizeUnit(node.Keyword)):
		p.propagateToAll(timeOfDayType, arguments...)
	case len(arguments) < 2:
	case name == "date_add" || name == "date_sub" || name == "adddate" || name == "subdate":
		p.resolveDateAdd(arguments[0], arguments[1])
	case name == "timestampadd":
		p.resolveDateAdd(arguments[1], &ast.Interval{Count: arguments[0], Unit: node.Keyword})
	case slices.Contains(jsonEditFunctions, name):
		for index := 2; index < len(arguments); index += 2 {
			p.propagateType(arguments[index], Type{Kind: rowcodec.KindString, IsJSON: true, keepsBytes: true})
		}
	case name == "nth_value":
		p.ResolveRowCount(arguments[1])
	case name == "lag" || name == "lead":
		p.ResolveRowCount(arguments[1])
		genericOperands = slices.Concat(arguments[:1], arguments[2:])
	}
	p.unifyOperands(node, textType, genericOperands...)
	for index, argumentType := range argumentTypes[node.Name] {
		if index < len(arguments) {
			p.propagateType(arguments[index], argumentType)
		}
	}
	p.propagateToAll(Type{Kind: rowcodec.KindString, keepsBytes: strings.HasPrefix(node.Name, "json_")}, arguments...)
}
