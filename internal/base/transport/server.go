package transport

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	maxServerConnections = 1 << 15
	// maxUnaryHandlers limits the running handlers of each HandleUnary method.
	maxUnaryHandlers   = 1 << 13
	acceptRetryBackoff = 50 * time.Millisecond
	drainTimeout       = time.Second
)

// Server dispatches frames to handlers. It is safe for concurrent use.
type Server struct {
	logger      *slog.Logger
	handlers    [256]atomic.Pointer[func(Call)]
	identity    atomic.Pointer[serverIdentity]
	relay       atomic.Pointer[relayConfig]
	datagrams   atomic.Pointer[datagramEndpoint]
	ctx         context.Context
	cancel      context.CancelCauseFunc
	group       sync.WaitGroup
	clientReads roundLimiter

	minAccountsVersion atomic.Uint64
	start              time.Time
	lastFrameTime      atomic.Int64 // From start; see maxFrameSilence.

	mu        sync.Mutex
	isClosed  bool           // Guarded by mu.
	listeners []net.Listener // Guarded by mu.
	// connections is keyed by acceptance number, because the order of pointer keys
	// would differ between replays of a simulation.
	connections   map[uint64]*serverConnection // Guarded by mu.
	acceptedCount uint64                       // Guarded by mu.
}

// NewServer returns a Server without handlers. A nil logger discards messages.
func NewServer(logger *slog.Logger) *Server {
	if logger == nil {
		logger = slog.New(slog.DiscardHandler)
	}
	s := &Server{logger: logger, start: time.Now(), connections: map[uint64]*serverConnection{}}
	s.clientReads.passed = make(chan struct{}, readsPerRound)
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	return s
}

// SetIdentity makes the Server refuse the connections that mean another cluster or node.
// Call it before the handlers that depend on the identity are set.
func (s *Server) SetIdentity(cluster Cluster, nodeID uint64) {
	s.identity.Store(&serverIdentity{cluster: cluster.withClock(), nodeID: nodeID})
}

// SetControllerIdentity is SetIdentity, but admits the binaries of unsupported releases, which exit only on a handler's refusal.
func (s *Server) SetControllerIdentity(cluster Cluster, nodeID uint64) {
	s.identity.Store(&serverIdentity{cluster: cluster.withClock(), nodeID: nodeID, answersOldReleases: true})
}

// Handle sets the handler of method, before or after Serve. The handler runs on
// a goroutine that reads requests and must not block. Calls to a method that
// has no handler fail with ErrNotSent.
func (s *Server) Handle(method protocol.Method, handler func(Call)) {
	s.handlers[method].Store(&handler)
}

// Recycler is a response whose memory HandleUnary hands back once it is encoded.
type Recycler interface{ Recycle() }

// HandleUnary sets a handler that runs on its own goroutine and may block. Its
// context ends when the connection or the Server closes. Calls beyond the
// concurrency limit fail with ErrNotSent.
func HandleUnary[Request any, P interface {
	*Request
	Decoder
}, Response Message](s *Server, method protocol.Method, handler func(context.Context, P) (Response, error)) {
	var runningCount atomic.Int64
	s.Handle(method, func(call Call) {
		if runningCount.Add(1) > maxUnaryHandlers {
			runningCount.Add(-1)
			call.refuse(fmt.Sprintf("method %d is running %d handlers", method, maxUnaryHandlers))
			return
		}
		ctx := context.WithValue(call.connection.ctx, accountsVersionKey{}, call.connection.getAccountsVersion())
		s.group.Go(func() {
			defer runningCount.Add(-1)
			request := P(new(Request))
			if err := Decode(request, call.Payload); err != nil {
				call.Fail(fmt.Errorf("decode request of method %d: %w", method, err))
			} else if response, err := handler(ctx, request); err != nil {
				call.Fail(err)
			} else {
				call.Reply(response)
				if pooled, isPooled := any(response).(Recycler); isPooled {
					pooled.Recycle()
				}
			}
		})
	})
}

// Serve accepts connections from listener in the background and returns at
// once. Close closes the listener.
func (s *Server) Serve(listener net.Listener) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isClosed {
		listener.Close()
		return
	}
	s.listeners = append(s.listeners, listener)
	s.group.Go(func() { s.acceptConnections(listener) })
}

// Close stops accepting, writes the replies that are already queued, closes all
// connections and waits for the handlers to return.
func (s *Server) Close() {
	s.mu.Lock()
	s.isClosed = true
	for _, listener := range s.listeners {
		listener.Close()
	}
	for _, connection := range s.connections {
		connection.drain()
	}
	s.mu.Unlock()
	if endpoint := s.datagrams.Load(); endpoint != nil {
		endpoint.socket.Close()
	}
	timer := time.AfterFunc(drainTimeout, func() { s.cancel(ErrClosed) })
	s.group.Wait()
	timer.Stop()
	s.cancel(ErrClosed)
}

func (s *Server) acceptConnections(listener net.Listener) {
	for {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			if !s.addConnection(socket) {
				socket.Close()
			}
			continue
		}
		s.logger.Warn("accept failed", "address", listener.Addr().String(), "error", err)
		if wait.Sleep(s.ctx, acceptRetryBackoff) != nil {
			return
		}
	}
}

func (s *Server) addConnection(socket net.Conn) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isClosed || len(s.connections) >= maxServerConnections {
		return false
	}
	connection := &serverConnection{server: s, path: connectionPath{toAddrPort(socket.RemoteAddr()), toAddrPort(socket.LocalAddr())}}
	connection.initialize(context.WithValue(s.ctx, connectionKey{}, connection), maxReplyQueueBytes)
	s.acceptedCount++
	number := s.acceptedCount
	s.connections[number] = connection
	s.group.Go(func() {
		connection.serve(socket)
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.connections, number)
	})
	return true
}
