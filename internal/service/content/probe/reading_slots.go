package probe

import (
	"cmp"
	"slices"
	"sync"
)

// oldestWaiterPeriod is the number of admissions of which one goes to the waiter that has waited longest, so none starves.
const oldestWaiterPeriod = 4

// readingSlots is a semaphore that serves the waiter with the fewest remaining bytes first, and equal ones in the order of
// their arrival. A short verification then waits for no long one, and those of a burst end one after another.
type readingSlots struct {
	mu                        sync.Mutex
	usedCount, admissionCount int
	// waiters is in the order of arrival.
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

// yield releases the caller's slot, and waits for one.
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
	s.waiters = append(s.waiters, added)
	s.admitWaiter()
	s.mu.Unlock()
	<-added.admitted
}

// admitWaiter requires mu.
func (s *readingSlots) admitWaiter() {
	if len(s.waiters) == 0 || s.usedCount == maxConcurrentVerifications {
		return
	}
	s.usedCount++
	s.admissionCount++
	next := s.waiters[0]
	if s.admissionCount%oldestWaiterPeriod != 0 {
		next = slices.MinFunc(s.waiters, func(a, b slotWaiter) int { return cmp.Compare(a.remainingBytes, b.remainingBytes) })
	}
	s.waiters = slices.DeleteFunc(s.waiters, func(waiter slotWaiter) bool { return waiter == next })
	close(next.admitted)
}
