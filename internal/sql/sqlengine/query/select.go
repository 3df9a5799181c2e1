package query

import (
	"slices"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// maxResultColumnCount is MySQL's limit on the columns of a table.
const maxResultColumnCount = 4096

const groupClause = "group statement"

func (s *scope) compileQuery(node ast.SelectStatement) *scalar.Relation {
	if s.Err() == nil {
		switch node := node.(type) {
		case *ast.Select:
			return s.compileSelect(node)
		case *ast.SetOp:
			return s.compileSetOperation(node)
		case *ast.ParenSelect:
			return s.compileQuery(node.Select)
		}
		s.Fail(syntax.NewUnsupportedError("the query %.60q", ast.String(node)))
	}
	return &scalar.Relation{Fields: []scalar.Field{{Expression: scalar.NewNull()}}}
}

func (s *scope) compileSelect(node *ast.Select) *scalar.Relation {
	s.declareCommonTables(node.With)
	s.from = s.compileFrom(node.From, accounts.PrivilegeSelect)
	s.recordLock(node.Lock, s.from.tables)
	s.compileWhere(node.Where)

	s.grouping = newGrouping(s)
	s.windows = newWindowStage(s, node.Window)
	s.compileSelectList(node.SelectExprs)
	s.compileGroupBy(node.GroupBy)
	var having []*scalar.Expression
	if node.Having != nil {
		s.aliasRule = aliasesFirst
		having = s.compileCondition(node.Having.Expr, "having clause")
	}
	result := s.compileOutput(node.OrderBy, node.Limit)
	s.output, result.isDistinct = result, node.QueryOpts.Distinct
	if node.QueryOpts.SQLCalcFoundRows && node != s.firstSelect {
		s.Fail(sqlerror.New(sqlerror.WrongOptionPlacement, "Incorrect usage/placement of 'SQL_CALC_FOUND_ROWS'"))
	}

	s.from.group.plan(false)
	runRows := s.from.group.run
	if s.grouping.isNeeded() {
		runRows = s.grouping.run
		s.grouping.pushHints()
		s.grouping.pushAggregation()
	} else if len(s.windows.functions) == 0 {
		result.pushHints(&s.from.group, len(having) == 0)
	}
	runFiltered := func(emit func() error) error { return runRows(filterRows(having, emit)) }
	result.runInput = runFiltered
	if len(s.windows.functions) > 0 {
		result.runInput = func(emit func() error) error { return s.windows.run(runFiltered, emit) }
	}
	usesTemporaryTable := len(s.grouping.keys) > 0 || result.isDistinct || len(s.windows.functions) > 0
	for index, projection := range result.projections {
		if usesTemporaryTable && !slices.Contains(projection.Sources, s.grouping.results) {
			result.projections[index] = projection.Materialize()
		}
	}
	return &scalar.Relation{
		Fields: s.selectList, Projections: result.projections, OuterSources: s.outerSources, Run: result.run,
		IsMergeable: !usesTemporaryTable && !s.grouping.isNeeded() && node.Limit == nil && len(s.from.tables) > 0,
	}
}

func (s *scope) compileSelectList(items ast.SelectExprs) {
	s.clause, s.aliasRule = "field list", aliasesInSubqueries
	for _, item := range items {
		switch item := item.(type) {
		case *ast.StarExpr:
			s.expandStar(item)
		case *ast.AliasedExpr:
			s.selectList = append(s.selectList, scalar.Field{Name: getItemName(item), Expression: s.compile(item.Expr)})
		default:
			s.Fail(syntax.NewUnsupportedError("the select item %.60q", ast.String(item)))
		}
		if len(s.selectList) > maxResultColumnCount {
			s.Fail(sqlerror.New(sqlerror.TooManyColumns, "Too many columns; a query can return at most %d", maxResultColumnCount))
			return
		}
	}
	if len(s.selectList) == 0 {
		s.selectList = []scalar.Field{{Expression: s.Fail(sqlerror.New(sqlerror.NoTablesUsed, "No tables used"))}}
	}
}

func (s *scope) expandStar(star *ast.StarExpr) {
	fields := s.from.fields
	if !star.TableName.IsEmpty() {
		if fields = s.from.listQualifiedFields(star.TableName); fields == nil {
			s.Fail(sqlerror.New(sqlerror.DropUnknownTable, "Unknown table '%s'", star.TableName.Name.String()))
		}
	}
	for _, field := range fields {
		s.retainColumn(field.Expression)
	}
	s.selectList = append(s.selectList, fields...)
}

func getItemName(item *ast.AliasedExpr) string {
	const maxNameLength = 255
	column, isColumn := scalar.StripParentheses(item.Expr).(*ast.ColName)
	name := item.InputExpression
	switch {
	case !item.As.IsEmpty():
		name = item.As.String()
	case isColumn && scalar.IsVariable(column):
		name = scalar.GetVariableText(column)
	case isColumn:
		name = column.Name.String()
	case name == "":
		name = ast.String(item.Expr)
	}
	return name[:min(len(name), maxNameLength)]
}

func (s *scope) compileGroupBy(nodes ast.GroupBy) {
	s.clause, s.aliasRule = groupClause, aliasesLast
	for _, node := range nodes {
		var key *scalar.Expression
		// Here a table's column takes precedence over a select item.
		name, isName := scalar.StripParentheses(node).(*ast.ColName)
		if index := s.findSortItem(node); index >= 0 && (!isName || len(s.findColumns(name)) != 1) {
			key = s.selectList[index].Expression
		} else {
			key = s.compile(node)
		}
		if s.isComputedFromGroups(key) {
			s.Fail(sqlerror.New(sqlerror.CannotGroupOn, "Can't group on '%s'", ast.String(node)))
		}
		if key.IsVolatile {
			// The select list would evaluate it again.
			s.Fail(syntax.NewUnsupportedError("GROUP BY %.60s, which is not deterministic", ast.String(node)))
		}
		s.grouping.keys = append(s.grouping.keys, key)
	}
}

// compileRowCount evaluates one operand of LIMIT.
func (s *scope) compileRowCount(node ast.Expr, defaultCount int) int {
	if node == nil || s.IsPreparing {
		return defaultCount
	}
	value, err := s.Evaluate(node)
	if value.Kind().IsString() || value.Kind() == rowcodec.KindDouble {
		// Some drivers bind every number as a string or a double.
		value, _ = rowcodec.ParseNumber(value.String())
	}
	if err == nil && (!value.Kind().IsInteger() || value.Kind() == rowcodec.KindInt && value.Int() < 0) {
		err = sqlerror.New(sqlerror.WrongArguments, "Incorrect arguments to LIMIT: expected a non-negative integer")
	}
	if err != nil {
		s.Fail(err)
		return 0
	}
	return int(min(value.Uint(), noLimit))
}

// getFirstSelect returns the leftmost query block of node, or nil.
func getFirstSelect(node ast.SelectStatement) *ast.Select {
	switch node := node.(type) {
	case *ast.SetOp:
		return getFirstSelect(node.Left)
	case *ast.ParenSelect:
		return getFirstSelect(node.Select)
	}
	first, _ := node.(*ast.Select)
	return first
}
