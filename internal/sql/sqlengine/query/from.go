package query

import (
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// maxTableCount is MySQL's limit on the tables of one join.
const maxTableCount = 61

// fromClause is a compiled FROM clause or one operand of a join.
type fromClause struct {
	tables []*table
	// fields are the columns that * selects and that need no qualifier.
	fields []scalar.Field
	group  joinGroup
}

func (f *fromClause) findTable(name ast.TableName) *table {
	for _, candidate := range f.tables {
		if strings.EqualFold(candidate.source.Alias, name.Name.String()) && (name.DbQualifier.IsEmpty() ||
			candidate.schema == nil || strings.EqualFold(candidate.schema.Table.Database, name.DbQualifier.String())) {
			return candidate
		}
	}
	return nil
}

func (f *fromClause) listQualifiedFields(qualifier ast.TableName) []scalar.Field {
	if found := f.findTable(qualifier); found != nil {
		return found.getVisibleFields()
	}
	return nil
}

// getVisibleFields omits the row id of a table without a declared primary key.
func (t *table) getVisibleFields() []scalar.Field {
	if t.schema == nil {
		return t.fields
	}
	return t.fields[:t.schema.Table.CountVisibleColumns()]
}

func newSingleTableClause(only *table) fromClause {
	return fromClause{tables: []*table{only}, fields: only.getVisibleFields(), group: joinGroup{members: []*joinMember{{table: only}}}}
}

// compileFrom compiles a comma-separated list of tables. privilege is required
// on each stored table.
func (s *scope) compileFrom(nodes ast.TableExprs, privilege accounts.Privilege) fromClause {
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
	case *ast.ParenTableExpr:
		return s.compileFrom(node.Exprs, privilege)
	case *ast.JoinTableExpr:
		return s.compileJoin(node, privilege)
	case *ast.AliasedTableExpr:
		if node.AsOf != nil || node.Lateral || len(node.Partitions) > 0 {
			break
		}
		switch inner := node.Expr.(type) {
		case ast.TableName:
			return s.compileTableName(inner, node.As.String(), privilege)
		case *ast.Subquery:
			relation := s.renameFields(s.compileSibling(inner.Select, s.commonTables), inner.Columns)
			return newSingleTableClause(s.newDerivedTable(node.As.String(), relation))
		}
	}
	s.Fail(syntax.NewUnsupportedError("the table reference %.60q", ast.String(node)))
	return fromClause{}
}

func (s *scope) compileTableName(name ast.TableName, alias string, privilege accounts.Privilege) fromClause {
	if alias == "" {
		alias = name.Name.String()
	}
	if name.DbQualifier.IsEmpty() {
		if relation := s.compileCommonTable(name.Name.String()); relation != nil {
			return newSingleTableClause(s.newDerivedTable(alias, relation))
		}
		if strings.EqualFold(name.Name.String(), "dual") {
			return fromClause{}
		}
	}
	relation, err := s.Tables.ResolveSystemTable(name)
	if relation != nil {
		return newSingleTableClause(s.newDerivedTable(alias, relation))
	}
	var schema *rowcodec.Schema
	if err == nil {
		schema, err = s.Tables.ResolveTable(name, privilege)
	}
	if err != nil {
		s.Fail(err)
		return fromClause{}
	}
	stored := s.newStoredTable(alias, schema)
	s.storedTables = append(s.storedTables, stored)
	return newSingleTableClause(stored)
}

// renameFields applies the column list of a derived table.
func (s *scope) renameFields(relation *scalar.Relation, names ast.Columns) *scalar.Relation {
	if len(names) > 0 && len(names) != len(relation.Fields) {
		s.Fail(sqlerror.New(sqlerror.ColumnListMismatch, "the column list has %d names, but the query has %d columns", len(names), len(relation.Fields)))
		return relation
	}
	for index, name := range names {
		relation.Fields[index].Name = name.String()
	}
	for index, field := range relation.Fields {
		if findField(relation.Fields, field.Name) != index {
			s.Fail(sqlerror.New(sqlerror.DuplicateColumn, "Duplicate column name '%s'", field.Name))
		}
	}
	return relation
}

