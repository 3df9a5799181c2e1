package operations_test

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// pipelineConnection is a MySQL client that, unlike the drivers, sends commands
// without waiting for the responses to earlier ones.
type pipelineConnection struct {
	net.Conn
	id uint32
}

const resetCommand = "\x1f"

func encodeQuery(text string) string { return "\x03" + text }

// encodeExecute returns a COM_STMT_EXECUTE of statement 1 with one short string parameter.
func encodeExecute(parameter string) string {
	return "\x17\x01\x00\x00\x00\x00\x01\x00\x00\x00\x00\x01\xfe\x00" + string([]byte{byte(len(parameter))}) + parameter
}

func appendPacket(buffer []byte, sequence uint32, payload string) []byte {
	return append(binary.LittleEndian.AppendUint32(buffer, sequence<<24|uint32(len(payload))), payload...)
}

// logIn authenticates a user without a password. tlsConfig may be nil.
func (c *pipelineConnection) logIn(user string, tlsConfig *tls.Config) error {
	greeting, err := c.readPacket()
	if err != nil {
		return err
	}
	for greeting[0] != 0 {
		greeting = greeting[1:]
	}
	c.id = binary.LittleEndian.Uint32(greeting[1:])
	const protocol41, secureConnection, usesTLS = 0x02, 0x80, 0x08 // The second byte of the capabilities.
	header, sequence := [32]byte{1: protocol41 | secureConnection, 8: 45}, uint32(1)
	if tlsConfig != nil {
		header[1] |= usesTLS
		if _, err := c.Write(appendPacket(nil, sequence, string(header[:]))); err != nil {
			return err
		}
		c.Conn, sequence = tls.Client(c.Conn, tlsConfig), 2
	}
	if _, err = c.Write(appendPacket(nil, sequence, string(header[:])+user+"\x00\x00")); err == nil {
		_, err = c.readPacket()
	}
	return err
}

// prepareStatement prepares text, which must have one parameter and no result columns.
func (c *pipelineConnection) prepareStatement(text string) error {
	err := c.sendCommands("\x16" + text)
	for index := 0; index < 3 && err == nil; index++ {
		_, err = c.readPacket()
	}
	return err
}

// sendCommands writes the packets in two parts, divided at a random offset.
func (c *pipelineConnection) sendCommands(payloads ...string) error {
	var buffer []byte
	for _, payload := range payloads {
		buffer = appendPacket(buffer, 0, payload)
	}
	offset := rand.N(len(buffer))
	_, err := c.Write(buffer[:offset])
	if err == nil {
		_, err = c.Write(buffer[offset:])
	}
	return err
}

// readPacket returns an ERR packet as an error.
func (c *pipelineConnection) readPacket() ([]byte, error) {
	_ = c.SetReadDeadline(time.Now().Add(time.Minute))
	var header [4]byte
	if _, err := io.ReadFull(c, header[:]); err != nil {
		return nil, err
	}
	payload := make([]byte, binary.LittleEndian.Uint32(header[:])&0xffffff)
	if _, err := io.ReadFull(c, payload); err != nil {
		return nil, err
	}
	if payload[0] == 0xff {
		return nil, sqlerror.New(sqlerror.Code(binary.LittleEndian.Uint16(payload[1:])), "%s", payload[3:])
	}
	return payload, nil
}

// readResponse returns the concatenated values of a result with one short column, or "" for an OK packet.
func (c *pipelineConnection) readResponse() (values string, err error) {
	payload, err := c.readPacket()
	if err != nil || payload[0] == 0 {
		return "", err
	}
	for eofCount := 0; eofCount < 2; {
		if payload, err = c.readPacket(); err != nil {
			return "", err
		}
		if payload[0] == 0xfe {
			eofCount++
		} else if eofCount == 1 {
			values += string(payload[1:])
		}
	}
	return values, nil
}
