package multiraft

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/hotsplit/hotsplit/internal/base/workerpool"
)

const (
	// The approximate CPU time of applying a group's entries.
	applyCostPerGroup = 5 * time.Microsecond
	applyCostPerByte  = 40 * time.Nanosecond
	// maxApplyWorkerCount bounds the threads, and the memory, of groups that wait for the disk.
	maxApplyWorkerCount = 32
	// exclusiveWeight is all of applyScheduler.access.
	exclusiveWeight = math.MaxInt32
)

// applyScheduler runs the groups that have committed entries on a pool of workers, in the order of
// their arrival. A group with further entries then queues again. See journal/parallel-apply.md.
type applyScheduler struct {
	workers *workerpool.Pool
	// access is a fair reader-writer lock: RunShared shares it, and RunOnApplier holds it exclusively.
	access *semaphore.Weighted
	// start releases the exclusive access with which the Node begins.
	start       func()
	queuedBytes int // Of all unfinished tasks. Guarded by Node.mu.
}

// groupApplyQueue is guarded by Node.mu.
type groupApplyQueue struct {
	// Invariant: the pool has one task of the group while submitted is not empty, and waiting is
	// empty otherwise. So its entries are applied in order. That task may read submitted.
	submitted, waiting []applyTask
	byteCount          int // Of both.
}

// ApplyStatistics describes the committed entries that are not applied yet.
type ApplyStatistics struct {
	QueuedBytes                          int
	RunningGroupCount, WaitingGroupCount int
}

func newApplyScheduler(scheduler *workerpool.Scheduler) *applyScheduler {
	if scheduler == nil {
		scheduler = workerpool.NewScheduler(1)
	}
	access := semaphore.NewWeighted(exclusiveWeight)
	access.TryAcquire(exclusiveWeight)
	return &applyScheduler{
		workers: scheduler.NewPool(maxApplyWorkerCount, math.MaxInt),
		access:  access,
		start:   sync.OnceFunc(func() { access.Release(exclusiveWeight) }),
	}
}

// close waits for the workers and for RunOnApplier.
func (s *applyScheduler) close() {
	s.start()
	s.workers.Close()
	s.runWithAccess(exclusiveWeight, func() {})
}

func (s *applyScheduler) runWithAccess(weight int64, function func()) {
	_ = s.access.Acquire(context.Background(), weight) // Fails only if the context ends.
	defer s.access.Release(weight)
	function()
}

func (g *Group) addApplyTask(task applyTask) {
	queue := &g.applyQueue
	queue.waiting = append(queue.waiting, task)
	queue.byteCount += task.byteCount
	g.node.appliers.queuedBytes += task.byteCount
	g.submitApplyTasks()
}

func (g *Group) submitApplyTasks() {
	queue := &g.applyQueue
	if len(queue.submitted) > 0 || len(queue.waiting) == 0 {
		return
	}
	queue.submitted, queue.waiting = queue.waiting, queue.submitted
	cost := applyCostPerGroup + applyCostPerByte*time.Duration(queue.byteCount)
	if !g.node.appliers.workers.Submit(cost, g.runApplyTasks) {
		for _, task := range queue.submitted {
			g.node.callbacks = append(g.node.callbacks, task.abandon)
		}
		queue.submitted = nil
	}
}

func (g *Group) runApplyTasks() {
	n, queue := g.node, &g.applyQueue
	var entries []Entry
	byteCount := 0
	for _, task := range queue.submitted {
		entries, byteCount = task.decode(g.id, entries), byteCount+task.byteCount
	}
	g.stateMachine.Apply(entries)

	n.mu.Lock()
	defer n.unlock()
	g.finishApply(queue.submitted)
	n.appliers.queuedBytes -= byteCount
	queue.submitted, queue.byteCount = resetSlice(queue.submitted), queue.byteCount-byteCount
	g.submitApplyTasks()
}

// RunShared runs function, for StateMachine.Apply, while no function of RunOnApplier runs.
func (n *Node) RunShared(function func()) { n.appliers.runWithAccess(1, function) }

// RunOnApplier runs function while no other function of RunOnApplier or RunShared runs.
// It does not wait for queued entries.
func (n *Node) RunOnApplier(function func() error) (err error) {
	n.appliers.runWithAccess(exclusiveWeight, func() {
		select {
		case <-n.stop:
			err = ErrStopped
		default:
			err = function()
		}
	})
	return err
}

// GetApplyStatistics returns the current state of the apply queue.
func (n *Node) GetApplyStatistics() (statistics ApplyStatistics) {
	statistics.RunningGroupCount, statistics.WaitingGroupCount = n.appliers.workers.CountTasks()
	n.mu.Lock()
	defer n.mu.Unlock()
	statistics.QueuedBytes = n.appliers.queuedBytes
	return statistics
}
