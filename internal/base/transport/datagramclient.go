package transport

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const (
	// An unanswered datagram is repeated on the connection after repeatTimeoutFactor times the recent
	// peak of the response times, within these bounds.
	minRepeatTimeout    = 20 * time.Millisecond
	maxRepeatTimeout    = 400 * time.Millisecond
	repeatTimeoutFactor = 3
	// Each answer lowers the timeout by at most one repeatTimeoutDecay-th.
	repeatTimeoutDecay = 32
	// After maxConsecutiveTimeouts, requests use the connection until a ping is answered within maxPingRoundTrip.
	maxConsecutiveTimeouts = 2
	maxPingRoundTrip       = maxRepeatTimeout / 2

	// The following count the Pool's probes; see probeInterval.

	// A connection with more messages between two probes is dense: its frames share packets and acknowledgements.
	maxSparseMessages = 250
	// A loss or an unanswered ping pauses datagrams, for a backoff that doubles between these bounds.
	minPauseProbes = 2
	maxPauseProbes = 128
	// After a loss, TCP controls the congestion and measures the loss for at least minLossPauseProbes; see Pool.TakeSegmentCounts.
	minLossPauseProbes = 8
	// After datagrams in maxUncheckedProbes periods, a request uses the connection. If that is cut, no datagram follows.
	maxUncheckedProbes = 8
)

// clientSession is the dialing end of a datagram session. Its fields are guarded by the connection's mu.
type clientSession struct {
	datagramSession
	// calls holds each unanswered datagram that has not been repeated, at the index of its id modulo datagramWindow.
	calls           [datagramWindow]sentCall
	unansweredCount int
	timer           *time.Timer // Runs while unansweredCount is positive.
	timeout         time.Duration
	timeoutCount    int // Since the last answer by datagram.

	isReachable bool   // A ping was answered.
	pingID      uint64 // Zero unless a ping is outstanding.
	pingTime    time.Time

	pauseProbes, backoffProbes int
	uncheckedProbes            int
	hasSent                    bool // A request datagram was sent since the last probe.

	lostCount uint32 // The highest that the server has reported.
}

type sentCall struct {
	id       uint64
	method   protocol.Method
	request  []byte
	sendTime time.Time
}

// datagramState is the part of a clientConnection that decides between datagrams and frames. It is guarded by mu.
type datagramState struct {
	endpoints           *clientEndpoints // Nil if the Network carries no datagrams.
	hasRequestedSession bool
	path                connectionPath    // Zero in a tunnel, and until the connection is established.
	endpoint            *datagramEndpoint // Nil until then, and if no socket could be opened.
	session             *clientSession    // Nil until the server has offered it.
	// The server has handled all frames once answeredCallID, the highest, reaches barrierCallID.
	answeredCallID, barrierCallID uint64
	messageCount                  int // Since the last probe.
}

// clientEndpoints holds a Pool's UDP sockets, one for each local address of its connections.
type clientEndpoints struct {
	network                 DatagramNetwork
	group                   sync.WaitGroup
	sentCount, timeoutCount atomic.Uint64 // See GetDatagramCounts.

	mu        sync.Mutex
	endpoints map[netip.Addr]*datagramEndpoint // Guarded by mu. Nil after close.
}

// newClientEndpoints returns nil if network carries no datagrams.
func newClientEndpoints(network Network) *clientEndpoints {
	if datagrams, hasDatagrams := network.(DatagramNetwork); hasDatagrams {
		return &clientEndpoints{network: datagrams, endpoints: map[netip.Addr]*datagramEndpoint{}}
	}
	return nil
}

// openEndpoint returns nil if there is no socket for localAddress.
func (e *clientEndpoints) openEndpoint(localAddress netip.Addr) *datagramEndpoint {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.endpoints != nil && e.endpoints[localAddress] == nil {
		if endpoint, err := openDatagramEndpoint(e.network, netip.AddrPortFrom(localAddress, 0), &e.group); err == nil {
			e.endpoints[localAddress] = endpoint
		}
	}
	return e.endpoints[localAddress]
}

func (e *clientEndpoints) close() {
	if e == nil {
		return
	}
	e.mu.Lock()
	endpoints := e.endpoints
	e.endpoints = nil
	e.mu.Unlock()
	for _, endpoint := range endpoints {
		endpoint.socket.Close()
	}
	e.group.Wait()
}

