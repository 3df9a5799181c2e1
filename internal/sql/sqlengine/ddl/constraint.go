package ddl

import (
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

// addChecks accepts CHECK (json_valid(c)), which is how MariaDB writes a JSON column, and CHECK (c >= 0),
// which Django adds to an unsigned integer. It also checks that table can keep its present constraints.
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
		if column == nil || !canEnforce(column, kind) {
			return syntax.NewUnsupportedError("CHECK constraints, which it cannot enforce; remove the CHECK clause")
		}
		check := &protocol.ColumnCheck{Name: node.Name, Kind: kind}
		if node.Name == "" {
			unnamedChecks = append(unnamedChecks, check)
		} else if err := catalog.ValidateName(node.Name, sqlerror.WrongIndexName); err != nil {
			return err
		} else if _, isUsed := checksByName[foldCase(node.Name)]; isUsed {
			return sqlerror.New(sqlerror.DuplicateCheckName, "Duplicate check constraint name '%s'.", node.Name)
		}
		column.Checks = append(column.Checks, check)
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

type ownedCheck struct {
	column *protocol.Column
	check  *protocol.ColumnCheck
}

// indexChecks returns the constraints of table by the foldCase of their names.
func indexChecks(table *protocol.Table) map[string]ownedCheck {
	checksByName := map[string]ownedCheck{}
	for _, column := range table.Columns {
		for _, check := range column.Checks {
			checksByName[foldCase(check.Name)] = ownedCheck{column, check}
		}
	}
	return checksByName
}

// FormatCheckCondition returns the condition of a constraint of column.
func FormatCheckCondition(column *protocol.Column, check *protocol.ColumnCheck) string {
	if check.Kind == protocol.ColumnCheck_VALID_JSON {
		return "json_valid(" + ast.QuoteName(column.Name) + ")"
	}
	return "(" + ast.QuoteName(column.Name) + " >= 0)"
}
