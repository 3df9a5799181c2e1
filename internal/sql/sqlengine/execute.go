package sqlengine

import (
	"context"
	"errors"
	"runtime/debug"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/sql/resolve"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/query"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// maxPlanAttempts limits how often one statement is planned with a newer catalog.
const maxPlanAttempts = 10

// A table is fenced before the catalog changes, so a refused statement polls for the new catalog.
const (
	fenceWaitTimeout  = 1500 * time.Millisecond
	fencePollInterval = 20 * time.Millisecond
)

// RowSink receives a result set.
type RowSink interface {
	WriteColumns([]Column) error
	// WriteRow receives one value for each column, valid only during the call.
	WriteRow(values []rowcodec.Value) error
}

// discardingSink is a RowSink that buffers its output.
type discardingSink interface {
	// Discard removes the result set so far, or returns false if part of it has been sent.
	Discard() bool
}

// Result describes a successful statement.
type Result struct {
	HasRows                    bool
	AffectedRows, LastInsertID uint64
	WarningCount               uint16
	Info                       string
}

// execution is one statement in progress.
type execution struct {
	*Session
	ctx        context.Context
	startTime  time.Time
	parsed     *syntax.Statement
	parameters []rowcodec.Value
	sink       RowSink
	snapshot   *catalog.Snapshot
	// binder, which is nil without placeholders, converts boundValues to parameters of parameterTypes.
	binder         *resolve.Binder
	boundValues    []rowcodec.Value
	parameterTypes resolve.Parameters
	// isCatalogUnconfirmed says that the latest refresh of snapshot failed.
	isCatalogUnconfirmed bool
	// usesSnapshotCatalog is set by selectCatalog.
	usesSnapshotCatalog bool
	// pastTimestamp is the time of AS OF TIMESTAMP.
	pastTimestamp hlc.Timestamp
	// isAccessChecked says that accessErr is the result of confirmRevocations.
	isAccessChecked bool
	accessErr       error
	// plannedAccounts caches the accounts of snapshot for checkGrantedDefinition.
	plannedAccounts accountsVersion
	// hasUsedTable says that the statement is a transaction, or part of one.
	hasUsedTable bool
	// isDescribingView is set during describeView.
	isDescribingView bool
	// lockedNames are the targets of the session's table locks that the statement has resolved.
	lockedNames []string
	// statements hold memory reservations until the execution ends.
	statements []*query.Statement
	treeMemory scalar.Environment
	// batch is set in a batchWorker.
	batch *query.Batch
	// plan may be nil. instance is the statement that returns to it.
	plan     *Plan
	instance *query.Statement

	result        Result
	foundRowCount int64
	generatedID   uint64
	// assignedID is the argument of LAST_INSERT_ID(expression), if it was called.
	assignedID        *uint64
	idAssignmentCount int
	// hasReadInsertID says that the statement has evaluated LAST_INSERT_ID().
	hasReadInsertID bool
	// replacedVariables holds the values that user variables had before the current attempt assigned them with ":=".
	replacedVariables map[string]scalar.Variable
}

// Execute runs one statement. An error may follow rows that sink has received.
func (s *Session) Execute(ctx context.Context, text string, parameters []rowcodec.Value, sink RowSink) (Result, error) {
	return s.ExecutePrepared(ctx, s.BindStatement(text), parameters, sink)
}

// ExecutePrepared is Execute for a statement that was bound earlier.
func (s *Session) ExecutePrepared(
	ctx context.Context, prepared PreparedStatement, parameters []rowcodec.Value, sink RowSink,
) (result Result, err error) {
	x, finish := s.startExecution(ctx, prepared.Text, &err)
	defer finish()
	x.parameters, x.sink, x.plan = parameters, sink, prepared.Plan
	statement, err := x.parse(prepared.Text, prepared.Mode)
	if err != nil {
		return Result{}, err
	}
	if _, showsWarnings := statement.Node.(*syntax.ShowWarnings); !showsWarnings {
		s.diagnostics.clear()
	}
	if s.recognizeDumpTool(prepared.Text); s.dump.tool != noDumpTool {
		err = x.runDumpStatement(&prepared, statement)
	} else {
		err = x.runPrepared(&prepared, statement)
	}
	if err != nil {
		return Result{}, err
	}
	rowCount := int64(x.result.AffectedRows)
	if x.result.HasRows {
		rowCount = -1
	}
	if rowCount > 0 && s.transaction == nil && x.parsed != nil && x.parsed.Into == nil {
		s.hasCommitted = true
	}
	if x.assignedID != nil && x.generatedID == 0 {
		s.lastInsertID = *x.assignedID
	}
	s.recordOutcome(rowCount, x.foundRowCount, x.generatedID)
	x.result.WarningCount = s.diagnostics.getCount()
	return x.result, nil
}

// Prepare checks a statement, describes its result and stores the types of its placeholders in binder.
// The caller passes binder and the result of BindStatement to ExecutePrepared.
func (s *Session) Prepare(ctx context.Context, text string, binder *resolve.Binder) (columns []Column, err error) {
	x, finish := s.startExecution(ctx, text, &err)
	defer finish()
	return x.prepare(text, binder)
}

// startExecution returns the function to defer. It converts *err, and turns a
// panic into an error, so that one statement cannot end the router.
func (s *Session) startExecution(ctx context.Context, text string, err *error) (x *execution, finish func()) {
	ctx, cancel := context.WithCancel(s.LimitLockWaits(ctx))
	x = &execution{Session: s, ctx: ctx, startTime: time.Now(), snapshot: s.engine.watcher.Get()}
	x.treeMemory.Memory = &s.memory
	s.SetRunningText(&text)
	return x, func() {
		if recovered := recover(); recovered != nil {
			s.engine.logger.Error("statement panicked", "panic", recovered, "stack", string(debug.Stack()))
			s.abortTransaction()
			*err = sqlerror.New(sqlerror.OutcomeUnknown, "internal error: %v; outcome unknown, the transaction is rolled back", recovered)
		}
		if *err != nil && x.isCatalogUnconfirmed {
			*err = convertUnconfirmedError(*err)
		}
		if *err != nil {
			*err = s.FailStatement(*err)
		}
		if x.releaseMemory(); *err == nil {
			x.releaseInstance()
		}
		x.treeMemory.ReleaseMemory()
		s.dropUnnamedTables()
		s.SetRunningText(nil)
		if x.hasUsedTable && s.transaction == nil {
			s.next = nil
		}
		cancel()
	}
}

// parse first reserves memory for the copies of a long statement's text and for its syntax tree.
func (x *execution) parse(text string, mode syntax.Mode) (*syntax.Statement, error) {
	const minReservedLength, copyCount = 4 << 10, 5
	if x.plan != nil {
		return x.plan.parsed, nil
	} else if len(text) < minReservedLength {
		return syntax.Parse(text, syntax.Options{Mode: mode})
	}
	reservation := x.treeMemory.NewReservation("the statement's size")
	if err := reservation.AddEntry(copyCount * len(text)); err != nil {
		return nil, err
	}
	return syntax.Parse(text, syntax.Options{Mode: mode, Admit: func(tokenCount int) error {
		return reservation.AddEntry(syntax.TreeBytesPerToken * tokenCount)
	}})
}

func (x *execution) prepare(text string, binder *resolve.Binder) (columns []Column, err error) {
	statement, err := x.parse(text, x.settings.mode)
	if err != nil {
		return nil, err
	}
	_, isWrite := statement.Node.(ast.Write)
	switch statement.Node.(type) {
	case *syntax.Prepare, *syntax.Execute, *syntax.Deallocate:
		return nil, sqlerror.New(sqlerror.NotPreparable, "PREPARE, EXECUTE and DEALLOCATE cannot be prepared")
	}
	if isWrite && x.getCharacteristics().isReadOnly {
		return nil, errReadOnly
	}
	x.selectCatalog(statement.Node)
	x.isAccessChecked = true // Only an execution needs the confirmation.
	err = x.retryWithNewerCatalog(func() error {
		parameters := make(resolve.Parameters, statement.ParameterCount)
		compiler, fields, err := x.resolveTypes(statement, parameters)
		switch {
		case fields != nil && compiler.IsForUpdate && x.getCharacteristics().isReadOnly:
			return errReadOnly
		case err != nil:
			return err
		case fields != nil && statement.Into == nil:
			columns = DescribeFields(fields)
		}
		binder.SetDerivedTypes(parameters, x.snapshot.GetVersion())
		return nil
	})
	return columns, err
}

func (x *execution) runStatement(statement *syntax.Statement) error {
	if len(x.parameters) != statement.ParameterCount {
		return sqlerror.New(sqlerror.Syntax, "syntax error: the statement has %d placeholders and %d parameters", statement.ParameterCount, len(x.parameters))
	}
	if x.parsed = statement; x.isPastQuery() {
		if err := x.evaluatePastTime(); err != nil {
			return err
		}
	}
	x.selectCatalog(statement.Node)
	if err := x.settleDeferredLock(statement.Node); err != nil {
		return err
	}
	if x.binder != nil { // retryWithNewerCatalog binds the parameters, and not every statement calls it.
		if err := x.retryWithNewerCatalog(func() error { return nil }); err != nil {
			return err
		}
	}
	switch node := statement.Node.(type) {
	case nil:
		return nil
	case *syntax.ActivateAllRoles:
		return x.retryWithNewerCatalog(func() error { return x.engine.getAccounts().CheckDefaultRoleTargets(x.account, node.Accounts) })
	case ast.Query:
		return x.runSelectWithTimeout(node)
	case ast.Write:
		return x.retryWithNewerCatalog(func() error { return x.runWrite(node) })
	case *syntax.BatchedChange:
		return x.runBatchedChange(node)
	case *syntax.Explain:
		if err := x.confirmKnownAccess(); err != nil {
			return err
		}
		return x.retryWithNewerCatalog(func() error { return x.explain(node) })
	case *syntax.Load:
		return x.loadData(node)
	case *syntax.Do:
		_, _, err := x.evaluateAll(node.Expressions...)
		return err
	case *syntax.Begin:
		return x.begin(node)
	case *syntax.EndTransaction:
		return x.endTransaction(node)
	case *syntax.SetTransaction:
		return x.setTransaction(node)
	case *syntax.Savepoint:
		return x.createSavepoint(node.Name)
	case *syntax.RollbackToSavepoint:
		return x.rollBackToSavepoint(node.Name)
	case *syntax.ReleaseSavepoint:
		return x.releaseSavepoint(node.Name)
	case *syntax.Set:
		return x.setVariables(node)
	case *syntax.Use:
		return x.UseDatabase(x.ctx, node.Database)
	case *syntax.Prepare:
		return x.prepareNamed(node)
	case *syntax.Execute:
		return x.executeNamed(node)
	case *syntax.Deallocate:
		return x.deallocateNamed(node.Name)
	case *syntax.Kill:
		return x.kill(node)
	case *syntax.ShowWarnings:
		return x.showWarnings(node)
	case *syntax.Show:
		return x.show(node)
	case *syntax.ShowTopology, *syntax.ShowTableGroups, *syntax.ShowHotKeys, *syntax.ShowStores, *syntax.ShowClusterEvents:
		return x.showCluster(node)
	case *syntax.Maintenance:
		return x.runMaintenance(node)
	case *syntax.ShowGrants:
		return x.showGrants(node)
	}
	if isHandled, err := x.runSessionTableChange(statement.Node); isHandled {
		return err
	}
	if change := x.findSchemaChange(statement.Node); change != nil {
		err := x.runChangeUnderLocks(statement.Node, change)
		x.hasCommitted = x.hasCommitted || err == nil
		return err
	}
	return syntax.NewUnsupportedError("the statement %.60q", statement.Text)
}

// refreshCatalog continues with the cached catalog if no controller answers.
func (x *execution) refreshCatalog() {
	var isCurrent bool
	if x.snapshot, isCurrent = x.engine.tryRefresh(x.ctx); !isCurrent && !x.isCatalogUnconfirmed {
		x.diagnostics.addWarnings(1, sqlerror.New(sqlerror.Retryable, "the controller is unavailable; the catalog may lack recent changes"))
	}
	x.isCatalogUnconfirmed = !isCurrent
	// A READ ONLY transaction can take a snapshot for the newer catalog.
	if x.usesSnapshotCatalog = x.hasFixedCatalog(); x.usesSnapshotCatalog {
		x.snapshot = x.getCatalog()
	}
}

// retryWithNewerCatalog repeats attempt while it fails because of an old catalog.
func (x *execution) retryWithNewerCatalog(attempt func() error) error {
	var fenceDeadline time.Time
	for attemptCount := 1; ; {
		x.snapshot = x.getCatalog()
		err := x.bindParameters()
		if err == nil {
			err = attempt()
		}
		if err == nil || !mayBeStale(err) {
			return err
		}
		if fenceDeadline.IsZero() {
			fenceDeadline = time.Now().Add(fenceWaitTimeout)
		}
		planned := x.snapshot
		x.refreshCatalog()
		isNewer := x.tables.isVisiblyNewer(x.engine.watcher.Get(), planned)
		isRefused := errors.Is(err, kvclient.ErrStaleSchema)
		if sink, ok := x.sink.(discardingSink); ok && x.result.HasRows && isRefused && sink.Discard() {
			x.result.HasRows, x.foundRowCount = false, 0
		}
		switch {
		case x.result.HasRows && isRefused:
			return sqlerror.New(sqlerror.Retryable, "a table was altered during the query; retry")
		case x.result.HasRows || attemptCount == maxPlanAttempts || !isNewer && !isRefused:
			return err
		case isNewer:
			attemptCount++
		case time.Now().After(fenceDeadline):
			return err
		default:
			if err := wait.Sleep(x.ctx, fencePollInterval); err != nil {
				return err
			}
		}
		x.discardAttempt()
	}
}

// newStatement returns a compiler for the open transaction, if there is one.
func (x *execution) newStatement() *query.Statement {
	x.memory.OperatorBytes = int(min(x.systemVariables["hotsplit_operator_memory"].Uint(), DefaultStatementMemoryBytes))
	statement := &query.Statement{
		Environment: &scalar.Environment{
			Context: x.ctx, Session: expressionSession{x}, Parameters: x.parameters, Now: x.startTime,
			Location: x.settings.location, Collation: x.settings.collation, Memory: &x.memory,
			ParameterTypes: x.parameterTypes, MaxGroupBytes: int(x.systemVariables["group_concat_max_len"].Uint()),
		},
		Tables: x, AutoIncrement: x.engine, Client: x.engine.kv, Transaction: x.transaction,
		HasSnapshotCatalog:   x.hasFixedCatalog() && x.isSnapshotCatalogConfirmed,
		RequiresFullGrouping: x.settings.requiresFullGrouping, IsNonStrict: x.settings.isNonStrict,
		KeepsZeroID: x.settings.keepsZeroID, MaxRecursionDepth: int(x.getNumericVariable("cte_max_recursion_depth")),
	}
	x.statements = append(x.statements, statement)
	return statement
}

// discardAttempt undoes the effects on the session of an attempt that is about to be repeated.
func (x *execution) discardAttempt() {
	x.releaseMemory()
	x.diagnostics.clear()
	x.assignedID, x.idAssignmentCount, x.hasReadInsertID = nil, 0, false
	x.restoreUserVariables()
}

func (x *execution) releaseMemory() {
	for _, statement := range x.statements {
		statement.ReleaseMemory()
	}
	x.statements = nil
}

func (x *execution) evaluateForColumn(node ast.Expr, column *rowcodec.Column) (rowcodec.Value, error) {
	statement := x.newStatement()
	value, _, err := statement.Evaluate(node)
	if err != nil {
		return value, err
	}
	return statement.ConvertForStorage(column, value, 1)
}