// GetDatagramCounts returns how many requests were sent as datagrams, and how often a timeout made a connection repeat some.
func (p *Pool) GetDatagramCounts() (sentCount, timeoutCount uint64) {
	if p.endpoints == nil {
		return 0, 0
	}
	return p.endpoints.sentCount.Load(), p.endpoints.timeoutCount.Load()
}

// tryStartDatagram is startRequest by datagram. It returns zero if the request must be queued instead.
func (c *clientConnection) tryStartDatagram(method protocol.Method, request Message, done func([]byte, error)) (callID uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	d, s := &c.datagrams, c.datagrams.session
	switch {
	case s == nil:
		c.requestSessionLocked()
		return 0
	case s.pauseProbes > 0 || d.messageCount > maxSparseMessages || c.ctx.Err() != nil:
		return 0
	case !s.isReachable:
		s.pause()
		s.pingID, s.pingTime = s.lastSequence+1, time.Now()
		s.sendLocked(datagram{kind: KindPing, callID: s.pingID})
		return 0
	}
	callID, size := c.lastCallID+1, request.SizeVT()
	call := &s.calls[callID%datagramWindow]
	if d.answeredCallID < d.barrierCallID || call.id != 0 || size > maxDatagramPayloadBytes || len(c.calls) >= maxPendingCalls || c.hasNewAccountsLocked() {
		return 0
	}
	var err error
	if call.request, err = encodePayload(call.request, request, size); err != nil {
		return 0
	}
	call.id, call.method, call.sendTime = callID, method, time.Now()
	c.lastCallID, c.calls[callID] = callID, pendingCall{done: done, isDatagram: true}
	c.hasSent, s.hasSent = true, true
	d.messageCount++
	d.endpoints.sentCount.Add(1)
	if s.unansweredCount++; s.unansweredCount == 1 {
		s.timer.Reset(s.timeout)
	}
	s.sendLocked(datagram{kind: KindRequest, callID: callID, clock: c.cluster.Clock.Get(), method: method, payload: call.request})
	return callID
}

// requestSessionLocked asks once. The frame shares the write of the request that follows, and a server without datagrams ignores it.
func (c *clientConnection) requestSessionLocked() {
	d := &c.datagrams
	if d.endpoints == nil || d.hasRequestedSession || !d.path.client.IsValid() {
		return
	}
	d.hasRequestedSession = true
	if d.endpoint = d.endpoints.openEndpoint(d.path.client.Addr()); d.endpoint != nil {
		port := toAddrPort(d.endpoint.socket.LocalAddr()).Port()
		_ = c.enqueueLocked(Header{Kind: KindSessionRequest, CallID: uint64(port)}, Bytes(d.path.String())) // That request reports the error.
	}
}

// acceptSession handles KindSessionOffer.
func (c *clientConnection) acceptSession(secret []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	d, s := &c.datagrams, &clientSession{backoffProbes: minPauseProbes}
	if d.endpoint == nil || d.session != nil || len(secret) != sessionSecretBytes ||
		s.initialize(secret, d.endpoint.socket.NewSender(d.path.server), c.handleDatagram) != nil {
		return
	}
	s.timer = time.AfterFunc(time.Hour, c.checkRepeatTimeout)
	s.timer.Stop()
	d.session = s
	d.endpoint.addSession(&s.datagramSession)
	context.AfterFunc(c.ctx, func() { d.endpoint.removeSession(&s.datagramSession) })
}

func (c *clientConnection) handleDatagram(d datagram) {
	c.mu.Lock()
	s := c.datagrams.session
	call := c.datagrams.findCall(d.callID)
	var done func([]byte, error)
	switch {
	case d.callID == 0 || c.ctx.Err() != nil:
	case d.kind == KindPong && d.callID == s.pingID:
		if roundTrip := time.Since(s.pingTime); roundTrip <= maxPingRoundTrip {
			s.isReachable, s.pauseProbes, s.timeoutCount, s.lostCount = true, 0, 0, d.lostCount
			s.recordResponseTime(roundTrip)
		}
		s.pingID = 0
	case d.kind == KindResponse && call != nil:
		s.timeoutCount = 0
		s.recordResponseTime(time.Since(call.sendTime))
		if d.lostCount > s.lostCount {
			s.lostCount, s.backoffProbes = d.lostCount, max(s.backoffProbes, minLossPauseProbes)
			s.pause()
		}
		c.readCount.Add(1)
		c.cluster.Clock.Raise(d.clock)
		done = c.finishCallLocked(d.callID)
	}
	c.mu.Unlock()
	if done != nil {
		done(d.payload, nil)
	}
}

