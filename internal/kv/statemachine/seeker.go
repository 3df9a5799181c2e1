package statemachine

import (
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hotsplit/hotsplit/internal/kv/blocksummary"
)

// Seeker looks up single keys in a database with as few disk reads as its tables allow.
// It is safe for concurrent use.
type Seeker struct {
	// UsesLastLevelFilters should be set only while those Bloom filters fit in the block
	// cache. A filter that is not cached costs far more to read than the block that it saves.
	UsesLastLevelFilters atomic.Bool

	db *pebble.DB
}

// NewSeeker returns a Seeker for db, which must use the default comparer.
func NewSeeker(db *pebble.DB) *Seeker { return &Seeker{db: db} }

// NewIterator returns the iterator with which plan executes.
func (s *Seeker) NewIterator(plan *ReadPlan) (*pebble.Iterator, error) {
	request := plan.request
	if request.Scan != nil || request.ChangeCheck != nil || len(request.MoreKeys) > 0 {
		return s.db.NewIter(nil)
	}
	return s.newFilteredIterator(&blocksummary.Filter{
		Key: request.Key, Start: request.ProbedPrefix, SharedLength: len(plan.getProbeScope()),
	})
}

// newFilteredIterator returns an iterator that is bounded for a seek of filter.Key.
func (s *Seeker) newFilteredIterator(filter *blocksummary.Filter) (*pebble.Iterator, error) {
	return s.db.NewIter(newFilteredOptions(filter, s.UsesLastLevelFilters.Load()))
}

func newFilteredOptions(filter *blocksummary.Filter, usesLastLevelFilters bool) *pebble.IterOptions {
	return &pebble.IterOptions{
		UpperBound: appendSuccessor(nil, filter.Key), UseL6Filters: usesLastLevelFilters,
		// Pebble appends a filter of its own.
		PointKeyFilters: append(make([]pebble.BlockPropertyFilter, 0, 2), filter),
	}
}

// keyReader looks up keys with one iterator. It reads the state of source or, if that is nil, the
// state of seeker's database at its first lookup since close.
type keyReader struct {
	source     *pebble.Iterator
	seeker     *Seeker
	iterator   *pebble.Iterator
	filter     blocksummary.Filter
	upperBound []byte
}

// getValue returns the value at key, or nil. It is valid until the next call.
func (r *keyReader) getValue(key []byte) (value []byte, err error) {
	if r.filter.Key = key; r.iterator != nil {
		r.upperBound = appendSuccessor(r.upperBound[:0], key)
		r.iterator.SetBounds(nil, r.upperBound)
	} else if r.iterator, err = r.openIterator(); err != nil {
		return nil, err
	}
	return seekValue(r.iterator, key)
}

func (r *keyReader) openIterator() (*pebble.Iterator, error) {
	if r.source == nil {
		return r.seeker.newFilteredIterator(&r.filter)
	}
	return r.source.Clone(pebble.CloneOptions{IterOptions: newFilteredOptions(&r.filter, false)})
}

func (r *keyReader) close() (err error) {
	if r.iterator != nil {
		err = r.iterator.Close()
	}
	r.iterator, r.filter.Key = nil, nil
	return err
}

// appendSuccessor appends the smallest key above key.
func appendSuccessor(buffer, key []byte) []byte {
	return append(append(slices.Grow(buffer, len(key)+1), key...), 0)
}
