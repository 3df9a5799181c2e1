// Package changefeed encodes the row changes of commits, and joins the parts that partitions have
// recorded into whole transactions in their serial order. It does no I/O.
//
// Stores and the archive share one encoding, which is part of the on-disk format:
//
//	commit: timestamp (8 bytes) | id length (1 byte) | id | length of the changes (4 bytes) | changes
//	change: key length | key | old length + 1 | old row | new length + 1 | new row
//
// The lengths in a change are varints, and zero stands for an absent row. See journal/change-feed.md.
package changefeed

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
)

const (
	timestampLength = 8
	sizeLength      = 4
)

// ErrMalformed reports bytes that are not in the package's encoding.
var ErrMalformed = errors.New("malformed change record")

// Commit is a transaction's changes, or a part of them.
type Commit struct {
	Timestamp hlc.Timestamp
	// ID is the transaction id of a two-phase commit, and otherwise the 8-byte id of the partition that committed.
	ID []byte
	// Changes is encoded; see ReadChange.
	Changes []byte
}

// Change is the net effect of a commit on one row. A nil row is absent.
type Change struct {
	Key, OldRow, NewRow []byte
}

// Compare is the serial order. For equal timestamps it agrees with the order of an increment batch's versions.
func Compare(left, right Commit) int {
	if left.Timestamp != right.Timestamp {
		return cmp.Compare(left.Timestamp, right.Timestamp)
	}
	return cmp.Or(cmp.Compare(len(left.ID), len(right.ID)), bytes.Compare(left.ID, right.ID))
}

// BeginCommit appends the header of a commit. The caller appends its changes, and passes their offset to EndCommit.
func BeginCommit(buffer []byte, timestamp hlc.Timestamp, id []byte) []byte {
	buffer = append(binary.BigEndian.AppendUint64(buffer, uint64(timestamp)), byte(len(id)))
	return binary.BigEndian.AppendUint32(append(buffer, id...), 0)
}

// EndCommit completes the commit whose changes are buffer[changesOffset:].
func EndCommit(buffer []byte, changesOffset int) {
	binary.BigEndian.PutUint32(buffer[changesOffset-sizeLength:], uint32(len(buffer)-changesOffset))
}

// AppendCommit appends the encoding of commit.
func AppendCommit(buffer []byte, commit Commit) []byte {
	buffer = append(BeginCommit(buffer, commit.Timestamp, commit.ID), commit.Changes...)
	EndCommit(buffer, len(buffer)-len(commit.Changes))
	return buffer
}

// AppendChange appends the encoding of change.
func AppendChange(buffer []byte, change Change) []byte {
	buffer = append(binary.AppendUvarint(buffer, uint64(len(change.Key))), change.Key...)
	return appendRow(appendRow(buffer, change.OldRow), change.NewRow)
}

func appendRow(buffer, row []byte) []byte {
	if row == nil {
		return append(buffer, 0)
	}
	return append(binary.AppendUvarint(buffer, uint64(len(row))+1), row...)
}

// ReadCommit decodes the first commit of data, and aliases it.
func ReadCommit(data []byte) (commit Commit, rest []byte, err error) {
	if len(data) <= timestampLength {
		return commit, nil, ErrMalformed
	}
	idEnd := timestampLength + 1 + int(data[timestampLength])
	if len(data) < idEnd+sizeLength {
		return commit, nil, ErrMalformed
	}
	size, rest := binary.BigEndian.Uint32(data[idEnd:]), data[idEnd+sizeLength:]
	if uint64(size) > uint64(len(rest)) {
		return commit, nil, ErrMalformed
	}
	return Commit{hlc.Timestamp(binary.BigEndian.Uint64(data)), data[timestampLength+1 : idEnd], rest[:size]}, rest[size:], nil
}

// ReadChange decodes the first change of data, and aliases it.
func ReadChange(data []byte) (change Change, rest []byte, err error) {
	for index, field := range [...]*[]byte{&change.Key, &change.OldRow, &change.NewRow} {
		length, size := binary.Uvarint(data)
		if size <= 0 {
			return Change{}, nil, ErrMalformed
		}
		if data = data[size:]; index > 0 {
			if length == 0 {
				continue
			}
			length--
		}
		if length > uint64(len(data)) {
			return Change{}, nil, ErrMalformed
		}
		*field, data = data[:length:length], data[length:]
	}
	return change, data, nil
}

