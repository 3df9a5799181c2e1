package mysqlserver

import (
	"context"
	"crypto/sha1"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"net"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// testHandler has the users "root", without a password, and "alice", with "secret".
type testHandler struct {
	// A "block" statement sends on blocked and then receives from unblock.
	blocked, unblock chan struct{}
}

func (h *testHandler) GetPasswordHash(user, _ string) ([]byte, bool) {
	if user != "alice" {
		return nil, user == "root"
	}
	first := sha1.Sum([]byte("secret"))
	second := sha1.Sum(first[:])
	return second[:], true
}

func (h *testHandler) OpenSession(_ context.Context, client Client) (Session, error) {
	return &testSession{handler: h, client: client}, nil
}

// testSession runs a small command language instead of SQL.
type testSession struct {
	handler       *testHandler
	client        Client
	database      string
	inTransaction bool
	pendingText   string

	isAutocommitOff bool
}

func (s *testSession) UseDatabase(_ context.Context, name string) error {
	if name == "missing" {
		return sqlerror.New(sqlerror.UnknownDatabase, "Unknown database")
	}
	s.database = name
	if s.client.ReportDatabase != nil {
		s.client.ReportDatabase(name)
	}
	return nil
}

func (*testSession) GetIdleTimeout() time.Duration { return 0 }

func (s *testSession) GetStatus() Status {
	var status Status
	if !s.isAutocommitOff {
		status = StatusAutocommit
	}
	if s.inTransaction {
		status |= StatusInTransaction
	}
	return status
}

func (s *testSession) Reset(context.Context) error {
	s.inTransaction = false
	return nil
}

func (s *testSession) Close() {}

func (s *testSession) SkipStatements(iter.Seq[[]byte], error) {}

var textColumn = Column{Name: "text", Type: TypeVarString, CollationID: greetingCollationID}

func writeText(writer *ResultWriter, text string) (Result, error) {
	writer.WriteColumns(NewColumnSet([]Column{textColumn}))
	return Result{}, writer.WriteRow([]rowcodec.Value{rowcodec.NewString(text)})
}

var typedColumns = []Column{
	{Type: TypeTiny}, {Type: TypeShort, Flags: FlagUnsigned}, {Type: TypeInt24}, {Type: TypeLongLong},
	{Type: TypeLongLong, Flags: FlagUnsigned}, {Type: TypeFloat}, {Type: TypeDouble}, {Type: TypeDecimal}, {Type: TypeDate},
	{Type: TypeDateTime}, {Type: TypeTimestamp, Decimals: 3}, {Type: TypeTime, Decimals: 6}, {Type: TypeTime}, {Type: TypeBlob}, {Type: TypeLong},
}

var typedRow = []string{
	"-128", "65535", "-8388608", "-9223372036854775808", "18446744073709551615", "1.5", "-2.25", "12.50", "2024-02-29",
	"2024-02-29 23:59:58", "1970-01-01 00:00:01.120", "-838:59:58.000001", "01:02:03", "", "NULL",
}

func (s *testSession) Query(ctx context.Context, statement []byte, writer *ResultWriter) (Result, error) {
	command, argument, _ := strings.Cut(strings.TrimSpace(string(statement)), " ")
	switch command {
	case "echo":
		return writeText(writer, argument)
	case "pending", "pending-woken", "pending-block", "restart":
		return s.startPending(command+" "+argument, writer)
	case "whoami":
		return writeText(writer, fmt.Sprint(s.client.User, " ", s.database, " ", s.client.CountsFoundRows))
	case "begin", "commit":
		s.inTransaction = command == "begin"
		return Result{}, nil
	case "set":
		s.isAutocommitOff = argument == "autocommit=0"
		return Result{}, nil
	case "insert":
		return Result{AffectedRowCount: 300, LastInsertID: 1 << 40, Info: "Records: 300"}, nil
	case "float":
		writer.WriteColumns(NewColumnSet([]Column{{Type: TypeFloat}}))
		return Result{}, writer.WriteRow([]rowcodec.Value{rowcodec.NewFloat(1 << 24)})
	case "types":
		writer.WriteColumns(NewColumnSet(typedColumns))
		values := make([]rowcodec.Value, len(typedRow))
		for index, text := range typedRow[:len(typedRow)-1] {
			values[index] = rowcodec.NewString(text)
		}
		values[3], values[4], values[6] = rowcodec.NewInt(math.MinInt64), rowcodec.NewUint(math.MaxUint64), rowcodec.NewDouble(-2.25)
		return Result{}, writer.WriteRow(values)
	case "rows", "rows-then-fail":
		rowCount, _ := strconv.Atoi(argument)
		writer.WriteColumns(NewColumnSet([]Column{textColumn}))
		for index := range min(rowCount, 100_000) {
			if err := writer.WriteRow([]rowcodec.Value{rowcodec.NewInt(int64(index))}); err != nil {
				return Result{}, err
			}
		}
		if command == "rows" {
			return Result{}, nil
		}
		return Result{}, sqlerror.New(sqlerror.Retryable, "scan failed")
	case "load", "load-then-fail":
		file, err := s.client.OpenLocalFile(argument)
		if err != nil {
			return Result{}, err
		}
		if command == "load-then-fail" {
			return Result{}, sqlerror.New(sqlerror.DuplicateKey, "duplicate")
		}
		byteCount, err := io.Copy(io.Discard, file)
		return Result{AffectedRowCount: uint64(byteCount)}, err
	case "block":
		if s.handler.blocked == nil {
			break
		}
		s.handler.blocked <- struct{}{}
		select {
		case <-s.handler.unblock:
			return Result{}, nil
		case <-ctx.Done():
			return Result{}, sqlerror.ErrInterrupted
		}
	case "panic":
		if s.handler.blocked != nil {
			panic("broken invariant")
		}
	}
	return Result{}, sqlerror.New(sqlerror.Syntax, "unknown command")
}

func (s *testSession) startPending(text string, writer *ResultWriter) (Result, error) {
	command, argument, _ := strings.Cut(text, " ")
	if !writer.AllowsPending() {
		return writeText(writer, "blocked "+argument)
	}
	switch s.pendingText = text; command {
	case "pending-woken":
		s.client.Wake()
	case "pending-block":
		go func() {
			s.handler.blocked <- struct{}{}
			<-s.handler.unblock
			s.client.Wake()
		}()
	default:
		go s.client.Wake()
	}
	return Result{}, ErrPending
}

func (s *testSession) Resume(_ context.Context, writer *ResultWriter) (Result, error) {
	command, argument, _ := strings.Cut(s.pendingText, " ")
	if command == "restart" {
		return Result{}, ErrRestart
	}
	return writeText(writer, "resumed "+argument)
}

func (s *testSession) Prepare(_ context.Context, text string) (Statement, error) {
	return &testStatement{session: s, text: text}, nil
}

// testStatement returns its parameters as text, or runs its text if it has none.
type testStatement struct {
	session *testSession
	text    string
}

func (s *testStatement) GetTypeBytes() int { return strings.Count(s.text, "large types") << 20 }

func (s *testStatement) GetParameterKinds() []rowcodec.Kind {
	return make([]rowcodec.Kind, strings.Count(s.text, "?"))
}

func (s *testStatement) GetColumns() []Column {
	if s.text == "insert" || s.text == "echo undeclared" {
		return nil
	}
	return []Column{textColumn}
}

func (s *testStatement) Execute(ctx context.Context, parameters []rowcodec.Value, writer *ResultWriter) (Result, error) {
	if len(parameters) == 0 {
		return s.session.Query(ctx, []byte(s.text), writer)
	}
	var texts []string
	for _, parameter := range parameters {
		texts = append(texts, parameter.String())
	}
	if command, _, _ := strings.Cut(s.text, " "); command == "pending" || command == "restart" {
		return s.session.startPending(command+" "+strings.Join(texts, "|"), writer)
	}
	return writeText(writer, strings.Join(texts, "|"))
}

type testServer struct {
	*Server
	t       *testing.T
	handler *testHandler
}

func startTestServer(t *testing.T, config Config) *testServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	handler := &testHandler{blocked: make(chan struct{}), unblock: make(chan struct{})}
	config.Handler, config.ServerVersion = handler, "8.0.0-test"
	server := Start(listener, config)
	t.Cleanup(server.Close)
	return &testServer{Server: server, t: t, handler: handler}
}

