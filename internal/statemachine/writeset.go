package statemachine

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hotsplit/hotsplit/internal/mutation"
)

// maxRetainedWrites limits the buffers that a writeSet keeps between runs.
const maxRetainedWrites = 1024

// writeSet holds the row writes of one run of requests on top of the database.
// Only the last write of each key reaches Pebble, so a hot row costs one
// memtable entry for each run instead of one for each request.
type writeSet struct {
	mutation.Buffer[int64] // Each write is annotated with its change in stored bytes.
	db                     *pebble.DB

	iterator *pebble.Iterator // Reused for all point reads of a run.
	values   []byte           // Copies of the values that the current request has read.

	// Scans need the pending writes in key order. They are rare, so this batch
	// is filled on demand, with Writes[:indexedCount].
	indexedBatch *pebble.Batch
	indexedCount int
}

// get returns the value at key, or nil. It is valid until the next request.
func (w *writeSet) get(key []byte) (value []byte, err error) {
	if index := w.Find(key); index >= 0 {
		return w.Writes[index].Value, nil
	}
	if w.iterator == nil {
		if w.iterator, err = w.db.NewIter(&pebble.IterOptions{UseL6Filters: true}); err != nil {
			return nil, err
		}
	}
	if value, err = seekValue(w.iterator, key); len(value) == 0 {
		return value, err
	}
	if len(value) > cap(w.values)-len(w.values) {
		w.values = make([]byte, 0, max(len(value), 16<<10))
	}
	offset := len(w.values)
	w.values = append(w.values, value...)
	return w.values[offset:len(w.values):len(w.values)], nil
}

// seekValue returns the value at key, or nil. It is valid until iterator moves.
func seekValue(iterator *pebble.Iterator, key []byte) ([]byte, error) {
	// With the default comparer, a key is its own prefix.
	if !iterator.SeekPrefixGE(key) {
		return nil, iterator.Error()
	}
	return getValue(iterator)
}

// getValue returns the current value of iterator, which is not nil even if it is empty.
func getValue(iterator *pebble.Iterator) ([]byte, error) {
	value, err := iterator.ValueAndErr()
	if value == nil && err == nil {
		value = []byte{}
	}
	return value, err
}

// newIterator returns an iterator that sees the pending writes. A request must
// call it before its first write, because Truncate cannot undo what it copies.
func (w *writeSet) newIterator() (*pebble.Iterator, error) {
	if w.indexedBatch == nil {
		w.indexedBatch = w.db.NewIndexedBatch()
	}
	if err := addWrites(w.indexedBatch, w.Writes[w.indexedCount:]); err != nil {
		return nil, err
	}
	w.indexedCount = len(w.Writes)
	return w.indexedBatch.NewIter(&pebble.IterOptions{UseL6Filters: true})
}

func addWrites(batch *pebble.Batch, writes []mutation.Write[int64]) (err error) {
	for index := 0; index < len(writes) && err == nil; index++ {
		switch pending := &writes[index]; {
		case pending.IsSuperseded:
		case pending.Value == nil:
			err = batch.Delete(pending.Key, nil)
		default:
			err = batch.Set(pending.Key, pending.Value, nil)
		}
	}
	return err
}

// flush moves the writes to batch and ends the run.
func (w *writeSet) flush(batch *pebble.Batch) error {
	err := addWrites(batch, w.Writes)
	if w.iterator != nil {
		err = errors.Join(err, w.iterator.Close())
	}
	if w.indexedBatch != nil {
		err = errors.Join(err, w.indexedBatch.Close())
	}
	w.iterator, w.indexedBatch, w.indexedCount = nil, nil, 0
	if cap(w.Writes) > maxRetainedWrites {
		w.Buffer = mutation.Buffer[int64]{}
	} else {
		w.Truncate(0)
	}
	return err
}
