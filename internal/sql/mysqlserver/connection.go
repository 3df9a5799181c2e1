package mysqlserver

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"regexp"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/sql/poller"
)

// Command codes.
const (
	commandQuit            = 0x01
	commandInitDatabase    = 0x02
	commandQuery           = 0x03
	commandFieldList       = 0x04
	commandStatistics      = 0x09
	commandPing            = 0x0e
	commandChangeUser      = 0x11
	commandPrepare         = 0x16
	commandExecute         = 0x17
	commandSendLongData    = 0x18
	commandCloseStatement  = 0x19
	commandResetStatement  = 0x1a
	commandSetOption       = 0x1b
	commandResetConnection = 0x1f
)

// errSuspended reports that the poller will resume the connection at its next command,
// or when its pending or deferred statement can continue.
var errSuspended = errors.New("connection is suspended")

// connection is one client. Only close, interruptRead and wake may be called from
// other goroutines.
type connection struct {
	packetStream
	server *Server
	id     uint32
	// tcpSocket is the socket below TLS. Unlike packetStream.socket, it never changes.
	tcpSocket net.Conn
	// polled is tcpSocket if the connection needs no goroutine between commands.
	polled *poller.Socket
	ctx    context.Context
	cancel context.CancelFunc
	// commandCount counts the commands that were read.
	commandCount atomic.Uint64
	// idleDeadline is set while a session with an idle timeout waits for a command. Of the next
	// command and the timeout, the one that clears it takes effect.
	idleDeadline    atomic.Pointer[time.Time]
	hasIdleDeadline bool
	// hasRequestedFile is set from the request for a local file to the response of its command.
	hasRequestedFile atomic.Bool

	capabilities uint32
	scramble     []byte
	session      Session
	writer       ResultWriter
	statements   statementTable
	pending      pendingCommand
	stateChanges stateChanges
	// isQuery describes the latest command, and deferredPacket is that while it waits; see deferCommand.
	isQuery        bool
	deferredPacket []byte
	// localFile is the LOAD DATA LOCAL transfer of the running statement, if any.
	localFile     *localFile
	isLastCommand bool
	// hasSucceededInDrain says that the latest command succeeded while the server was draining.
	hasSucceededInDrain bool
	// requiresCursor says that the client cannot read a streamed result after it has requested a cursor.
	// MariaDB Connector/C leaves those rows unread, and takes them for the responses to its next commands.
	requiresCursor bool
	processID      string
	programName    string
}

