// Package ast is the syntax tree of expressions, queries and writes. Package syntax builds it.
// A tree is immutable once it is parsed, so sessions share it.
//
// Operators, function names and keywords are in lower case. Other names are as written.
package ast

import "github.com/hotsplit/hotsplit/internal/data/rowcodec"

// Expr is an expression.
type Expr interface {
	// listOperands returns the subexpressions outside subqueries and windows. Some may be nil.
	listOperands() []Expr
	listParts() parts
}

// leaf is embedded in the expressions that have no operands.
type leaf struct{}

func (leaf) listOperands() []Expr { return nil }

// Literal is a constant, including NULL.
type Literal struct {
	leaf
	Value     rowcodec.Value
	IsBoolean bool
	// IsNational is set for N'text'.
	IsNational bool
}

// Parameter is a placeholder, or if IsLiteral, a literal that is no part of the statement's shape.
type Parameter struct {
	leaf
	Index     int
	IsLiteral bool
	// IsNational is set for N'text'.
	IsNational bool
}

// IsNationalString reports whether node was written as N'text'.
func IsNationalString(node Expr) bool {
	switch node := node.(type) {
	case *Literal:
		return node.IsNational
	case *Parameter:
		return node.IsNational
	}
	return false
}

// TableName has an empty Database unless it is qualified.
type TableName struct {
	Database, Name string
}

// IsEmpty reports whether the name is absent.
func (n TableName) IsEmpty() bool { return n.Name == "" }

// Column is a column name, which Table may qualify.
type Column struct {
	leaf
	Table TableName
	Name  string
}

// VariableScope says where a variable is stored.
type VariableScope uint8

// The scopes of variables.
const (
	// ScopeDefault is that of @@name.
	ScopeDefault VariableScope = iota
	ScopeSession
	ScopeGlobal
	ScopeUser
)

// Variable is a user or system variable. Name has no "@".
type Variable struct {
	leaf
	Name  string
	Scope VariableScope
}

// Default is the keyword DEFAULT in place of a value.
type Default struct{ leaf }

// Inserted is VALUES(column).
type Inserted struct{ Column *Column }

// Tuple is one or more expressions in parentheses.
type Tuple []Expr

// Logical is a chain of "and" or of "or".
type Logical struct {
	Operator string
	Operands []Expr
}

// Unary has the Operator "+", "-", "~", "!", "not" or "binary", or an introducer such as "_utf8mb4".
type Unary struct {
	Operator string
	Operand  Expr
}

// Binary is arithmetic, a bit operation, "xor", "->" or "->>". MOD is "%".
type Binary struct {
	Operator    string
	Left, Right Expr
}

// Comparison has a symbol as its Operator, where "<>" is "!=", or "in", "like" or "regexp".
type Comparison struct {
	Operator    string
	Left, Right Expr
	IsNegated   bool
	// Quantifier is "any" or "all" before a subquery, or empty.
	Quantifier string
	Escape     Expr
}

// Is tests Operand for the Value "null", "true" or "false".
type Is struct {
	Operand   Expr
	Value     string
	IsNegated bool
}

// Between is [NOT] BETWEEN.
type Between struct {
	Operand, Lower, Upper Expr
	IsNegated             bool
}

// Case has one of Results for each of Conditions. Subject and Else may be nil.
type Case struct {
	Subject, Else       Expr
	Conditions, Results []Expr
}

// Call is a call of a function. COUNT(*) has no arguments.
type Call struct {
	Name       string
	Arguments  []Expr
	IsDistinct bool
	// Keyword is the unit of EXTRACT, TIMESTAMPADD or TIMESTAMPDIFF, the side of
	// TRIM(string, pattern), or the character set of CHAR.
	Keyword string
	// OrderBy and Separator belong to GROUP_CONCAT.
	OrderBy   []SortItem
	Separator string
	Over      *Window
}

// NoSize is the length or scale of a type that omits it.
const NoSize = -1

// Type is a data type as written.
type Type struct {
	Name          string
	Length, Scale int
	CharacterSet  string
}

// Cast is CAST or CONVERT. The Type of CONVERT ... USING has only a character set.
type Cast struct {
	Operand Expr
	Type    Type
}

// Collate is "Operand COLLATE Collation".
type Collate struct {
	Operand   Expr
	Collation string
}

// Interval is "INTERVAL Count Unit".
type Interval struct {
	Count Expr
	Unit  string
}

// Subquery is a query in parentheses.
type Subquery struct {
	leaf
	Query Query
}

// Exists is "EXISTS Subquery".
type Exists struct{ Subquery *Subquery }

func (n *Inserted) listOperands() []Expr   { return []Expr{n.Column} }
func (n Tuple) listOperands() []Expr       { return n }
func (n *Logical) listOperands() []Expr    { return n.Operands }
func (n *Unary) listOperands() []Expr      { return []Expr{n.Operand} }
func (n *Binary) listOperands() []Expr     { return []Expr{n.Left, n.Right} }
func (n *Comparison) listOperands() []Expr { return []Expr{n.Left, n.Right, n.Escape} }
func (n *Is) listOperands() []Expr         { return []Expr{n.Operand} }
func (n *Between) listOperands() []Expr    { return []Expr{n.Operand, n.Lower, n.Upper} }
func (n *Cast) listOperands() []Expr       { return []Expr{n.Operand} }
func (n *Collate) listOperands() []Expr    { return []Expr{n.Operand} }
func (n *Interval) listOperands() []Expr   { return []Expr{n.Count} }
func (n *Exists) listOperands() []Expr     { return []Expr{n.Subquery} }

func (n *Case) listOperands() []Expr {
	return append(append([]Expr{n.Subject, n.Else}, n.Conditions...), n.Results...)
}

func (n *Call) listOperands() []Expr {
	operands := n.Arguments[:len(n.Arguments):len(n.Arguments)]
	for _, item := range n.OrderBy {
		operands = append(operands, item.Expr)
	}
	return operands
}

// ListOperands returns the direct subexpressions of node, of which some may be nil.
func ListOperands(node Expr) []Expr { return node.listOperands() }

// Walk calls visit for root, which may be nil, and for its subexpressions outside subqueries and windows.
func Walk(root Expr, visit func(Expr)) {
	if root == nil {
		return
	}
	visit(root)
	for _, operand := range root.listOperands() {
		Walk(operand, visit)
	}
}

// ContainsSubquery reports whether Walk finds a subquery in root.
func ContainsSubquery(root Expr) (isFound bool) {
	Walk(root, func(node Expr) {
		_, isSubquery := node.(*Subquery)
		isFound = isFound || isSubquery
	})
	return isFound
}

// StripParentheses returns the expression that any number of parentheses enclose.
func StripParentheses(node Expr) Expr {
	if tuple, ok := node.(Tuple); ok && len(tuple) == 1 {
		return StripParentheses(tuple[0])
	}
	return node
}
