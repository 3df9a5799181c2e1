package ddl

import (
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// applyChecks accepts only the constraints that a column's type enforces: CHECK (json_valid(c)), which
// is how MariaDB writes a JSON column, and CHECK (c >= 0), which Django adds to an unsigned integer.
func applyChecks(table *protocol.Table, conditions ...ast.Expr) error {
	for _, condition := range conditions {
		if !enforceByType(table, condition) {
			return syntax.NewUnsupportedError("CHECK constraints, which it cannot enforce; remove the CHECK clause")
		}
	}
	return nil
}

// enforceByType reports whether the type of a column, which it may change to JSON, implies condition.
func enforceByType(table *protocol.Table, condition ast.Expr) bool {
	switch node := ast.StripParentheses(condition).(type) {
	case *ast.Comparison:
		if column := findOperandColumn(table, node.Left); column != nil {
			columnType, err := rowcodec.NewType(column.Type)
			return err == nil && columnType.ValueKind == rowcodec.KindUint &&
				node.Operator == ">=" && ast.Format(node.Right) == "0"
		}
	case *ast.Call:
		if node.Name != "json_valid" || len(node.Arguments) != 1 {
			return false
		}
		column := findOperandColumn(table, node.Arguments[0])
		if kind := column.GetType().GetKind(); kind == protocol.TypeKind_TYPE_TEXT || kind == protocol.TypeKind_TYPE_JSON {
			column.Type = &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_JSON}
			return true
		}
	}
	return false
}

// findOperandColumn returns nil unless operand names a column of table.
func findOperandColumn(table *protocol.Table, operand ast.Expr) *protocol.Column {
	if name, ok := operand.(*ast.Column); ok {
		return findColumn(table, name.Name)
	}
	return nil
}
