package mysqlserver

import "time"

const (
	// disconnectCheckInterval is also the least time for which a command outlives its client.
	disconnectCheckInterval = 500 * time.Millisecond
	// finalResponseTimeout is how long Close lets the connections report their interrupted statements.
	finalResponseTimeout = time.Second
	// finalTransferTimeout replaces it for a client that sends a file, and reads no response before its end.
	finalTransferTimeout = 20 * time.Second
)

// closeAbandonedConnections ends the statements of clients that have disconnected, until the Server
// is done. Nothing else reads a socket during a command, so their locks would be held that long.
// It also enforces idle timeouts.
func (s *Server) closeAbandonedConnections() {
	ticker := time.NewTicker(disconnectCheckInterval)
	defer ticker.Stop()
	// A client may close its side and still read the responses to commands that end quickly.
	var previousCounts map[*connection]uint64
	for {
		select {
		case <-s.done:
			return
		case <-ticker.C:
		}
		commandCounts := map[*connection]uint64{}
		for _, c := range s.listConnections() {
			if c.closeIfIdle(); c.polled == nil || !c.polled.IsPeerClosed() {
				continue
			}
			commandCounts[c] = c.commandCount.Load()
			if count, wasClosed := previousCounts[c]; wasClosed && count == commandCounts[c] {
				c.close()
			}
		}
		previousCounts = commandCounts
	}
}
