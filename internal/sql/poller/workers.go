package poller

import (
	"slices"
	"sync"
)

// maxIdleWorkers bounds the memory of goroutines that have no task.
const maxIdleWorkers = 512

// Task is work that a Poller runs on one of its goroutines. It may block.
type Task interface{ Run() }

// Run schedules task. It does not block.
func (p *Poller) Run(task Task) { p.workers.run(task) }

// workerPool runs tasks in order of arrival. Tasks that do not block follow each other
// on one goroutine, whose stack stays cached. See journal/router-cpu.md.
type workerPool struct {
	mu sync.Mutex
	// Invariant: while tasks[nextIndex:] is not empty, hasSpare is set: a worker is
	// runnable and has yet to take a task. Otherwise a task that blocks would delay the others.
	//
	// Guarded by mu.
	tasks     []Task
	nextIndex int
	hasSpare  bool
	isClosed  bool // Guarded by mu.
	// idle is a stack, because a new or long unused goroutine has a cold stack.
	idle []chan struct{} // Guarded by mu. Each has capacity 1.
}

func (p *workerPool) run(task Task) {
	p.mu.Lock()
	if len(p.tasks) == cap(p.tasks) && 2*p.nextIndex >= len(p.tasks) {
		p.tasks, p.nextIndex = slices.Delete(p.tasks, 0, p.nextIndex), 0
	}
	p.tasks = append(p.tasks, task)
	p.unlockAndWakeSpare()
}

// unlockAndWakeSpare restores the invariant.
func (p *workerPool) unlockAndWakeSpare() {
	if p.hasSpare || p.nextIndex == len(p.tasks) {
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

// runTasks is called by the spare worker. It empties the queue, and reports whether
// the worker then became idle instead of ending.
func (p *workerPool) runTasks(wake chan struct{}) (isIdle bool) {
	p.mu.Lock()
	for p.hasSpare = false; p.nextIndex < len(p.tasks); p.mu.Lock() {
		task := p.tasks[p.nextIndex]
		p.tasks[p.nextIndex] = nil
		p.nextIndex++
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

// close ends the idle workers now, and the others after their tasks.
func (p *workerPool) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, wake := range p.idle {
		close(wake)
	}
	p.idle, p.isClosed = nil, true
}
