// Package batching lets concurrent callers share their calls to one destination. No item waits for company: a
// batch consists of what has arrived while the destination's earlier batches were running.
package batching

import (
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
)

// Queue passes items to Process in batches, in order and separately for each key. It has goroutines only while it
// has items. It is safe for concurrent use, and its exported fields must not change after the first Add.
type Queue[Key comparable, Item any] struct {
	Process func(Key, []Item)
	// MaxRunningCount is the number of concurrent batches of one key. A higher one gives shorter waits, and
	// smaller batches.
	MaxRunningCount int
	// MinRunningItems is the number of running items of one key below which MaxRunningCount does not apply. So few
	// items would save little by sharing a batch, and each would wait for a part of a round trip.
	MinRunningItems int
	// MaxLength is the number of items at which a batch ends.
	MaxLength int
	// GetStallTimeout returns the age at which the running batches of a key stop counting toward
	// MaxRunningCount, so that a lost call delays only its own items.
	GetStallTimeout func(Key) time.Duration

	mu    sync.Mutex
	lanes map[Key]*lane[Item]
}

// lane is the state of a key that has a worker.
type lane[Item any] struct {
	queued []Item
	// runningCount is the number of the lane's workers, and idleCount that of those that have not taken a batch yet.
	runningCount, idleCount int
	// runningItemCount is the sum of the lengths of the running batches.
	runningItemCount int
	// lastStart is the time at which the youngest batch began.
	lastStart time.Time
	// stallTimer runs while queued items wait for a worker.
	stallTimer *time.Timer
}

// Add queues items for key, and does not block.
func (q *Queue[Key, Item]) Add(key Key, items ...Item) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.addItems(key, items)
}

// AddOrProcess is Add for a caller that would only wait for items. If they can start at once, it passes them to Process
// on the caller's goroutine, which saves the start of a worker and two wakeups.
func (q *Queue[Key, Item]) AddOrProcess(key Key, items ...Item) {
	q.mu.Lock()
	current := q.getLane(key)
	if len(current.queued) > 0 || len(items) > q.MaxLength || q.isFull(current) {
		q.addItems(key, items)
		q.mu.Unlock()
		return
	}
	current.startBatch(len(items))
	q.mu.Unlock()

	q.Process(key, items)

	q.mu.Lock()
	defer q.mu.Unlock()
	current.endBatch(len(items))
	q.updateLane(key, current)
}

func (q *Queue[Key, Item]) addItems(key Key, items []Item) {
	current := q.getLane(key)
	current.queued = append(current.queued, items...)
	q.startWorkers(key, current)
}

func (q *Queue[Key, Item]) getLane(key Key) *lane[Item] {
	if q.lanes == nil {
		q.lanes = map[Key]*lane[Item]{}
	}
	current := q.lanes[key]
	if current == nil {
		current = &lane[Item]{}
		q.lanes[key] = current
	}
	return current
}

// isFull reports whether current must not get another worker. It requires mu.
func (q *Queue[Key, Item]) isFull(current *lane[Item]) bool {
	return current.runningCount >= q.MaxRunningCount &&
		current.runningItemCount+current.idleCount*q.MaxLength >= q.MinRunningItems
}

// startWorkers ensures that a worker or the stall timer is responsible for each queued item. It requires mu.
func (q *Queue[Key, Item]) startWorkers(key Key, current *lane[Item]) {
	for len(current.queued) > current.idleCount*q.MaxLength {
		if q.isFull(current) {
			q.startStallTimer(key, current)
			return
		}
		current.runningCount++
		current.idleCount++
		current.lastStart = time.Now()
		go q.runWorker(key, current)
	}
}

// startStallTimer leaves the lane to its stalled workers once the timer fires, and moves the items to a new one.
func (q *Queue[Key, Item]) startStallTimer(key Key, current *lane[Item]) {
	if current.stallTimer != nil {
		return
	}
	current.stallTimer = time.AfterFunc(q.GetStallTimeout(key)-time.Since(current.lastStart), func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		if waiting := current.queued; len(waiting) > 0 {
			current.queued = nil
			delete(q.lanes, key)
			q.addItems(key, waiting)
		}
	})
}

func (q *Queue[Key, Item]) runWorker(key Key, current *lane[Item]) {
	core.GrowStack()
	for batch := q.takeBatch(key, current, 0); len(batch) > 0; batch = q.takeBatch(key, current, len(batch)) {
		q.Process(key, batch)
	}
}

// takeBatch returns nothing if the worker must exit. finishedLength is that of its last batch, or zero at its start.
func (q *Queue[Key, Item]) takeBatch(key Key, current *lane[Item], finishedLength int) []Item {
	q.mu.Lock()
	defer q.mu.Unlock()
	if finishedLength == 0 {
		current.idleCount--
	}
	current.endBatch(finishedLength)
	var batch []Item
	if length := min(len(current.queued), q.MaxLength); length > 0 && !q.isFull(current) {
		batch = slices.Clip(current.queued[:length])
		current.queued = current.queued[length:]
		current.startBatch(length)
	}
	q.updateLane(key, current)
	return batch
}

// updateLane follows the end of a batch, and removes a lane without work.
func (q *Queue[Key, Item]) updateLane(key Key, current *lane[Item]) {
	if q.startWorkers(key, current); current.runningCount == 0 && q.lanes[key] == current {
		delete(q.lanes, key)
	}
}

func (l *lane[Item]) startBatch(length int) {
	l.runningCount++
	l.runningItemCount += length
	l.lastStart = time.Now()
}

func (l *lane[Item]) endBatch(length int) {
	l.runningCount--
	l.runningItemCount -= length
	if l.stallTimer != nil {
		l.stallTimer.Stop()
		l.stallTimer = nil
	}
}
