package multiraft

import (
	"math"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/base/workerpool"
)

const (
	// The approximate CPU time of applying a group's entries.
	applyCostPerGroup = 5 * time.Microsecond
	applyCostPerByte  = 40 * time.Nanosecond
	// maxApplyWorkerCount bounds the threads, and the memory, of groups that wait for the disk.
	maxApplyWorkerCount = 32
)

// applyScheduler runs the groups that have committed entries on a pool of workers, in the order of
// their arrival. A group with further entries then queues again. See journal/parallel-apply.md.
type applyScheduler struct {
	workers *workerpool.Pool
	// controlMu is held by RunOnApplier, and by a new Node until start.
	controlMu   wait.Mutex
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
	controlMu := wait.NewMutex()
	controlMu.Lock()
	return &applyScheduler{
		workers:   scheduler.NewPool(maxApplyWorkerCount, math.MaxInt),
		controlMu: controlMu,
		start:     sync.OnceFunc(controlMu.Unlock),
	}
}

// close waits for the workers and for RunOnApplier.
func (s *applyScheduler) close() {
	s.start()
	s.workers.Close()
	s.controlMu.Lock()
	defer s.controlMu.Unlock()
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

// RunOnApplier runs function after Node.Start, while no other function of RunOnApplier runs.
// Calls of StateMachine.Apply continue meanwhile.
func (n *Node) RunOnApplier(function func() error) error {
	n.appliers.controlMu.Lock()
	defer n.appliers.controlMu.Unlock()
	select {
	case <-n.stop:
		return ErrStopped
	default:
		return function()
	}
}

// GetApplyStatistics returns the current state of the apply queue.
func (n *Node) GetApplyStatistics() (statistics ApplyStatistics) {
	statistics.RunningGroupCount, statistics.WaitingGroupCount = n.appliers.workers.CountTasks()
	n.mu.Lock()
	defer n.mu.Unlock()
	statistics.QueuedBytes = n.appliers.queuedBytes
	return statistics
}
