package cpushare

import (
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	minRoundBudget = 150 * time.Microsecond
	// With several CPUs, requests rarely wait for the processor of apply, and longer runs are cheaper.
	minParallelRoundBudget = 400 * time.Microsecond
	maxRoundBudget         = 20 * time.Millisecond
	// freeRequestTime is what the requests may take in a round without raising the next budget.
	freeRequestTime = 1200 * time.Microsecond
	// The budget also grows by 1/backlogDivisor of the time by which ApplyLane has waited in every round for longer
	// than freeBacklogPeriod, up to maxBacklogBudget. Longer rounds need fewer messages, which frees CPU time.
	freeBacklogPeriod = 20 * time.Millisecond
	backlogDivisor    = 20
	maxBacklogBudget  = 2 * time.Millisecond
	// minGrantedTime is the shortest slice that is worth starting.
	minGrantedTime = 80 * time.Microsecond
)

// Lane is a queue of Rounds. The lanes that have waiters get equal CPU time.
type Lane int

const (
	// ApplyLane is for committed writes.
	ApplyLane Lane = iota
	// TaskLane is for scans, flushes, compactions and copies.
	TaskLane
	laneCount
)

// Rounds limits the deferrable work between two polls of the network to one budget, which all such work shares.
// On one CPU, a request would otherwise wait for a slice of every runnable task, and its reply for another.
// The budget grows with the time that the requests take, so deferrable work keeps nearly half of a saturated CPU.
//
// No caller owns a round, so one that blocks delays nobody. It is safe for concurrent use. See journal/store-rounds.md.
type Rounds struct {
	yield func()
	// isSerial makes all callers wait once the budget is spent. Otherwise only the first one polls, and the others go on.
	isSerial bool

	mu               sync.Mutex // Guards the fields below.
	budget, usedTime time.Duration
	// Invariant: isPolling is set while a lane has waiters, and runRounds then wakes each of them.
	waiting   [laneCount][]chan struct{}
	isPolling bool
	isWaking  bool // A waiter has been woken, and has not run yet.
	// applyLead is the time that ApplyLane has used beyond that of TaskLane, within two budgets either way.
	applyLead time.Duration
}

// Wait returns once the caller may work, with the time that is left in the round. The caller then calls Charge.
func (r *Rounds) Wait(lane Lane) (remaining time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.hasBudget():
	case !r.isSerial:
		r.poll(0)
	default:
		wake := make(chan struct{})
		if r.waiting[lane] = append(r.waiting[lane], wake); !r.isPolling {
			r.isPolling = true
			go r.runRounds()
		}
		r.mu.Unlock()
		<-wake
		r.mu.Lock()
		r.isWaking = false
	}
	return max(r.budget-r.usedTime, minGrantedTime)
}

// MustWait reports whether Wait would queue the caller.
func (r *Rounds) MustWait() bool {
	if !r.isSerial {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.hasBudget()
}

func (r *Rounds) hasBudget() bool { return r.usedTime < r.budget && !r.isPolling }

// Charge counts cost against the current round.
func (r *Rounds) Charge(lane Lane, cost time.Duration) {
	if lane == TaskLane && !r.isSerial {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	// A longer cost includes a wait for the disk, during which other rounds have run.
	cost = min(cost, 2*r.budget)
	if r.usedTime += cost; lane == TaskLane {
		cost = -cost
	}
	r.applyLead = min(max(r.applyLead+cost, -2*r.budget), 2*r.budget)
}

// poll releases mu while the requests run, and starts a round.
func (r *Rounds) poll(backlogPeriod time.Duration) {
	r.usedTime = 0
	r.mu.Unlock()
	start := time.Now()
	r.yield()
	requestTime := time.Since(start)
	r.mu.Lock()
	backlogBudget := min((backlogPeriod-freeBacklogPeriod)/backlogDivisor, maxBacklogBudget)
	r.budget = min(max(requestTime-freeRequestTime, backlogBudget, r.getMinBudget()), maxRoundBudget)
}

func (r *Rounds) getMinBudget() time.Duration {
	if r.isSerial {
		return minRoundBudget
	}
	return minParallelRoundBudget
}

// runRounds returns once no lane has waiters.
func (r *Rounds) runRounds() {
	r.mu.Lock()
	defer r.mu.Unlock()
	backlogStart := time.Now()
	for len(r.waiting[ApplyLane])+len(r.waiting[TaskLane]) > 0 {
		if r.usedTime >= r.budget {
			if len(r.waiting[ApplyLane]) == 0 {
				backlogStart = time.Now()
			}
			r.poll(time.Since(backlogStart))
			r.usedTime = 0
		}
		queue := &r.waiting[ApplyLane]
		if len(*queue) == 0 || r.applyLead > 0 && len(r.waiting[TaskLane]) > 0 {
			queue = &r.waiting[TaskLane]
		}
		close((*queue)[0])
		*queue = slices.Delete(*queue, 0, 1)
		for r.isWaking = true; r.isWaking; r.mu.Lock() {
			r.mu.Unlock()
			runtime.Gosched() // The waiter runs until it ends, blocks or waits again.
		}
	}
	r.isPolling = false
}
