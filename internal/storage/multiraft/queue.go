package multiraft

import (
	"context"
	"math"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
)

const (
	// queueBatchSize keeps an entry of background commands short enough not to delay a save.
	queueBatchSize   = 256
	maxQueueInterval = time.Second
	// maxConcurrentBatches lets a queue keep up with clients, which have thousands of writes in
	// flight, although each of its batches takes two or more round trips.
	maxConcurrentBatches = 16
	// highRateFactor multiplies the batch size and divides the intervals of a Queue with IsHighRate.
	highRateFactor = 4
)

// Queue describes a table whose rows are work for the shard's leader. The work's own commands
// remove the rows, so its cost follows the changes to the shard and not its size.
type Queue[Item any] struct {
	Table fsm.Table
	// GetDueBound, if not nil, returns the lowest partition whose rows are not yet due.
	GetDueBound func(ctx context.Context) uint64
	// IsReady, if not nil, returns false for a row that must wait for a later pass.
	IsReady func(reader *fsm.Reader, row fsm.Row) bool
	Decode  func(reader *fsm.Reader, row fsm.Row, value []byte) Item
	// Process handles a batch. Rows that it leaves in the table come up again in the next pass.
	Process func(ctx context.Context, items []Item)
	// IsSerial prevents concurrent calls of Process, for work that paces itself.
	IsSerial bool
	// IsHighRate is for a queue that gets a row for each request: it has frequent passes and large batches.
	IsHighRate bool
	// FinishPass, if not nil, is called by Run after each pass.
	FinishPass func()
	// IsBlocked, if not nil, reports whether Process would leave all rows of the last pass in the table. While it does,
	// and the table is unchanged, Run reads no rows.
	IsBlocked func() bool
	// IsPostponed, if not nil, makes Run skip a pass.
	IsPostponed func() bool
}

// Run is a Task. It passes over the due rows at intervals, which share the node's ticks. While the table is empty, only
// a write to it wakes the task.
func (q Queue[Item]) Run(ctx context.Context, leader *Leader) {
	interval := min(leader.replica.store.endpoint.Epochs().Interval(), maxQueueInterval)
	if q.IsHighRate {
		interval = min(interval, maxQueueInterval/highRateFactor)
	}
	for core.Sleep(ctx, core.ComputeTickDelay(interval)) {
		if q.IsPostponed != nil && q.IsPostponed() {
			continue
		}
		changed := leader.replica.table.WatchTable(q.Table)
		isEmpty, err := q.processRows(ctx, leader)
		if q.FinishPass != nil {
			q.FinishPass()
		}
		if isEmpty {
			select {
			case <-changed:
			case <-ctx.Done():
			}
		} else if err == nil && q.IsBlocked != nil {
			q.waitUntilUnblocked(ctx, changed, interval)
		}
	}
}

// waitUntilUnblocked calls IsBlocked at each interval, until it returns false or changed is ready.
func (q Queue[Item]) waitUntilUnblocked(ctx context.Context, changed <-chan struct{}, interval time.Duration) {
	for q.IsBlocked() {
		select {
		case <-changed:
			return
		case <-ctx.Done():
			return
		case <-time.After(core.ComputeTickDelay(interval)):
		}
	}
}

// RunPass processes the due rows once, and reports whether the shard has no rows in the table.
//
// It starts with one batch at a time, which delays clients least, and adds one for each
// maxQueueInterval that the pass has lasted: a long pass means that the queue is falling behind.
func (q Queue[Item]) RunPass(ctx context.Context, leader *Leader) (isEmpty bool) {
	isEmpty, _ = q.processRows(ctx, leader)
	return isEmpty
}

// processRows is RunPass. It returns an error, which it has logged, if it could not read all due rows.
func (q Queue[Item]) processRows(ctx context.Context, leader *Leader) (isEmpty bool, _ error) {
	dueBound := uint64(math.MaxUint64)
	if q.GetDueBound != nil {
		dueBound = q.GetDueBound(ctx)
	}
	batchSize, rampInterval := queueBatchSize, maxQueueInterval
	if q.IsHighRate {
		batchSize, rampInterval = batchSize*highRateFactor, rampInterval/highRateFactor
	}
	start, runningCount, finished := time.Now(), 0, make(chan struct{}, maxConcurrentBatches)
	waitForBatches := func(remainingCount int) {
		for ; runningCount > remainingCount; runningCount-- {
			<-finished
		}
	}
	defer waitForBatches(0)
	isEmpty = true
	for next, hasNext := (fsm.Row{Table: q.Table}), true; hasNext && ctx.Err() == nil; {
		var items []Item
		hasNext = false
		err := leader.Read(func(reader *fsm.Reader) {
			for row, value := range reader.Scan(next) {
				isEmpty = false
				if row.Partition >= dueBound {
					return
				}
				if len(items) == batchSize {
					next, hasNext = row, true
					return
				}
				if q.IsReady == nil || q.IsReady(reader, row) {
					items = append(items, q.Decode(reader, row, value))
				}
			}
		})
		if err != nil {
			leader.LogFailure(ctx, "read queue", err)
			return false, err
		}
		if len(items) > 0 {
			runningCount++
			go func() {
				q.Process(ctx, items)
				finished <- struct{}{}
			}()
		}
		if q.IsSerial {
			waitForBatches(0)
		}
		waitForBatches(min(int(time.Since(start)/rampInterval), maxConcurrentBatches-1))
	}
	return isEmpty, nil
}
