package sqlengine

import (
	"cmp"
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/cpushare"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// activity is what other sessions may see of a session.
type activity struct {
	// startSecond is the Unix time at which the latest statement started.
	startSecond atomic.Int64
	// text is nil between statements.
	text atomic.Pointer[string]
	// state is the progress of the running statement, or nil.
	state atomic.Pointer[string]
	// runningNumber is statementCount during a statement, and otherwise zero.
	runningNumber  atomic.Uint64
	statementCount uint64
	// startTime is the argument of the latest StartStatement. Only the session itself reads it.
	startTime time.Time
	// scannedKeyCount, which is part of ctx, belongs to the latest statement.
	scannedKeyCount atomic.Uint64
	// hasWrites says that the latest statement left a transaction with writes open.
	hasWrites atomic.Bool

	// ctx is shared by the statements up to the next KILL QUERY, so that none has to allocate one.
	ctx context.Context
	// cost, which is part of ctx, classifies the running statement.
	cost *cpushare.Statement

	mu          sync.Mutex
	database    string             // Guarded by mu.
	cancel      context.CancelFunc // Guarded by mu. Cancels ctx.
	usedGrants  []usedGrants       // Guarded by mu. The oldest first.
	transaction transactionSummary // Guarded by mu.
}

func (a *activity) setStartTime(startTime time.Time) {
	if second := startTime.Unix(); a.startSecond.Load() != second {
		a.startSecond.Store(second)
	}
}

// StartStatement returns the context of a statement, which KILL QUERY cancels. All calls must
// pass the same connection context.
func (s *Session) StartStatement(connection context.Context, startTime time.Time) context.Context {
	s.hasFailedCommit = false
	s.dropUnusedGrants()
	a := &s.activity
	a.startTime = startTime
	a.statementCount++
	a.scannedKeyCount.Store(0)
	a.runningNumber.Store(a.statementCount)
	if a.setStartTime(startTime); a.ctx == nil || a.ctx.Err() != nil {
		connection = kvclient.WithKeyCounter(connection, &a.scannedKeyCount)
		a.mu.Lock()
		a.cost = s.engine.cpu.NewStatement()
		a.ctx, a.cancel = context.WithCancel(cpushare.WithStatement(connection, a.cost))
		a.mu.Unlock()
	}
	s.applyLimits()
	return a.ctx
}

// EndStatement follows a statement that sends no more requests.
func (s *Session) EndStatement() {
	s.stopStatementTimer()
	s.activity.hasWrites.Store(s.hasWrites())
	s.activity.runningNumber.Store(0)
	s.activity.cost.End()
}

// GetStatementContext returns the result of the latest StartStatement.
func (s *Session) GetStatementContext() context.Context { return s.activity.ctx }

// SetRunningText sets the statement that SHOW PROCESSLIST shows. It is nil once that has ended.
func (s *Session) SetRunningText(text *string) { s.activity.text.Store(text) }

// HasSessions reports whether any client is logged in.
func (e *Engine) HasSessions() bool {
	for range e.sessions.Range {
		return true
	}
	return false
}

func (x *execution) kill(node *syntax.Kill) error {
	value, err := x.evaluate(node.ConnectionID)
	if err != nil {
		return err
	}
	id, err := strconv.ParseUint(value.String(), 10, 31)
	if err != nil {
		return sqlerror.New(sqlerror.UnknownConnection, "Unknown thread id: %.64s", value)
	}
	target, isLocal := x.engine.sessions.Load(uint32(id))
	// The controller checks the router's accounts only for a request that it relays.
	switch {
	case !isLocal || uint32(id) == x.options.ConnectionID:
	case x.hasSameLogin(target.(*Session)):
		// It needs no privilege, and a revocation that the router has missed applies to the target too.
		x.refreshCatalog()
		err = x.confirmLogin(x.engine.getAccounts())
	default:
		err = x.confirmKnownAccess()
	}
	if err != nil {
		return err
	}
	request := &protocol.KillRequest{
		ConnectionId: uint32(id), ClosesConnection: !node.IsQueryOnly,
		User: x.account.User, Host: x.account.Host, AccountId: x.account.ID,
		IsPrivileged: x.getGrants().Check("", "", accounts.PrivilegeSuper) == nil,
	}
	if isLocal || id>>protocol.ConnectionCounterBits == 0 {
		// A session that kills itself is interrupted.
		return cmp.Or(x.engine.Kill(request), x.ctx.Err())
	}
	ctx, cancel := context.WithTimeout(x.ctx, controllerTimeout)
	defer cancel()
	return convertChangeError(x.engine.controller.Kill(ctx, request))
}

// Kill interrupts the statement of one of this router's sessions, or closes its connection.
func (e *Engine) Kill(request *protocol.KillRequest) error {
	entry, found := e.sessions.Load(request.ConnectionId)
	if !found {
		return sqlerror.New(sqlerror.UnknownConnection, "Unknown thread id: %d", request.ConnectionId)
	}
	target := entry.(*Session)
	caller := accounts.Identity{Name: accounts.Name{User: request.User, Host: request.Host}, ID: request.AccountId}
	if target.account != caller && !request.IsPrivileged {
		return sqlerror.New(sqlerror.KillDenied, "You are not owner of thread %d", request.ConnectionId)
	}
	target.interrupt(request.ClosesConnection)
	return nil
}

// interrupt ends the running statement. Any goroutine may call it.
func (s *Session) interrupt(closesConnection bool) {
	s.activity.mu.Lock()
	cancel := s.activity.cancel
	s.activity.mu.Unlock()
	if cancel != nil {
		cancel()
	}
	if closesConnection && s.options.CloseConnection != nil {
		s.options.CloseConnection()
	}
}
