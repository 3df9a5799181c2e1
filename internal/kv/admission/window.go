package admission

import (
	"container/list"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A Window allows minWindowCount unanswered requests, and one more for each answer of the
	// last windowPeriod. By Little's law that bounds the queueing delay at the store to one or two
	// such periods, also in its sockets, and has no effect while answers take less than one.
	minWindowCount = 32
	windowPeriod   = 250 * time.Millisecond
	// A shedding Window shrinks by one for each refusal by the store, and grows by one for each
	// answersPerProbe answers. That is then the ratio of the store's answers to its refusals.
	answersPerProbe = 16
	// probeInterval is the time between the requests of a shedding Window that has shrunk to zero.
	probeInterval = 100 * time.Millisecond
	// maxUnshedHeldCount requests may be held without counting as overload; see Limits.UnshedCount.
	maxUnshedHeldCount = 128
	// maxPausedHeldCount replaces it when the partition has paused for windowPeriod, as it does behind a flush
	// on a slow disk. Such a queue shows the pause, and the store admits it in two batches.
	maxPausedHeldCount = 2048
)

// The errors of Window.Enter, apart from those of its context. The request was not sent.
var (
	ErrShed    = errors.New("the partition is overloaded")
	ErrExpired = errors.New("the partition has not answered earlier requests")
)

// Outcome is how a request that entered a Window ended.
type Outcome int

const (
	// Answered means that the store executed the request.
	Answered Outcome = iota
	// Unanswered means that the request timed out or was canceled.
	Unanswered
	// Refused means that the store reported sustained overload.
	Refused
)

// Window holds or refuses, in a router, the requests that a partition could only queue or refuse.
// The zero value is ready for use, and it is safe for concurrent use.
type Window struct {
	unansweredCount atomic.Int32
	// backlog is nil until minWindowCount is exceeded or the store refuses a request, so
	// most of a router's windows take no lock and no further memory.
	backlog atomic.Pointer[backlog]
}

// backlog is the state of a Window that has been full. Its times count from start.
type backlog struct {
	window *Window
	start  time.Time

	mu            sync.Mutex // Guards the fields below.
	held          list.List  // Of *heldRequest, oldest first.
	answers       recentCount
	answerTime    time.Duration
	standing      standingDetector
	sheddingUntil time.Duration
	// Until sheddingUntil, sheddingLimit also bounds the unanswered requests.
	sheddingLimit float64
	nextProbe     time.Duration
}

type heldRequest struct {
	arrival, deadline time.Duration
	result            chan error // Receives one value, under backlog.mu, when the request leaves backlog.held.
}

// TryEnter counts a request and returns true if it may be sent now. The caller must then call Leave.
func (w *Window) TryEnter() bool {
	for count := w.unansweredCount.Load(); count < minWindowCount && w.backlog.Load() == nil; {
		if w.unansweredCount.CompareAndSwap(count, count+1) {
			return true
		}
		count = w.unansweredCount.Load()
	}
	b, now := w.lockBacklog()
	defer b.mu.Unlock()
	return b.held.Len() == 0 && b.tryAdmit(now)
}

// Enter waits until a request may be sent. After nil, the caller must call Leave.
func (w *Window) Enter(ctx context.Context, deadline time.Time) error {
	b, now := w.lockBacklog()
	b.admitHeld(now)
	if b.held.Len() == 0 && b.tryAdmit(now) {
		b.mu.Unlock()
		return nil
	}
	if now < b.sheddingUntil {
		b.sheddingUntil = now + sheddingPeriod
		b.mu.Unlock()
		return ErrShed
	}
	request := &heldRequest{arrival: now, deadline: deadline.Sub(b.start), result: make(chan error, 1)}
	element := b.held.PushBack(request)
	b.mu.Unlock()

	cause := ErrExpired
	select {
	case err := <-request.result:
		return err
	case <-time.After(request.deadline - now):
	case <-ctx.Done():
		cause = ctx.Err()
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(request.result) == 0 {
		b.remove(element, cause)
	}
	return <-request.result
}

// ForceEnter counts a request that is sent regardless of the limits. The caller must call Leave.
func (w *Window) ForceEnter() { w.unansweredCount.Add(1) }

// IsShedding reports whether Enter would refuse a request over the limits.
func (w *Window) IsShedding() bool {
	if w.backlog.Load() == nil {
		return false
	}
	b, now := w.lockBacklog()
	defer b.mu.Unlock()
	return now < b.sheddingUntil
}

// Leave ends a request that entered.
func (w *Window) Leave(outcome Outcome) {
	// The decrement comes first, so a backlog that is created after the check sees it.
	if w.unansweredCount.Add(-1); outcome != Refused && w.backlog.Load() == nil {
		return
	}
	b, now := w.lockBacklog()
	defer b.mu.Unlock()
	switch outcome {
	case Answered:
		b.answers.add(now, windowPeriod, 1)
		if b.sheddingLimit += 1.0 / answersPerProbe; now >= b.nextProbe {
			b.sheddingLimit++ // The store has stopped refusing, so the limit doubles with each round trip.
		}
	case Refused:
		b.sheddingLimit--
		b.startShedding(now)
	}
	if b.admitHeld(now); outcome == Answered {
		b.answerTime = now
	}
}

func (w *Window) lockBacklog() (b *backlog, now time.Duration) {
	if w.backlog.Load() == nil {
		w.backlog.CompareAndSwap(nil, &backlog{window: w, start: time.Now()})
	}
	b = w.backlog.Load()
	b.mu.Lock()
	return b, time.Since(b.start)
}

// tryAdmit counts one more request if the limits allow it.
func (b *backlog) tryAdmit(now time.Duration) bool {
	count, limit := int(b.window.unansweredCount.Load()), minWindowCount+b.answers.get(now, windowPeriod)
	if now < b.sheddingUntil {
		if b.sheddingLimit < 1 && now >= b.nextProbe {
			b.sheddingLimit = 1
		}
		limit = min(limit, int(b.sheddingLimit))
	}
	if count >= limit {
		return false
	}
	b.window.unansweredCount.Add(1)
	return true
}

// admitHeld admits the oldest requests first, unless they could be unanswered at their deadline,
// which leaves the outcome of a write unknown. Those go last, and expire unsent under overload.
func (b *backlog) admitHeld(now time.Duration) {
	for b.held.Len() > 0 && b.tryAdmit(now) {
		next := b.held.Front()
		if next.Value.(*heldRequest).deadline-now < 2*windowPeriod {
			next = b.held.Back()
		}
		b.remove(next, nil)
	}
	// A partition that gives no answers is being moved or electing a leader, and its requests wait.
	if first := b.held.Front(); first == nil || now-b.answerTime >= windowPeriod && b.held.Len() <= maxPausedHeldCount {
		b.standing = standingDetector{}
	} else if b.answers.get(now, windowPeriod) > 0 &&
		b.standing.checkOverload(now, first.Value.(*heldRequest).arrival, b.held.Len()) &&
		b.held.Len() > maxUnshedHeldCount {
		b.startShedding(now)
	}
}

func (b *backlog) startShedding(now time.Duration) {
	count := float64(b.window.unansweredCount.Load())
	if now >= b.nextProbe {
		b.sheddingLimit = count
	}
	b.sheddingLimit = max(b.sheddingLimit, 0)
	b.sheddingUntil, b.nextProbe = now+sheddingPeriod, now+probeInterval
	for b.held.Len() > 0 {
		b.remove(b.held.Front(), ErrShed)
	}
}

func (b *backlog) remove(element *list.Element, result error) {
	b.held.Remove(element).(*heldRequest).result <- result
}
