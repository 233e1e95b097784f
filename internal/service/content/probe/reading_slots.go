package probe

import (
	"cmp"
	"slices"
	"sync"
)

// readingSlots is a semaphore that serves the waiter with the fewest remaining bytes first, and equal ones in the order of
// their arrival. A short verification then waits for no long one, and those of a burst end one after another.
type readingSlots struct {
	mu        sync.Mutex
	usedCount int
	// waiters is sorted by remainingBytes.
	waiters []slotWaiter
}

type slotWaiter struct {
	remainingBytes int64
	admitted       chan struct{}
}

// acquire needs no context, because the holders end with the node.
func (s *readingSlots) acquire() {
	s.mu.Lock()
	s.waitForSlot(0)
}

// yield releases the caller's slot, and waits for one. It keeps the slot unless a waiter has at most remainingBytes.
func (s *readingSlots) yield(remainingBytes int64) {
	s.mu.Lock()
	s.usedCount--
	s.waitForSlot(remainingBytes)
}

func (s *readingSlots) release() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.usedCount--
	s.admitWaiter()
}

// waitForSlot requires mu, and unlocks it.
func (s *readingSlots) waitForSlot(remainingBytes int64) {
	added := slotWaiter{remainingBytes, make(chan struct{})}
	index, _ := slices.BinarySearchFunc(s.waiters, remainingBytes+1, func(waiter slotWaiter, target int64) int {
		return cmp.Compare(waiter.remainingBytes, target)
	})
	s.waiters = slices.Insert(s.waiters, index, added)
	s.admitWaiter()
	s.mu.Unlock()
	<-added.admitted
}

// admitWaiter requires mu.
func (s *readingSlots) admitWaiter() {
	if len(s.waiters) > 0 && s.usedCount < maxConcurrentVerifications {
		s.usedCount++
		close(s.waiters[0].admitted)
		s.waiters = slices.Delete(s.waiters, 0, 1)
	}
}
