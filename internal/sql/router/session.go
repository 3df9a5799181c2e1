package router

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/admission"
	"github.com/hotsplit/hotsplit/internal/sql/fastpath"
	"github.com/hotsplit/hotsplit/internal/sql/mysqlserver"
	"github.com/hotsplit/hotsplit/internal/sql/resolve"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine"
)

// handler implements mysqlserver.Handler.
type handler struct {
	engine  *sqlengine.Engine
	plans   *fastpath.Cache
	metrics *metrics
	shedder *admission.Shedder
}

func (h *handler) GetPasswordHash(user, host string) (hash []byte, found bool) {
	return h.engine.GetCredential(user, host)
}

func (h *handler) OpenSession(_ context.Context, client mysqlserver.Client) (mysqlserver.Session, error) {
	engineSession, err := h.engine.NewSession(sqlengine.SessionOptions{
		ConnectionID:    client.ConnectionID,
		User:            client.User,
		Host:            client.Host,
		ProcessID:       client.ProcessID,
		ProgramName:     client.ProgramName,
		CollationID:     client.CollationID,
		FoundRows:       client.CountsFoundRows,
		Memory:          client.Memory,
		OpenLocalFile:   client.OpenLocalFile,
		CloseConnection: client.Disconnect,

		CloseAfterResponse:    client.DisconnectAfterResponse,
		SetResultCharacterSet: client.SetResultCharacterSet,
		ReportVariable:        client.ReportVariable,
		ReportDatabase:        client.ReportDatabase,
	})
	if err != nil {
		return nil, err
	}
	s := &session{engine: engineSession, metrics: h.metrics, shedder: h.shedder}
	s.fastPath.Initialize(h.plans, engineSession, client)
	return s, nil
}

// session implements mysqlserver.Session.
type session struct {
	engine  *sqlengine.Session
	metrics *metrics
	shedder statementShedder
	// initialCommitCount is the engine's GetCommitCount at the start of the running command.
	initialCommitCount uint64
	// hasAdmittedTransaction is set from an admitted statement until the end of its transaction.
	hasAdmittedTransaction bool
	// Of the running statement.
	kind      statementKind
	startTime time.Time
	// followsCommit says that an earlier statement of the query has committed. A client that gets error 1213 or 1205 repeats its whole query.
	followsCommit bool
	// replacedErr is that error, if the statement followsCommit and leaves no transaction. Otherwise it is nil.
	replacedErr error

	fastPath fastpath.Session
}

func (s *session) UseDatabase(ctx context.Context, name string) error {
	return s.engine.UseDatabase(ctx, name)
}

func (s *session) GetStatus() (status mysqlserver.Status) {
	if s.engine.IsAutocommit() {
		status |= mysqlserver.StatusAutocommit
	}
	if s.engine.InTransaction() {
		status |= mysqlserver.StatusInTransaction
	}
	return status
}

func (s *session) GetIdleTimeout() time.Duration { return s.engine.GetIdleTimeout() }

func (s *session) Reset(ctx context.Context) error {
	s.engine.Reset(ctx)
	s.hasAdmittedTransaction = false
	return nil
}

func (s *session) Close() {
	s.engine.Close()
}

func (s *session) startStatement(ctx context.Context, kind statementKind) context.Context {
	s.startTime, s.kind, s.followsCommit = time.Now(), kind, false
	return s.engine.StartStatement(ctx, s.startTime)
}

func (s *session) Query(ctx context.Context, text []byte, writer *mysqlserver.ResultWriter) (mysqlserver.Result, error) {
	s.replacedErr = nil
	if err := s.engine.CheckClientText(text); err != nil {
		return mysqlserver.Result{}, err
	}
	if !writer.ContinuesQuery() {
		s.initialCommitCount = s.engine.GetCommitCount()
	}
	ctx = s.startStatement(ctx, classifyStatement(text))
	s.followsCommit = s.engine.GetCommitCount() != s.initialCommitCount
	if err := s.admitStatement(rowcodec.NewText(text).Text()); err != nil {
		return mysqlserver.Result{}, err
	}
	result, isTemplate, err := s.fastPath.Query(ctx, text, writer)
	return result, s.finishStatement(isTemplate, &result, err)
}

