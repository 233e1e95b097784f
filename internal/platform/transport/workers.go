package transport

import "sync"

const maxIdleWorkers = 128

// workerPool runs tasks on reused goroutines, whose stacks have already grown. It takes the worker that became idle
// last, which is the most likely to be in a processor's cache. The zero value is ready for use.
type workerPool struct {
	mu       sync.Mutex
	idle     []chan func()
	isClosed bool
	workers  sync.WaitGroup
}

// submitTask never blocks. After close it drops task.
func (p *workerPool) submitTask(task func()) {
	p.mu.Lock()
	if len(p.idle) == 0 {
		if !p.isClosed {
			p.workers.Go(func() { p.runWorker(task) })
		}
		p.mu.Unlock()
		return
	}
	worker := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	p.mu.Unlock()
	worker <- task
}

func (p *workerPool) runWorker(task func()) {
	for tasks := make(chan func(), 1); task != nil; task = <-tasks {
		task()
		if !p.addIdleWorker(tasks) {
			return
		}
	}
}

func (p *workerPool) addIdleWorker(tasks chan func()) (isAdded bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if isAdded = !p.isClosed && len(p.idle) < maxIdleWorkers; isAdded {
		p.idle = append(p.idle, tasks)
	}
	return isAdded
}

// close waits for the running tasks.
func (p *workerPool) close() {
	p.mu.Lock()
	for _, tasks := range p.idle {
		close(tasks)
	}
	p.idle, p.isClosed = nil, true
	p.mu.Unlock()
	p.workers.Wait()
}
