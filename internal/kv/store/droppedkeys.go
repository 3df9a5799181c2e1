package store

import (
	"bytes"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// droppedKeysPerSlice take about 250 µs.
const droppedKeysPerSlice = 1024

// droppedKeyPacer yields in a flush or compaction that drops many keys in a row, such as those of a deleted
// span. pacedCollector sees none of them, and Pebble calls only its comparer. A scan that runs meanwhile
// may yield too. It is safe for concurrent use. See journal/store-scheduling.md.
type droppedKeyPacer struct {
	yield    func()
	jobCount atomic.Int32
	keyCount atomic.Int32 // The comparisons since the last output block or yield.
}

// install paces the database of options.
func (p *droppedKeyPacer) install(options *pebble.Options, yield func()) {
	p.yield = yield
	options.Comparer = new(*pebble.DefaultComparer)
	options.Comparer.Equal = p.compareKeys
	options.AddEventListener(pebble.EventListener{
		FlushBegin:      func(pebble.FlushInfo) { p.jobCount.Add(1) },
		FlushEnd:        func(pebble.FlushInfo) { p.jobCount.Add(-1) },
		CompactionBegin: func(pebble.CompactionInfo) { p.jobCount.Add(1) },
		CompactionEnd:   func(pebble.CompactionInfo) { p.jobCount.Add(-1) },
	})
}

func (p *droppedKeyPacer) recordOutputBlock() { p.keyCount.Store(0) }

func (p *droppedKeyPacer) compareKeys(first, second []byte) (isEqual bool) {
	if p.jobCount.Load() > 0 && p.keyCount.Add(1) >= droppedKeysPerSlice {
		p.keyCount.Store(0)
		p.yield()
	}
	return bytes.Equal(first, second)
}
