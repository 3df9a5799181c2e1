package mysqlclient

import (
	"context"
	"database/sql/driver"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/go-sql-driver/mysql"

	"github.com/hotsplit/hotsplit/internal/tool/bench"
)

// MySQL error codes.
const (
	duplicateKey    = 1062
	syntaxError     = 1064
	outcomeUnknown  = 1180
	lockWaitTimeout = 1205
	retryable       = 1213
	serverShutdown  = 1053
)

// connectTimeout limits the time spent on a server that accepts and then does not answer.
const connectTimeout = time.Second

// session is the part of go-sql-driver's connection that Connection uses.
type session interface {
	driver.Conn
	driver.ExecerContext
	driver.QueryerContext
}

type preparedStatement interface {
	driver.StmtExecContext
	driver.StmtQueryContext
}

// Connection is one SQL session that reconnects after a failure, except inside a
// transaction. Its errors wrap those of package bench. It is not safe for
// concurrent use.
type Connection struct {
	driver       *Driver
	addressIndex int
	deadline     time.Time

	// Nil while disconnected.
	session    session
	socket     net.Conn
	statements map[string]preparedStatement

	hasUnorderedLists bool // Of the last session.
	isInTransaction   bool
	arguments         []driver.NamedValue
	row               []driver.Value
}

// NewConnection returns a connection that connects on first use.
func (d *Driver) NewConnection(index int) *Connection {
	return &Connection{driver: d, addressIndex: index}
}

// SetDeadline limits the following calls.
func (c *Connection) SetDeadline(deadline time.Time) {
	c.deadline = deadline
	if c.socket != nil {
		_ = c.socket.SetDeadline(deadline) // A closed socket fails the next call.
	}
}

func (c *Connection) connect() error {
	if c.session != nil {
		return nil
	}
	if c.isInTransaction {
		return fmt.Errorf("%w: the connection was lost during the transaction", bench.ErrRetryable)
	}
	config := mysql.NewConfig()
	config.Net, config.Addr = "tcp", c.driver.Addresses[c.addressIndex%len(c.driver.Addresses)]
	if strings.HasPrefix(config.Addr, "/") {
		config.Net = "unix"
	}
	config.MultiStatements = c.driver.MultiStatement
	config.User, config.Passwd, config.DBName, config.TLSConfig = c.driver.User, c.driver.Password, c.driver.Database, c.driver.TLS
	config.InterpolateParams, config.CheckConnLiveness, config.Logger = true, false, &mysql.NopLogger{}
	if config.Params = map[string]string{}; c.driver.DefersInsertChecks {
		config.Params["hotsplit_check_inserts"] = "OFF"
	}
	if c.driver.PipelinesLocks {
		config.Params["hotsplit_pipeline_locks"] = "ON"
	}
	config.DialFunc = func(ctx context.Context, network, address string) (socket net.Conn, err error) {
		c.socket, err = (&net.Dialer{}).DialContext(ctx, network, address)
		return c.socket, err
	}
	connector, err := mysql.NewConnector(config)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), connectTimeout)
	defer cancel()
	connected, err := connector.Connect(ctx)
	if err != nil {
		c.socket = nil
		c.addressIndex++
		return fmt.Errorf("%w: connect to %s: %w", bench.ErrRetryable, config.Addr, err)
	}
	c.session, c.statements = connected.(session), make(map[string]preparedStatement)
	c.hasUnorderedLists = c.driver.HasUnorderedLists != nil && c.driver.HasUnorderedLists(config.Addr)
	c.SetDeadline(c.deadline)
	return nil
}

// Close disconnects, which rolls back any transaction.
func (c *Connection) Close() {
	if c.session != nil {
		c.session.Close()
		c.session, c.socket, c.statements = nil, nil, nil
	}
}

// GetErrorCode returns the MySQL error code in err, or 0.
func GetErrorCode(err error) uint16 {
	if serverErr, ok := errors.AsType[*mysql.MySQLError](err); ok {
		return serverErr.Number
	}
	return 0
}

