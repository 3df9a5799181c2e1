package protocol

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// WriterID identifies, in the leaders' logs of changes, the transaction or the single request that has
// written a key. Zero is an unknown writer. A collision only makes a list watch more rows.
type WriterID uint64

const writerIDLength = 8

// NewTwoPhaseWriterID returns the id that a two-phase commit has in all partitions.
func NewTwoPhaseWriterID(transactionID []byte) WriterID {
	return WriterID(xxh3.Hash(transactionID) | 1)
}

// NewLocalWriterID returns the id of a request whose first change has position in the log logID.
func NewLocalWriterID(logID, position uint64) WriterID { return WriterID(logID+position) << 1 }

// IsTwoPhase reports whether the writer may have written in other partitions.
func (id WriterID) IsTwoPhase() bool { return id&1 != 0 }

// AppendTo appends the encoding of id to buffer.
func (id WriterID) AppendTo(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint64(buffer, uint64(id))
}

// ReadWriterID decodes the id at the start of encoded. It is zero if encoded is too short.
func ReadWriterID(encoded []byte) (id WriterID, rest []byte) {
	if len(encoded) < writerIDLength {
		return 0, nil
	}
	return WriterID(binary.LittleEndian.Uint64(encoded)), encoded[writerIDLength:]
}
