package scalar

import (
	"cmp"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

const (
	// compiledNodeBytes estimates the closures of one node of the syntax tree.
	compiledNodeBytes   = 1024
	nodesPerReservation = 1024
	// compiledColumnBytes estimates the expression, field and row value of one column.
	compiledColumnBytes   = 400
	columnsPerReservation = 4096
)

// Scope resolves what an expression takes from its query block. Its methods
// report errors through Environment.Fail.
type Scope interface {
	ResolveColumn(name *ast.Column) *Expression
	// ResolveInserted resolves VALUES(name).
	ResolveInserted(name *ast.Column) *Expression
	// ResolveFieldVariable returns nil unless LOAD DATA sets the user variable name for each record.
	ResolveFieldVariable(name string) *Expression
	// IsSoughtInKey reports whether the current clause looks up a column of a stored table in a unique key.
	IsSoughtInKey(column *Expression) bool
	// CheckAssignedVariable precedes each use of a user variable that the statement assigns.
	CheckAssignedVariable(name string)
	CompileAggregate(node *ast.Call) *Expression
	CompileWindowFunction(node *ast.Call) *Expression
	// CompileSubquery may omit the rows that differ from sought, the left side of IN, unless that is nil.
	CompileSubquery(node ast.Query, sought *Expression) *Relation
	CompileExistsSubquery(node ast.Query) *Relation
}

// Compiler compiles the expressions of one query block.
type Compiler struct {
	*Environment
	Scope Scope
	// Substitute, unless nil, returns the compiled form of a node that the block has computed already, or nil.
	Substitute func(ast.Expr) *Expression
	// WindowInputs is the result of FindWindowInputs for the block.
	WindowInputs WindowInputs
	// comparisonResets, which is nil outside a comparison, holds what runs before each of its evaluations.
	comparisonResets *[]func()
}

// ReserveColumns must precede the compilation of columnCount columns that have no node in the syntax
// tree, such as those of a table in FROM. It fails the compilation if they exceed the memory budget.
func (e *Environment) ReserveColumns(columnCount int) {
	if e.unreservedColumnCount += columnCount; e.unreservedColumnCount >= columnsPerReservation {
		e.reserveCompiledBytes(e.unreservedColumnCount * compiledColumnBytes)
		e.unreservedColumnCount = 0
	}
}

func (e *Environment) reserveCompiledBytes(byteCount int) {
	e.IsReusable = false // An idle plan is charged to no session.
	if err := cmp.Or(e.NewReservation("the statement's size").AddEntry(byteCount), e.CheckContext()); err != nil {
		e.Fail(err)
	}
}

// Compile never returns nil. The result must not be evaluated if Err is set.
func (c Compiler) Compile(node ast.Expr) *Expression {
	if columns := c.takeCompiledOperand(node); len(columns) == 1 {
		return columns[0]
	} else if columns != nil {
		return c.failColumnCount(1)
	}
	if c.compiledOperands != nil && c.err == nil {
		c.GetTypePass().ResolveNode(node)
	}
	if c.nodeCount++; c.nodeCount%nodesPerReservation == 0 {
		c.reserveCompiledBytes(nodesPerReservation * compiledNodeBytes)
	}
	compile := c.compileNode
	if c.Inputs != nil {
		compile = c.compileForTemplate
	}
	previousCount := c.nonLiteralCount
	compiled := c.WindowInputs.materialize(node, compile(node))
	if c.nonLiteralCount == previousCount && compiled.isKnown() {
		compiled.isFolded = true
	}
	if compiled.IsVolatile {
		c.VolatileNodeCount++
	}
	if c.IsReusable {
		compiled.environment = c.Environment
	}
	return c.reserveResult(compiled)
}

// CompileCondition compiles an expression of which only the truth matters.
func (c Compiler) CompileCondition(node ast.Expr) *Expression {
	c.GetTypePass().ResolveCondition(node)
	return c.toCondition(c.Compile(node))
}

// EvaluateLiteral computes a node for which IsLiteral holds, and retains nothing.
func (c Compiler) EvaluateLiteral(node ast.Expr) (Value, error) {
	switch node := node.(type) {
	case *ast.Literal:
		return node.Value, nil
	case *ast.Parameter:
		return c.getParameter(node)
	}
	// The operand of a sign is counted, but must reach neither a reservation nor a guard.
	nodeCount, isReusable := c.nodeCount, c.IsReusable
	defer func() { c.nodeCount, c.IsReusable = nodeCount, isReusable }()
	c.nodeCount, c.IsReusable = 0, false
	return c.compileNode(node).Evaluate()
}

// IsLiteral reports whether node is a literal or parameter, with at most one prefix operator.
func IsLiteral(node ast.Expr) bool {
	if prefixed, ok := node.(*ast.Unary); ok {
		node = prefixed.Operand
	}
	switch node.(type) {
	case *ast.Literal, *ast.Parameter:
		return true
	}
	return false
}

func (c Compiler) compileNode(node ast.Expr) *Expression {
	compiled := c.compileByNodeType(node)
	if c.Collation == rowcodec.BinaryCollation && ast.IsNationalString(node) {
		compiled.Collation, _ = rowcodec.LookupCharacterSet("utf8mb4") // A cast would turn invalid bytes into NULL.
	}
	return compiled
}

func (c Compiler) compileByNodeType(node ast.Expr) *Expression {
	if c.err != nil {
		return NewFailure(c.err)
	}
	if c.Substitute != nil {
		if substitute := c.Substitute(node); substitute != nil {
			c.nonLiteralCount++
			return substitute
		}
	}
	switch node := node.(type) {
	case *ast.Literal:
		literal := c.newLiteral(node.Value)
		if node.IsBoolean {
			literal.Type = booleanType
		}
		return literal
	case *ast.Parameter:
		return c.compileParameter(node)
	case *ast.Variable:
		return c.compileVariable(node)
	case *ast.Column:
		c.nonLiteralCount++
		return c.Scope.ResolveColumn(node)
	case *ast.Inserted:
		return c.Scope.ResolveInserted(node.Column)
	case ast.Tuple:
		if len(node) != 1 {
			return c.failColumnCount(1)
		}
		return c.Compile(node[0])
	case *ast.Logical:
		return c.compileLogical(node)
	case *ast.Is:
		return negateIf(node.IsNegated, c.newIs(c.Compile(node.Operand), node.Value))
	case *ast.Comparison:
		return negateIf(node.IsNegated, c.compileWithSharedRows(node))
	case *ast.Between:
		return negateIf(node.IsNegated, c.newBetween(c.compileAll(node.Operand, node.Lower, node.Upper)))
	case *ast.Case:
		return c.compileCase(node)
	case *ast.Binary:
		if node.Operator == ":=" {
			return c.compileAssignment(node.Left.(*ast.Variable).Name, node.Right)
		}
		return c.compileBinary(node)
	case *ast.Unary:
		return c.compileUnary(node)
	case *ast.Subquery:
		return c.compileScalarSubquery(node)
	case *ast.Exists:
		return c.compileExists(node.Subquery)
	case *ast.Call:
		return c.compileFunction(node)
	case *ast.Cast:
		return c.compileCast(node)
	case *ast.Collate:
		return c.compileCollate(node)
	}
	return c.failUnsupported(node)
}

func (c Compiler) compileAll(nodes ...ast.Expr) []*Expression {
	compiled := make([]*Expression, len(nodes))
	for index, node := range nodes {
		compiled[index] = c.Compile(node)
	}
	return compiled
}

func (c Compiler) failUnsupported(node ast.Expr) *Expression {
	return c.Fail(syntax.NewUnsupportedError("the expression %.60q", ast.Format(node)))
}

func (c Compiler) failColumnCount(expectedCount int) *Expression {
	return c.Fail(sqlerror.New(sqlerror.OperandColumnCount, "Operand should contain %d column(s)", expectedCount))
}

func (c Compiler) newLiteral(value Value) *Expression {
	return c.applySessionCollation(NewConstant(value))
}

func (c Compiler) applySessionCollation(literal *Expression) *Expression {
	if literal.Kind == rowcodec.KindString {
		literal.Collation = c.Collation
	}
	return literal
}
