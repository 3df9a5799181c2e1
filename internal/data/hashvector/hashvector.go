// Package hashvector builds and parses the routing prefix of a storage key:
//
//	table group id (4 bytes) | one hash for each partition column | ...
//
// All integers are big-endian, so byte order equals hash vector order and a
// partition is one key span. Each hash has 8 bytes, except that the last keeps
// only its top KeyLayout.LastHashBits bits, padded to whole bytes.
//
// The hash function and this layout are part of the on-disk format.
package hashvector

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math/bits"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// Table group ids below FirstUserGroupID are reserved.
const (
	LocalGroupID      = 0 // A store's own metadata; never part of a partition.
	ControllerGroupID = 1
	FirstUserGroupID  = 16
)

const (
	// GroupPrefixLength is the length of the table group id in a key.
	GroupPrefixLength = 4
	// MaxColumnCount limits the partition columns of a table group.
	MaxColumnCount = 5
	// DefaultLastHashBits applies to keys with several partition columns. See
	// journal/last-hash-width.md.
	DefaultLastHashBits = 8

	hashLength = 8
)

// NewLayout returns the default layout for columnCount partition columns.
func NewLayout(columnCount int) *protocol.KeyLayout {
	if columnCount == 1 {
		return &protocol.KeyLayout{ColumnCount: 1, LastHashBits: 64}
	}
	return &protocol.KeyLayout{ColumnCount: uint32(columnCount), LastHashBits: DefaultLastHashBits}
}

// HashColumn hashes the canonical encoding of one partition column value.
func HashColumn(canonical []byte) uint64 {
	return xxh3.Hash(canonical)
}

// AppendGroupPrefix appends the prefix of all keys of a table group.
func AppendGroupPrefix(key []byte, groupID uint32) []byte {
	return binary.BigEndian.AppendUint32(key, groupID)
}

// GetGroupID returns the table group of key, which must hold a group prefix.
func GetGroupID(key []byte) uint32 {
	return binary.BigEndian.Uint32(key)
}

// GetGroupSpan returns the half-open span of all keys of a table group.
func GetGroupSpan(groupID uint32) (start, end []byte) {
	return AppendGroupPrefix(nil, groupID), AppendGroupPrefix(nil, groupID+1)
}

// GetHashBits returns the stored width of the hash of column columnIndex.
func GetHashBits(layout *protocol.KeyLayout, columnIndex int) int {
	if columnIndex == int(layout.ColumnCount)-1 {
		return int(layout.LastHashBits)
	}
	return 64
}

// AppendHash appends the stored form of the hash of column columnIndex.
func AppendHash(key []byte, layout *protocol.KeyLayout, columnIndex int, hash uint64) []byte {
	bitCount := GetHashBits(layout, columnIndex)
	length := len(key) + (bitCount+7)/8
	return binary.BigEndian.AppendUint64(key, hash>>(64-bitCount)<<(64-bitCount))[:length]
}

// GetPrefixLength returns the length of the group id and the first columnCount hashes.
func GetPrefixLength(layout *protocol.KeyLayout, columnCount int) int {
	if columnCount == 0 {
		return GroupPrefixLength
	}
	return GroupPrefixLength + (columnCount-1)*hashLength + (GetHashBits(layout, columnCount-1)+7)/8
}

// GetVectorLength returns the length of the whole routing prefix.
func GetVectorLength(layout *protocol.KeyLayout) int {
	return GetPrefixLength(layout, int(layout.ColumnCount))
}

// GetPrefixEnd returns the smallest key above all keys that start with prefix.
// It returns nil if prefix has only 0xff bytes, which no group prefix has.
func GetPrefixEnd(prefix []byte) []byte {
	for index := len(prefix) - 1; index >= 0; index-- {
		if prefix[index] != 0xff {
			// The result keeps a whole group prefix, so that it is a valid boundary.
			end := make([]byte, max(index+1, min(len(prefix), GroupPrefixLength)))
			copy(end, prefix[:index+1])
			end[index]++
			return end
		}
	}
	return nil
}

// NormalizeBoundary removes trailing zero bytes after the group prefix. Both
// forms separate the same rows, so boundaries are compared in this form.
func NormalizeBoundary(key []byte) []byte {
	return key[:GroupPrefixLength+len(bytes.TrimRight(key[GroupPrefixLength:], "\x00"))]
}

// DividePrefix returns the normalized inner boundaries that cut the keys under
// prefix into pieceCount equal ranges of the next column's hash. prefix holds
// the group id and columnCount hashes. There are fewer pieces if the next hash
// has fewer values, and none if prefix is a whole vector.
func DividePrefix(layout *protocol.KeyLayout, prefix []byte, columnCount, pieceCount int) [][]byte {
	if columnCount >= int(layout.ColumnCount) {
		return nil
	}
	if bitCount := GetHashBits(layout, columnCount); bitCount < 31 {
		pieceCount = min(pieceCount, 1<<bitCount)
	}
	var boundaries [][]byte
	for index := 1; index < pieceCount; index++ {
		hash, _ := bits.Div64(uint64(index), 0, uint64(pieceCount))
		boundaries = append(boundaries, NormalizeBoundary(AppendHash(bytes.Clone(prefix), layout, columnCount, hash)))
	}
	return boundaries
}

// FormatBoundary renders a boundary of groupID as "min", "max" or hexadecimal
// hashes separated by "/".
func FormatBoundary(groupID uint32, key []byte) string {
	if GetGroupID(key) != groupID {
		return "max"
	}
	var hashes []string
	for rest := key[GroupPrefixLength:]; len(rest) > 0; rest = rest[min(hashLength, len(rest)):] {
		hashes = append(hashes, hex.EncodeToString(rest[:min(hashLength, len(rest))]))
	}
	if len(hashes) == 0 {
		return "min"
	}
	return strings.Join(hashes, "/")
}
