package statemachine

import (
	"errors"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"
)

// maxRetainedWrites limits the buffers that a writeSet keeps between runs.
const maxRetainedWrites = 1024

// write is a pending change of one key.
type write struct {
	key, value   []byte // A nil value deletes the key.
	sizeDelta    int64
	previous     int32 // The index of the write that this one supersedes, or -1.
	isSuperseded bool
}

// writeSet holds the row writes of one run of requests on top of the database.
// Only the last write of each key reaches Pebble, so a hot row costs one
// memtable entry for each run instead of one for each request.
type writeSet struct {
	db     *pebble.DB
	writes []write
	latest map[string]int32 // Indexes into writes. The strings alias the writes' keys.

	iterator *pebble.Iterator // Reused for all point reads of a run.
	values   []byte           // Copies of the values that the current request has read.

	// Scans need the pending writes in key order. They are rare, so this batch
	// is filled on demand, with writes[:indexedCount].
	indexedBatch *pebble.Batch
	indexedCount int
}

func toString(key []byte) string {
	return unsafe.String(unsafe.SliceData(key), len(key))
}

// get returns the value at key, or nil. It is valid until the next request.
func (w *writeSet) get(key []byte) (value []byte, err error) {
	if index, ok := w.latest[string(key)]; ok {
		return w.writes[index].value, nil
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

// add retains key and value until the run ends.
func (w *writeSet) add(key, value []byte, sizeDelta int64) {
	previous, ok := w.latest[string(key)]
	if ok {
		w.writes[previous].isSuperseded = true
	} else {
		previous = -1
	}
	w.latest[toString(key)] = int32(len(w.writes))
	w.writes = append(w.writes, write{key: key, value: value, sizeDelta: sizeDelta, previous: previous})
}

// truncate undoes all but the first count writes.
func (w *writeSet) truncate(count int) {
	for index := len(w.writes) - 1; index >= count; index-- {
		if undone := w.writes[index]; undone.previous < 0 {
			delete(w.latest, string(undone.key))
		} else {
			w.latest[toString(undone.key)] = undone.previous
			w.writes[undone.previous].isSuperseded = false
		}
	}
	clear(w.writes[count:])
	w.writes = w.writes[:count]
}

// newIterator returns an iterator that sees the pending writes. A request must
// call it before its first write, because truncate cannot undo what it copies.
func (w *writeSet) newIterator() (*pebble.Iterator, error) {
	if w.indexedBatch == nil {
		w.indexedBatch = w.db.NewIndexedBatch()
	}
	if err := addWrites(w.indexedBatch, w.writes[w.indexedCount:]); err != nil {
		return nil, err
	}
	w.indexedCount = len(w.writes)
	return w.indexedBatch.NewIter(&pebble.IterOptions{UseL6Filters: true})
}

func addWrites(batch *pebble.Batch, writes []write) (err error) {
	for index := 0; index < len(writes) && err == nil; index++ {
		switch pending := &writes[index]; {
		case pending.isSuperseded:
		case pending.value == nil:
			err = batch.Delete(pending.key, nil)
		default:
			err = batch.Set(pending.key, pending.value, nil)
		}
	}
	return err
}

// flush moves the writes to batch and ends the run.
func (w *writeSet) flush(batch *pebble.Batch) error {
	err := addWrites(batch, w.writes)
	if w.iterator != nil {
		err = errors.Join(err, w.iterator.Close())
	}
	if w.indexedBatch != nil {
		err = errors.Join(err, w.indexedBatch.Close())
	}
	w.iterator, w.indexedBatch, w.indexedCount = nil, nil, 0
	if cap(w.writes) > maxRetainedWrites {
		w.writes, w.latest = nil, map[string]int32{}
	} else {
		// Clearing a map costs its capacity, which a short run must not pay.
		w.truncate(0)
	}
	return err
}
