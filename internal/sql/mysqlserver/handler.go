package mysqlserver

import (
	"context"
	"io"
	"iter"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// Handler authenticates users and creates their sessions. It must be safe for
// concurrent use.
type Handler interface {
	// GetPasswordHash returns SHA1(SHA1(password)) of the account that matches
	// user and host, or an empty hash if that account has no password.
	GetPasswordHash(user, host string) (hash []byte, found bool)
	// OpenSession is called after each successful authentication.
	OpenSession(ctx context.Context, client Client) (Session, error)
}

// Client describes an authenticated connection.
type Client struct {
	ConnectionID uint32
	User         string
	// Host is the client's IP address.
	Host string
	// ProcessID and ProgramName are the connection attributes _pid and program_name, or empty.
	ProcessID, ProgramName string
	CollationID            uint16
	// CountsFoundRows is CLIENT_FOUND_ROWS: UPDATE reports matched rows instead
	// of changed rows.
	CountsFoundRows bool
	// Memory is the connection's account, which the Session shares.
	Memory *memorybudget.Account
	// OpenLocalFile requests a file of the client for LOAD DATA LOCAL. Only the
	// running statement may call it, before it writes a result.
	OpenLocalFile func(name string) (io.ReadCloser, error)
	// SetResultCharacterSet converts the text of later responses if name is "latin1" or "ascii".
	// Only a method of the Handler or the Session may call it.
	SetResultCharacterSet func(name string)
	// ReportVariable and ReportDatabase add a change of the session's state to the next OK packet.
	// They are nil without CLIENT_SESSION_TRACK. Only a method of the Session may call them.
	ReportVariable func(name, value string)
	ReportDatabase func(name string)
	// Disconnect closes the connection. Any goroutine may call it.
	Disconnect func()
	// DisconnectAfterResponse closes the connection once the running command is answered.
	// Only a method of the Session may call it.
	DisconnectAfterResponse func()
	// Wake ends the wait of a statement that returns ErrPending. Any goroutine may
	// call it, and it does not block.
	Wake func()
}

// Session runs the SQL of one connection. Its methods are never called
// concurrently. An error that wraps a *sqlerror.Error keeps that code.
type Session interface {
	UseDatabase(ctx context.Context, name string) error
	// Query runs one statement. If it returns rows, it writes them to writer.
	Query(ctx context.Context, statement []byte, writer *ResultWriter) (Result, error)
	// SkipStatements receives the remaining statements of a query in which an earlier one has failed with cause.
	SkipStatements(statements iter.Seq[[]byte], cause error)
	Prepare(ctx context.Context, statement string) (Statement, error)
	// Resume finishes the statement that returned ErrPending.
	Resume(ctx context.Context, writer *ResultWriter) (Result, error)
	GetStatus() Status
	// GetIdleTimeout returns how long the connection may wait for a command, or zero for no limit.
	GetIdleTimeout() time.Duration
	// Reset restores the state of a new session, except for the current database.
	Reset(ctx context.Context) error
	Close()
}

// Statement is a prepared statement of one Session.
type Statement interface {
	// GetParameterKinds returns the kind of each parameter, or KindNull if it is unknown.
	GetParameterKinds() []rowcodec.Kind
	// GetTypeBytes returns the memory that holds the types of the parameters. It does not change.
	GetTypeBytes() int
	// GetColumns returns the result columns, if they are known before execution.
	GetColumns() []Column
	Execute(ctx context.Context, parameters []rowcodec.Value, writer *ResultWriter) (Result, error)
}

// Result is the outcome of a successful statement.
type Result struct {
	AffectedRowCount uint64
	LastInsertID     uint64
	WarningCount     uint16
	// Info is a summary for people, such as "Rows matched: 1  Changed: 1  Warnings: 0".
	Info string
}

// Status holds the server status flags of the protocol.
type Status uint16

// The status flags that a Session reports.
const (
	StatusInTransaction Status = 1 << 0
	StatusAutocommit    Status = 1 << 1

	statusMoreResults  Status = 1 << 3
	statusStateChanged Status = 1 << 14
)
