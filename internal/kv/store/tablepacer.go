package store

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// minTableWriteShare of the CPU is what flushes and compactions get together while Pebble has no debt.
	minTableWriteShare = 1.0 / 6
	// The share grows to the whole CPU as the next memtable fills during a flush, until the new batches have
	// fullSpeedFill of its size, and as level 0 grows from level0CompactionThreshold to fullSpeedSublevels.
	fullSpeedFill      = 0.5
	fullSpeedSublevels = level0CompactionThreshold + 8
	// maxTableWriteCredit is the unused time that is kept, because timers are up to 1 ms late.
	maxTableWriteCredit = 2 * time.Millisecond
)

// tableWritePacer spreads the flushes and compactions of a one-CPU store over time. At full speed they leave
// that CPU no idle time for a second or more, and those seconds set the tail latency of reads. It only
// delays work, and is safe for concurrent use. See journal/busy-reads.md.
type tableWritePacer struct {
	memTableBytes int64
	// newBytes is the size of the batches that were committed since the last flush began.
	newBytes atomic.Int64
	// waiterCount counts the callers that wait for a flush or a compaction. Nothing is delayed meanwhile.
	waiterCount atomic.Int32

	mu            sync.Mutex // Guards the fields below.
	sublevelCount int32
	isFlushing    bool
	requestCount  uint64    // At the end of the last slice.
	resumeTime    time.Time // When the slices so far have used exactly their share.
}

// install follows the flushes of the database of options.
func (p *tableWritePacer) install(options *pebble.Options) {
	p.memTableBytes = int64(options.MemTableSize)
	options.AddEventListener(pebble.EventListener{
		FlushBegin: func(pebble.FlushInfo) { p.setFlushing(true) },
		FlushEnd:   func(pebble.FlushInfo) { p.setFlushing(false) },
	})
}

func (p *tableWritePacer) setFlushing(isFlushing bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.isFlushing = isFlushing
	p.newBytes.Store(0)
}

func (p *tableWritePacer) recordCommit(byteCount int) { p.newBytes.Add(int64(byteCount)) }

// addWaiter lets flushes and compactions run at full speed until removeWaiter is called.
func (p *tableWritePacer) addWaiter() (removeWaiter func()) {
	p.waiterCount.Add(1)
	return func() { p.waiterCount.Add(-1) }
}

func (p *tableWritePacer) setSublevelCount(count int32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sublevelCount = count
}

// endSlice returns the delay after a slice of duration cost. There is none unless requestCount, the store's
// total, has risen since the last slice.
func (p *tableWritePacer) endSlice(now time.Time, cost time.Duration, requestCount uint64) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	hasRequests := requestCount != p.requestCount
	p.requestCount = requestCount
	debt := max(float64(p.sublevelCount-level0CompactionThreshold)/(fullSpeedSublevels-level0CompactionThreshold), 0)
	if p.isFlushing {
		debt = max(debt, float64(p.newBytes.Load())/float64(p.memTableBytes)/fullSpeedFill)
	}
	if !hasRequests || debt >= 1 || p.waiterCount.Load() > 0 {
		return 0
	}
	if earliest := now.Add(-cost - maxTableWriteCredit); p.resumeTime.Before(earliest) {
		p.resumeTime = earliest
	}
	p.resumeTime = p.resumeTime.Add(cost + time.Duration(float64(cost)*(1/minTableWriteShare-1)*(1-debt)))
	return max(p.resumeTime.Sub(now), 0)
}
