// Package expression is the language of the WHERE filters and UPDATE
// assignments that stores evaluate on encoded rows.
//
// A router builds a tree of Nodes once and caches it. For each execution it
// compiles the tree and its parameters to a short byte string, which is valid
// for one schema version. Compilation returns ErrUnsupported unless the result
// is exactly MySQL's for these operand types; the caller then evaluates the
// statement itself. Evaluation is deterministic and accepts untrusted code.
package expression

import (
	"errors"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// ErrUnsupported means that stores cannot evaluate an expression exactly.
var ErrUnsupported = errors.New("expression cannot be evaluated at the store")

// MaxDepth limits the nesting of an expression.
const MaxDepth = 64

// Operator is the operation of a Node. Its number is part of the log format.
type Operator uint8

// The operators, with their operands where these are not obvious.
const (
	opConstant Operator = iota + 1
	opParameter
	opColumn
	opInserted
	Add
	Subtract
	Multiply
	Negate
	Equal
	NotEqual
	Less
	LessOrEqual
	Greater
	GreaterOrEqual
	NullSafeEqual
	In      // value, then one or more candidates
	Between // value, lower, upper
	IsNull
	And // one or more operands
	Or  // one or more operands
	Not
	Coalesce // one or more operands; also IFNULL
	If       // condition, then, else
	Concat   // one or more operands
	opRescale
)

// Node is an immutable expression tree, safe for concurrent use.
type Node struct {
	operator Operator
	index    int
	value    rowcodec.Value
	operands []*Node
}

// NewConstant returns a literal. The Node retains the bytes that value aliases.
func NewConstant(value rowcodec.Value) *Node { return &Node{operator: opConstant, value: value} }

// NewParameter refers to parameters[index] of the compilation.
func NewParameter(index int) *Node { return &Node{operator: opParameter, index: index} }

// NewColumn refers to Schema.Columns[columnIndex] of the current row.
func NewColumn(columnIndex int) *Node { return &Node{operator: opColumn, index: columnIndex} }

// NewInserted is VALUES(column) of ON DUPLICATE KEY UPDATE.
func NewInserted(columnIndex int) *Node { return &Node{operator: opInserted, index: columnIndex} }

// NewCall applies operator to operands.
func NewCall(operator Operator, operands ...*Node) *Node {
	return &Node{operator: operator, operands: operands}
}

// CountValues returns the most values that one evaluation of n computes.
func (n *Node) CountValues() int {
	if n.operator == If && hasOperandCount(If, len(n.operands)) { // One branch is evaluated, inside an opRescale.
		return 2 + n.operands[0].CountValues() + max(n.operands[1].CountValues(), n.operands[2].CountValues())
	}
	count := 1
	for _, operand := range n.operands {
		count += operand.CountValues()
	}
	return count
}

// Assignment is "column = value" in an UPDATE.
type Assignment struct {
	ColumnIndex int
	Value       *Node
}
