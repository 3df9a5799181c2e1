package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// maxReplyQueueBytes is the backlog at which a client that does not read its
// replies is disconnected.
const maxReplyQueueBytes = 128 << 20

// Call is a received request or one-way message. Its methods may be called from
// any goroutine at any time and never block. Answer a request once; answers to
// a one-way message are ignored.
type Call struct {
	// Payload is never reused: the handler may keep and alias it.
	Payload []byte

	connection      *serverConnection
	id              uint64 // 0 for a one-way message.
	accountsVersion uint64 // Of the connection when the call arrived.
}

// Reply encodes response and queues it for the caller.
func (c Call) Reply(response Message) {
	if err := c.answer(KindResponse, response); err != nil {
		c.Fail(err)
	}
}

// Fail makes the call return a RemoteError with the text of err.
func (c Call) Fail(err error) { c.answerText(KindError, err.Error()) }

func (c Call) refuse(reason string) { c.answerText(KindRefusal, reason) }

func (c Call) answerText(kind Kind, text string) {
	if err := c.answer(kind, Bytes(text)); err != nil {
		c.connection.cancel(err) // The caller must not wait for an answer that was dropped.
	}
}

func (c Call) answer(kind Kind, message Message) error {
	if c.id == 0 {
		return nil
	}
	c.connection.mu.Lock()
	if c.connection.tryAnswerByDatagramLocked(c.id, kind, message) {
		c.connection.mu.Unlock()
		return nil
	}
	defer c.connection.unlockAndFlush()
	if err := c.connection.reportClockLocked(c.connection.clock.Load()); err != nil {
		return err
	}
	return c.connection.enqueueLocked(Header{Kind: kind, CallID: c.id}, message)
}

// serverConnection is the accepting end of a connection.
type serverConnection struct {
	connection
	server *Server
	clock  atomic.Pointer[hlc.Clock] // Nil until the server's identity has admitted a request.

	progress                frameProgress
	isDuplex                atomic.Bool
	reportedAccountsVersion uint64 // Guarded by mu.

	path    connectionPath
	session *serverSession // Nil unless the client has asked for datagrams. Set once, under mu.

	// receiveMu orders the requests that arrive as frames and as datagrams. It is taken before mu.
	receiveMu sync.Mutex
	// Guarded by receiveMu.
	greeting        *nodeName // The node that the client means. Nil if it has named none.
	accountsVersion uint64
	peerVersion     clusterversion.Version
	peerClock       hlc.Timestamp
	lastCallID      uint64 // The highest that was handled.

	// Used only by the reader goroutine.
	reader       frameReader
	hasRequest   bool // The current read contained a request.
	hasTurn      bool // The current read has passed server.clientReads.
	lastPongTime time.Time
	upstream     *connection // Set in a tunnel.
	countRelayed func()      // Set in a tunnel whose target is known.
}

func (c *serverConnection) serve(socket net.Conn) {
	timer := c.startConnectTimer()
	defer timer.Stop()
	isConnected := false
	connect := func() error {
		err := exchangeHandshake(socket, nil, clusterversion.Latest)
		timer.Stop()
		isConnected = err == nil
		return err
	}
	c.reader.handle = c.handleFrame
	c.run(socket, &c.reader, connect, c.acknowledgeRead)

	err := context.Cause(c.ctx)
	isRejected := !isConnected && !errors.Is(err, io.EOF) && !errors.Is(err, ErrClosed)
	if isRejected || errors.Is(err, errInvalidFrame) || errors.Is(err, errQueueFull) {
		c.server.logger.Warn("closed connection", "peer", socket.RemoteAddr().String(), "error", err)
	}
}

func (c *serverConnection) handleFrame(header Header, payload []byte) {
	if c.upstream != nil {
		if header.Kind == KindRequest && c.countRelayed != nil {
			c.countRelayed()
		}
		c.copyTo(c.upstream)(header, payload)
		return
	}
	if !c.hasTurn && (header.Method == protocol.MethodRead || header.Method == protocol.MethodWrite) {
		c.server.clientReads.waitForTurn()
		c.hasTurn = true
	}
	c.hasRequest = c.hasRequest || header.Kind == KindRequest
	c.receiveMu.Lock()
	defer c.receiveMu.Unlock()
	if header.Kind == KindGreeting {
		var err error
		if c.greeting, err = decodeNodeName(payload); err != nil {
			c.cancel(err)
		} else if len(payload) > clientGreetingBytes {
			c.startTunnel()
		}
		c.lastPongTime = time.Now() // The server's greeting answers it.
	}
	switch header.Kind {
	case KindAccountsVersion:
		c.accountsVersion = header.CallID
	case KindBinaryVersion:
		c.peerVersion = clusterversion.Version(header.CallID)
	case KindDuplex:
		c.isDuplex.Store(true)
	case KindClock:
		c.peerClock = hlc.Timestamp(header.CallID)
	case KindSessionRequest:
		c.offerSession(header.CallID, payload)
	case KindRequest, KindOneWay:
		c.handleRequest(header, payload)
	case KindRepeat:
		if c.hasRequest = true; header.CallID <= c.lastCallID {
			c.moveToConnection(header.CallID)
		} else {
			c.handleRequest(header, payload)
		}
	}
}

// handleRequest also takes one-way messages. The caller holds receiveMu.
func (c *serverConnection) handleRequest(header Header, payload []byte) {
	c.lastCallID = max(c.lastCallID, header.CallID)
	call := Call{Payload: payload, connection: c, id: header.CallID, accountsVersion: c.getAccountsVersion()}
	// Each frame is checked, because a controller gets its identity while it serves.
	identity := c.server.identity.Load()
	if kind, reason := identity.checkGreeting(c.greeting, c.peerVersion); kind != 0 {
		call.answerText(kind, reason)
		return
	}
	c.receiveClock(identity)
	if !c.admitByAccounts(header.Method) {
		call.answerText(KindStaleAccounts, "")
		return
	}
	if handler := c.server.handlers[header.Method].Load(); handler != nil {
		(*handler)(call)
	} else {
		call.refuse(fmt.Sprintf("method %d has no handler", header.Method))
	}
}

// acknowledgeRead shows the client that its bytes arrive. It answers any read
// that no reply will answer, not only pings, because on a slow link a ping
// waits behind large frames.
func (c *serverConnection) acknowledgeRead() {
	if !c.hasRequest && c.upstream == nil && time.Since(c.lastPongTime) >= probeInterval/2 {
		c.lastPongTime = time.Now()
		_ = c.send(Header{Kind: KindPong}, Bytes(nil)) // Queued replies serve the same purpose.
	}
	c.progress.recordRead(&c.reader)
	c.recordFrameRead()
	c.hasRequest, c.hasTurn = false, false
}
