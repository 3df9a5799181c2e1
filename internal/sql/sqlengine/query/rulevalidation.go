package query

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// ruleSession is the session of rules that are evaluated outside a statement. They use none of its other methods.
type ruleSession struct{ scalar.Session }

func (ruleSession) GetInformation(string) (rowcodec.Value, bool) { return rowcodec.Value{}, false }
func (ruleSession) AddWarnings(int, *sqlerror.Error)             {}

func newRuleStatement(ctx context.Context, location *time.Location, now time.Time, memoryBytes int) *Statement {
	collation, _ := rowcodec.LookupCollation(rowcodec.DefaultCollationName)
	return &Statement{Environment: &scalar.Environment{
		Context: ctx, Session: ruleSession{}, Location: location, Now: now, Collation: collation, IsWrite: true,
		Memory: &scalar.MemoryBudget{StatementBytes: memoryBytes, Account: (*memorybudget.Budget)(nil).NewAccount()},
	}}
}

// PendingRules evaluates, outside a statement, the rules that an ALTER TABLE adds to Schema. Location and Now are those of that statement.
// Each method takes the memory that its expressions may use, and returns error 3170 beyond it.
type PendingRules struct {
	Schema   *rowcodec.Schema
	Location *time.Location
	Now      time.Time
}

// run calls run with the rules of the schema, which must have some.
func (p PendingRules) run(ctx context.Context, memoryBytes int, run func(*rowRules) error) error {
	s := newRuleStatement(ctx, p.Location, p.Now, memoryBytes)
	defer s.ReleaseMemory()
	rules := s.compileRules(p.Schema)
	if err := s.Err(); err != nil {
		return err
	}
	return run(rules)
}

// ApplyRowRules sets the generated columns of row, and checks its constraints, outside a statement. schema must have rules.
func ApplyRowRules(ctx context.Context, schema *rowcodec.Schema, row []rowcodec.Value, location *time.Location, memoryBytes int) error {
	return PendingRules{Schema: schema, Location: location, Now: time.Now()}.run(ctx, memoryBytes, func(rules *rowRules) error {
		return rules.apply(row, 1)
	})
}

// ValidateChecks returns the error of the first of rows that violates a pending CHECK.
func (p PendingRules) ValidateChecks(ctx context.Context, memoryBytes int, rows []scan.Row) error {
	return p.run(ctx, memoryBytes, func(rules *rowRules) (err error) {
		for index := 0; index < len(rows) && err == nil; index++ {
			rules.source.Row, err = p.Schema.DecodeRow(rules.source.Row[:0], rows[index].Value)
			for _, check := range rules.checks {
				if check.IsPending && err == nil {
					err = rules.verify(check)
				}
			}
		}
		return err
	})
}

// GenerateColumns returns the first of the encoded rows with their pending generated columns, or nil for a row that is
// nil or has those values. It ends with the row that takes the result past maxBytes.
func (p PendingRules) GenerateColumns(ctx context.Context, memoryBytes int, rows [][]byte, maxBytes int) (completed [][]byte, err error) {
	err = p.run(ctx, memoryBytes, func(rules *rowRules) error {
		for byteCount := 0; len(completed) < len(rows) && byteCount <= maxBytes; {
			row, err := rules.completeRow(rows[len(completed)])
			if completed, byteCount = append(completed, row), byteCount+len(row); err != nil {
				return err
			}
		}
		return nil
	})
	return completed, err
}

// completeRow is GenerateColumns for one row.
func (r *rowRules) completeRow(row []byte) (completed []byte, err error) {
	if row == nil {
		return nil, nil
	}
	r.source.Row, err = r.schema.DecodeRow(r.source.Row[:0], row)
	for _, generation := range r.generations {
		if r.schema.Columns[generation.columnIndex].Definition.IsPending && err == nil {
			err = r.generate(generation, 1)
		}
	}
	if err == nil {
		completed, err = r.schema.AppendStoredRow(nil, r.source.Row)
	}
	if bytes.Equal(completed, row) {
		return nil, err
	}
	return completed, err
}

// compileViolationFilters returns, for each CHECK of schema, a filter that matches the rows which violate it.
// It fails if the table has a generated column, or if package expression cannot evaluate a condition.
func compileViolationFilters(schema *rowcodec.Schema) (filters [][]byte, err error) {
	const memoryBytes = 256 << 20
	err = PendingRules{Schema: schema, Location: time.UTC}.run(context.Background(), memoryBytes, func(rules *rowRules) error {
		if len(rules.generations) > 0 || catalog.HasPendingType(schema.Table) || slices.ContainsFunc(schema.Table.Columns, (*protocol.Column).GetIsPending) {
			return scalar.ErrNoTemplate
		}
		for _, check := range rules.checks {
			condition, err := check.condition.ToStoreNode(rules.source, nil)
			if condition == nil || err != nil {
				return scalar.ErrNoTemplate
			}
			filter, err := expression.CompileFilter(nil, schema, expression.NewCall(expression.Not, condition), nil)
			if filters = append(filters, filter); err != nil {
				return err
			}
		}
		return nil
	})
	return filters, err
}
