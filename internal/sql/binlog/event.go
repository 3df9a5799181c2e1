package binlog

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"math"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/archive"
)

type eventType byte

const (
	queryEvent             eventType = 2
	rotateEvent            eventType = 4
	formatDescriptionEvent eventType = 15
	xidEvent               eventType = 16
	tableMapEvent          eventType = 19
	heartbeatEvent         eventType = 27
	rowsQueryEvent         eventType = 29
	writeRowsEvent         eventType = 30
	updateRowsEvent        eventType = 31
	deleteRowsEvent        eventType = 32
	gtidEvent              eventType = 33
	previousGTIDsEvent     eventType = 35
)

// Flags of an event's header.
const (
	suppressUseFlag = 0x08
	artificialFlag  = 0x20
	ignorableFlag   = 0x80
)

const (
	headerLength   = 19
	checksumLength = 4
	// firstOffset follows the magic number of a file.
	firstOffset = 4
	// The version of the format, as text and as a number.
	formatVersion       = "8.0.36-hotsplit"
	formatVersionNumber = 80036
)

// postHeaderLengths has the length of the fixed part of each event type, from type 1 on.
var postHeaderLengths = []byte{
	0, 13, 0, 8, 0, 0, 0, 0, 4, 0, 4, 0, 0, 0, 98, 0, 4, 26, 8, 0, 0, 0, 8, 8, 8, 2, 0, 0, 0, 10, 10, 10, 42, 42, 0, 18, 52, 0, 10, 40, 0,
}

// formatQueryVariables sets the session of statement on a replica.
func formatQueryVariables(statement *protocol.SchemaStatement) (string, error) {
	collation, err := rowcodec.LookupCollation(statement.Collation)
	if err != nil {
		return "", newFatalError("%v", err)
	}
	return "\x00\x00\x00\x00\x04" + // foreign_key_checks = 0.
		"\x01\x00\x00\x08\x00\x00\x00\x00\x00" + // sql_mode NO_AUTO_VALUE_ON_ZERO, so a column that gains AUTO_INCREMENT keeps its zeros.
		"\x06\x03std" + // The catalog.
		"\x04\x2d\x00" + string(binary.LittleEndian.AppendUint16(nil, collation.ID)) + "\x2d\x00" + // utf8mb4_general_ci for the client and the server.
		formatZoneVariable(cmp.Or(statement.TimeZone, "+00:00")) +
		"\x0c\xfe" + // The statement may use any database.
		"\x10\x01", nil // explicit_defaults_for_timestamp.
}

func formatZoneVariable(timeZone string) string {
	return string([]byte{5, byte(len(timeZone))}) + timeZone
}

// formatOffsetVariable sets the time zone of the following rows, whose changes have form.
func formatOffsetVariable(form archive.ChangeForm) string {
	const utcVariable = "\x05\x06+00:00"
	if form == 0 {
		return utcVariable
	}
	return formatZoneVariable(time.Time{}.In(time.FixedZone("", 60*int(form))).Format("-07:00"))
}

// eventWriter encodes the events of one file at a time.
type eventWriter struct {
	Identity
	// send receives each event, which is valid during the call. offset is then the event's end.
	send      func(event []byte) error
	sequence  uint64
	offset    uint64
	timestamp hlc.Timestamp
	buffer    []byte
}

// beginEvent returns a buffer to which the caller appends the body of an event.
func (w *eventWriter) beginEvent() []byte { return append(w.buffer[:0], make([]byte, headerLength)...) }

// endEvent adds event to the file. Those past 4 GiB all report the highest position, from which no consumer can continue.
// MySQL's positions wrap around instead, so they could name an earlier event.
func (w *eventWriter) endEvent(kind eventType, flags uint16, event []byte) error {
	w.offset += uint64(len(event) + checksumLength)
	return w.send(w.completeEvent(kind, flags, event, uint32(w.timestamp/hlc.Timestamp(time.Second)), w.offset))
}

func (w *eventWriter) completeEvent(kind eventType, flags uint16, event []byte, second uint32, offset uint64) []byte {
	binary.LittleEndian.PutUint32(event, second)
	event[4] = byte(kind)
	binary.LittleEndian.PutUint32(event[5:], w.GetServerID())
	binary.LittleEndian.PutUint32(event[9:], uint32(len(event)+checksumLength))
	binary.LittleEndian.PutUint32(event[13:], uint32(min(offset, math.MaxUint32)))
	binary.LittleEndian.PutUint16(event[17:], flags)
	w.buffer = binary.LittleEndian.AppendUint32(event, crc32.ChecksumIEEE(event))
	return w.buffer
}

