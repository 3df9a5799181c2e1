// Package workerpool runs tasks that mostly compute but may wait for the disk.
//
// A pool runs as few tasks at once as keep the CPUs and the disk busy: one under a light load, up
// to one for each CPU under a backlog, and one more for each disk read in progress. More would
// wake threads for nothing, and make the goroutines that serve connections wait behind them.
//
// Workers are reused, because a new goroutine would grow its stack for each task, which costs as
// much as a cached read from Pebble. See journal/parallel-apply.md.
package workerpool

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// backlogPerWorker is the CPU time that is worth waking another thread for.
	backlogPerWorker = 300 * time.Microsecond
	// If no queued task has started for stallTimeout, the running ones cost more than estimated.
	stallTimeout     = 5 * time.Millisecond
	diskActivePeriod = 100 * time.Millisecond
)

// Scheduler sizes the pools that share some CPUs and a disk. It is safe for concurrent use.
type Scheduler struct {
	cpuCount        int
	diskReadCount   atomic.Int64
	start           time.Time
	diskActiveUntil atomic.Int64 // A duration since start.
	lastPool        atomic.Pointer[Pool]
}

// NewScheduler returns a Scheduler without pools.
func NewScheduler(cpuCount int) *Scheduler {
	return &Scheduler{cpuCount: cpuCount, start: time.Now()}
}

// CountUsefulCPUs returns over how many CPUs work that costs backlog is worth spreading.
func (s *Scheduler) CountUsefulCPUs(backlog time.Duration) int {
	return min(1+int(backlog/backlogPerWorker), s.cpuCount)
}

// IsDiskActive reports whether a disk read has begun lately, so that more are likely.
func (s *Scheduler) IsDiskActive() bool { return int64(time.Since(s.start)) < s.diskActiveUntil.Load() }

// BeginDiskRead lets each pool run one more task until EndDiskRead. Any goroutine may call it.
func (s *Scheduler) BeginDiskRead() {
	s.diskReadCount.Add(1)
	s.diskActiveUntil.Store(int64(time.Since(s.start) + diskActivePeriod))
	for p := s.lastPool.Load(); p != nil; p = p.previous {
		p.mu.Lock()
		p.startTasks()
		p.mu.Unlock()
	}
}

// CountDiskReads returns the number of disk reads in progress.
func (s *Scheduler) CountDiskReads() int { return int(s.diskReadCount.Load()) }

// EndDiskRead reverses BeginDiskRead.
func (s *Scheduler) EndDiskRead() { s.diskReadCount.Add(-1) }

// Pool starts its tasks in order. It is safe for concurrent use.
type Pool struct {
	scheduler                      *Scheduler
	previous                       *Pool
	maxWorkerCount, maxQueueLength int
	workers                        sync.WaitGroup

	mu sync.Mutex // Guards the fields below.
	// Invariant: queue is empty unless a task is running, whose end starts the next one.
	queue        []task
	runningCount int
	backlog      time.Duration // The cost of the running and queued tasks.
	idleWorkers  []chan task
	isClosed     bool

	stallTimer  *time.Timer
	isTimerSet  bool
	hasProgress bool // A task has started since the timer was set.
	isStalled   bool // Until the queue is empty.
}

type task struct {
	run  func()
	cost time.Duration
}

// NewPool returns a Pool without goroutines. Calls of NewPool must not overlap.
func (s *Scheduler) NewPool(maxWorkerCount, maxQueueLength int) *Pool {
	p := &Pool{scheduler: s, previous: s.lastPool.Load(), maxWorkerCount: maxWorkerCount, maxQueueLength: maxQueueLength}
	p.stallTimer = time.AfterFunc(time.Hour, p.checkProgress)
	s.lastPool.Store(p)
	return p
}

// Submit queues run, unless the queue is full or the Pool is closed. cost is a rough
// estimate of its CPU time. It does not block.
func (p *Pool) Submit(cost time.Duration, run func()) (isAccepted bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isClosed || len(p.queue) >= p.maxQueueLength {
		return false
	}
	p.queue, p.backlog = append(p.queue, task{run, cost}), p.backlog+cost
	p.startTasks()
	p.watchQueue()
	return true
}

func (p *Pool) canStartTask() bool {
	limit := p.scheduler.CountUsefulCPUs(p.backlog)
	if p.isStalled {
		limit = p.scheduler.cpuCount + 1
	}
	return len(p.queue) > 0 && p.runningCount < min(limit+int(p.scheduler.diskReadCount.Load()), p.maxWorkerCount)
}

func (p *Pool) takeTask() (first task) {
	first, p.queue[0] = p.queue[0], task{}
	if len(p.queue) > 1 {
		p.queue = p.queue[1:]
	} else {
		p.queue, p.isStalled = p.queue[:0], false
	}
	p.runningCount, p.hasProgress = p.runningCount+1, true
	return first
}

func (p *Pool) startTasks() {
	for p.canStartTask() {
		next, last := p.takeTask(), len(p.idleWorkers)-1
		if last < 0 {
			p.workers.Go(func() { p.runWorker(next) })
			continue
		}
		// The worker that became idle last still has a grown stack.
		p.idleWorkers[last] <- next
		p.idleWorkers = p.idleWorkers[:last]
	}
}

func (p *Pool) watchQueue() {
	if len(p.queue) > 0 && !p.isTimerSet {
		p.isTimerSet, p.hasProgress = true, false
		p.stallTimer.Reset(stallTimeout)
	}
}

func (p *Pool) checkProgress() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.isTimerSet, p.isStalled = false, len(p.queue) > 0 && (p.isStalled || !p.hasProgress)
	p.startTasks()
	p.watchQueue()
}

func (p *Pool) runWorker(current task) {
	for tasks := make(chan task, 1); current.run != nil; current = p.finishTask(current.cost, tasks) {
		current.run()
	}
}

// finishTask returns the worker's next task, or the zero value once it must end.
func (p *Pool) finishTask(cost time.Duration, tasks chan task) (next task) {
	p.mu.Lock()
	p.runningCount, p.backlog = p.runningCount-1, p.backlog-cost
	if p.canStartTask() {
		next = p.takeTask()
	} else if !p.isClosed {
		p.idleWorkers = append(p.idleWorkers, tasks)
		p.mu.Unlock()
		return <-tasks
	}
	p.mu.Unlock()
	return next
}

// CountTasks returns the numbers of running and of queued tasks.
func (p *Pool) CountTasks() (runningCount, queuedCount int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.runningCount, len(p.queue)
}

// Close refuses further tasks and waits for the accepted ones.
func (p *Pool) Close() {
	p.mu.Lock()
	for _, tasks := range p.idleWorkers {
		close(tasks)
	}
	p.isClosed, p.idleWorkers = true, nil
	p.mu.Unlock()
	p.workers.Wait()
	p.stallTimer.Stop()
}
