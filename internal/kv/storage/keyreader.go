package storage

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/blocksummary"
)

// NewPointIterator returns an Iterator that serves only a SeekValue of filter.Key, and then
// a ProbePrefix of filter.Start. It reads as few blocks as the tables allow.
func (d *Database) NewPointIterator(filter *blocksummary.Filter) (*Iterator, error) {
	return openIterator(d.db, newPointOptions(filter, d.UsesLastLevelFilters.Load()))
}

func newPointOptions(filter *blocksummary.Filter, usesLastLevelFilters bool) *pebble.IterOptions {
	return &pebble.IterOptions{
		UpperBound: appendSuccessor(nil, filter.Key), UseL6Filters: usesLastLevelFilters,
		// Pebble appends a filter of its own.
		PointKeyFilters: append(make([]BlockFilter, 0, 2), filter),
	}
}

// ProbePrefix reports whether no key of the newest state starts with prefix. isScopeExhausted is set
// if the seek also shows that no later key starts with scope, which is a prefix of prefix.
func (i *Iterator) ProbePrefix(prefix, scope []byte) (isEmpty, isScopeExhausted bool, err error) {
	i.rows.SetBounds(prefix, hashvector.GetPrefixEnd(scope))
	state := i.rows.SeekGEWithLimit(prefix, hashvector.GetPrefixEnd(prefix))
	return state != pebble.IterValid || !bytes.HasPrefix(i.rows.Key(), prefix), state == pebble.IterExhausted, i.rows.Error()
}

// KeyReader looks up single keys with one iterator. It is not safe for concurrent use.
type KeyReader struct {
	// Source has the state to read. If it is nil, that is the state of Database at the first lookup since Close.
	Source   *Iterator
	Database *Database

	iterator   Iterator
	filter     blocksummary.Filter
	upperBound []byte
}

// GetValue returns the value at key, or nil. It is valid until the next call.
func (r *KeyReader) GetValue(key []byte) (value []byte, err error) {
	switch r.filter.Key = key; {
	case r.iterator.rows != nil:
		r.upperBound = appendSuccessor(r.upperBound[:0], key)
		r.iterator.rows.SetBounds(nil, r.upperBound)
	case r.Source != nil:
		err = r.Source.cloneInto(&r.iterator, newPointOptions(&r.filter, false), Span{})
	default:
		r.iterator.rows, err = r.Database.db.NewIter(newPointOptions(&r.filter, r.Database.UsesLastLevelFilters.Load()))
	}
	if err != nil {
		return nil, err
	}
	return r.iterator.SeekValue(key)
}

// Close releases the iterator. The KeyReader can be used again.
func (r *KeyReader) Close() (err error) {
	if r.iterator.rows != nil {
		err = r.iterator.Close()
	}
	r.iterator, r.filter.Key = Iterator{}, nil
	return err
}

// appendSuccessor appends the smallest key above key.
func appendSuccessor(buffer, key []byte) []byte {
	return append(append(slices.Grow(buffer, len(key)+1), key...), 0)
}