func newConnection(server *Server, socket net.Conn) *connection {
	c := &connection{packetStream: packetStream{socket: socket}, server: server, tcpSocket: socket}
	if server.poller != nil {
		if polled, err := server.poller.Adopt(socket, c); err == nil {
			c.socket, c.tcpSocket, c.polled = polled, polled, polled
		}
	}
	c.writer.connection, c.memory = c, server.config.Memory.NewAccount()
	c.getKeptLength, c.readTimeout = c.statements.getHeaderLength, server.config.ReadTimeout
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

func (c *connection) close() {
	c.cancel()
	c.tcpSocket.Close()
}

// interruptRead makes an idle connection check whether the server is draining.
func (c *connection) interruptRead() {
	_ = c.tcpSocket.SetReadDeadline(time.Now())
}

func (c *connection) closeSession() {
	c.closeAllStatements()
	c.stateChanges = stateChanges{}
	if c.session != nil {
		c.session.Close()
		c.session = nil
	}
}

// Run serves the connection until it is suspended or ends.
func (c *connection) Run() {
	if isSuspended := c.serve(); !isSuspended {
		c.closeSession()
		c.memory.Close()
		c.server.removeConnection(c)
	}
}

// serve performs the handshake if necessary, and answers commands. After it has
// suspended the connection, another goroutine may already be serving that.
func (c *connection) serve() (isSuspended bool) {
	defer func() {
		// A broken invariant in one statement must not end the other connections.
		if cause := recover(); cause != nil {
			c.server.config.Logger.Error("panic in SQL connection", "connection_id", c.id, "cause", cause, "stack", string(debug.Stack()))
		}
	}()
	var err error
	if !c.isAuthenticated {
		if err = c.performHandshake(); err != nil {
			c.sendError(err)
		}
	}
	for err == nil {
		err = c.serveCommand()
	}
	if errors.Is(err, errSuspended) {
		return true
	}
	if !errors.Is(err, io.EOF) {
		c.server.config.Logger.Debug("SQL connection ended", "connection_id", c.id, "error", err)
	}
	return false
}

// serveCommand waits for one command and answers it. An error ends the connection.
func (c *connection) serveCommand() error {
	if c.pending.isActive {
		return c.sendResponse(c.resumeCommand())
	}
	if payload := c.deferredPacket; payload != nil {
		c.deferredPacket = nil
		return c.servePacket(payload)
	}
	if c.server.isDraining.Load() && (c.session.GetStatus()&(StatusInTransaction|StatusAutocommit) == StatusAutocommit || c.ctx.Err() != nil) {
		if c.hasSucceededInDrain && c.isBetweenTransactions() {
			return io.EOF // See isAutocommitReset: errShutdown would deny the commit.
		}
		// A client whose next command is already in flight reads this packet as
		// the response, and so learns that the command was not run.
		c.sequence = 1
		return c.refusePacket(errShutdown)
	}
	c.startIdleTimeout()
	if err := c.waitForCommand(); errors.Is(err, errInterrupted) {
		return nil
	} else if err != nil {
		return err
	}
	if !c.stopIdleTimeout() {
		return io.EOF
	}
	c.sequence = 0
	payload, err := c.readPacket()
	if err != nil && c.err == nil && len(payload) > 0 {
		return c.refuseCommand(payload, err)
	} else if err != nil {
		return err
	}
	if c.commandCount.Add(1); len(payload) == 0 {
		return c.refusePacket(newMalformedPacketError("empty command"))
	}
	if payload[0] == commandQuit {
		return io.EOF
	}
	if c.deferCommand(payload) {
		return errSuspended
	}
	return c.servePacket(payload)
}

// servePacket answers a command, or suspends it. An error ends the connection.
func (c *connection) servePacket(payload []byte) error {
	if c.server.isDraining.Load() && c.isBetweenTransactions() && !isAutocommitReset(payload) {
		return c.refusePacket(errShutdown)
	}
	c.pending.isAllowed = c.polled != nil && len(payload) <= maxPendingCommandBytes
	err := c.runCommand(payload[0], payload[1:])
	if errors.Is(err, ErrPending) {
		return c.suspendCommand(payload)
	}
	return c.sendResponse(err)
}

// isBetweenTransactions reports whether the session has autocommit off and no open transaction.
func (c *connection) isBetweenTransactions() bool {
	return c.session.GetStatus()&(StatusInTransaction|StatusAutocommit) == 0
}

var autocommitResetPattern = regexp.MustCompile(`(?i)^\s*SET\s+(@@)?(SESSION\s+|SESSION\.)?autocommit\s*=\s*(1|ON|TRUE)[\s;]*$`)

// isAutocommitReset reports whether a command only turns autocommit on. A draining server waits for it, because
// frameworks send it after COMMIT, and report its error as one of the committed transaction.
func isAutocommitReset(payload []byte) bool {
	return payload[0] == commandQuery && autocommitResetPattern.Match(payload[1:])
}

// refuseCommand answers a command that was skipped for lack of memory, of which start remains.
func (c *connection) refuseCommand(start []byte, refusal error) error {
	fields := decoder{rest: start[1:]}
	switch prepared, _ := c.statements.findStatement(&fields); {
	case start[0] == commandSendLongData:
		if prepared != nil {
			prepared.longDataErr = refusal
		}
		return c.sendResponse(nil)
	case start[0] == commandExecute && prepared != nil:
		// The client assumes that this execution has set the types and consumed the long data.
		prepared.binder.decodeHeader(&fields)
		c.clearLongData(prepared)
	}
	return c.sendResponse(refusal)
}

// waitForCommand is waitForInput, but suspends a polled connection instead of blocking.
func (c *connection) waitForCommand() error {
	if c.polled == nil {
		return c.waitForInput()
	}
	for {
		c.acquireBuffers()
		c.polled.SetReadNonblocking(true)
		err := c.waitForInput()
		if c.polled.SetReadNonblocking(false); !errors.Is(err, syscall.EAGAIN) {
			return err
		}
		if c.releaseBuffers(); c.polled.Suspend() {
			return errSuspended
		}
	}
}

// sendResponse ends a command. An error ends the connection.
func (c *connection) sendResponse(commandErr error) error {
	c.hasSucceededInDrain = commandErr == nil && c.server.isDraining.Load()
	if commandErr != nil {
		if c.server.isDraining.Load() && c.ctx.Err() != nil && errors.Is(commandErr, sqlerror.ErrInterrupted) {
			commandErr = errShutdown
		}
		c.writeError(commandErr)
	}
	err := c.flush()
	if c.hasRequestedFile.Load() {
		c.hasRequestedFile.Store(false)
	}
	if c.releaseLargeBuffers(); err == nil && c.isLastCommand {
		return io.EOF
	}
	return err
}

// runCommand buffers the response to a command, unless it returns an error.
func (c *connection) runCommand(command byte, payload []byte) error {
	switch command {
	case commandQuery:
		return c.runQuery(payload)
	case commandExecute:
		return c.executeStatement(payload)
	case commandPrepare:
		return c.prepareStatement(payload)
	case commandSendLongData:
		c.receiveLongData(payload)
		return nil
	case commandCloseStatement:
		c.closeStatement(payload)
		return nil
	case commandResetStatement:
		return c.acknowledgeCommand(c.resetStatement(payload))
	case commandPing:
		return c.acknowledgeCommand(nil)
	case commandInitDatabase:
		return c.acknowledgeCommand(c.session.UseDatabase(c.ctx, string(payload)))
	case commandResetConnection:
		c.closeAllStatements()
		c.stateChanges.variables = nil
		return c.acknowledgeCommand(c.session.Reset(c.ctx))
	case commandChangeUser:
		return c.changeUser(payload)
	case commandFieldList:
		return c.listFields(payload)
	case commandSetOption:
		return c.setOption(payload)
	case commandRegisterReplica, commandBinlogDump, commandBinlogDumpGTID:
		return c.runReplicationCommand(command, payload)
	case commandStatistics:
		c.writePacket(fmt.Appendf(nil, "Uptime: %d  Threads: %d", int(time.Since(c.server.startTime).Seconds()), c.server.GetConnectionCount()))
		return nil
	default:
		return newUnknownCommandError(command)
	}
}

func (c *connection) acknowledgeCommand(err error) error {
	if err == nil {
		c.writeOK(Result{}, 0)
	}
	return err
}

// runQuery runs the statements of a COM_QUERY until one fails.
func (c *connection) runQuery(query []byte) error {
	for isFirst := true; ; isFirst = false {
		statement, rest := cutStatement(query)
		var moreResults Status
		if len(rest) > 0 {
			if c.capabilities&clientMultiStatements == 0 {
				return errMultipleStatements
			}
			moreResults, c.pending.isAllowed = statusMoreResults, false
		}
		c.writer.reset(false)
		c.writer.continuesQuery = !isFirst
		result, err := c.session.Query(c.ctx, statement, &c.writer)
		if err := c.finishStatement(result, err, moreResults); len(rest) == 0 {
			return err
		} else if err != nil {
			c.session.SkipStatements(splitStatements(rest), err)
			return err
		}
		if err := c.flushIfFull(); err != nil {
			return err
		}
		query = rest
	}
}

// finishStatement ends the response to a statement, or returns its error.
func (c *connection) finishStatement(result Result, err error, extraStatus Status) error {
	if c.localFile != nil {
		c.localFile.Close()
		c.localFile = nil
	}
	if err == nil && c.writer.refusesRows && c.writer.columns != nil {
		err = errCursorUnsupported
	}
	switch {
	case err != nil:
		c.writer.Discard()
	case c.writer.columns != nil:
		c.writeEndOfRows(result.WarningCount, extraStatus)
	default:
		c.writeOK(result, extraStatus)
	}
	return err
}

// listFields runs COM_FIELD_LIST, which the mysql client uses for completion.
func (c *connection) listFields(payload []byte) error {
	fields := decoder{rest: payload}
	table := strings.ReplaceAll(fields.readTerminatedString(), "`", "``")
	statement, err := c.session.Prepare(c.ctx, "SELECT * FROM `"+table+"`")
	if err != nil {
		return err
	}
	for _, column := range statement.GetColumns() {
		c.writePacket(append(column.appendDefinition(nil), markerNull)) // No default value.
	}
	c.writeEndOfRows(0, 0)
	return nil
}

func (c *connection) setOption(payload []byte) error {
	switch string(payload) {
	case "\x00\x00":
		c.capabilities |= clientMultiStatements
	case "\x01\x00":
		c.capabilities &^= clientMultiStatements
	default:
		return newMalformedPacketError("COM_SET_OPTION")
	}
	c.writeEndOfRows(0, 0)
	return nil
}

func (c *connection) writeOK(result Result, extraStatus Status) {
	c.writeResult(markerOK, result, extraStatus)
}

func (c *connection) writeResult(marker byte, result Result, extraStatus Status) {
	hasStateChanges := marker == markerOK && !c.stateChanges.isEmpty()
	if hasStateChanges {
		extraStatus |= statusStateChanged
	}
	offset := c.beginPacket()
	output := appendLength(append(c.output, marker), result.AffectedRowCount)
	output = appendLength(output, result.LastInsertID)
	output = binary.LittleEndian.AppendUint16(output, uint16(c.session.GetStatus()|extraStatus))
	output = binary.LittleEndian.AppendUint16(output, result.WarningCount)
	if result.Info != "" || hasStateChanges {
		output = appendString(output, result.Info)
	}
	if hasStateChanges {
		output, c.stateChanges = appendString(output, c.stateChanges.encode()), stateChanges{}
	}
	c.output = output
	c.endPacket(offset)
}

func (c *connection) writeEndOfRows(warningCount uint16, extraStatus Status) {
	if c.capabilities&clientDeprecateEOF != 0 {
		c.writeResult(markerEOF, Result{WarningCount: warningCount}, extraStatus)
		return
	}
	status := c.session.GetStatus() | extraStatus
	c.writePacket([]byte{markerEOF, byte(warningCount), byte(warningCount >> 8), byte(status), byte(status >> 8)})
}

func (c *connection) writeColumnDefinitions(columns *ColumnSet) {
	for _, definition := range c.encoding.encodeColumns(columns).definitions {
		c.writePacket(definition)
	}
	if len(columns.definitions) > 0 && c.capabilities&clientDeprecateEOF == 0 {
		c.writeEndOfRows(0, 0)
	}
}
