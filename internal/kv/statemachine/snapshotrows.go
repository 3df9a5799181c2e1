package statemachine

import (
	"github.com/zeebo/xxh3"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// snapshotRows reads the row cache as of the state at a cursor, also after the
// caller has released that State. A key that was written since is a miss.
type snapshotRows struct {
	rows    *cachedRows
	changes *changeLog
	cursor  *protocol.ChangeCursor

	// writtenKeys has the hashes of the keys that were written from cursor to position.
	position    uint64
	writtenKeys map[uint64]bool
	isLost      bool
}

func (s *State) newSnapshotRows() snapshotRows {
	cursor := s.changes.getCursor()
	return snapshotRows{rows: &s.rows, changes: s.changes, cursor: cursor, position: cursor.Position}
}

// get is cachedRows.get. An iterator on the state at the cursor may fill the miss.
func (r *snapshotRows) get(key []byte, visit func(value []byte)) (miss CacheMiss, isHit bool) {
	miss, isCached := r.rows.get(key, func(value []byte) {
		if isHit = !r.isWritten(key); isHit {
			visit(value)
		}
	})
	if !isCached && r.isWritten(key) {
		miss = CacheMiss{}
	}
	return miss, isHit
}

// isWritten must follow the lookup: Apply logs a write before it changes the cache.
func (r *snapshotRows) isWritten(key []byte) bool {
	if end := r.changes.end.Load(); end != r.position && !r.isLost {
		if r.writtenKeys == nil {
			r.writtenKeys = map[uint64]bool{}
		}
		addKey := func(changed change) { r.writtenKeys[xxh3.Hash(changed.key)] = true }
		r.isLost, r.position = !r.changes.visitChanges(r.cursor.LogId, r.position, addKey), end
	}
	return r.isLost || r.writtenKeys != nil && r.writtenKeys[xxh3.Hash(key)]
}
