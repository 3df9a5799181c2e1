package scalar

import (
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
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
	variable := c.newInput(func() (Value, error) { return c.Session.GetUserVariable(node.Name).Value, nil })
	getType := func() Type { return c.Session.GetUserVariable(node.Name).getType(c.Environment) }
	compiledType := getType()
	c.AddGuard(func() bool { return getType() == compiledType })
	variable.Type = compiledType
	return variable
}
