package disk

import (
	"slices"
	"sync"
)

// Priority orders the transfers of a disk.
type Priority uint8

// The values of Priority.
const (
	Foreground Priority = iota // a client waits
	Background                 // repair, encoding, moves and scrubbing
)

// maxOvertakeCount is the number of foreground transfers that may precede a waiting background one.
// Repair thus keeps a tenth of a saturated disk.
const maxOvertakeCount = 9

// ticket is closed when its holder may use the disk.
type ticket chan struct{}

// queue admits one transfer at a time, because a hard disk would interleave several with a seek for
// each piece. Its zero value is empty.
type queue struct {
	mu            sync.Mutex
	running       ticket
	waiting       [Background + 1][]ticket
	overtakeCount int
}

// addTicket returns a ticket, which the caller must remove.
func (q *queue) addTicket(priority Priority) ticket {
	q.mu.Lock()
	defer q.mu.Unlock()
	added := make(ticket)
	q.waiting[priority] = append(q.waiting[priority], added)
	q.admitNext()
	return added
}

// removeTicket ends a transfer, or the wait for one.
func (q *queue) removeTicket(removed ticket) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.running == removed {
		q.running = nil
		q.admitNext()
		return
	}
	for priority, tickets := range q.waiting {
		q.waiting[priority] = slices.DeleteFunc(tickets, func(other ticket) bool { return other == removed })
	}
}

func (q *queue) admitNext() {
	hasForeground, hasBackground := len(q.waiting[Foreground]) > 0, len(q.waiting[Background]) > 0
	priority := Foreground
	switch {
	case q.running != nil, !hasForeground && !hasBackground:
		return
	case hasBackground && hasForeground && q.overtakeCount < maxOvertakeCount:
		q.overtakeCount++
	case hasBackground:
		priority, q.overtakeCount = Background, 0
	}
	q.running, q.waiting[priority] = q.waiting[priority][0], q.waiting[priority][1:]
	close(q.running)
}

func (q *queue) countTickets() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.running == nil {
		return 0
	}
	return 1 + len(q.waiting[Foreground]) + len(q.waiting[Background])
}
