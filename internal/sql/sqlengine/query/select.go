package query

import (
	"errors"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// maxResultColumnCount is MySQL's limit on the columns of a table.
const maxResultColumnCount = 4096

const (
	groupClause = "group statement"
	orderClause = "order clause"
)

func (s *scope) compileQuery(node ast.Query) *scalar.Relation {
	if s.Err() == nil {
		switch node := node.(type) {
		case *ast.Select:
			return s.compileSelect(node)
		case *ast.SetOperation:
			return s.compileSetOperation(node)
		}
	}
	return newPlaceholderRelation()
}

// newPlaceholderRelation returns the result of a compilation that has failed.
func newPlaceholderRelation() *scalar.Relation {
	return &scalar.Relation{Fields: []scalar.Field{{Expression: scalar.NewNull()}}}
}

func (s *scope) compileSelect(node *ast.Select) *scalar.Relation {
	previousVolatileCount, previousTableCount := s.VolatileNodeCount, len(s.storedTables)
	s.beginBlock()
	defer s.endBlock()
	s.declareCommonTables(node.With)
	s.from = s.compileFrom(node.From, accounts.PrivilegeSelect)
	for _, lock := range node.Locks {
		s.recordLock(lock)
	}
	s.compileWhere(node.Where)

	s.grouping = newGrouping(s)
	s.grouping.hasGroupBy = len(node.GroupBy) > 0
	s.windows, s.windowInputs = newWindowStage(s, node.Windows), scalar.FindWindowInputs(node)
	if s.RequiresFullGrouping {
		s.groupingCheck = &groupingCheck{anyValueDepth: s.AnyValueDepth}
	}
	if node.HasRollup {
		s.compileRollup(node)
	}
	s.compileSelectList(node.Items)
	s.windows.compileDefinitions()
	if node.IsOutsideQuery && s.grouping.isNeeded() {
		s.Fail(sqlerror.New(sqlerror.InvalidGroupFunction, "Invalid use of group function"))
	} else if node.IsOutsideQuery && len(s.windows.functions) > 0 {
		s.Fail(sqlerror.New(sqlerror.InvalidWindowFunction, "You cannot use a window function in this context"))
	}
	if !node.HasRollup {
		s.compileGroupBy(node.GroupBy)
	}
	var having []*scalar.Expression
	if node.Having != nil {
		s.aliasRule = aliasesFirst
		having = s.compileCondition(node.Having, "having clause")
		if slices.ContainsFunc(having, func(c *scalar.Expression) bool { return slices.Contains(c.Sources, s.windows.results) }) {
			s.Fail(sqlerror.New(sqlerror.IllegalWindowAlias,
				"You cannot use the alias of a window function in HAVING; filter in an enclosing query"))
		}
	}
	isGrouped := s.grouping.isNeeded()
	result := s.compileOutput(&node.QueryClauses)
	s.windows.compileDefinitions()
	if !isGrouped && s.grouping.isNeeded() {
		s.Fail(sqlerror.New(sqlerror.AggregateOrderWithoutGroups,
			"ORDER BY contains an aggregate function and applies to the result of a non-aggregated query"))
	}
	s.output, result.isDistinct = result, node.IsDistinct
	if node.CountsAllRows && node != s.firstSelect {
		s.Fail(sqlerror.New(sqlerror.WrongOptionPlacement, "Incorrect usage/placement of 'SQL_CALC_FOUND_ROWS'"))
	}

	if s.usedAssignedVariable != "" && (node.GroupBy != nil || node.Having != nil || node.IsDistinct || len(s.windows.functions) > 0) {
		s.refuseAssignedVariable()
	}
	s.checkGrouping(node)

	if s.sought != nil && s.VolatileNodeCount > previousVolatileCount && node.Limit == nil {
		s.restrictToSoughtValue()
	}
	s.from.markUnselectedTables(s.selectList)
	s.having, s.blockTables, s.hasLimit = having, s.storedTables[previousTableCount:], node.Limit != nil
	usesTemporaryTable := len(s.grouping.keys) > 0 || result.isDistinct || len(s.windows.functions) > 0
	result.hasSortedWindow = slices.ContainsFunc(s.windows.functions, func(f *windowFunction) bool { return len(f.partition)+len(f.order) > 0 })
	result.projectsAfterLimit = !usesTemporaryTable && slices.ContainsFunc(s.selectList, func(field scalar.Field) bool { return field.IsVolatile })
	for index, projection := range result.projections {
		if usesTemporaryTable && !projection.IsConstant() && !slices.Contains(projection.Sources, s.grouping.results) {
			result.projections[index] = projection.Materialize()
		}
	}
	relation := &scalar.Relation{
		Fields: s.selectList, Projections: result.projections, OuterSources: s.outerSources, Run: result.run,
		IsMergeable:      !usesTemporaryTable && !s.grouping.isNeeded() && node.Limit == nil && len(s.from.tables) > 0,
		IsOrdered:        len(node.OrderBy) > 0 || s.inheritsOrder(),
		HasImplicitGroup: s.grouping.isNeeded() && !s.grouping.hasGroupBy,
		AggregateSource:  s.grouping.results,
		IsSelectListOnly: len(s.from.tables) == 0 && node.Where == nil && node.Having == nil && node.Limit == nil,
		HasAtMostOneRow:  len(s.from.tables) == 0 || result.limit == 1 && result.offset == 0 || s.grouping.isNeeded() && !s.grouping.hasGroupBy,
	}
	if s.relation = relation; !s.isOutermost {
		s.defineRelation(relation, s)
	}
	if s.groupingCheck != nil && !node.HasRollup {
		if s.checkedBlocks == nil {
			s.checkedBlocks = map[*scalar.Relation]*scope{}
		}
		s.checkedBlocks[relation] = s
	}
	return relation
}

// restrictToSoughtValue keeps a volatile subquery of IN, which runs for each outer row, from evaluating all
// its rows each time. Without NULL on either side, the rows that differ from the left side do not matter.
func (s *scope) restrictToSoughtValue() {
	item := s.selectList[0].Expression
	if item.IsRequiredColumn() && s.sought.IsRequiredColumn() && item.Kind == s.sought.Kind && item.Collation == s.sought.Collation &&
		!s.grouping.isNeeded() && len(s.windows.functions) == 0 {
		equality := s.getCompiler().NewComparison(expression.Equal, item, s.importFrom(s.parent, s.sought))
		s.from.group.Conditions = append([]*scalar.Expression{equality}, s.from.group.Conditions...)
	}
}

func (s *scope) compileSelectList(items []ast.SelectItem) {
	s.clause, s.aliasRule = "field list", aliasesInSubqueries
	for _, item := range items {
		if item.Expr == nil {
			s.expandStar(item.Table)
		} else {
			value := s.compileTerm(item.Expr)
			s.selectList = append(s.selectList, scalar.Field{Name: s.getItemName(item, value), Expression: s.selectRollupKey(item.Name, value)})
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

func (s *scope) expandStar(qualifier ast.TableName) {
	fields := s.from.fields
	if !qualifier.IsEmpty() {
		if fields = s.from.listQualifiedFields(qualifier); fields == nil {
			s.Fail(sqlerror.New(sqlerror.DropUnknownTable, "Unknown table '%s'", qualifier.Name))
		}
	}
	if len(s.selectList) >= len(s.from.fields) { // The charge for the tables covers one use of each column.
		s.ReserveColumns(len(fields))
	}
	for _, field := range fields {
		if !s.isExistsOperand {
			s.refuseDroppedColumn(field.Expression)
		}
		if key := s.findRollupColumn(field.Expression); key != nil {
			field.Expression = s.selectRollupKey(field.Name, key)
		} else {
			s.retainColumn(field.Expression)
			s.recordUse(field)
		}
		s.selectList = append(s.selectList, field)
	}
}

func (s *scope) compileGroupBy(nodes []ast.Expr) {
	s.clause, s.aliasRule = groupClause, aliasesLast
	for _, node := range nodes {
		if s.CheckCompilation() != nil {
			return
		}
		var key *scalar.Expression
		// Here a table's column takes precedence over a select item, unless several tables have one, even by USING.
		name, isName := ast.StripParentheses(node).(*ast.Column)
		if index := s.findSortItem(node); index >= 0 && (!isName || s.from.countColumns(name.Name) != 1) {
			key = s.selectList[index].Expression
		} else {
			key = s.compile(node)
		}
		s.addGroupKey(node, key)
	}
}

func (s *scope) addGroupKey(node ast.Expr, key *scalar.Expression) {
	if s.isComputedFromGroups(key) {
		s.Fail(sqlerror.New(sqlerror.CannotGroupOn, "Can't group on '%s'", ast.Format(node)))
	}
	if key.IsVolatile {
		// The select list would evaluate it again.
		s.Fail(syntax.NewUnsupportedError("GROUP BY %.60s, which is not deterministic", ast.Format(node)))
	}
	s.grouping.keys = append(s.grouping.keys, key)
}

// countColumns returns how many columns of the tables have name, before USING merges any.
func (f *fromClause) countColumns(name string) (count int) {
	for _, joined := range f.tables {
		for _, field := range joined.fields {
			if strings.EqualFold(field.Name, name) {
				count++
			}
		}
	}
	return count
}

// bindRowCount sets *count to an operand of LIMIT in each execution, unless node is nil.
func (s *scope) bindRowCount(count *int, node ast.Expr) {
	s.bindCount(count, node, errInvalidRowCount)
}

var errInvalidRowCount = sqlerror.New(sqlerror.WrongArguments, "Incorrect arguments to LIMIT or a window function: expected a non-negative integer")

// bindCount is bindRowCount with the error errInvalid for a value that is no count.
func (s *scope) bindCount(count *int, node ast.Expr, errInvalid error) {
	if s.getTypePass().ResolveRowCount(node); node == nil || s.IsPreparing {
		return
	}
	if compiled := s.newScope().compile(node); s.Err() == nil {
		s.RunOnBind(func() (err error) {
			if *count, err = evaluateRowCount(compiled); errors.Is(err, errInvalidRowCount) {
				return errInvalid
			}
			return err
		})
	}
}

func evaluateRowCount(operand *scalar.Expression) (int, error) {
	value, err := operand.Evaluate()
	if value.Kind().IsString() || value.Kind() == rowcodec.KindDouble {
		// Some drivers bind every number as a string or a double.
		value, _ = rowcodec.ParseNumber(value.String())
	}
	if err == nil && (!value.Kind().IsInteger() || value.Kind() == rowcodec.KindInt && value.Int() < 0) {
		err = errInvalidRowCount
	}
	return int(min(value.Uint(), noLimit)), err
}

// getFirstSelect returns the leftmost query block of node.
func getFirstSelect(node ast.Query) *ast.Select {
	if operation, isOperation := node.(*ast.SetOperation); isOperation {
		return getFirstSelect(operation.Left)
	}
	return node.(*ast.Select)
}
