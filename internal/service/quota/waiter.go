package quota

import (
	"math"
	"slices"
)

// noTicket is later than the ticket of any waiter.
const noTicket = math.MaxUint64

// waiter is a save that did not fit at once. It takes its turn by ticket, because each poll would otherwise admit later
// saves, whose estimated bytes keep it from fitting.
type waiter struct {
	guard  *Guard
	ticket uint64
	// awaited has an element for each increment of account.waiterCount.
	awaited []*account
	queued  []*account
}

func (w *waiter) joinAccount(usage *account) {
	w.guard.mu.Lock()
	defer w.guard.mu.Unlock()
	usage.waiterCount++
	w.awaited = append(w.awaited, usage)
}

// joinQueue keeps the saves with later tickets from adding logical bytes to usage.
func (w *waiter) joinQueue(usage *account) {
	w.guard.mu.Lock()
	defer w.guard.mu.Unlock()
	if position, isQueued := slices.BinarySearch(usage.queue, w.ticket); !isQueued {
		usage.queue, w.queued = slices.Insert(usage.queue, position, w.ticket), append(w.queued, usage)
	}
}

func (w *waiter) leaveAccounts() {
	w.guard.mu.Lock()
	defer w.guard.mu.Unlock()
	for _, usage := range w.awaited {
		usage.waiterCount--
	}
	for _, usage := range w.queued {
		usage.queue = slices.DeleteFunc(usage.queue, func(ticket uint64) bool { return ticket == w.ticket })
	}
}
