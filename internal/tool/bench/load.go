package bench

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const maxQueueLength = 1 << 20

var errQueueFull = fmt.Errorf("%w: the generator's queue is full", ErrRetryable)

// OfferLoad runs the workload and returns when every request has finished.
func (r *Run) OfferLoad(ctx context.Context) error {
	timeline := make([]*Second, r.config.Workload.GetDuration()/time.Second)
	for index := range timeline {
		timeline[index] = &Second{}
	}
	r.result.Timeline = timeline
	observer := r.connectObserver()
	defer observer.close()
	runtime.GC()
	if err := r.waitForStart(ctx); err != nil {
		return err
	}
	if err := r.removeState(); err != nil {
		return err
	}
	var workers, monitors sync.WaitGroup
	writeQueue, readQueue := r.startWorkers(&workers)
	monitorCtx, stopMonitors := context.WithCancel(ctx)
	monitors.Go(func() { observer.pollEvents(monitorCtx) })
	monitors.Go(func() { r.measureCPU(monitorCtx) })
	monitors.Go(func() { r.reportTimeline(monitorCtx) })
	monitors.Go(func() { r.runReports(monitorCtx) })
	for _, scanner := range r.workers[r.config.ConnectionCount:] {
		monitors.Go(func() { scanner.scanRepeatedly(monitorCtx) })
	}

	stopAbort := context.AfterFunc(ctx, func() { r.isAborted.Store(true) })
	defer stopAbort()
	secondCount := r.dispatchRequests(writeQueue, readQueue)
	close(writeQueue)
	close(readQueue)
	workers.Wait()
	r.result.Overrun = max(r.getElapsed()-time.Duration(secondCount)*time.Second, 0)
	stopMonitors()
	monitors.Wait()
	r.result.Timeline = timeline[:secondCount]
	r.result.SpreadAfter = observer.readSpread()
	return ctx.Err()
}

func (r *Run) waitForStart(ctx context.Context) error {
	r.start = time.Now()
	if !r.config.StartAt.IsZero() {
		if r.start.After(r.config.StartAt) {
			return fmt.Errorf("--start-at passed %s before the preload ended; select a later time", r.start.Sub(r.config.StartAt).Round(time.Millisecond))
		}
		r.start = r.start.Add(r.config.StartAt.Sub(r.start)) // Keeps the monotonic clock reading.
	}
	r.result.StartTime = r.start
	return wait.Sleep(ctx, time.Until(r.start))
}

// startWorkers gives writes and reads their own connections, so that a read
// never waits for a connection behind slow writes.
func (r *Run) startWorkers(group *sync.WaitGroup) (writeQueue, readQueue chan request) {
	workload := &r.config.Workload
	queueLength := min(int((r.config.getShardRate()+100)*r.config.RequestTimeout.Seconds()), maxQueueLength)
	writeQueue, readQueue = make(chan request, queueLength), make(chan request, queueLength)
	for index, w := range r.workers[:r.config.ConnectionCount] {
		queue := readQueue
		if workload.Mix.sumReads() == 0 || workload.Mix.sumWrites() > 0 && 3*index < 2*(r.config.ConnectionCount-1) {
			queue = writeQueue
		}
		group.Go(func() {
			for next := range queue {
				w.serveRequest(&next)
			}
		})
	}
	return writeQueue, readQueue
}

// dispatchRequests queues each request at its scheduled time and returns the
// number of seconds with requests.
func (r *Run) dispatchRequests(writeQueue, readQueue chan<- request) int {
	secondCount := len(r.result.Timeline)
	for {
		next, ok := r.generator.generateRequest()
		if !ok {
			break
		}
		index := int64(next.scheduled / time.Second)
		if index > r.dispatchedSeconds.Load() {
			if r.isAborted.Load() {
				secondCount = int(index)
				break
			}
			r.dispatchedSeconds.Store(index)
		}
		now := r.getElapsed()
		if now < next.scheduled {
			time.Sleep(next.scheduled - now)
			now = r.getElapsed()
		}
		second := r.result.Timeline[index]
		second.DispatchLag.record(now - next.scheduled)
		second.unfinishedCount.Add(1)
		queue := readQueue
		if next.kind.isWrite() {
			queue = writeQueue
		}
		select {
		case queue <- next:
		default:
			next.sent = now
			r.finishRequest(&next, now, false, 0, errQueueFull)
		}
	}
	r.dispatchedSeconds.Store(int64(secondCount))
	return secondCount
}

// finishRequest accounts for a request that ended at time end.
func (r *Run) finishRequest(finished *request, end time.Duration, hasRow bool, retryCount int, err error) {
	r.generator.finishRequest(finished, err == nil)
	second := r.result.Timeline[finished.scheduled/time.Second]
	traffic := second.selectTraffic(finished.isHot)
	histogram := traffic.selectHistogram(finished.kind)
	if r.config.SkipsRetries && errors.Is(err, ErrRetryable) {
		histogram = &traffic.Refusals
	}
	histogram.record(end - finished.scheduled)
	if retryCount > 0 {
		traffic.Retries.Add(int64(retryCount))
	}
	switch {
	case err != nil:
		traffic.Failures.Add(1)
		if errors.Is(err, ErrUnknown) {
			traffic.Unknown.Add(1)
		}
		r.countError(err)
	case !finished.kind.isWrite():
		traffic.AcknowledgedReads.Add(1)
	case hasRow:
		traffic.AcknowledgedWrites.Add(1)
	}
	if observe := r.config.ObserveRequest; observe != nil {
		observe(FinishedRequest{
			Key: r.dataset.toOrderKey(finished.key), Scheduled: finished.scheduled, Sent: finished.sent, End: end,
			IsWrite: finished.kind.isWrite(), IsPointRead: finished.kind == readRequest, IsFailed: err != nil,
		})
	}
	second.unfinishedCount.Add(-1)
}

func (r *Run) countError(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.Errors.Add(err)
}
