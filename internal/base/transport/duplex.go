package transport

import (
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// A duplex connection also carries one-way messages from its server to its client. Where two nodes send to each other
// on one, each message carries the TCP acknowledgement of the last, which otherwise is a packet of its own.
// See journal/shared-frames.md.

// MaxSilence is how long a Pool keeps a connection on which its peer sends nothing.
const MaxSilence = (maxSilentProbes + 1) * probeInterval

// DuplexReceiver receives the messages that servers send on a Pool's connections.
type DuplexReceiver struct {
	// Server adopts the minimum accounts version of each sender, as it does before a MethodRaft message.
	Server *Server
	Method protocol.Method
	// Handle runs on the connection's reader goroutine and must not block. It may keep payload.
	Handle func(payload []byte, sender Sender)
}

// EnableDuplex makes each connection of the Pool a duplex one, from its next one-way message.
func (p *Pool) EnableDuplex(receiver DuplexReceiver) { p.duplex.Store(&receiver) }

func (c *clientConnection) announceDuplexLocked() {
	if !c.isDuplex && c.duplex.Load() != nil {
		c.isDuplex = c.enqueueLocked(Header{Kind: KindDuplex}, Bytes(nil)) == nil
	}
}

func (c *clientConnection) handleDuplexFrame(header Header, payload []byte) {
	switch receiver := c.duplex.Load(); {
	case receiver == nil:
	case header.Kind == KindAccountsVersion:
		receiver.Server.RaiseMinAccountsVersion(header.CallID)
	case header.Kind == KindOneWay && header.Method == receiver.Method:
		c.hasReadGreeting = false
		receiver.Handle(payload, Sender{progress: &c.progress})
	}
}

// IsDuplex reports whether s is an open connection that a Server has accepted from a Pool with a DuplexReceiver.
func (s Sender) IsDuplex() bool {
	return s.accepted != nil && s.accepted.isDuplex.Load() && s.accepted.ctx.Err() == nil
}

// Send is Pool.Send to the client of s, for which IsDuplex has held. The server does not probe
// that client, so the caller must stop once it has received nothing for MaxSilence.
func (s Sender) Send(method protocol.Method, message Message) bool {
	c := s.accepted
	c.mu.Lock()
	defer c.unlockAndFlush()
	if len(c.queue) >= maxRequestQueueBytes {
		return false
	}
	if version := c.server.GetMinAccountsVersion(); version > c.reportedAccountsVersion {
		if c.enqueueLocked(Header{Kind: KindAccountsVersion, CallID: version}, Bytes(nil)) != nil {
			return false
		}
		c.reportedAccountsVersion = version
	}
	return c.reportClockLocked(c.clock.Load()) == nil && c.enqueueLocked(Header{Kind: KindOneWay, Method: method}, message) == nil
}
