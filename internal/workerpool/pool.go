// Package workerpool runs short tasks on a bounded number of reused goroutines.
//
// A new goroutine would grow its stack for each task, which costs as much as a cached read
// from Pebble. The worker that became idle last runs the next task, because its stack is
// still grown and in the processor's cache.
package workerpool

import "sync"

// Pool is safe for concurrent use.
type Pool struct {
	maxWorkerCount, maxQueueLength int
	workers                        sync.WaitGroup

	mu          sync.Mutex // Guards the fields below.
	workerCount int
	idleWorkers []chan func()
	queue       []func() // Empty unless all workers are busy.
	isClosed    bool
}

// New returns a Pool without goroutines. It starts them as tasks need them.
func New(maxWorkerCount, maxQueueLength int) *Pool {
	return &Pool{maxWorkerCount: maxWorkerCount, maxQueueLength: maxQueueLength}
}

// Submit runs task on a worker, unless the queue is full or the Pool is closed. It does not block.
func (p *Pool) Submit(task func()) (isAccepted bool) {
	p.mu.Lock()
	switch last := len(p.idleWorkers) - 1; {
	case p.isClosed:
	case last >= 0:
		tasks := p.idleWorkers[last]
		p.idleWorkers = p.idleWorkers[:last]
		p.mu.Unlock()
		tasks <- task
		return true
	case p.workerCount < p.maxWorkerCount:
		p.workerCount++
		p.workers.Go(func() { p.runWorker(task) })
		isAccepted = true
	case len(p.queue) < p.maxQueueLength:
		p.queue, isAccepted = append(p.queue, task), true
	}
	p.mu.Unlock()
	return isAccepted
}

func (p *Pool) runWorker(task func()) {
	for tasks := make(chan func(), 1); task != nil; task = p.waitForTask(tasks) {
		task()
	}
}

// waitForTask returns nil once the Pool is closed and its queue is empty.
func (p *Pool) waitForTask(tasks chan func()) (task func()) {
	p.mu.Lock()
	if len(p.queue) == 0 && !p.isClosed {
		p.idleWorkers = append(p.idleWorkers, tasks)
		p.mu.Unlock()
		return <-tasks
	}
	defer p.mu.Unlock()
	if len(p.queue) > 0 {
		task, p.queue[0], p.queue = p.queue[0], nil, p.queue[1:]
	}
	return task
}

// Close refuses further tasks and waits for the accepted ones.
func (p *Pool) Close() {
	p.mu.Lock()
	if !p.isClosed {
		for _, tasks := range p.idleWorkers {
			close(tasks)
		}
	}
	p.isClosed = true
	p.mu.Unlock()
	p.workers.Wait()
}
