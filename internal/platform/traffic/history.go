package traffic

import (
	"slices"
	"sync"
	"time"
)

const (
	// Period is the resolution of a History. It spans a whole number of default heartbeat intervals,
	// so that a constant rate plots as a constant.
	Period         = 15 * time.Second
	maxPeriodCount = int(time.Hour / Period)
)

// History holds the last hour of a cluster's traffic. It is safe for concurrent use.
type History struct {
	mu       sync.Mutex
	finished []Counters
	current  Counters
	// end is when the current period ends.
	end time.Time
}

// NewHistory returns a History that starts at now.
func NewHistory(now time.Time) *History { return &History{end: now.Add(Period)} }

// AddIncrease attributes the requests between two totals of one node to the period of now.
func (h *History) AddIncrease(now time.Time, before, after *Counters) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.finishPeriods(now)
	h.current.Reads.addIncrease(&before.Reads, &after.Reads)
	h.current.Writes.addIncrease(&before.Writes, &after.Writes)
}

// GetSeries returns the periods that have ended by now.
func (h *History) GetSeries(now time.Time) *Series {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.finishPeriods(now)
	return &Series{Periods: slices.Clone(h.finished)}
}

func (h *History) finishPeriods(now time.Time) {
	for ; !now.Before(h.end); h.end = h.end.Add(Period) {
		h.finished, h.current = append(h.finished, h.current), Counters{}
		h.finished = h.finished[max(len(h.finished)-maxPeriodCount, 0):]
	}
}