// AppendDecodedChanges appends the changes of c to changes.
func (c Commit) AppendDecodedChanges(changes []Change) (_ []Change, err error) {
	for rest := c.Changes; len(rest) > 0; {
		var change Change
		if change, rest, err = ReadChange(rest); err != nil {
			return nil, err
		}
		changes = append(changes, change)
	}
	return changes, nil
}

// Reader decodes a stream of commits, and holds only the last one.
type Reader struct {
	source io.Reader
	buffer bytes.Buffer
}

// NewReader returns a Reader of source.
func NewReader(source io.Reader) *Reader { return &Reader{source: source} }

// ReadCommit returns the next commit, which is valid until the next call, or io.EOF.
func (r *Reader) ReadCommit() (Commit, error) {
	r.buffer.Reset()
	err := r.readBytes(timestampLength + 1)
	if errors.Is(err, io.ErrUnexpectedEOF) && r.buffer.Len() == 0 {
		return Commit{}, io.EOF
	}
	if err == nil {
		err = r.readBytes(int64(r.buffer.Bytes()[timestampLength]) + sizeLength)
	}
	if err == nil {
		err = r.readBytes(int64(binary.BigEndian.Uint32(r.buffer.Bytes()[r.buffer.Len()-sizeLength:])))
	}
	if err != nil {
		return Commit{}, err
	}
	commit, _, err := ReadCommit(r.buffer.Bytes())
	return commit, err
}

// readBytes grows the buffer only as bytes arrive, because count comes from the input.
func (r *Reader) readBytes(count int64) error {
	const maxStepBytes = 1 << 20
	for ; count > 0; count -= maxStepBytes {
		stepBytes := int(min(count, maxStepBytes))
		r.buffer.Grow(stepBytes)
		step := r.buffer.AvailableBuffer()[:stepBytes]
		readCount, err := io.ReadFull(r.source, step)
		if r.buffer.Write(step[:readCount]); errors.Is(err, io.EOF) {
			return io.ErrUnexpectedEOF
		} else if err != nil {
			return err
		}
	}
	return nil
}

// JoinParts returns the whole commits up to limit in their serial order. pages hold encoded parts, in any order
// and with any repetitions. A commit's changes are in key order, so the result does not depend on the pages.
func JoinParts(pages [][]byte, limit hlc.Timestamp) ([]Commit, error) {
	var parts []Commit
	for _, page := range pages {
		for len(page) > 0 {
			part, rest, err := ReadCommit(page)
			if err != nil {
				return nil, err
			}
			if page = rest; part.Timestamp <= limit {
				parts = append(parts, part)
			}
		}
	}
	slices.SortFunc(parts, Compare)
	var changes []Change
	commits := parts[:0]
	for first, end := 0, 0; first < len(parts); first = end {
		commit := parts[first]
		var err error
		for changes = changes[:0]; end < len(parts) && Compare(commit, parts[end]) == 0 && err == nil; end++ {
			changes, err = parts[end].AppendDecodedChanges(changes)
		}
		if err == nil && (end > first+1 || !slices.IsSortedFunc(changes, compareKeys)) {
			commit.Changes, err = encodeDistinctChanges(changes)
		}
		if err != nil {
			return nil, fmt.Errorf("join commit %x at timestamp %v: %w", commit.ID, commit.Timestamp, err)
		}
		commits = append(commits, commit)
	}
	return commits, nil
}

func compareKeys(left, right Change) int { return bytes.Compare(left.Key, right.Key) }

func encodeDistinctChanges(changes []Change) ([]byte, error) {
	slices.SortFunc(changes, compareKeys)
	byteCount := 0
	for _, change := range changes {
		byteCount += len(change.Key) + len(change.OldRow) + len(change.NewRow) + 8
	}
	encoded := make([]byte, 0, byteCount)
	for index, change := range changes {
		if index == 0 || compareKeys(changes[index-1], change) != 0 {
			encoded = AppendChange(encoded, change)
		} else if previous := changes[index-1]; !bytes.Equal(previous.OldRow, change.OldRow) || !bytes.Equal(previous.NewRow, change.NewRow) {
			return nil, fmt.Errorf("two records differ in row %x", change.Key)
		}
	}
	if len(encoded) > math.MaxUint32 {
		return nil, fmt.Errorf("the changes have %d bytes, above the limit of %d", len(encoded), math.MaxUint32)
	}
	return encoded, nil
}
