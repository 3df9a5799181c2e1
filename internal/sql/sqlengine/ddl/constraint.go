package ddl

import (
	"cmp"
	"slices"
	"strings"
	"unicode"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// minCheckBytes is a lower bound on the encoded size of a constraint: two tags, two lengths and a name.
const minCheckBytes = 5

// addChecks makes two forms part of their column's type, which keeps its writes at the stores: CHECK (json_valid(c)), which is how
// MariaDB writes a JSON column, and CHECK (c >= 0), which Django adds to an unsigned integer. It also checks that table can keep those that it has.
func addChecks(table *protocol.Table, checks []*syntax.Check) error {
	if len(checks)*minCheckBytes > catalog.MaxDefinitionBytes {
		return sqlerror.New(sqlerror.TooManyColumns,
			"%d CHECK constraints exceed the maximum of %d bytes for a table definition", len(checks), catalog.MaxDefinitionBytes)
	}
	checksByName := indexChecks(table)
	var unnamedChecks []*protocol.ColumnCheck
	firstNumber := catalog.GetHighestCheckNumber(table) + 1
	for _, node := range checks {
		column, kind := classifyCheck(table, node.Condition)
		check, owner := &protocol.ColumnCheck{Kind: kind}, &table.Checks
		if column != nil && canEnforce(column, kind) && !node.IsNotEnforced && strings.EqualFold(cmp.Or(node.Column, column.Name), column.Name) {
			owner = &column.Checks
		} else {
			var err error
			if check, err = newExpressionCheck(table, node); err != nil {
				return err
			}
			column = nil
		}
		check.Name = node.Name
		if node.Name == "" {
			unnamedChecks = append(unnamedChecks, check)
		} else if err := catalog.ValidateName(node.Name, sqlerror.WrongIndexName); err != nil {
			return err
		} else if _, isUsed := checksByName[foldCase(node.Name)]; isUsed {
			return sqlerror.New(sqlerror.DuplicateCheckName, "Duplicate check constraint name '%s'.", node.Name)
		}
		*owner = append(*owner, check)
		checksByName[foldCase(node.Name)] = ownedCheck{column, check}
	}
	catalog.GenerateCheckNames(table, unnamedChecks, firstNumber) // The explicit names take precedence.
	for _, column := range table.Columns {
		for _, check := range column.Checks {
			if !canEnforce(column, check.Kind) {
				return syntax.NewUnsupportedError("CHECK '%s' with this type of column '%s'; add DROP CHECK", check.Name, column.Name)
			}
		}
	}
	return nil
}

// foldCase returns one result for exactly the names that strings.EqualFold equates.
func foldCase(name string) string {
	return strings.Map(func(character rune) rune {
		for unicode.SimpleFold(character) > character {
			character = unicode.SimpleFold(character)
		}
		return character
	}, name)
}

// classifyCheck returns a nil column unless condition has one of the supported forms.
func classifyCheck(table *protocol.Table, condition ast.Expr) (*protocol.Column, protocol.ColumnCheck_Kind) {
	switch node := ast.StripParentheses(condition).(type) {
	case *ast.Comparison:
		if node.Operator == ">=" && ast.Format(node.Right) == "0" {
			return findOperandColumn(table, node.Left), protocol.ColumnCheck_NOT_NEGATIVE
		}
	case *ast.Call:
		if node.Name == "json_valid" && len(node.Arguments) == 1 {
			return findOperandColumn(table, node.Arguments[0]), protocol.ColumnCheck_VALID_JSON
		}
	}
	return nil, 0
}

func canEnforce(column *protocol.Column, kind protocol.ColumnCheck_Kind) bool {
	if kind == protocol.ColumnCheck_VALID_JSON {
		return column.Type.Kind == protocol.TypeKind_TYPE_TEXT || column.Type.Kind == protocol.TypeKind_TYPE_JSON
	}
	columnType, err := rowcodec.NewType(column.Type)
	return err == nil && columnType.ValueKind == rowcodec.KindUint
}

// findOperandColumn returns nil unless operand names a column of table.
func findOperandColumn(table *protocol.Table, operand ast.Expr) *protocol.Column {
	if name, ok := operand.(*ast.Column); ok {
		return findColumn(table, name.Name)
	}
	return nil
}

// ownedCheck has a nil column if check is in Table.Checks.
type ownedCheck struct {
	column *protocol.Column
	check  *protocol.ColumnCheck
}

// indexChecks returns the constraints of table by the foldCase of their names.
func indexChecks(table *protocol.Table) map[string]ownedCheck {
	checksByName := map[string]ownedCheck{}
	for _, check := range table.Checks {
		checksByName[foldCase(check.Name)] = ownedCheck{check: check}
	}
	for _, column := range table.Columns {
		for _, check := range column.Checks {
			checksByName[foldCase(check.Name)] = ownedCheck{column, check}
		}
	}
	return checksByName
}

// CheckText is a CHECK constraint with its condition in SQL.
type CheckText struct {
	Name, Condition string
	IsNotEnforced   bool
}

// ListChecks returns the CHECK constraints of table that SQL shows, by name.
func ListChecks(table *protocol.Table) (checks []CheckText) {
	for _, column := range table.Columns {
		for _, check := range column.Checks {
			checks = append(checks, CheckText{Name: check.Name, Condition: formatColumnCondition(column, check)})
		}
	}
	for _, check := range table.Checks {
		if !check.IsPending {
			checks = append(checks, CheckText{check.Name, check.Sql, check.IsNotEnforced})
		}
	}
	slices.SortFunc(checks, func(left, right CheckText) int {
		return strings.Compare(strings.ToLower(left.Name), strings.ToLower(right.Name))
	})
	return checks
}

func (c CheckText) format() string {
	text := "CONSTRAINT " + ast.QuoteName(c.Name) + " CHECK (" + c.Condition + ")"
	if c.IsNotEnforced {
		text += " /*!80016 NOT ENFORCED */"
	}
	return text
}

func formatColumnCondition(column *protocol.Column, check *protocol.ColumnCheck) string {
	if check.Kind == protocol.ColumnCheck_VALID_JSON {
		return "json_valid(" + ast.QuoteName(column.Name) + ")"
	}
	return "(" + ast.QuoteName(column.Name) + " >= 0)"
}
