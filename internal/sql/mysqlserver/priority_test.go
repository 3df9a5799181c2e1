package mysqlserver

import (
	"fmt"
	"sync"
	"testing"
)

func TestStartsWithSelect(t *testing.T) {
	for text, expected := range map[string]bool{
		"SELECT 1": true, " \n(select 1)": true, "/* driver */ /**/SeLeCt 1": true,
		"": false, "SELEC": false, "/* SELECT": false, "/* SELECT */ UPDATE t": false, "INSERT INTO t SELECT 1": false,
	} {
		if startsWithSelect([]byte(text)) != expected {
			t.Errorf("startsWithSelect(%q) is %v, expected %v", text, !expected, expected)
		}
	}
}

// With many clients the poller has a backlog, so commands wait in their connections' buffers.
func TestDeferredCommandsKeepTheirPackets(t *testing.T) {
	server := startTestServer(t, Config{})
	var clients sync.WaitGroup
	for clientIndex := range 32 {
		connection := server.connectAsRoot("")
		clients.Go(func() {
			for index := range 100 {
				expected, actual := fmt.Sprintf("%d %d", clientIndex, index), ""
				if err := connection.QueryRowContext(t.Context(), "echo "+expected).Scan(&actual); err != nil || actual != expected {
					t.Errorf("echo of %q returned %q and error %v", expected, actual, err)
					return
				}
			}
		})
	}
	clients.Wait()
}
