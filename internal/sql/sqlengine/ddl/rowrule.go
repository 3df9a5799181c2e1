package ddl

import (
	"cmp"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// A row rule is the expression of a CHECK constraint or of a generated column. The catalog has its text, and the ids
// of the columns in the order of ast.ListColumnNames. As in MySQL, those columns cannot be renamed.

// sessionFunctions depend on more than their arguments.
var sessionFunctions = strings.Fields(`now current_timestamp localtime localtimestamp sysdate curdate current_date curtime current_time
	utc_date utc_time utc_timestamp unix_timestamp rand random_bytes uuid uuid_short sleep benchmark user current_user session_user system_user current_role
	database schema version connection_id found_rows row_count last_insert_id get_lock release_lock release_all_locks is_free_lock is_used_lock`)

// ruleErrors holds the codes that differ between the two kinds of rules.
type ruleErrors struct{ function, subquery, variable sqlerror.Code }

var (
	checkErrors      = ruleErrors{sqlerror.FunctionInCheck, sqlerror.SubqueryInCheck, sqlerror.VariableInCheck}
	generationErrors = ruleErrors{sqlerror.FunctionInGeneration, sqlerror.SubqueryInGeneration, sqlerror.VariableInGeneration}
)

// checkDeterminism refuses a rule whose value does not follow from its row. subject names the rule.
func checkDeterminism(root ast.Expr, subject string, codes ruleErrors) (err error) {
	ast.Walk(root, func(node ast.Expr) {
		switch node := node.(type) {
		case *ast.Call:
			if slices.Contains(sessionFunctions, node.Name) {
				err = cmp.Or[error](err, sqlerror.New(codes.function, "Expression of %s contains a disallowed function: %s.", subject, node.Name))
			} else if node.Over != nil {
				err = cmp.Or[error](err, sqlerror.New(sqlerror.InvalidWindowFunction, "You cannot use the window function '%s' in this context.", node.Name))
			}
		case *ast.Subquery, *ast.Inserted, *ast.Default, *ast.Parameter:
			err = cmp.Or[error](err, sqlerror.New(codes.subquery, "Expression of %s contains a disallowed function.", subject))
		case *ast.Variable:
			err = cmp.Or[error](err, sqlerror.New(codes.variable, "Expression of %s cannot refer to a user or system variable.", subject))
		}
	})
	return err
}

// resolveRuleColumns returns the columns that the stored text of a rule reads, or the first name that table lacks.
func resolveRuleColumns(table *protocol.Table, sql string) (columns []*protocol.Column, unknownName string, err error) {
	node, err := syntax.ParseExpression(sql)
	if err != nil {
		return nil, "", err
	}
	columnsByListedName := map[string]*protocol.Column{}
	ast.Walk(node, func(part ast.Expr) { // It precedes the listing, whose time is quadratic in the distinct names.
		name, isColumn := part.(*ast.Column)
		if !isColumn || unknownName != "" {
			return
		}
		column, listedName := findColumn(table, name.Name), strings.ToLower(name.Name)
		if other := columnsByListedName[listedName]; column == nil {
			unknownName = name.Name
		} else if other != nil && other != column {
			err = syntax.NewUnsupportedError("an expression with both '%s' and '%s', which are equal in lower case", other.Name, column.Name)
		}
		columnsByListedName[listedName] = column
	})
	if unknownName != "" || err != nil {
		return nil, unknownName, err
	}
	for _, name := range ast.ListColumnNames(node) {
		columns = append(columns, columnsByListedName[name])
	}
	return columns, "", nil
}

// findLostColumn returns the name of the first of columnIDs that the alteration drops or renames, or "".
func (a *alteration) findLostColumn(columnIDs []uint32) string {
	for _, id := range columnIDs {
		if name := a.current.FindColumnByID(id).Name; !strings.EqualFold(a.final.FindColumnByID(id).GetName(), name) {
			return name
		}
	}
	return ""
}

// setGeneration leaves the column ids to resolveGenerations.
func setGeneration(column *protocol.Column, node *syntax.ColumnDefinition) error {
	if node.Default != nil || node.OnUpdate != nil || node.IsAutoIncrement {
		return sqlerror.New(sqlerror.WrongUsage, "Incorrect usage of DEFAULT, ON UPDATE or AUTO_INCREMENT and generated column '%s'", node.Name)
	}
	column.Generation = &protocol.Generation{Sql: ast.FormatForDefinition(node.Generation.Expression), IsVirtual: !node.Generation.IsStored}
	return checkDeterminism(node.Generation.Expression, "generated column '"+node.Name+"'", generationErrors)
}

// resolveGenerations follows the definition of all columns and the primary key of table.
func resolveGenerations(table *protocol.Table) error {
	for position, column := range table.Columns {
		if column.Generation == nil {
			continue
		} else if column.Generation.IsVirtual && slices.Contains(table.PrimaryKeyColumnIds, column.Id) && !table.HasPromotedKey && !table.HasRowID() {
			return errVirtualPrimaryKey
		}
		inputs, unknownName, err := resolveRuleColumns(table, column.Generation.Sql)
		if err != nil {
			return err
		} else if unknownName != "" {
			return sqlerror.New(sqlerror.UnknownColumn, "Unknown column '%s' in 'generated column function'", unknownName)
		}
		column.Generation.ColumnIds = nil
		for _, input := range inputs {
			if input.AutoIncrement {
				return sqlerror.New(sqlerror.AutoIncrementInGeneration, "Generated column '%s' cannot refer to auto-increment column.", column.Name)
			} else if input.Generation != nil && slices.Index(table.Columns, input) >= position {
				return sqlerror.New(sqlerror.LaterGeneratedColumn, "Generated column can refer only to generated columns defined prior to it.")
			}
			column.Generation.ColumnIds = append(column.Generation.ColumnIds, input.Id)
		}
	}
	return nil
}

var errVirtualPrimaryKey = newUnsupportedGenerationError("Defining a virtual generated column as primary key")

func newUnsupportedGenerationError(operation string) error {
	return sqlerror.New(sqlerror.UnsupportedGeneration, "'%s' is not supported for generated columns.", operation)
}

// alterRules follows alterColumns. It drops a CHECK with its only column, and keeps the columns of the other rules.
func (a *alteration) alterRules() error {
	a.final.Checks = slices.DeleteFunc(a.final.Checks, func(check *protocol.ColumnCheck) bool {
		return len(check.ColumnIds) == 1 && a.final.FindColumnByID(check.ColumnIds[0]) == nil
	})
	for _, check := range a.final.Checks {
		if name := a.findLostColumn(check.ColumnIds); name != "" {
			return sqlerror.New(sqlerror.CheckUsesColumn, "Check constraint '%s' uses column '%s', hence column cannot be dropped or renamed.", check.Name, name)
		} else if slices.ContainsFunc(check.ColumnIds, func(id uint32) bool {
			return a.final.FindColumnByID(id).AutoIncrement && !a.current.FindColumnByID(id).AutoIncrement
		}) {
			return sqlerror.New(sqlerror.AutoIncrementInCheck, "Check constraint '%s' cannot refer to an auto-increment column.", check.Name)
		}
	}
	for _, column := range a.final.Columns {
		if name := a.findLostColumn(column.Generation.GetColumnIds()); name != "" {
			return sqlerror.New(sqlerror.GenerationUsesColumn, "Column '%s' has a generated column dependency.", name)
		}
		if old := a.current.FindColumnByID(column.Id); old != nil && old.Generation.GetIsVirtual() != column.Generation.GetIsVirtual() {
			return newUnsupportedGenerationError("Changing the STORED status")
		} else if column.Generation != nil && column.DefaultSql != "" {
			return sqlerror.New(sqlerror.WrongUsage, "Incorrect usage of DEFAULT and generated column '%s'", column.Name)
		}
	}
	return resolveGenerations(a.final)
}

// newExpressionCheck returns an unnamed constraint for table.Checks.
func newExpressionCheck(table *protocol.Table, node *syntax.Check) (*protocol.ColumnCheck, error) {
	subject := "check constraint '" + cmp.Or(node.Name, ast.Format(node.Condition)) + "'"
	if err := checkDeterminism(node.Condition, subject, checkErrors); err != nil {
		return nil, err
	} else if !mayBeBoolean(node.Condition) {
		return nil, newNonBooleanError(subject)
	}
	check := &protocol.ColumnCheck{Kind: protocol.ColumnCheck_EXPRESSION, Sql: ast.FormatForDefinition(node.Condition), IsNotEnforced: node.IsNotEnforced}
	inputs, unknownName, err := resolveRuleColumns(table, check.Sql)
	isOtherColumn := func(input *protocol.Column) bool { return !strings.EqualFold(input.Name, node.Column) }
	switch {
	case err != nil:
		return nil, err
	case node.Column != "" && (unknownName != "" || slices.ContainsFunc(inputs, isOtherColumn)):
		return nil, sqlerror.New(sqlerror.ColumnCheckUsesOtherColumn, "Column %s references other column.", subject)
	case unknownName != "":
		return nil, sqlerror.New(sqlerror.UnknownColumnInCheck, "The %s refers to non-existing column '%s'.", subject, unknownName)
	case slices.ContainsFunc(inputs, (*protocol.Column).GetAutoIncrement):
		return nil, sqlerror.New(sqlerror.AutoIncrementInCheck, "The %s cannot refer to an auto-increment column.", subject)
	}
	for _, input := range inputs {
		check.ColumnIds = append(check.ColumnIds, input.Id)
	}
	return check, nil
}

// booleanFunctions are those that MySQL accepts as a whole CHECK.
var booleanFunctions = strings.Fields(`isnull strcmp regexp_like json_valid json_contains json_contains_path json_overlaps json_schema_valid
	is_uuid is_ipv4 is_ipv6 is_ipv4_compat is_ipv4_mapped`)

func newNonBooleanError(subject string) error {
	return sqlerror.New(sqlerror.NonBooleanCheck, "An expression of non-boolean type specified to a %s.", subject)
}

// isBoolean reports whether MySQL accepts condition as a CHECK.
func isBoolean(condition ast.Expr) bool {
	switch node := ast.StripParentheses(condition).(type) {
	case *ast.Case, *ast.Collate:
		return false
	case *ast.Call:
		return slices.Contains(booleanFunctions, node.Name)
	}
	return mayBeBoolean(condition)
}

// mayBeBoolean reports whether a dump of an earlier release can have condition as a CHECK.
func mayBeBoolean(condition ast.Expr) bool {
	switch node := ast.StripParentheses(condition).(type) {
	case *ast.Column, *ast.Cast, ast.Tuple:
		return false
	case *ast.Literal:
		return node.IsBoolean
	case *ast.Binary:
		return node.Operator == "xor"
	case *ast.Unary:
		return node.Operator == "not" || node.Operator == "!"
	}
	return true
}

// setEnforcement applies ALTER CHECK.
func setEnforcement(checksByName map[string]ownedCheck, clause *syntax.AlterCheck) error {
	switch owned := checksByName[foldCase(clause.Name)]; {
	case owned.check == nil && clause.IsAnyConstraint:
		return newUnknownConstraintError(clause.Name)
	case owned.check == nil:
		return newUnknownCheckError(clause.Name)
	case owned.column != nil && !clause.IsEnforced:
		return syntax.NewUnsupportedError("NOT ENFORCED for CHECK '%s', which is part of its column's type; drop it", clause.Name)
	default:
		owned.check.IsNotEnforced = !clause.IsEnforced
		return nil
	}
}

func newUnknownCheckError(name string) error {
	return sqlerror.New(sqlerror.UnknownCheck, "Check constraint '%s' is not found in the table.", name)
}

func newUnknownConstraintError(name string) error {
	return sqlerror.New(sqlerror.UnknownConstraint, "Constraint '%s' does not exist.", name)
}

// DescribeRule returns the text of a rule as information_schema has it.
func DescribeRule(sql string) string { return expressionEscaper.Replace(sql) }
