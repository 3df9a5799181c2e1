package query

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/data/temporal"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// Invariant: every row that a statement writes has passed rowRules.apply, unless the write leaves the primary key and
// all columns that the rules read unchanged. Only those writes, and those of translateChecks, are left to the stores.

// rowRules computes the generated columns of a table's rows, and checks its CHECK constraints.
type rowRules struct {
	*Statement
	schema      *rowcodec.Schema
	source      *scalar.Source
	generations []assignment
	checks      []compiledCheck
	// finalTypes is schema with the types of its pending rules.
	finalTypes *rowcodec.Schema
	// alterZone is that of the ALTER TABLE which adds the pending rules. Without such rules, both zones are nil.
	alterZone, sessionZone *time.Location
}

type compiledCheck struct {
	*protocol.ColumnCheck
	condition *scalar.Expression // With a GeneratedColumnId, the value of that column.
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
	// The collation of a rule's literals must not depend on the session that writes.
	defer func(collation *rowcodec.Collation) { s.Collation = collation }(s.Collation)
	s.Collation, _ = rowcodec.LookupCollation(rowcodec.DefaultCollationName)
	rules := &rowRules{Statement: s, schema: schema, source: scalar.NewSource("", len(schema.Columns)), finalTypes: schema}
	if catalog.HasPendingType(schema.Table) {
		var err error
		if rules.finalTypes, err = rowcodec.NewSchema(catalog.ApplyPendingTypes(schema.Table)); err != nil {
			s.Fail(err)
			return nil
		}
	}
	if catalog.HasPendingRule(schema.Table) {
		location, isKnown := temporal.LoadZone(cmp.Or(schema.Table.AlterTimeZone, "UTC"))
		if !isKnown {
			s.Fail(sqlerror.New(sqlerror.UnknownTimeZone, "Unknown or incorrect time zone: '%.64s'", schema.Table.AlterTimeZone))
			return nil
		}
		rules.alterZone, rules.sessionZone = location, s.Location
		defer rules.selectZone(false)
	}
	for index, column := range schema.Columns {
		if generation := column.Definition.Generation; generation != nil {
			compiler, node := rules.newCompiler(generation.Sql, generation.ColumnIds, column.Definition.IsPending)
			rules.generations = append(rules.generations, assignment{columnIndex: index, value: compiler.Compile(node).PrepareForColumn(column)})
		}
	}
	for _, check := range schema.Table.Checks {
		compiler, node := rules.newCompiler(check.Sql, check.ColumnIds, check.IsPending)
		if check.GeneratedColumnId != 0 {
			column := rules.finalTypes.Columns[rules.findColumnIndex(check.GeneratedColumnId)]
			rules.checks = append(rules.checks, compiledCheck{check, compiler.Compile(node).PrepareForColumn(column)})
			continue
		}
		// Two negations turn any value into a truth value.
		condition := compiler.Compile(&ast.Unary{Operator: "not", Operand: &ast.Unary{Operator: "not", Operand: node}})
		if !check.IsNotEnforced {
			rules.checks = append(rules.checks, compiledCheck{check, condition})
		}
	}
	slices.SortStableFunc(rules.checks, func(left, right compiledCheck) int { return strings.Compare(left.Name, right.Name) })
	return rules
}

// selectZone sets the statement's zone for a rule. A row that is written before an ALTER TABLE ends is one of its existing rows.
func (r *rowRules) selectZone(isPending bool) {
	if r.alterZone == nil {
		return
	} else if r.Location = r.sessionZone; isPending {
		r.Location = r.alterZone
	}
}

func (r *rowRules) newCompiler(sql string, columnIDs []uint32, isPending bool) (scalar.Compiler, ast.Expr) {
	r.selectZone(isPending)
	schema := r.schema
	if isPending {
		schema = r.finalTypes
	}
	block := ruleScope{r.newScope(), map[string]*scalar.Expression{}}
	node, err := syntax.ParseExpression(sql)
	if err != nil {
		r.Fail(err)
		node = &ast.Literal{}
	}
	for position, name := range ast.ListColumnNames(node) {
		block.columns[name] = r.NewStoredColumn(r.source, schema, r.findColumnIndex(columnIDs[position]))
	}
	return scalar.Compiler{Environment: r.Environment, Scope: block}, node
}

func (r *rowRules) findColumnIndex(id uint32) int {
	return slices.IndexFunc(r.schema.Table.Columns, func(column *protocol.Column) bool { return column.Id == id })
}

