package admission

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
)

const (
	// A Limiter allows one unanswered request, plus the answers of limiterDelay and of two round trips.
	// By Little's law a request then waits about that long, wherever its queue is.
	limiterDelay = 40 * time.Millisecond
	// The delay doubles up to this bound while the limit leaves the store's CPUs idle, as with a slow disk.
	maxLimiterDelay     = 8 * limiterDelay
	samplePeriod        = 25 * time.Millisecond
	averagingPeriod     = 200 * time.Millisecond
	longAveragingPeriod = time.Second
	// A store is asked for its load once the limit has been exceeded for inquiryDelay, and then after each inquiryPeriod.
	inquiryDelay  = 50 * time.Millisecond
	inquiryPeriod = 250 * time.Millisecond
	// If the store has CPU time to spare, a router with few requests asks once for answersPerInquiry of them, or after
	// maxInquiryPeriod. Many such routers would otherwise send more inquiries than requests over a saturated link.
	answersPerInquiry = 8
	maxInquiryPeriod  = 1500 * time.Millisecond
	// Its answer is valid for loadLifetime, or until the next one, which waits in the same queue as the requests.
	loadLifetime = 2 * time.Second
	// Shedding starts at saturatedUtilization, and ends below minShedUtilization.
	saturatedUtilization = 0.9
	minShedUtilization   = 0.6
	// maxUnshedStoreCount requests of all routers may wait for one store; see Limits.UnshedCount.
	maxUnshedStoreCount = 512
)

// LimitedStore is the store of a Limiter. Its methods do not block.
type LimitedStore interface {
	GetCallCounts() transport.CallCounts
	// RequestLoad leads to one call of Limiter.RecordLoad, on another goroutine.
	RequestLoad()
}

// Limiter refuses, in a router, the new work that would only lengthen the queue of a store whose CPUs are saturated.
// It complements the Windows, which see an overload of many partitions late or never. It has no effect until requests
// have been slow for standingPeriod and the store has confirmed the cause. See journal/overload.md.
//
// It is safe for concurrent use. Its times count from start.
type Limiter struct {
	start       time.Time
	nextSample  atomic.Int64
	isShedding  atomic.Bool
	isCongested atomic.Bool
	// bulkWriteCount is the part of the unanswered requests that the store limits by their cost.
	bulkWriteCount atomic.Int32

	mu            sync.Mutex // Guards the fields below.
	sampleTime    time.Duration
	answeredCount uint64
	answerRate    float64 // Per second.
	peakRate      float64 // Of answerRate, decaying over loadLifetime.
	meanRate      float64 // Over longAveragingPeriod, in which a router with few requests has several answers.
	limit         float64
	peakCount     float64 // Of the unanswered requests, decaying.
	extraDelay    time.Duration
	standingSince time.Duration // Zero unless peakCount has since exceeded the limit.
	refusalTime   time.Duration
	isInquiring   bool
	isHolding     bool // See AllowsAttempt.
	inquiryTime   time.Duration
	load          *protocol.CpuLoad
	loadTime      time.Duration
}

// NewLimiter returns a Limiter that is not shedding.
func NewLimiter() *Limiter { return &Limiter{start: time.Now()} }

// IsShedding reports whether Admits may return false.
func (l *Limiter) IsShedding() bool { return l.isShedding.Load() }

// AddBulkWrites counts attempts for which protocol.WriteRequest.IsBulk holds. They are no reason to refuse other requests.
func (l *Limiter) AddBulkWrites(count int32) { l.bulkWriteCount.Add(count) }

// IsSampleDue reports whether Admits must be called although l is not shedding.
func (l *Limiter) IsSampleDue() bool { return int64(time.Since(l.start)) >= l.nextSample.Load() }

// Admits reports whether new work may be sent to store through window. The unanswered requests of
// window weigh more, so a hot partition is refused while the store's others still pass.
func (l *Limiter) Admits(store LimitedStore, window *Window) bool {
	counts := store.GetCallCounts()
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Since(l.start)
	l.sampleIfDue(now, store, counts)
	if !l.isShedding.Load() || float64(l.countSmallRequests(counts)+1)+float64(window.unansweredCount.Load())/2 <= l.limit {
		return true
	}
	l.refusalTime = now
	return false
}

