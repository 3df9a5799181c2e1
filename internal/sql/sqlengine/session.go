package sqlengine

import (
	"cmp"
	"context"
	"io"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/namedlock"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/query"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// SessionOptions describes an authenticated connection.
type SessionOptions struct {
	ConnectionID uint32
	// Host is the client's IP address.
	User, Host string
	// ProcessID and ProgramName are the connection attributes _pid and program_name, or empty.
	ProcessID, ProgramName string
	CollationID            uint16
	// FoundRows is the CLIENT_FOUND_ROWS capability.
	FoundRows bool
	// Memory is required.
	Memory *memorybudget.Account
	// OpenLocalFile requests a file from the client. Nil disables LOAD DATA LOCAL.
	OpenLocalFile func(name string) (io.ReadCloser, error)
	// CloseConnection serves KILL and the loss of a named lock. Any goroutine may call it.
	CloseConnection func()
	// CloseAfterResponse closes the connection once the running statement is answered.
	CloseAfterResponse func()
	// SetResultCharacterSet, if not nil, receives each value of @@character_set_results.
	SetResultCharacterSet func(name string)
	// ReportVariable and ReportDatabase, if not nil, receive the changes that the session_track_ variables select.
	ReportVariable func(name, value string)
	ReportDatabase func(name string)
}

// Session is the state of one connection. It is not safe for concurrent use.
type Session struct {
	engine         *Engine
	options        SessionOptions
	account        accounts.Identity
	login          login
	database       string
	loginCollation *rowcodec.Collation
	activity       activity
	backoff        conflictBackoff
	memory         scalar.MemoryBudget
	namedLocks     namedlock.Set
	tables         sessionTables
	limits         sessionLimits
	sessionState
}

// sessionState is the part of a Session that Reset clears.
type sessionState struct {
	settings settings
	// systemVariables holds the variables that differ from their defaults.
	systemVariables map[string]rowcodec.Value
	userVariables   map[string]scalar.Variable
	// namedStatements holds the statements of PREPARE by name.
	namedStatements map[string]PreparedStatement
	// hasSkippedPrepare says that an error which ended a transaction has prevented a PREPARE.
	hasSkippedPrepare bool
	// skippedVariables holds the variables whose latest assignment such an error has prevented.
	skippedVariables map[string]bool
	// hasReadSkippedVariable says that a statement has read one of them. Any later value may depend on that.
	hasReadSkippedVariable bool

	transaction *txn.Transaction
	aborted     *abortedTransaction
	// hasEndedTransaction is set from a call of Commit to the end of its statement.
	hasEndedTransaction bool
	// hasCommitted is set from a successful commit of writes to the end of its statement.
	hasCommitted bool
	commitCount  uint64
	// hasFailedCommit is set from a failed commit to the start of the next statement.
	hasFailedCommit bool
	// skippedAutocommit is set from a change of @@autocommit that an error has prevented to the next SET autocommit.
	// It is the value that a client expects if it has not read the error.
	skippedAutocommit autocommitValue
	// failedStartCount counts the calls of abortNextTransaction since the last commit attempt or ROLLBACK.
	failedStartCount int
	// current belongs to the open transaction. next, if set, overrides the
	// settings for the next one, which may be an autocommit statement that uses a table.
	current    characteristics
	next       *characteristics
	savepoints []savepoint
	// snapshotReads is set in a transaction WITH CONSISTENT SNAPSHOT. A query that does not read the snapshot is validated against it
	// when it ends. Dump tools never commit, so a check at COMMIT would let them save an inconsistent dump.
	snapshotReads *scan.ReadSet
	// excludedGroups has the error for each table group that verifyOwnerLocks has excluded from the latest snapshot.
	excludedGroups map[uint32]error
	// lockedTables is set under LOCK TABLES, and globalLock under FLUSH TABLES WITH READ LOCK.
	lockedTables, globalLock *heldLock
	deferredLock             *syntax.Maintenance // See settleDeferredLock.
	dump                     dumpState
	// shownSchemas holds the results of SHOW CREATE TABLE under snapshotReads, by qualified name.
	// A nil value marks a table for which information_schema has since had an incompatible definition.
	shownSchemas map[string]*rowcodec.Schema
	// lastShownSchema is the latest addition to shownSchemas. It is obsolete if shownSchemas is nil.
	lastShownSchema *rowcodec.Schema
	// initialCatalog is the one at which snapshotReads began, or nil.
	initialCatalog *catalog.Snapshot
	// isSnapshotCatalogConfirmed says that the controller had initialCatalog after takeConsistentSnapshot.
	isSnapshotCatalogConfirmed bool
	// generatedKeys are the keys with a generated AUTO_INCREMENT value that the
	// open transaction inserts.
	generatedKeys []query.GeneratedKey

	charges             sessionCharges
	lastInsertID        uint64
	rowCount, foundRows int64
	diagnostics         diagnostics
}

func (e *Engine) newMemoryBudget(account *memorybudget.Account) scalar.MemoryBudget {
	return scalar.MemoryBudget{StatementBytes: e.statementMemoryBytes, SpillQuota: e.spillQuota, Account: account}
}

// NewSession starts a session. The caller must close it.
func (e *Engine) NewSession(options SessionOptions) (*Session, error) {
	collation, err := lookupLoginCollation(options.CollationID)
	if err != nil {
		return nil, err
	}
	s := &Session{engine: e, options: options, loginCollation: collation}
	s.memory = e.newMemoryBudget(options.Memory)
	s.namedLocks = namedlock.Set{
		Controller: e.controller, ConnectionID: options.ConnectionID, CloseConnection: options.CloseConnection,
	}
	s.activity.setStartTime(time.Now())
	current := e.getAccounts()
	s.account, s.login.passwordHash, _ = current.FindLogin(options.User, options.Host)
	s.login.version = current.version
	s.loadLimits(current)
	if err := e.admitConnection(s.account, s.limits.GetMaxConnectionCount()); err != nil {
		return nil, err
	}
	s.Reset(context.Background())
	e.sessions.Store(options.ConnectionID, s)
	return s, nil
}

// Reset rolls back and restores every setting but the current database.
func (s *Session) Reset(ctx context.Context) {
	s.Rollback()
	s.releaseSessionMemory()
	s.abandonTableLocks()
	s.namedLocks.ReleaseAll(ctx)
	s.abandonSessionTables(ctx)
	s.sessionState = sessionState{settings: newSettings(s.loginCollation), rowCount: -1}
	s.applyGlobalVariables()
	s.reportCharacterSet()
}

// Close rolls back and ends the session.
func (s *Session) Close() {
	s.Rollback()
	s.releaseSessionMemory()
	// EnforceAccounts waits for this, and the release waits for a controller.
	s.engine.sessions.CompareAndDelete(s.options.ConnectionID, s)
	s.releaseConnection()
	s.abandonTableLocks()
	s.namedLocks.ReleaseAll(context.Background())
	s.abandonSessionTables(context.Background())
}

// GetDatabase returns the current database, or "".
func (s *Session) GetDatabase() string { return s.database }

// UseDatabase changes the current database.
func (s *Session) UseDatabase(ctx context.Context, name string) error {
	database, err := s.resolveDatabase(s.engine.watcher.Get(), name)
	if err != nil && s.hasConsistentSnapshot() {
		database, err = s.resolveDatabase(s.transaction.GetSnapshotCatalog(), name)
	}
	if err != nil {
		snapshot, isCurrent := s.engine.tryRefresh(ctx)
		if database, err = s.resolveDatabase(snapshot, name); err != nil && !isCurrent {
			return s.FailStatement(convertUnconfirmedError(err))
		}
	}
	if err == nil {
		s.setDatabase(database.Name)
	}
	return err
}

func (s *Session) setDatabase(name string) {
	s.activity.mu.Lock()
	s.database, s.activity.database = name, name
	s.activity.mu.Unlock()
	s.reportDatabase()
}

// AllowsPlanCache reports whether the session may run a Plan. The cache resolves names without the session's tables.
func (s *Session) AllowsPlanCache() bool {
	return s.settings.allowsPlanCache && s.tables.isEmpty() && s.dump.err == nil
}

// AllowsTemplates reports whether a query.Template means what it does in a new session.
func (s *Session) AllowsTemplates() bool {
	return s.listHeldLocks() == nil && s.deferredLock == nil && !s.settings.keepsZeroID && s.settings.location == time.UTC && s.next == nil && s.aborted == nil &&
		s.skippedAutocommit == 0 && !s.getCharacteristics().isReadOnly && s.snapshotReads == nil && !s.settings.hasBinaryCharacterSet()
}

// GetQueryTimeout returns @@max_execution_time, which is zero without a limit.
func (s *Session) GetQueryTimeout() time.Duration { return s.settings.queryTimeout }

// RecordFastStatement notes the success of a statement that bypassed Execute.
// rowCount is -1 for a query; a lastInsertID of zero leaves that id unchanged.
func (s *Session) RecordFastStatement(rowCount, foundRows int64, lastInsertID uint64) {
	s.diagnostics.clear()
	s.hasCommitted = s.hasCommitted || rowCount > 0 && s.transaction == nil
	s.recordOutcome(rowCount, foundRows, lastInsertID)
}

// GetCommitCount returns the number of successful statements that have committed a change of rows or definitions.
func (s *Session) GetCommitCount() uint64 { return s.commitCount }

// SummarizeFastInsert follows RecordFastStatement for an insert. It records the
// warnings about skipped rows and returns the info text, which is "" for one row.
func (s *Session) SummarizeFastInsert(kind protocol.MutationKind, table *protocol.Table, rowCount int, counts kvclient.Result) (info string, warningCount uint16) {
	if info = query.SummarizeInsert(s.diagnostics.addWarnings, kind, table, rowCount, counts); rowCount == 1 {
		info = ""
	}
	return info, s.diagnostics.getCount()
}

func (s *Session) recordOutcome(rowCount, foundRows int64, lastInsertID uint64) {
	if s.hasCommitted {
		s.commitCount++
	}
	s.hasEndedTransaction, s.hasCommitted = false, false
	if s.rowCount = rowCount; rowCount < 0 {
		s.foundRows = foundRows
	}
	if lastInsertID != 0 {
		s.lastInsertID = lastInsertID
	}
}

// FailStatement notes the failure of a statement and returns the error for the
// client. As in MySQL, error 1213 rolls the whole transaction back.
func (s *Session) FailStatement(err error) error {
	if s.hasCommitted {
		err = convertErrorAfterCommit(err)
	}
	sqlError := s.attributeInterruption(s.includePermittedDetail(sqlerror.From(convertError(err))))
	if message := s.tables.restoreNames(sqlError.Message); message != sqlError.Message {
		sqlError = new(*sqlError)
		sqlError.Message = message
	}
	if s.recordDumpError(sqlError); sqlError.Code == sqlerror.Retryable {
		s.abortTransaction()
	}
	s.rowCount, s.hasEndedTransaction, s.hasCommitted = -1, false, false
	s.diagnostics.clear()
	s.diagnostics.add("Error", 1, sqlError)
	return sqlError
}

// CheckTablePrivilege requires privilege on a table. The answer holds while the
// catalog's PrivilegesVersion is unchanged.
func (s *Session) CheckTablePrivilege(database, table string, privilege Privilege) error {
	return s.getGrants().Check(database, table, privilege)
}

// expressionSession implements scalar.Session.
type expressionSession struct{ *execution }

func (s expressionSession) GetInformation(name string) (rowcodec.Value, bool) {
	switch name {
	case "database", "schema":
		if s.database == "" {
			return rowcodec.Value{}, true
		}
		return rowcodec.NewString(s.database), true
	case "user", "session_user", "system_user":
		return rowcodec.NewString(s.options.User + "@" + strings.Replace(s.options.Host, "127.0.0.1", "localhost", 1)), true
	case "current_user":
		return rowcodec.NewString(s.account.User + "@" + s.account.Host), true
	case "version":
		return rowcodec.NewString(ServerVersion), true
	case "connection_id":
		return rowcodec.NewUint(uint64(s.options.ConnectionID)), true
	case "last_insert_id":
		s.hasReadInsertID = true
		return rowcodec.NewUint(*cmp.Or(s.assignedID, &s.lastInsertID)), true
	case "row_count":
		return rowcodec.NewInt(s.rowCount), true
	case "found_rows":
		return rowcodec.NewInt(s.foundRows), true
	}
	return rowcodec.Value{}, false
}

func (s expressionSession) SetLastInsertID(id uint64) {
	s.assignedID = &id
	s.idAssignmentCount++
}

func (s expressionSession) GetRepeatableInsertID() (id uint64, assignmentCount int) {
	if s.assignedID == nil || s.hasReadInsertID {
		return 0, 0
	}
	return *s.assignedID, s.idAssignmentCount
}

func (s expressionSession) AssignsLastInsertID() bool {
	return s.parsed != nil && s.parsed.AssignsLastInsertID
}

func (s expressionSession) GetNamedLocks() (*namedlock.Set, error) {
	if s.hasUsedTable {
		// Such a statement is repeated after a conflict, and would count its acquisitions twice.
		return nil, syntax.NewUnsupportedError("GET_LOCK and related functions in a statement that uses a table")
	}
	return &s.namedLocks, nil
}

func (s expressionSession) AddWarnings(count int, warning *sqlerror.Error) {
	s.diagnostics.addWarnings(count, warning)
}
