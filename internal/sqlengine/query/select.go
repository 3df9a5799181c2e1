package query

import (
	"slices"
	"strconv"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sqlengine/syntax"
	"github.com/hotsplit/hotsplit/internal/sqlerror"
)

// maxResultColumnCount is MySQL's limit on the columns of a table.
const maxResultColumnCount = 4096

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
	s.recordLock(node.Lock)
	s.declareCommonTables(node.With)
	s.from = s.compileFrom(node.From, accounts.PrivilegeSelect)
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
	result.isDistinct, result.countsAllRows = node.QueryOpts.Distinct, node.QueryOpts.SQLCalcFoundRows

	s.from.group.plan(false)
	runRows := s.from.group.run
	if s.grouping.isNeeded() {
		runRows = s.grouping.run
		s.grouping.pushHints()
	} else if len(s.windows.functions) == 0 {
		result.pushHints(&s.from.group, len(having) == 0)
	}
	runFiltered := func(emit func() error) error { return runRows(filterRows(having, emit)) }
	result.runInput = runFiltered
	if len(s.windows.functions) > 0 {
		result.runInput = func(emit func() error) error { return s.windows.run(runFiltered, emit) }
	}
	return &scalar.Relation{Fields: s.selectList, OuterSources: s.outerSources, Run: result.run}
}

// recordLock notes a locking clause. A transaction validates all of its reads, so
// the clause matters only outside one.
func (s *scope) recordLock(lock *ast.Lock) {
	if lock == nil || lock.Type == "" {
		return
	}
	if s.IsLocking = true; strings.HasSuffix(lock.Type, " skip locked") {
		s.Fail(syntax.NewUnsupportedError("SKIP LOCKED: transactions are optimistic and hold no row locks"))
	}
}

func (s *scope) compileSelectList(items ast.SelectExprs) {
	s.clause = "field list"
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
	column, isColumn := item.Expr.(*ast.ColName)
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

// findSelectPosition returns the index in the select list of an ORDER BY or
// GROUP BY item that is a position, or -1.
func (s *scope) findSelectPosition(node ast.Expr) int {
	literal, ok := node.(*ast.SQLVal)
	if !ok || literal.Type != ast.IntVal || literal.Val[0] == '-' {
		return -1
	}
	position, err := strconv.Atoi(string(literal.Val))
	if err != nil || position < 1 || position > len(s.selectList) {
		s.failUnknownColumn(ast.NewColName(string(literal.Val)))
		return -1
	}
	return position - 1
}

func (s *scope) compileGroupBy(nodes ast.GroupBy) {
	s.clause, s.aliasRule = "group statement", aliasesLast
	for _, node := range nodes {
		var key *scalar.Expression
		if index := s.findSelectPosition(node); index >= 0 {
			key = s.selectList[index].Expression
		} else {
			key = s.compile(node)
		}
		if slices.Contains(key.Sources, s.grouping.results) || slices.Contains(key.Sources, s.windows.results) {
			s.Fail(sqlerror.New(sqlerror.CannotGroupOn, "Can't group on '%s'", ast.String(node)))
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
