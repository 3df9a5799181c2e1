package sqlengine

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ddl"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// setVariables evaluates all values first. It changes the variables only
// if every assignment is valid.
func (x *execution) setVariables(statement *syntax.Set) (err error) {
	if statement.NamesCollation != "" {
		if _, err := ddl.ResolveCollation(statement.NamesCharacterSet, statement.NamesCollation, ""); err != nil {
			return err
		}
	}
	assignments := expandSetNames(statement)
	values := make([]rowcodec.Value, len(assignments))
	for index, assignment := range assignments {
		if values[index], err = x.evaluateAssignment(assignment); err != nil {
			return err
		}
	}
	changed, next, overrides := x.settings, x.next, map[string]rowcodec.Value{}
	maps.Copy(overrides, x.systemVariables)
	for index, assignment := range assignments {
		switch name := assignment.Name.Name.Lowered(); assignment.Scope {
		case ast.SetScope_User:
		case ast.SetScope_None, ast.SetScope_Session:
			err = x.setSystemVariable(&changed, overrides, name, values[index])
			next = next.withVariable(name, changed.characteristics)
		case syntax.NextTransactionScope:
			scratch := changed
			err = x.setSystemVariable(&scratch, maps.Clone(overrides), name, values[index])
			err = cmp.Or(err, x.checkNoTransaction())
			next = cmp.Or(next, &changed.characteristics).withVariable(name, scratch.characteristics)
		default:
			err = syntax.NewUnsupportedError(
				"SET GLOBAL or PERSIST, which would affect only one router; set the session's variable")
		}
		if err != nil {
			return err
		}
	}
	for index, assignment := range assignments {
		if assignment.Scope != ast.SetScope_User {
			continue
		}
		if err := x.setUserVariable(assignment.Name.Name.String(), values[index]); err != nil {
			return err
		}
	}
	x.next = next
	return x.installSettings(changed, overrides)
}

func (x *execution) installSettings(changed settings, overrides map[string]rowcodec.Value) error {
	if changed.isAutocommit && !x.settings.isAutocommit {
		if err := x.commitAndKeepAccessMode(x.ctx); err != nil {
			return err
		}
	}
	_, disablesCache := overrides["hotsplit_plan_cache"]
	_, limitsSelects := overrides["sql_select_limit"]
	changed.allowsFastPath = !disablesCache && !limitsSelects && !changed.keepsZeroID &&
		changed.mode == syntax.Mode{} && changed.location == time.UTC
	x.settings, x.systemVariables = changed, overrides
	x.reportCharacterSet()
	return nil
}

// expandSetNames replaces SET NAMES and SET CHARACTER SET by what they assign.
func expandSetNames(statement *syntax.Set) (assignments ast.SetVarExprs) {
	add := func(name string, value ast.Expr) {
		assignments = append(assignments, &ast.SetVarExpr{Name: ast.NewColName(name), Expr: value})
	}
	for _, assignment := range statement.Assignments {
		name := assignment.Name.Name.Lowered()
		if assignment.Scope == ast.SetScope_User || name != "names" && name != "charset" {
			assignments = append(assignments, assignment)
			continue
		}
		for _, name := range []string{"character_set_client", "character_set_results", "character_set_connection"} {
			add(name, assignment.Expr)
		}
		if assignment.Name.Name.EqualString("charset") {
			add("collation_connection", ast.NewColName("@@collation_database"))
		} else if statement.NamesCollation != "" {
			add("collation_connection", ast.NewStrVal([]byte(statement.NamesCollation)))
		}
	}
	return assignments
}

func (x *execution) evaluateAssignment(assignment *ast.SetVarExpr) (rowcodec.Value, error) {
	if assignment.Scope != ast.SetScope_User {
		if _, isDefault := assignment.Expr.(*ast.Default); isDefault {
			return expressionSession{x}.GetVariable(assignment.Name.Name.String(), ast.SetScope_Global)
		}
		if word, ok := assignment.Expr.(*ast.ColName); ok && !scalar.IsVariable(word) {
			return rowcodec.NewString(word.Name.String()), nil
		}
	}
	return x.evaluate(assignment.Expr)
}

func (x *execution) setSystemVariable(
	changed *settings, overrides map[string]rowcodec.Value, name string, value rowcodec.Value,
) error {
	if (name == "last_insert_id" || name == "identity") && value.Kind().IsInteger() {
		x.lastInsertID = value.Uint()
		return nil
	}
	native, err := getDefaultVariable(name)
	if err == nil {
		value, err = convertVariable(name, value, native)
	}
	if err == nil {
		value, err = changed.setVariable(name, value)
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
			(name == "sql_select_limit" || value.Uint() <= math.MaxUint32)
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
