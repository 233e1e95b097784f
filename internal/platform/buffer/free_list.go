package buffer

import (
	"math/bits"
	"runtime"
	"slices"
	"sync"
)

// freeLists is indexed by the logarithm of the buffer size.
var freeLists [bits.UintSize]freeList

// freeList is a stack of unused buffers. A sync.Pool would keep one on each processor where no other can take it,
// and most buffers are released on another processor than the one that needs the next.
type freeList struct {
	mu      sync.Mutex
	buffers []*Buffer
	// idleCount buffers at the bottom were not used since the last call of dropIdleBuffers.
	idleCount int
}

// popBuffer returns nil if the list is empty.
func (l *freeList) popBuffer() *Buffer {
	l.mu.Lock()
	defer l.mu.Unlock()
	last := len(l.buffers) - 1
	if last < 0 {
		return nil
	}
	b := l.buffers[last]
	l.buffers, l.idleCount = slices.Delete(l.buffers, last, last+1), min(l.idleCount, last)
	return b
}

func (l *freeList) pushBuffer(b *Buffer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.buffers = append(l.buffers, b)
}

func (l *freeList) dropIdleBuffers() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.buffers = slices.Delete(l.buffers, 0, l.idleCount)
	l.idleCount = len(l.buffers)
}

// dropAfterEachCollection frees the buffers that a whole cycle of the garbage collector has not needed.
func dropAfterEachCollection() {
	runtime.AddCleanup(new(*byte), func(struct{}) {
		for class := range freeLists {
			freeLists[class].dropIdleBuffers()
		}
		dropAfterEachCollection()
	}, struct{}{})
}

func init() { dropAfterEachCollection() }