func (l *Limiter) sampleIfDue(now time.Duration, store LimitedStore, counts transport.CallCounts) {
	if int64(now) < l.nextSample.Load() {
		return
	}
	l.takeSample(now, counts)
	if l.updateCongestion(now); l.needsLoad(now) {
		l.isInquiring, l.inquiryTime = true, now
		store.RequestLoad()
	}
}

// RecordLoad takes the result of LimitedStore.RequestLoad, which is nil after an error.
func (l *Limiter) RecordLoad(load *protocol.CpuLoad) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.isInquiring, l.load, l.loadTime = false, load, time.Since(l.start)
	if l.isShedding.Load() && load.GetCpuUtilization() < saturatedUtilization {
		l.extraDelay = min(2*l.extraDelay+limiterDelay, maxLimiterDelay-limiterDelay)
	} else {
		l.extraDelay = l.extraDelay * 3 / 4
	}
}

func (l *Limiter) needsLoad(now time.Duration) bool {
	isSlow := l.isShedding.Load() || l.isCongested.Load() || l.standingSince != 0 && now-l.standingSince >= inquiryDelay
	age := now - l.loadTime
	isDeferred := l.load != nil && l.load.CpuUtilization < minShedUtilization && age < maxInquiryPeriod && l.peakRate*age.Seconds() < answersPerInquiry
	return isSlow && !l.isInquiring && age >= inquiryPeriod && !isDeferred
}

func (l *Limiter) takeSample(now time.Duration, counts transport.CallCounts) {
	l.nextSample.Store(int64(now + samplePeriod))
	elapsed := now - l.sampleTime
	rate := float64(counts.AnsweredCount-min(l.answeredCount, counts.AnsweredCount)) / max(elapsed, samplePeriod).Seconds()
	l.answerRate += (rate - l.answerRate) * min(float64(elapsed)/float64(averagingPeriod), 1)
	l.peakRate = max(l.answerRate, l.peakRate*(1-min(float64(elapsed)/float64(loadLifetime), 1)))
	l.meanRate += (rate - l.meanRate) * min(float64(elapsed)/float64(longAveragingPeriod), 1)
	l.sampleTime, l.answeredCount = now, counts.AnsweredCount
	l.limit = 1 + l.answerRate*(limiterDelay+l.extraDelay+2*counts.DialDuration).Seconds()
	// Answers arrive in batches, so a single sample below the limit does not end a standing queue.
	l.peakCount = max(float64(counts.UnansweredCount), l.peakCount*(1-min(float64(elapsed)/float64(averagingPeriod), 1)))
	if l.peakCount <= l.limit {
		l.standingSince = 0
	} else if l.standingSince == 0 {
		l.standingSince = now
	}
	if now-l.loadTime > loadLifetime && !l.isInquiring {
		l.load, l.extraDelay = nil, 0
	}
	if l.isShedding.Load() {
		isNeeded := l.standingSince != 0 || now-l.refusalTime < standingPeriod
		l.isShedding.Store(isNeeded && l.load.GetCpuUtilization() >= minShedUtilization)
	} else if l.standingSince != 0 && now-l.standingSince >= standingPeriod {
		smallCount := l.countSmallRequests(counts)
		l.isShedding.Store(float64(smallCount) > l.limit && l.isStoreOverloaded(smallCount))
	}
}

func (l *Limiter) countSmallRequests(counts transport.CallCounts) int {
	return max(counts.UnansweredCount-int(l.bulkWriteCount.Load()), 0)
}

// isStoreOverloaded estimates the requests of all routers from this one's share of them. The store's rate may
// precede a stall, so it is compared with peakRate: answerRate would multiply a few clients by the stall's length.
func (l *Limiter) isStoreOverloaded(unansweredCount int) bool {
	if l.load.GetCpuUtilization() < saturatedUtilization || l.load.ExpectsBacklog || l.loadTime < l.standingSince || l.answerRate < 1 {
		return false
	}
	storeCount := float64(unansweredCount) * l.load.RequestsPerSecond / l.peakRate
	return storeCount-float64(l.load.ParkedCount) > maxUnshedStoreCount
}
