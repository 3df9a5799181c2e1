package mysqlserver

import "context"

// Command codes of replication.
const (
	commandBinlogDump      = 0x12
	commandRegisterReplica = 0x15
	commandBinlogDumpGTID  = 0x1e
)

// ReplicationSource is a Session that can send a binary log.
type ReplicationSource interface {
	// RegisterReplica fails unless the client may call DumpBinlog.
	RegisterReplica(ctx context.Context) error
	// DumpBinlog answers COM_BINLOG_DUMP or COM_BINLOG_DUMP_GTID. The connection ends afterwards.
	DumpBinlog(ctx context.Context, usesGTIDs bool, payload []byte, writer EventWriter) error
}

// EventWriter sends binlog events.
type EventWriter struct{ connection *connection }

// WriteEvent buffers a copy of event. It blocks while the client does not read, and fails after writeTimeout.
func (w EventWriter) WriteEvent(event []byte) error {
	c := w.connection
	if c.server.isDraining.Load() {
		return errShutdown
	}
	offset := c.beginPacket()
	c.output = append(append(c.output, markerOK), event...)
	c.endPacket(offset)
	return c.flushIfFull()
}

// Flush sends the buffered events. It fails once the server drains, so that the client reconnects elsewhere.
func (w EventWriter) Flush() error {
	if w.connection.server.isDraining.Load() {
		return errShutdown
	}
	return w.connection.flush()
}

func (c *connection) runReplicationCommand(command byte, payload []byte) error {
	source, isSource := c.session.(ReplicationSource)
	if !isSource {
		return newUnknownCommandError(command)
	} else if command == commandRegisterReplica {
		return c.acknowledgeCommand(source.RegisterReplica(c.ctx))
	}
	c.isLastCommand = true
	err := source.DumpBinlog(c.ctx, command == commandBinlogDumpGTID, payload, EventWriter{c})
	if err == nil {
		c.writeEndOfRows(0, 0)
	}
	return err
}
