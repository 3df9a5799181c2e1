package sqlengine

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ddl"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// setVariables evaluates all values first. It changes the variables only
// if every assignment is valid.
func (x *execution) setVariables(statement *syntax.Set) error {
	if statement.NamesCollation != "" {
		if _, err := ddl.ResolveCollation(statement.NamesCharacterSet, statement.NamesCollation, ""); err != nil {
			return err
		}
	}
	assignments := statement.Assignments
	if slices.ContainsFunc(assignments, isGlobalAssignment) {
		return x.setGlobalVariables(assignments)
	}
	setsAutocommit := slices.ContainsFunc(assignments, isAutocommitAssignment)
	values, types, err := x.evaluateAssignments(assignments)
	for _, assignment := range assignments {
		if isAutocommitAssignment(assignment) {
			err = cmp.Or(x.checkVariablesKnown(assignment.Value), err)
		}
	}
	if err != nil {
		if setsAutocommit && sqlerror.HasCode(convertError(err), sqlerror.Retryable) {
			x.skippedAutocommit = autocommitUnknown
		}
		return err
	}
	changed, next, overrides := x.settings, x.next, map[string]rowcodec.Value{}
	maps.Copy(overrides, x.systemVariables)
	for index, assignment := range assignments {
		switch name, scope := assignment.Name, assignment.Scope; {
		case scope == ast.ScopeUser:
		case isNextTransactionAssignment(assignment):
			scratch := changed
			err = x.setSystemVariable(&scratch, maps.Clone(overrides), name, values[index])
			err = cmp.Or(err, x.checkNoTransaction())
			next = cmp.Or(next, &changed.characteristics).withVariable(name, scratch.characteristics)
		default:
			err = x.setSystemVariable(&changed, overrides, name, values[index])
			next = next.withVariable(name, changed.characteristics)
		}
		if err != nil {
			return err
		}
	}
	if setsAutocommit && changed.isAutocommit {
		if err := x.checkAutocommitOn(); err != nil {
			return err
		}
	}
	for index, assignment := range assignments {
		if assignment.Scope != ast.ScopeUser {
			continue
		}
		if err := x.setUserVariable(assignment.Name, scalar.NewVariable(values[index], types[index])); err != nil {
			return err
		}
	}
	x.next = next
	if err := x.installSettings(changed, overrides); err != nil {
		return err
	}
	if setsAutocommit {
		x.skippedAutocommit = 0
	}
	for _, assignment := range assignments {
		if assignment.Scope != ast.ScopeUser {
			delete(x.skippedVariables, systemVariablePrefix+assignment.Name)
			if !isNextTransactionAssignment(assignment) {
				x.reportVariable(assignment.Name)
			}
		}
	}
	return nil
}

// isNextTransactionAssignment reports whether assignment lacks SESSION, and so means the same as SET TRANSACTION.
func isNextTransactionAssignment(assignment syntax.VariableAssignment) bool {
	return assignment.Scope == ast.ScopeDefault && (assignment.Name == "transaction_isolation" || assignment.Name == "transaction_read_only")
}

func isAutocommitAssignment(assignment syntax.VariableAssignment) bool {
	return assignment.Name == "autocommit" && assignment.Scope != ast.ScopeUser
}

func (x *execution) installSettings(changed settings, overrides map[string]rowcodec.Value) error {
	if changed.isAutocommit && !x.settings.isAutocommit {
		if err := x.commitAndKeepAccessMode(x.ctx); err != nil {
			x.skippedAutocommit = autocommitOn // The client may have queued writes that it never commits.
			return err
		}
	}
	_, disablesCache := overrides["hotsplit_plan_cache"]
	_, limitsSelects := overrides["sql_select_limit"]
	changed.allowsPlanCache = !disablesCache && !limitsSelects
	x.settings, x.systemVariables = changed, overrides
	x.reportCharacterSet()
	return nil
}

func (x *execution) evaluateAssignments(assignments []syntax.VariableAssignment) ([]rowcodec.Value, []scalar.Type, error) {
	nodes := make([]ast.Expr, len(assignments))
	for index, assignment := range assignments {
		nodes[index] = assignment.Value
		if _, isDefault := assignment.Value.(*ast.Default); isDefault {
			nodes[index] = &ast.Variable{Name: assignment.Name, Scope: ast.ScopeGlobal}
		}
	}
	return x.evaluateAll(nodes...)
}

func (x *execution) setSystemVariable(
	changed *settings, overrides map[string]rowcodec.Value, name string, value rowcodec.Value,
) error {
	if (name == "last_insert_id" || name == "identity") && value.Kind().IsInteger() {
		x.lastInsertID = value.Uint()
		return nil
	}
	return changed.assignVariable(overrides, name, value)
}

// assignVariable checks value, applies it to s, and keeps it in overrides unless it is the built-in default.
func (s *settings) assignVariable(overrides map[string]rowcodec.Value, name string, value rowcodec.Value) error {
	native, err := getDefaultVariable(name)
	if err == nil {
		value, err = convertVariable(name, value, native)
	}
	if err == nil {
		value, err = s.setVariable(name, value)
	}
	switch {
	case err != nil:
		return err
	case strings.EqualFold(value.String(), scalar.NewValue(native).String()):
		delete(overrides, name)
	case slices.Contains(fixedVariables, name):
		return syntax.NewUnsupportedError("a value of @@%s other than %s", name, scalar.NewValue(native))
	default:
		overrides[name] = scalar.CloneValue(value)
	}
	return nil
}

// convertVariable checks that a variable can be set, to the type of defaultValue.
func convertVariable(name string, value rowcodec.Value, defaultValue any) (rowcodec.Value, error) {
	if getVariableDefinitions()[name].isReadOnly {
		return value, sqlerror.New(sqlerror.ReadOnlyVariable, "Variable '%s' is a read only variable", name)
	}
	isValid := len(value.Text()) <= maxSystemVariableBytes
	switch _, isSwitch := defaultValue.(bool); {
	case isSwitch:
		index := slices.Index([]string{"0", "1", "off", "on", "false", "true"}, strings.ToLower(value.String()))
		if index >= 0 {
			return rowcodec.NewInt(int64(index % 2)), nil
		}
		isValid = false
	case scalar.NewValue(defaultValue).Kind().IsInteger():
		isValid = value.Kind().IsInteger() && value.ToDouble() >= 0 &&
			value.Uint() <= max(math.MaxUint32, scalar.NewValue(defaultValue).Uint())
	case strings.HasSuffix(name, "_isolation"):
		levels := []string{"READ-UNCOMMITTED", "READ-COMMITTED", "REPEATABLE-READ", "SERIALIZABLE"}
		isValid = slices.Contains(levels, strings.ToUpper(value.String()))
	}
	if !isValid {
		return value, sqlerror.New(sqlerror.WrongVariableValue,
			"Variable '%s' can't be set to the value of '%.64s'", name, value)
	}
	return value, nil
}
