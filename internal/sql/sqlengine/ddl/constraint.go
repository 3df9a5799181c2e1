package ddl

import (
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// applyConstraint accepts only the constraints that a column's type enforces: CHECK (json_valid(c)), which
// is how MariaDB writes a JSON column, and CHECK (c >= 0), which Django adds to an unsigned integer.
func applyConstraint(table *protocol.Table, constraint *ast.ConstraintDefinition) error {
	if constraint == nil {
		return nil
	}
	check, isCheck := constraint.Details.(*ast.CheckConstraintDefinition)
	if !isCheck {
		return syntax.NewUnsupportedError("foreign keys, which it cannot enforce; remove the FOREIGN KEY clause")
	}
	if !enforceByType(table, check.Expr) {
		return syntax.NewUnsupportedError("CHECK constraints, which it cannot enforce; remove the CHECK clause")
	}
	return nil
}

// enforceByType reports whether the type of a column, which it may change to JSON, implies condition.
func enforceByType(table *protocol.Table, condition ast.Expr) bool {
	switch node := condition.(type) {
	case *ast.ParenExpr:
		return enforceByType(table, node.Expr)
	case *ast.ComparisonExpr:
		if column := findOperandColumn(table, node.Left); column != nil {
			columnType, err := rowcodec.NewType(column.Type)
			return err == nil && columnType.ValueKind == rowcodec.KindUint &&
				node.Operator == ast.GreaterEqualStr && ast.String(node.Right) == "0"
		}
	case *ast.FuncExpr:
		if node.Name.Lowered() != "json_valid" || len(node.Exprs) != 1 {
			return false
		}
		column := findOperandColumn(table, node.Exprs[0])
		if kind := column.GetType().GetKind(); kind == protocol.TypeKind_TYPE_TEXT || kind == protocol.TypeKind_TYPE_JSON {
			column.Type = &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_JSON}
			return true
		}
	}
	return false
}

// findOperandColumn returns nil unless operand names a column of table.
func findOperandColumn(table *protocol.Table, operand ast.SQLNode) *protocol.Column {
	switch node := operand.(type) {
	case *ast.AliasedExpr:
		return findOperandColumn(table, node.Expr)
	case *ast.ColName:
		return findColumn(table, node.Name.String())
	}
	return nil
}
