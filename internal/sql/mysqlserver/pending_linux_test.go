package mysqlserver

import (
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

func TestPendingStatementsAnswerPipelinedCommandsInOrder(t *testing.T) {
	runPipelinedCommands(t, startTestServer(t, Config{}).logInRaw(0))
}

// splitWriter sends each TLS record in two parts.
type splitWriter struct{ net.Conn }

func (w splitWriter) Write(data []byte) (int, error) {
	firstBytes, _ := w.Conn.Write(data[:rand.N(len(data))]) // The second write repeats an error.
	time.Sleep(rand.N[time.Duration](2) * 100 * time.Microsecond)
	secondBytes, err := w.Conn.Write(data[firstBytes:])
	return firstBytes + secondBytes, err
}

// The poller cannot see the whole and partial records that crypto/tls has buffered.
func TestSuspendedTLSConnectionLosesNoCommand(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	client := startTestServer(t, Config{TLS: &tls.Config{Certificates: certificateSource.TLS.Certificates}}).dialRaw()
	response := encodeHandshakeResponse(clientTLS, "root", nativePasswordPlugin)
	client.send(response[:tlsRequestLength])
	client.socket = tls.Client(splitWriter{client.socket}, &tls.Config{InsecureSkipVerify: true})
	client.send(response)
	client.requireOK()
	runPipelinedCommands(t, client)

	// One record holds more commands than one read takes.
	const commandCount = 2 * initialBufferBytes / 8
	for range commandCount {
		client.sequence = 0
		client.writePacket([]byte{commandPing, 0, 0, 0})
	}
	requireNoError(t, client.flush())
	for range commandCount {
		client.sequence = 1
		client.requireOK()
	}
}

func runPipelinedCommands(t *testing.T, client *rawClient) {
	commands := []string{"pending", "pending-woken", "restart", "echo"}
	const commandCount = 400
	for index := range commandCount {
		client.sendCommand(commandQuery, fmt.Sprintf("%s %03d", commands[index%len(commands)], index))
	}
	for index := range commandCount {
		client.sequence = 1
		expected := fmt.Sprintf("%s%03d", []string{"resumed ", "resumed ", "blocked ", ""}[index%len(commands)], index)
		requireEqual(t, client.receiveRow()[1:], expected)
	}
}

func TestPendingPreparedStatement(t *testing.T) {
	connection := startTestServer(t, Config{}).connectAsRoot("?maxAllowedPacket=4096")
	requireEqual(t, queryText(t, connection, "pending ? ?", 7, "a"), "resumed 7|a")
	requireEqual(t, queryText(t, connection, "restart ? ?", 7, "a"), "blocked 7|a")
	longData := strings.Repeat("x", 3000)
	requireEqual(t, queryText(t, connection, "pending ?", longData), "blocked "+longData)
}

// A restart would repeat the statements before the pending one.
func TestMultipleStatementsAreNeverPending(t *testing.T) {
	client := startTestServer(t, Config{}).logInRaw(clientMultiStatements)
	client.sendCommand(commandQuery, "commit; pending a")
	client.requireOK()
	requireEqual(t, client.receiveRow()[1:], "blocked a")
}

func TestDrainFinishesPendingStatement(t *testing.T) {
	server := startTestServer(t, Config{})
	client := server.logInRaw(0)
	client.sendCommand(commandQuery, "pending-block a")
	<-server.handler.blocked
	server.stop((*connection).interruptRead)
	server.handler.unblock <- struct{}{}
	requireEqual(t, client.receiveRow()[1:], "resumed a")
	client.sequence = 1
	client.requireError(sqlerror.From(errShutdown).Code)
}
