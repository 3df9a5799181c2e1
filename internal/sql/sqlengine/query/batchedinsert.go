package query

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// batchWriter writes the rows of LOAD DATA, or of INSERT ... SELECT under @@hotsplit_insert_batch_rows.
type batchWriter struct {
	*rowBuilder
	kind        protocol.MutationKind
	onDuplicate *upsert
	// commitsBatches says that each batch has a transaction of its own, and not the statement's.
	commitsBatches  bool
	counts          kvclient.Result
	writtenRowCount int
}

// enableBatches follows the session variable setting. In autocommit mode, the statement's
// transaction then has no part: tables are read without validation, and each batch commits.
func (w *batchWriter) enableBatches(setting string) error {
	w.IsReusable, w.commitsBatches = false, w.IsAutocommit // The batches can change the schema of the plan.
	if slices.ContainsFunc(w.storedTables, w.isTarget) {
		return syntax.NewUnsupportedError("%s for a query of the target table, which would read its own batches", setting)
	} else if w.IsLocking && w.commitsBatches {
		return syntax.NewUnsupportedError("%s with FOR UPDATE or FOR SHARE", setting)
	}
	for _, source := range w.storedTables {
		source.isUnvalidated = w.commitsBatches
	}
	return nil
}

// insertInBatches runs an autocommit INSERT ... SELECT.
func (w *batchWriter) insertInBatches(addRows func() error) (WriteResult, error) {
	if err := w.enableBatches("hotsplit_insert_batch_rows"); err != nil {
		return WriteResult{}, err
	}
	w.afterRow = func() error {
		if len(w.rows) < w.InsertBatchRowCount {
			return nil
		}
		return w.writeBatch()
	}
	err := addRows()
	if err == nil {
		err = w.writeBatch()
	}
	if err != nil && w.writtenRowCount > 0 {
		w.GeneratedKeys = nil // They would make the session repeat the statement.
		return WriteResult{}, NewPartialWriteError(err, fmt.Sprintf("the first %d rows are committed", w.writtenRowCount))
	} else if err != nil {
		return WriteResult{}, err
	}
	return w.finishResult(w.kind, w.counts), nil
}

// writeBatch writes the buffered rows. The input cannot be read again, so the batch
// continues with a new version of the table if findCompatibleSchema returns one.
func (w *batchWriter) writeBatch() error {
	rows, generatedID := w.rows, w.result.GeneratedID
	if w.ids = (generatedIDs{}); w.commitsBatches {
		w.GeneratedKeys = nil
		for _, check := range w.accessChecks { // A revocation may have returned since the previous batch.
			if err := check(); err != nil {
				return err
			}
		}
	}
	keyCount := len(w.GeneratedKeys)
	var counts kvclient.Result
	write := func(transaction *txn.Transaction) (err error) {
		w.discardGeneratedValues(generatedID)
		w.Transaction, w.rows, w.GeneratedKeys = transaction, rows, w.GeneratedKeys[:keyCount]
		counts, err = w.writeRows(w.kind, w.onDuplicate)
		return err
	}
	attempt := func() error {
		if w.commitsBatches {
			return w.Client.RunTransaction(w.Context, write)
		}
		return write(w.Transaction)
	}
	err := attempt()
	for schema := w.findCompatibleSchema(err); schema != nil; schema = w.findCompatibleSchema(err) {
		if w.schema = schema; w.onDuplicate != nil {
			w.onDuplicate.schema = schema
		}
		err = attempt()
	}
	if err != nil {
		return err
	}
	w.counts.Add(counts)
	w.writtenRowCount = w.rowCount
	if w.onDuplicate != nil && w.onDuplicate.selected != nil {
		w.onDuplicate.selected.rows = nil
	}
	w.reservation.Release()
	return nil
}

// findCompatibleSchema returns the newer version of the table with which a batch that failed with err can be repeated, or nil.
func (w *batchWriter) findCompatibleSchema(err error) *rowcodec.Schema {
	if revoked, isRevoked := errors.AsType[*RevokedError](err); isRevoked {
		return revoked.Schema
	}
	// The earlier writes of an open transaction have the old version, and an upsert is compiled for the old indexes.
	if !errors.Is(err, kvclient.ErrStaleSchema) || !w.commitsBatches || w.onDuplicate != nil {
		return nil
	}
	previous := w.schema.Table
	latest := w.Tables.RefreshTable(previous.Id)
	if latest == nil || latest == w.schema || latest.Table.Version < previous.Version ||
		!slices.EqualFunc(latest.Table.Checks, previous.Checks, (*protocol.ColumnCheck).EqualVT) || latest.Table.FormatName() != previous.FormatName() ||
		!slices.EqualFunc(latest.Table.Columns, previous.Columns, (*protocol.Column).EqualVT) {
		return nil
	}
	return latest
}

// PartialWriteError is the error of a statement that has committed some batches, and must not run again.
type PartialWriteError struct{ error }

// Unwrap returns the error for the client.
func (e PartialWriteError) Unwrap() error { return e.error }

// NewPartialWriteError appends progress to the error of a statement that has committed some batches.
// Neither the router nor a client takes the result for a reason to repeat the statement.
func NewPartialWriteError(err error, progress string) error {
	if errors.Is(err, context.Canceled) && sqlerror.From(err).Code == sqlerror.Unknown {
		err = sqlerror.ErrInterrupted
	}
	code := sqlerror.From(err).Code
	if errors.Is(err, kvclient.ErrStaleSchema) {
		code = sqlerror.TableDefinitionChanged
	} else if code == sqlerror.Retryable || code == sqlerror.LockWaitTimeout {
		code = sqlerror.OutcomeUnknown
	}
	return PartialWriteError{&sqlerror.Error{Code: code, Message: err.Error() + "; " + progress}}
}
