package mysqlserver

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

func TestDisconnectEndsRunningStatement(t *testing.T) {
	server := startTestServer(t, Config{})
	client := server.logInRaw(0)
	client.sendCommand(commandQuery, "block")
	<-server.handler.blocked
	client.sendCommand(commandQuit, "") // Unread input must not hide the end of the stream.
	requireNoError(t, client.socket.Close())
	require.Eventually(t, func() bool { return server.GetConnectionCount() == 0 }, time.Minute, 10*time.Millisecond)
}

func TestCloseAnswersStatementsAndTransactions(t *testing.T) {
	server := startTestServer(t, Config{})
	running, transaction := server.logInRaw(0), server.logInRaw(0)
	running.sendCommand(commandQuery, "block")
	<-server.handler.blocked
	transaction.sendCommand(commandQuery, "begin")
	transaction.requireOK()
	server.Close()
	running.requireError(sqlerror.ServerShutdown)
	transaction.sequence = 1
	transaction.requireError(sqlerror.ServerShutdown)
}

func TestCloseAnswersAfterFileTransfer(t *testing.T) {
	server := startTestServer(t, Config{})
	loader, stalled := server.logInRaw(clientLocalFiles), server.logInRaw(0)
	loader.sendCommand(commandQuery, "load-then-fail name")
	requireEqual(t, loader.receive()[0], markerLocalFile)
	// The first byte of a header follows the command, so only finalResponseTimeout ends this connection.
	stalled.sendCommand(commandQuery, "begin")
	stalled.requireOK()
	_, err := stalled.socket.Write([]byte{1, 0, 0, 0, commandPing, 1})
	requireNoError(t, err)
	stalled.sequence = 1
	stalled.requireOK()
	go server.Close()
	_, _ = io.Copy(io.Discard, stalled.socket) // Any error is the expected end.
	loader.send([]byte("1\n"))
	loader.send(nil)
	loader.requireError(sqlerror.DuplicateKey)
}
