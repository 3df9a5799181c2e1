package statemachine

import (
	"bytes"
	"errors"
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/mutation"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

// maxRetainedWrites limits the buffers that a writeSet keeps between runs.
const maxRetainedWrites = 8192

// writeSet holds the row writes of one run of requests on top of the database.
// Only the last write of each key reaches Pebble, so a hot row costs one
// memtable entry for each run instead of one for each request.
type writeSet struct {
	mutation.Buffer[writeOrigin]
	reader storage.KeyReader

	values []byte // Copies of the values that the current request has read.

	sorted []*mutation.Write[writeOrigin] // A buffer of flush.

	// Scans need the pending writes in key order. They are rare, so this batch
	// is filled on demand, with Writes[:indexedCount].
	indexedBatch *storage.Batch
	indexedCount int
}

// get returns the value at key, or nil. It is valid until the next request.
func (w *writeSet) get(state *State, key []byte) (value []byte, err error) {
	if index := w.Find(key); index >= 0 {
		return w.Writes[index].Value, nil
	}
	if _, isHit := state.rows.get(key, func(cached []byte) { value = w.copyValue(cached) }); isHit {
		return value, nil
	}
	value, err = w.reader.GetValue(key)
	return w.copyValue(value), err
}

// copyValue returns a copy of value, which is nil only if value is.
func (w *writeSet) copyValue(value []byte) []byte {
	if value == nil {
		return nil
	}
	if len(value) >= cap(w.values)-len(w.values) {
		w.values = make([]byte, 0, max(len(value), 16<<10))
	}
	offset := len(w.values)
	w.values = append(w.values, value...)
	return w.values[offset:len(w.values):len(w.values)]
}

// newIterator returns an iterator that sees the pending writes. A request must
// call it before its first write, because Truncate cannot undo what it copies.
func (w *writeSet) newIterator() (*storage.Iterator, error) {
	if w.indexedBatch == nil {
		w.indexedBatch = w.reader.Database.NewIndexedBatch()
	}
	for ; w.indexedCount < len(w.Writes); w.indexedCount++ {
		if err := addWrite(w.indexedBatch, &w.Writes[w.indexedCount]); err != nil {
			return nil, err
		}
	}
	return storage.NewIterator(w.indexedBatch)
}

func addWrite(batch *storage.Batch, pending *mutation.Write[writeOrigin]) error {
	switch {
	case pending.IsSuperseded:
		return nil
	case pending.Value == nil:
		return batch.Delete(pending.Key, nil)
	}
	return batch.Set(pending.Key, pending.Value, nil)
}

// flush moves the writes to batch and ends the run.
func (w *writeSet) flush(batch *storage.Batch) (err error) {
	// In key order, each search of the memtable finds most of its path in the processor's cache.
	for index := range w.Writes {
		if pending := &w.Writes[index]; !pending.IsSuperseded {
			w.sorted = append(w.sorted, pending)
		}
	}
	slices.SortFunc(w.sorted, func(left, right *mutation.Write[writeOrigin]) int { return bytes.Compare(left.Key, right.Key) })
	for _, pending := range w.sorted {
		if err == nil {
			err = addWrite(batch, pending)
		}
	}
	clear(w.sorted)
	w.sorted = w.sorted[:0]
	err = errors.Join(err, w.reader.Close())
	if w.indexedBatch != nil {
		err = errors.Join(err, w.indexedBatch.Close())
	}
	w.indexedBatch, w.indexedCount = nil, 0
	if cap(w.Writes) > maxRetainedWrites {
		w.Buffer, w.sorted = mutation.Buffer[writeOrigin]{}, nil
	} else {
		w.Truncate(0)
	}
	return err
}
