package poller

import "sync"

// maxIdleWorkers bounds the memory of goroutines that have no task.
const maxIdleWorkers = 512

// workerPool runs each task at once, on the goroutine that became idle last. A
// new goroutine would have to grow its stack for every task.
type workerPool struct {
	mu       sync.Mutex
	idle     []chan func() // Guarded by mu. Each has capacity 1.
	isClosed bool          // Guarded by mu.
}

func (p *workerPool) run(task func()) {
	p.mu.Lock()
	last := len(p.idle) - 1
	if last < 0 {
		p.mu.Unlock()
		go p.runTasks(task)
		return
	}
	tasks := p.idle[last]
	p.idle = p.idle[:last]
	p.mu.Unlock()
	tasks <- task
}

func (p *workerPool) runTasks(task func()) {
	for tasks := make(chan func(), 1); task != nil; task = <-tasks {
		if task(); !p.addIdleWorker(tasks) {
			return
		}
	}
}

func (p *workerPool) addIdleWorker(tasks chan func()) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isClosed || len(p.idle) == maxIdleWorkers {
		return false
	}
	p.idle = append(p.idle, tasks)
	return true
}

// close ends the idle workers now, and the others after their tasks.
func (p *workerPool) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, tasks := range p.idle {
		close(tasks)
	}
	p.idle, p.isClosed = nil, true
}
