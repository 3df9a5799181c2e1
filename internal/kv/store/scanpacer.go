package store

import (
	"cmp"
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

	// More CPUs add no disk. So the scans' share halves, down to that of one CPU, after each feedbackPeriod in which over
	// 1/slowReadDivisor of the point reads of the tables took slowReadDuration. Otherwise it grows by shareGrowth.
	feedbackPeriod   = 200 * time.Millisecond
	slowReadDuration = 6 * time.Millisecond
	slowReadDivisor  = 200
	shareGrowth      = 1.05
)

// scanPacer delays the pages of all backups and size scans of a store. It charges elapsed time, which
// includes the waits for a CPU and for the disk, so a scan slows down as either becomes busy.
type scanPacer struct {
	requestCount *atomic.Uint64
	cpuCount     int

	readCount, slowReadCount atomic.Int64 // Since feedbackTime.

	mu           sync.Mutex // Guards the fields below.
	releaseTime  time.Time  // Of the last delayed page.
	feedbackTime time.Time
	usedCPUCount float64 // Replaces cpuCount in the share. From 1 to cpuCount, or zero before the first page.
}

// recordPointRead follows a point read of the tables that has taken duration, with its wait for a worker.
func (p *scanPacer) recordPointRead(duration time.Duration) {
	if p.readCount.Add(1); duration >= slowReadDuration {
		p.slowReadCount.Add(1)
	}
}

// adaptShare runs under mu.
func (p *scanPacer) adaptShare() {
	if time.Since(p.feedbackTime) < feedbackPeriod {
		return
	}
	p.feedbackTime = time.Now()
	if readCount := p.readCount.Swap(0); p.slowReadCount.Swap(0)*slowReadDivisor > readCount {
		p.usedCPUCount = max(p.usedCPUCount/2, 1)
	} else {
		p.usedCPUCount = min(cmp.Or(p.usedCPUCount*shareGrowth, float64(p.cpuCount)), float64(p.cpuCount))
	}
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
	p.adaptShare()
	cost := time.Duration(float64(elapsed*scanShareDivisor) / p.usedCPUCount)
	delay = min(max(time.Until(p.releaseTime), -elapsed)+cost, maxPageDelay)
	p.releaseTime = time.Now().Add(delay)
	return delay
}
