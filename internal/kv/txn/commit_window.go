package txn

import (
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// commitWindow limits the concurrent wide bulk commits of a Client once one has timed out on congested stores.
//
// Such a commit can take several timeouts to fail, and an interval between starts admits hundreds more meanwhile.
// A window admits the next only when one has ended. It cannot replace commitThrottle.interval, because
// one commit for each of many routers is too much. The zero value admits all, and it is safe for concurrent use.
type commitWindow struct {
	mu           sync.Mutex // Guards the fields below.
	runningCount int
	limit        int
	expiry       time.Time // Of limit: one timeout after the last commit that timed out or had to wait.
	timeoutTime  time.Time // When the last commit timed out on congested stores.
}

// tryEnter counts a commit if the window has room and tryStart then admits it too.
func (w *commitWindow) tryEnter(now time.Time, timeout time.Duration, tryStart func(time.Time) bool) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	isLimited := now.Before(w.expiry)
	// Latencies can exceed their target on idle stores too, so only timeouts may keep the window small.
	minLimit := 1 + int(now.Sub(w.timeoutTime)/timeout)
	if (!isLimited || w.runningCount < max(w.limit, minLimit)) && tryStart(now) {
		w.runningCount++
		return true
	}
	if isLimited {
		w.expiry = now.Add(timeout)
	}
	return false
}

func (w *commitWindow) leave() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.runningCount--
}

// recordPrepares adapts the limit to a commit of partCount parts. The other parameters are those of commitThrottle.recordPrepares.
func (w *commitWindow) recordPrepares(partCount int, start time.Time, latencies []time.Duration, err error, timeout time.Duration) {
	// Prepares are sent in rounds, which together have only MaxExtension beyond the timeout.
	roundCount := float64(partCount) / kvclient.MaxParallelRequests
	load := getPrepareLoad(latencies, timeout) * max(1, roundCount*float64(timeout)/float64(timeout+kvclient.MaxExtension))
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case isCongestionTimeout(start, load, err, timeout):
		w.limit, w.timeoutTime, w.expiry = 1, time.Now(), time.Now().Add(timeout)
	case load > 1:
		w.limit = max(w.limit-1, 1)
	case load > 0:
		w.limit++
	}
}
