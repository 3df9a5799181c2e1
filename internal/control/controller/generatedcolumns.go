package controller

import (
	"context"
	"errors"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/mutation"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/query"
)

const (
	// generatedBatchRows bounds the rows that one transaction of fillGeneratedColumns keeps locked.
	generatedBatchRows = 256
	// A transaction ends with the row that takes it past generatedBatchBytes.
	generatedBatchBytes = 512 << 10
)

// fillGeneratedColumns stores the pending generated columns in rows. It follows the fence of the earlier
// versions, so each later write of their inputs stores them too. It holds no row's lock while it waits for another.
func (j *schemaJob) fillGeneratedColumns(ctx context.Context, rules query.PendingRules, rows []scan.Row) error {
	ctx = txn.WithoutForeignKeyChecks(ctx)
	keys := make([][]byte, len(rows))
	for index, row := range rows {
		keys[index] = row.Key
	}
	var skippedKeys [][]byte
	for rowCount := generatedBatchRows; len(keys) > 0; {
		batch := keys[:min(rowCount, len(keys))]
		var visited [][]byte
		err := j.state.backfills.RunEvaluation(ctx, func(ctx context.Context, limitBytes int) (err error) { // The wait for memory precedes the locks.
			visited, err = j.fillGeneratedBatch(ctx, rules.Schema, batch, txn.SkipLocked, func(current [][]byte) ([][]byte, error) {
				return rules.GenerateColumns(ctx, limitBytes, current, generatedBatchBytes)
			})
			return err
		})
		if len(batch) > 1 && sqlerror.HasCode(err, sqlerror.TransactionTooLarge) {
			rowCount = len(batch) / 2
			continue
		} else if err != nil {
			return err
		}
		for index, row := range visited {
			if row == nil {
				skippedKeys = append(skippedKeys, batch[index])
			}
		}
		keys, rowCount = keys[len(visited):], min(2*len(visited), generatedBatchRows)
	}
	for _, key := range skippedKeys {
		_, err := j.fillGeneratedBatch(ctx, rules.Schema, [][]byte{key}, txn.Wait, func(current [][]byte) (completed [][]byte, err error) {
			err = j.state.backfills.RunEvaluation(ctx, func(ctx context.Context, limitBytes int) (err error) { // The wait for the lock precedes the memory.
				completed, err = rules.GenerateColumns(ctx, limitBytes, current, generatedBatchBytes)
				return err
			})
			return completed, err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// fillGeneratedBatch stores what generate returns for the rows of the first keys, and returns those rows as it has read them.
func (j *schemaJob) fillGeneratedBatch(
	ctx context.Context, schema *rowcodec.Schema, keys [][]byte, policy txn.WaitPolicy, generate func(rows [][]byte) ([][]byte, error),
) (visited [][]byte, err error) {
	err = j.state.rows.RunTransaction(ctx, func(t *txn.Transaction) error {
		current, err := t.NewReader(txn.ReadOptions{Lock: txn.ForUpdate, Policy: policy}).GetMany(ctx, schema, keys)
		if err != nil {
			return err
		}
		completed, err := generate(current)
		if err != nil {
			return err
		}
		var puts []kvclient.Mutation
		for index, row := range completed {
			if row != nil {
				puts = append(puts, kvclient.Mutation{Kind: kvclient.Put, Schema: schema, Key: keys[index], Row: row})
			}
		}
		visited = current[:len(completed)]
		_, err = t.Mutate(ctx, puts...)
		return err
	})
	if duplicate, isDuplicate := errors.AsType[mutation.UnfinishedIndexError](err); isDuplicate {
		return nil, duplicate.Cause
	} else if sqlerror.HasCode(err, sqlerror.OutcomeUnknown) || sqlerror.HasCode(err, sqlerror.LockWaitTimeout) {
		return nil, sqlerror.New(sqlerror.Retryable, "fill a generated column: %v", err) // The batch is idempotent.
	}
	return visited, err
}
