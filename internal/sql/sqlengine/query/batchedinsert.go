package query

import (
	"errors"
	"fmt"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// batchedInsert runs an autocommit INSERT ... SELECT under @@hotsplit_insert_batch_rows: it streams
// the query without validation, and commits each batch of rows by itself.
type batchedInsert struct {
	*rowBuilder
	kind              protocol.MutationKind
	onDuplicate       *upsert
	counts            kvclient.Result
	committedRowCount int
}

func (i *batchedInsert) run(addRows func() error) (WriteResult, error) {
	i.IsReusable = false // The batches can change the schema of the plan.
	for _, source := range i.storedTables {
		if source.schema.Table.Id == i.schema.Table.Id {
			return WriteResult{}, syntax.NewUnsupportedError(
				"hotsplit_insert_batch_rows for a query of the target table, which would read its own batches")
		}
		source.isUnvalidated = true
	}
	if i.IsLocking {
		return WriteResult{}, syntax.NewUnsupportedError("hotsplit_insert_batch_rows with FOR UPDATE or FOR SHARE")
	}
	i.afterRow = func() error {
		if len(i.rows) < i.InsertBatchRowCount {
			return nil
		}
		return i.commitBatch()
	}
	err := addRows()
	if err == nil {
		err = i.commitBatch()
	}
	if err != nil && i.committedRowCount > 0 {
		i.GeneratedKeys = nil // They would make the session repeat the statement.
		return WriteResult{}, newPartialWriteError(err, fmt.Sprintf("the first %d rows are committed", i.committedRowCount))
	} else if err != nil {
		return WriteResult{}, err
	}
	return i.finishResult(i.kind, i.counts), nil
}

func (i *batchedInsert) commitBatch() error {
	rows, generatedID := i.rows, i.result.GeneratedID
	i.generatedRows = nil
	var counts kvclient.Result
	write := func(transaction *kvclient.Transaction) (err error) {
		i.discardGeneratedValues(generatedID)
		i.Transaction, i.rows = transaction, rows
		counts, err = i.writeRows(i.kind, i.onDuplicate)
		return err
	}
	err := i.Client.RunTransaction(i.Context, write)
	for revoked := (*RevokedError)(nil); errors.As(err, &revoked); err = i.Client.RunTransaction(i.Context, write) {
		if i.schema = revoked.Schema; i.onDuplicate != nil {
			i.onDuplicate.schema = revoked.Schema
		}
	}
	if err != nil {
		return err
	}
	i.counts.Add(counts)
	i.committedRowCount = i.rowCount
	if i.onDuplicate != nil && i.onDuplicate.selected != nil {
		i.onDuplicate.selected.rows = nil
	}
	i.reservation.Release()
	return nil
}

// discardGeneratedValues prepares the rows of a failed writeRows for another attempt.
func (b *rowBuilder) discardGeneratedValues(previousGeneratedID uint64) {
	for _, row := range b.generatedRows {
		row[b.autoIncrementIndex] = rowcodec.Value{}
	}
	b.generatedRows, b.result.GeneratedID = nil, previousGeneratedID
}

// newPartialWriteError appends progress to the error of a statement that has committed some batches.
// Neither the router nor a client takes the result for a reason to repeat the statement.
func newPartialWriteError(err error, progress string) error {
	code := sqlerror.From(err).Code
	if errors.Is(err, kvclient.ErrStaleSchema) {
		code = sqlerror.TableDefinitionChanged
	} else if code == sqlerror.Retryable || code == sqlerror.LockWaitTimeout {
		code = sqlerror.OutcomeUnknown
	}
	return &sqlerror.Error{Code: code, Message: err.Error() + "; " + progress}
}
