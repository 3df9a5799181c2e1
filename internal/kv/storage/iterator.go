package storage

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
)

// Iterator reads one state of the keys: the newest, or that of an earlier timestamp. It is not safe for
// concurrent use. A move returns false at the end of the keys, or after an error, which Close returns.
// Only a seek may change the direction.
type Iterator struct {
	rows    *pebble.Iterator
	history *historyView // Nil for the newest state.
}

// NewIterator returns an unbounded Iterator of the current state of reader.
func NewIterator(reader Reader) (*Iterator, error) { return NewSpanIterator(reader, Span{}) }

// NewSpanIterator returns an Iterator of the current state of span in reader.
func NewSpanIterator(reader Reader, span Span) (*Iterator, error) {
	return openIterator(reader, &pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
}

func openIterator(reader Reader, options *pebble.IterOptions) (*Iterator, error) {
	rows, err := reader.NewIter(options)
	if err != nil {
		return nil, err
	}
	return &Iterator{rows: rows}, nil
}

// SetTimestamp makes an Iterator that has not moved, and its clones, undo the commits above timestamp.
// generations must hold an undo record for each of their writes.
func (i *Iterator) SetTimestamp(timestamp hlc.Timestamp, generations []Generation) {
	i.history = &historyView{rows: i.rows, timestamp: timestamp, generations: generations}
}

// Clone returns another Iterator of the same state, bounded by span. It skips the blocks that filters exclude.
func (i *Iterator) Clone(span Span, filters ...BlockFilter) (*Iterator, error) {
	clone := &Iterator{}
	return clone, i.cloneInto(clone, &pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End, PointKeyFilters: filters}, span)
}

func (i *Iterator) cloneInto(clone *Iterator, options *pebble.IterOptions, historySpan Span) (err error) {
	if clone.rows, err = i.rows.Clone(pebble.CloneOptions{IterOptions: options}); err == nil && i.history != nil {
		clone.SetTimestamp(i.history.timestamp, i.history.generations)
		clone.history.span = historySpan
	}
	return err
}

// First moves to the first key.
func (i *Iterator) First() bool {
	if i.history != nil {
		return i.history.seek(i.history.span.Start, forward)
	}
	return i.rows.First()
}

// SeekGE moves to the first key at or above key.
func (i *Iterator) SeekGE(key []byte) bool {
	if i.history != nil {
		return i.history.seek(key, forward)
	}
	return i.rows.SeekGE(key)
}

// SeekLT moves to the last key below key.
func (i *Iterator) SeekLT(key []byte) bool {
	if i.history != nil {
		return i.history.seek(key, backward)
	}
	return i.rows.SeekLT(key)
}

// Next moves to the next key. It seeks past the overwritten values of a hot row.
func (i *Iterator) Next() bool {
	if i.history != nil {
		return i.history.step()
	}
	return i.rows.NextPrefix() // With the default comparer, a key is its own prefix.
}

// Prev moves to the previous key.
func (i *Iterator) Prev() bool {
	if i.history != nil {
		return i.history.step()
	}
	return i.rows.Prev()
}

// Key returns the current key, which is valid until the next move.
func (i *Iterator) Key() []byte {
	if i.history != nil {
		return i.history.key
	}
	return i.rows.Key()
}

// IsAbsent reports whether the current key had no value at the Iterator's timestamp. Moves stop at
// such keys, so that the caller can count them and seek past them. It is false without SetTimestamp.
func (i *Iterator) IsAbsent() bool {
	return i.history != nil && i.history.replacesRow() && i.history.getOldValue() == nil
}

// GetValue returns the current value, which is valid until the next move. It is nil only if IsAbsent.
func (i *Iterator) GetValue() ([]byte, error) {
	if i.history != nil && i.history.replacesRow() {
		return i.history.getOldValue(), nil
	}
	value, err := i.rows.ValueAndErr()
	if value == nil && err == nil {
		value = []byte{}
	}
	return value, err
}

// SeekValue returns the value at key, or nil. It is valid until the next move, which must be a seek.
func (i *Iterator) SeekValue(key []byte) ([]byte, error) {
	if i.history != nil {
		if err := i.history.findRecord(key); err != nil || i.history.isUndone() {
			return i.history.getOldValue(), err
		}
	}
	if !i.rows.SeekPrefixGE(key) {
		return nil, i.rows.Error()
	}
	return i.GetValue()
}

// Error returns the error that made the last move return false, if any.
func (i *Iterator) Error() error {
	if i.history != nil && i.history.err != nil {
		return i.history.err
	}
	return i.rows.Error()
}

// Close releases the Iterator and returns the error of its last move.
func (i *Iterator) Close() error {
	if i.history != nil {
		return errors.Join(i.history.close(), i.rows.Close())
	}
	return i.rows.Close()
}