// connect opens one go-sql-driver connection. path is the DSN's part after "/".
func (s *testServer) connect(account, path string) (*sql.Conn, error) {
	config, err := mysql.ParseDSN(fmt.Sprintf("%s@tcp(%s)/%s", account, s.listener.Addr(), path))
	requireNoError(s.t, err)
	config.Logger = &mysql.NopLogger{}
	connector, err := mysql.NewConnector(config)
	requireNoError(s.t, err)
	database := sql.OpenDB(connector)
	s.t.Cleanup(func() { database.Close() })
	return database.Conn(s.t.Context())
}

func (s *testServer) connectAsRoot(path string) *sql.Conn {
	connection, err := s.connect("root", path)
	requireNoError(s.t, err)
	return connection
}

func queryText(t *testing.T, connection *sql.Conn, query string, arguments ...any) (text string) {
	t.Helper()
	requireNoError(t, connection.QueryRowContext(t.Context(), query, arguments...).Scan(&text))
	return text
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireEqual[T comparable](t *testing.T, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("actual %.200v, expected %.200v", fmt.Sprint(actual), fmt.Sprint(expected))
	}
}

func requireErrorCode(t *testing.T, err error, expected sqlerror.Code) {
	t.Helper()
	if driverError, ok := errors.AsType[*mysql.MySQLError](err); !ok || driverError.Number != uint16(expected) {
		t.Fatalf("error %v, expected code %d", err, expected)
	}
}
