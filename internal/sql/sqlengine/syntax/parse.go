// Package syntax parses one SQL statement by recursive descent, and enforces the limits on
// statement size and depth. Queries, writes and expressions become nodes of package ast; the
// other statements are types of this package. All errors are sqlerror values.
//
// Every token must be consumed, and a clause that would change a result is either in the tree or
// refused. See journal/parser.md.
package syntax

import (
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/lexer"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// TreeBytesPerToken estimates the memory of a syntax tree.
const TreeBytesPerToken = 48

// Mode holds the parts of sql_mode that change the grammar.
type Mode struct {
	ANSIQuotes, PipesAsConcat, RealAsFloat bool
}

// Options configures Parse.
type Options struct {
	Mode
	// ExtractsLiterals turns the values of the statement's lexer.Shape into parameters.
	ExtractsLiterals bool
	// IsStored says that the text is from the catalog, where 088bac11 accepted literals with characters outside their character set.
	IsStored bool
	// Admit, unless nil, can refuse the statement before its syntax tree is built.
	Admit func(tokenCount int) error
}

// Statement is a parsed statement. It is immutable, and its strings alias Text.
type Statement struct {
	// HasPlaceholders says that a parameter is a "?", and not an extracted literal.
	HasPlaceholders bool

	// Node is an ast.Query, an ast.Write or a pointer to a statement type of this
	// package. It is nil if the text has only comments.
	Node any
	Text string
	// TokenCount is raised for a deep tree, so that TreeBytesPerToken covers the stack too.
	TokenCount     int
	ParameterCount int
	// FixedValues holds the extracted literals that are part of the syntax, such as the length of
	// a type. Node describes another statement of the same shape only if that has these values.
	FixedValues []FixedValue
	// Timeout is the argument of a MAX_EXECUTION_TIME hint, or zero.
	Timeout time.Duration
	// PastTimes holds the argument of each AS OF TIMESTAMP, and CurrentTables the table references without one.
	PastTimes     []ast.Expr
	CurrentTables []ast.TableName
	// Into holds the user variables of SELECT ... INTO.
	Into []string

	// ColumnNames holds every name through which the statement can read a column, unless
	// ReadsAllColumns is set by a star in a select list or by a natural join.
	ColumnNames     []string
	ReadsAllColumns bool
	// AssignsLastInsertID says that the statement calls LAST_INSERT_ID with an argument.
	AssignsLastInsertID bool
	// AssignedVariables holds the user variables that an expression assigns with ":=", in sorted order.
	AssignedVariables []string
}

// FixedValue is the required value of the parameter at Index.
type FixedValue struct {
	Index int
	Value rowcodec.Value
}

// AcceptsParameters reports whether values are as many as the parameters, and include FixedValues.
func (s *Statement) AcceptsParameters(values []rowcodec.Value) bool {
	if len(values) != s.ParameterCount {
		return false
	}
	for _, fixed := range s.FixedValues {
		if values[fixed.Index] != fixed.Value {
			return false
		}
	}
	return true
}

// Parse parses exactly one statement.
func Parse(text string, options Options) (*Statement, error) {
	p := newParser(text, options)
	if p.Kind != lexer.End && !p.Is(";") {
		p.statement.Node = p.readStatement()
	}
	if p.readsInsertIDVariable && p.statement.AssignsLastInsertID { // Variables are read before the statement runs, unlike in MySQL.
		p.fail(NewUnsupportedError("@@last_insert_id or @@identity in a statement that calls LAST_INSERT_ID(expression); write LAST_INSERT_ID()"))
	}
	if _, isQuery := p.statement.Node.(ast.Query); !isQuery && p.statement.AssignedVariables != nil {
		p.fail(NewUnsupportedError(":= in an expression outside SELECT; use SET, or ROW_NUMBER()"))
	}
	slices.Sort(p.statement.AssignedVariables)
	for p.Is(";") {
		p.skipToken()
	}
	return p.statement, p.expectEnd()
}

// ParseExpression parses a stored expression, such as a column default.
func ParseExpression(text string) (ast.Expr, error) {
	p := newParser(text, Options{IsStored: true})
	node := p.readExpression()
	return node, p.expectEnd()
}

// NewUnsupportedError refuses a feature with error 1235.
func NewUnsupportedError(format string, arguments ...any) error {
	return sqlerror.New(sqlerror.NotSupported, "hotsplit does not support "+format, arguments...)
}
