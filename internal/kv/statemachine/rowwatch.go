package statemachine

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// A watch that passes one of these limits is deleted. Its router then reads the partition's rows again.
const (
	maxWatchCount    = 32
	maxWatchBytes    = 1 << 20
	maxWatchIdleTime = 10 * time.Minute
)

// rowWatches is the watches of one replica. They are not replicated, and end when the partition's span changes.
type rowWatches struct {
	hasWatches atomic.Bool // Written under mu.

	mu      sync.Mutex
	watches []*rowWatch // The least recently read is first. Guarded by mu, with their fields.
}

// rowWatch collects the keys of the written rows that match a selection.
//
// Invariant: keys has every such write since position start. Otherwise a large write could miss a row.
type rowWatch struct {
	id        uint64
	schema    *rowcodec.Schema
	selection *protocol.Selection
	evaluator expression.Evaluator
	keys      []byte // Packed rows without values. Only appended to, so a response may share them.
	start     uint64
	idleSince int64 // The timestamp of the first write after the last read, or zero.
}

// readWatch answers step for selection, which the partition owns.
func (r *rowWatches) readWatch(
	schema *rowcodec.Schema, selection *protocol.Selection, step *protocol.WatchStep,
) (*protocol.ReadResponse, error) {
	if schema == nil || getScannedID(selection) != selection.TableId {
		return nil, newInvalidRequest("a watch requires the rows of a table")
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	defer func() { r.hasWatches.Store(len(r.watches) > 0) }()
	position := step.Cursor.GetPosition()
	index := slices.IndexFunc(r.watches, func(w *rowWatch) bool { return w.id == step.Cursor.GetLogId() })
	var watch *rowWatch
	if index >= 0 {
		watch = r.watches[index]
		r.watches = slices.Delete(r.watches, index, index+1)
	}
	if step.Closes {
		return &protocol.ReadResponse{}, nil
	}
	if watch == nil {
		watch = &rowWatch{id: rand.Uint64() | 1, schema: schema, selection: selection.CloneVT()}
	} else if position > watch.start { // A delayed request has an earlier position, and nobody uses its response.
		receivedBytes := min(position-watch.start, uint64(len(watch.keys)))
		watch.keys, watch.start = bytes.Clone(watch.keys[receivedBytes:]), watch.start+receivedBytes
	}
	watch.selection.Filter = bytes.Clone(selection.Filter) // A delayed request restores a wider one, until the next.
	if watch.idleSince, r.watches = 0, append(r.watches, watch); len(r.watches) > maxWatchCount {
		r.watches = slices.Delete(r.watches, 0, 1)
	}
	return &protocol.ReadResponse{
		Rows: slices.Clip(watch.keys), ResumeKey: watch.selection.End,
		ChangeCursor: &protocol.ChangeCursor{LogId: watch.id, Position: watch.start + uint64(len(watch.keys))},
	}, nil
}

// notifyWatches consumes a ChangeSet.
func (r *rowWatches) notifyWatches(set *ChangeSet, timestamp int64) {
	if !r.hasWatches.Load() {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.watches = slices.DeleteFunc(r.watches, func(w *rowWatch) bool {
		if w.idleSince == 0 {
			w.idleSince = timestamp
		}
		for _, changed := range set.Changes {
			if changed.NewValue == nil || len(w.keys) > maxWatchBytes || !w.selection.ContainsKey(changed.Key) {
				continue
			}
			// After an error, the router evaluates the row and gets that error itself.
			if isMatch, err := w.evaluator.Match(w.schema, w.selection.Filter, changed.NewValue); isMatch || err != nil {
				w.keys = protocol.AppendPackedRow(w.keys, protocol.PackedRow{Key: changed.Key})
			}
		}
		return len(w.keys) > maxWatchBytes || timestamp-w.idleSince > int64(maxWatchIdleTime)
	})
	r.hasWatches.Store(len(r.watches) > 0)
}

// deleteAll must be called when the partition's span changes.
func (r *rowWatches) deleteAll() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.watches = nil
	r.hasWatches.Store(false)
}
