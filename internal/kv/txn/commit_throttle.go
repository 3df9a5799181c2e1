package txn

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

const (
	// minThrottledParts is the number of prepares from which a commit is wide.
	minThrottledParts = 8
	// maxIntervalTimeouts bounds commitThrottle.interval, in multiples of the Client's timeout.
	maxIntervalTimeouts = 8
	// minThrottleInterval ends the throttling.
	minThrottleInterval = time.Millisecond
	// One commit multiplies the interval by a factor between these.
	minIntervalFactor, maxIntervalFactor = 0.125, 2
	// Prepares should take 1/targetLatencyDivisor of the timeout.
	targetLatencyDivisor = 4
)

// commitThrottle spaces out the wide commits of a Client once two in a row have timed out on congested stores.
//
// A partition's window never fills with them, because each sends it only one request. Without the throttle,
// every attempt would time out after most of its work, and its retry would keep the stores congested.
// The zero value delays nothing, and it is safe for concurrent use.
type commitThrottle struct {
	bulkCommits commitWindow

	mu       sync.Mutex    // Guards the fields below.
	interval time.Duration // The mean time between two starts.
	// changeTime is the last change of interval, or a first timeout. Commits that started before it say nothing about the new value.
	changeTime  time.Time
	timeoutTime time.Time // When the last commit timed out on congested stores.
	lastStart   time.Time
	jitter      float64 // The factor of the next interval, less one. Routers must not start in step.
}

// waitForTurn precedes the prepares of a wide commit. An error means that nothing was sent.
// Otherwise a commit with isBulk has entered t.bulkCommits, and must leave it.
func (t *commitThrottle) waitForTurn(op *kvclient.Operation, isBulk bool, timeout time.Duration) error {
	tryStart := func() bool {
		if isBulk {
			return t.bulkCommits.tryEnter(time.Now(), timeout, t.tryStart)
		}
		return t.tryStart(time.Now())
	}
	waiting := *op // The commit needs the rest of its timeout.
	if limit := time.Now().Add(timeout / targetLatencyDivisor); limit.Before(op.Deadline) {
		waiting.Deadline = limit
	}
	for !tryStart() {
		if err := waiting.WaitToRetry(tooManyWideCommits); err != nil {
			return err
		}
	}
	return nil
}

func (t *commitThrottle) tryStart(now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.interval > 0 && now.Sub(t.lastStart) < time.Duration(float64(t.interval)*(1+t.jitter)) {
		return false
	}
	if t.lastStart = now; t.interval > 0 {
		t.jitter = rand.Float64() - 0.5
	}
	return true
}

// getPrepareLoad returns the median of latencies, which it reorders, in multiples of the target. Only an answered
// prepare has a latency, so an outage is not taken for congestion. The result is zero if none was answered.
func getPrepareLoad(latencies []time.Duration, timeout time.Duration) float64 {
	if latencies = slices.DeleteFunc(latencies, func(latency time.Duration) bool { return latency == 0 }); len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	return float64(latencies[len(latencies)/2]) / float64(timeout/targetLatencyDivisor)
}

// isCongestionTimeout reports whether err ended prepares that began at start because the stores have too much load.
func isCongestionTimeout(start time.Time, load float64, err error, timeout time.Duration) bool {
	return err != nil && time.Since(start) > timeout/2 && load > 1
}

// getMaxInterval returns the bound of t.interval, which halves for each maxIntervalTimeouts * timeout since t.timeoutTime.
// Latencies can exceed their target on idle stores too, so only timeouts may keep the interval long. The caller holds t.mu.
func (t *commitThrottle) getMaxInterval(timeout time.Duration) time.Duration {
	initial := maxIntervalTimeouts * timeout
	return initial >> uint64(time.Since(t.timeoutTime)/initial)
}

// recordPrepares adapts the interval to the prepares that a commit has sent since start, and of which err is the first error.
func (t *commitThrottle) recordPrepares(start time.Time, latencies []time.Duration, err error, timeout time.Duration) {
	load := getPrepareLoad(latencies, timeout)
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case load == 0 || start.Before(t.changeTime):
		return
	case isCongestionTimeout(start, load, err, timeout):
		t.timeoutTime = time.Now()
		// The end of an outage looks the same, but not to a commit that starts after it.
		if t.interval > 0 || start.Sub(t.changeTime) < timeout {
			t.interval = maxIntervalFactor * max(t.interval, timeout)
		}
	case t.interval > 0:
		// The square root damps the oscillation of many routers that adapt at once.
		t.interval = time.Duration(min(max(math.Sqrt(load), minIntervalFactor), maxIntervalFactor) * float64(t.interval))
	default:
		return
	}
	if t.interval, t.changeTime = min(t.interval, t.getMaxInterval(timeout)), time.Now(); t.interval < minThrottleInterval {
		t.interval = 0
	}
}
