package transport

import (
	"crypto/tls"
	"net"
	"syscall"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
)

// segmentCounter reads the kernel's counts of a TCP connection. Its zero value counts nothing.
type segmentCounter struct {
	descriptor           syscall.RawConn
	sentCount, lostCount uint32 // At the previous takeCounts.
}

func newSegmentCounter(socket net.Conn) (counter segmentCounter) {
	if secure, isTLS := socket.(*tls.Conn); isTLS {
		socket = secure.NetConn()
	}
	if tcp, isTCP := socket.(*net.TCPConn); isTCP {
		counter.descriptor, _ = tcp.SyscallConn() // It fails only for a closed connection.
	}
	counter.takeCounts() // A SYN is also repeated when the server's backlog is full.
	return counter
}

func (c *segmentCounter) takeCounts() (sentCount, lostCount uint32) {
	if c.descriptor != nil {
		_ = c.descriptor.Control(func(descriptor uintptr) {
			totalSent, totalLost := osutil.CountSegments(descriptor)
			// The report of a duplicate lowers totalLost.
			sentCount, lostCount = totalSent-c.sentCount, totalLost-min(c.lostCount, totalLost)
			c.sentCount, c.lostCount = totalSent, totalLost
		})
	}
	return sentCount, lostCount
}

// TakeSegmentCounts returns how many TCP segments were sent to target since the previous call, and how many of them
// were lost. Both are zero for a tunnel, whose losses are those of its relay, and on other systems than Linux.
func (p *Pool) TakeSegmentCounts(target Target) (sentCount, lostCount uint32) {
	c := p.findConnection(target)
	if c == nil {
		return 0, 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.segments.takeCounts()
}
