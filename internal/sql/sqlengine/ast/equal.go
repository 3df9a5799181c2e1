package ast

import "slices"

// Equal reports whether two expressions differ at most in redundant parentheses, once canonicalize has replaced
// each node. areOperandsEqual compares a column, parameter or literal with another expression. A subquery equals only itself.
func Equal(left, right Expr, canonicalize func(Expr) Expr, areOperandsEqual func(left, right Expr) bool) bool {
	var areElementsEqual func(left, right any) bool
	areElementsEqual = func(left, right any) bool {
		switch left := left.(type) {
		case parts:
			right, isParts := right.(parts)
			return isParts && slices.EqualFunc(left, right, areElementsEqual)
		case Expr:
			right, isExpression := right.(Expr)
			if !isExpression {
				return false
			}
			left, right = canonicalize(StripParentheses(left)), canonicalize(StripParentheses(right))
			switch left := left.(type) {
			case *Column, *Parameter, *Literal:
				return areOperandsEqual(left, right)
			case *Subquery:
				return left == right
			}
			return areElementsEqual(left.listParts(), right.listParts())
		}
		return left == right
	}
	return areElementsEqual(left, right)
}
