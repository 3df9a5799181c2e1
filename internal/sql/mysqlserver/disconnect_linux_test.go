package mysqlserver

import (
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
	requireEqual(t, running.receive()[0], markerError)
	transaction.sequence = 1
	transaction.requireError(sqlerror.ServerShutdown)
}
