package hashvector

import (
	"encoding/binary"
	"math"
	"math/bits"
	"sort"
)

// searchFanOut is the number of parts into which each step of a search divides its range.
const searchFanOut = 8

// Abbreviate returns the table group id and the top 32 bits of the first hash of key, padded with zeros.
// A smaller key never has a larger abbreviation.
func Abbreviate[Key string | []byte](key Key) uint64 {
	var prefix [8]byte
	copy(prefix[:], key)
	return binary.BigEndian.Uint64(prefix[:])
}

// SearchBoundaries returns the index of the first of some sorted boundaries for which isAfter is true, or their count.
// abbreviations holds theirs. isAfter must be true for those above key, and false for those below.
// It is called only for the boundaries that share the abbreviation of key. See journal/list-cost.md.
func SearchBoundaries(abbreviations []uint64, key []byte, isAfter func(index int) bool) int {
	abbreviation := Abbreviate(key)
	first := countBelow(abbreviations, abbreviation)
	if first == len(abbreviations) || abbreviations[first] != abbreviation {
		return first
	}
	equalCount := len(abbreviations) - first
	if abbreviation != math.MaxUint64 {
		equalCount = countBelow(abbreviations[first:], abbreviation+1)
	}
	return first + sort.Search(equalCount, func(offset int) bool { return isAfter(first + offset) })
}

// countBelow is a search whose loads of one step depend on no comparison, so their cache misses overlap.
func countBelow(sorted []uint64, limit uint64) (count int) {
	for len(sorted) > 0 {
		stride, partCount := (len(sorted)+searchFanOut-1)/searchFanOut, 0
		for index := stride - 1; index < len(sorted); index += stride {
			_, isBelow := bits.Sub64(sorted[index], limit, 0)
			partCount += int(isBelow)
		}
		start := partCount * stride
		sorted, count = sorted[start:min(start+stride-1, len(sorted))], count+start
	}
	return count
}
