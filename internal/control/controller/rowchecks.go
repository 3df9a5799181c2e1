package controller

import (
	"context"
	"math"
	"slices"
	"sync"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/backfill"
)

// rowPass visits the rows of a table from resumeKey on.
type rowPass func(resumeKey []byte, progress backfill.Progress) error

// passCursor lets a repeated step continue its passes. Otherwise frequent versions of the table, or of a parent, would keep it from ending.
type passCursor struct {
	isFenced  bool
	passIndex int
	resumeKey []byte
}

// runPasses fences table, so that every later write satisfies its restrictions, and then runs the unfinished passes in order.
func (c *passCursor) runPasses(ctx context.Context, runner *backfill.Runner, table *protocol.Table, passes []rowPass) error {
	if !c.isFenced {
		if err := runner.FenceTable(ctx, table); err != nil {
			return err
		}
		c.isFenced = true
	}
	for ; c.passIndex < len(passes); c.passIndex, c.resumeKey = c.passIndex+1, nil {
		if err := passes[c.passIndex](c.resumeKey, func(resumeKey []byte) { c.resumeKey = resumeKey }); err != nil {
			return err
		}
	}
	return nil
}

// counterStart is the first value of a new AUTO_INCREMENT counter. It is safe for concurrent use.
type counterStart struct {
	mu    sync.Mutex
	value uint64
}

// checkRows searches for a row that the final definition forbids, and for the start of a new counter.
func (j *schemaJob) checkRows() (refusal *sqlerror.Error, err error) {
	record := j.state.getJobRecord(j.job)
	if !record.ChecksRows {
		return nil, nil
	}
	checkPartitions := func() *sqlerror.Error {
		if table, err := j.state.findTable(record.TableId); err == nil {
			return newUncheckableRowsError(table, j.state.findLostPartitionOfGroup(table.GroupId))
		}
		return nil
	}
	cursor, start := &passCursor{}, &counterStart{value: record.PendingAlter.MinAutoIncrement}
	refusal, err = j.runRefusableStep(record.TableId, checkPartitions, func(ctx context.Context, table *protocol.Table) error {
		schema, err := rowcodec.NewSchema(table)
		if err != nil {
			return err
		}
		var passes []rowPass
		for _, check := range catalog.ListRowChecks(catalog.RevertTransition(table), record.PendingAlter.Table) {
			passes = append(passes, j.newCheckPass(ctx, schema, check, start))
		}
		return cursor.runPasses(ctx, j.state.backfills, table, passes)
	})
	if err != nil || refusal != nil {
		return refusal, err
	}
	return nil, j.state.updateJob(j.job, func(_ *update, record *protocol.JobRecord) {
		record.ChecksRows, record.PendingAlter.MinAutoIncrement = false, start.value
	})
}

// newCheckPass returns a pass that ends with the error of check, or raises start.
func (j *schemaJob) newCheckPass(ctx context.Context, schema *rowcodec.Schema, check catalog.RowCheck, start *counterStart) rowPass {
	columnIndex := slices.Index(schema.Table.Columns, schema.Table.FindColumnByID(check.ColumnID))
	column := expression.NewColumn(columnIndex)
	condition, visit := expression.NewCall(expression.IsNull, column), func([]byte) error { return check.Err }
	if check.StartsCounter {
		condition = expression.NewCall(expression.GreaterOrEqual, column, expression.NewConstant(rowcodec.NewUint(start.value)))
		visit = func(row []byte) error {
			value, err := schema.DecodeColumn(row, columnIndex)
			if value.Uint() == math.MaxUint64 {
				return check.Err
			}
			start.mu.Lock()
			defer start.mu.Unlock()
			start.value = max(start.value, value.Uint()+1)
			return err
		}
	} else if !check.RejectsNull {
		condition = expression.NewCall(expression.Not, condition)
	}
	return func(resumeKey []byte, progress backfill.Progress) error {
		return j.state.backfills.VisitMatchingRows(ctx, schema, condition, resumeKey, progress, visit)
	}
}
