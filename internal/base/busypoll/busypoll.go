// Package busypoll makes a process poll the network, instead of sleeping, while a contended lock changes hands quickly.
//
// One holder runs at a time, so each of its messages finds the receiver asleep, and the whole queue waits for the
// wake-up of a thread and of its CPU. Polling costs at most one CPU that was idle. See journal/lock-handoff.md.
//
// Only a process that calls Run polls, so tests and the simulation never do. No result may depend on it.
package busypoll

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	// The process decides once in each period whether it polls during the next.
	period = 100 * time.Millisecond
	// With fewer than minHandoffCount in a period, wake-ups are a small part of each holder's time.
	minHandoffCount = 30
	// Polling starts with startIdleCPUs and continues with minIdleCPUs, so other threads find an idle CPU.
	startIdleCPUs = 2
	minIdleCPUs   = 1
	// minCPULimit keeps polling from using up a small quota.
	minCPULimit = 3
	// After a lack of idle CPUs, polling pauses for one to two times minBackoff. Processes that share CPUs then resume one by one.
	minBackoff = time.Second
	// A yield of less than maxEmptyYield has found no work.
	maxEmptyYield = 10 * time.Microsecond
)

// Config describes the process.
type Config struct {
	// GetCPULimit returns the number of CPUs that the affinity and the quota allow.
	GetCPULimit func() float64
	// CountIdleCPUs returns the mean number of the process's CPUs that were idle since its previous call.
	CountIdleCPUs func() float64
	// Yield polls the network once, and returns after the goroutines that became runnable; see osutil.NewYield.
	Yield func()
	// RecordPollTime receives the CPU time that polling has used, which is no load.
	RecordPollTime func(time.Duration)
}

type poller struct {
	Config
	countProcessors func() int
	handoffCount    atomic.Int64 // In the current period.
	hasHandoffs     chan struct{}
}

var processPoller atomic.Pointer[poller]

// RecordHandoff notes the commit of a transaction for whose lock others wait. It does not block.
func RecordHandoff() {
	if p := processPoller.Load(); p != nil {
		p.recordHandoff()
	}
}

// Run polls on behalf of the whole process until ctx ends. Without handoffs it never wakes.
func Run(ctx context.Context, config Config) {
	p := newPoller(config, func() int { return runtime.GOMAXPROCS(0) })
	processPoller.Store(p)
	p.run(ctx)
}

func newPoller(config Config, countProcessors func() int) *poller {
	return &poller{Config: config, countProcessors: countProcessors, hasHandoffs: make(chan struct{}, 1)}
}

func (p *poller) recordHandoff() {
	if p.handoffCount.Add(1) == minHandoffCount {
		wait.Notify(p.hasHandoffs)
	}
}

func (p *poller) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.hasHandoffs:
		}
		if p.GetCPULimit() < minCPULimit || !p.pollWhileContended(ctx) {
			_ = wait.Sleep(ctx, minBackoff+rand.N(minBackoff)) // The select reports the end of ctx.
		}
		p.handoffCount.Store(0)
	}
}

// pollWhileContended observes one period, and then polls until the handoffs slow down, or until it returns false for lack of idle CPUs.
func (p *poller) pollWhileContended(ctx context.Context) (hasIdleCPUs bool) {
	p.handoffCount.Store(0)
	p.CountIdleCPUs()
	_ = wait.Sleep(ctx, period) // The loop checks ctx.
	for requiredCPUs := float64(startIdleCPUs); ctx.Err() == nil && p.handoffCount.Swap(0) >= minHandoffCount; {
		switch {
		case p.countProcessors() > 1: // The process is busy, and each yield would wake another of its threads.
			requiredCPUs = startIdleCPUs
			_ = wait.Sleep(ctx, period)
		case p.CountIdleCPUs() < requiredCPUs:
			return false
		default:
			requiredCPUs = minIdleCPUs
			p.pollForPeriod()
		}
	}
	return true
}

func (p *poller) pollForPeriod() {
	start := time.Now()
	for elapsed := time.Duration(0); elapsed < period && p.countProcessors() == 1; {
		p.Yield()
		duration := time.Since(start) - elapsed
		if elapsed += duration; duration < maxEmptyYield {
			p.RecordPollTime(duration)
		}
	}
}
