package transport

import (
	"context"
	"crypto/rand"
	"math"
	"net"
	"net/netip"
	"time"
)

// After maxFrameSilence without a frame from any client with a session, a Server answers datagrams on their connections,
// and the clients confirm that there. If TCP alone is cut, all clients thus fail together, as they would without datagrams.
// Otherwise the first would time out while the others keep the server from seeming unreachable.
const maxFrameSilence = 100 * time.Millisecond

// serverSession is the accepting end of a datagram session.
type serverSession struct {
	datagramSession

	// Guarded by the connection's receiveMu.
	pingSequence uint64
	// accountedCount is how many of the client's datagrams have arrived, or are in lostCount. A duplicate can hide a loss.
	accountedCount uint64
	// earlyRequests holds those that have overtaken another, at the index of their call id modulo datagramWindow.
	earlyRequests [datagramWindow]*datagram

	// Guarded by the connection's mu.
	lostCount uint32
	// calls holds, at the index of its id modulo datagramWindow, each call that arrived as a datagram and has not moved to the connection.
	calls [datagramWindow]receivedCall
}

type receivedCall struct {
	id         uint64
	isAnswered bool
	response   []byte
}

// ServeDatagrams lets clients send small requests to the UDP port of address, which is that of a listener of network.
// It may be called once. After an error, and on a Network without datagrams, all requests use their connections.
func (s *Server) ServeDatagrams(network Network, address net.Addr) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	datagrams, hasDatagrams := network.(DatagramNetwork)
	if !hasDatagrams || s.isClosed {
		return nil
	}
	endpoint, err := openDatagramEndpoint(datagrams, toAddrPort(address), &s.group)
	s.datagrams.Store(endpoint)
	return err
}

// offerSession answers KindSessionRequest, unless the client sees other addresses than the server. Datagrams would
// then bypass a proxy, or not arrive. Answers go only to the host that has the connection.
func (c *serverConnection) offerSession(clientPort uint64, clientPath []byte) {
	endpoint := c.server.datagrams.Load()
	if endpoint == nil || c.session != nil || clientPort > math.MaxUint16 || string(clientPath) != c.path.String() {
		return
	}
	secret, session := make(Bytes, sessionSecretBytes), &serverSession{}
	_, _ = rand.Read(secret) // It never fails.
	session.lastSequence = firstServerSequence
	transmit := endpoint.socket.NewSender(netip.AddrPortFrom(c.path.client.Addr(), uint16(clientPort)))
	if session.initialize(secret, transmit, c.handleDatagram) != nil {
		return
	}
	c.mu.Lock()
	defer c.unlockAndFlush()
	c.session = session
	endpoint.addSession(&session.datagramSession)
	context.AfterFunc(c.ctx, func() { endpoint.removeSession(&session.datagramSession) })
	_ = c.enqueueLocked(Header{Kind: KindSessionOffer}, secret) // Without it, the client sends no datagram.
}

func (c *serverConnection) handleDatagram(d datagram) {
	c.receiveMu.Lock()
	defer c.receiveMu.Unlock()
	session := c.session
	switch {
	case c.ctx.Err() != nil:
	case d.kind == KindPing && d.sequence > session.pingSequence:
		c.mu.Lock()
		defer c.mu.Unlock()
		// The datagrams before it may have been blocked, which is no packet loss.
		session.pingSequence, session.accountedCount = d.sequence, d.sequence
		session.sendLocked(datagram{kind: KindPong, callID: d.callID, lostCount: session.lostCount})
	case d.kind != KindRequest:
	case d.callID == c.lastCallID+1:
		session.accountedCount++
		for next := &d; next != nil; next = session.takeEarlyRequest(c.lastCallID + 1) {
			c.handleNextDatagram(next)
		}
	default:
		session.accountedCount++
		if d.callID > c.lastCallID && d.callID <= c.lastCallID+datagramWindow {
			session.earlyRequests[d.callID%datagramWindow] = new(d)
		}
	}
}

// takeEarlyRequest returns nil unless the datagram of callID has arrived.
func (s *serverSession) takeEarlyRequest(callID uint64) *datagram {
	d := s.earlyRequests[callID%datagramWindow]
	if s.earlyRequests[callID%datagramWindow] = nil; d == nil || d.callID != callID {
		return nil
	}
	return d
}

// handleNextDatagram takes the request that follows lastCallID. Each earlier datagram has arrived by then, or was repeated.
func (c *serverConnection) handleNextDatagram(d *datagram) {
	session := c.session
	c.mu.Lock()
	if d.sequence > session.accountedCount {
		session.lostCount, session.accountedCount = session.lostCount+uint32(d.sequence-session.accountedCount), d.sequence
	}
	call := &session.calls[d.callID%datagramWindow]
	call.id, call.isAnswered = d.callID, false
	c.mu.Unlock()
	c.peerClock = max(c.peerClock, d.clock)
	c.handleRequest(Header{Kind: KindRequest, Method: d.method, CallID: d.callID}, d.payload)
}

// findDatagramCallLocked returns nil unless the call's answer may be, or was, a datagram.
func (c *serverConnection) findDatagramCallLocked(callID uint64) *receivedCall {
	if c.session == nil || callID == 0 || c.session.calls[callID%datagramWindow].id != callID {
		return nil
	}
	return &c.session.calls[callID%datagramWindow]
}

// recordFrameRead follows each read of the connection.
func (c *serverConnection) recordFrameRead() {
	if c.session != nil {
		c.server.lastFrameTime.Store(int64(time.Since(c.server.start)))
	}
}

func (c *serverConnection) mayAnswerByDatagramLocked() bool {
	silence := time.Since(c.server.start) - time.Duration(c.server.lastFrameTime.Load())
	return silence < maxFrameSilence && c.ctx.Err() == nil && !c.isDraining
}

// tryAnswerByDatagramLocked returns false if the answer must be queued on the connection.
func (c *serverConnection) tryAnswerByDatagramLocked(callID uint64, kind Kind, message Message) bool {
	call := c.findDatagramCallLocked(callID)
	if call == nil {
		return false
	}
	if size := message.SizeVT(); kind == KindResponse && size <= maxDatagramPayloadBytes && c.mayAnswerByDatagramLocked() {
		var err error
		if call.response, err = encodePayload(call.response, message, size); err == nil {
			call.isAnswered = true
			answer := datagram{kind: KindResponse, callID: callID, lostCount: c.session.lostCount, payload: call.response}
			if clock := c.clock.Load(); clock != nil {
				answer.clock = clock.Get()
			}
			c.session.sendLocked(answer)
			return true
		}
	}
	call.id = 0
	return false
}

// moveToConnection handles the KindRepeat frame of a call whose datagram has been handled.
func (c *serverConnection) moveToConnection(callID uint64) {
	var response Bytes
	isAnswered := false
	c.mu.Lock()
	if call := c.findDatagramCallLocked(callID); call != nil {
		response, isAnswered, *call = call.response, call.isAnswered, receivedCall{}
	}
	c.mu.Unlock()
	if isAnswered {
		Call{connection: c, id: callID}.Reply(response)
	}
}
