package ast

// Query is a *Select or a *SetOperation.
type Query interface {
	GetClauses() *QueryClauses
}

// QueryClauses holds the clauses that every kind of query has, and UPDATE and DELETE too.
type QueryClauses struct {
	With    []CommonTable
	OrderBy []SortItem
	// Limit and Offset are each a literal, a parameter or nil.
	Limit, Offset Expr
	// IsAssigned says that the result goes to variables, which keep all digits of a quotient.
	IsAssigned bool
}

// GetClauses implements Query.
func (c *QueryClauses) GetClauses() *QueryClauses { return c }

// CommonTable is one table of a WITH clause.
type CommonTable struct {
	Name        string
	Columns     []string
	Query       Query
	IsRecursive bool
}

// SortItem is one item of ORDER BY.
type SortItem struct {
	Expr         Expr
	IsDescending bool
}

// Select is a query block.
type Select struct {
	// IsOutsideQuery says that the items are the expressions of a statement such as SET, which has no rows to aggregate.
	IsOutsideQuery bool
	QueryClauses
	// CountsAllRows is SQL_CALC_FOUND_ROWS.
	IsDistinct, CountsAllRows bool
	Items                     []SelectItem
	From                      TableList
	Where, Having             Expr
	GroupBy                   []Expr
	Windows                   []*Window
	Locks                     []Lock
	// HasRollup is WITH ROLLUP, which adds rows with NULL in the keys of GroupBy.
	HasRollup bool
}

// SelectItem is an expression with the Name of its column, or if Expr is nil, "*" or "Table.*".
type SelectItem struct {
	Expr     Expr
	Name     string
	HasAlias bool
	Table    TableName
}

// Lock is FOR UPDATE or FOR SHARE, of Tables or else of all tables of its block.
type Lock struct {
	IsShared, SkipsLocked, IsNoWait bool
	Tables                          []TableName
}

// Window is the definition of a window.
type Window struct {
	// Name is set in a WINDOW clause. BaseName, if set, is the window that this one extends.
	Name, BaseName string
	PartitionBy    []Expr
	OrderBy        []SortItem
	// Frame is nil without ROWS or RANGE.
	Frame *Frame
}

// Frame is a ROWS clause, or a RANGE clause if IsRange.
type Frame struct {
	IsRange    bool
	Start, End FrameBound
}

// FrameBoundKind is the form of a FrameBound. The kinds are in the order of the rows.
type FrameBoundKind uint8

// The kinds of frame bounds.
const (
	UnboundedPreceding FrameBoundKind = iota
	Preceding
	CurrentRow
	Following
	UnboundedFollowing
)

// FrameBound is one end of a Frame. Preceding and Following have an Offset: a literal, a parameter or an *Interval.
type FrameBound struct {
	Kind   FrameBoundKind
	Offset Expr
}

// SetOperation has the Operator "union", "intersect" or "except". Without an Operator and Right,
// it applies further clauses to a query in parentheses.
type SetOperation struct {
	QueryClauses
	Operator    string
	IsAll       bool
	Left, Right Query
}

// TableExpr is a TableList, a *Table or a *Join.
type TableExpr interface{ isTableExpr() }

// TableList is tables that commas separate.
type TableList []TableExpr

// Table is a named table, or a derived one if Query is set. Alias defaults to the table's name.
type Table struct {
	Name    TableName
	Query   Query
	Alias   string
	Columns []string
	// HasAlias says that the text of a named table gives Alias.
	HasAlias bool
}

// Join has the Side "left" or "right" if it is an outer join.
type Join struct {
	Left, Right TableExpr
	Side        string
	IsNatural   bool
	On          Expr
	Using       []string
	// IsStraight is set for STRAIGHT_JOIN.
	IsStraight bool
}

func (TableList) isTableExpr() {}
func (*Table) isTableExpr()    {}
func (*Join) isTableExpr()     {}

// Write is an *Insert, an *Update or a *Delete.
type Write interface{ isWrite() }

func (*Insert) isWrite() {}
func (*Update) isWrite() {}
func (*Delete) isWrite() {}

// Assignment is "Column = Value".
type Assignment struct {
	Column *Column
	Value  Expr
}

// Insert is INSERT or REPLACE, of Rows unless Query is set.
type Insert struct {
	IsReplace, IsIgnore bool
	Table               TableName
	Columns             []string
	Rows                []Tuple
	RowAlias            string
	Query               Query
	OnDuplicate         []Assignment
	// SharesInsertID says that OnDuplicate and either Rows or Query call LAST_INSERT_ID, at least once with an argument.
	SharesInsertID bool
	// ReadsAssignedInsertID says that an upsert calls LAST_INSERT_ID both with and without an argument.
	ReadsAssignedInsertID bool
}

// Matches selects the rows of UPDATE or DELETE.
type Matches struct {
	Clauses QueryClauses
	From    TableList
	Where   Expr
}

// Update is UPDATE.
type Update struct {
	Matches
	Assignments []Assignment
}

// Delete deletes from Targets, or else from its only table.
type Delete struct {
	Matches
	Targets []TableName
}
