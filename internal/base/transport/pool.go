package transport

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// After a failure to connect, requests to that address fail at once for a
// backoff that doubles between these bounds.
const (
	minRedialBackoff = 10 * time.Millisecond
	maxRedialBackoff = 200 * time.Millisecond
)

// Pool keeps one lazily dialed connection for each Target. Separate Pools use
// separate connections. It is safe for concurrent use.
type Pool struct {
	network   Network
	ctx       context.Context
	cancel    context.CancelCauseFunc // Called with mu held, so that no goroutine starts afterwards.
	group     sync.WaitGroup
	accounts  atomic.Pointer[AccountsReport]
	endpoints *clientEndpoints // Nil if network carries no datagrams.
	duplex    atomic.Pointer[DuplexReceiver]

	mu          sync.RWMutex
	cluster     Cluster                      // Guarded by mu.
	connections map[Target]*clientConnection // Guarded by mu.
}

// NewPool returns an empty Pool of no cluster. The caller must close it.
func NewPool(network Network) *Pool { return NewClusterPool(network, Cluster{}) }

// NewClusterPool returns an empty Pool that reaches only the nodes of cluster.
func NewClusterPool(network Network, cluster Cluster) *Pool {
	p := &Pool{network: network, endpoints: newClientEndpoints(network), cluster: cluster.withClock(), connections: map[Target]*clientConnection{}}
	p.ctx, p.cancel = context.WithCancelCause(context.Background())
	p.group.Go(p.probeConnections)
	return p
}

// GetClusterID returns the id of the Pool's cluster, or zero.
func (p *Pool) GetClusterID() uint64 {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.cluster.ID
}

// BindCluster restricts a Pool of no cluster to cluster, and closes its connections, which
// name none. A Pool never changes its cluster, so later calls do nothing.
func (p *Pool) BindCluster(cluster Cluster) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.cluster.ID != 0 {
		return
	}
	p.cluster = cluster.withClock() // The previous clock may have been raised by another cluster.
	for _, connection := range p.connections {
		connection.cancel(errReset)
	}
	clear(p.connections)
}

// Call sends request and decodes the reply into response, which may alias the
// received bytes. If the error wraps ErrNotSent, no handler saw the request;
// after any other error the outcome is unknown.
func (p *Pool) Call(ctx context.Context, target Target, method protocol.Method, request Message, response Decoder) error {
	if err := ctx.Err(); err != nil {
		return newCallError(target.Address, err, false)
	}
	var payload []byte
	finished := make(chan error, 1)
	connection, callID, err := p.startRequest(target, method, request, func(received []byte, err error) {
		payload = received
		finished <- err
	})
	if err != nil {
		return newCallError(target.Address, err, false)
	}
	select {
	case err = <-finished:
	case <-ctx.Done():
		if wasPending, wasSent := connection.cancelCall(callID); wasPending {
			return newCallError(target.Address, ctx.Err(), wasSent)
		}
		err = <-finished
	}
	if err != nil {
		return err
	}
	if err := Decode(response, payload); err != nil {
		return newCallError(target.Address, fmt.Errorf("decode response of method %d: %w", method, err), true)
	}
	return nil
}

// CallAsync encodes and sends request without blocking. Unless the call is canceled,
// done runs exactly once on a transport goroutine, never on the caller's, and must
// not block; it may keep payload. There is no timeout: the call ends when the handler
// replies or the connection closes. Errors are those of Call.
func (p *Pool) CallAsync(target Target, method protocol.Method, request Message, done func(payload []byte, err error)) AsyncCall {
	connection, callID, err := p.startRequest(target, method, request, done)
	if err != nil {
		go done(nil, newCallError(target.Address, err, false))
		return AsyncCall{}
	}
	return AsyncCall{connection: connection, id: callID, readCount: connection.readCount.Load()}
}

// CallSmall is CallAsync for a request whose handler usually answers within milliseconds, in under a kilobyte.
// On a sparse connection it travels as a datagram, with the same guarantees.
func (p *Pool) CallSmall(target Target, method protocol.Method, request Message, done func(payload []byte, err error)) AsyncCall {
	if connection := p.findConnection(target); connection != nil {
		readCount := connection.readCount.Load()
		if callID := connection.tryStartDatagram(method, request, done); callID != 0 {
			return AsyncCall{connection: connection, id: callID, readCount: readCount}
		}
	}
	return p.CallAsync(target, method, request, done)
}

// AsyncCall is a call that CallAsync started. The caller may discard it.
type AsyncCall struct {
	connection *clientConnection // Nil if the request was not queued.
	id         uint64
	readCount  uint64
}

