package sqlengine

import (
	"maps"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// Limits on what one session stores.
const (
	maxVariableNameLength  = 64
	maxUserVariableCount   = 1000
	maxUserVariableBytes   = 16 << 20
	maxSystemVariableBytes = 4096
)

// fixedVariables would change results, so they accept only their defaults.
var fixedVariables = strings.Fields(`auto_increment_increment auto_increment_offset completion_type default_week_format
	div_precision_increment explicit_defaults_for_timestamp insert_id lc_time_names sql_auto_is_null sql_safe_updates timestamp
	block_encryption_mode character_set_filesystem check_constraint_checks default_table_encryption gtid_next max_join_size
	pseudo_thread_id rand_seed1 require_row_format resultset_metadata sql_if_exists sql_require_primary_key
	system_versioning_insert_history`)

// getSystemVariable returns an operand of scalar.NewValue. name is in lower case.
func (s *Session) getSystemVariable(name string) (any, error) {
	if native, found := s.settings.getVariable(name); found {
		return native, nil
	}
	switch name {
	case "last_insert_id", "identity":
		return s.lastInsertID, nil
	case "in_transaction":
		return s.InTransaction(), nil
	case "character_set_database", "collation_database":
		collation, err := rowcodec.LookupCollation(s.engine.watcher.Get().GetDatabase(s.database).GetCollation())
		if err != nil || name == "collation_database" {
			return collation.Name, err
		}
		return collation.CharacterSet, nil
	}
	native, err := getDefaultVariable(name)
	value, isSet := s.systemVariables[name]
	if _, isSwitch := native.(bool); isSet && isSwitch {
		return value.IsTrue(), nil
	} else if isSet {
		return value, nil
	}
	return native, err
}

func (s *Session) getNumericVariable(name string) uint64 {
	native, _ := s.getSystemVariable(name)
	return scalar.NewValue(native).Uint()
}

func (s expressionSession) GetVariable(name string, scope ast.VariableScope) (rowcodec.Value, error) {
	if native, found, err := s.readFeedVariable(name); found {
		return scalar.NewValue(native), err
	} else if name == snapshotIDVariable && scope != ast.ScopeGlobal {
		native, err := s.exportSnapshot()
		return scalar.NewValue(native), err
	}
	getVariable := s.getSystemVariable
	if scope == ast.ScopeGlobal {
		getVariable = s.engine.getGlobalVariable
	} else if s.skippedVariables[systemVariablePrefix+name] {
		s.hasReadSkippedVariable = true
	}
	native, err := getVariable(name)
	return scalar.NewValue(native), err
}

func newVariableTable(rows ...[]any) *scalar.Relation {
	return scalar.NewTable([]string{"Variable_name", "Value"}, rows)
}

func (x *execution) showVariables(node *syntax.Show) (*scalar.Relation, error) {
	var rows [][]any
	for _, name := range slices.Sorted(maps.Keys(getVariableDefinitions())) {
		// Drivers list all variables when they connect, which must not wait for the feed.
		if x.requiresFeedRead(name) {
			if isSelected, err := x.selectsVariable(node, name); err != nil {
				return nil, err
			} else if !isSelected {
				continue
			}
		}
		native, found, err := x.readFeedVariable(name)
		if err != nil {
			return nil, err
		} else if !found && node.IsGlobal {
			native, _ = x.engine.getGlobalVariable(name)
		} else if !found {
			native, _ = x.getSystemVariable(name)
		}
		rows = append(rows, []any{name, formatVariable(native)})
	}
	return newVariableTable(rows...), nil
}

// selectsVariable reports whether node has a LIKE or WHERE clause that name satisfies.
func (x *execution) selectsVariable(node *syntax.Show, name string) (isSelected bool, err error) {
	relation, err := x.filterShowResult(node, newVariableTable([]any{name, ""}))
	if err != nil || node.Like == nil && node.Where == nil {
		return false, err
	}
	err = relation.Run(func([]rowcodec.Value) error {
		isSelected = true
		return nil
	})
	return isSelected, err
}

// formatVariable returns a result of getSystemVariable as SHOW VARIABLES has it.
func formatVariable(native any) string {
	if isOn, isSwitch := native.(bool); isSwitch {
		return map[bool]string{false: "OFF", true: "ON"}[isOn]
	}
	return string(scalar.NewValue(native).AppendText(nil))
}

func (s expressionSession) GetUserVariable(name string) scalar.Variable {
	return s.getUserVariable(name)
}

func (s *Session) getUserVariable(name string) scalar.Variable {
	s.hasReadSkippedVariable = s.hasReadSkippedVariable || s.skippedVariables[name]
	return s.userVariables[name]
}

func (s *Session) setUserVariable(name string, variable scalar.Variable) error {
	byteCount := len(variable.Value.Text())
	for otherName, other := range s.userVariables {
		if otherName != name {
			byteCount += len(other.Value.Text())
		}
	}
	if _, exists := s.userVariables[name]; !exists && len(s.userVariables) == maxUserVariableCount || byteCount > maxUserVariableBytes || len(name) > maxVariableNameLength {
		return sqlerror.New(sqlerror.CapacityExceeded, "a session can have %d user variables with %d MiB in total and names of %d bytes",
			maxUserVariableCount, maxUserVariableBytes>>20, maxVariableNameLength)
	}
	if err := s.memory.TrySet(&s.charges.userVariables, byteCount); err != nil {
		return err
	}
	if s.userVariables == nil {
		s.userVariables = map[string]scalar.Variable{}
	}
	s.userVariables[strings.Clone(name)] = variable
	delete(s.skippedVariables, name)
	return nil
}

func (s expressionSession) ListAssignedVariables() []string {
	if s.parsed == nil {
		return nil
	}
	return s.parsed.AssignedVariables
}

func (s expressionSession) AssignUserVariable(name string, variable scalar.Variable) error {
	previous := s.userVariables[name]
	if err := s.setUserVariable(name, variable); err != nil {
		return err
	} else if s.replacedVariables == nil {
		s.replacedVariables = map[string]scalar.Variable{}
	}
	if _, isSaved := s.replacedVariables[name]; !isSaved {
		s.replacedVariables[name] = previous
	}
	return nil
}

// restoreUserVariables undoes the assignments of an attempt.
func (x *execution) restoreUserVariables() {
	for name, variable := range x.replacedVariables {
		x.userVariables[name] = variable
	}
	x.replacedVariables = nil
}