func (s *clientSession) recordResponseTime(duration time.Duration) {
	s.timeout = min(max(minRepeatTimeout, repeatTimeoutFactor*duration, s.timeout-s.timeout/repeatTimeoutDecay), maxRepeatTimeout)
}

func (s *clientSession) pause() {
	if s.pauseProbes == 0 {
		s.pauseProbes, s.backoffProbes = s.backoffProbes, min(2*s.backoffProbes, maxPauseProbes)
	}
}

// findCall returns nil unless callID is that of an unanswered datagram that has not been repeated.
func (d *datagramState) findCall(callID uint64) *sentCall {
	if d.session == nil || callID == 0 || d.session.calls[callID%datagramWindow].id != callID {
		return nil
	}
	return &d.session.calls[callID%datagramWindow]
}

// confirmConnectionAndUnlock follows a frame with a response that would have fitted a datagram; see maxFrameSilence.
func (c *clientConnection) confirmConnectionAndUnlock() {
	defer c.unlockAndFlush()
	c.datagrams.barrierCallID = c.lastCallID + 1
	_ = c.enqueueLocked(Header{Kind: KindPing}, Bytes(nil)) // A full queue has other frames.
}

// recordAnswer notes the answer to a call, whichever way it came.
func (d *datagramState) recordAnswer(callID uint64) {
	d.answeredCallID = max(d.answeredCallID, callID)
	if s, call := d.session, d.findCall(callID); call != nil {
		call.id = 0
		if s.unansweredCount--; s.unansweredCount == 0 {
			s.timer.Stop()
		}
	}
}

func (c *clientConnection) checkRepeatTimeout() {
	c.mu.Lock()
	s := c.datagrams.session
	var age time.Duration
	for index := range s.calls {
		if call := &s.calls[index]; call.id != 0 {
			age = max(age, time.Since(call.sendTime))
		}
	}
	if age < s.timeout {
		if s.unansweredCount > 0 {
			s.timer.Reset(s.timeout - age)
		}
		c.mu.Unlock()
		return
	}
	defer c.unlockAndFlush()
	c.datagrams.endpoints.timeoutCount.Add(1)
	s.timeout = min(2*s.timeout, maxRepeatTimeout)
	if s.timeoutCount++; s.timeoutCount >= maxConsecutiveTimeouts {
		s.isReachable = false
	}
	c.repeatDatagramsLocked()
}

// repeatDatagramsLocked precedes each message on the connection. The server answers the repeated calls
// there, also those that were canceled, and their answers by datagram are ignored.
func (c *clientConnection) repeatDatagramsLocked() {
	d, s := &c.datagrams, c.datagrams.session
	d.barrierCallID = c.lastCallID + 1
	d.messageCount++
	if s == nil || s.unansweredCount == 0 {
		return
	}
	s.unansweredCount = 0
	s.timer.Stop()
	err := c.reportClockLocked(c.cluster.Clock)
	for offset := range uint64(datagramWindow) {
		call := &s.calls[(c.lastCallID+1+offset)%datagramWindow] // From the oldest.
		if call.id != 0 && err == nil {
			err = c.enqueueLocked(Header{Kind: KindRepeat, Method: call.method, CallID: call.id}, Bytes(call.request))
		}
		call.id = 0
	}
	if err != nil {
		c.cancel(err) // The calls must not wait for answers that will not come.
	}
}

// countProbe ends a period between two probes. nextCallID is the id of the next request.
func (d *datagramState) countProbe(nextCallID uint64) {
	if s := d.session; s != nil {
		if s.pauseProbes = max(s.pauseProbes-1, 0); d.messageCount > maxSparseMessages {
			s.pauseProbes = max(s.pauseProbes, 1)
		}
		if s.hasSent {
			s.hasSent, s.backoffProbes = false, max(s.backoffProbes*3/4, minPauseProbes)
			if s.uncheckedProbes++; s.uncheckedProbes == maxUncheckedProbes {
				s.uncheckedProbes, d.barrierCallID = 0, nextCallID
			}
		}
	}
	d.messageCount = 0
}
