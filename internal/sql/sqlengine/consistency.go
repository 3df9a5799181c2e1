package sqlengine

import (
	"cmp"
	"context"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/query"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

var (
	errSnapshotChanged = sqlerror.New(sqlerror.Retryable,
		"rows that were read WITH CONSISTENT SNAPSHOT have changed, because that blocks no writers; pause the writes and retry, or use hotsplit backup")
	errExclusiveTableLock = sqlerror.New(sqlerror.NotSupported,
		"LOCK TABLES ... WRITE cannot block other sessions for more than 1 s; use a transaction or GET_LOCK, or SET foreign_key_checks = 0 to load a dump into tables that nobody else uses")
)

// isLoadingDump reports whether the session has run the header of a dump, whose LOCK TABLES ... WRITE
// only makes MySQL load faster. Any other caller relies on the exclusion that it would not get.
func (s *Session) isLoadingDump() bool {
	return s.getNumericVariable("foreign_key_checks") == 0 || s.getNumericVariable("unique_checks") == 0
}

// queryConsumer receives the result of statement.
type queryConsumer func(statement *query.Statement, result *scalar.Relation) error

// runQuery passes the result of a compiled query to consume, with the validation
// that the session's state requires.
func (x *execution) runQuery(node ast.Query, statement *query.Statement, relation *scalar.Relation, consume queryConsumer) error {
	if !statement.ReadsStoredTables() {
		return consume(statement, relation)
	}
	validated := &scalar.Relation{Fields: relation.Fields, Run: func(emit func([]rowcodec.Value) error) error {
		return x.emitValidatedRows(node, statement, relation, emit)
	}}
	if x.isPastQuery() { // The past cannot change, so it is no part of a transaction.
		if statement.Transaction = nil; statement.IsLocking {
			return errMixedTimes
		}
		return consume(statement, validated)
	}
	if err := x.checkAutocommitKnown(); err != nil {
		return err
	}
	consume = x.verifyLocksAfterQuery(consume, statement.IsLocking)
	if statement.IsForUpdate && x.getCharacteristics().isReadOnly {
		return errReadOnly
	}
	x.hasUsedTable = true
	transaction, isValidatedByCommit := x.GetReadTransaction(statement.IsLocking)
	statement.Transaction, statement.SkipsValidation = transaction, !isValidatedByCommit
	if isValidatedByCommit {
		consume = consumeAsStatement(consume)
	}
	switch reads := x.snapshotReads; {
	case isValidatedByCommit && !statement.IsLocking && x.readsSnapshot():
	case reads != nil:
		statement.Context = reads.Attach(x.ctx)
		return consume(statement, &scalar.Relation{Fields: relation.Fields, Run: func(emit func([]rowcodec.Value) error) error {
			return x.validateRetainedReads(transaction, reads, relation.Run(emit))
		}})
	case isValidatedByCommit:
		return consume(statement, relation)
	case statement.IsLocking:
		statement, relation, err := x.readSerializably(node)
		if err != nil {
			return err
		}
		return consume(statement, relation)
	}
	return consume(statement, validated)
}

// validateRetainedReads follows a query that has ended with queryErr. That outcome stands only if reads are unchanged.
func (x *execution) validateRetainedReads(transaction *txn.Transaction, reads *scan.ReadSet, queryErr error) error {
	if queryErr != nil && !kvclient.MayDependOnRows(queryErr) {
		return queryErr
	}
	isUnchanged, err := transaction.AreReadsUnchanged(x.ctx, reads)
	if !isUnchanged {
		return cmp.Or[error](err, errSnapshotChanged)
	}
	return queryErr
}

// consumeAsStatement returns a consumer that makes the reads of consume one statement of the query's transaction.
func consumeAsStatement(consume queryConsumer) queryConsumer {
	return func(statement *query.Statement, result *scalar.Relation) error {
		hasRow, observed := false, *result
		observed.Run = func(emit func([]rowcodec.Value) error) error {
			return result.Run(func(row []rowcodec.Value) error {
				hasRow = true
				return emit(row)
			})
		}
		statement.Transaction.BeginStatement()
		err := consume(statement, &observed)
		statement.EndTransactionStatement(err != nil || hasRow || statement.FoundRowCount > 0)
		return err
	}
}

// emitValidatedRows holds the rows of a query back until its reads are validated.
// A query that turns out to be too large for that is streamed from a snapshot.
func (x *execution) emitValidatedRows(node ast.Query, first *query.Statement, relation *scalar.Relation, emit func([]rowcodec.Value) error) error {
	var heldRows [][]rowcodec.Value
	statement, isRetry := first, false
	runQuery := x.engine.kv.RunQuery
	planned := x.snapshot
	if x.isPastQuery() {
		runQuery = func(ctx context.Context, body func(context.Context, *scan.ReadSet) error) error {
			return x.engine.kv.RunPastQuery(ctx, x.pastTimestamp, body)
		}
	} else if !first.SkipsValidation {
		runQuery = func(ctx context.Context, body func(context.Context, *scan.ReadSet) error) error {
			return first.Transaction.RunSnapshotQuery(ctx, planned, body)
		}
	}
	err := runQuery(x.ctx, func(ctx context.Context, reads *scan.ReadSet) (err error) {
		if isRetry {
			x.discardAttempt()
			statement = x.newStatement()
			statement.Parsed, statement.Transaction, statement.SkipsValidation = first.Parsed, first.Transaction, first.SkipsValidation
			if relation, err = x.compileQuery(statement, node); err != nil {
				return err
			} else if x.snapshot != planned && reads.Snapshot != nil { // The snapshot may lack the entries of a newer index.
				return kvclient.ErrStaleSchema
			}
		}
		statement.Context, heldRows, isRetry, reads.ListExtents = ctx, nil, true, statement.ListExtents
		statement.Transaction.RegisterLockUpgrades(ctx, reads)
		heldBytes, reservation := 0, statement.NewReservation("the result")
		emitUnsent := func(row []rowcodec.Value) error {
			if isUnsent, err := reads.RecordStreamedRow(row[:len(relation.Fields)]); !isUnsent {
				return err
			}
			return emit(row)
		}
		return relation.Run(func(row []rowcodec.Value) error {
			mayStream, err := reads.MayStream(len(heldRows), heldBytes)
			if err != nil {
				return err
			}
			if mayStream {
				released := append(heldRows, row) //nolint:gocritic // heldRows is dropped.
				heldRows = nil
				defer reservation.Release()
				return scalar.EmitRows(released, emitUnsent)
			}
			held, err := reservation.RetainRow(row[:len(relation.Fields)], 0)
			for _, value := range held {
				heldBytes += len(value.Text()) + 8
			}
			heldRows = append(heldRows, held)
			return err
		})
	})
	if err != nil {
		return err
	}
	first.FoundRowCount = statement.FoundRowCount
	return scalar.EmitRows(heldRows, emit)
}
