package statemachine

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hotsplit/hotsplit/internal/blocksummary"
	"github.com/hotsplit/hotsplit/internal/protocol"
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

// NewIterator returns the iterator with which a ReadPlan executes request.
func (s *Seeker) NewIterator(request *protocol.ReadRequest) (*pebble.Iterator, error) {
	if request.Scan != nil || request.ChangeCheck != nil || len(request.MoreKeys) > 0 {
		return s.db.NewIter(nil)
	}
	return s.newKeyIterator([][]byte{request.Key})
}

// newKeyIterator returns an iterator that may seek only keys, and is bounded to the first.
func (s *Seeker) newKeyIterator(keys [][]byte) (*pebble.Iterator, error) {
	// Pebble appends a filter of its own.
	filters := append(make([]pebble.BlockPropertyFilter, 0, 2), &blocksummary.Filter{Keys: keys})
	return s.db.NewIter(&pebble.IterOptions{
		UpperBound: appendSuccessor(nil, keys[0]), PointKeyFilters: filters, UseL6Filters: s.UsesLastLevelFilters.Load(),
	})
}

// seekKeys calls visit with the value of each key, or nil. visit must not retain it.
func (s *Seeker) seekKeys(keys [][]byte, visit func(index int, value []byte)) error {
	iterator, err := s.newKeyIterator(keys)
	if err != nil {
		return err
	}
	var upperBound []byte
	for index, key := range keys {
		if index > 0 {
			upperBound = appendSuccessor(upperBound[:0], key)
			iterator.SetBounds(nil, upperBound)
		}
		value, err := seekValue(iterator, key)
		if err != nil {
			return errors.Join(err, iterator.Close())
		}
		visit(index, value)
	}
	return iterator.Close()
}

// appendSuccessor appends the smallest key above key.
func appendSuccessor(buffer, key []byte) []byte {
	return append(append(slices.Grow(buffer, len(key)+1), key...), 0)
}
