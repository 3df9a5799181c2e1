package fastpath

import (
	"bytes"
	"context"
	"errors"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/sql/lexer"
	"github.com/hotsplit/hotsplit/internal/sql/mysqlserver"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine"
)

// Session runs cached plans for one connection. It is not safe for concurrent use.
type Session struct {
	cache           *Cache
	session         *sqlengine.Session
	countsFoundRows bool
	memory          *memorybudget.Account

	// Invariant: grants holds only privileges that the engine confirmed at
	// catalog version grantsVersion or later. Each GRANT, REVOKE or DROP USER
	// raises the catalog version, and isAuthorized then forgets them all.
	// Otherwise a plan cached for one user would outlive a revocation.
	grants        [8]tableGrant // At tableID%len(grants).
	grantsVersion uint64

	pending pendingStatement
}

type tableGrant struct {
	tableID    uint32
	privileges sqlengine.Privilege
}

// Initialize makes a zero Session the fast path of session.
func (s *Session) Initialize(cache *Cache, session *sqlengine.Session, client mysqlserver.Client) {
	s.cache, s.session, s.countsFoundRows = cache, session, client.CountsFoundRows
	s.memory = client.Memory
	s.pending.call.Initialize(cache.kv, client.Wake)
}

// Query runs a text statement or returns ErrUnsupported.
func (s *Session) Query(ctx context.Context, statement []byte, writer *mysqlserver.ResultWriter) (mysqlserver.Result, error) {
	if !s.session.AllowsFastPath() {
		return mysqlserver.Result{}, ErrUnsupported
	}
	e := s.acquireExecution()
	defer e.release()
	if len(statement) > minChargedBytes && e.reserveValues(bytes.Count(statement, []byte(","))) != nil {
		return mysqlserver.Result{}, ErrUnsupported
	}
	text := rowcodec.NewText(statement).Text()
	shape := lexer.Shape{Text: appendKeyPrefix(e.shape, s.session.GetDatabase(), false), Values: e.values, Decoded: e.decoded}
	isValid := shape.AppendStatement(text, false)
	if e.shape, e.values, e.decoded = shape.Text, shape.Values, shape.Decoded; !isValid {
		return mysqlserver.Result{}, ErrUnsupported
	}
	return s.runPlan(ctx, s.cache.getPlan(e.shape, text, s.cache.watcher.Get(), s.memory), e, writer)
}

// Statement is a prepared statement. It holds its plan, even after eviction.
type Statement struct {
	session  *Session
	text     string
	database string
	plan     *plan
}

// Prepare binds text to the current database. It does not validate text.
func (s *Session) Prepare(text string) Statement {
	if !s.session.BindStatement(text).HasDefaultGrammar() {
		text = "" // It has no plan, even after sql_mode is reset.
	}
	return Statement{session: s, text: text, database: s.session.GetDatabase()}
}

func (s *Statement) getPlan() *plan {
	cache := s.session.cache
	snapshot := cache.watcher.Get()
	if s.plan != nil && s.plan.catalogVersion == snapshot.GetVersion() {
		return s.plan
	}
	key := append(appendKeyPrefix(nil, s.database, true), s.text...)
	plan := cache.getPlan(key, s.text, snapshot, s.session.memory)
	if plan.EstimatedBytes <= maxPlanBytes {
		s.plan = plan
	}
	return plan
}

// Describe returns the statement's metadata or ErrUnsupported.
func (s *Statement) Describe() (parameterCount int, columns []mysqlserver.Column, err error) {
	if len(s.text) > maxPlanBytes {
		return 0, nil, ErrUnsupported // The plan would not be kept, and its memory is not reserved.
	}
	plan := s.getPlan()
	if !s.session.session.AllowsFastPath() || plan.operation == nil || !s.session.isAuthorized(plan) {
		return 0, nil, ErrUnsupported
	}
	return plan.parsed.ParameterCount, plan.columns, nil
}

// Execute runs the statement or returns ErrUnsupported.
func (s *Statement) Execute(ctx context.Context, parameters []rowcodec.Value, writer *mysqlserver.ResultWriter) (mysqlserver.Result, error) {
	if !s.session.session.AllowsFastPath() {
		return mysqlserver.Result{}, ErrUnsupported
	}
	e := s.session.acquireExecution()
	defer e.release()
	if len(s.text) > minChargedBytes && e.reserveValues(strings.Count(s.text, ",")) != nil {
		return mysqlserver.Result{}, ErrUnsupported
	}
	e.values = append(e.values, parameters...)
	return s.session.runPlan(ctx, s.getPlan(), e, writer)
}

func (s *Session) isAuthorized(plan *plan) bool {
	if plan.Schema == nil {
		return true
	}
	if s.grantsVersion != plan.catalogVersion {
		clear(s.grants[:])
		s.grantsVersion = plan.catalogVersion
	}
	table := plan.Schema.Table
	grant := &s.grants[table.Id%uint32(len(s.grants))]
	if grant.tableID != table.Id {
		*grant = tableGrant{tableID: table.Id}
	}
	if grant.privileges&plan.Privileges != plan.Privileges {
		if s.session.CheckTablePrivilege(table.Database, table.Name, plan.Privileges) != nil {
			return false
		}
		grant.privileges |= plan.Privileges
	}
	return true
}

func (s *Session) runPlan(ctx context.Context, plan *plan, e *execution, writer *mysqlserver.ResultWriter) (mysqlserver.Result, error) {
	if plan.operation == nil || !plan.parsed.AcceptsParameters(e.values) || !s.isAuthorized(plan) {
		return mysqlserver.Result{}, ErrUnsupported
	}
	e.appendDerivedValues(plan)
	if timeout := s.session.GetQueryTimeout(); timeout > 0 && plan.columns != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
		writer.ForbidPending() // Nothing would wake the statement at its deadline.
	}
	s.session.SetRunningText(&plan.text)
	e.bind(s, plan, writer)
	result, err := plan.operation.run(s.session.LimitLockWaits(ctx), e)
	if errors.Is(err, mysqlserver.ErrPending) {
		s.pending.plan, s.pending.buffer, e.buffer = plan, e.buffer, s.pending.buffer
		return result, err
	}
	return result, s.finishStatement(ctx, err, plan, writer)
}

// finishStatement records an operation's error, if any, unless the engine must repeat the statement.
func (s *Session) finishStatement(ctx context.Context, err error, plan *plan, writer *mysqlserver.ResultWriter) error {
	s.session.SetRunningText(nil)
	switch {
	case err == nil || errors.Is(err, ErrUnsupported):
		return err
	case ctx.Err() != nil && !sqlerror.HasCode(err, sqlerror.OutcomeUnknown) && plan.Schema != nil:
		err = ctx.Err()
	case errors.Is(err, kvclient.ErrStaleSchema) && plan.Schema != nil:
		if writer.Discard() {
			return ErrUnsupported // The engine refreshes the catalog.
		}
		err = sqlerror.New(sqlerror.Retryable, "table %s was altered during the scan; retry", plan.Schema.Table.Name)
	}
	return s.session.FailStatement(err)
}
