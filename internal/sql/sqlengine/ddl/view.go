package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/sql/lexer"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// FormatCreateView returns the text of SHOW CREATE VIEW, whose clauses dump tools expect in this order.
func FormatCreateView(view *protocol.View) string {
	text := fmt.Sprintf("CREATE ALGORITHM=%s DEFINER=%s@%s SQL SECURITY %s VIEW %s",
		cmp.Or(view.Algorithm, "UNDEFINED"), ast.QuoteName(view.DefinerUser), ast.QuoteName(view.DefinerHost), FormatSecurity(view), ast.QuoteName(view.Name))
	if len(view.ColumnNames) > 0 {
		text += " (" + JoinQuotedNames(view.ColumnNames) + ")"
	}
	if text += " AS " + view.Sql; view.CheckOption != "" && !IsNeverUpdatable(view) { // Earlier releases accepted it.
		text += " WITH " + view.CheckOption + " CHECK OPTION"
	}
	return text
}

// FormatSecurity returns DEFINER or INVOKER.
func FormatSecurity(view *protocol.View) string {
	if view.IsInvokerSecurity {
		return "INVOKER"
	}
	return "DEFINER"
}

// JoinQuotedNames returns names as a list of identifiers.
func JoinQuotedNames(names []string) string {
	quoted := make([]string, len(names))
	for index, name := range names {
		quoted[index] = ast.QuoteName(name)
	}
	return strings.Join(quoted, ",")
}

// parseViewQuery returns nil if the query of view does not parse.
func parseViewQuery(view *protocol.View) ast.Query {
	parsed, err := syntax.Parse(view.Sql, syntax.Options{IsStored: true})
	if err != nil {
		return nil
	}
	query, _ := parsed.Node.(ast.Query)
	return query
}

// IsNeverUpdatable reports whether MySQL refuses a CHECK OPTION for view, whatever its tables are.
func IsNeverUpdatable(view *protocol.View) bool {
	block, isBlock := parseViewQuery(view).(*ast.Select)
	if !isBlock || view.Algorithm == "TEMPTABLE" || len(block.From) == 0 || hasOuterJoin(block.From) ||
		block.IsDistinct || len(block.GroupBy) > 0 || block.Having != nil || block.Limit != nil {
		return true
	}
	hasColumn, hasAggregate := false, false
	for _, item := range block.Items {
		_, isColumn := ast.StripParentheses(item.Expr).(*ast.Column)
		hasColumn = hasColumn || isColumn || item.Expr == nil
		ast.Walk(item.Expr, func(node ast.Expr) {
			call, isCall := node.(*ast.Call)
			hasAggregate = hasAggregate || isCall && (call.Over != nil || call.Name == "group_concat" || scalar.IsAggregate(call.Name))
		})
	}
	return hasAggregate || !hasColumn
}

func hasOuterJoin(node ast.TableExpr) bool {
	if join, isJoin := node.(*ast.Join); isJoin {
		return join.Side != "" || hasOuterJoin(join.Left) || hasOuterJoin(join.Right)
	}
	tables, _ := node.(ast.TableList)
	return slices.ContainsFunc(tables, hasOuterJoin)
}

// hasInnerQuery reports whether view has several query blocks.
func hasInnerQuery(view *protocol.View) bool {
	tokens, blockCount := lexer.Lexer{Text: view.Sql}, 0
	for tokens.ScanToken(); tokens.Kind != lexer.End && blockCount < 2; tokens.ScanToken() {
		if tokens.Is("SELECT") {
			blockCount++
		}
	}
	return blockCount > 1
}

// FormatViewInputName returns the Name of the protocol.View_Input for a table reference.
func FormatViewInputName(name ast.TableName) string {
	return strings.ToLower(ast.QuoteName(name.Database) + "." + ast.QuoteName(name.Name))
}

// parseViewInputName is the inverse of FormatViewInputName for a view in database.
func parseViewInputName(text, database string) ast.TableName {
	tokens := lexer.Lexer{Text: text}
	tokens.ScanToken()
	return ast.TableName{Database: cmp.Or(lexer.DecodeName(tokens.GetToken()), database), Name: lexer.DecodeName(text[tokens.End+1:])}
}

// RestrictViewInputs returns view, one of database, with a query that keeps its meaning if it is created on the current tables.
// listColumns returns the current columns of a table or view.
func RestrictViewInputs(database string, view *protocol.View, listColumns func(ast.TableName) []string) (_ *protocol.View, err error) {
	restricted := view.CloneVT()
	restricted.Sql, err = syntax.RestrictTableColumns(view.Sql, func(name ast.TableName) (visible, current []string) {
		index := slices.IndexFunc(view.Inputs, func(input *protocol.View_Input) bool { return input.Name == FormatViewInputName(name) })
		if index < 0 { // It is a common table expression.
			return nil, nil
		}
		name.Database = cmp.Or(name.Database, database)
		return view.Inputs[index].ColumnNames, listColumns(name)
	})
	return restricted, err
}

// IsSystemDatabase reports whether every MySQL server has a database with name.
func IsSystemDatabase(name string) bool {
	return slices.Contains([]string{"information_schema", "performance_schema", "mysql", "sys"}, strings.ToLower(name))
}
