// Package admission bounds the requests in progress: a Gate those of a store, and a Window
// those that one router has sent to one partition.
//
// A request over a limit waits in its partition's queue. A queue that stays long is
// overloaded: it then refuses the excess at once, so that the admitted requests stay
// fast. See journal/overload.md.
package admission

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	// MaxDelay is the longest that a request waits in a queue.
	MaxDelay      = time.Second
	checkInterval = 25 * time.Millisecond
)

// Usage is an amount of requests, or a limit on it.
type Usage struct{ Count, ByteCount int }

// isBelow ignores the size of the next request, so that one of any size can be admitted.
func (u *Usage) isBelow(limit Usage) bool {
	return u.Count < limit.Count && u.ByteCount <= limit.ByteCount
}

// Add takes negative amounts too.
func (u *Usage) Add(count, byteCount int) {
	u.Count += count
	u.ByteCount += byteCount
}

// Limits apply to all queues of a Gate together.
type Limits struct {
	// Waiting is shared by the queues; one queue can use half of it.
	Running, Waiting Usage
	// ReservedCount requests of each queue may run even if Running.Count is reached.
	ReservedCount int
	// UnshedCount requests may wait without being shed, however slow they are. A few
	// clients that each wait for their answer, as in a bulk load, are no overload.
	UnshedCount int
	// ExpectsBacklog, if set, keeps queues from starting to shed while it returns true. It must not block.
	ExpectsBacklog func() bool
	// ActiveQueueCount, if positive, makes the limit on bytes follow the throughput; see throughput.go.
	ActiveQueueCount int
}

// Owner is a request that waits for admission. Exactly one method is called, by
// Gate.Submit or on the goroutine of Gate.Run. Neither may block.
type Owner interface {
	// Admit starts the request. The owner must call Gate.Release when it ends.
	Admit()
	// Shed ends the request. isSustained says that a prompt retry would be shed too.
	Shed(isSustained bool)
}

// Request describes an Owner to the Gate.
type Request struct {
	Owner     Owner
	ByteCount int
	// Timeout replaces MaxDelay if it is positive and shorter.
	Timeout time.Duration
	// IsContinuation marks the later step of work that has passed RefusesNewWork. It waits even in a shedding queue.
	IsContinuation bool
}

type waiter struct {
	Request
	arrival time.Duration
}

// Queue is one partition's state in one Gate. The zero value is ready for use.
// Its fields are guarded by Gate.mu, and its times count from Gate.start.
type Queue struct {
	limit, running, waiting Usage
	waiters                 []waiter

	standing      standingDetector
	sheddingUntil time.Duration
	heldUntil     time.Duration
}

// Gate admits one kind of request. It is safe for concurrent use.
type Gate struct {
	limits Limits
	start  time.Time
	wakeup chan struct{}

	mu               sync.Mutex // Guards the fields below.
	running, waiting Usage
	queues           []*Queue // Those with waiters, in the order of their turns.
	isStopped        bool
	released         recentCount   // Over targetDelay.
	sheddingUntil    time.Duration // The latest of its queues'.
	limitFraction    float64
	releasedBytes    recentCount // Over throughputPeriod.
	activeQueueCount int         // The queues with running requests.
}

// NewGate returns a Gate. The caller must call Run.
func NewGate(limits Limits) *Gate {
	return &Gate{limits: limits, start: time.Now(), wakeup: make(chan struct{}, 1), limitFraction: 1}
}

// Submit admits, queues or sheds request. limit becomes the limit on the running requests of queue.
func (g *Gate) Submit(queue *Queue, limit Usage, request Request) {
	g.mu.Lock()
	queue.limit = limit
	if len(queue.waiters) == 0 && g.hasCapacity(queue) || g.isStopped {
		g.addRunning(queue, 1, request.ByteCount)
		g.mu.Unlock()
		request.Owner.Admit()
		return
	}
	isQueued, isSustained := g.enqueue(queue, request)
	g.mu.Unlock()
	if !isQueued {
		request.Owner.Shed(isSustained)
	}
}

