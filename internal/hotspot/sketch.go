package hotspot

import (
	"bytes"

	"github.com/zeebo/xxh3"
)

// counterCount is the capacity of a sketch. Any prefix with more than
// 1/counterCount of the weight has a counter.
const counterCount = 16

// maxSampleKeyLength bounds a sketch's memory. Longer keys are cut.
const maxSampleKeyLength = 4096

// sketch is a weighted Space-Saving summary of the key prefixes of one length.
//
// Invariant: the true weight of a counter's prefix is between its
// certainWeight and its weight.
type sketch struct {
	prefixLength int
	fingerprints [counterCount]uint64
	counters     [counterCount]counter
}

type counter struct {
	weight, certainWeight float64
	// key starts with the prefix. Its buffer is reused after an eviction.
	key []byte
}

// addKey counts key, which is at least prefixLength bytes long.
func (s *sketch) addKey(key []byte, weight float64) {
	key = key[:min(len(key), maxSampleKeyLength)]
	prefix := key[:s.prefixLength]
	fingerprint := xxh3.Hash(prefix)
	for index := range s.fingerprints {
		if match := &s.counters[index]; s.fingerprints[index] == fingerprint && bytes.HasPrefix(match.key, prefix) {
			match.weight += weight
			match.certainWeight += weight
			// A scan's key has no column values, so the longest key is kept.
			if len(key) > len(match.key) {
				match.key = append(match.key[:0], key...)
			}
			return
		}
	}
	lightestIndex := 0
	for index := range s.counters {
		if s.counters[index].weight < s.counters[lightestIndex].weight {
			lightestIndex = index
		}
	}
	evicted := &s.counters[lightestIndex]
	s.fingerprints[lightestIndex] = fingerprint
	evicted.weight += weight
	evicted.certainWeight = weight
	evicted.key = append(evicted.key[:0], key...)
}

// scaleWeights multiplies every weight by factor.
func (s *sketch) scaleWeights(factor float64) {
	for index := range s.counters {
		s.counters[index].weight *= factor
		s.counters[index].certainWeight *= factor
	}
}