func (w *eventWriter) beginRotation(sequence, offset uint64) []byte {
	return append(binary.LittleEndian.AppendUint64(w.beginEvent(), offset), w.formatFileName(sequence)...)
}

// encodeAnnouncement returns the artificial event that names the position of the following ones.
func (w *eventWriter) encodeAnnouncement(offset uint64, hasChecksum bool) []byte {
	event := w.completeEvent(rotateEvent, artificialFlag, w.beginRotation(w.sequence, offset), 0, 0)
	if !hasChecksum {
		event = event[:len(event)-checksumLength]
		binary.LittleEndian.PutUint32(event[9:], uint32(len(event)))
	}
	return event
}

// encodeHeartbeat returns an event that tells a consumer its position.
func (w *eventWriter) encodeHeartbeat() []byte {
	return w.completeEvent(heartbeatEvent, 0, append(w.beginEvent(), w.formatFileName(w.sequence)...), 0, w.offset)
}

func (w *eventWriter) beginFormatDescription() []byte {
	const binlogVersion, crc32Algorithm = 4, 1
	var versionAndCreation [50 + 4]byte // A creation time would tell a replica that the source has restarted.
	copy(versionAndCreation[:], formatVersion)
	event := append(binary.LittleEndian.AppendUint16(w.beginEvent(), binlogVersion), versionAndCreation[:]...)
	return append(append(append(event, headerLength), postHeaderLengths...), crc32Algorithm)
}

// writeFileHeader starts the file w.sequence, which follows transactionCount transactions.
func (w *eventWriter) writeFileHeader(transactionCount uint64) error {
	w.offset = firstOffset
	if err := w.endEvent(formatDescriptionEvent, 0, w.beginFormatDescription()); err != nil {
		return err
	}
	event := binary.LittleEndian.AppendUint64(w.beginEvent(), min(transactionCount, 1))
	if id := w.GetUUID(); transactionCount > 0 {
		event = append(event, id[:]...)
		for _, number := range []uint64{1, 1, transactionCount + 1} { // One interval.
			event = binary.LittleEndian.AppendUint64(event, number)
		}
	}
	return w.endEvent(previousGTIDsEvent, ignorableFlag, event)
}

// writeGTID starts a transaction that depends on the previous one.
func (w *eventWriter) writeGTID(number uint64, isStatement bool) error {
	const logicalClockCode = 2
	id, event := w.GetUUID(), append(w.beginEvent(), 0)
	if isStatement {
		event[headerLength] = 1
	}
	event = append(binary.LittleEndian.AppendUint64(append(event, id[:]...), number), logicalClockCode)
	event = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(event, number-1), number)
	// Seven bytes of microseconds, and a zero for the unknown length of the transaction.
	event = binary.LittleEndian.AppendUint64(event, uint64(w.timestamp)/uint64(time.Microsecond))
	return w.endEvent(gtidEvent, 0, binary.LittleEndian.AppendUint32(event, formatVersionNumber))
}

func (w *eventWriter) writeQuery(database, text, variables string) error {
	event := append(w.beginEvent(), 0, 0, 0, 0, 0, 0, 0, 0, byte(len(database)), 0, 0, byte(len(variables)), 0)
	event = append(append(append(append(event, variables...), database...), 0), text...)
	if strings.HasPrefix(text, "CREATE OR REPLACE ") { // Only a view has unqualified names.
		return w.endEvent(queryEvent, 0, event)
	}
	return w.endEvent(queryEvent, suppressUseFlag, event)
}

// appendLength appends MySQL's length-encoded integer, for a number below 2^24.
func appendLength(buffer []byte, number int) []byte {
	switch {
	case number < 251:
		return append(buffer, byte(number))
	case number <= math.MaxUint16:
		return append(buffer, 0xfc, byte(number), byte(number>>8))
	}
	return append(buffer, 0xfd, byte(number), byte(number>>8), byte(number>>16))
}

func appendLittleEndian(buffer []byte, number uint64, byteCount int) []byte {
	return binary.LittleEndian.AppendUint64(buffer, number)[:len(buffer)+byteCount]
}

func appendBigEndian(buffer []byte, number uint64, byteCount int) []byte {
	return binary.BigEndian.AppendUint64(buffer, number<<(64-8*byteCount))[:len(buffer)+byteCount]
}
