package transport

import (
	"github.com/hotsplit/hotsplit/internal/base/hlc"
)

// Invariant: when a request, one-way message or answer is handled, the receiver's clock is at least what
// the sender's was when it queued that frame. A KindClock frame precedes the frame if the clock has risen,
// and every node refuses the peers that carry none. Otherwise a write could get a lower
// timestamp than one that it has read.

// GetClock returns the clock that the Pool's frames carry and raise. BindCluster replaces it.
func (p *Pool) GetClock() *hlc.Clock {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.cluster.Clock
}

// withClock returns c with a new Clock if it has none.
func (c Cluster) withClock() Cluster {
	if c.Clock == nil {
		c.Clock = &hlc.Clock{}
	}
	return c
}

// reportClockLocked precedes each frame that carries clock, which may be nil.
func (c *connection) reportClockLocked(clock *hlc.Clock) error {
	if clock == nil {
		return nil
	}
	if timestamp := clock.Get(); timestamp > c.reportedClock {
		if err := c.enqueueLocked(Header{Kind: KindClock, CallID: uint64(timestamp)}, Bytes(nil)); err != nil {
			return err
		}
		c.reportedClock = timestamp
	}
	return nil
}

// receiveClock precedes the handler of each frame that identity, which may be nil, has admitted.
func (c *serverConnection) receiveClock(identity *serverIdentity) {
	if identity == nil || c.greeting == nil {
		return
	}
	clock := identity.cluster.Clock
	if c.clock.Load() != clock {
		c.clock.Store(clock)
	}
	if c.greeting.clusterID != 0 { // A client of no cluster may have the clock of any.
		clock.Raise(c.peerClock)
	}
}
