package ingest

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
)

const (
	// pairRefBytes is the size of a pairRef.
	pairRefBytes = 32
	// prefixBytes hold the group id and the hash vector of two partition columns.
	prefixBytes = 16
	// Below minRadixCount refs, comparisons cost less than a pass over 256 buckets.
	minRadixCount = 48
)

// pairBuffer sorts keys with their values in memory. It holds no pointers for the collector to follow.
type pairBuffer struct {
	data []byte
	refs []pairRef
}

// pairRef locates a key, which its value follows, in pairBuffer.data.
type pairRef struct {
	high, low              uint64 // The key's first bytes, which decide most comparisons without a cache miss.
	offset                 int
	keyLength, valueLength uint32
}

// add copies key, and a value that consists of header and body.
func (b *pairBuffer) add(key, header, body []byte) {
	var prefix [prefixBytes]byte
	copy(prefix[:], key)
	b.refs, b.data = growByDoubling(b.refs, 1), growByDoubling(b.data, len(key)+len(header)+len(body))
	b.refs = append(b.refs, pairRef{
		high: binary.BigEndian.Uint64(prefix[:]), low: binary.BigEndian.Uint64(prefix[8:]),
		offset: len(b.data), keyLength: uint32(len(key)), valueLength: uint32(len(header) + len(body)),
	})
	b.data = append(append(append(b.data, key...), header...), body...)
}

// growByDoubling copies a large slice a fifth as often as append does.
func growByDoubling[T any](elements []T, addedCount int) []T {
	if cap(elements)-len(elements) >= addedCount {
		return elements
	}
	return append(make([]T, 0, max(2*cap(elements), len(elements)+addedCount)), elements...)
}

func (b *pairBuffer) getSizeBytes() int { return len(b.data) + len(b.refs)*pairRefBytes }

func (b *pairBuffer) getKey(ref pairRef) []byte {
	return b.data[ref.offset : ref.offset+int(ref.keyLength)]
}

// drain calls visit for each pair in key order, equal keys in the order of add, and empties the buffer.
func (b *pairBuffer) drain(visit func(key, value []byte) error) (err error) {
	b.sortRefs()
	for index := 0; index < len(b.refs) && err == nil; index++ {
		ref := b.refs[index]
		valueOffset := ref.offset + int(ref.keyLength)
		err = visit(b.getKey(ref), b.data[valueOffset:valueOffset+int(ref.valueLength)])
	}
	b.data, b.refs = b.data[:0], b.refs[:0]
	return err
}

func comparePrefixes(left, right pairRef) int {
	if left.high != right.high {
		return cmp.Compare(left.high, right.high)
	}
	return cmp.Compare(left.low, right.low)
}

// sortRefs sorts the prefixes first, which takes linear time if the rows came in key order.
func (b *pairBuffer) sortRefs() {
	if !slices.IsSortedFunc(b.refs, comparePrefixes) {
		sortByPrefix(b.refs, 0)
	}
	compareKeys := func(left, right pairRef) int {
		return cmp.Or(bytes.Compare(b.getKey(left), b.getKey(right)), left.offset-right.offset)
	}
	for start, end := 0, 0; start < len(b.refs); start = end {
		for end++; end < len(b.refs) && comparePrefixes(b.refs[start], b.refs[end]) == 0; {
			end++
		}
		slices.SortFunc(b.refs[start:end], compareKeys)
	}
}

func (r *pairRef) getPrefixByte(position int) byte {
	if position < 8 {
		return byte(r.high >> (56 - 8*position))
	}
	return byte(r.low >> (120 - 8*position))
}

// sortByPrefix is a radix sort in place, of refs whose prefixes are equal before position. The prefixes are mostly hashes.
func sortByPrefix(refs []pairRef, position int) {
	if len(refs) < minRadixCount || position == prefixBytes {
		slices.SortFunc(refs, comparePrefixes)
		return
	}
	var next, ends [256]int
	for index := range refs {
		ends[refs[index].getPrefixByte(position)]++
	}
	for digit := 1; digit < len(ends); digit++ {
		next[digit] = ends[digit-1]
		ends[digit] += next[digit]
	}
	start := 0
	for digit, end := range ends {
		for next[digit] < end {
			ref := &refs[next[digit]]
			target := ref.getPrefixByte(position)
			*ref, refs[next[target]] = refs[next[target]], *ref
			next[target]++
		}
		sortByPrefix(refs[start:end], position+1)
		start = end
	}
}
