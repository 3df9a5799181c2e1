// Package sequence generates ascending AUTO_INCREMENT values without the controllers.
//
// The first partition of a table's group replicates a ceiling. Its leader hands out the values below it
// from memory (Allocator), and each router sends the requests of its concurrent statements as one (Client).
// That partition keeps its id through every split and merge, so the ceiling never changes partitions.
//
// The counter is linearizable: a request gets a value above those of all requests that ended before it began.
// No clock takes part. See journal/ordered-auto-increment.md.
package sequence

import "sync"

// batchQueue processes one batch of items at a time.
//
// Invariant: the processing of an item begins after it is added. An item that joined a batch
// in progress could get a value that was taken before another caller's statement ended.
type batchQueue[Item any] struct {
	mu        sync.Mutex
	items     []Item // Guarded by mu.
	isRunning bool   // Guarded by mu.
}

// addItem has process called with a batch that contains item, on another goroutine.
func (q *batchQueue[Item]) addItem(item Item, process func([]Item)) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.items = append(q.items, item); !q.isRunning {
		q.isRunning = true
		go func() {
			for batch := q.takeBatch(); batch != nil; batch = q.takeBatch() {
				process(batch)
			}
		}()
	}
}

func (q *batchQueue[Item]) takeBatch() (batch []Item) {
	q.mu.Lock()
	defer q.mu.Unlock()
	batch, q.items, q.isRunning = q.items, nil, q.items != nil
	return batch
}

// advanceValue returns the counter after count values from first. Only those below limit are taken.
func advanceValue(first, count, limit uint64) uint64 {
	return first + min(count, max(first, limit)-first)
}
