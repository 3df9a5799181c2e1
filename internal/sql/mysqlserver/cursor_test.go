package mysqlserver

import (
	"testing"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

func TestCursorRequest(t *testing.T) {
	server := startTestServer(t, Config{})
	for clientName, isRefused := range map[string]bool{"libmariadb": true, "libmysql": false} {
		var attributes []byte
		for _, text := range []string{"program_name", "libmariadb", "_client_name", clientName} {
			attributes = appendString(attributes, text)
		}
		client := server.dialRaw()
		client.send(appendString(encodeHandshakeResponse(clientConnectAttributes, "root", nativePasswordPlugin), string(attributes)))
		client.requireOK()
		client.sendCommand(commandPrepare, "echo a")
		for range 3 { // The statement id, a column and EOF.
			client.receive()
		}
		for _, text := range []string{"echo undeclared", "insert"} {
			client.sendCommand(commandPrepare, text)
			client.receive()
		}
		sendExecute := func(statementID int, flags byte) {
			client.sendCommand(commandExecute, string([]byte{byte(statementID), 0, 0, 0, flags, 1, 0, 0, 0}))
		}
		for index, expected := range []string{"a", "undeclared"} {
			if sendExecute(index+1, cursorReadOnlyFlag); isRefused {
				client.requireError(sqlerror.NotSupported)
				sendExecute(index+1, 0)
			}
			requireEqual(t, client.receiveRow()[3:], expected)
		}
		sendExecute(3, cursorReadOnlyFlag)
		client.requireOK()
	}
}
