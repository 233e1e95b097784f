package compression

import (
	"runtime"
	"sync"
)

// coderPool lends a fixed number of coders, the most recently used first. The library's own pool rotates,
// so a node with few requests would page in the megabytes of every coder, and find none in a CPU cache.
type coderPool[Coder any] struct {
	// slots has an element for each coder that is lent.
	slots chan struct{}

	mu   sync.Mutex
	free []Coder
}

func newCoderPool[Coder any](newCoder func() Coder) *coderPool[Coder] {
	pool := &coderPool[Coder]{slots: make(chan struct{}, max(runtime.GOMAXPROCS(0), 4))}
	for range cap(pool.slots) {
		pool.free = append(pool.free, newCoder())
	}
	return pool
}

func (p *coderPool[Coder]) acquire() Coder {
	p.slots <- struct{}{}
	p.mu.Lock()
	defer p.mu.Unlock()
	last := p.free[len(p.free)-1]
	p.free = p.free[:len(p.free)-1]
	return last
}

func (p *coderPool[Coder]) release(coder Coder) {
	p.mu.Lock()
	p.free = append(p.free, coder)
	p.mu.Unlock()
	<-p.slots
}
