package mutation

import (
	"bytes"
	"unsafe"
)

const (
	// maxUnindexedWrites is the size up to which a linear search beats a map.
	maxUnindexedWrites = 12
	// A map that once had over maxSparseness times its entries is dropped, because it is slow to search and to clear.
	maxSparseness = 16
)

// Write is a pending change of one key, with the caller's annotation.
type Write[Annotation any] struct {
	Key, Value   []byte // A nil Value deletes the key.
	Annotation   Annotation
	Previous     int // The index of the write that this one supersedes, or -1.
	IsSuperseded bool
}

// Buffer is a log of pending writes that can be read by key and undone. The
// zero value is empty.
type Buffer[Annotation any] struct {
	Writes []Write[Annotation] // Read-only for callers.

	// latest maps keys to indexes into Writes while there are more than
	// maxUnindexedWrites. The strings alias the writes' keys.
	latest          map[string]int
	maxIndexedCount int // The largest size that latest has had before a call of Truncate.
}

// Find returns the index of the latest write of key, or -1.
func (b *Buffer[Annotation]) Find(key []byte) int {
	if len(b.Writes) > maxUnindexedWrites {
		if index, ok := b.latest[string(key)]; ok {
			return index
		}
		return -1
	}
	index := len(b.Writes) - 1
	for index >= 0 && !bytes.Equal(b.Writes[index].Key, key) {
		index--
	}
	return index
}

// Add appends a write. It retains key and value, which must not change.
func (b *Buffer[Annotation]) Add(key, value []byte, annotation Annotation) {
	previous := b.Find(key)
	if previous >= 0 {
		b.Writes[previous].IsSuperseded = true
	}
	b.Writes = append(b.Writes, Write[Annotation]{Key: key, Value: value, Annotation: annotation, Previous: previous})
	switch count := len(b.Writes); {
	case count > maxUnindexedWrites+1:
		b.indexWrite(count - 1)
	case count == maxUnindexedWrites+1:
		if b.latest == nil {
			b.latest = map[string]int{}
		}
		for index := range count {
			b.indexWrite(index)
		}
	}
}

func (b *Buffer[Annotation]) indexWrite(index int) {
	key := b.Writes[index].Key
	b.latest[unsafe.String(unsafe.SliceData(key), len(key))] = index
}

// Truncate undoes all but the first count writes.
func (b *Buffer[Annotation]) Truncate(count int) {
	staysIndexed := count > maxUnindexedWrites
	b.maxIndexedCount = max(b.maxIndexedCount, len(b.latest))
	for index := len(b.Writes) - 1; index >= count; index-- {
		undone := &b.Writes[index]
		if undone.Previous >= 0 {
			b.Writes[undone.Previous].IsSuperseded = false
		}
		if staysIndexed && undone.Previous >= 0 {
			b.indexWrite(undone.Previous)
		} else if staysIndexed {
			delete(b.latest, string(undone.Key))
		}
	}
	if !staysIndexed && len(b.Writes) > maxUnindexedWrites {
		if clear(b.latest); len(b.Writes)*maxSparseness < b.maxIndexedCount {
			b.latest, b.maxIndexedCount = nil, 0
		}
	}
	clear(b.Writes[count:])
	b.Writes = b.Writes[:count]
}