// RefusesNewWork reports whether Submit would shed a request as sustained overload. The caller then
// refuses the first step of work that would end in such a request.
func (g *Gate) RefusesNewWork(queue *Queue) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(queue.waiters) > 0 && g.checkShedding(queue, time.Since(g.start))
}

// AddRunning counts a request against the limits without making it wait. The caller must call Release.
func (g *Gate) AddRunning(queue *Queue, byteCount int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.addRunning(queue, 1, byteCount)
}

// Release ends an admitted request.
func (g *Gate) Release(queue *Queue, byteCount int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	wasFull := !g.running.isBelow(g.limits.Running)
	g.addRunning(queue, -1, -byteCount)
	now := time.Since(g.start)
	g.released.add(now, targetDelay, 1)
	if g.followsThroughput() {
		g.releasedBytes.add(now, throughputPeriod, byteCount)
		wasFull = true
	}
	if len(queue.waiters) > 0 || wasFull && len(g.queues) > 0 {
		wait.Notify(g.wakeup)
	}
}

// Hold admits no request of queue for duration. It replaces an earlier hold, so zero ends one.
func (g *Gate) Hold(queue *Queue, duration time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	queue.heldUntil, queue.sheddingUntil = time.Since(g.start)+duration, 0
	wait.Notify(g.wakeup)
}

// IsCongested reports whether a queue is shedding, or many requests take longer than targetDelay.
// By Little's law they do if more are in progress than have ended in that time.
func (g *Gate) IsCongested() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Since(g.start)
	return now < g.sheddingUntil ||
		g.running.Count+g.waiting.Count > g.limits.UnshedCount+g.released.get(now, targetDelay)
}

// ScaleQueueLimits sets the fraction of its limit on running requests that each queue may use.
func (g *Gate) ScaleQueueLimits(fraction float64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.limitFraction = fraction
}

// CountRequests returns the numbers of admitted and of waiting requests.
func (g *Gate) CountRequests() (runningCount, waitingCount int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.running.Count, g.waiting.Count
}

// Run serves the queues until ctx ends. From then on the Gate admits every request,
// and leaves it to the stopped store to refuse them.
func (g *Gate) Run(ctx context.Context) {
	var checkTimer <-chan time.Time // Nil while no request waits.
	var admitted []Owner
	for isStopped := false; !isStopped; {
		select {
		case <-g.wakeup:
		case <-checkTimer:
			checkTimer = nil
			g.shedWaiters()
		case <-ctx.Done():
			isStopped = true
		}
		g.mu.Lock()
		g.isStopped = isStopped
		admitted = g.appendAdmitted(admitted[:0])
		if checkTimer == nil && len(g.queues) > 0 {
			checkTimer = time.After(checkInterval)
		}
		g.mu.Unlock()
		for _, owner := range admitted {
			owner.Admit()
		}
		clear(admitted)
	}
}

func (g *Gate) hasCapacity(queue *Queue) bool {
	if g.followsThroughput() {
		return g.hasSpareThroughput(queue)
	}
	if queue.heldUntil != 0 {
		if time.Since(g.start) < queue.heldUntil {
			return false
		}
		queue.heldUntil, queue.standing = 0, standingDetector{} // The backlog of a hold is no overload.
	}
	if float64(queue.running.Count) > g.limitFraction*float64(queue.limit.Count) {
		return false
	}
	isReserved := queue.running.Count < g.limits.ReservedCount && g.running.ByteCount <= g.limits.Running.ByteCount
	return queue.running.isBelow(queue.limit) && (isReserved || g.running.isBelow(g.limits.Running))
}

func (g *Gate) addRunning(queue *Queue, count, byteCount int) {
	g.activeQueueCount += min(queue.running.Count+count, 1) - min(queue.running.Count, 1)
	queue.running.Add(count, byteCount)
	g.running.Add(count, byteCount)
}

func (g *Gate) addWaiting(queue *Queue, count, byteCount int) {
	queue.waiting.Add(count, byteCount)
	g.waiting.Add(count, byteCount)
}

