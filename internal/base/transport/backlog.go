package transport

import "context"

const (
	// replyBacklogBytes of queued replies delay the next one by a few milliseconds.
	replyBacklogBytes = 1 << 20
	// drainSignalCount waiters resume after each write, so that producing replies overlaps sending them.
	drainSignalCount = 4
)

// GetBacklogSignal returns nil unless earlier replies are backlogged on the call's connection. A handler
// that would produce a large reply then receives from the channel, with a timeout, and asks again.
func (c Call) GetBacklogSignal() <-chan struct{} {
	if c.connection == nil {
		return nil
	}
	c.connection.mu.Lock()
	defer c.connection.mu.Unlock()
	if len(c.connection.queue) < replyBacklogBytes {
		return nil
	}
	if c.connection.drained == nil {
		c.connection.drained = make(chan struct{}, drainSignalCount)
	}
	return c.connection.drained
}

type connectionKey struct{}

// IsBacklogged reports whether replies are backlogged on the connection of a HandleUnary handler's ctx.
func IsBacklogged(ctx context.Context) bool {
	connection, _ := ctx.Value(connectionKey{}).(*serverConnection)
	return Call{connection: connection}.GetBacklogSignal() != nil
}

// signalDrainedLocked must follow each removal of the queue.
func (c *connection) signalDrainedLocked() {
	for range cap(c.drained) - len(c.drained) {
		c.drained <- struct{}{} // Never blocks: all senders hold mu.
	}
}
