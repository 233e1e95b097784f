package multiraft

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/storage/routing"
)

// Tens of thousands of requests can wait for one shard's outboxes. A waiter must use no CPU, which the delivery
// needs, and must leave before its router repeats the request. See journal/outbox-collapse.md.

// maxOutboxWait keeps commands available while the receivers of an outbox are slow.
const maxOutboxWait = routing.AttemptTimeout / 2

// outboxBacklog counts the rows of a replica's outboxes. It is safe for concurrent use.
type outboxBacklog struct {
	mu sync.Mutex
	// rowCount omits the rows from before the replica's start or its last split.
	rowCount int64
	// stalledCount is the number of rows that the last passes could not deliver. They cause no
	// backpressure, or one unavailable receiver would delay the commands for all others.
	stalledCount int64
	// released, if not nil, is closed once at most maxRowCount rows are deliverable.
	released    chan struct{}
	maxRowCount int64
}

func (b *outboxBacklog) addRows(delta int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.rowCount = max(b.rowCount+delta, 0)
	b.releaseUnlessAbove(b.maxRowCount)
}

func (b *outboxBacklog) countDeliverableRows() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return max(b.rowCount-b.stalledCount, 0)
}

func (b *outboxBacklog) resetRows() { b.addRows(math.MinInt64) }

func (b *outboxBacklog) addStalledRows(delta int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.stalledCount += delta
	b.releaseUnlessAbove(b.maxRowCount)
}

func (b *outboxBacklog) releaseWaiters() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.releaseUnlessAbove(math.MaxInt64)
}

// releaseUnlessAbove requires mu.
func (b *outboxBacklog) releaseUnlessAbove(maxRowCount int64) {
	if b.released != nil && b.rowCount-b.stalledCount <= maxRowCount {
		close(b.released)
		b.released = nil
	}
}

// watchRelease returns nil if at most maxRowCount rows are deliverable.
func (b *outboxBacklog) watchRelease(maxRowCount int64) <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.released == nil && b.rowCount-b.stalledCount > maxRowCount {
		b.released, b.maxRowCount = make(chan struct{}), maxRowCount
	}
	return b.released
}

func (b *outboxBacklog) waitForCapacity(ctx context.Context, maxRowCount int64) {
	if released := b.watchRelease(maxRowCount); released != nil {
		select {
		case <-released:
		case <-time.After(maxOutboxWait):
		case <-ctx.Done():
		}
	}
}
