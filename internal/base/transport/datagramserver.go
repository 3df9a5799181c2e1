package transport

import (
	"context"
	"crypto/rand"
	"math"
	"net"
	"net/netip"
)

// serverSession is the accepting end of a datagram session.
type serverSession struct {
	datagramSession
	receivedSequence uint64 // The highest. Used only by the endpoint's goroutine.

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
	session := c.session
	if d.kind != KindRequest && d.kind != KindPing || d.sequence <= session.receivedSequence || c.ctx.Err() != nil {
		return
	}
	missingCount := d.sequence - session.receivedSequence - 1
	session.receivedSequence = d.sequence
	c.receiveMu.Lock()
	defer c.receiveMu.Unlock()
	isNext := d.kind == KindRequest && d.callID == c.lastCallID+1
	c.mu.Lock()
	if d.kind == KindPing { // The datagrams before it may have been blocked, which is no packet loss.
		session.sendLocked(datagram{kind: KindPong, callID: d.callID, lostCount: session.lostCount})
	} else {
		session.lostCount += uint32(missingCount)
	}
	if isNext {
		call := &session.calls[d.callID%datagramWindow]
		call.id, call.isAnswered = d.callID, false
	}
	c.mu.Unlock()
	if isNext {
		c.peerClock = max(c.peerClock, d.clock)
		c.handleRequest(Header{Kind: KindRequest, Method: d.method, CallID: d.callID}, d.payload)
	}
}

// findDatagramCallLocked returns nil unless the call's answer may be, or was, a datagram.
func (c *serverConnection) findDatagramCallLocked(callID uint64) *receivedCall {
	if c.session == nil || callID == 0 || c.session.calls[callID%datagramWindow].id != callID {
		return nil
	}
	return &c.session.calls[callID%datagramWindow]
}

// tryAnswerByDatagramLocked returns false if the answer must be queued on the connection.
func (c *serverConnection) tryAnswerByDatagramLocked(callID uint64, kind Kind, message Message) bool {
	call := c.findDatagramCallLocked(callID)
	if call == nil {
		return false
	}
	if size := message.SizeVT(); kind == KindResponse && size <= maxDatagramPayloadBytes && c.ctx.Err() == nil && !c.isDraining {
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
