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
