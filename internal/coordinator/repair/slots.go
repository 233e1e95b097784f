package repair

import (
	"context"
	"slices"
	"sync"
)

// prioritySlots is a semaphore that serves the waiter with the lowest tolerance first, and equal ones in order. It
// extends the order of one pass to all shards and tasks of a node.
type prioritySlots struct {
	mu        sync.Mutex
	freeCount int
	waiters   []slotWaiter
}

type slotWaiter struct {
	tolerance int
	granted   chan struct{}
}

// acquireSlot returns false, and holds no slot, if ctx ends first.
func (s *prioritySlots) acquireSlot(ctx context.Context, tolerance int) bool {
	waiter := slotWaiter{tolerance: tolerance, granted: make(chan struct{})}
	s.updateState(func() {
		position, _ := slices.BinarySearchFunc(s.waiters, tolerance+1, func(other slotWaiter, limit int) int {
			return other.tolerance - limit
		})
		s.waiters = slices.Insert(s.waiters, position, waiter)
	})
	select {
	case <-waiter.granted:
		if ctx.Err() == nil {
			return true
		}
	case <-ctx.Done():
	}
	s.updateState(func() {
		if position := slices.Index(s.waiters, waiter); position >= 0 {
			s.waiters = slices.Delete(s.waiters, position, position+1)
		} else {
			s.freeCount++
		}
	})
	return false
}

func (s *prioritySlots) releaseSlot() { s.updateState(func() { s.freeCount++ }) }

// updateState calls update under the lock, and then grants the free slots.
func (s *prioritySlots) updateState(update func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for update(); s.freeCount > 0 && len(s.waiters) > 0; s.freeCount-- {
		close(s.waiters[0].granted)
		s.waiters = s.waiters[1:]
	}
}
