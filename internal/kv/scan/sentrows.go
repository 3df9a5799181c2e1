package scan

import (
	"encoding/binary"
	"hash/maphash"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// sentRows lets a query that has lost its snapshot while it was sending rows go on with a new one.
//
// Invariant: an attempt sends a row only after it has produced exactly the rows that were sent before.
// The client then has the whole result of that attempt. Otherwise it would have rows of two instants.
type sentRows struct {
	sentCount  int
	sentDigest uint64
	// The rows of the current attempt. The seed of hash is random, so no client can construct a collision.
	producedCount int
	hash          maphash.Hash
	header        []byte // Reused buffer.
}

// startAttempt reports whether the previous attempt has sent rows.
func (r *sentRows) startAttempt() (hasSentRows bool) {
	if hasSentRows = r.producedCount > r.sentCount; hasSentRows {
		r.sentCount, r.sentDigest = r.producedCount, r.hash.Sum64()
	}
	r.producedCount = 0
	r.hash.Reset()
	return hasSentRows
}

// RecordStreamedRow must be called for each row that MayStream has released, in order. It
// reports whether the caller must send row. After an error it must return.
func (s *ReadSet) RecordStreamedRow(row []rowcodec.Value) (isUnsent bool, err error) {
	r := s.sent
	if r == nil {
		return true, nil
	}
	for _, value := range row {
		r.header = binary.AppendUvarint(append(r.header[:0], byte(value.Kind()), byte(value.Scale())), value.Uint())
		r.header = binary.AppendUvarint(r.header, uint64(len(value.Text())))
		r.hash.Write(r.header)
		r.hash.WriteString(value.Text())
	}
	if r.producedCount++; r.producedCount == r.sentCount && r.hash.Sum64() != r.sentDigest {
		return false, ErrSentRowsChanged
	}
	return r.producedCount > r.sentCount, nil
}
