package scalar

import (
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// WindowInputs holds the operands that MySQL stores in a temporary table before it computes the windows of a block,
// which drops the hidden digits of a quotient. They are the largest subexpressions without an aggregate or window
// function, in an expression that has one. See journal/window-frames.md.
type WindowInputs map[ast.Expr]bool

// FindWindowInputs returns nil if block has no window function.
func FindWindowInputs(block *ast.Select) WindowInputs {
	var finder windowInputFinder
	for _, item := range block.Items {
		finder.visit(item.Expr)
	}
	for _, item := range block.OrderBy {
		finder.visit(item.Expr)
	}
	if !finder.hasWindow {
		return nil
	}
	inputs := WindowInputs{}
	for _, node := range finder.inputs {
		if node = ast.StripParentheses(node); !isTuple(node) {
			inputs[node] = true
		}
	}
	return inputs
}

type windowInputFinder struct {
	inputs    []ast.Expr
	hasWindow bool
}

// visit collects the inputs in node, and reports whether node has an aggregate or a window function.
func (f *windowInputFinder) visit(node ast.Expr) (isComputed bool) {
	if node == nil {
		return false
	} else if call, isCall := node.(*ast.Call); isCall && call.Over != nil {
		f.hasWindow, isComputed = true, true
	} else if isCall && IsAggregate(call.Name) {
		return true
	}
	var plainOperands []ast.Expr
	for _, operand := range ast.ListOperands(node) {
		if f.visit(operand) {
			isComputed = true
		} else if operand != nil {
			plainOperands = append(plainOperands, operand)
		}
	}
	if isComputed {
		f.inputs = append(f.inputs, plainOperands...)
	}
	return isComputed
}

// isTuple reports whether node is a slice, which cannot be the key of a map.
func isTuple(node ast.Expr) bool {
	_, isSlice := node.(ast.Tuple)
	return isSlice
}

// materialize returns compiled, which is the compiled form of node, with the scale of its type if node is an input.
func (w WindowInputs) materialize(node ast.Expr, compiled *Expression) *Expression {
	if w == nil || compiled.Kind != rowcodec.KindDecimal || !compiled.hasVariableScale() || compiled.IsConstant() || isTuple(node) || !w[node] {
		return compiled
	}
	return newUnaryFunction(compiled.Type, compiled, compiled.Cast)
}