func (s *session) SkipStatements(statements iter.Seq[[]byte], cause error) {
	s.engine.SkipStatements(statements, cmp.Or(s.replacedErr, cause))
}

func (s *session) Resume(_ context.Context, writer *mysqlserver.ResultWriter) (mysqlserver.Result, error) {
	result, err := s.fastPath.Resume(s.engine.GetStatementContext(), writer)
	if errors.Is(err, fastpath.ErrUnsupported) {
		return result, mysqlserver.ErrRestart // The engine needs the text and the parameters.
	}
	return result, s.finishStatement(true, &result, err)
}

// finishStatement counts the running statement, unless it is pending, and returns its error.
func (s *session) finishStatement(isTemplate bool, result *mysqlserver.Result, err error) error {
	if errors.Is(err, mysqlserver.ErrPending) {
		return err
	}
	s.engine.EndStatement()
	if refusal := s.engine.ChargeTransaction(); refusal != nil {
		err = refusal
	}
	if s.followsCommit && (sqlerror.HasCode(err, sqlerror.Retryable) || sqlerror.HasCode(err, sqlerror.LockWaitTimeout)) {
		// After error 1105 a client may continue its transaction, so a skipped COMMIT must not end an aborted one.
		if !s.engine.InTransaction() {
			s.replacedErr = err
		}
		cause := sqlerror.From(err)
		err = s.engine.FailStatement(sqlerror.New(sqlerror.Unknown,
			"an earlier statement of the query has committed, but a later one failed with error %d: %s", cause.Code, cause.Message))
	}
	s.hasAdmittedTransaction = s.hasAdmittedTransaction && s.engine.InTransaction()
	path := pathEngine
	if isTemplate {
		path = pathCached
	}
	duration := time.Since(s.startTime)
	s.metrics.recordStatement(s.kind, path, duration, err)
	s.engine.RecordStatement(s.fastPath.GetDigestText(), duration, result.AffectedRowCount, err)
	return err
}

// statement implements mysqlserver.Statement.
type statement struct {
	session        *session
	fastPath       fastpath.Statement
	text           string
	kind           statementKind
	parameterKinds []rowcodec.Kind
	columns        []mysqlserver.Column
}

func (s *session) Prepare(ctx context.Context, text string) (_ mysqlserver.Statement, err error) {
	if err := s.engine.CheckClientText([]byte(text)); err != nil {
		return nil, err
	}
	prepared := &statement{session: s, fastPath: s.fastPath.Prepare(text), text: text, kind: classifyStatement([]byte(text))}
	defer s.engine.EndStatement()
	prepared.parameterKinds, prepared.columns, err = prepared.fastPath.Describe(s.startStatement(ctx, prepared.kind))
	return prepared, err
}

func (s *statement) GetParameterKinds() []rowcodec.Kind { return s.parameterKinds }

func (s *statement) GetTypeBytes() int {
	return len(s.parameterKinds) + resolve.GetRetainedBytes(len(s.parameterKinds))
}

func (s *statement) GetColumns() []mysqlserver.Column { return s.columns }

func (s *statement) Execute(ctx context.Context, parameters []rowcodec.Value, writer *mysqlserver.ResultWriter) (mysqlserver.Result, error) {
	for index := range parameters {
		if value := &parameters[index]; value.Kind() == rowcodec.KindString {
			if err := s.session.engine.CheckClientText(value.Bytes()); err != nil {
				return mysqlserver.Result{}, err
			}
		}
	}
	ctx = s.session.startStatement(ctx, s.kind)
	if err := s.session.admitStatement(s.text); err != nil {
		return mysqlserver.Result{}, err
	}
	result, isTemplate, err := s.fastPath.Execute(ctx, parameters, writer)
	return result, s.session.finishStatement(isTemplate, &result, err)
}
