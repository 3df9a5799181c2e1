// Package storage keeps a store's keys in Pebble, and reads them as of any timestamp for which
// the caller has written undo records. It knows neither partitions nor replication.
package storage

import "github.com/cockroachdb/pebble/v2"

type (
	// Span is the keys in [Start, End).
	Span = pebble.KeyRange
	// Batch is a set of writes that are committed atomically.
	Batch = pebble.Batch
	// Reader is a state of the keys: the database, a snapshot or an indexed Batch.
	Reader = pebble.Reader
	// BlockFilter excludes table blocks from an Iterator; see package blocksummary.
	BlockFilter = pebble.BlockPropertyFilter
)