// checkShedding reports whether a new request is refused, which extends that state.
func (g *Gate) checkShedding(queue *Queue, now time.Duration) bool {
	isRefused := now < queue.sheddingUntil && g.waiting.Count >= g.limits.UnshedCount
	if g.followsThroughput() {
		isRefused = now < g.sheddingUntil && g.exceedsThroughput(queue, now)
	}
	if isRefused {
		queue.sheddingUntil, g.sheddingUntil = now+sheddingPeriod, now+sheddingPeriod
	}
	return isRefused
}

func (g *Gate) enqueue(queue *Queue, request Request) (isQueued, isSustained bool) {
	now, limit := time.Since(g.start), g.limits.Waiting
	if !request.IsContinuation && g.checkShedding(queue, now) {
		return false, true
	}
	if !g.waiting.isBelow(limit) || !queue.waiting.isBelow(Usage{limit.Count / 2, limit.ByteCount / 2}) {
		return false, false
	}
	if len(queue.waiters) == 0 {
		g.queues, queue.standing = append(g.queues, queue), standingDetector{}
		wait.Notify(g.wakeup)
	}
	if request.Timeout <= 0 || request.Timeout > MaxDelay {
		request.Timeout = MaxDelay
	}
	queue.waiters = append(queue.waiters, waiter{request, now})
	g.addWaiting(queue, 1, request.ByteCount)
	return true, false
}

// appendAdmitted admits one waiter of each queue in turn, until no queue has capacity.
// A queue without capacity keeps its position, so it is first when capacity returns.
func (g *Gate) appendAdmitted(admitted []Owner) []Owner {
	blockedCount := 0
	for index := 0; index < len(g.queues); index++ {
		queue := g.queues[index]
		if !g.hasCapacity(queue) && !g.isStopped {
			g.queues[blockedCount] = queue
			blockedCount++
			continue
		}
		first := queue.waiters[0]
		queue.waiters[0] = waiter{}
		g.addWaiting(queue, -1, -first.ByteCount)
		g.addRunning(queue, 1, first.ByteCount)
		admitted = append(admitted, first.Owner)
		if queue.waiters = queue.waiters[1:]; len(queue.waiters) > 0 {
			g.queues = append(g.queues, queue)
		} else {
			queue.waiters = nil
		}
	}
	g.queues = slices.Delete(g.queues, blockedCount, len(g.queues))
	return admitted
}

// shedWaiters ends the requests that have timed out, and the backlog of overloaded queues.
func (g *Gate) shedWaiters() {
	var expired, excess []Owner
	g.mu.Lock()
	now := time.Since(g.start)
	isBacklogged := g.waiting.Count > g.limits.UnshedCount && (g.limits.ExpectsBacklog == nil || now < g.sheddingUntil || !g.limits.ExpectsBacklog())
	if g.followsThroughput() && isBacklogged {
		excess = g.removeExcess(now)
	}
	g.queues = slices.DeleteFunc(g.queues, func(queue *Queue) bool {
		isOverloaded := queue.heldUntil == 0 && !g.followsThroughput() &&
			queue.standing.checkOverload(now, queue.waiters[0].arrival, len(queue.waiters)) && isBacklogged
		if isOverloaded {
			queue.sheddingUntil = now + sheddingPeriod
		}
		queue.waiters = slices.DeleteFunc(queue.waiters, func(w waiter) bool {
			switch {
			case isOverloaded && g.waiting.Count > g.limits.UnshedCount:
				excess = append(excess, w.Owner)
			case now-w.arrival >= w.Timeout:
				expired = append(expired, w.Owner)
			default:
				return false
			}
			g.addWaiting(queue, -1, -w.ByteCount)
			return true
		})
		if len(queue.waiters) == 0 {
			queue.waiters = nil
		}
		return queue.waiters == nil
	})
	g.mu.Unlock()
	for index, owner := range slices.Concat(excess, expired) {
		owner.Shed(index < len(excess))
	}
}
