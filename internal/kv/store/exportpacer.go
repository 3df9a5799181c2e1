package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	// While requests arrive, exports get 1/exportShareDivisor of the CPUs' time. See journal/cold-data.md.
	exportShareDivisor = 8
	// maxExportDelay keeps a page within the timeout of its backup.
	maxExportDelay = 2 * time.Second
)

// exportPacer delays the pages of all backups of a store. It charges elapsed time, which includes
// the waits for a CPU and for the disk, so a backup slows down as either becomes busy.
type exportPacer struct {
	requestCount *atomic.Uint64
	cpuCount     int

	mu          sync.Mutex
	releaseTime time.Time // Of the last delayed page. Guarded by mu.
}

// startPage returns the function that ends the page, and waits until it may be sent.
func (p *exportPacer) startPage() (endPage func(context.Context)) {
	start, requestCount := time.Now(), p.requestCount.Load()
	return func(ctx context.Context) {
		if p.requestCount.Load() != requestCount {
			_ = wait.Sleep(ctx, p.chargePage(start)) // The page is valid even if ctx ends.
		}
	}
}

func (p *exportPacer) chargePage(start time.Time) (delay time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	elapsed := time.Since(start)
	cost := elapsed * exportShareDivisor / time.Duration(p.cpuCount)
	delay = min(max(time.Until(p.releaseTime), -elapsed)+cost, maxExportDelay)
	p.releaseTime = time.Now().Add(delay)
	return delay
}
