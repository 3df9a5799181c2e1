package transport

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const (
	maxRequestQueueBytes = 32 << 20
	maxPendingCalls      = 1 << 16

	// A connection that awaits bytes from its peer is pinged at every probe, and
	// closed after maxSilentProbes. Probes are counted instead of timed, so that
	// a pause of this process does not close healthy connections.
	probeInterval   = 500 * time.Millisecond
	maxSilentProbes = 6
	maxIdleProbes   = 240
)

var (
	errTooManyCalls = fmt.Errorf("%d calls are pending", maxPendingCalls)
	errPeerSilent   = fmt.Errorf("peer sent nothing for %v", maxSilentProbes*probeInterval)
	errIdle         = errors.New("idle connection closed")
)

// clientConnection is the dialing end of a connection. It is never redialed;
// the Pool replaces it after it closes.
type clientConnection struct {
	connection
	cluster  Cluster
	target   Target
	accounts *atomic.Pointer[AccountsReport]
	duplex   *atomic.Pointer[DuplexReceiver]
	progress frameProgress
	// readCount counts the reads that returned bytes.
	readCount atomic.Uint64
	// hasReadGreeting is set during the read that has it. Used only by the reader goroutine.
	hasReadGreeting bool
	// backoff is how long a failure to connect delays the next attempt.
	backoff time.Duration

	// Guarded by mu.
	calls               map[uint64]pendingCall
	lastCallID          uint64
	answeredCount       uint64
	abandonedCount      int
	abandonedAnswerTime time.Time
	dialDuration        time.Duration
	segments            segmentCounter
	datagrams           datagramState
	accountsVersion     uint64 // The latest that was reported.
	isConnected         bool
	isDuplex            bool   // The server has been told so.
	hasSent             bool   // A message was queued since the last probe.
	probedReadCount     uint64 // readCount at the last probe.
	silentProbes        int
	idleProbes          int
	redialTime          time.Time // Set after a failure to connect.
}

type pendingCall struct {
	done        func(payload []byte, err error)
	writeCount  uint64 // Of the connection when the request was queued.
	queueOffset int
	isDatagram  bool // The request was sent as one, so the two fields above are unset.
}

// isQueued reports whether no byte of the request has left a connection with writeCount.
func (p pendingCall) isQueued(writeCount uint64) bool {
	return !p.isDatagram && p.writeCount == writeCount
}

func (c *clientConnection) dialAndRun(network Network, relayAddress string) {
	address, greeting := c.target.Address, nodeName{c.cluster.ID, c.target.NodeID}.encode()
	if relayAddress != "" {
		address, greeting = relayAddress, append(greeting, 1)
	}
	timer := c.startConnectTimer()
	defer timer.Stop()
	start := time.Now()
	socket, err := network.Dial(c.ctx, address)
	dialDuration := time.Since(start)
	if err != nil {
		c.cancel(err)
	} else {
		connect := func() error {
			if err := greetServer(socket, c.cluster, greeting, clusterversion.Latest); err != nil {
				return err
			}
			timer.Stop()
			c.mu.Lock()
			defer c.mu.Unlock()
			c.isConnected, c.dialDuration = true, dialDuration
			if relayAddress == "" {
				c.segments = newSegmentCounter(socket)
				c.datagrams.path = connectionPath{toAddrPort(socket.LocalAddr()), toAddrPort(socket.RemoteAddr())}
			}
			return nil
		}
		reader := &frameReader{handle: c.handleFrame}
		c.run(socket, reader, connect, func() {
			c.countRead()
			c.progress.recordRead(reader)
		})
	}
	c.failCalls()
}

// countRead skips the read of the greeting, which answers no request.
func (c *clientConnection) countRead() {
	if !c.hasReadGreeting {
		c.readCount.Add(1)
	}
	c.hasReadGreeting = false
}

func (c *clientConnection) failCalls() {
	c.mu.Lock()
	calls, writeCount := c.calls, c.writeCount
	c.calls, c.queue = nil, nil
	if !c.isConnected {
		c.redialTime = time.Now().Add(c.backoff)
	}
	c.mu.Unlock()
	for _, call := range calls {
		call.done(nil, newCallError(c.target.Address, context.Cause(c.ctx), !call.isQueued(writeCount)))
	}
}

// getRedialBackoff reports whether this closed connection may be replaced now,
// and the backoff of its replacement.
func (c *clientConnection) getRedialBackoff() (backoff time.Duration, mayRedial bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isConnected {
		return minRedialBackoff, true
	}
	return min(2*c.backoff, maxRedialBackoff), !c.redialTime.IsZero() && !time.Now().Before(c.redialTime)
}

