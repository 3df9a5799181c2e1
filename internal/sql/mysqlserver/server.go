// Package mysqlserver speaks the server side of the MySQL client/server
// protocol and leaves SQL to a Handler.
//
// One goroutine reads a command, runs it and sends the response with one write.
// Results larger than the output buffer are streamed. On Linux, a connection
// holds neither a goroutine nor buffers between commands, or while
// its statement is pending (ErrPending). See
// journal/mysql-listener.md for why the listener of go-mysql-server is not used.
//
// Byte slices that the server passes to a Session or Statement alias the
// connection's buffers and are valid only until the call returns.
package mysqlserver

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/base/osutil"
	"github.com/hotsplit/hotsplit/internal/sql/poller"
)

// Default limits; see Config.
const (
	DefaultMaxConnections        = 10_000
	DefaultMaxPacketBytes        = 16 << 20
	DefaultMaxPreparedStatements = 4096
	DefaultHandshakeTimeout      = 10 * time.Second
)

const acceptRetryDelay = 50 * time.Millisecond

// Config configures a Server. A zero limit selects its default.
type Config struct {
	Handler       Handler
	ServerVersion string
	Logger        *slog.Logger
	// TLS is offered to clients if it is not nil.
	TLS *tls.Config
	// RequireTLS refuses clients that do not start TLS.
	RequireTLS bool
	// NewConnectionID is called until it returns an id that is not in use. By default ids count from 1.
	NewConnectionID func() uint32

	// Memory, if not nil, limits the buffers and prepared statements of all connections.
	Memory         *memorybudget.Budget
	MaxConnections int
	// MaxPacketBytes limits one command or result row. It also limits, per connection, the
	// pending long data and the total text of the prepared statements.
	MaxPacketBytes int
	// MaxPreparedStatements limits the open statements of one connection.
	MaxPreparedStatements int
	// HandshakeTimeout limits the time from accept to authentication.
	HandshakeTimeout time.Duration
	// ReadTimeout limits each pause of a client within a large packet.
	ReadTimeout time.Duration
}

// Server serves MySQL clients from one listener.
type Server struct {
	config     Config
	listener   net.Listener
	startTime  time.Time
	isDraining atomic.Bool
	// done is closed when the accept loop and all connections have ended.
	done    chan struct{}
	running sync.WaitGroup // Counts the connections.
	poller  *poller.Poller // Nil if the system has none. Set before the first connection is accepted.
	yield   func()

	mu          sync.Mutex
	connections map[uint32]*connection // Guarded by mu. By id.
}

// Start serves clients of listener, which the Server owns, until Drain or Close.
func Start(listener net.Listener, config Config) *Server {
	config.MaxConnections = cmp.Or(config.MaxConnections, DefaultMaxConnections)
	config.MaxPacketBytes = cmp.Or(config.MaxPacketBytes, DefaultMaxPacketBytes)
	config.MaxPreparedStatements = cmp.Or(config.MaxPreparedStatements, DefaultMaxPreparedStatements)
	config.HandshakeTimeout = cmp.Or(config.HandshakeTimeout, DefaultHandshakeTimeout)
	config.ReadTimeout = cmp.Or(config.ReadTimeout, writeTimeout)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if lastID := new(atomic.Uint32); config.NewConnectionID == nil {
		config.NewConnectionID = func() uint32 { return lastID.Add(1) }
	}
	server := &Server{config: config, listener: listener, startTime: time.Now(), done: make(chan struct{}), yield: osutil.NewNetworkYield()}
	server.connections = map[uint32]*connection{}
	go server.acceptConnections()
	go server.closeAbandonedConnections()
	return server
}

func (s *Server) acceptConnections() {
	defer close(s.done)
	var err error
	if s.poller, err = poller.New(); err == nil {
		defer s.poller.Close()
	} else if !errors.Is(err, errors.ErrUnsupported) {
		s.config.Logger.Warn("serving each SQL connection from its own goroutine", "error", err)
	}
	defer s.running.Wait()
	for {
		socket, err := s.listener.Accept()
		if err != nil {
			if s.isDraining.Load() || errors.Is(err, net.ErrClosed) {
				return
			}
			s.config.Logger.Warn("accept SQL connection", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		c := newConnection(s, socket)
		if err := s.addConnection(c); err != nil {
			// The packet fits the empty socket buffer, so this does not block.
			c.sendError(err)
			c.close()
			continue
		}
		go c.Run()
	}
}

func (s *Server) addConnection(c *connection) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isDraining.Load() {
		return errShutdown
	}
	if len(s.connections) >= s.config.MaxConnections {
		return newTooManyConnectionsError(s.config.MaxConnections)
	}
	for c.id == 0 || s.connections[c.id] != nil {
		c.id = s.config.NewConnectionID()
	}
	s.connections[c.id] = c
	s.running.Add(1)
	return nil
}

func (s *Server) removeConnection(c *connection) {
	s.mu.Lock()
	delete(s.connections, c.id)
	s.mu.Unlock()
	c.close()
	s.running.Done()
}

// GetConnectionCount returns the number of open connections.
func (s *Server) GetConnectionCount() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.connections)
}

// IsDraining reports whether Drain or Close has been called.
func (s *Server) IsDraining() bool {
	return s.isDraining.Load()
}

// Drain stops accepting connections and closes each open one as soon as it has
// no running statement and no open transaction. One with autocommit off is closed
// at its next command. Drain returns when all are closed or ctx ends.
func (s *Server) Drain(ctx context.Context) {
	s.stop((*connection).interruptRead)
	select {
	case <-s.done:
	case <-ctx.Done():
	}
}

// Close cancels running statements, closes all connections once they have sent
// their errors, and waits for their goroutines.
func (s *Server) Close() {
	s.stop(func(c *connection) {
		c.cancel()
		c.interruptRead()
	})
	s.waitUntilDone(finalResponseTimeout)
	s.stop(func(c *connection) {
		if !c.hasRequestedFile.Load() {
			c.close()
		}
	})
	s.waitUntilDone(finalTransferTimeout - finalResponseTimeout)
	s.stop((*connection).close)
	<-s.done
}

func (s *Server) waitUntilDone(timeout time.Duration) {
	select {
	case <-s.done:
	case <-time.After(timeout):
	}
}

func (s *Server) stop(stopConnection func(*connection)) {
	s.mu.Lock()
	s.isDraining.Store(true)
	s.mu.Unlock()
	s.listener.Close()
	for _, c := range s.listConnections() {
		stopConnection(c)
	}
}

func (s *Server) listConnections() []*connection {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.connections))
}
