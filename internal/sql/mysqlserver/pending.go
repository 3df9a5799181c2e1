package mysqlserver

import (
	"errors"
	"sync/atomic"
)

// maxPendingCommandBytes bounds the copy of a command that a connection keeps.
const maxPendingCommandBytes = 1 << 10

var (
	// ErrPending is returned by a statement that waits for an event without a goroutine,
	// which ResultWriter.AllowsPending must permit. The event calls Client.Wake once,
	// possibly before the statement has returned, and the server then calls Session.Resume.
	ErrPending = errors.New("statement is pending")
	// ErrRestart is returned by Session.Resume for a statement that had no effect. The
	// server runs it again, and does not allow it to be pending.
	ErrRestart = errors.New("statement must be restarted")
)

// pendingCommand is the state of a command between ErrPending and Session.Resume.
type pendingCommand struct {
	isAllowed, isActive bool
	// hasFirstEvent is set by the earlier of two events: the goroutine has left the
	// connection, and Client.Wake was called. The later one resumes the statement.
	hasFirstEvent atomic.Bool
	packet        []byte // A copy, for ErrRestart.
}

// AllowsPending reports whether the running statement may return ErrPending.
func (w *ResultWriter) AllowsPending() bool { return w.connection.pending.isAllowed }

// ForbidPending makes AllowsPending false for the running statement.
func (w *ResultWriter) ForbidPending() { w.connection.pending.isAllowed = false }

// suspendCommand leaves the connection, unless its statement can already continue.
func (c *connection) suspendCommand(packet []byte) error {
	c.pending.isActive, c.pending.packet = true, append(c.pending.packet[:0], packet...)
	if c.inputOffset == len(c.input) {
		c.releaseBuffers()
	}
	if c.pending.hasFirstEvent.Swap(true) {
		return nil
	}
	return errSuspended
}

// wake implements Client.Wake.
func (c *connection) wake() {
	switch {
	case !c.pending.hasFirstEvent.Swap(true):
	case c.isQuery:
		c.server.poller.Run(c)
	default:
		c.server.poller.Defer(c)
	}
}

// resumeCommand is the rest of runCommand for a pending statement.
func (c *connection) resumeCommand() error {
	c.pending.isAllowed, c.pending.isActive = false, false
	c.pending.hasFirstEvent.Store(false)
	c.acquireBuffers()
	result, err := c.session.Resume(c.ctx, &c.writer)
	if errors.Is(err, ErrRestart) {
		return c.runCommand(c.pending.packet[0], c.pending.packet[1:])
	}
	return c.finishStatement(result, err, 0)
}
