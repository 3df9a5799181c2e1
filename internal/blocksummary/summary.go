// Package blocksummary proves a key absent from a block of a Pebble table without reading
// the block, for keys that ascend, such as new order ids.
//
// A series is the keys of one table or index that share all hashes but the last: for
// example, one seller's orders. A block's summary holds the largest key of each of its
// series, and is stored in the table's index. It takes about 16 bytes for a block, where a
// Bloom filter takes 10 bits for each key. See journal/table-layout.md.
//
// A summary records how it divided the keys, so a wrong layout makes it useless but never
// wrong. The encoding is part of the on-disk format; a change needs a new propertyName.
//
//	summary: prefix length | vector length | series ...
//	series:  fingerprint | shared length | bound length | bound
//
// The key columns of a series start with the same "shared length" bytes, which the
// fingerprint covers. The bound is the maximum of the maxBoundBytes that follow them.
// An empty summary excludes nothing.
package blocksummary

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"github.com/hotsplit/hotsplit/internal/rowcodec"
)

const (
	propertyName = "hotsplit.series"

	summaryHeaderBytes = 2
	seriesHeaderBytes  = 3
	maxSharedBytes     = 255
	maxBoundBytes      = 8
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

func computeFingerprint(prefix, indexID, shared []byte) byte {
	return byte(xxh3.HashSeed(shared, xxh3.HashSeed(indexID, xxh3.Hash(prefix))))
}

// mayContainKey returns false only if the block of summary does not have key.
func mayContainKey(summary, key []byte) bool {
	if len(summary) < summaryHeaderBytes {
		return true
	}
	prefix, indexID, columns := keyFormat{int(summary[0]), int(summary[1])}.splitKey(key)
	for rest := summary[summaryHeaderBytes:]; len(rest) > 0; {
		if len(rest) < seriesHeaderBytes || len(rest) < seriesHeaderBytes+int(rest[2]) {
			return true
		}
		fingerprint, sharedLength, bound := rest[0], int(rest[1]), rest[seriesHeaderBytes:][:rest[2]]
		if len(columns) >= sharedLength &&
			bytes.Compare(truncateBytes(columns[sharedLength:], maxBoundBytes), bound) <= 0 &&
			computeFingerprint(prefix, indexID, columns[:sharedLength]) == fingerprint {
			return true
		}
		rest = rest[seriesHeaderBytes+len(bound):]
	}
	return false
}

// Filter is a pebble.BlockPropertyFilter that skips the blocks which have none of Keys.
//
// An iterator with a Filter is right only about those keys. It needs an upper bound just
// after the key that it seeks, or it would read the next block that is not skipped.
type Filter struct {
	Keys [][]byte // Must not change while an iterator uses the Filter.
}

// Name implements pebble.BlockPropertyFilter.
func (*Filter) Name() string { return propertyName }

// Intersects implements pebble.BlockPropertyFilter.
func (f *Filter) Intersects(summary []byte) (bool, error) {
	for _, key := range f.Keys {
		if mayContainKey(summary, key) {
			return true, nil
		}
	}
	return false, nil
}

// SyntheticSuffixIntersects implements pebble.BlockPropertyFilter.
func (*Filter) SyntheticSuffixIntersects(_, _ []byte) (bool, error) { return true, nil }