// CheckPeerActivity reports whether the peer has sent anything, for any call,
// since this call started or since the previous check.
func (c *AsyncCall) CheckPeerActivity() bool {
	if c.connection == nil {
		return false
	}
	previousCount := c.readCount
	c.readCount = c.connection.readCount.Load()
	return c.readCount != previousCount
}

// Cancel withdraws the request if it is still queued, and reports whether a handler
// may have seen it or may still see it. The call's done function may run or not.
func (c *AsyncCall) Cancel() (wasSent bool) {
	if c.connection != nil {
		_, wasSent = c.connection.cancelCall(c.id)
	}
	return wasSent
}

// Send encodes and queues a one-way message without blocking. It returns false
// if the message was dropped. A queued message can still be lost.
func (p *Pool) Send(target Target, method protocol.Method, message Message) bool {
	_, _, err := p.startRequest(target, method, message, nil)
	return err == nil
}

// CallCounts describes the calls of one connection.
type CallCounts struct {
	UnansweredCount int
	// AbandonedCount counts the canceled calls that were sent and are not yet answered.
	AbandonedCount int
	// AbandonedAnswerTime is when the last such answer arrived.
	AbandonedAnswerTime time.Time
	AnsweredCount       uint64
	// DialDuration is an upper bound on a round trip that waits in no queue of the peer.
	DialDuration time.Duration
}

// GetCallCounts returns the zero value if there is no connection to target.
func (p *Pool) GetCallCounts(target Target) CallCounts {
	c := p.findConnection(target)
	if c == nil {
		return CallCounts{}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return CallCounts{
		UnansweredCount: len(c.calls), AnsweredCount: c.answeredCount, DialDuration: c.dialDuration,
		AbandonedCount: c.abandonedCount, AbandonedAnswerTime: c.abandonedAnswerTime,
	}
}

// Reset closes the connection to target and fails its calls. The next request
// dials at once.
func (p *Pool) Reset(target Target) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if connection := p.connections[target]; connection != nil {
		connection.cancel(errReset)
		delete(p.connections, target)
	}
}

// Close closes all connections, fails their calls and waits for their goroutines.
func (p *Pool) Close() {
	p.mu.Lock()
	p.cancel(ErrClosed)
	p.mu.Unlock()
	p.group.Wait()
	p.endpoints.close()
}

// findConnection returns nil if there is none. The result may be closed.
func (p *Pool) findConnection(target Target) *clientConnection {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.connections[target]
}

func (p *Pool) startRequest(target Target, method protocol.Method, request Message, done func([]byte, error)) (*clientConnection, uint64, error) {
	connection := p.findConnection(target)
	if connection == nil || connection.ctx.Err() != nil {
		var err error
		if connection, err = p.dial(target); err != nil {
			return nil, 0, err
		}
	}
	callID, err := connection.startRequest(method, request, done)
	return connection, callID, err
}

// dial returns an open connection to target, which may still be connecting.
func (p *Pool) dial(target Target) (*clientConnection, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ctx.Err() != nil {
		return nil, ErrClosed
	}
	backoff := minRedialBackoff
	if previous := p.connections[target]; previous != nil {
		if previous.ctx.Err() == nil {
			return previous, nil
		}
		var mayRedial bool
		if backoff, mayRedial = previous.getRedialBackoff(); !mayRedial {
			return nil, context.Cause(previous.ctx)
		}
	}
	connection := p.startConnectionLocked(target, "", backoff)
	p.connections[target] = connection
	return connection, nil
}

// startConnectionLocked dials target, through a tunnel unless relayAddress is empty.
func (p *Pool) startConnectionLocked(target Target, relayAddress string, backoff time.Duration) *clientConnection {
	connection := &clientConnection{cluster: p.cluster, target: target, accounts: &p.accounts, backoff: backoff, calls: map[uint64]pendingCall{}}
	connection.datagrams.endpoints = p.endpoints
	connection.initialize(p.ctx, maxRequestQueueBytes)
	connection.duplex = &p.duplex
	p.group.Go(func() { connection.dialAndRun(p.network, relayAddress) })
	return connection
}

func (p *Pool) probeConnections() {
	ticker := time.NewTicker(probeInterval)
	defer ticker.Stop()
	var open []*clientConnection
	for {
		select {
		case <-ticker.C:
		case <-p.ctx.Done():
			return
		}
		p.mu.Lock()
		for target, connection := range p.connections {
			if connection.ctx.Err() == nil {
				open = append(open, connection)
			} else if _, mayRedial := connection.getRedialBackoff(); mayRedial {
				delete(p.connections, target)
			}
		}
		p.mu.Unlock()
		for _, connection := range open {
			connection.probe()
		}
		clear(open)
		open = open[:0]
	}
}
