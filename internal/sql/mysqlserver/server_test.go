package mysqlserver

import (
	"crypto/tls"
	"database/sql"
	"fmt"
	"io"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

func TestAuthentication(t *testing.T) {
	server := startTestServer(t, Config{})
	connection, err := server.connect("alice:secret", "shop?clientFoundRows=true")
	requireNoError(t, err)
	requireEqual(t, queryText(t, connection, "whoami"), "alice shop true")
	for _, account := range []string{"alice:wrong", "alice", "root:secret", "nobody", "nobody:secret"} {
		_, err := server.connect(account, "")
		requireErrorCode(t, err, sqlerror.AccessDenied)
	}
	_, err = server.connect("root", "missing")
	requireErrorCode(t, err, sqlerror.UnknownDatabase)
}

func TestTLS(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	server := startTestServer(t, Config{TLS: &tls.Config{Certificates: certificateSource.TLS.Certificates}, RequireTLS: true})
	connection, err := server.connect("alice:secret", "?tls=skip-verify")
	requireNoError(t, err)
	requireEqual(t, queryText(t, connection, "echo encrypted"), "encrypted")
	_, err = server.connect("alice:secret", "")
	requireErrorCode(t, err, sqlerror.SecureTransportRequired)
}

func TestTextAndBinaryRowsHoldTheSameValues(t *testing.T) {
	connection := startTestServer(t, Config{}).connectAsRoot("")
	statement, err := connection.PrepareContext(t.Context(), "types")
	requireNoError(t, err)
	for _, readRow := range []func() *sql.Row{
		func() *sql.Row { return connection.QueryRowContext(t.Context(), "types") },
		func() *sql.Row { return statement.QueryRow() },
	} {
		destinations := make([]any, len(typedRow))
		for index := range destinations {
			destinations[index] = &sql.NullString{}
		}
		requireNoError(t, readRow().Scan(destinations...))
		for index, expected := range typedRow {
			actual := destinations[index].(*sql.NullString)
			if !actual.Valid {
				actual.String = "NULL"
			}
			requireEqual(t, actual.String, expected)
		}
	}
}

func TestBinaryRowKeepsAllDigitsOfAFloat(t *testing.T) {
	statement, err := startTestServer(t, Config{}).connectAsRoot("").PrepareContext(t.Context(), "float")
	requireNoError(t, err)
	var actual float32
	requireNoError(t, statement.QueryRow().Scan(&actual))
	requireEqual(t, actual, 1<<24)
}

func TestParametersAndLongData(t *testing.T) {
	// The driver sends values above maxAllowedPacket / (parameter count + 1) as long data.
	connection := startTestServer(t, Config{}).connectAsRoot("?maxAllowedPacket=4096")
	long := strings.Repeat("x", 10_000)
	actual := queryText(t, connection, "? ? ? ? ? ? ? ? ?", -7, uint64(1<<63), 2.5, nil, "", []byte("b"), true, long, nil)
	requireEqual(t, actual, "-7|9223372036854775808|2.5|NULL||b|1|"+long+"|NULL")
}

func TestPacketsAroundTheFrameLength(t *testing.T) {
	connection := startTestServer(t, Config{MaxPacketBytes: 32 << 20}).connectAsRoot("")
	// The command adds 6 bytes to the text and the row adds 4.
	for _, length := range []int{maxFrameLength - 7, maxFrameLength - 6, maxFrameLength - 4, maxFrameLength + 1} {
		text := strings.Repeat("x", length)
		requireEqual(t, queryText(t, connection, "echo "+text), text)
	}
}

func TestStreamingResults(t *testing.T) {
	connection := startTestServer(t, Config{}).connectAsRoot("")
	countRows := func(query string) (rowCount int, err error) {
		rows, err := connection.QueryContext(t.Context(), query)
		if err != nil {
			return 0, err
		}
		for ; rows.Next(); rowCount++ {
			var text string
			requireNoError(t, rows.Scan(&text))
			requireEqual(t, text, strconv.Itoa(rowCount))
		}
		return rowCount, rows.Err()
	}
	rowCount, err := countRows("rows-then-fail 3")
	requireErrorCode(t, err, sqlerror.Retryable)
	requireEqual(t, rowCount, 0)
	rowCount, err = countRows("rows-then-fail 50000")
	requireErrorCode(t, err, sqlerror.Retryable)
	requireEqual(t, rowCount, 50000)
	rowCount, err = countRows("rows 50000")
	requireNoError(t, err)
	requireEqual(t, rowCount, 50000)
}

func TestMultipleStatements(t *testing.T) {
	server := startTestServer(t, Config{})
	_, err := server.connectAsRoot("").ExecContext(t.Context(), "begin; commit")
	requireErrorCode(t, err, sqlerror.Syntax)

	rows, err := server.connectAsRoot("?multiStatements=true").QueryContext(t.Context(), "echo 'a;'; insert; echo b; invalid; echo c")
	requireNoError(t, err)
	var texts []string
	for hasResult := true; hasResult; hasResult = rows.NextResultSet() {
		for rows.Next() {
			var text string
			requireNoError(t, rows.Scan(&text))
			texts = append(texts, text)
		}
	}
	requireEqual(t, fmt.Sprint(texts), "['a;' b]")
	requireErrorCode(t, rows.Err(), sqlerror.Syntax)
}

func TestCutStatement(t *testing.T) {
	for _, test := range []struct{ query, statement, rest string }{
		{"a", "a", ""},
		{"a; ;\n-- b\n# c\n/* d */", "a", ""},
		{"a;b;c", "a", "b;c"},
		{"a; /*!40101 b */", "a", "/*!40101 b */"},
		{`'a;\';''' ";" ` + "`;\\`;b", `'a;\';''' ";" ` + "`;\\`", "b"},
		{"a /* ; */ -- ;\n# ;\n;b", "a /* ; */ -- ;\n# ;\n", "b"},
		{"1--1;b", "1--1", "b"},
		{"'unterminated;", "'unterminated;", ""},
	} {
		statement, rest := cutStatement([]byte(test.query))
		requireEqual(t, string(statement), test.statement)
		requireEqual(t, string(rest), test.rest)
	}
}

func TestLoadLocalFile(t *testing.T) {
	const fileBytes = 3 << 20
	mysql.RegisterReaderHandler(t.Name(), func() io.Reader { return strings.NewReader(strings.Repeat("x", fileBytes)) })
	defer mysql.DeregisterReaderHandler(t.Name())
	connection := startTestServer(t, Config{}).connectAsRoot("?multiStatements=true")
	// The second statement must survive the first one's transfer.
	result, err := connection.ExecContext(t.Context(), "load Reader::"+t.Name()+"; load Reader::"+t.Name())
	requireNoError(t, err)
	byteCount, _ := result.RowsAffected()
	requireEqual(t, byteCount, fileBytes)
}

func TestConnectionAndStatementLimits(t *testing.T) {
	server := startTestServer(t, Config{MaxConnections: 1, MaxPreparedStatements: 1, MaxPacketBytes: 8192})
	connection := server.connectAsRoot("?maxAllowedPacket=4096")
	_, err := server.connect("root", "")
	requireErrorCode(t, err, sqlerror.TooManyConnections)

	statement, err := connection.PrepareContext(t.Context(), "?")
	requireNoError(t, err)
	_, err = connection.PrepareContext(t.Context(), "?")
	requireErrorCode(t, err, sqlerror.TooManyPreparedStatements)
	requireNoError(t, statement.Close())
	long := strings.Repeat("x", 8000)
	requireEqual(t, queryText(t, connection, "?", long), long)
	_, err = connection.ExecContext(t.Context(), "?", long+long)
	requireErrorCode(t, err, sqlerror.PacketTooLarge)
}

func TestPanicEndsOnlyItsConnection(t *testing.T) {
	server := startTestServer(t, Config{})
	other := server.connectAsRoot("")
	if _, err := server.connectAsRoot("").ExecContext(t.Context(), "panic"); err == nil {
		t.Fatal("statement succeeded, expected a closed connection")
	}
	requireEqual(t, queryText(t, other, "echo alive"), "alive")
}

func TestCloseCancelsRunningStatements(t *testing.T) {
	server := startTestServer(t, Config{})
	client := server.logInRaw(0)
	client.sendCommand(commandQuery, "block")
	<-server.handler.blocked
	server.Close()
	requireEqual(t, server.GetConnectionCount(), 0)
}

// Django reports an error of the SET that follows its COMMIT as an error of the transaction.
func TestDrainServesSetAutocommitAfterCommit(t *testing.T) {
	server := startTestServer(t, Config{})
	open, committed, continuing := server.logInRaw(0), server.logInRaw(0), server.logInRaw(0)
	open.runStatements("set autocommit=0", "begin")
	committed.runStatements("set autocommit=0", "begin", "commit")
	continuing.runStatements("set autocommit=0", "begin")
	server.stop((*connection).interruptRead)
	open.runStatements("commit")
	for _, client := range []*rawClient{open, committed} {
		client.runStatements("set autocommit=1")
		client.sequence = 1
		client.requireError(sqlerror.ServerShutdown)
	}
	continuing.runStatements("commit")
	continuing.sendCommand(commandQuery, "set autocommit=1; insert")
	continuing.requireError(sqlerror.ServerShutdown)
}

// The client may be about to send SET autocommit, so error 1053 would say that its transaction is not applied.
func TestCloseSendsNoErrorRightAfterCommit(t *testing.T) {
	server := startTestServer(t, Config{})
	idle, committing := server.logInRaw(0), server.logInRaw(0)
	idle.runStatements("set autocommit=0", "begin", "commit")
	committing.runStatements("set autocommit=0", "begin")
	server.stop((*connection).interruptRead)
	committing.runStatements("commit")
	server.Close()
	idle.sequence, committing.sequence = 1, 1
	idle.requireError(sqlerror.ServerShutdown)
	if payload, err := committing.readPacket(); err == nil {
		t.Fatalf("expected a closed connection, got packet %q", payload)
	}
}

func (c *rawClient) runStatements(statements ...string) {
	for _, statement := range statements {
		c.sendCommand(commandQuery, statement)
		c.requireOK()
	}
}

func TestDrainFinishesStatementsAndTransactions(t *testing.T) {
	server := startTestServer(t, Config{})
	idle, running, transaction := server.logInRaw(0), server.logInRaw(0), server.connectAsRoot("")
	running.sendCommand(commandQuery, "block")
	<-server.handler.blocked
	_, err := transaction.ExecContext(t.Context(), "begin")
	requireNoError(t, err)

	drained := make(chan struct{})
	go func() {
		server.Drain(t.Context())
		close(drained)
	}()
	idle.sequence = 1
	idle.requireError(sqlerror.ServerShutdown)
	if _, err := server.connect("root", ""); err == nil {
		t.Fatal("a draining server accepted a connection")
	}
	server.handler.unblock <- struct{}{}
	running.requireOK()
	requireEqual(t, queryText(t, transaction, "echo open"), "open")
	_, err = transaction.ExecContext(t.Context(), "commit")
	requireNoError(t, err)
	<-drained
}
