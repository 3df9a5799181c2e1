package mysqlserver

import "time"

// startIdleTimeout precedes a wait for a command. A wait that is resumed keeps its deadline.
func (c *connection) startIdleTimeout() {
	if timeout := c.session.GetIdleTimeout(); timeout > 0 && !c.hasIdleDeadline {
		c.hasIdleDeadline = true
		c.idleDeadline.Store(new(time.Now().Add(timeout)))
	}
}

// stopIdleTimeout returns false if the timeout has expired. The command that has arrived must then not run.
func (c *connection) stopIdleTimeout() bool {
	if !c.hasIdleDeadline {
		return true
	}
	c.hasIdleDeadline = false
	return c.idleDeadline.Swap(nil) != nil
}

// closeIfIdle closes the connection if its idle timeout has expired. Any goroutine may call it.
func (c *connection) closeIfIdle() {
	if deadline := c.idleDeadline.Load(); deadline != nil && time.Now().After(*deadline) && c.idleDeadline.CompareAndSwap(deadline, nil) {
		c.close()
	}
}
