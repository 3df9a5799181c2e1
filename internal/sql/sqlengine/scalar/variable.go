package scalar

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// Variable is the content of a user variable.
type Variable struct {
	Value Value
	// collation is that of a string that is not binary.
	collation *rowcodec.Collation
	// yieldsCollation is described at Type.
	yieldsCollation bool
}

// NewVariable returns a copy of value, whose type is t, as a user variable holds it.
func NewVariable(value Value, t Type) Variable {
	switch kind := value.Kind(); {
	case value.IsJSON(), kind == rowcodec.KindEnum, kind.HasDate(), kind == rowcodec.KindTime:
		value = rowcodec.NewString(value.String())
	case kind == rowcodec.KindFloat, kind == rowcodec.KindDouble:
		value = rowcodec.NewDouble(value.ToDouble())
	case kind == rowcodec.KindHex:
		value = rowcodec.NewBytes(value.Bytes())
	}
	variable := Variable{Value: CloneValue(value)}
	if value.Kind() == rowcodec.KindString && t.Collation != rowcodec.BinaryCollation {
		variable.collation, variable.yieldsCollation = t.Collation, t.yieldsCollation || t.coercibility < coercibilityColumn
	}
	return variable
}

// getType gives a string the coercibility of a column, as MySQL does. A date was no string, and has that of a literal.
func (v Variable) getType(e *Environment) Type {
	result := getValueType(v.Value)
	switch {
	case v.collation != nil:
		result.Collation, result.coercibility, result.yieldsCollation = v.collation, coercibilityColumn, v.yieldsCollation
	case result.Kind == rowcodec.KindBytes:
		result.coercibility = coercibilityColumn
	case result.Kind == rowcodec.KindString:
		result.Collation = e.Collation
	}
	return result
}

func (c Compiler) compileVariable(node *ast.Variable) *Expression {
	if node.Scope != ast.ScopeUser {
		return c.applySessionCollation(c.newInput(func() (Value, error) { return c.Session.GetVariable(node.Name, node.Scope) }))
	}
	if field := c.Scope.ResolveFieldVariable(node.Name); field != nil {
		return field
	}
	if _, isAssigned := slices.BinarySearch(c.Session.ListAssignedVariables(), node.Name); isAssigned {
		return c.compileAssignedVariable(node.Name)
	}
	variable := c.newInput(func() (Value, error) { return c.Session.GetUserVariable(node.Name).Value, nil })
	getType := func() Type { return c.Session.GetUserVariable(node.Name).getType(c.Environment) }
	compiledType := getType()
	c.AddGuard(func() bool { return getType() == compiledType })
	variable.Type = compiledType
	return variable
}

// compileAssignment compiles "@name := operand", whose result is the variable's new value.
func (c Compiler) compileAssignment(name string, operand ast.Expr) *Expression {
	c.Scope.CheckAssignedVariable(name)
	source := c.Compile(operand)
	resultType := source.Type
	switch {
	case source.IsJSON || source.isTemporal() || source.Kind == rowcodec.KindEnum || source.Kind == rowcodec.KindHex:
		resultType = c.getResultType(source)
	case source.Kind.IsNumber():
		resultType = Type{Kind: source.Kind, Scale: source.Scale}
	}
	return newFunction(resultType, []*Expression{source.GetUnrounded(), newVolatileOperand()}, func(values []Value) (Value, error) {
		if err := c.Session.AssignUserVariable(name, NewVariable(values[0], source.Type)); err != nil {
			return Value{}, err
		}
		return resultType.Cast(values[0])
	})
}

// compileAssignedVariable reads a variable that changes during the statement. As in MySQL, its type is that of its
// value before the statement, and text for NULL. MySQL converts a later value in each context anew, so one that the
// type cannot hold is refused.
func (c Compiler) compileAssignedVariable(name string) *Expression {
	c.Scope.CheckAssignedVariable(name)
	c.IsReusable = false
	c.nonLiteralCount++
	resultType := c.Session.GetUserVariable(name).getType(c.Environment)
	if resultType.Kind == rowcodec.KindNull {
		resultType = c.getTextType()
	}
	return newFunction(resultType, []*Expression{newVolatileOperand()}, func([]Value) (Value, error) {
		value := c.Session.GetUserVariable(name).Value
		switch kind := value.Kind(); {
		case kind == rowcodec.KindNull, resultType.Kind.IsString() && (kind != rowcodec.KindBytes || resultType.isBinary()):
		case resultType.Kind == rowcodec.KindDouble && kind.IsNumber(), resultType.Kind.IsInteger() && kind == resultType.Kind:
		case resultType.Kind == rowcodec.KindDecimal && kind.IsExact() && value.Scale() <= resultType.Scale:
		case resultType.Kind == rowcodec.KindInt && kind == rowcodec.KindUint && value.Int() >= 0:
		default:
			return Value{}, syntax.NewUnsupportedError("reading @%s after := has changed its type to that of '%.40s'; SET it to such a value first", name, value)
		}
		return resultType.Cast(value)
	})
}
