package controller

import (
	"context"
	"errors"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/mutation"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/query"
)

// generatedBatchRows bounds the rows that one transaction of fillGeneratedColumns keeps locked.
const generatedBatchRows = 256

// fillGeneratedColumns stores the pending generated columns of schema in every row. It follows the fence of the
// earlier versions, so each later write of their inputs stores them too.
func (j *schemaJob) fillGeneratedColumns(ctx context.Context, schema *rowcodec.Schema) (*sqlerror.Error, error) {
	if !slices.ContainsFunc(schema.Table.Columns, catalog.IsPendingGeneration) {
		return nil, nil
	}
	return j.findViolation(txn.WithoutForeignKeyChecks(ctx), schema, func(ctx context.Context, rows []scan.Row) error {
		for batch := range slices.Chunk(rows, generatedBatchRows) {
			if err := j.fillGeneratedBatch(ctx, schema, batch); err != nil {
				return err
			}
		}
		return nil
	})
}

func (j *schemaJob) fillGeneratedBatch(ctx context.Context, schema *rowcodec.Schema, rows []scan.Row) error {
	keys := make([][]byte, len(rows))
	for index, row := range rows {
		keys[index] = row.Key
	}
	err := j.state.rows.RunTransaction(ctx, func(t *txn.Transaction) error {
		current, err := t.NewReader(txn.ReadOptions{Lock: txn.ForUpdate}).GetMany(ctx, schema, keys)
		if err != nil {
			return err
		}
		completed, err := query.GenerateColumns(ctx, schema, current)
		if err != nil {
			return newRowViolation(ctx, err)
		}
		var puts []kvclient.Mutation
		for index, row := range completed {
			if row != nil {
				puts = append(puts, kvclient.Mutation{Kind: kvclient.Put, Schema: schema, Key: keys[index], Row: row})
			}
		}
		_, err = t.Mutate(ctx, puts...)
		return err
	})
	if duplicate, isDuplicate := errors.AsType[mutation.UnfinishedIndexError](err); isDuplicate {
		return rowViolation{duplicate.Cause}
	} else if half := len(rows) / 2; half > 0 && sqlerror.HasCode(err, sqlerror.TransactionTooLarge) {
		if err := j.fillGeneratedBatch(ctx, schema, rows[:half]); err != nil {
			return err
		}
		return j.fillGeneratedBatch(ctx, schema, rows[half:])
	} else if sqlerror.HasCode(err, sqlerror.KeyTooLong) || sqlerror.HasCode(err, sqlerror.RowTooLarge) {
		return newRowViolation(ctx, err)
	} else if sqlerror.HasCode(err, sqlerror.OutcomeUnknown) || sqlerror.HasCode(err, sqlerror.LockWaitTimeout) {
		return sqlerror.New(sqlerror.Retryable, "fill a generated column: %v", err) // The batch is idempotent.
	}
	return err
}
