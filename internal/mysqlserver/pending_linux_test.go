package mysqlserver

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hotsplit/hotsplit/internal/sqlerror"
)

func TestPendingStatementsAnswerPipelinedCommandsInOrder(t *testing.T) {
	client := startTestServer(t, Config{}).logInRaw(0)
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
