package fastpath

import (
	"context"
	"errors"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/sql/lexer"
	"github.com/hotsplit/hotsplit/internal/sql/mysqlserver"
	"github.com/hotsplit/hotsplit/internal/sql/resolve"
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
	// digestText belongs to the latest statement.
	digestText string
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

// GetDigestText returns the latest statement as lexer.FormatDigestText formats it.
func (s *Session) GetDigestText() string { return s.digestText }

// Query runs a text statement. isTemplate is false if the engine ran it.
func (s *Session) Query(
	ctx context.Context, statement []byte, writer *mysqlserver.ResultWriter,
) (result mysqlserver.Result, isTemplate bool, err error) {
	source := planSource{PreparedStatement: s.session.BindStatement(rowcodec.NewText(statement).Text())}
	e := s.acquireExecution()
	defer e.release()
	var literals []rowcodec.Value
	if s.session.AllowsPlanCache() && e.reserveValues(source.Text) && e.readShape(&source) {
		plan := s.cache.getPlan(e.shape, &source, s.cache.watcher.Get(), s.memory)
		s.digestText = plan.digestText
		if plan.parsed != nil && plan.parsed.AcceptsParameters(e.values) {
			if result, err = s.runTemplate(ctx, plan, e, writer); !errors.Is(err, ErrUnsupported) {
				return result, true, err
			}
			if source.Plan = plan.general; source.Plan != nil {
				literals = e.values[:plan.parsed.ParameterCount]
			}
		}
	} else {
		s.digestText = lexer.FormatDigestText(source.Text, source.Mode.ANSIQuotes)
	}
	e.memory.Release(&e.charge)
	source.Text = string(statement)
	result, err = s.runOnEngine(ctx, source.PreparedStatement, literals, writer)
	return result, false, err
}

// readShape sets e.shape and e.values, and reports whether source has a shape.
func (e *execution) readShape(source *planSource) bool {
	shape := lexer.Shape{Text: appendKeyPrefix(e.shape, source), Values: e.values, Decoded: e.decoded}
	isValid := shape.AppendStatement(source.Text, source.Mode.ANSIQuotes)
	e.shape, e.values, e.decoded = shape.Text, shape.Values, shape.Decoded
	return isValid
}

// Statement is a prepared statement. It holds its plan, even after eviction.
type Statement struct {
	session *Session
	source  planSource
	plan    *plan
	binder  resolve.Binder
	// digestText is empty until the first execution.
	digestText string
}

// Prepare binds text to the current database. It does not validate text.
func (s *Session) Prepare(text string) Statement {
	return Statement{session: s, source: planSource{s.session.BindStatement(text), true}}
}

func (s *Statement) getPlan() *plan {
	cache := s.session.cache
	snapshot := cache.watcher.Get()
	if s.plan != nil && s.plan.catalogVersion == snapshot.GetPermanentVersion() {
		return s.plan
	}
	key := append(appendKeyPrefix(nil, &s.source), s.source.Text...)
	plan := cache.getPlan(key, &s.source, snapshot, s.session.memory)
	if plan.EstimatedBytes <= maxPlanBytes {
		s.plan = plan
	}
	return plan
}

// Describe checks the statement and returns its metadata.
func (s *Statement) Describe(ctx context.Context) (parameterKinds []rowcodec.Kind, columns []mysqlserver.Column, err error) {
	session := s.session.session
	// A longer statement's plan would not be kept, and its memory is not reserved.
	if len(s.source.Text) <= maxPlanBytes && session.AllowsPlanCache() {
		if plan := s.getPlan(); s.session.canRunTemplate(plan) {
			s.binder.SetDerivedTypes(plan.ParameterTypes, plan.catalogVersion)
			return plan.ParameterTypes.ListKinds(), plan.columns, nil
		}
	}
	described, err := session.Prepare(ctx, s.source.Text, &s.binder)
	return s.binder.GetTypes().ListKinds(), convertColumns(described), err
}

// Execute runs the statement, and may overwrite parameters. isTemplate is false if the engine ran it.
func (s *Statement) Execute(
	ctx context.Context, parameters []rowcodec.Value, writer *mysqlserver.ResultWriter,
) (result mysqlserver.Result, isTemplate bool, err error) {
	if s.digestText == "" {
		s.digestText = lexer.FormatDigestText(s.source.Text, s.source.Mode.ANSIQuotes)
	}
	s.session.digestText = s.digestText
	e, bound := s.session.acquireExecution(), s.source.PreparedStatement
	defer e.release()
	if s.session.session.AllowsPlanCache() && e.reserveValues(bound.Text) {
		if plan := s.getPlan(); plan.parsed != nil && plan.parsed.AcceptsParameters(parameters) {
			e.values, bound.Plan = append(e.values, parameters...), plan.general
			if s.bindTemplate(plan, e.values) {
				if result, err = s.session.runTemplate(ctx, plan, e, writer); !errors.Is(err, ErrUnsupported) {
					return result, true, err
				}
			}
		}
	}
	e.memory.Release(&e.charge)
	bound.Binder = &s.binder
	result, err = s.session.runOnEngine(ctx, bound, parameters, writer)
	return result, false, err
}

// bindTemplate converts values, in place, to the types of their placeholders, and reports whether a template can use them.
func (s *Statement) bindTemplate(plan *plan, values []rowcodec.Value) bool {
	if plan.ParameterTypes == nil {
		return len(values) == 0
	}
	if !s.binder.IsCurrent(plan.catalogVersion) {
		s.binder.SetDerivedTypes(plan.ParameterTypes, plan.catalogVersion)
	}
	return s.session.session.AllowsTemplates() && s.binder.Bind(values, time.UTC)
}

func (s *Session) canRunTemplate(plan *plan) bool {
	return plan.operation != nil && s.session.AllowsTemplates() && s.isAuthorized(plan)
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

// runTemplate runs plan with the parameters in e.values, or returns ErrUnsupported.
func (s *Session) runTemplate(
	ctx context.Context, plan *plan, e *execution, writer *mysqlserver.ResultWriter,
) (mysqlserver.Result, error) {
	if !s.canRunTemplate(plan) {
		return mysqlserver.Result{}, ErrUnsupported
	}
	e.appendDerivedValues(plan)
	if timeout := s.session.GetQueryTimeout(); timeout > 0 && plan.columns != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
		writer.ForbidPending() // Nothing would wake the statement at its deadline.
	}
	if s.session.HasStatementTimeLimit() {
		writer.ForbidPending()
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