// combineClauses joins two clauses, without a condition so far.
func (s *scope) combineClauses(left, right fromClause, isRightOptional bool) fromClause {
	for _, added := range right.tables {
		name := ast.TableName{Name: ast.NewTableIdent(added.source.Alias)}
		if added.schema != nil && strings.EqualFold(added.source.Alias, added.schema.Table.Name) {
			name.DbQualifier = ast.NewTableIdent(added.schema.Table.Database)
		}
		if left.findTable(name) != nil {
			s.Fail(sqlerror.New(sqlerror.DuplicateAlias, "Not unique table/alias: '%s'", added.source.Alias))
		}
		added.source.IsOptional = added.source.IsOptional || isRightOptional
	}
	result := fromClause{tables: slices.Concat(left.tables, right.tables), fields: slices.Concat(left.fields, right.fields)}
	if len(result.tables) > maxTableCount {
		s.Fail(sqlerror.New(sqlerror.TooManyTables, "Too many tables; a join can use at most %d", maxTableCount))
	}
	if isRightOptional {
		right.group = joinGroup{members: []*joinMember{{optional: new(right.group)}}}
	}
	result.group.members = slices.Concat(left.group.members, right.group.members)
	result.group.conditions = slices.Concat(left.group.conditions, right.group.conditions)
	return result
}

func (s *scope) compileJoin(node *ast.JoinTableExpr, privilege accounts.Privilege) fromClause {
	if strings.Contains(node.Join, "full") {
		s.Fail(syntax.NewUnsupportedError("FULL JOIN"))
	}
	left := s.compileTableExpression(node.LeftExpr, privilege)
	if s.Err() != nil {
		return fromClause{}
	}
	right := s.compileTableExpression(node.RightExpr, privilege)
	writtenFields := slices.Concat(left.fields, right.fields)
	isRightJoin := strings.Contains(node.Join, "right")
	if isRightJoin {
		left, right = right, left
	}
	isOuter := isRightJoin || strings.Contains(node.Join, "left")
	result := s.combineClauses(left, right, isOuter)
	result.fields = writtenFields

	var conditions []*scalar.Expression
	if node.Condition.On != nil {
		s.from = result
		conditions = s.compileCondition(node.Condition.On, "on clause")
	} else if isNatural := strings.Contains(node.Join, "natural"); isNatural || len(node.Condition.Using) > 0 {
		result.fields, conditions = s.mergeCommonColumns(left.fields, right.fields, node.Condition.Using)
	}
	group := &result.group
	if isOuter {
		group = group.members[len(group.members)-1].optional
	}
	group.conditions = append(group.conditions, conditions...)
	return result
}

// mergeCommonColumns compiles USING, or a natural join if names is empty.
func (s *scope) mergeCommonColumns(left, right []scalar.Field, names ast.Columns) (fields []scalar.Field, conditions []*scalar.Expression) {
	s.clause = "from clause"
	for _, name := range names {
		if findField(left, name.String()) < 0 || findField(right, name.String()) < 0 {
			s.failUnknownColumn(&ast.ColName{Name: name})
		}
	}
	var leftOnly []scalar.Field
	right = slices.Clone(right)
	for _, field := range left {
		isListed := slices.ContainsFunc(names, func(name ast.ColIdent) bool { return name.EqualString(field.Name) })
		index := findField(right, field.Name)
		if findField(fields, field.Name) >= 0 {
			s.failAmbiguousColumn(field.Name)
		}
		if index < 0 || len(names) > 0 && !isListed {
			leftOnly = append(leftOnly, field)
			continue
		}
		fields = append(fields, field)
		conditions = append(conditions, s.getCompiler().NewComparison(expression.Equal, field.Expression, right[index].Expression))
		if right = slices.Delete(right, index, index+1); findField(right, field.Name) >= 0 {
			s.failAmbiguousColumn(field.Name)
		}
	}
	return slices.Concat(fields, leftOnly, right), conditions
}
