package mysqlserver

import (
	"bytes"
	"crypto/rand"
	"crypto/sha1"
	"crypto/subtle"
	"crypto/tls"
	"encoding/binary"
	"net"
	"strings"
	"time"
)

// Capability flags.
const (
	clientLongPassword        = 1 << 0
	clientFoundRows           = 1 << 1
	clientLongFlag            = 1 << 2
	clientConnectWithDatabase = 1 << 3
	clientLocalFiles          = 1 << 7
	clientProtocol41          = 1 << 9
	clientTLS                 = 1 << 11
	clientTransactions        = 1 << 13
	clientSecureConnection    = 1 << 15
	clientMultiStatements     = 1 << 16
	clientMultiResults        = 1 << 17
	clientPluginAuth          = 1 << 19
	clientConnectAttributes   = 1 << 20
	clientLongAuthData        = 1 << 21
	clientSessionTrack        = 1 << 23
	clientDeprecateEOF        = 1 << 24

	serverCapabilities = clientLongPassword | clientFoundRows | clientLongFlag | clientConnectWithDatabase |
		clientLocalFiles | clientProtocol41 | clientTransactions | clientSecureConnection | clientMultiStatements |
		clientMultiResults | clientPluginAuth | clientConnectAttributes | clientLongAuthData | clientSessionTrack | clientDeprecateEOF
)

const (
	protocolVersion      = 10
	nativePasswordPlugin = "mysql_native_password"
	scrambleLength       = 20
	// greetingCollationID is utf8mb4_general_ci, which MySQL and MariaDB clients know.
	greetingCollationID = 45
	// tlsRequestLength is the fixed part of a handshake response. A client that
	// sends only this part starts TLS next.
	tlsRequestLength = 32
	// maxHandshakePacketBytes limits the packets of an unauthenticated client.
	maxHandshakePacketBytes = 128 << 10
	maxAttributeLength      = 32
)

// loginRequest is a handshake response or a COM_CHANGE_USER command.
type loginRequest struct {
	capabilities uint32
	collationID  uint16
	user         string
	authResponse []byte
	database     string
	plugin       string
	clientName   string
	processID    string
	programName  string
}

// performHandshake authenticates the client and opens its session.
func (c *connection) performHandshake() error {
	config := &c.server.config
	_ = c.socket.SetDeadline(time.Now().Add(config.HandshakeTimeout))
	c.maxPacketBytes = maxHandshakePacketBytes
	c.scramble = []byte(rand.Text()[:scrambleLength])
	c.writeGreeting()
	c.inputLimit = headerLength + tlsRequestLength
	payload, err := c.exchangePackets()
	if err != nil {
		return err
	}
	c.inputLimit = 0
	isTLSRequest := len(payload) == tlsRequestLength && binary.LittleEndian.Uint32(payload)&clientTLS != 0
	if isTLSRequest && config.TLS != nil {
		c.socket = tls.Server(c.socket, config.TLS)
		if payload, err = c.readPacket(); err != nil {
			return err
		}
	} else if config.RequireTLS {
		return errTLSRequired
	}
	request, err := decodeHandshakeResponse(payload)
	if err != nil {
		return err
	}
	c.capabilities, c.requiresCursor = request.capabilities, request.clientName == "libmariadb"
	c.processID = strings.Clone(request.processID[:min(len(request.processID), maxAttributeLength)])
	c.programName = strings.Clone(request.programName[:min(len(request.programName), maxAttributeLength)])
	if err := c.logIn(request); err != nil {
		return err
	}
	_ = c.socket.SetDeadline(time.Time{})
	c.maxPacketBytes, c.isAuthenticated = config.MaxPacketBytes, true
	c.writeOK(Result{}, 0)
	return c.flush()
}

// exchangePackets sends the buffered output and reads the client's answer.
func (c *connection) exchangePackets() ([]byte, error) {
	if err := c.flush(); err != nil {
		return nil, err
	}
	return c.readPacket()
}

func (c *connection) writeGreeting() {
	capabilities := uint32(serverCapabilities)
	if c.server.config.TLS != nil {
		capabilities |= clientTLS
	}
	greeting := append([]byte{protocolVersion}, c.server.config.ServerVersion+"\x00"...)
	greeting = binary.LittleEndian.AppendUint32(greeting, c.id)
	greeting = append(append(greeting, c.scramble[:8]...), 0)
	greeting = binary.LittleEndian.AppendUint16(greeting, uint16(capabilities))
	greeting = append(greeting, greetingCollationID)
	greeting = binary.LittleEndian.AppendUint16(greeting, uint16(StatusAutocommit))
	greeting = binary.LittleEndian.AppendUint16(greeting, uint16(capabilities>>16))
	greeting = append(append(greeting, scrambleLength+1), make([]byte, 10)...)
	greeting = append(append(greeting, c.scramble[8:]...), 0)
	c.writePacket(append(greeting, nativePasswordPlugin+"\x00"...))
}

