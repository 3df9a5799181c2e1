package scalar

import (
	"math/big"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

const (
	// compiledNodeBytes estimates the closures of one node of the syntax tree.
	compiledNodeBytes   = 1024
	nodesPerReservation = 1024
)

// Scope resolves what an expression takes from its query block. Its methods
// report errors through Environment.Fail.
type Scope interface {
	ResolveColumn(name *ast.ColName) *Expression
	// ResolveInserted resolves VALUES(name).
	ResolveInserted(name *ast.ColName) *Expression
	CompileAggregate(node ast.Expr) *Expression
	CompileWindowFunction(node *ast.FuncExpr) *Expression
	CompileSubquery(node ast.SelectStatement) *Relation
}

// Compiler compiles the expressions of one query block.
type Compiler struct {
	*Environment
	Scope Scope
}

// Compile never returns nil. The result must not be evaluated if Err is set.
func (c Compiler) Compile(node ast.Expr) *Expression {
	if c.nodeCount++; c.nodeCount%nodesPerReservation == 0 {
		if err := c.NewReservation("the statement's size").AddEntry(nodesPerReservation * compiledNodeBytes); err != nil {
			c.Fail(err)
		}
	}
	compile := c.compileNode
	if c.Inputs != nil {
		compile = c.compileForTemplate
	}
	compiled := compile(node)
	if compiled.IsVolatile {
		c.VolatileNodeCount++
	}
	return c.reserveResult(compiled)
}

// CompileCondition compiles an expression of which only the truth matters.
func (c Compiler) CompileCondition(node ast.Expr) *Expression { return c.toCondition(c.Compile(node)) }

// EvaluateLiteral computes a node for which IsLiteral holds, and retains nothing.
func (c Compiler) EvaluateLiteral(node ast.Expr) (Value, error) {
	// The operand of a sign is counted, but must not reach a reservation.
	defer func(nodeCount int) { c.nodeCount = nodeCount }(c.nodeCount)
	c.nodeCount = 0
	return c.compileNode(node).Evaluate()
}

// IsLiteral reports whether node is a literal or parameter, with at most one prefix operator.
func IsLiteral(node ast.Expr) bool {
	if prefixed, ok := node.(*ast.UnaryExpr); ok {
		node = prefixed.Expr
	}
	switch node.(type) {
	case *ast.SQLVal, *ast.NullVal:
		return true
	}
	return false
}

func (c Compiler) compileNode(node ast.Expr) *Expression {
	if c.err != nil {
		return NewFailure(c.err)
	}
	switch node := node.(type) {
	case *ast.SQLVal:
		return c.compileLiteral(node)
	case *ast.NullVal:
		return NewNull()
	case ast.BoolVal:
		literal := NewConstant(rowcodec.NewBoolean(bool(node)))
		literal.Type = booleanType
		return literal
	case *ast.ColName:
		if IsVariable(node) {
			return c.compileVariable(node)
		}
		return c.Scope.ResolveColumn(node)
	case *ast.ValuesFuncExpr:
		return c.Scope.ResolveInserted(node.Name)
	case *ast.ParenExpr:
		return c.Compile(node.Expr)
	case ast.ValTuple:
		if len(node) != 1 {
			return c.failColumnCount(1)
		}
		return c.Compile(node[0])
	case *ast.AndExpr:
		return newLogical(expression.And, c.compileChain(nil, node, expression.And)...)
	case *ast.OrExpr:
		return newLogical(expression.Or, c.compileChain(nil, node, expression.Or)...)
	case *ast.XorExpr:
		operands := []*Expression{c.CompileCondition(node.Left), c.CompileCondition(node.Right)}
		return newStrictFunction(booleanType, operands, func(values []Value) (Value, error) {
			return rowcodec.NewBoolean(values[0].IsTrue() != values[1].IsTrue()), nil
		})
	case *ast.NotExpr:
		return newNot(c.CompileCondition(node.Expr))
	case *ast.IsExpr:
		return c.newIs(c.Compile(node.Expr), node.Operator)
	case *ast.ComparisonExpr:
		return c.compileComparison(node)
	case *ast.RangeCond:
		return negateIf(node.Operator == ast.NotBetweenStr, c.newBetween(c.compileAll(node.Left, node.From, node.To)))
	case *ast.CaseExpr:
		return c.compileCase(node)
	case *ast.BinaryExpr:
		return c.compileBinary(node)
	case *ast.UnaryExpr:
		return c.compileUnary(node)
	case *ast.Subquery:
		return c.compileScalarSubquery(node)
	case *ast.ExistsExpr:
		return c.compileExists(node.Subquery)
	case *ast.FuncExpr:
		return c.compileFunction(node)
	case *ast.GroupConcatExpr:
		return c.Scope.CompileAggregate(node)
	case *ast.ConvertExpr:
		return c.compileCast(node)
	case *ast.ConvertUsingExpr:
		return c.newCharacterSetCast(c.Compile(node.Expr), node.Type, coercibilityColumn)
	case *ast.CollateExpr:
		return c.compileCollate(node)
	}
	return c.compileSpecialFunction(node)
}

func (c Compiler) compileAll(nodes ...ast.Expr) []*Expression {
	compiled := make([]*Expression, len(nodes))
	for index, node := range nodes {
		compiled[index] = c.Compile(node)
	}
	return compiled
}

// compileChain appends the operands of nested ANDs, or of nested ORs.
func (c Compiler) compileChain(operands []*Expression, node ast.Expr, operator expression.Operator) []*Expression {
	if and, ok := node.(*ast.AndExpr); ok && operator == expression.And {
		return c.compileChain(c.compileChain(operands, and.Left, operator), and.Right, operator)
	}
	if or, ok := node.(*ast.OrExpr); ok && operator == expression.Or {
		return c.compileChain(c.compileChain(operands, or.Left, operator), or.Right, operator)
	}
	return append(operands, c.CompileCondition(node))
}

func (c Compiler) failUnsupported(node ast.Expr) *Expression {
	return c.Fail(syntax.NewUnsupportedError("the expression %.60q", ast.String(node)))
}

func (c Compiler) failColumnCount(expectedCount int) *Expression {
	return c.Fail(sqlerror.New(sqlerror.OperandColumnCount, "Operand should contain %d column(s)", expectedCount))
}

// newLiteral returns a constant that has the session's collation if it is a string.
func (c Compiler) newLiteral(value Value) *Expression {
	literal := NewConstant(value)
	if value.Kind() == rowcodec.KindString {
		literal.Collation = c.Collation
	}
	return literal
}

func (c Compiler) compileLiteral(node *ast.SQLVal) *Expression {
	value, ok := Value{}, false
	switch text := node.Val; node.Type {
	case ast.StrVal:
		value, ok = rowcodec.NewText(text), true
	case ast.IntVal, ast.FloatVal:
		value, ok = rowcodec.ParseNumber(string(text))
	case ast.HexNum, ast.HexVal:
		data, err := decodeHex(strings.TrimPrefix(strings.ToLower(string(text)), "0x"))
		value, ok = rowcodec.NewHex(data), err == nil
	case ast.BitVal:
		var number big.Int
		_, ok = number.SetString("0"+string(text), 2)
		value = rowcodec.NewHex(number.FillBytes(make([]byte, (len(text)+7)/8)))
	case ast.ValArg:
		index := GetParameterIndex(node)
		if index < 0 || index >= len(c.Parameters) {
			return c.Fail(sqlerror.New(sqlerror.Syntax, "syntax error: placeholder %.20s has no value", text))
		}
		value, ok = c.Parameters[index], true
	}
	if !ok {
		return c.Fail(sqlerror.New(sqlerror.IllegalValue, "Illegal value '%.60s' found during parsing", node.Val))
	}
	literal := c.newLiteral(value)
	literal.isParameter = node.Type == ast.ValArg
	return literal
}

// IsVariable reports whether name is a user or system variable.
func IsVariable(name *ast.ColName) bool {
	return strings.HasPrefix(GetVariableText(name), "@")
}

// GetVariableText returns a variable as it was written.
func GetVariableText(name *ast.ColName) string {
	if name.Qualifier.IsEmpty() {
		return name.Name.String()
	}
	return name.Qualifier.Name.String() + "." + name.Name.String()
}

func (c Compiler) compileVariable(node *ast.ColName) *Expression {
	for _, field := range c.FieldVariables {
		if node.Name.EqualString(field.Name) {
			return field.Expression
		}
	}
	name, scope, _, err := ast.VarScope(GetVariableText(node))
	if err != nil {
		return c.Fail(sqlerror.New(sqlerror.Syntax, "syntax error: %v", err))
	}
	value, err := c.Session.GetVariable(name, scope)
	if err != nil {
		return c.Fail(err)
	}
	return c.newLiteral(value)
}

// getConstantValue evaluates an operand that a result type depends on. The result is NULL unless it isKnown.
func (c Compiler) getConstantValue(operand *Expression) Value {
	if c.err != nil || !operand.isKnown() {
		return Value{}
	}
	value, err := operand.Evaluate()
	if err != nil {
		c.Fail(err)
	}
	return value
}
