package query

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// ruleSession is the session of rules that are evaluated outside a statement. They use none of its other methods.
type ruleSession struct{ scalar.Session }

func (ruleSession) GetInformation(string) (rowcodec.Value, bool) { return rowcodec.Value{}, false }
func (ruleSession) AddWarnings(int, *sqlerror.Error)             {}

// runWithRules calls run with the rules of schema, which must have some, as a new session would compile them.
func runWithRules(ctx context.Context, schema *rowcodec.Schema, run func(*rowRules) error) error {
	const memoryBytes = 256 << 20
	collation, _ := rowcodec.LookupCollation(rowcodec.DefaultCollationName)
	s := &Statement{Environment: &scalar.Environment{
		Context: ctx, Session: ruleSession{}, Location: time.UTC, Collation: collation, IsWrite: true,
		Memory: &scalar.MemoryBudget{StatementBytes: memoryBytes, Account: (*memorybudget.Budget)(nil).NewAccount()},
	}}
	defer s.ReleaseMemory()
	rules := s.compileRules(schema)
	if err := s.Err(); err != nil {
		return err
	}
	return run(rules)
}

// ValidatePendingChecks returns the error of the first of the encoded rows that violates a pending CHECK of schema.
func ValidatePendingChecks(ctx context.Context, schema *rowcodec.Schema, rows [][]byte) error {
	return runWithRules(ctx, schema, func(rules *rowRules) (err error) {
		for index := 0; index < len(rows) && err == nil; index++ {
			rules.source.Row, err = schema.DecodeRow(rules.source.Row[:0], rows[index])
			for _, check := range rules.checks {
				if check.IsPending && err == nil {
					err = check.verify()
				}
			}
		}
		return err
	})
}

// GenerateColumns returns each of the encoded rows with the pending generated columns of schema, or nil if it is nil or has their values.
func GenerateColumns(ctx context.Context, schema *rowcodec.Schema, rows [][]byte) ([][]byte, error) {
	completed := make([][]byte, len(rows))
	return completed, runWithRules(ctx, schema, func(rules *rowRules) (err error) {
		for index, row := range rows {
			if row == nil {
				continue
			} else if rules.source.Row, err = schema.DecodeRow(rules.source.Row[:0], row); err != nil {
				return err
			}
			for _, generation := range rules.generations {
				if schema.Columns[generation.columnIndex].Definition.IsPending && err == nil {
					err = rules.generate(generation, 1)
				}
			}
			if err == nil {
				completed[index], err = schema.AppendRow(nil, rules.source.Row)
			}
			if err != nil {
				return err
			} else if bytes.Equal(completed[index], row) {
				completed[index] = nil
			}
		}
		return nil
	})
}

// compileViolationFilters returns, for each CHECK of schema, a filter that matches the rows which violate it.
// It fails if the table has a generated column, or if package expression cannot evaluate a condition.
func compileViolationFilters(schema *rowcodec.Schema) (filters [][]byte, err error) {
	err = runWithRules(context.Background(), schema, func(rules *rowRules) error {
		if len(rules.generations) > 0 || slices.ContainsFunc(schema.Table.Columns, (*protocol.Column).GetIsPending) {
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
