package ingest

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
)

// pairRefBytes is the size of a pairRef.
const pairRefBytes = 32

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
	var prefix [16]byte
	copy(prefix[:], key)
	b.refs = append(b.refs, pairRef{
		high: binary.BigEndian.Uint64(prefix[:]), low: binary.BigEndian.Uint64(prefix[8:]),
		offset: len(b.data), keyLength: uint32(len(key)), valueLength: uint32(len(header) + len(body)),
	})
	b.data = append(append(append(b.data, key...), header...), body...)
}

func (b *pairBuffer) getSizeBytes() int { return len(b.data) + len(b.refs)*pairRefBytes }

func (b *pairBuffer) getKey(ref pairRef) []byte {
	return b.data[ref.offset : ref.offset+int(ref.keyLength)]
}

// drain calls visit for each pair in key order, equal keys in the order of add, and empties the buffer.
func (b *pairBuffer) drain(visit func(key, value []byte) error) (err error) {
	slices.SortFunc(b.refs, func(left, right pairRef) int {
		if left.high != right.high {
			return cmp.Compare(left.high, right.high)
		} else if left.low != right.low {
			return cmp.Compare(left.low, right.low)
		}
		return cmp.Or(bytes.Compare(b.getKey(left), b.getKey(right)), cmp.Compare(left.offset, right.offset))
	})
	for index := 0; index < len(b.refs) && err == nil; index++ {
		ref := b.refs[index]
		valueOffset := ref.offset + int(ref.keyLength)
		err = visit(b.getKey(ref), b.data[valueOffset:valueOffset+int(ref.valueLength)])
	}
	b.data, b.refs = b.data[:0], b.refs[:0]
	return err
}
