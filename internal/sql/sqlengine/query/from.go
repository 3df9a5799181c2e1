package query

import (
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/plan"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// fromClause is a compiled FROM clause or one operand of a join.
type fromClause struct {
	tables []*table
	// fields are the columns that * selects and that need no qualifier.
	fields []scalar.Field
	group  plan.Group
}

// findTables returns the tables that qualifier can stand for. Tables of different databases can share a name.
func (f *fromClause) findTables(qualifier ast.TableName) (found []*table) {
	for _, candidate := range f.tables {
		if strings.EqualFold(candidate.source.Alias, qualifier.Name) && (qualifier.Database == "" ||
			candidate.schema == nil || strings.EqualFold(candidate.getDatabase(), qualifier.Database)) {
			found = append(found, candidate)
		}
	}
	return found
}

// getDatabase returns "" for a derived table.
func (t *table) getDatabase() string {
	if t.schema == nil {
		return ""
	}
	return t.schema.Table.Database
}

func (f *fromClause) listQualifiedFields(qualifier ast.TableName) (fields []scalar.Field) {
	for _, found := range f.findTables(qualifier) {
		fields = append(fields, found.getVisibleFields()...)
	}
	return fields
}

// getVisibleFields omits the row id of a table without a declared primary key.
func (t *table) getVisibleFields() []scalar.Field {
	if t.viewFields != nil {
		return t.viewFields
	} else if t.schema == nil {
		return t.fields
	}
	return t.fields[:t.schema.Table.CountVisibleColumns()]
}

func newSingleTableClause(only *table) fromClause {
	return fromClause{tables: []*table{only}, fields: only.getVisibleFields(), group: plan.Group{Members: []*plan.Member{{Table: only}}}}
}

// compileFrom compiles a comma-separated list of tables. privilege is required
// on each stored table.
func (s *scope) compileFrom(nodes ast.TableList, privilege accounts.Privilege) fromClause {
	var result fromClause
	for _, node := range nodes {
		if s.Err() == nil {
			result = s.combineClauses(result, s.compileTableExpression(node, privilege), false)
		}
	}
	return result
}

func (s *scope) compileTableExpression(node ast.TableExpr, privilege accounts.Privilege) fromClause {
	switch node := node.(type) {
	case ast.TableList:
		return s.compileFrom(node, privilege)
	case *ast.Join:
		return s.compileJoin(node, privilege)
	}
	reference := node.(*ast.Table)
	if reference.Query == nil {
		return s.compileTableName(reference, privilege)
	}
	return s.compileDerivedTable(reference.Alias, func() *scalar.Relation {
		return s.renameFields(s.compileSibling(reference.Query), reference.Columns)
	})
}

// compileDerivedTable makes a table of the relation that compile returns.
//
// Invariant: the block reads the same rows from a volatile table each time. Where the block can run
// repeatedly, the table therefore keeps its rows, and does not make the enclosing subqueries volatile.
func (s *scope) compileDerivedTable(alias string, compile func() *scalar.Relation) fromClause {
	s.refuseTemplate()
	previousCount, previousTableCount := s.VolatileNodeCount, len(s.storedTables)
	derived := s.newDerivedTable(alias, compile())
	derived.baseTables = s.storedTables[previousTableCount:]
	derived.isVolatile = s.VolatileNodeCount > previousCount
	if derived.isVolatile && len(derived.relation.OuterSources) == 0 && s.mayRunRepeatedly() {
		derived.isMaterialized, s.VolatileNodeCount = true, previousCount
		s.materializedCount++
	}
	return newSingleTableClause(derived)
}

func (s *scope) compileTableName(reference *ast.Table, privilege accounts.Privilege) fromClause {
	name, alias := reference.Name, reference.Alias
	if name.Database == "" {
		if found := s.findCommonTable(name.Name); found != nil {
			return s.compileDerivedTable(alias, func() *scalar.Relation { return s.compileCommonTable(found) })
		}
		if strings.EqualFold(name.Name, "dual") {
			return fromClause{}
		}
	}
	if clause, isView := s.compileView(reference); isView {
		return s.bindViewColumns(name, clause)
	}
	relation, err := s.getTables().ResolveSystemTable(name)
	if relation != nil {
		s.IsReusable = false // The relation holds its rows.
		return newSingleTableClause(s.newDerivedTable(alias, relation))
	}
	var schema *rowcodec.Schema
	if err == nil {
		schema, err = s.resolveTable(name, privilege)
	}
	if err != nil {
		s.Fail(err)
		return fromClause{}
	}
	stored := s.newStoredTable(alias, schema)
	stored.compileVirtualColumns()
	stored.hasAlias, stored.baseTables = reference.HasAlias, []*table{stored}
	s.storedTables = append(s.storedTables, stored)
	return s.bindViewColumns(name, newSingleTableClause(stored))
}

// renameFields applies the column list of a derived table.
func (s *scope) renameFields(relation *scalar.Relation, names []string) *scalar.Relation {
	if len(names) > 0 && len(names) != len(relation.Fields) {
		s.Fail(sqlerror.New(sqlerror.ColumnListMismatch, "the column list has %d names, but the query has %d columns", len(names), len(relation.Fields)))
		return relation
	}
	for index, name := range names {
		relation.Fields[index].Name = name
	}
	for index, field := range relation.Fields {
		if s.CheckCompilation() != nil {
			break
		}
		if findField(relation.Fields, field.Name) != index {
			s.Fail(sqlerror.New(sqlerror.DuplicateColumn, "Duplicate column name '%s'", field.Name))
		}
	}
	return relation
}

func newDuplicateAliasError(alias string) error {
	return sqlerror.New(sqlerror.DuplicateAlias, "Not unique table/alias: '%s'", alias)
}

// combineClauses joins two clauses, without a condition so far.
func (s *scope) combineClauses(left, right fromClause, isRightOptional bool) fromClause {
	for _, added := range right.tables {
		if slices.ContainsFunc(left.findTables(ast.TableName{Name: added.source.Alias}), func(other *table) bool {
			return other.getDatabase() == added.getDatabase()
		}) {
			s.Fail(newDuplicateAliasError(added.source.Alias))
		}
		added.source.IsOptional = added.source.IsOptional || isRightOptional
	}
	result := fromClause{tables: slices.Concat(left.tables, right.tables), fields: slices.Concat(left.fields, right.fields)}
	if len(result.tables) > 1 {
		s.refuseTemplate()
	}
	if len(result.tables) > plan.MaxTableCount {
		s.Fail(sqlerror.New(sqlerror.TooManyTables, "Too many tables; a join can use at most %d", plan.MaxTableCount))
	}
	if isRightOptional && len(right.tables) == 0 { // The limit on tables must also limit the members of a plan.Group.
		s.Fail(syntax.NewUnsupportedError("an outer join with DUAL"))
	}
	if isRightOptional {
		right.group = plan.Group{Members: []*plan.Member{{Kind: plan.LeftJoin, Group: new(right.group)}}}
	}
	result.group.Members = slices.Concat(left.group.Members, right.group.Members)
	result.group.Conditions = slices.Concat(left.group.Conditions, right.group.Conditions)
	return result
}

func (s *scope) compileJoin(node *ast.Join, privilege accounts.Privilege) fromClause {
	left := s.compileTableExpression(node.Left, privilege)
	if s.Err() != nil {
		return fromClause{}
	}
	right := s.compileTableExpression(node.Right, privilege)
	if node.IsStraight {
		for _, joined := range right.tables {
			joined.straightJoinPredecessors = append(joined.straightJoinPredecessors, left.tables...)
		}
	}
	writtenFields := slices.Concat(left.fields, right.fields)
	if node.Side == "right" {
		left, right = right, left
	}
	isOuter := node.Side != ""
	result := s.combineClauses(left, right, isOuter)
	result.fields = writtenFields

	var conditions []*scalar.Expression
	if node.On != nil {
		s.from = result
		conditions = s.compileCondition(node.On, "on clause")
		if !isOuter {
			s.innerJoinClauses = append(s.innerJoinClauses, node.On)
		}
	} else if node.IsNatural || len(node.Using) > 0 {
		result.fields, conditions = s.mergeCommonColumns(left.fields, right.fields, node.Using)
	}
	group := &result.group
	if isOuter {
		group = group.Members[len(group.Members)-1].Group
	}
	group.Conditions = append(group.Conditions, conditions...)
	return result
}

// mergeCommonColumns compiles USING, or a natural join if names is empty.
func (s *scope) mergeCommonColumns(left, right []scalar.Field, names []string) (fields []scalar.Field, conditions []*scalar.Expression) {
	s.clause = "from clause"
	for _, name := range names {
		if s.CheckCompilation() != nil {
			break
		}
		if findField(left, name) < 0 || findField(right, name) < 0 {
			s.failUnknownColumn(&ast.Column{Name: name})
		}
	}
	var leftOnly []scalar.Field
	right = slices.Clone(right)
	for _, field := range left {
		if s.CheckCompilation() != nil {
			break
		}
		isListed := slices.ContainsFunc(names, func(name string) bool { return strings.EqualFold(name, field.Name) })
		index := findField(right, field.Name)
		if findField(fields, field.Name) >= 0 {
			s.failAmbiguousColumn(field.Name)
		}
		if index < 0 || len(names) > 0 && !isListed {
			leftOnly = append(leftOnly, field)
			continue
		}
		s.ReserveColumns(2) // A comparison has about the size of its operands.
		s.refuseDroppedColumn(field.Expression)
		s.refuseDroppedColumn(right[index].Expression)
		fields = append(fields, field)
		conditions = append(conditions, s.getCompiler().NewComparison(expression.Equal, field.Expression, right[index].Expression))
		if right = slices.Delete(right, index, index+1); findField(right, field.Name) >= 0 {
			s.failAmbiguousColumn(field.Name)
		}
	}
	return slices.Concat(fields, leftOnly, right), conditions
}
