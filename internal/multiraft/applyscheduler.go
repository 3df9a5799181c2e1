package multiraft

import (
	"context"
	"math"

	"golang.org/x/sync/semaphore"

	"github.com/hotsplit/hotsplit/internal/workerpool"
)

const (
	// bytesPerWorker of entries take about 300 µs to apply, which is worth waking a thread for.
	bytesPerWorker = 8 << 10
	// maxWorkerCount bounds the threads, and the memory, of runs that wait for the disk.
	maxWorkerCount = 32
	// exclusiveWeight is all of applyScheduler.access.
	exclusiveWeight = math.MaxInt32
)

// applyScheduler assigns groups with committed entries to workers, in the order of their arrival.
//
// A light load has one worker, which applies group after group without waking another thread. A
// backlog gets up to one for each CPU. A worker that is about to wait for the disk detaches: it
// no longer counts, so another one takes over the queue. See journal/parallel-apply.md.
type applyScheduler struct {
	node *Node
	pool *workerpool.Pool
	// access is a fair reader-writer lock: writes share it, and all else holds it exclusively.
	access *semaphore.Weighted

	// The remaining fields are guarded by node.mu.
	isRunning     bool
	readyGroups   []*Group // Have tasks and no worker.
	spareWorkers  []*ApplyWorker
	workerCount   int
	attachedCount int
	// runnableBytes is the size of the tasks of readyGroups and of the attached workers.
	runnableBytes int
	queuedBytes   int // Of all unfinished tasks.
}

// groupApplyQueue is guarded by Node.mu.
type groupApplyQueue struct {
	tasks     []applyTask // That no worker has taken.
	byteCount int         // Includes the tasks of its worker.
	// Invariant: a group is in readyGroups, once, if it has tasks and no worker. Otherwise
	// its entries could be applied out of order, or never.
	hasWorker bool
}

// ApplyWorker is the goroutine that calls StateMachine.Apply. Workers of different groups run
// concurrently, except while one is in RunExclusively or a caller is in Node.RunOnApplier.
type ApplyWorker struct {
	scheduler  *applyScheduler
	group      *Group
	tasks      []applyTask
	entries    []Entry
	byteCount  int // Of tasks.
	isDetached bool
}

// ApplyStatistics describes the committed entries that wait to be applied.
type ApplyStatistics struct {
	QueuedBytes       int
	WaitingGroupCount int // Have no worker yet.
	WorkerCount       int
}

func newApplyScheduler(n *Node) *applyScheduler {
	return &applyScheduler{
		node: n, pool: workerpool.New(maxWorkerCount, maxWorkerCount), access: semaphore.NewWeighted(exclusiveWeight),
	}
}

func (s *applyScheduler) start() {
	s.node.mu.Lock()
	defer s.node.unlock()
	s.isRunning = true
	s.addWorker()
}

// close waits for the workers and for RunOnApplier, and refuses the proposals that are left.
func (s *applyScheduler) close() {
	s.node.mu.Lock()
	s.isRunning = false
	s.node.unlock()
	s.pool.Close()
	s.runWithAccess(exclusiveWeight, func() {})
	for _, g := range s.readyGroups {
		for _, task := range g.applyQueue.tasks {
			task.abandon()
		}
	}
}

func (s *applyScheduler) runWithAccess(weight int64, function func()) {
	_ = s.access.Acquire(context.Background(), weight) // Fails only if the context ends.
	defer s.access.Release(weight)
	function()
}

func (s *applyScheduler) addTask(g *Group, task applyTask) {
	queue := &g.applyQueue
	queue.tasks = append(queue.tasks, task)
	queue.byteCount += task.byteCount
	s.queuedBytes += task.byteCount
	if queue.hasWorker {
		return
	}
	if len(queue.tasks) == 1 {
		s.readyGroups = append(s.readyGroups, g)
	}
	s.runnableBytes += task.byteCount
	s.addWorker()
}

// addWorker starts a worker if the ready groups need one. That worker may start the next.
func (s *applyScheduler) addWorker() {
	neededCount := min(1+s.runnableBytes/bytesPerWorker, max(1, s.node.config.CPUCount))
	if !s.isRunning || len(s.readyGroups) == 0 || s.attachedCount >= neededCount || s.workerCount == maxWorkerCount {
		return
	}
	var worker *ApplyWorker
	if last := len(s.spareWorkers) - 1; last >= 0 {
		worker, s.spareWorkers = s.spareWorkers[last], s.spareWorkers[:last]
	} else {
		worker = &ApplyWorker{scheduler: s}
	}
	s.workerCount++
	s.attachedCount++
	s.pool.Submit(worker.run) // The pool is open and has room for all workers.
}

func (w *ApplyWorker) run() {
	for w.exchangeGroup() {
		for _, task := range w.tasks {
			w.entries = task.decode(w.group.id, w.entries)
		}
		w.group.stateMachine.Apply(w, w.entries)
		w.entries = resetSlice(w.entries)
	}
}

// exchangeGroup finishes the worker's group and takes the next one. It returns false if the worker must end.
func (w *ApplyWorker) exchangeGroup() bool {
	s := w.scheduler
	s.node.mu.Lock()
	defer s.node.unlock()
	if w.group != nil {
		w.releaseGroup()
	}
	if !s.isRunning || len(s.readyGroups) == 0 || s.attachedCount > max(1, s.node.config.CPUCount) {
		s.workerCount--
		s.attachedCount--
		s.spareWorkers = append(s.spareWorkers, w)
		return false
	}
	w.group, s.readyGroups[0], s.readyGroups = s.readyGroups[0], nil, s.readyGroups[1:]
	queue := &w.group.applyQueue
	w.tasks, queue.tasks, w.byteCount, queue.hasWorker = queue.tasks, w.tasks, queue.byteCount, true
	s.addWorker()
	return true
}

func (w *ApplyWorker) releaseGroup() {
	s, queue := w.scheduler, &w.group.applyQueue
	if w.isDetached {
		s.attachedCount++
	} else {
		s.runnableBytes -= w.byteCount
	}
	s.queuedBytes -= w.byteCount
	queue.byteCount, queue.hasWorker = queue.byteCount-w.byteCount, false
	if len(queue.tasks) > 0 {
		s.readyGroups = append(s.readyGroups, w.group)
		s.runnableBytes += queue.byteCount
	}
	w.group.finishApply(w.tasks)
	w.group, w.tasks, w.isDetached = nil, resetSlice(w.tasks), false
}

// Detach declares that the rest of this call of Apply may wait for the disk. Other groups then do not wait for it.
func (w *ApplyWorker) Detach() {
	if w.isDetached {
		return
	}
	s := w.scheduler
	s.node.mu.Lock()
	defer s.node.mu.Unlock()
	w.isDetached = true
	s.attachedCount--
	s.runnableBytes -= w.byteCount
	s.addWorker()
}

// RunShared runs function while nothing runs exclusively. It may change only the worker's own partition.
func (w *ApplyWorker) RunShared(function func()) { w.scheduler.runWithAccess(1, function) }

// RunExclusively runs function while no other function of RunShared, RunExclusively or RunOnApplier does.
func (w *ApplyWorker) RunExclusively(function func()) {
	w.scheduler.runWithAccess(exclusiveWeight, function)
}

// RunOnApplier is ApplyWorker.RunExclusively for a caller that is not a worker. It does not wait for queued entries.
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
func (n *Node) GetApplyStatistics() ApplyStatistics {
	n.mu.Lock()
	defer n.mu.Unlock()
	return ApplyStatistics{n.appliers.queuedBytes, len(n.appliers.readyGroups), n.appliers.workerCount}
}
