package mysqlserver

import (
	"encoding/binary"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// maxErrorMessageBytes matches the buffer of MySQL's client library.
const maxErrorMessageBytes = 511

var (
	errShutdown           = sqlerror.New(sqlerror.ServerShutdown, "Server shutdown in progress; not applied, connect to another router")
	errBadHandshake       = sqlerror.New(sqlerror.BadHandshake, "Bad handshake: expected a MySQL 4.1 handshake response")
	errTLSRequired        = sqlerror.New(sqlerror.SecureTransportRequired, "Connections without TLS are prohibited on this router")
	errLocalFilesDisabled = sqlerror.New(sqlerror.LocalFilesDisabled, "LOAD DATA LOCAL is disabled in the client; enable it, for example with --local-infile")
	errMultipleStatements = sqlerror.New(sqlerror.Syntax, "You have an error in your SQL syntax: expected one statement; several need a text query and the client's multi-statement option")
	errCursorUnsupported  = sqlerror.New(sqlerror.NotSupported, "Cursors are not supported with MariaDB Connector/C; use CURSOR_TYPE_NO_CURSOR, which also streams rows")
	errTooManyParameters  = sqlerror.New(sqlerror.TooManyPlaceholders, "Prepared statement has more than 65535 placeholders or columns")
)

func newTooManyConnectionsError(limit int) error {
	return sqlerror.New(sqlerror.TooManyConnections, "Too many connections: this router accepts %d", limit)
}

func newAccessDeniedError(user, host string, hasPassword bool) error {
	passwordUse := "NO"
	if hasPassword {
		passwordUse = "YES"
	}
	return sqlerror.New(sqlerror.AccessDenied, "Access denied for user '%s'@'%s' (using password: %s)", user, host, passwordUse)
}

func newOutOfOrderError(actual, expected byte) error {
	return sqlerror.New(sqlerror.PacketsOutOfOrder, "Got packets out of order: sequence id %d, expected %d", actual, expected)
}

func newPacketTooLargeError(limit int) error {
	return sqlerror.New(sqlerror.PacketTooLarge, "Got a packet bigger than 'max_allowed_packet' bytes (%d)", limit)
}

func newRowTooLargeError(limit int) error {
	return sqlerror.New(sqlerror.PacketTooLarge, "A result row is bigger than 'max_allowed_packet' bytes (%d)", limit)
}

func newMalformedPacketError(command string) error {
	return sqlerror.New(sqlerror.MalformedPacket, "Malformed communication packet: %s", command)
}

func newUnknownCommandError(command byte) error {
	return sqlerror.New(sqlerror.UnknownCommand, "Unknown command 0x%02x", command)
}

func newUnknownStatementError(id uint32) error {
	return sqlerror.New(sqlerror.UnknownStatement, "Unknown prepared statement handler (%d)", id)
}

func newTooManyStatementsError(countLimit, byteLimit int) error {
	return sqlerror.New(sqlerror.TooManyPreparedStatements,
		"Can't create more than %d prepared statements, or %d bytes of them, on one connection; close unused statements", countLimit, byteLimit)
}

func (s *packetStream) writeError(err error) {
	sqlError := sqlerror.From(err)
	payload := binary.LittleEndian.AppendUint16([]byte{markerError}, uint16(sqlError.Code))
	payload = append(append(payload, '#'), sqlError.GetSQLState()...)
	message := s.encoding.encodeText(sqlError.Message[:min(len(sqlError.Message), maxErrorMessageBytes)])
	s.writePacket(append(payload, message...))
}

// sendError reports err to a client that is about to be disconnected.
func (s *packetStream) sendError(err error) {
	s.writeError(err)
	_ = s.flush() // The connection ends either way.
}
