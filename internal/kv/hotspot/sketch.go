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
// Invariant: the true weight of a counter's prefix is at least the sum of its recent and
// average weights, and at most its maxWeight.
type sketch struct {
	prefixLength int
	fingerprints [counterCount]uint64
	counters     [counterCount]counter
}

// weights are in load units. scan is a part of total.
type weights struct {
	total, scan float64
}

func (w weights) add(other weights) weights {
	return weights{w.total + other.total, w.scan + other.scan}
}
func (w weights) scale(factor float64) weights { return weights{w.total * factor, w.scan * factor} }

type counter struct {
	// earlierMaxWeight is maxWeight at the start of the current interval.
	maxWeight, earlierMaxWeight float64
	// recent was added in the current interval, and average before it.
	recent, average weights
	// key starts with the prefix. Its buffer is reused after an eviction.
	key []byte
}

// addKey counts key, which is at least prefixLength bytes long.
func (s *sketch) addKey(key []byte, weight weights) {
	key = key[:min(len(key), maxSampleKeyLength)]
	prefix := key[:s.prefixLength]
	fingerprint := xxh3.Hash(prefix)
	for index := range s.fingerprints {
		if match := &s.counters[index]; s.fingerprints[index] == fingerprint && bytes.HasPrefix(match.key, prefix) {
			match.maxWeight += weight.total
			match.recent = match.recent.add(weight)
			// A scan's key has no column values, so the longest key is kept.
			if len(key) > len(match.key) {
				match.key = append(match.key[:0], key...)
			}
			return
		}
	}
	lightestIndex := 0
	for index := range s.counters {
		if s.counters[index].maxWeight < s.counters[lightestIndex].maxWeight {
			lightestIndex = index
		}
	}
	evicted := &s.counters[lightestIndex]
	s.fingerprints[lightestIndex] = fingerprint
	evicted.maxWeight += weight.total
	evicted.recent, evicted.average = weight, weights{}
	evicted.key = append(evicted.key[:0], key...)
}

// endInterval multiplies the weights of earlier intervals by decayFactor, and adds the recent ones.
func (s *sketch) endInterval(decayFactor float64) {
	for index := range s.counters {
		c := &s.counters[index]
		c.maxWeight -= (1 - decayFactor) * c.earlierMaxWeight
		c.earlierMaxWeight = c.maxWeight
		c.recent, c.average = weights{}, c.recent.add(c.average.scale(decayFactor))
	}
}

// valueRise is a prefix's load units in the current interval, and the most that its load can have been before.
type valueRise struct {
	unitCount, averageLoad float64
}

// findLargestRise returns the prefix that most exceeds its average in the current interval, which has
// lasted seconds. The earlier intervals have lasted averageSeconds.
func (s *sketch) findLargestRise(seconds, averageSeconds float64) (largest valueRise) {
	for index := range s.counters {
		c := &s.counters[index]
		rise := valueRise{c.recent.total, c.earlierMaxWeight / averageSeconds}
		if rise.unitCount-rise.averageLoad*seconds > largest.unitCount-largest.averageLoad*seconds {
			largest = rise
		}
	}
	return largest
}
