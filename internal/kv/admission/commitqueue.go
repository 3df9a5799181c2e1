package admission

import (
	"cmp"
	"container/list"
	"context"
	"sync"
	"time"
)

// The queue sheds once a commit has waited for half of its MaxWait, and the recent answers predict more than that wait
// for the last. It then holds the work of a quarter of MaxWait, until commitRatePeriod has passed without a refusal.
const commitRatePeriod = 2 * time.Second

// Commits that get no answer for minStallDuration wait for a failover or a flush, so their backlog is no overload.
const minStallDuration = 600 * time.Millisecond

// CommitQueue orders a router's commits over many partitions. Each sends a partition only one request, so no Window holds
// them, and one that times out discards the work of all its requests. Those in progress may together have minWindowCount
// unanswered requests, plus the answers of windowPeriod and of minLatency. See journal/overload-by-cost.md.
//
// The zero value is ready for use, and it is safe for concurrent use. Its times count from start.
type CommitQueue struct {
	mu                         sync.Mutex // Guards the fields below.
	start                      time.Time
	parallelCount              int       // The sum of Commit.ParallelCount over the commits in progress.
	waiters                    list.List // Of *commitWaiter, oldest first.
	waitingRequestCount        int
	recentAnswers, pastAnswers recentCount // Over windowPeriod and commitRatePeriod.
	sheddingUntil              time.Duration
	// minLatency is the shortest answer since no commit was in progress, or zero. That much is no sign of a queue.
	minLatency time.Duration
	// progressTime is the latest answer, or a later start of the only commit. stallTime is the latest call during a stall.
	progressTime, stallTime time.Duration
}

// Commit describes a commit to a CommitQueue.
type Commit struct {
	// It sends RequestCount requests, ParallelCount at a time.
	RequestCount, ParallelCount int
	// LatencyFactor scales windowPeriod to the latency that these requests can afford.
	LatencyFactor float64
	// After MaxWait it is refused, unless the commits in progress have stalled meanwhile. It then starts regardless.
	MaxWait time.Duration
}

type commitWaiter struct {
	Commit
	arrival time.Duration
	result  chan error // Receives one value, under CommitQueue.mu, when the commit leaves CommitQueue.waiters.
}

func (q *CommitQueue) lock() (now time.Duration) {
	if q.mu.Lock(); q.start.IsZero() {
		q.start = time.Now()
	}
	if now = time.Since(q.start); q.parallelCount == 0 {
		q.progressTime = now
	} else if now-q.progressTime >= minStallDuration {
		q.stallTime = now
	}
	return now
}

// Enter waits until commit may start, and the caller must then call Leave. An error is ErrShed or that of ctx.
func (q *CommitQueue) Enter(ctx context.Context, commit Commit) error {
	now := q.lock()
	if now < q.sheddingUntil && (q.waiters.Len() > 0 || !q.hasCapacity(now, commit)) &&
		q.waitingRequestCount+2*commit.RequestCount > q.predictAnswers(now, commit.MaxWait/4) { // Its requests, and those of one in progress.
		q.sheddingUntil = now + commitRatePeriod
		q.mu.Unlock()
		return ErrShed
	}
	waiter := &commitWaiter{Commit: commit, arrival: now, result: make(chan error, 1)}
	element := q.waiters.PushBack(waiter)
	q.waitingRequestCount += commit.RequestCount
	q.serveWaiters(now)
	q.mu.Unlock()

	cause := ErrShed
	select {
	case err := <-waiter.result:
		return err
	case <-time.After(commit.MaxWait):
	case <-ctx.Done():
		cause = ctx.Err()
	}
	q.lock()
	defer q.mu.Unlock()
	if len(waiter.result) == 0 {
		if ctx.Err() == nil && q.stallTime > waiter.arrival {
			cause, q.parallelCount = nil, q.parallelCount+commit.ParallelCount
		}
		q.removeWaiter(element, cause)
	}
	return <-waiter.result
}

// RecordAnswer counts an answered request of a commit in progress.
func (q *CommitQueue) RecordAnswer(latency time.Duration) {
	now := q.lock()
	defer q.mu.Unlock()
	q.progressTime, q.minLatency = now, min(cmp.Or(q.minLatency, latency), latency)
	q.recentAnswers.add(now, windowPeriod, 1)
	q.pastAnswers.add(now, commitRatePeriod, 1)
	q.serveWaiters(now)
}

// Leave ends a commit that has entered.
func (q *CommitQueue) Leave(commit Commit) {
	now := q.lock()
	defer q.mu.Unlock()
	q.parallelCount -= commit.ParallelCount
	if q.serveWaiters(now); q.parallelCount == 0 {
		q.minLatency = 0
	}
}

func (q *CommitQueue) serveWaiters(now time.Duration) {
	for q.waiters.Len() > 0 {
		first := q.waiters.Front().Value.(*commitWaiter)
		if !q.hasCapacity(now, first.Commit) {
			if now-max(first.arrival, q.stallTime) >= first.MaxWait/2 && q.waitingRequestCount > q.predictAnswers(now, first.MaxWait) {
				q.startShedding(now)
			}
			return
		}
		q.parallelCount += first.ParallelCount
		q.removeWaiter(q.waiters.Front(), nil)
	}
}

func (q *CommitQueue) hasCapacity(now time.Duration, commit Commit) bool {
	periodCount := commit.LatencyFactor + float64(q.minLatency)/float64(windowPeriod)
	return q.parallelCount == 0 || q.parallelCount+commit.ParallelCount <= minWindowCount+int(periodCount*float64(q.recentAnswers.get(now, windowPeriod)))
}

func (q *CommitQueue) predictAnswers(now, duration time.Duration) int {
	count := max(q.pastAnswers.get(now, commitRatePeriod), q.recentAnswers.get(now, windowPeriod)*int(commitRatePeriod/windowPeriod))
	return int(time.Duration(count) * duration / commitRatePeriod)
}

// startShedding refuses all waiters, since they have used up half of their time.
func (q *CommitQueue) startShedding(now time.Duration) {
	for q.sheddingUntil = now + commitRatePeriod; q.waiters.Len() > 0; {
		q.removeWaiter(q.waiters.Back(), ErrShed)
	}
}

func (q *CommitQueue) removeWaiter(element *list.Element, result error) {
	waiter := q.waiters.Remove(element).(*commitWaiter)
	q.waitingRequestCount -= waiter.RequestCount
	waiter.result <- result
}
