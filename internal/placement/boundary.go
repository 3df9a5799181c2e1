package placement

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/hotsplit/hotsplit/internal/hashvector"
	"github.com/hotsplit/hotsplit/internal/protocol"
)

// span is the half-open key range of the hash vectors under one prefix, in
// normalized boundaries.
type span struct {
	start, end []byte
}

func getPrefixSpan(layout *protocol.KeyLayout, prefix []byte, columnCount int) span {
	// No key has the padding bits of a truncated hash set.
	last := bytes.Clone(prefix)
	if columnCount > 0 {
		last[len(last)-1] |= 1<<(-hashvector.GetHashBits(layout, columnCount-1)&7) - 1
	}
	end := hashvector.GetPrefixEnd(last)
	if len(end) <= hashvector.GroupPrefixLength {
		_, end = hashvector.GetGroupSpan(hashvector.GetGroupID(prefix))
	}
	return span{hashvector.NormalizeBoundary(prefix), end}
}

func (s span) containsKey(key []byte) bool {
	return bytes.Compare(s.start, key) <= 0 && bytes.Compare(key, s.end) < 0
}

func (s span) containsPartition(descriptor *protocol.Descriptor) bool {
	return bytes.Compare(s.start, descriptor.Start) <= 0 && bytes.Compare(descriptor.End, s.end) <= 0
}

// isInnerKey reports whether a split of the partition can cut at key.
func isInnerKey(descriptor *protocol.Descriptor, key []byte) bool {
	return bytes.Compare(descriptor.Start, key) < 0 && bytes.Compare(key, descriptor.End) < 0
}

// readHash returns the hash that follows prefix in a boundary.
func readHash(boundary, prefix []byte) uint64 {
	var padded [8]byte
	copy(padded[:], boundary[len(prefix):])
	return binary.BigEndian.Uint64(padded[:])
}

// divideRange returns the boundaries that cut the partition's keys under prefix
// into up to pieceCount equal ranges of the next column's hash. prefix holds the
// group id and columnCount hashes.
func divideRange(descriptor *protocol.Descriptor, prefix []byte, columnCount, pieceCount int) [][]byte {
	if columnCount >= int(descriptor.Layout.ColumnCount) || pieceCount < 2 {
		return nil
	}
	firstHash, lastHash := uint64(0), uint64(math.MaxUint64)
	if bytes.HasPrefix(descriptor.Start, prefix) {
		firstHash = readHash(descriptor.Start, prefix)
	}
	if bytes.HasPrefix(descriptor.End, prefix) {
		lastHash = max(1, readHash(descriptor.End, prefix)) - 1
	}
	if lastHash <= firstHash {
		return nil
	}
	step := (lastHash-firstHash)/uint64(pieceCount) + 1
	var keys [][]byte
	previous := hashvector.NormalizeBoundary(prefix)
	for index := uint64(1); index < uint64(pieceCount) && index*step <= lastHash-firstHash; index++ {
		key := hashvector.NormalizeBoundary(hashvector.AppendHash(bytes.Clone(prefix), descriptor.Layout, columnCount, firstHash+index*step))
		if isInnerKey(descriptor, key) && !bytes.Equal(key, previous) {
			keys, previous = append(keys, key), key
		}
	}
	return keys
}

// getEnclosingValue returns the first-column prefix inside which the partition
// starts, or nil if it starts between two first-column values.
func getEnclosingValue(descriptor *protocol.Descriptor) []byte {
	// Only a last hash is truncated, so a first hash that another follows is whole.
	if length := hashvector.GroupPrefixLength + 8; len(descriptor.Start) > length {
		return descriptor.Start[:length]
	}
	return nil
}

// isInitialBoundary reports whether key is one of the boundaries that PlaceGroup
// creates.
func isInitialBoundary(layout *protocol.KeyLayout, group Group, key []byte) bool {
	if len(key) > hashvector.GetPrefixLength(layout, 1) || group.InitialPartitionCount < 2 {
		return false
	}
	pieceCount := uint64(group.InitialPartitionCount)
	bitCount := hashvector.GetHashBits(layout, 0)
	if bitCount < 31 {
		pieceCount = min(pieceCount, 1<<bitCount)
	}
	// Boundaries are rounded down, so only the first multiple at or above the
	// key's hash can produce it.
	hash := readHash(key, key[:hashvector.GroupPrefixLength])
	index, remainder := bits.Mul64(hash, pieceCount)
	if remainder != 0 {
		index++
	}
	if index == pieceCount {
		return false
	}
	boundaryHash, _ := bits.Div64(index, 0, pieceCount)
	return boundaryHash>>(64-bitCount) == hash>>(64-bitCount)
}
