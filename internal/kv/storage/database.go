package storage

import (
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// Database holds the keys of one store. It is safe for concurrent use.
type Database struct {
	Reader

	// UsesLastLevelFilters should be set only while those Bloom filters fit in the block
	// cache. A filter that is not cached costs far more to read than the block that it saves.
	UsesLastLevelFilters atomic.Bool
	// OnCommit, if it is set before the first use, receives the size of each batch of CommitBatch.
	OnCommit func(byteCount int)

	db *pebble.DB
}

// NewDatabase returns the Database in db, which must use the default comparer.
func NewDatabase(db *pebble.DB) *Database { return &Database{Reader: db, db: db} }

// NewBatch returns an empty Batch for CommitBatch.
func (d *Database) NewBatch() *Batch { return d.db.NewBatch() }

// NewIndexedBatch returns an empty Batch that is also a Reader of its writes on top of the Database.
func (d *Database) NewIndexedBatch() *Batch { return d.db.NewIndexedBatch() }

// CommitBatch applies batch atomically and closes it. The writes are durable only after a flush.
func (d *Database) CommitBatch(batch *Batch) error {
	if d.OnCommit != nil {
		d.OnCommit(batch.Len())
	}
	return errors.Join(d.db.Apply(batch, pebble.NoSync), batch.Close())
}
