package quota

import (
	"math"
	"slices"
)

// noTicket is later than the ticket of any waiter.
const noTicket = math.MaxUint64

// waiter is a save that did not fit at once. It can get priority by its ticket, because each poll would otherwise admit
// later saves, whose estimated bytes keep it from fitting.
type waiter struct {
	guard  *Guard
	ticket uint64
	// awaited has an element for each increment of account.waiterCount.
	awaited []*account
	queued  []*account
}

// queueEntry is a waiter with priority in one account.
type queueEntry struct {
	ticket uint64
	// spareBytes is what saves with later tickets may still add before they must wait.
	spareBytes int64
}

func (w *waiter) joinAccount(usage *account) {
	w.guard.mu.Lock()
	defer w.guard.mu.Unlock()
	usage.waiterCount++
	w.awaited = append(w.awaited, usage)
}

// joinQueue limits the logical bytes that later saves add to usage. A repeated call changes nothing.
func (w *waiter) joinQueue(usage *account, spareBytes int64) {
	w.guard.mu.Lock()
	defer w.guard.mu.Unlock()
	if !slices.Contains(w.queued, usage) {
		usage.queue, w.queued = append(usage.queue, queueEntry{w.ticket, spareBytes}), append(w.queued, usage)
	}
}

func (w *waiter) leaveAccounts() {
	w.guard.mu.Lock()
	defer w.guard.mu.Unlock()
	for _, usage := range w.awaited {
		usage.waiterCount--
	}
	for _, usage := range w.queued {
		usage.queue = slices.DeleteFunc(usage.queue, func(entry queueEntry) bool { return entry.ticket == w.ticket })
	}
}

// mayOvertake reports whether a save that adds growth bytes leaves room for all waiters before ticket.
func (a *account) mayOvertake(ticket uint64, growth int64) bool {
	return !slices.ContainsFunc(a.queue, func(entry queueEntry) bool {
		return entry.ticket < ticket && entry.spareBytes < growth
	})
}

func (a *account) recordOvertaking(ticket uint64, growth int64) {
	for index := range a.queue {
		if entry := &a.queue[index]; entry.ticket < ticket {
			entry.spareBytes -= growth
		}
	}
}
