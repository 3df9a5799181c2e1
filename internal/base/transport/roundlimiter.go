package transport

import (
	"runtime"
	"sync/atomic"
)

// readsPerRound is how many reads of client requests a roundLimiter passes in one
// round of the Go scheduler.
const readsPerRound = 32

// roundLimiter keeps the run queue short. The scheduler serves goroutines in turn, so on
// a saturated store with a thousand routers every Raft message would wait for a thousand
// readers. Here those wait in a channel instead. See journal/overload.md.
type roundLimiter struct {
	passed      chan struct{} // One element for each read of this round. Senders block in FIFO order.
	isResetting atomic.Bool
}

// waitForTurn blocks only if half a round of reads has passed and the scheduler has
// not yet run another goroutine that was ready then.
func (l *roundLimiter) waitForTurn() {
	l.passed <- struct{}{}
	if l.claimReset() {
		go l.resetRounds()
	}
}

func (l *roundLimiter) claimReset() bool {
	return len(l.passed) >= readsPerRound/2 && l.isResetting.CompareAndSwap(false, true)
}

func (l *roundLimiter) resetRounds() {
	for isClaimed := true; isClaimed; isClaimed = l.claimReset() {
		runtime.Gosched() // Ends the round: everything that is runnable goes first.
		for range len(l.passed) {
			<-l.passed
		}
		l.isResetting.Store(false)
	}
}
