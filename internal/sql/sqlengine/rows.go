package sqlengine

import (
	"cmp"
	"context"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/query"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// runSelectWithTimeout applies one deadline to all attempts of a query, including an earlier one of the plan cache.
func (x *execution) runSelectWithTimeout(node ast.Query) (err error) {
	if timeout := cmp.Or(x.parsed.Timeout, x.GetQueryTimeout()); timeout > 0 {
		unlimited := x.ctx
		var cancel context.CancelFunc
		x.ctx, cancel = context.WithDeadline(unlimited, cmp.Or(x.activity.startTime, x.startTime).Add(timeout))
		defer func() {
			if err != nil && x.ctx.Err() != nil {
				err = x.ctx.Err()
			}
			cancel()
			x.ctx = unlimited
		}()
	}
	return x.retryWithNewerCatalog(func() error { return x.runSelect(node) })
}

func (x *execution) runSelect(node ast.Query) error {
	x.applySelectLimit(node)
	statement := x.acquireStatement()
	relation, err := x.compileQuery(statement, node)
	if err != nil {
		return err
	}
	return x.runQuery(node, statement, relation, func(statement *query.Statement, result *scalar.Relation) error {
		if x.parsed.Into != nil {
			err := x.selectInto(result, x.parsed.Into)
			if err == nil && x.result.AffectedRows == 0 {
				x.diagnostics.addWarnings(1, sqlerror.New(sqlerror.NoData, "No data - zero rows selected"))
			}
			x.foundRows = max(int64(x.result.AffectedRows), statement.FoundRowCount)
			return err
		}
		err := x.sendRelation(result)
		x.foundRowCount = max(x.foundRowCount, statement.FoundRowCount)
		return err
	})
}

// compileQuery returns a relation that fails if its outcome follows from an outdated table definition.
func (x *execution) compileQuery(statement *query.Statement, node ast.Query) (*scalar.Relation, error) {
	relation, err := statement.CompileSelect(node)
	if x.hasConsistentSnapshot() && !statement.IsLocking { // Later definitions do not concern it.
		return relation, err
	} else if err != nil {
		return nil, x.confirmCompilationError(statement, err)
	}
	return &scalar.Relation{Fields: relation.Fields, Run: func(emit func([]rowcodec.Value) error) error {
		return statement.ConfirmOutcome(x.ctx, relation.Run(emit))
	}}, nil
}

// confirmCompilationError returns err, unless a table that statement has resolved is outdated.
func (x *execution) confirmCompilationError(statement *query.Statement, err error) error {
	if mayBeStale(err) || x.ctx.Err() != nil { // retryWithNewerCatalog asks the controller about the former.
		return err
	}
	return cmp.Or(statement.ConfirmVersions(x.ctx), err)
}

// readSerializably runs a locking read outside a transaction. It holds the rows
// until they are validated, and reads them again after a conflict.
func (x *execution) readSerializably(node ast.Query) (statement *query.Statement, result *scalar.Relation, err error) {
	err = x.engine.kv.RunTransaction(x.ctx, func(transaction *txn.Transaction) error {
		x.discardAttempt()
		statement = x.newStatement()
		statement.Transaction = transaction
		relation, err := x.compileQuery(statement, node)
		if err != nil {
			return err
		}
		var rows [][]rowcodec.Value
		result = &scalar.Relation{Fields: relation.Fields, Run: func(emit func([]rowcodec.Value) error) error { return scalar.EmitRows(rows, emit) }}
		reservation := statement.NewReservation("a locking read outside a transaction")
		return relation.Run(func(row []rowcodec.Value) error {
			retained, err := reservation.RetainRow(row, 0)
			rows = append(rows, retained)
			return err
		})
	})
	return statement, result, err
}

// applySelectLimit gives @@sql_select_limit to a query without a LIMIT.
func (x *execution) applySelectLimit(node ast.Query) {
	value, isSet := x.systemVariables["sql_select_limit"]
	if clauses := node.GetClauses(); isSet && clauses.Limit == nil {
		clauses.Limit = &ast.Literal{Value: value}
	}
}

// sendRelation sends the columns with the first row, so that the statement can
// still be planned again until then.
func (x *execution) sendRelation(relation *scalar.Relation) error {
	sendColumns := func() error {
		if x.result.HasRows {
			return nil
		}
		x.result.HasRows = true
		return x.sink.WriteColumns(DescribeFields(relation.Fields))
	}
	err := relation.Run(func(row []rowcodec.Value) error {
		if err := sendColumns(); err != nil {
			return err
		}
		x.foundRowCount++
		return x.sink.WriteRow(x.settings.encodeResultRow(relation.Fields, row))
	})
	if err != nil {
		return err
	}
	return sendColumns()
}

func (x *execution) selectInto(relation *scalar.Relation, variables []string) error {
	if len(variables) != len(relation.Fields) {
		return sqlerror.New(sqlerror.SelectColumnCount, "The used SELECT statements have a different number of columns")
	}
	x.result.AffectedRows = 0
	var values []scalar.Variable
	err := relation.Run(func(row []rowcodec.Value) error {
		if x.result.AffectedRows++; x.result.AffectedRows > 1 {
			return sqlerror.New(sqlerror.TooManyRows, "Result consisted of more than one row")
		}
		for index, field := range relation.Fields {
			values = append(values, scalar.NewVariable(row[index], field.Type))
		}
		return nil
	})
	if err != nil && (mayBeStale(err) || !kvclient.MayDependOnRows(err)) {
		return err // The next attempt may read the variables, or the row is not validated.
	}
	for index, value := range values {
		if err := x.setUserVariable(variables[index], value); err != nil {
			return err
		}
	}
	return err
}

func (x *execution) runWrite(node ast.Write) error {
	err := x.writeAtomically(true, func(statement *query.Statement) (query.WriteResult, error) {
		statement.InsertBatchRowCount = int(x.systemVariables["hotsplit_insert_batch_rows"].Uint())
		statement.Batch = x.batch
		write, err := statement.CompileWrite(node)
		if err != nil {
			return query.WriteResult{}, x.confirmCompilationError(statement, err)
		}
		result, err := write()
		if statement.InsertBatchRowCount == 0 || !isInsertFromQuery(node) { // Batches may be committed.
			err = statement.ConfirmOutcome(x.ctx, err)
		}
		return result, err
	})
	if x.batch != nil {
		return err
	}
	return adviseOnLargeWrite(node, err)
}

func isInsertFromQuery(node ast.Write) bool {
	insert, isInsert := node.(*ast.Insert)
	return isInsert && insert.Query != nil
}

// writeAtomically runs write in the session's transaction and undoes it on an
// error, or else runs it in a transaction of its own. That one is repeated after
// a conflict if isRepeatable.
func (x *execution) writeAtomically(isRepeatable bool, write func(*query.Statement) (query.WriteResult, error)) (err error) {
	if x.getCharacteristics().isReadOnly {
		return errReadOnly
	}
	if err := x.checkWriteAllowed(); err != nil {
		return err
	}
	x.hasUsedTable = true
	var result query.WriteResult
	var statement *query.Statement
	attemptCount := 0
	attempt := func(transaction *txn.Transaction) (err error) {
		if attemptCount++; attemptCount > 1 && !isRepeatable {
			return sqlerror.New(sqlerror.Retryable, "the statement conflicts with another transaction; not applied, retry")
		}
		x.discardAttempt()
		statement = x.acquireStatement()
		statement.Transaction, statement.IsAutocommit = transaction, x.transaction == nil
		if !statement.IsAutocommit {
			transaction.BeginStatement()
			defer func() {
				if sqlerror.HasCode(err, sqlerror.DuplicateKey) {
					if !statement.ReadsStoredTables() {
						transaction.EndStatement(false)
						return
					}
					transaction.ExcludeDuplicateFromStatement()
				}
				statement.EndTransactionStatement(err != nil || result.AffectedRows > 0 || result.FoundRows > 0)
			}()
		}
		result, err = write(statement)
		return err
	}
	for blockCount := 1; ; blockCount++ {
		if err = x.runAttempts(attempt); !x.engine.DiscardUsedBlocks(x.ctx, err, statement.GeneratedKeys) {
			break
		}
		if !isRepeatable && x.getNumericVariable("hotsplit_load_batch_rows") > 0 {
			return err // Earlier batches are applied, which error 1213 would deny.
		}
		if !isRepeatable || blockCount == maxBlocksPerStatement {
			return errGeneratedIDUsed
		}
	}
	if err == nil {
		x.RecordGeneratedKeys(statement.GeneratedKeys)
	}
	x.result, x.generatedID = Result{AffectedRows: result.AffectedRows, LastInsertID: result.InsertID, Info: result.Info}, result.GeneratedID
	if _, isDelete := x.parsed.Node.(*ast.Delete); x.assignedID != nil && x.generatedID == 0 && !isDelete {
		x.result.LastInsertID = *x.assignedID
	}
	if x.options.FoundRows {
		x.result.AffectedRows = result.FoundRows
	}
	return err
}

// runAttempts calls attempt once in the open transaction, or else until it commits.
func (x *execution) runAttempts(attempt func(*txn.Transaction) error) error {
	transaction := x.GetTransaction()
	if transaction == nil {
		return x.engine.kv.RunTransaction(x.ctx, attempt)
	}
	start := transaction.GetSavepoint()
	err := attempt(transaction)
	if err != nil {
		transaction.RollbackTo(start)
	}
	return err
}

var errReadOnly = sqlerror.New(sqlerror.ReadOnlyTransaction, "Cannot execute statement in a READ ONLY transaction")

func (x *execution) loadData(node *syntax.Load) error {
	if x.options.OpenLocalFile == nil {
		return sqlerror.New(sqlerror.LocalFileDisabled, "LOAD DATA LOCAL is disabled; enable local files in the client")
	}
	// The file can be read only once, so the catalog must be current beforehand.
	x.refreshCatalog()
	return x.writeAtomically(false, func(statement *query.Statement) (query.WriteResult, error) {
		load, err := statement.CompileLoad(node)
		if err != nil {
			return query.WriteResult{}, err
		}
		file, err := x.options.OpenLocalFile(node.FileName)
		if err != nil {
			return query.WriteResult{}, err
		}
		defer file.Close()
		batchRows := int(x.getNumericVariable("hotsplit_load_batch_rows"))
		result, err := load.Run(file, batchRows)
		if err != nil && batchRows > 0 && x.ctx.Err() != nil {
			// The error counts the committed records, and may not reach the client.
			x.engine.logger.Warn("batched LOAD DATA interrupted", "connection_id", x.options.ConnectionID,
				"table", node.Table.Name, "file", node.FileName, "error", err)
		}
		return result, err
	})
}

func (x *execution) explain(node *syntax.Explain) (err error) {
	statement := x.acquireStatement()
	switch explained := node.Node.(type) {
	case ast.Query:
		_, err = statement.CompileSelect(explained)
	case ast.Write:
		_, err = statement.CompileWrite(explained)
	}
	if err != nil {
		return err
	}
	relation, err := statement.Explain()
	if err != nil {
		return err
	}
	return x.sendRelation(relation)
}
