package admission

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// With these factors, about one adjustment in 16 is a decrease.
	rateDecrease, rateIncrease = 0.97, 1.002
	// minThroughputFraction bounds what a Throttle gives up if something else keeps the CPUs busy.
	minThroughputFraction = 0.85
	// unthrottledCount requests of each queue are always admitted.
	unthrottledCount = 8
)

// Throttle gives all partitions of a saturated store the same limit, so only the busiest ones reach it.
// The limit is a rate, which divides the CPUs evenly between a partition's reads and writes. It is enforced
// as the requests in progress at that rate, so it also follows a flush or a collection at once.
//
// The zero value admits everything. It is safe for concurrent use.
type Throttle struct {
	isActive atomic.Bool

	mu            sync.Mutex // Guards the fields below.
	start         time.Time
	rate          float64
	minThroughput float64     // Of all partitions together.
	admitted      recentCount // Over targetDelay.
	lastNeeded    time.Time
}

// Start activates t on a store that has lately served throughput requests a second.
func (t *Throttle) Start(throughput float64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.start, t.lastNeeded, t.admitted = time.Now(), time.Now(), recentCount{}
	t.rate, t.minThroughput = max(throughput, 1), minThroughputFraction*throughput
	t.isActive.Store(true)
}

// Admit reports whether queue may take one more request. latency is how long those take without overload.
func (t *Throttle) Admit(gate *Gate, queue *Queue, latency time.Duration) bool {
	if !t.isActive.Load() {
		return true
	}
	count := gate.countQueueRequests(queue)
	t.mu.Lock()
	defer t.mu.Unlock()
	if float64(count) >= unthrottledCount+t.rate*latency.Seconds() {
		t.lastNeeded = time.Now()
		return false
	}
	t.admitted.increment(time.Since(t.start), targetDelay)
	return true
}

// Adjust takes the scheduling delay over its target. It lowers the limit if that is above 1, and otherwise
// raises it. It reports whether the limit has refused a request, or been lowered, within sheddingPeriod.
func (t *Throttle) Adjust(delayRatio float64) (isNeeded bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	throughput := float64(t.admitted.get(time.Since(t.start), targetDelay)) / targetDelay.Seconds()
	if delayRatio > 1 && throughput > t.minThroughput {
		t.rate *= max(math.Pow(rateDecrease, delayRatio), t.minThroughput/throughput)
		t.lastNeeded = time.Now()
	} else if throughput < t.minThroughput {
		t.rate /= rateDecrease
	} else {
		t.rate *= rateIncrease
	}
	return time.Since(t.lastNeeded) < sheddingPeriod
}

// Stop deactivates t.
func (t *Throttle) Stop() { t.isActive.Store(false) }
