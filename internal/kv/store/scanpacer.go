package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	// While requests arrive, paced scans get 1/scanShareDivisor of the CPUs' time. See journal/cold-data.md.
	scanShareDivisor = 8
	// maxPageDelay keeps a page within the timeout of its backup.
	maxPageDelay = 2 * time.Second
)

// scanPacer delays the pages of all backups and size scans of a store. It charges elapsed time, which
// includes the waits for a CPU and for the disk, so a scan slows down as either becomes busy.
type scanPacer struct {
	requestCount *atomic.Uint64
	cpuCount     int

	mu          sync.Mutex
	releaseTime time.Time // Of the last delayed page. Guarded by mu.
}

// startPage returns the function that ends the page, and waits until it may be sent.
func (p *scanPacer) startPage() (endPage func(context.Context)) {
	start, requestCount := time.Now(), p.requestCount.Load()
	return func(ctx context.Context) {
		if p.requestCount.Load() != requestCount {
			_ = wait.Sleep(ctx, p.chargePage(start)) // The page is valid even if ctx ends.
		}
	}
}

func (p *scanPacer) chargePage(start time.Time) (delay time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	elapsed := time.Since(start)
	cost := elapsed * scanShareDivisor / time.Duration(p.cpuCount)
	delay = min(max(time.Until(p.releaseTime), -elapsed)+cost, maxPageDelay)
	p.releaseTime = time.Now().Add(delay)
	return delay
}
