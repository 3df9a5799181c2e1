package mysqlserver

import (
	"bytes"
	"crypto/sha1"
	"crypto/subtle"
	"encoding/binary"
	"io"
	"net"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// rawClient sends the packets that go-sql-driver does not.
type rawClient struct {
	packetStream
	t        *testing.T
	scramble []byte
}

func (s *testServer) dialRaw() *rawClient {
	socket, err := net.Dial("tcp", s.listener.Addr().String())
	requireNoError(s.t, err)
	s.t.Cleanup(func() { socket.Close() })
	_ = socket.SetDeadline(time.Now().Add(time.Minute))
	client := &rawClient{packetStream: packetStream{socket: socket, maxPacketBytes: 1 << 20}, t: s.t}
	greeting := decoder{rest: client.receive()[1:]}
	greeting.readTerminatedString() // The server version.
	greeting.readUint(4)            // The connection id.
	client.scramble = bytes.Clone(greeting.readBytes(8))
	greeting.readBytes(19)
	client.scramble = append(client.scramble, greeting.readTerminatedString()...)
	return client
}

func encodeHandshakeResponse(capabilities uint32, user, plugin string) []byte {
	payload := binary.LittleEndian.AppendUint32(nil, capabilities|clientProtocol41|clientSecureConnection|clientPluginAuth)
	return append(append(payload, make([]byte, 28)...), user+"\x00\x00"+plugin+"\x00"...)
}

func (s *testServer) logInRaw(capabilities uint32) *rawClient {
	client := s.dialRaw()
	client.send(encodeHandshakeResponse(capabilities, "root", nativePasswordPlugin))
	client.requireOK()
	return client
}

func (c *rawClient) send(payload []byte) {
	c.writePacket(payload)
	requireNoError(c.t, c.flush())
}

func (c *rawClient) sendCommand(command byte, payload string) {
	c.sequence = 0
	c.send(append([]byte{command}, payload...))
}

func (c *rawClient) receive() []byte {
	c.t.Helper()
	payload, err := c.readPacket()
	requireNoError(c.t, err)
	return bytes.Clone(payload)
}

func (c *rawClient) requireOK() Status {
	c.t.Helper()
	fields := decoder{rest: c.receive()}
	requireEqual(c.t, fields.readUint(1), markerOK)
	fields.readLength()
	fields.readLength()
	return Status(fields.readUint(2))
}

func (c *rawClient) requireError(expected sqlerror.Code) {
	c.t.Helper()
	fields := decoder{rest: c.receive()}
	requireEqual(c.t, fields.readUint(1), markerError)
	requireEqual(c.t, sqlerror.Code(fields.readUint(2)), expected)
}

func (c *rawClient) requireClosed() {
	c.t.Helper()
	_, err := c.readPacket()
	requireEqual(c.t, err, io.EOF)
}

// receiveRow reads a result of one column and one row, with EOF packets.
func (c *rawClient) receiveRow() string {
	c.t.Helper()
	requireEqual(c.t, string(c.receive()), "\x01")
	requireEqual(c.t, string(c.receive()), string(textColumn.appendDefinition(nil)))
	requireEqual(c.t, string(c.receive()), "\xfe\x00\x00\x02\x00")
	row := c.receive()
	requireEqual(c.t, string(c.receive()), "\xfe\x00\x00\x02\x00")
	return string(row)
}

func (c *rawClient) scramblePassword(password string) []byte {
	first := sha1.Sum([]byte(password))
	second := sha1.Sum(first[:])
	response := sha1.Sum(append(bytes.Clone(c.scramble), second[:]...))
	subtle.XORBytes(response[:], response[:], first[:])
	return response[:]
}

func TestAuthenticationSwitch(t *testing.T) {
	client := startTestServer(t, Config{}).dialRaw()
	client.send(encodeHandshakeResponse(0, "alice", "caching_sha2_password"))
	requireEqual(t, string(client.receive()), "\xfemysql_native_password\x00"+string(client.scramble)+"\x00")
	client.send(client.scramblePassword("secret"))
	client.requireOK()
}

func TestChangeUser(t *testing.T) {
	client := startTestServer(t, Config{}).logInRaw(0)
	client.sendCommand(commandChangeUser, "alice\x00\x14"+string(client.scramblePassword("secret"))+"shop\x00")
	client.requireOK()
	client.sendCommand(commandQuery, "whoami")
	requireEqual(t, client.receiveRow(), "\x10alice shop false")
	client.sendCommand(commandChangeUser, "alice\x00\x14"+string(client.scramblePassword("wrong"))+"\x00")
	client.requireError(sqlerror.AccessDenied)
	client.requireClosed()
}

func TestStatusFlagsAndSessionCommands(t *testing.T) {
	client := startTestServer(t, Config{}).logInRaw(0)
	client.sendCommand(commandSetOption, "\x00\x00")
	requireEqual(t, client.receive()[0], markerEOF)
	client.sendCommand(commandQuery, "begin; insert")
	requireEqual(t, client.requireOK(), StatusAutocommit|StatusInTransaction|statusMoreResults)
	requireEqual(t, client.requireOK(), StatusAutocommit|StatusInTransaction)
	client.sendCommand(commandResetConnection, "")
	requireEqual(t, client.requireOK(), StatusAutocommit)
	client.sendCommand(commandInitDatabase, "missing")
	client.requireError(sqlerror.UnknownDatabase)
	client.sendCommand(commandQuery, "load file")
	client.requireError(sqlerror.LocalFilesDisabled)
	client.sendCommand(0x12, "") // COM_BINLOG_DUMP.
	client.requireError(sqlerror.UnknownCommand)
	client.sendCommand(commandFieldList, "orders\x00")
	requireEqual(t, string(client.receive()), string(textColumn.appendDefinition(nil))+"\xfb")
	requireEqual(t, client.receive()[0], markerEOF)
	client.sendCommand(commandQuit, "")
	client.requireClosed()
}

func TestFailedLoadConsumesTheFile(t *testing.T) {
	client := startTestServer(t, Config{}).logInRaw(clientLocalFiles)
	client.sendCommand(commandQuery, "load-then-fail orders.csv")
	requireEqual(t, string(client.receive()), "\xfborders.csv")
	client.send([]byte("1,2\n"))
	client.send(nil)
	client.requireError(sqlerror.DuplicateKey)
	client.sendCommand(commandPing, "")
	client.requireOK()
}

func TestPipelinedCommands(t *testing.T) {
	client := startTestServer(t, Config{}).logInRaw(0)
	const commandCount = 500
	for range commandCount {
		client.sequence = 0
		client.writePacket([]byte("\x03echo a"))
	}
	requireNoError(t, client.flush())
	for range commandCount {
		client.sequence = 1
		requireEqual(t, client.receiveRow(), "\x01a")
	}
}

func TestPreparedStatementCommands(t *testing.T) {
	const statementID, executeHeader = "\x01\x00\x00\x00", "\x01\x00\x00\x00\x00\x01\x00\x00\x00"
	client := startTestServer(t, Config{}).logInRaw(0)
	client.sendCommand(commandPrepare, "?")
	requireEqual(t, string(client.receive()), "\x00"+statementID+"\x01\x00\x01\x00\x00\x00\x00")
	for range 4 { // A parameter and a column, each followed by EOF.
		client.receive()
	}
	requireParameter := func(parameterBlock, expected string) {
		t.Helper()
		client.sendCommand(commandExecute, executeHeader+parameterBlock)
		requireEqual(t, client.receiveRow()[3:], expected)
	}
	client.sendCommand(commandExecute, executeHeader+"\x00\x00\xff") // No types yet.
	client.requireError(sqlerror.MalformedPacket)
	for parameterBlock, expected := range map[string]string{
		"\x01\x00\xff":                                 "-1",
		"\x01\x80\xff":                                 "255",
		"\x02\x00\x00\x80":                             "-32768",
		"\x03\x00\xfe\xff\xff\xff":                     "-2",
		"\x04\x00\x00\x00\xc0\x3f":                     "1.5",
		"\x06\x00":                                     "NULL",
		"\xf6\x00\x05-1.50":                            "-1.50",
		"\x0a\x00\x04\xe8\x07\x02\x1d":                 "2024-02-29",
		"\x0a\x00\x04\xe8\x07\x02\x1e":                 "2024-02-30 00:00:00",
		"\x0c\x00\x00":                                 "0000-00-00 00:00:00",
		"\x0b\x00\x08\x01\x01\x00\x00\x00\x02\x03\x04": "-26:03:04",
		"\x07\x00\x0b\xe8\x07\x01\x02\x03\x04\x05\x06\x00\x00\x00": "2024-01-02 03:04:05.000006",
	} {
		requireParameter("\x00\x01"+parameterBlock, expected)
	}
	client.sendCommand(commandSendLongData, statementID+"\x00\x00discarded")
	client.sendCommand(commandResetStatement, statementID)
	client.requireOK()
	client.sendCommand(commandSendLongData, statementID+"\x00\x00a")
	client.sendCommand(commandSendLongData, statementID+"\x00\x00b")
	requireParameter("\x00\x01\xfc\x00", "ab")
	requireParameter("\x00\x00\x01c", "c") // The types persist and the long data does not.
	client.sendCommand(commandCloseStatement, statementID)
	client.sendCommand(commandExecute, executeHeader+"\x00\x00\x01c")
	client.requireError(sqlerror.UnknownStatement)
}

func TestOversizedPacketIsRefusedAtItsHeader(t *testing.T) {
	server := startTestServer(t, Config{MaxPacketBytes: 1 << 20})
	for _, client := range []*rawClient{server.dialRaw(), server.logInRaw(0)} {
		client.sequence %= 3 // 1 in the handshake, 0 after it.
		_, err := client.socket.Write([]byte{1, 0, 0x10, client.sequence})
		requireNoError(t, err)
		client.sequence++
		client.requireError(sqlerror.PacketTooLarge)
		client.requireClosed()
	}
}

func TestHandshakeTimeout(t *testing.T) {
	startTestServer(t, Config{HandshakeTimeout: 200 * time.Millisecond}).dialRaw().requireClosed()
}

// The expected packets are those of MySQL 8.4.
func TestSessionStateInOKPacket(t *testing.T) {
	const plainOK, changedOK = "\x00\x00\x00\x02\x00\x00\x00", "\x00\x00\x00\x02\x40\x00\x00\x00"
	server := startTestServer(t, Config{})
	tracking, plain := server.logInRaw(clientSessionTrack), server.logInRaw(0)
	for _, step := range []struct {
		command           byte
		payload, expected string
	}{
		{commandInitDatabase, "d2", changedOK + "\x05\x01\x03\x02d2"},
		{commandPing, "", plainOK},
		{commandChangeUser, "root\x00\x00d\x00", changedOK + "\x04\x01\x02\x01d"},
		{commandResetConnection, "", plainOK},
	} {
		for client, expected := range map[*rawClient]string{tracking: step.expected, plain: plainOK} {
			client.sendCommand(step.command, step.payload)
			requireEqual(t, string(client.receive()), expected)
		}
	}
}
