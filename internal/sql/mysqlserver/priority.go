package mysqlserver

import "bytes"

// deferCommand reports whether it has queued the command behind the queries of other connections. A point read takes
// a few of the router's microseconds and one round trip, whereas a write waits milliseconds for the log anyway.
// Only the order of different connections depends on it. See journal/router-priorities.md.
func (c *connection) deferCommand(payload []byte) (isDeferred bool) {
	switch payload[0] {
	case commandQuery:
		c.isQuery = startsWithSelect(payload[1:])
	case commandExecute:
		prepared, _ := c.statements.findStatement(&decoder{rest: payload[1:]})
		c.isQuery = prepared != nil && prepared.isQuery
	default:
		c.isQuery = false
		return false
	}
	if c.isQuery || c.polled == nil || !c.server.poller.HasBacklog() {
		return false
	}
	c.deferredPacket = payload
	c.server.poller.Defer(c)
	return true
}

// startsWithSelect skips white space and the block comments that drivers prepend.
func startsWithSelect(text []byte) bool {
	const keyword = "SELECT"
	for text = bytes.TrimLeft(text, " \t\r\n("); bytes.HasPrefix(text, []byte("/*")); text = bytes.TrimLeft(text, " \t\r\n(") {
		_, text, _ = bytes.Cut(text, []byte("*/"))
	}
	return len(text) >= len(keyword) && bytes.EqualFold(text[:len(keyword)], []byte(keyword))
}
