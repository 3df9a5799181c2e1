package query

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// Invariant: every row that a statement writes has passed rowRules.apply, unless the write leaves the primary key and
// all columns that the rules read unchanged. Only those writes are left to the stores.

// rowRules computes the generated columns of a table's rows, and checks its CHECK constraints.
type rowRules struct {
	*Statement
	schema      *rowcodec.Schema
	source      *scalar.Source
	generations []assignment
	checks      []compiledCheck
}

type compiledCheck struct {
	*protocol.ColumnCheck
	isViolated *scalar.Expression
}

// ruleScope resolves the names of one rule, which may be those of a definition that ALTER TABLE has not yet installed.
type ruleScope struct {
	*scope
	columns map[string]*scalar.Expression
}

// ResolveColumn implements scalar.Scope.
func (s ruleScope) ResolveColumn(name *ast.Column) *scalar.Expression {
	return s.columns[strings.ToLower(name.Name)]
}

// compileRules returns nil if schema has no rules, or if the statement will not run.
func (s *Statement) compileRules(schema *rowcodec.Schema) *rowRules {
	if s.IsPreparing || !catalog.HasRowRules(schema.Table) {
		return nil
	}
	rules := &rowRules{Statement: s, schema: schema, source: scalar.NewSource("", len(schema.Columns))}
	for index, column := range schema.Columns {
		if generation := column.Definition.Generation; generation != nil {
			compiler, node := rules.newCompiler(generation.Sql, generation.ColumnIds)
			rules.generations = append(rules.generations, assignment{columnIndex: index, value: compiler.Compile(node).PrepareForColumn(column)})
		}
	}
	for _, check := range schema.Table.Checks {
		compiler, node := rules.newCompiler(check.Sql, check.ColumnIds)
		// A NULL satisfies the constraint.
		condition := compiler.CompileCondition(&ast.Is{Operand: node, Value: "false"})
		if !check.IsNotEnforced {
			rules.checks = append(rules.checks, compiledCheck{check, condition})
		}
	}
	slices.SortStableFunc(rules.checks, func(left, right compiledCheck) int { return strings.Compare(left.Name, right.Name) })
	return rules
}

func (r *rowRules) newCompiler(sql string, columnIDs []uint32) (scalar.Compiler, ast.Expr) {
	block := ruleScope{r.newScope(), map[string]*scalar.Expression{}}
	node, err := syntax.ParseExpression(sql)
	if err != nil {
		r.Fail(err)
		node = &ast.Literal{}
	}
	for position, name := range ast.ListColumnNames(node) {
		index := slices.IndexFunc(r.schema.Table.Columns, func(column *protocol.Column) bool { return column.Id == columnIDs[position] })
		block.columns[name] = r.NewStoredColumn(r.source, r.schema, index)
	}
	return scalar.Compiler{Environment: r.Environment, Scope: block}, node
}

// apply sets the generated columns of row, and returns an error if it violates a constraint. r may be nil.
func (r *rowRules) apply(row []rowcodec.Value, rowNumber int) error {
	if r == nil {
		return nil
	}
	r.source.Row = row
	defer func() { r.source.Row = nil }()
	for _, generation := range r.generations {
		value, err := generation.value.Evaluate()
		if err == nil {
			row[generation.columnIndex], err = r.ConvertForStorage(r.schema.Columns[generation.columnIndex], value, rowNumber)
		}
		if err != nil {
			return err
		}
	}
	for index, column := range r.schema.Columns {
		if column.Definition.IsPending {
			row[index] = column.GetMissingValue()
		}
	}
	for _, check := range r.checks {
		if err := check.verify(); err != nil && check.IsPending && sqlerror.HasCode(err, sqlerror.CheckViolated) {
			return catalog.NewPendingViolationError(sqlerror.From(err))
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (c compiledCheck) verify() error {
	isViolated, err := c.isViolated.Evaluate()
	if err == nil && isViolated.IsTrue() {
		return catalog.NewCheckError(c.ColumnCheck)
	}
	return err
}

// changesRuleInput reports whether the assignments can change a column that a rule of the table reads.
func (t *target) changesRuleInput() bool {
	table := t.schema.Table
	if !catalog.HasRowRules(table) {
		return false
	}
	for index, column := range t.schema.Columns {
		id := column.Definition.Id
		if (t.assigns(index) || hasOnUpdate(column)) && (column.Definition.Generation != nil ||
			slices.ContainsFunc(table.Checks, func(check *protocol.ColumnCheck) bool {
				return !check.IsNotEnforced && slices.Contains(check.ColumnIds, id)
			}) ||
			slices.ContainsFunc(table.Columns, func(other *protocol.Column) bool { return slices.Contains(other.Generation.GetColumnIds(), id) })) {
			return true
		}
	}
	return false
}

// refuseGeneratedValue fails the compilation of a value for a generated column.
func (s *Statement) refuseGeneratedValue(schema *rowcodec.Schema, columnIndex int) {
	if column := schema.Columns[columnIndex]; column.Definition.Generation != nil {
		s.Fail(sqlerror.New(sqlerror.ValueForGeneratedColumn,
			"The value specified for generated column '%s' in table '%s' is not allowed.", column.Name, schema.Table.Name))
	}
}

// CheckRules returns the error, if any, that prevents the compilation of the rules of schema.
func (s *Statement) CheckRules(schema *rowcodec.Schema) error {
	s.compileRules(schema)
	return s.Err()
}

// ruleSession is the session of rules that are evaluated outside a statement. They use none of its other methods.
type ruleSession struct{ scalar.Session }

func (ruleSession) GetInformation(string) (rowcodec.Value, bool) { return rowcodec.Value{}, false }
func (ruleSession) AddWarnings(int, *sqlerror.Error)             {}

// ValidatePendingChecks returns the error of the first of the encoded rows that violates a pending CHECK of schema, in UTC.
func ValidatePendingChecks(ctx context.Context, schema *rowcodec.Schema, rows [][]byte) (err error) {
	const memoryBytes = 256 << 20
	collation, _ := rowcodec.LookupCollation(rowcodec.DefaultCollationName)
	s := &Statement{Environment: &scalar.Environment{
		Context: ctx, Session: ruleSession{}, Location: time.UTC, Collation: collation, IsWrite: true,
		Memory: &scalar.MemoryBudget{StatementBytes: memoryBytes, Account: (*memorybudget.Budget)(nil).NewAccount()},
	}}
	defer s.ReleaseMemory()
	rules := s.compileRules(schema)
	if err = s.Err(); rules == nil {
		return err
	}
	for index := 0; index < len(rows) && err == nil; index++ {
		rules.source.Row, err = schema.DecodeRow(rules.source.Row[:0], rows[index])
		for _, check := range rules.checks {
			if check.IsPending && err == nil {
				err = check.verify()
			}
		}
	}
	return err
}
