package multiraft

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
)

// A pass reads the rows of absent receivers too. The next waits delayPerAbsentRow for each, up to maxAbsentRowDelay, unless
// the deliverable rows reach a quarter of those or of Config.MaxOutboxRows.
const (
	delayPerAbsentRow = 10 * time.Millisecond
	maxAbsentRowDelay = 30 * time.Second
)

// Delivery performs rows of an Outbox and reports which ones are done.
type Delivery[Payload any] func(ctx context.Context, rows []fsm.Record[Payload]) (isDone []bool)

// NewOutboxTask returns the Task that passes the rows of outbox to deliver, and removes those that are done.
func NewOutboxTask[Payload any](outbox fsm.Outbox[Payload], deliver Delivery[Payload]) Task {
	return newOutboxTask(outbox, deliver, func(*Leader, *Queue[fsm.Record[Payload]]) {})
}

// NewNodeOutboxTask is NewOutboxTask for rows that name their receiver. While isAbsent holds for all receivers, it
// reads the rows again only after a write to the outbox. While others get rows, the passes become rarer as the rows of absent
// receivers grow. The outbox must have no IsReady.
func NewNodeOutboxTask(
	outbox fsm.Outbox[core.NodeID], deliver Delivery[core.NodeID], isAbsent func(core.NodeID) bool,
) Task {
	return newOutboxTask(outbox, deliver, func(leader *Leader, queue *Queue[fsm.Record[core.NodeID]]) {
		rowCounts, lastReceivers := map[core.NodeID]int64{}, []core.NodeID(nil)
		var absentRowCount int64
		var passEnd time.Time
		decode, finishPass := queue.Decode, queue.FinishPass
		queue.Decode = func(reader *fsm.Reader, row fsm.Row, value []byte) fsm.Record[core.NodeID] {
			record := decode(reader, row, value)
			rowCounts[record.Value]++
			return record
		}
		queue.FinishPass = func() {
			finishPass()
			lastReceivers, absentRowCount, passEnd = slices.Collect(maps.Keys(rowCounts)), 0, time.Now()
			for node, count := range rowCounts {
				if isAbsent(node) {
					absentRowCount += count
				}
			}
			clear(rowCounts)
		}
		queue.IsPostponed = func() bool {
			dueRowCount := min(absentRowCount, leader.replica.store.config.MaxOutboxRows) / 4
			return leader.replica.backlog.countDeliverableRows() < dueRowCount &&
				time.Since(passEnd) < min(time.Duration(absentRowCount)*delayPerAbsentRow, maxAbsentRowDelay)
		}
		queue.IsBlocked = func() bool {
			return !slices.ContainsFunc(lastReceivers, func(node core.NodeID) bool { return !isAbsent(node) })
		}
	})
}

// newOutboxTask calls configure on the queue of each leadership, before it runs.
func newOutboxTask[Payload any](
	outbox fsm.Outbox[Payload], deliver Delivery[Payload], configure func(*Leader, *Queue[fsm.Record[Payload]]),
) Task {
	return func(ctx context.Context, leader *Leader) {
		backlog := &leader.replica.backlog
		// The commands that wait on a deposed leader must go to its successor.
		context.AfterFunc(ctx, backlog.releaseWaiters)
		var undeliveredCount atomic.Int64
		var stalledCount int64
		setStalledCount := func(count int64) {
			backlog.addStalledRows(count - stalledCount)
			stalledCount = count
		}
		defer setStalledCount(0)
		queue := Queue[fsm.Record[Payload]]{
			Table:      outbox.Table,
			IsHighRate: true,
			IsReady:    outbox.IsReady,
			Decode: func(reader *fsm.Reader, row fsm.Row, value []byte) fsm.Record[Payload] {
				record := fsm.Record[Payload]{Row: row}
				reader.Decode(value, codec.AsMessage(&record.Value))
				return record
			},
			Process: func(ctx context.Context, rows []fsm.Record[Payload]) {
				ctx = routing.WithMaxDelay(ctx, leader.getOutboxDelay())
				deliveredCount := outbox.AcknowledgeRows(ctx, leader.Router(), rows, deliver(ctx, rows))
				undeliveredCount.Add(int64(len(rows) - deliveredCount))
			},
			FinishPass: func() { setStalledCount(undeliveredCount.Swap(0)) },
		}
		configure(leader, &queue)
		queue.Run(ctx, leader)
	}
}

// getOutboxDelay shortens GetGatheringDelay as the outboxes fill, so that gathering never causes backpressure.
func (l *Leader) getOutboxDelay() time.Duration {
	maxRowCount := l.replica.store.config.MaxOutboxRows
	freeCount := max(maxRowCount-l.replica.backlog.countDeliverableRows(), 0)
	return l.GetGatheringDelay() * time.Duration(freeCount) / time.Duration(maxRowCount)
}
