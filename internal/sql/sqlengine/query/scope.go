package query

import (
	"cmp"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// aliasRule says how a name in the current clause may refer to the select list.
type aliasRule uint8

const (
	aliasesHidden aliasRule = iota
	// aliasesInSubqueries lets a subquery in the select list refer to the items before it.
	aliasesInSubqueries
	aliasesLast
	aliasesFirst
)

// scope resolves the names of one query block. It implements scalar.Scope.
type scope struct {
	windowInputs scalar.WindowInputs
	*Statement
	parent       *scope
	commonTables *commonTable
	from         fromClause
	// outerSources are the sources of enclosing blocks that this block reads.
	outerSources []*scalar.Source

	// clause names the clause being compiled, for error messages.
	clause string
	// soughtColumns is set while a WHERE, ON or HAVING clause is compiled.
	soughtColumns *soughtColumns
	selectList    []scalar.Field
	aliasRule     aliasRule
	// grouping is set once the clauses that run before grouping are compiled.
	grouping        *grouping
	windows         *windowStage
	insideAggregate bool
	// groupingCheck is set with grouping, in the ONLY_FULL_GROUP_BY mode.
	groupingCheck *groupingCheck
	// observeColumn, unless nil, is called for each resolved reference to a column of this block's tables.
	observeColumn func(column termID, isFromSubquery bool)
	// innerJoinClauses are the ON clauses of the inner joins in from.
	innerJoinClauses []ast.Expr
	// subqueryBlocks, unless nil, receives the scope of each subquery of this block.
	subqueryBlocks map[ast.Query]*scope
	// inOperand is the left side of an IN in any clause whose subquery is this block, or nil.
	inOperand *scalar.Expression
	// unplannedConditions are those of WHERE and the inner joins. They are set only for the blocks in subqueryBlocks.
	unplannedConditions []*scalar.Expression
	// inserted is the proposed row of ON DUPLICATE KEY UPDATE.
	inserted *table
	// sought is the left side of an IN in WHERE whose subquery is this block, or nil.
	sought *scalar.Expression
	// fieldVariables are the user variables, with their "@", that LOAD DATA sets for each record.
	fieldVariables []scalar.Field
	// insertTarget is set while the VALUES of an INSERT are compiled.
	insertTarget *rowcodec.Schema
	// insertSource is the query whose tables ON DUPLICATE KEY UPDATE may refer to, or nil.
	insertSource *insertSource
	// output is set once a block that is a plain SELECT is compiled.
	output *output
	// usedAssignedVariable is a variable of this block that the statement assigns with ":=", or empty.
	usedAssignedVariable string
	// relation is the result of that block.
	relation *scalar.Relation
	blockPlan
	// isOutermost says that the rows of this block are those of FOUND_ROWS().
	isOutermost bool
	// isUnordered says that the block's consumer ignores the order of its rows, and isExistsOperand their values too.
	isUnordered, isExistsOperand bool
}

func (s *Statement) newScope() *scope {
	return &scope{Statement: s, clause: "field list"}
}

func (s *scope) newChild() *scope {
	child := s.newScope()
	child.parent, child.commonTables = s, s.commonTables
	return child
}

func (s *scope) getCompiler() scalar.Compiler {

	compiler := scalar.Compiler{Environment: s.Environment, Scope: s, WindowInputs: s.windowInputs}
	if s.grouping != nil && s.grouping.rollup != nil {
		compiler.Substitute = s.substituteRollupKey
	}
	return compiler

}

func (s *scope) compile(node ast.Expr) *scalar.Expression {
	return s.getCompiler().Compile(node)
}

func (s *scope) compileCondition(node ast.Expr, clause string) []*scalar.Expression {
	s.clause, s.soughtColumns = clause, &soughtColumns{condition: node}
	defer func() { s.soughtColumns = nil }()
	return scalar.SplitConjunction(s.getCompiler().CompileCondition(node))
}

func (s *scope) compileWhere(where ast.Expr) {
	if where != nil {
		s.from.group.Conditions = append(s.from.group.Conditions, s.compileCondition(where, "where clause")...)
	}
	if s.parent != nil && s.parent.subqueryBlocks != nil {
		s.unplannedConditions = slices.Clone(s.from.group.Conditions)
	}
}

// ResolveColumn searches this block, then the enclosing ones.
func (s *scope) ResolveColumn(name *ast.Column) *scalar.Expression {
	for owner := s; owner != nil; owner = owner.parent {
		if found := owner.findName(name, owner != s); found != nil {
			return s.importFrom(owner, found)
		}
	}
	if s.insertTarget != nil && s.insertTarget.FindColumn(name.Name) >= 0 {
		return s.Fail(syntax.NewUnsupportedError("a reference to column '%s' in VALUES", name.Name))
	}
	return s.failUnknownColumn(name)
}

// importFrom records that this block, and those between it and owner, depend on an expression of owner.
func (s *scope) importFrom(owner *scope, imported *scalar.Expression) *scalar.Expression {
	s.importSources(owner, imported.Sources)
	return imported
}

func (s *scope) importSources(owner *scope, sources []*scalar.Source) {
	for inner := s; inner != owner; inner = inner.parent {
		inner.outerSources = scalar.MergeSources(inner.outerSources, sources)
	}
}

func (s *scope) failUnknownColumn(name *ast.Column) *scalar.Expression {
	if s.viewPath != nil {
		return s.Fail(NewInvalidViewError(s.viewPath[0].Name))
	}
	text := name.Name
	if !name.Table.IsEmpty() {
		text = name.Table.Name + "." + text
	}
	return s.Fail(sqlerror.New(sqlerror.UnknownColumn, "Unknown column '%s' in '%s'", text, s.clause))
}

// findName returns nil if this block has no such column or select item.
func (s *scope) findName(name *ast.Column, isFromSubquery bool) *scalar.Expression {
	rule, columns := s.aliasRule, s.findColumns(name)
	if s.insideAggregate && rule != aliasesFirst || rule == aliasesInSubqueries && !isFromSubquery {
		rule = aliasesHidden
	}
	if s.insertSource != nil {
		columns = append(columns, s.insertSource.carryColumns(name)...)
	}
	switch {
	case rule == aliasesFirst && !s.insideAggregate && !isFromSubquery:
		found := s.findHavingName(name, columns)
		return cmp.Or(s.findRollupColumn(found), found)
	case len(columns) > 1:
		return s.failAmbiguousColumn(name.Name)
	case len(columns) == 1:
		if key := s.findRollupColumn(columns[0]); key != nil {
			return key
		}
		s.retainColumn(columns[0])
		s.recordUse(scalar.Field{Name: name.Name, Expression: columns[0]})
		if s.observeColumn != nil {
			s.observeColumn(getTermID(columns[0]), isFromSubquery)
		}
		return columns[0]
	case rule == aliasesHidden:
		return nil
	}
	index := s.findSelectItem(name)
	if index < 0 {
		return nil
	}
	item := s.selectList[index].Expression
	if (isFromSubquery && rule != aliasesFirst || s.insideAggregate) && s.isComputedFromGroups(item) {
		return s.Fail(sqlerror.New(sqlerror.IllegalReference,
			"Reference '%s' not supported (reference to group function)", name.Name))
	}
	return item
}

func (s *scope) failAmbiguousColumn(name string) *scalar.Expression {
	return s.Fail(sqlerror.New(sqlerror.AmbiguousColumn, "Column '%s' in %s is ambiguous", name, s.clause))
}

func (s *scope) findColumns(name *ast.Column) []*scalar.Expression {
	fields := s.from.fields
	if !name.Table.IsEmpty() {
		fields = s.from.listQualifiedFields(name.Table)
	}
	var columns []*scalar.Expression
	for _, field := range fields {
		if strings.EqualFold(field.Name, name.Name) {
			s.refuseDroppedColumn(field.Expression)
			columns = append(columns, field.Expression)
		}
	}
	return columns
}

// retainColumn notes that column is read after rows are grouped or buffered.
func (s *scope) retainColumn(column *scalar.Expression) {
	// A quotient of a derived table is the rounded value of its column.
	column = column.GetUnrounded()
	if s.grouping != nil && !s.insideAggregate && !slices.Contains(s.grouping.retained, column) {
		s.grouping.retained = append(s.grouping.retained, column)
	}
}

// ResolveInserted resolves VALUES(name). As in MySQL, it is NULL outside ON DUPLICATE KEY UPDATE,
// and if a subquery's own table has the column.
func (s *scope) ResolveInserted(name *ast.Column) *scalar.Expression {
	for owner := s; owner != nil; owner = owner.parent {
		columns := owner.findColumns(name)
		switch {
		case len(columns) > 0 && owner.inserted != nil:
			return s.importFrom(owner, owner.inserted.fields[columns[0].ColumnIndex].Expression)
		case len(columns) > 0:
			return scalar.NewNull()
		}
	}
	if s.insertTarget != nil && s.insertTarget.FindColumn(name.Name) >= 0 {
		return scalar.NewNull()
	}
	return s.failUnknownColumn(name)
}

// ResolveFieldVariable implements scalar.Scope. Of several fields for one variable, the last one counts.
func (s *scope) ResolveFieldVariable(name string) *scalar.Expression {
	for owner := s; owner != nil; owner = owner.parent {
		for _, field := range slices.Backward(owner.fieldVariables) {
			if field.Name == "@"+name {
				return s.importFrom(owner, field.Expression)
			}
		}
	}
	return nil
}

// CompileSubquery compiles a query that may read the current rows of this block.
func (s *scope) CompileSubquery(node ast.Query, sought *scalar.Expression) *scalar.Relation {
	child := s.newChild()
	if child.inOperand = sought; s.clause == "where clause" {
		child.sought = sought
	}
	return child.compileAsSubquery(node)
}

// CompileExistsSubquery is CompileSubquery for the operand of EXISTS.
func (s *scope) CompileExistsSubquery(node ast.Query) *scalar.Relation {
	child := s.newChild()
	child.isExistsOperand = true
	return child.compileAsSubquery(node)
}

func (s *scope) compileAsSubquery(node ast.Query) *scalar.Relation {
	previousCount, previousTableCount := s.VolatileNodeCount, len(s.storedTables)
	if s.isUnordered = true; s.parent.subqueryBlocks != nil {
		s.parent.subqueryBlocks[node] = s
	}
	relation := s.compileQuery(node)
	relation.IsVolatile = s.VolatileNodeCount > previousCount
	markAuxiliary(s.storedTables[previousTableCount:])
	return relation
}

// newSibling returns the scope of a derived table or of an operand of a set operation. It
// sees the enclosing blocks but not the tables of this one.
func (s *scope) newSibling() *scope {
	sibling := s.newScope()
	sibling.parent, sibling.commonTables = s.parent, s.commonTables
	return sibling
}

func (s *scope) compileSibling(node ast.Query) *scalar.Relation {
	relation := s.newSibling().compileQuery(node)
	s.importSources(s.parent, relation.OuterSources)
	return relation
}

// mayRunRepeatedly reports whether the block is in a subquery or in a recursive common table.
func (s *scope) mayRunRepeatedly() bool {
	for visible := s.commonTables; visible != nil; visible = visible.previous {
		if visible.recursion != nil {
			return true
		}
	}
	return s.parent != nil
}

func findField(fields []scalar.Field, name string) int {
	return slices.IndexFunc(fields, func(field scalar.Field) bool { return strings.EqualFold(field.Name, name) })
}
