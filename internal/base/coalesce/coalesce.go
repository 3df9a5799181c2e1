// Package coalesce makes a process poll the network at an interval, instead of waking for each message.
//
// A wake-up, with its cold caches, costs more CPU time than most messages. So a process that has nothing to run sleeps
// with its only Go processor until the interval has passed. That delays every socket and timer, whatever its
// protocol, by less than one interval. It does so only while deferrable requests are frequent, and pauses
// after any request whose client would lose throughput. See journal/wake-ups.md.
//
// Only a process that calls Run coalesces, so the simulation never does. No result may depend on it.
package coalesce

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	// The rate is measured over sampleLength deferrable requests.
	sampleLength = 64
	// The interval is the time in which requestsPerPoll arrive, from 1/minIntervalDivisor of Config.MaxInterval to all of it.
	requestsPerPoll    = 2
	minIntervalDivisor = 3
	// A timer's wake-up costs more than a message's. So coalescing starts only with a sample of at most
	// maxSampleIntervalCount times Config.MaxInterval, and ends after twice that time without one.
	maxSampleIntervalCount = 48
	// pauseDuration covers the further messages of a request, and the time until a closed-loop client's next one.
	pauseDuration = 5 * time.Millisecond
)

// Config describes the process.
type Config struct {
	// MaxInterval limits the time from one poll to the next. It must be positive.
	MaxInterval time.Duration
	// RunUntilIdle polls the network once, and returns when no other goroutine is runnable.
	RunUntilIdle func()
	// SleepWithProcessor runs no goroutine for up to duration, or returns false at once if work would suffer from that.
	SleepWithProcessor func(duration time.Duration) bool
	// RecordSleep receives the argument of each successful SleepWithProcessor.
	RecordSleep func(time.Duration)
}

// coalescer counts its times from start.
type coalescer struct {
	Config
	start                                time.Time
	requestCount                         atomic.Uint64
	sampleTime, activeUntil, pausedUntil atomic.Int64
	interval                             atomic.Int64
	isActive                             chan struct{}
}

var processCoalescer atomic.Pointer[coalescer]

// RecordRequest notes a request, which is deferrable if its client does not send one as soon as the previous one has ended. It does not block.
func RecordRequest(isDeferrable bool) {
	if c := processCoalescer.Load(); c != nil {
		c.recordRequest(isDeferrable)
	}
}

// Run coalesces the wake-ups of the whole process until ctx ends. With few requests it never wakes.
func Run(ctx context.Context, config Config) {
	c := newCoalescer(config)
	processCoalescer.Store(c)
	c.run(ctx)
}

func newCoalescer(config Config) *coalescer {
	return &coalescer{Config: config, start: time.Now(), isActive: make(chan struct{}, 1)}
}

func (c *coalescer) getElapsed() time.Duration { return time.Since(c.start) }

func (c *coalescer) recordRequest(isDeferrable bool) {
	if !isDeferrable {
		c.pausedUntil.Store(int64(c.getElapsed() + pauseDuration))
	} else if c.requestCount.Add(1)%sampleLength == 0 {
		c.endSample()
	}
}

func (c *coalescer) endSample() {
	now, maxInterval := int64(c.getElapsed()), int64(c.MaxInterval)
	if duration := now - c.sampleTime.Swap(now); duration <= maxSampleIntervalCount*maxInterval && now >= c.pausedUntil.Load() {
		c.interval.Store(min(max(duration*requestsPerPoll/sampleLength, maxInterval/minIntervalDivisor), maxInterval))
		c.activeUntil.Store(now + 2*maxSampleIntervalCount*maxInterval)
		wait.Notify(c.isActive)
	}
}

func (c *coalescer) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.isActive:
		}
		for ctx.Err() == nil && int64(c.getElapsed()) < c.activeUntil.Load() {
			time.Sleep(c.runInterval())
		}
	}
}

// runInterval serves one poll and waits for the next. It returns for how long messages must instead wake the process.
func (c *coalescer) runInterval() (pause time.Duration) {
	deadline := c.getElapsed() + time.Duration(c.interval.Load())
	c.RunUntilIdle()
	now := c.getElapsed()
	if pause = time.Duration(c.pausedUntil.Load()) - now; pause > 0 || now >= deadline {
		return max(pause, 0)
	}
	if !c.SleepWithProcessor(deadline - now) {
		return c.MaxInterval
	}
	c.RecordSleep(deadline - now)
	return 0
}