// apply sets the generated columns of row, and returns an error if it violates a constraint. r may be nil.
func (r *rowRules) apply(row []rowcodec.Value, rowNumber int) error {
	if r == nil {
		return nil
	}
	r.source.Row = row
	defer func() { r.source.Row = nil }()
	defer r.selectZone(false)
	for index, column := range r.schema.Columns {
		if column.Definition.IsPending {
			row[index] = column.GetMissingValue()
		}
	}
	for _, generation := range r.generations {
		isPending := r.schema.Columns[generation.columnIndex].Definition.IsPending
		r.selectZone(isPending)
		if err := r.checkRetypedColumns(); err != nil {
			return err
		} else if err := r.generate(generation, rowNumber); err != nil {
			return convertRuleError(err, isPending)
		}
	}
	if err := r.checkRetypedColumns(); err != nil {
		return err
	}
	for _, check := range r.checks {
		r.selectZone(check.IsPending)
		if err := r.verify(check); check.GeneratedColumnId != 0 && sqlerror.HasCode(err, sqlerror.NotSupported) {
			return catalog.NewPendingViolationError(sqlerror.From(err))
		} else if err != nil {
			return convertRuleError(err, check.IsPending)
		}
	}
	return nil
}

// checkRetypedColumns keeps a value of the old type from the rules that are compiled for another. The row could not be stored anyway.
func (r *rowRules) checkRetypedColumns() (err error) {
	for index := 0; r.finalTypes != r.schema && index < len(r.schema.Columns) && err == nil; index++ {
		if column := r.schema.Columns[index]; column.Definition.PendingType != nil {
			err = column.CheckNewValue(r.source.Row[index])
		}
	}
	return err
}

func convertRuleError(err error, isPending bool) error {
	if isPending && kvclient.MayDependOnRows(err) {
		return catalog.NewPendingViolationError(sqlerror.From(err))
	}
	return err
}

// generate sets one column of the current row.
func (r *rowRules) generate(generation assignment, rowNumber int) error {
	value, err := generation.value.Evaluate()
	if err == nil {
		r.source.Row[generation.columnIndex], err = r.ConvertForStorage(r.schema.Columns[generation.columnIndex], value, rowNumber)
	}
	return err
}

// verify accepts a condition that is NULL.
func (r *rowRules) verify(check compiledCheck) error {
	value, err := check.condition.Evaluate()
	isViolated := !value.IsNull() && !value.IsTrue()
	if err == nil && check.GeneratedColumnId != 0 {
		index := r.findColumnIndex(check.GeneratedColumnId)
		value, err = r.ConvertForStorage(r.finalTypes.Columns[index], value, 1)
		isViolated = !isSameValue(value, r.source.Row[index])
	}
	if err == nil && isViolated {
		return catalog.NewCheckError(check.ColumnCheck)
	}
	return err
}

func isSameValue(left, right rowcodec.Value) bool {
	return bytes.Equal(rowcodec.AppendValue(nil, left), rowcodec.AppendValue(nil, right))
}

// changesRuleInput reports whether the assignments can change a column that a rule of the table reads.
func (t *target) changesRuleInput() bool {
	return slices.ContainsFunc(t.schema.Table.Checks, func(check *protocol.ColumnCheck) bool { return !check.IsNotEnforced && t.changesAny(check.ColumnIds) }) ||
		slices.ContainsFunc(t.schema.Table.Columns, func(column *protocol.Column) bool {
			return column.Generation != nil && t.changesAny(append([]uint32{column.Id}, column.Generation.ColumnIds...))
		})
}

// refuseGeneratedValue fails the compilation of a value for a generated column.
func (s *Statement) refuseGeneratedValue(schema *rowcodec.Schema, columnIndex int) {
	if column := schema.Columns[columnIndex]; column.Definition.Generation != nil {
		s.Fail(sqlerror.New(sqlerror.ValueForGeneratedColumn,
			"The value specified for generated column '%s' in table '%s' is not allowed.", column.Name, schema.Table.Name))
	}
}

// CompileGenerations returns a function that sets the generated columns of a row, and checks no constraint.
func (s *Statement) CompileGenerations(schema *rowcodec.Schema) (func(row []rowcodec.Value) error, error) {
	rules := s.compileRules(schema)
	if rules != nil {
		rules.checks = nil
	}
	return func(row []rowcodec.Value) error { return rules.apply(row, 1) }, s.Err()
}

// CheckRules returns the error, if any, that prevents the compilation of the rules of schema.
func (s *Statement) CheckRules(schema *rowcodec.Schema) error {
	s.compileRules(schema)
	return s.Err()
}
