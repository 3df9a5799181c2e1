package sqlengine

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// globalVariableTypes has the variables that SET GLOBAL accepts, with their types as parseDefault names them.
var globalVariableTypes = map[string]string{
	"max_execution_time": "integer", "innodb_lock_wait_timeout": "integer", "lock_wait_timeout": "integer", "wait_timeout": "integer",
	"long_query_time": "double", "transaction_isolation": "string", "sql_mode": "string", "time_zone": "string",
}

func isGlobalAssignment(assignment syntax.VariableAssignment) bool {
	return assignment.Scope == ast.ScopeGlobal
}

func resolveVariableAlias(name string) string {
	if suffix, isAlias := strings.CutPrefix(name, "tx_"); isAlias {
		return "transaction_" + suffix
	}
	return name
}

func parseGlobalVariables(source *accounts.Accounts) map[string]any {
	variables := map[string]any{}
	for _, variable := range source.ListGlobalVariables() {
		variables[variable.Name] = parseDefault(globalVariableTypes[variable.Name], variable.Value)
	}
	return variables
}

// getGlobalVariable returns a variable's value in a new session.
func (e *Engine) getGlobalVariable(name string) (native any, err error) {
	if native, found := e.getAccounts().globalVariables[resolveVariableAlias(name)]; found {
		return native, nil
	}
	return getDefaultVariable(name)
}

// applyGlobalVariables follows the reset of the session's variables.
func (s *Session) applyGlobalVariables() {
	for name, native := range s.engine.getAccounts().globalVariables {
		if s.systemVariables == nil {
			s.systemVariables = map[string]rowcodec.Value{}
		}
		changed := s.settings
		if err := changed.assignVariable(s.systemVariables, name, scalar.NewValue(native)); err != nil {
			s.engine.logger.Error("cannot apply a global variable", "name", name, "error", err)
			continue
		}
		s.settings = changed
	}
}

// setGlobalVariables saves all assignments or none. As in MySQL, it does not commit.
func (x *execution) setGlobalVariables(assignments []syntax.VariableAssignment) error {
	if len(assignments) == 1 && assignments[0].Name == "innodb_stats_auto_recalc" {
		return nil // A dump of all databases sets it, and there are no such statistics.
	}
	for _, assignment := range assignments {
		if !isGlobalAssignment(assignment) {
			return syntax.NewUnsupportedError("global and other variables in one SET")
		} else if globalVariableTypes[resolveVariableAlias(assignment.Name)] == "" {
			return syntax.NewUnsupportedError("SET GLOBAL %.64s; the variables with a settable global value are %s",
				assignment.Name, strings.Join(slices.Sorted(maps.Keys(globalVariableTypes)), ", "))
		}
	}
	values, _, err := x.evaluateAssignments(assignments)
	if err != nil {
		return err
	}
	statement, changed := &syntax.SetGlobalVariables{Values: map[string]*string{}}, *getDefaultSettings()
	for index, assignment := range assignments {
		name := resolveVariableAlias(assignment.Name)
		if err := x.checkVariablesKnown(assignment.Value); err != nil {
			return err
		} else if _, isDefault := assignment.Value.(*ast.Default); isDefault {
			statement.Values[name] = nil
		} else if statement.Values[name], err = changed.formatGlobalValue(name, values[index]); err != nil {
			return err
		}
	}
	if err := x.confirmAccess(); err != nil {
		return err
	} else if err := x.changeAccounts(statement); err != nil {
		return convertChangeError(err)
	}
	if changed.location != time.UTC || changed.keepsZeroID {
		x.diagnostics.addWarnings(1, sqlerror.New(sqlerror.Unknown,
			"sessions with a time zone other than UTC or with NO_AUTO_VALUE_ON_ZERO use more of the routers' CPU time"))
	}
	return nil
}

// formatGlobalValue checks value, applies it to s, and returns its canonical text.
func (s *settings) formatGlobalValue(name string, value rowcodec.Value) (*string, error) {
	overrides := map[string]rowcodec.Value{}
	if err := s.assignVariable(overrides, name, value); err != nil {
		return nil, err
	}
	native, err := getDefaultVariable(name)
	if name == "transaction_isolation" {
		native = s.isolation
	} else if canonical, differs := overrides[name]; differs {
		native = canonical
	}
	return new(formatVariable(native)), err
}
