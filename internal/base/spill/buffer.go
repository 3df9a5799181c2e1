package spill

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
	// maxPrefixOffset ends the sorting by prefixes, which never separates equal keys.
	maxPrefixOffset = 4 * prefixBytes
	// Below minRadixCount refs, comparisons cost less than a pass over 256 buckets.
	minRadixCount = 48
)

// Buffer sorts keys with their values in memory. It holds no pointers for the collector to follow.
type Buffer struct {
	data []byte
	refs []pairRef
	// compare and onStep are as in Options.
	compare func(left, right []byte) int
	onStep  func() error
	// stepError ends a sort.
	stepError error
}

// pairRef locates a key, which its value follows, in Buffer.data.
type pairRef struct {
	high, low              uint64 // The key's first bytes, which decide most comparisons without a cache miss.
	offset                 int
	keyLength, valueLength uint32
}

// Add copies key, and a value that consists of header and body.
func (b *Buffer) Add(key, header, body []byte) {
	ref := pairRef{offset: len(b.data), keyLength: uint32(len(key)), valueLength: uint32(len(header) + len(body))}
	if b.compare == nil {
		ref.high, ref.low = readPrefix(key)
	}
	b.refs, b.data = append(growByDoubling(b.refs, 1), ref), growByDoubling(b.data, len(key)+len(header)+len(body))
	b.data = append(append(append(b.data, key...), header...), body...)
}

// readPrefix pads a short key with zeros.
func readPrefix(key []byte) (high, low uint64) {
	if len(key) < prefixBytes {
		var padded [prefixBytes]byte
		copy(padded[:], key)
		key = padded[:]
	}
	return binary.BigEndian.Uint64(key), binary.BigEndian.Uint64(key[8:])
}

// growByDoubling copies a large slice a fifth as often as append does.
func growByDoubling[T any](elements []T, addedCount int) []T {
	if cap(elements)-len(elements) >= addedCount {
		return elements
	}
	return append(make([]T, 0, max(2*cap(elements), len(elements)+addedCount)), elements...)
}

// GetSizeBytes returns the used part of the memory.
func (b *Buffer) GetSizeBytes() int { return len(b.data) + len(b.refs)*pairRefBytes }

func (b *Buffer) getCapacityBytes() int { return cap(b.data) + cap(b.refs)*pairRefBytes }

func (b *Buffer) freeMemory() { b.data, b.refs = nil, nil }

func (b *Buffer) getKey(ref pairRef) []byte {
	return b.data[ref.offset : ref.offset+int(ref.keyLength)]
}

// Drain calls visit for each pair in key order, equal keys in the order of add, and empties the buffer.
func (b *Buffer) Drain(visit func(key, value []byte) error) (err error) {
	b.sortRefs(b.refs, 0)
	err, b.stepError = b.stepError, nil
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

// sortRefs sorts keys that are equal before keyOffset, where their prefixes start. It sorts the prefixes first, which takes
// linear time if the rows came in key order, and then each range of equal ones by the next bytes.
func (b *Buffer) sortRefs(refs []pairRef, keyOffset int) {
	if !slices.IsSortedFunc(refs, comparePrefixes) {
		b.sortByPrefix(refs, 0)
	}
	compareRefs := func(left, right pairRef) int {
		if !b.countStep() {
			return 0
		}
		return cmp.Or(compareKeys(b.compare, b.getKey(left), b.getKey(right)), left.offset-right.offset)
	}
	keyOffset += prefixBytes
	for start, end := 0, 0; start < len(refs); start = end {
		for end++; end < len(refs) && refs[start].high == refs[end].high && refs[start].low == refs[end].low; {
			end++
		}
		equal := refs[start:end]
		if len(equal) == 1 {
			continue
		} else if b.compare != nil || keyOffset >= maxPrefixOffset {
			slices.SortFunc(equal, compareRefs)
			continue
		}
		for index := range equal {
			key := b.getKey(equal[index])
			equal[index].high, equal[index].low = readPrefix(key[min(len(key), keyOffset):])
		}
		b.sortRefs(equal, keyOffset)
	}
}

func compareKeys(compare func(left, right []byte) int, left, right []byte) int {
	if compare != nil {
		return compare(left, right)
	}
	return bytes.Compare(left, right)
}

// countStep reports whether the sort may continue.
func (b *Buffer) countStep() bool {
	if b.onStep != nil && b.stepError == nil {
		b.stepError = b.onStep()
	}
	return b.stepError == nil
}

func (r *pairRef) getPrefixByte(position int) byte {
	if position < 8 {
		return byte(r.high >> (56 - 8*position))
	}
	return byte(r.low >> (120 - 8*position))
}

// sortByInsertion sorts a few refs by their prefixes, without the calls of a generic sort.
func sortByInsertion(refs []pairRef) {
	for sortedCount := 1; sortedCount < len(refs); sortedCount++ {
		ref, index := refs[sortedCount], sortedCount
		for ; index > 0 && (ref.high < refs[index-1].high || ref.high == refs[index-1].high && ref.low < refs[index-1].low); index-- {
			refs[index] = refs[index-1]
		}
		refs[index] = ref
	}
}

// sortByPrefix is a radix sort in place, of refs whose prefixes are equal before position. The prefixes are mostly hashes.
func (b *Buffer) sortByPrefix(refs []pairRef, position int) {
	if len(refs) < 2 || position == prefixBytes || !b.countStep() {
		return
	}
	if len(refs) < minRadixCount {
		sortByInsertion(refs)
		return
	}
	var next, ends [256]int
	for index := range refs {
		ends[refs[index].getPrefixByte(position)]++
	}
	if ends[refs[0].getPrefixByte(position)] == len(refs) {
		b.sortByPrefix(refs, position+1)
		return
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
		b.sortByPrefix(refs[start:end], position+1)
		start = end
	}
}