func decodeHandshakeResponse(payload []byte) (loginRequest, error) {
	fields := decoder{rest: payload}
	request := loginRequest{capabilities: uint32(fields.readUint(4)) & serverCapabilities}
	fields.readUint(4) // The client's packet size limit.
	request.collationID = uint16(fields.readUint(1))
	fields.readBytes(23) // Reserved.
	request.user = fields.readTerminatedString()
	if request.capabilities&clientLongAuthData != 0 {
		request.authResponse = fields.readString()
	} else {
		request.authResponse = fields.readBytes(fields.readUint(1))
	}
	if request.capabilities&clientConnectWithDatabase != 0 {
		request.database = fields.readTerminatedString()
	}
	if request.capabilities&clientPluginAuth != 0 {
		request.plugin = fields.readTerminatedString()
	}
	const required = clientProtocol41 | clientSecureConnection
	if fields.isMalformed || request.capabilities&required != required {
		return loginRequest{}, errBadHandshake
	}
	if request.capabilities&clientConnectAttributes != 0 {
		attributes := fields.readString()
		request.clientName, request.processID = findAttribute(attributes, "_client_name"), findAttribute(attributes, "_pid")
		request.programName = findAttribute(attributes, "program_name")
	}
	return request, nil
}

// findAttribute returns the value of the connection attribute name, or "" if it is absent or malformed.
func findAttribute(attributes []byte, name string) string {
	for fields := (decoder{rest: attributes}); len(fields.rest) > 0 && !fields.isMalformed; {
		if key, value := fields.readString(), fields.readString(); string(key) == name {
			return string(value)
		}
	}
	return ""
}

// changeUser runs COM_CHANGE_USER. As in MySQL, a failure ends the connection.
func (c *connection) changeUser(payload []byte) error {
	fields := decoder{rest: payload}
	request := loginRequest{user: fields.readTerminatedString(), collationID: greetingCollationID}
	request.authResponse = fields.readBytes(fields.readUint(1))
	request.database = fields.readTerminatedString()
	if len(fields.rest) > 0 {
		request.collationID = uint16(fields.readUint(2))
		request.plugin = fields.readTerminatedString()
	}
	if fields.isMalformed {
		return c.refusePacket(newMalformedPacketError("COM_CHANGE_USER"))
	}
	c.closeSession()
	if err := c.logIn(request); err != nil {
		return c.refusePacket(err)
	}
	c.writeOK(Result{}, 0)
	return nil
}

// logIn verifies the password and opens a session. A client that answered with
// another plugin, such as caching_sha2_password, is asked to switch.
func (c *connection) logIn(request loginRequest) (err error) {
	if request.plugin != "" && request.plugin != nativePasswordPlugin {
		c.writePacket(bytes.Join([][]byte{append([]byte{markerEOF}, nativePasswordPlugin...), c.scramble, nil}, []byte{0}))
		if request.authResponse, err = c.exchangePackets(); err != nil {
			return err
		}
	}
	host, _, _ := net.SplitHostPort(c.socket.RemoteAddr().String())
	handler := c.server.config.Handler
	hash, found := handler.GetPasswordHash(request.user, host)
	if isValid := verifyNativePassword(c.scramble, request.authResponse, hash); !isValid || !found {
		return newAccessDeniedError(request.user, host, len(request.authResponse) > 0)
	}
	client := Client{
		ConnectionID:    c.id,
		User:            request.user,
		Host:            host,
		ProcessID:       c.processID,
		ProgramName:     c.programName,
		CollationID:     request.collationID,
		CountsFoundRows: c.capabilities&clientFoundRows != 0,
		OpenLocalFile:   c.openLocalFile,
		Memory:          c.memory,
		Wake:            c.wake,
		Disconnect:      c.close,

		DisconnectAfterResponse: func() { c.isLastCommand = true },
		SetResultCharacterSet:   c.setResultCharacterSet,
	}
	if c.capabilities&clientSessionTrack != 0 {
		client.ReportVariable, client.ReportDatabase = c.stateChanges.reportVariable, c.stateChanges.reportDatabase
	}
	c.session, err = handler.OpenSession(c.ctx, client)
	// The account may have been replaced since its password was verified.
	if current, found := handler.GetPasswordHash(request.user, host); !found || !bytes.Equal(current, hash) {
		return newAccessDeniedError(request.user, host, len(request.authResponse) > 0)
	}
	if err != nil || request.database == "" {
		return err
	}
	return c.session.UseDatabase(c.ctx, request.database)
}

// verifyNativePassword checks that response is SHA1(password) XOR
// SHA1(scramble + hash), where hash is SHA1(SHA1(password)).
func verifyNativePassword(scramble, response, hash []byte) bool {
	if len(hash) == 0 || len(response) != sha1.Size {
		return len(hash) == 0 && len(response) == 0
	}
	passwordHash := sha1.Sum(append(bytes.Clone(scramble), hash...))
	subtle.XORBytes(passwordHash[:], passwordHash[:], response)
	actual := sha1.Sum(passwordHash[:])
	return subtle.ConstantTimeCompare(actual[:], hash) == 1
}
