package placement

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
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

// valuePrefixLength is the length of the group id and a first hash that another follows.
const valuePrefixLength = hashvector.GroupPrefixLength + 8

// getValueSpan returns the span of a first-column value in a layout of several columns.
func getValueSpan(prefix []byte) span {
	return getPrefixSpan(nil, prefix, 0) // Only a last hash has padding bits.
}

// listInnerKeys returns the split keys that isolate the span within the partition.
func (s span) listInnerKeys(descriptor *protocol.Descriptor) [][]byte {
	return slices.DeleteFunc([][]byte{s.start, s.end}, func(key []byte) bool { return !isInnerKey(descriptor, key) })
}

// findContainingValue returns the prefix of the first-column value that contains the whole
// partition and can be cut on a second column, or nil.
func findContainingValue(descriptor *protocol.Descriptor) []byte {
	prefix := make([]byte, valuePrefixLength)
	copy(prefix, descriptor.Start)
	if descriptor.Layout.GetColumnCount() < 2 || !getValueSpan(prefix).containsPartition(descriptor) {
		return nil
	}
	return prefix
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

// getHashRange returns the closed range of the hashes that follow prefix in the partition.
func getHashRange(descriptor *protocol.Descriptor, prefix []byte) (firstHash, lastHash uint64) {
	lastHash = math.MaxUint64
	if bytes.HasPrefix(descriptor.Start, prefix) {
		firstHash = readHash(descriptor.Start, prefix)
	}
	if bytes.HasPrefix(descriptor.End, prefix) {
		lastHash = max(1, readHash(descriptor.End, prefix)) - 1
	}
	return firstHash, lastHash
}

// getHashShare returns the fraction of the keys under prefix that the partition, which overlaps them, owns.
func getHashShare(descriptor *protocol.Descriptor, prefix []byte) float64 {
	firstHash, lastHash := getHashRange(descriptor, prefix)
	return max(0, float64(lastHash)-float64(firstHash)) / math.MaxUint64
}

// divideRange returns the boundaries that cut the partition's keys under prefix
// into up to pieceCount equal ranges of the next column's hash. prefix holds the
// group id and columnCount hashes.
func divideRange(descriptor *protocol.Descriptor, prefix []byte, columnCount, pieceCount int) [][]byte {
	if columnCount >= int(descriptor.Layout.ColumnCount) || pieceCount < 2 {
		return nil
	}
	firstHash, lastHash := getHashRange(descriptor, prefix)
	if lastHash <= firstHash {
		return nil
	}
	step := (lastHash-firstHash)/uint64(pieceCount) + 1
	var keys [][]byte
	previous := hashvector.NormalizeBoundary(prefix)
	for index := uint64(1); index < uint64(pieceCount) && index*step <= lastHash-firstHash; index++ {
		key := hashvector.NormalizeBoundary(
			hashvector.AppendHash(bytes.Clone(prefix), descriptor.Layout, columnCount, firstHash+index*step))
		if isInnerKey(descriptor, key) && !bytes.Equal(key, previous) {
			keys, previous = append(keys, key), key
		}
	}
	return keys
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
