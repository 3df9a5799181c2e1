package poller

import (
	"slices"
	"sync"
)

const (
	// maxIdleWorkers bounds the memory of goroutines that have no task.
	maxIdleWorkers = 512
	// A worker polls the network after minRoundLength deferred tasks, which take about 400 µs, or after
	// 1/maxDeferredRoundCount of their queue. So other tasks delay a deferred one by about that many rounds.
	minRoundLength        = 20
	maxDeferredRoundCount = 4
)

// Task is work that a Poller runs on one of its goroutines. It may block.
type Task interface{ Run() }

// Run schedules task. It does not block.
func (p *Poller) Run(task Task) { p.workers.submit(&p.workers.urgent, task) }

// Defer is like Run, but the tasks of Run and of the sockets go first, including those that become ready meanwhile.
func (p *Poller) Defer(task Task) { p.workers.submit(&p.workers.deferred, task) }

// HasBacklog reports whether any task waits for a worker.
func (p *Poller) HasBacklog() bool {
	p.workers.mu.Lock()
	defer p.workers.mu.Unlock()
	return p.workers.urgent.countTasks()+p.workers.deferred.countTasks() > 0
}

// taskQueue is first in, first out.
type taskQueue struct {
	tasks     []Task
	nextIndex int
}

func (q *taskQueue) countTasks() int { return len(q.tasks) - q.nextIndex }

func (q *taskQueue) pushTask(task Task) {
	if len(q.tasks) == cap(q.tasks) && 2*q.nextIndex >= len(q.tasks) {
		q.tasks, q.nextIndex = slices.Delete(q.tasks, 0, q.nextIndex), 0
	}
	q.tasks = append(q.tasks, task)
}

func (q *taskQueue) popTask() (task Task) {
	task, q.tasks[q.nextIndex] = q.tasks[q.nextIndex], nil
	q.nextIndex++
	return task
}

// workerPool runs the urgent tasks before the deferred ones. Tasks that do not block follow each other on one
// goroutine, whose stack stays cached. See journal/router-cpu.md and journal/router-priorities.md.
type workerPool struct {
	// yield returns once the network has been polled, which Go does only on a processor that has nothing to run.
	yield func()

	mu sync.Mutex // Guards the fields below.
	// Invariant: while a task is queued, hasSpare is set: a worker is runnable and has yet to take a task. Otherwise
	// a task that blocks would delay the others. For deferred tasks, a worker that is in yield also suffices.
	urgent, deferred taskQueue
	hasSpare         bool
	yieldingCount    int
	roundLength      int // The deferred tasks that have started since the last yield or empty queue.
	isClosed         bool
	// idle is a stack, because a new or long unused goroutine has a cold stack. Each has capacity 1.
	idle []chan struct{}
}

func (p *workerPool) submit(queue *taskQueue, task Task) {
	p.mu.Lock()
	queue.pushTask(task)
	p.unlockAndWakeSpare()
}

// unlockAndWakeSpare restores the invariant.
func (p *workerPool) unlockAndWakeSpare() {
	if p.hasSpare || p.urgent.countTasks() == 0 && (p.deferred.countTasks() == 0 || p.yieldingCount > 0) {
		p.mu.Unlock()
		return
	}
	p.hasSpare = true
	last := len(p.idle) - 1
	if last < 0 {
		p.mu.Unlock()
		go p.runWorker()
		return
	}
	wake := p.idle[last]
	p.idle = p.idle[:last]
	p.mu.Unlock()
	wake <- struct{}{}
}

func (p *workerPool) runWorker() {
	wake := make(chan struct{}, 1)
	for isWoken := true; isWoken && p.runTasks(wake); {
		_, isWoken = <-wake
	}
}

// runTasks is called by the spare worker. It empties the queues, and reports whether
// the worker then became idle instead of ending.
func (p *workerPool) runTasks(wake chan struct{}) (isIdle bool) {
	p.mu.Lock()
	p.hasSpare = false
	// A spare that took deferred tasks would keep the processor of a yielding worker from polling.
	for takesDeferred := p.yieldingCount == 0; ; p.mu.Lock() {
		queue := &p.urgent
		if queue.countTasks() == 0 {
			if queue = &p.deferred; queue.countTasks() == 0 {
				p.roundLength = 0
				break
			} else if !takesDeferred && p.yieldingCount > 0 {
				break
			} else if p.roundLength++; p.roundLength > max(minRoundLength, queue.countTasks()/maxDeferredRoundCount) {
				p.endRoundAndUnlock()
				continue
			}
			takesDeferred = true
		}
		task := queue.popTask()
		p.unlockAndWakeSpare()
		task.Run()
	}
	defer p.mu.Unlock()
	if p.isClosed || len(p.idle) == maxIdleWorkers {
		return false
	}
	p.idle = append(p.idle, wake)
	return true
}

// endRoundAndUnlock yields. The caller must look at the queues again.
func (p *workerPool) endRoundAndUnlock() {
	p.roundLength = 0
	p.yieldingCount++
	p.mu.Unlock()
	p.yield()
	p.mu.Lock()
	p.yieldingCount--
	p.mu.Unlock()
}

// close ends the idle workers now, and the others after their tasks.
func (p *workerPool) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, wake := range p.idle {
		close(wake)
	}
	p.idle, p.isClosed = nil, true
}
