// Package plan turns the FROM and WHERE clauses of a query block into a tree of nodes.
//
// A Group is the logical form, in which tables have no order. Rewrite simplifies it, and Order chooses
// the join order by the cost function in cost.go. Neither modifies its argument or reads a row.
//
// Invariant: estimates decide only the cost of a plan. Every plan of a Group produces the same
// multiset of rows. See journal/logical-plan.md.
package plan

import "github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"

// Table is a stored or derived table.
type Table interface {
	GetSource() *scalar.Source
	// Estimate describes a read with conditions, all of whose other sources have a current row.
	Estimate(conditions []*scalar.Expression) Estimate
}

// Node produces rows by making them the current rows of its tables' sources.
type Node interface {
	// ListInputs returns the children, in the order in which they start.
	ListInputs() []Node
}

// SingleRow produces one row without columns.
type SingleRow struct{}

// Scan produces the rows of Table for which Conditions are true. They may read tables that precede it.
type Scan struct {
	Table      Table
	Conditions []*scalar.Expression
}

// Filter drops the rows of Input unless all Conditions are true.
type Filter struct {
	Input      Node
	Conditions []*scalar.Expression
}

// JoinKind says which rows a join produces for one outer row.
type JoinKind uint8

const (
	// InnerJoin produces each match.
	InnerJoin JoinKind = iota
	// LeftJoin produces each match, or else one row in which the inner tables are NULL.
	LeftJoin
	// SemiJoin produces the outer row if it has a match.
	SemiJoin
	// AntiJoin produces the outer row if it has no match.
	AntiJoin
)

// HasInnerColumns reports whether the rows of a join include those of its inner tables.
func (k JoinKind) HasInnerColumns() bool { return k == InnerJoin || k == LeftJoin }

// Join runs Inner for each row of Outer, and keeps the order of those. The join conditions are within Inner.
type Join struct {
	Kind         JoinKind
	Outer, Inner Node
	// OuterRowCount is the estimated number of rows in one run of Outer.
	OuterRowCount float64
}

// Distinct produces the first row of Input for each value of Keys that has no NULL.
type Distinct struct {
	Input Node
	Keys  []*scalar.Expression
	// HashTypes decide which values of Keys are equal.
	HashTypes []scalar.Type
}

// Aggregate produces one row for each value of Keys.
type Aggregate struct {
	Input      Node
	Keys       []*scalar.Expression
	Aggregates []*scalar.Aggregate
}

// Window adds the results of the block's window functions to the rows of Input.
type Window struct{ Input Node }

// Sort is the root of a block. It projects, deduplicates, sorts and limits the rows of Input.
type Sort struct {
	Input Node
	// Keys is empty without ORDER BY.
	Keys []*scalar.Expression
}

// ListInputs implements Node.
func (SingleRow) ListInputs() []Node { return nil }

// ListInputs implements Node.
func (*Scan) ListInputs() []Node { return nil }

// ListInputs implements Node.
func (n *Filter) ListInputs() []Node { return []Node{n.Input} }

// ListInputs implements Node.
func (n *Join) ListInputs() []Node { return []Node{n.Outer, n.Inner} }

// ListInputs implements Node.
func (n *Distinct) ListInputs() []Node { return []Node{n.Input} }

// ListInputs implements Node.
func (n *Aggregate) ListInputs() []Node { return []Node{n.Input} }

// ListInputs implements Node.
func (n *Window) ListInputs() []Node { return []Node{n.Input} }

// ListInputs implements Node.
func (n *Sort) ListInputs() []Node { return []Node{n.Input} }

// NewFilter returns input itself if there are no conditions.
func NewFilter(input Node, conditions []*scalar.Expression) Node {
	if len(conditions) == 0 {
		return input
	}
	return &Filter{Input: input, Conditions: conditions}
}

// ListScans returns the scans under root, in join order.
func ListScans(root Node) (scans []*Scan) {
	if scan, isScan := root.(*Scan); isScan {
		return []*Scan{scan}
	}
	for _, input := range root.ListInputs() {
		scans = append(scans, ListScans(input)...)
	}
	return scans
}

// FindLeadingScan returns the scan in whose order the joins under root produce their rows, or nil.
// keepsEveryRow says that each row of that scan leads to at least one of root.
func FindLeadingScan(root Node) (leading *Scan, keepsEveryRow bool) {
	switch node := root.(type) {
	case *Scan:
		return node, true
	case *Filter:
		leading, _ = FindLeadingScan(node.Input)
	case *Join:
		leading, keepsEveryRow = FindLeadingScan(node.Outer)
		return leading, keepsEveryRow && node.Kind == LeftJoin
	}
	return leading, false
}
