package router

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/fastpath"
	"github.com/hotsplit/hotsplit/internal/sql/mysqlserver"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine"
)

// handler implements mysqlserver.Handler.
type handler struct {
	engine  *sqlengine.Engine
	plans   *fastpath.Cache
	metrics *metrics
}

func (h *handler) GetPasswordHash(user, host string) (hash []byte, found bool) {
	return h.engine.GetCredential(user, host)
}

func (h *handler) OpenSession(_ context.Context, client mysqlserver.Client) (mysqlserver.Session, error) {
	engineSession, err := h.engine.NewSession(sqlengine.SessionOptions{
		ConnectionID:    client.ConnectionID,
		User:            client.User,
		Host:            client.Host,
		CollationID:     client.CollationID,
		FoundRows:       client.CountsFoundRows,
		Memory:          client.Memory,
		OpenLocalFile:   client.OpenLocalFile,
		CloseConnection: client.Disconnect,

		SetResultCharacterSet: client.SetResultCharacterSet,
	})
	if err != nil {
		return nil, err
	}
	s := &session{engine: engineSession, metrics: h.metrics}
	s.fastPath.Initialize(h.plans, engineSession, client)
	return s, nil
}

// session implements mysqlserver.Session. Each statement tries the fast path
// first and then the engine.
type session struct {
	engine  *sqlengine.Session
	metrics *metrics
	// Of the running statement.
	kind      statementKind
	startTime time.Time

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

func (s *session) Reset(context.Context) error {
	s.engine.Reset()
	return nil
}

func (s *session) Close() {
	s.engine.Close()
}

func (s *session) startStatement(ctx context.Context, kind statementKind) context.Context {
	s.startTime, s.kind = time.Now(), kind
	return s.engine.StartStatement(ctx, s.startTime)
}

func (s *session) Query(ctx context.Context, text []byte, writer *mysqlserver.ResultWriter) (mysqlserver.Result, error) {
	if err := s.engine.CheckClientText(text); err != nil {
		return mysqlserver.Result{}, err
	}
	ctx = s.startStatement(ctx, classifyStatement(text))
	path := pathCached
	result, err := s.fastPath.Query(ctx, text, writer)
	if errors.Is(err, fastpath.ErrUnsupported) {
		path = pathEngine
		result, err = s.runOnEngine(ctx, s.engine.BindStatement(string(text)), nil, writer)
	}
	return result, s.finishStatement(path, err)
}

func (s *session) Resume(_ context.Context, writer *mysqlserver.ResultWriter) (mysqlserver.Result, error) {
	result, err := s.fastPath.Resume(s.engine.GetStatementContext(), writer)
	if errors.Is(err, fastpath.ErrUnsupported) {
		return result, mysqlserver.ErrRestart // The engine needs the text and the parameters.
	}
	return result, s.finishStatement(pathCached, err)
}

// finishStatement counts the running statement, unless it is pending, and returns its error.
func (s *session) finishStatement(path executionPath, err error) error {
	if errors.Is(err, mysqlserver.ErrPending) {
		return err
	}
	if refusal := s.engine.ChargeTransaction(); refusal != nil {
		err = refusal
	}
	s.metrics.recordStatement(s.kind, path, time.Since(s.startTime), err)
	return err
}

func (s *session) runOnEngine(
	ctx context.Context, bound sqlengine.PreparedStatement,
	parameters []rowcodec.Value, writer *mysqlserver.ResultWriter,
) (mysqlserver.Result, error) {
	result, err := s.engine.ExecutePrepared(ctx, bound, parameters, rowSink{writer})
	return mysqlserver.Result{
		AffectedRowCount: result.AffectedRows,
		LastInsertID:     result.LastInsertID,
		WarningCount:     result.WarningCount,
		Info:             result.Info,
	}, err
}

// rowSink implements sqlengine.RowSink.
type rowSink struct {
	*mysqlserver.ResultWriter
}

func (r rowSink) WriteColumns(columns []sqlengine.Column) error {
	r.ResultWriter.WriteColumns(mysqlserver.NewColumnSet(convertColumns(columns)))
	return nil
}

func convertColumns(columns []sqlengine.Column) []mysqlserver.Column {
	converted := make([]mysqlserver.Column, len(columns))
	for index, column := range columns {
		converted[index] = mysqlserver.Column(column)
	}
	return converted
}

// statement implements mysqlserver.Statement.
type statement struct {
	session        *session
	fastPath       fastpath.Statement
	bound          sqlengine.PreparedStatement
	kind           statementKind
	parameterCount int
	columns        []mysqlserver.Column
}

func (s *session) Prepare(ctx context.Context, text string) (_ mysqlserver.Statement, err error) {
	if err := s.engine.CheckClientText([]byte(text)); err != nil {
		return nil, err
	}
	prepared := &statement{session: s, bound: s.engine.BindStatement(text), kind: classifyStatement([]byte(text))}
	prepared.fastPath = s.fastPath.Prepare(text)
	prepared.parameterCount, prepared.columns, err = prepared.fastPath.Describe()
	if err != nil {
		var columns []sqlengine.Column
		prepared.parameterCount, columns, err = s.engine.Prepare(ctx, text)
		prepared.columns = convertColumns(columns)
	}
	return prepared, err
}

func (s *statement) GetParameterCount() int { return s.parameterCount }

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
	path := pathCached
	result, err := s.fastPath.Execute(ctx, parameters, writer)
	if errors.Is(err, fastpath.ErrUnsupported) {
		path = pathEngine
		result, err = s.runOnEngine(ctx, parameters, writer)
	}
	return result, s.session.finishStatement(path, err)
}

func (s *statement) runOnEngine(ctx context.Context, parameters []rowcodec.Value, writer *mysqlserver.ResultWriter) (mysqlserver.Result, error) {
	// The engine may keep a value, as in SET @name = ?, but parameters alias the
	// connection's input buffer.
	for index, value := range parameters {
		switch value.Kind() {
		case rowcodec.KindString:
			parameters[index] = rowcodec.NewString(strings.Clone(value.Text()))
		case rowcodec.KindBytes:
			parameters[index] = rowcodec.NewBytes([]byte(value.Text()))
		}
	}
	return s.session.runOnEngine(ctx, s.bound, parameters, writer)
}