// classifyError wraps err by the error contract. mayCommit says whether the
// statement makes a write durable.
func (c *Connection) classifyError(err error, mayCommit bool) error {
	class := bench.ErrRetryable
	switch code := GetErrorCode(err); {
	case err == nil:
		return nil
	case code == 0:
		c.Close()
		c.addressIndex++
		// The driver returns these two only if it sent nothing. Its buffer is busy if a
		// stopping server's last error arrived together with the previous answer.
		if mayCommit && !errors.Is(err, driver.ErrBadConn) && !errors.Is(err, mysql.ErrBusyBuffer) {
			class = bench.ErrUnknown
		}
	case code == outcomeUnknown && mayCommit:
		class = bench.ErrUnknown
	case code == duplicateKey:
		class = bench.ErrDuplicate
	case code != retryable && code != lockWaitTimeout && code != serverShutdown:
		return err
	}
	return fmt.Errorf("%w: %w", class, err)
}

// prepareCall connects and converts arguments. It returns nil if the statement
// is to be sent as text.
func (c *Connection) prepareCall(text string, arguments []driver.Value, isText bool) (preparedStatement, error) {
	if err := c.connect(); err != nil {
		return nil, err
	}
	c.arguments = c.arguments[:0]
	for index, argument := range arguments {
		c.arguments = append(c.arguments, driver.NamedValue{Ordinal: index + 1, Value: argument})
	}
	if isText || c.driver.TextProtocol || len(arguments) == 0 {
		return nil, nil
	}
	statement, ok := c.statements[text]
	if !ok {
		prepared, err := c.session.Prepare(text)
		if err != nil {
			return nil, c.classifyError(err, false)
		}
		statement = prepared.(preparedStatement)
		c.statements[text] = statement
	}
	return statement, nil
}

// Execute runs a statement and returns the number of affected rows. Arguments
// are int64 or string values.
func (c *Connection) Execute(text string, arguments ...driver.Value) (int64, error) {
	return c.execute(text, arguments, false, !c.isInTransaction)
}

// ExecuteText runs a statement without preparing it.
func (c *Connection) ExecuteText(text string, arguments ...driver.Value) error {
	_, err := c.execute(text, arguments, true, !c.isInTransaction)
	return err
}

func (c *Connection) execute(text string, arguments []driver.Value, isText, mayCommit bool) (int64, error) {
	statement, err := c.prepareCall(text, arguments, isText)
	if err != nil {
		return 0, err
	}
	var result driver.Result
	if statement != nil {
		result, err = statement.ExecContext(context.Background(), c.arguments)
	} else {
		result, err = c.session.ExecContext(context.Background(), text, c.arguments)
	}
	if err != nil {
		return 0, c.classifyError(err, mayCommit)
	}
	return result.RowsAffected()
}

// Query calls visit for each row of a statement's result. Byte slices in a row
// are valid only during the call.
func (c *Connection) Query(text string, visit func(columns []string, row []driver.Value) error, arguments ...driver.Value) error {
	statement, err := c.prepareCall(text, arguments, false)
	if err != nil {
		return err
	}
	var rows driver.Rows
	if statement != nil {
		rows, err = statement.QueryContext(context.Background(), c.arguments)
	} else {
		rows, err = c.session.QueryContext(context.Background(), text, c.arguments)
	}
	if err != nil {
		return c.classifyError(err, false)
	}
	columns := rows.Columns()
	c.row = slices.Grow(c.row[:0], len(columns))[:len(columns)]
	for err = rows.Next(c.row); err == nil; err = rows.Next(c.row) {
		if err := visit(columns, c.row); err != nil {
			c.Close()
			return fmt.Errorf("%w: %w", bench.ErrMalformed, err)
		}
	}
	if closeErr := rows.Close(); err == io.EOF { //nolint:errorlint // A wrapped io.EOF would be a lost connection.
		err = closeErr
	}
	return c.classifyError(err, false)
}

// RunTransaction runs body between BEGIN and COMMIT. If body fails, the
// transaction is rolled back and body's error is returned.
func (c *Connection) RunTransaction(body func() error) error { return c.runTransaction("BEGIN", body) }

func (c *Connection) runTransaction(startStatement string, body func() error) error {
	if _, err := c.execute(startStatement, nil, true, false); err != nil {
		return err
	}
	c.isInTransaction = true
	defer func() { c.isInTransaction = false }()
	if err := body(); err != nil {
		c.rollBack()
		return err
	}
	_, err := c.execute("COMMIT", nil, true, true)
	return err
}

// rollBack ends any transaction, if necessary by disconnecting.
func (c *Connection) rollBack() {
	if c.session != nil && c.ExecuteText("ROLLBACK") != nil {
		c.Close()
	}
}
