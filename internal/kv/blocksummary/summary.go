// Package blocksummary proves a key absent from a block of a Pebble table without reading
// the block, for keys that ascend, such as new order ids. It also finds the blocks with a seller's
// newest orders.
//
// A series is the keys of one table or index that share all hashes but the last: for
// example, one seller's orders. A block's summary holds the largest key of each of its
// series, and is stored in the table's index. It takes about 30 bytes for a block, where a
// Bloom filter takes 10 bits for each key. See journal/table-layout.md.
//
// A block with many series has only a few rows of each, under a few of its hash vectors. Its
// summary is a Bloom filter of those vectors instead.
//
// A summary records how it divided the keys, so a wrong layout makes it useless but never
// wrong. The encoding is part of the on-disk format; a change needs a new propertyName.
//
//	summary: prefix length | vector length | series ...
//	      or vectorFilterMarker | vector length | bits
//	series:  series hash | shared length | rest length | rest
//
// The bound of a series is the first maxBoundBytes of its largest key columns. It is stored as the
// length that it shares with the previous bound, and the rest. An empty summary excludes nothing.
package blocksummary

import (
	"bytes"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

const (
	propertyName = "hotsplit.bounds"

	summaryHeaderBytes = 2
	seriesHeaderBytes  = 3
	maxBoundBytes      = 64

	vectorFilterMarker = 0xff
	vectorProbeCount   = 5
)

// keyFormat locates the last hash of a key, at [prefixLength, vectorLength).
type keyFormat struct{ prefixLength, vectorLength int }

// splitKey returns the parts of key before and after the last hash. Those that a short key lacks are empty.
func (f keyFormat) splitKey(key []byte) (prefix, indexID, columns []byte) {
	suffix := key[min(f.vectorLength, len(key)):]
	indexID = truncateBytes(suffix, rowcodec.IndexIDLength)
	return truncateBytes(key, f.prefixLength), indexID, suffix[len(indexID):]
}

func truncateBytes(value []byte, maxLength int) []byte { return value[:min(len(value), maxLength)] }

func hashSeries(prefix, indexID []byte) byte { return byte(xxh3.HashSeed(indexID, xxh3.Hash(prefix))) }

func (f keyFormat) hashVector(key []byte) uint64 {
	return xxh3.Hash(truncateBytes(key, f.vectorLength))
}

// locateBit returns a bit of a vector's hash in a filter of byteCount bytes.
func locateBit(hash uint64, probeIndex, byteCount int) (byteIndex int, mask byte) {
	bit := uint64(uint32(hash)+uint32(probeIndex)*uint32(hash>>32)) * uint64(8*byteCount) >> 32
	return int(bit / 8), 1 << (bit % 8)
}

// mayContainKey returns false only if the block of summary does not have key, nor a larger key
// with the same first sharedLength bytes.
func mayContainKey(summary, key []byte, sharedLength int) bool {
	if len(summary) <= summaryHeaderBytes {
		return true
	}
	format, body := keyFormat{int(summary[0]), int(summary[1])}, summary[summaryHeaderBytes:]
	switch {
	case sharedLength < format.vectorLength+rowcodec.IndexIDLength:
		return true
	case summary[0] == vectorFilterMarker:
		return mayContainVector(body, format.hashVector(key))
	}
	prefix, indexID, columns := format.splitKey(key)
	return findBound(body, hashSeries(prefix, indexID), func(b bound) bool { return b.mayReach(columns) })
}

func mayContainVector(bits []byte, hash uint64) bool {
	for probeIndex := range vectorProbeCount {
		if byteIndex, mask := locateBit(hash, probeIndex, len(bits)); bits[byteIndex]&mask == 0 {
			return false
		}
	}
	return true
}

// findBound reports whether isMatch accepts the bound of a series with seriesHash, or encoded is malformed.
func findBound(encoded []byte, seriesHash byte, isMatch func(bound) bool) bool {
	for current := (bound{}); len(encoded) > 0; {
		if len(encoded) < seriesHeaderBytes || len(encoded) < seriesHeaderBytes+int(encoded[2]) || int(encoded[1]) > current.length {
			return true
		}
		sharedLength, rest := int(encoded[1]), encoded[seriesHeaderBytes:][:encoded[2]]
		current.length = sharedLength + copy(current.buffer[sharedLength:], rest)
		if encoded[0] == seriesHash && isMatch(current) {
			return true
		}
		encoded = encoded[seriesHeaderBytes+len(rest):]
	}
	return false
}

// bound is passed by value so that it stays on the stack.
type bound struct {
	buffer [maxBoundBytes]byte
	length int
}

func (b *bound) getBytes() []byte { return b.buffer[:b.length] }

// mayReach reports whether the series may have key columns at or above columns.
func (b *bound) mayReach(columns []byte) bool {
	return bytes.Compare(truncateBytes(columns, maxBoundBytes), b.getBytes()) <= 0
}

// property has the methods that the package's filters share.
type property struct{}

// Name implements pebble.BlockPropertyFilter.
func (property) Name() string { return propertyName }

// SyntheticSuffixIntersects implements pebble.BlockPropertyFilter.
func (property) SyntheticSuffixIntersects(_, _ []byte) (bool, error) { return true, nil }

// Filter is a pebble.BlockPropertyFilter that skips the blocks which have neither Key nor a key from
// Start on with the same first SharedLength bytes as Start.
//
// An iterator with a Filter is right only about those keys. It needs an upper bound just after them, or it
// would read the next block that is not skipped. The fields may change together with that bound: a seek then
// starts afresh, and no table or index block was skipped, since their summaries are empty.
type Filter struct {
	property
	Key          []byte
	Start        []byte // Nil matches no key.
	SharedLength int
}

// Intersects implements pebble.BlockPropertyFilter.
func (f *Filter) Intersects(summary []byte) (bool, error) {
	return mayContainKey(summary, f.Key, math.MaxInt) ||
		f.Start != nil && mayContainKey(summary, f.Start, f.SharedLength), nil
}
