package store

import (
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/cpushare"
)

// readQueue holds the confirmed reads that wait for a lock of their replica, or for a round. One goroutine plans them
// together, because a goroutine for each would cost more than the read. It is safe for concurrent use.
type readQueue struct {
	mu        sync.Mutex
	reads     []*read // Guarded by mu.
	isServing bool    // Guarded by mu.
}

// enqueue adds q to queue, which belongs to its replica. The caller has entered the store.
func (q *read) enqueue(queue *readQueue) {
	queue.mu.Lock()
	defer queue.mu.Unlock()
	if queue.reads = append(queue.reads, q); !queue.isServing {
		queue.isServing = true
		r := q.replica
		r.store.runOnWorker(func() {
			for reads := queue.takeReads(); reads != nil; reads = queue.takeReads() {
				if queue != &r.readsAfterPoll {
					r.executeReads(reads, queue == &r.readsAfterCommit)
					continue
				}
				r.executeInRounds(reads)
			}
		})
	}
}

func (queue *readQueue) takeReads() (reads []*read) {
	queue.mu.Lock()
	defer queue.mu.Unlock()
	reads, queue.reads, queue.isServing = queue.reads, nil, queue.reads != nil
	return reads
}

// executeInRounds executes as many reads in each round as its budget allows.
func (r *replica) executeInRounds(reads []*read) {
	var deadline time.Time
	for index := range reads {
		if !time.Now().Before(deadline) {
			remaining := r.store.cpu.Rounds.Wait(cpushare.TaskLane)
			deadline = time.Now().Add(remaining)
		}
		r.executeReads(reads[index:index+1], false)
	}
}

func (r *replica) executeReads(reads []*read, waitsForCommit bool) {
	if waitsForCommit {
		r.commitMu.RLock()
	}
	r.mu.RLock()
	plans := make([]plannedRead, len(reads))
	for index, q := range reads {
		plans[index] = q.planInRound()
	}
	if r.mu.RUnlock(); waitsForCommit {
		r.commitMu.RUnlock()
	}
	for index, q := range reads {
		q.dispatch(&plans[index])
	}
}