// startRequest queues a request, or a one-way message if done is nil. Unless it
// returns an error, done runs exactly once or cancelCall reports the call.
func (c *clientConnection) startRequest(method protocol.Method, request Message, done func([]byte, error)) (callID uint64, err error) {
	c.mu.Lock()
	defer c.unlockAndFlush()
	c.hasSent = true
	c.repeatDatagramsLocked()
	if err := c.reportAccountsLocked(); err != nil {
		return 0, err
	}
	if err := c.reportClockLocked(c.cluster.Clock); err != nil {
		return 0, err
	}
	if done == nil {
		c.announceDuplexLocked()
		return 0, c.enqueueLocked(Header{Kind: KindOneWay, Method: method}, request)
	}
	if len(c.calls) >= maxPendingCalls {
		return 0, errTooManyCalls
	}
	call := pendingCall{done: done, writeCount: c.writeCount, queueOffset: len(c.queue)}
	c.lastCallID++
	if err := c.enqueueLocked(Header{Kind: KindRequest, Method: method, CallID: c.lastCallID}, request); err != nil {
		return 0, err
	}
	c.calls[c.lastCallID] = call
	return c.lastCallID, nil
}

// cancelCall removes a call, and withdraws its request if it is still queued.
// If wasPending is false, the call's done function has run or is about to.
func (c *clientConnection) cancelCall(callID uint64) (wasPending, wasSent bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	call, wasPending := c.calls[callID]
	delete(c.calls, callID)
	if wasPending && call.isQueued(c.writeCount) {
		cancelFrame(c.queue[call.queueOffset:])
		c.hasCanceledFrames = true
		return true, false
	} else if wasPending {
		c.abandonedCount++
	}
	return wasPending, true
}

func (c *clientConnection) handleFrame(header Header, payload []byte) {
	var err error
	switch header.Kind {
	case KindGreeting, KindBinaryVersion:
		c.hasReadGreeting = true
		return
	case KindClock:
		c.cluster.Clock.Raise(hlc.Timestamp(header.CallID))
		return
	case KindSessionOffer:
		c.acceptSession(payload)
		return
	case KindResponse:
	case KindError:
		payload, err = nil, &RemoteError{Address: c.target.Address, Message: string(payload)}
	case KindRefusal:
		payload, err = nil, newCallError(c.target.Address, errors.New(string(payload)), false)
	case KindStaleAccounts:
		payload, err = nil, c.newStaleAccountsError()
	case KindWrongNode:
		payload, err = nil, newCallError(c.target.Address, fmt.Errorf("%w: %s", ErrWrongNode, payload), false)
	default:
		c.handleDuplexFrame(header, payload)
		return
	}
	c.hasReadGreeting = false
	c.mu.Lock()
	mustConfirm := header.Kind == KindResponse && len(payload) <= maxDatagramPayloadBytes && c.datagrams.findCall(header.CallID) != nil
	done := c.finishCallLocked(header.CallID)
	if mustConfirm {
		c.confirmConnectionAndUnlock()
	} else {
		c.mu.Unlock()
	}
	if done != nil {
		done(payload, err)
	}
}

// finishCallLocked counts an answer, and returns its call's done function, or nil if the call was canceled.
func (c *clientConnection) finishCallLocked(callID uint64) func([]byte, error) {
	call, isPending := c.calls[callID]
	delete(c.calls, callID)
	c.datagrams.recordAnswer(callID)
	if c.answeredCount++; !isPending && c.abandonedCount > 0 {
		c.abandonedCount, c.abandonedAnswerTime = c.abandonedCount-1, time.Now()
	}
	return call.done
}

// probe closes the connection if it is idle or its peer is silent.
func (c *clientConnection) probe() {
	c.mu.Lock()
	isActive := c.hasSent || len(c.calls) > 0
	c.hasSent = false
	c.datagrams.countProbe(c.lastCallID + 1)
	if c.idleProbes++; isActive {
		c.idleProbes = 0
	}
	if readCount := c.readCount.Load(); readCount != c.probedReadCount || !c.isConnected {
		c.probedReadCount, c.silentProbes = readCount, 0
	} else if isActive || c.silentProbes > 0 {
		c.silentProbes++
	}
	silentProbes, idleProbes := c.silentProbes, c.idleProbes
	c.mu.Unlock()

	switch {
	case idleProbes > maxIdleProbes:
		c.cancel(errIdle)
	case silentProbes > maxSilentProbes:
		c.cancel(errPeerSilent)
	case silentProbes > 0:
		_ = c.send(Header{Kind: KindPing}, Bytes(nil)) // A full queue probes the peer as well as a ping does.
	}
}
