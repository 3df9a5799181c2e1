package sqlengine

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sqlengine/ddl"
	"github.com/hotsplit/hotsplit/internal/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sqlengine/syntax"
	"github.com/hotsplit/hotsplit/internal/sqlerror"
)

// Limits on what one session stores.
const (
	maxVariableNameLength  = 64
	maxUserVariableCount   = 1000
	maxUserVariableBytes   = 16 << 20
	maxSystemVariableBytes = 4096
)

// variableDefaults adds to, and overrides, the library's registry of MySQL's
// system variables. A bool marks a switch.
var variableDefaults = map[string]any{
	"version": ServerVersion, "version_comment": "hotsplit", "license": "Apache-2.0", "max_allowed_packet": MaxPacketBytes,
	"sql_mode": defaultSQLMode, "lower_case_table_names": 2, "system_time_zone": "UTC", "sql_select_limit": uint64(math.MaxUint64),
	"collation_server": rowcodec.DefaultCollationName, "collation_database": rowcodec.DefaultCollationName,
	"group_concat_max_len": MaxPacketBytes, "local_infile": true, "secure_file_priv": nil, "query_cache_size": 0,
	"performance_schema": false, "log_bin": false, "timestamp": 0,
	"hotsplit_plan_cache": true, "hotsplit_check_inserts": true, "hotsplit_load_batch_rows": 0,
	"innodb_lock_wait_timeout": 50,
}

// fixedVariables would change results, so they accept only their defaults.
var fixedVariables = strings.Fields(`auto_increment_increment auto_increment_offset completion_type default_week_format
	div_precision_increment explicit_defaults_for_timestamp insert_id lc_time_names sql_auto_is_null sql_safe_updates timestamp`)

// getDefaultVariable returns a variable's value in a new session.
func getDefaultVariable(name string) (native any, err error) {
	native, found := getDefaultSettings().getVariable(name)
	if !found {
		native, found = variableDefaults[name]
	}
	if !found {
		var variable sql.SystemVariable
		if variable, native, found = sql.SystemVariables.GetGlobal(name); !found {
			return nil, sqlerror.New(sqlerror.UnknownSystemVariable, "Unknown system variable '%.64s'", name)
		}
		if _, isSwitch := variable.GetType().(types.SystemBoolType); isSwitch {
			native = scalar.NewValue(native).IsTrue()
		}
	}
	return native, nil
}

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
	if number, isInt := native.(int64); isInt {
		return uint64(number)
	}
	return scalar.NewValue(native).Uint()
}

func (s expressionSession) GetVariable(name string, scope ast.SetScope) (rowcodec.Value, error) {
	name = strings.ToLower(name)
	getVariable := s.getSystemVariable
	switch scope {
	case ast.SetScope_User:
		return s.getUserVariable(name), nil
	case ast.SetScope_Global:
		getVariable = getDefaultVariable
	}
	native, err := getVariable(name)
	return scalar.NewValue(native), err
}

func (s *Session) listVariables(isGlobal bool) [][]any {
	names := slices.Concat(slices.Collect(maps.Keys(sql.SystemVariables.GetAllGlobalVariables())), slices.Collect(maps.Keys(variableDefaults)))
	slices.Sort(names)
	var rows [][]any
	for _, name := range slices.Compact(names) {
		native, _ := s.getSystemVariable(name)
		if isGlobal {
			native, _ = getDefaultVariable(name)
		}
		text := string(scalar.NewValue(native).AppendText(nil))
		if isOn, isSwitch := native.(bool); isSwitch {
			text = map[bool]string{false: "OFF", true: "ON"}[isOn]
		}
		rows = append(rows, []any{name, text})
	}
	return rows
}

// normalizeVariableName makes @a, @A and @`a` one variable.
func normalizeVariableName(name string) string {
	return strings.ToLower(strings.Trim(strings.TrimPrefix(name, "@"), "`"))
}

func (s *Session) getUserVariable(name string) rowcodec.Value {
	return s.userVariables[normalizeVariableName(name)]
}

func (s *Session) setUserVariable(name string, value rowcodec.Value) error {
	name = normalizeVariableName(name)
	byteCount := len(value.Text())
	for otherName, other := range s.userVariables {
		if otherName != name {
			byteCount += len(other.Text())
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
		s.userVariables = map[string]rowcodec.Value{}
	}
	switch value.Kind() {
	case rowcodec.KindEnum, rowcodec.KindDate, rowcodec.KindDateTime, rowcodec.KindTime:
		value = rowcodec.NewString(value.String())
	case rowcodec.KindHex:
		value = rowcodec.NewBytes(value.Bytes())
	}
	s.userVariables[name] = scalar.CloneValue(value)
	return nil
}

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
			err = syntax.NewUnsupportedError("SET GLOBAL or PERSIST, which would affect only one router; set the session's variable")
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
		if name := assignment.Name.Name.Lowered(); assignment.Scope == ast.SetScope_User || name != "names" && name != "charset" {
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

func (x *execution) setSystemVariable(changed *settings, overrides map[string]rowcodec.Value, name string, value rowcodec.Value) error {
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
	variable, _, isStandard := sql.SystemVariables.GetGlobal(name)
	if isStandard && (variable.IsReadOnly() || variable.IsGlobalOnly()) || name == "max_allowed_packet" {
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
		isValid = value.Kind().IsInteger() && value.ToDouble() >= 0 && (name == "sql_select_limit" || value.Uint() <= math.MaxUint32)
	case strings.HasSuffix(name, "_isolation"):
		_, _, err := variable.GetType().Convert(context.Background(), value.String())
		isValid = err == nil
	}
	if !isValid {
		return value, sqlerror.New(sqlerror.WrongVariableValue, "Variable '%s' can't be set to the value of '%.64s'", name, value)
	}
	return value, nil
}
