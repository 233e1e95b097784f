package shard

import (
	"context"
	"sync"
	"time"
)

const (
	// maxConcurrentRequests bounds the requests that a router has in flight for one operation and shard.
	// A further call waits for the first of them to end, which takes about this fraction of a request's latency.
	maxConcurrentRequests = 4
	// maxCoalescedBytes closes a batch to further calls.
	maxCoalescedBytes = 128 << 10
)

// coalescer merges concurrent calls of one operation to one shard into batches, once
// maxConcurrentRequests are in flight. A batch costs the leader one goroutine and one submission.
type coalescer struct {
	mu           sync.Mutex
	runningCount int
	queue        []*callBatch
}

type callBatch struct {
	calls     []*routedCall
	byteCount int
	deadline  time.Time
	// ctx ends when waiterCount falls to zero.
	ctx         context.Context
	cancel      context.CancelFunc
	waiterCount int
	// done is closed once all calls have their results.
	done chan struct{}
}

// executeCoalesced is executeCalls for one call that does not block at the leader.
func (r *Router) executeCoalesced(ctx context.Context, kind Kind, call *routedCall) {
	calls := []*routedCall{call}
	target := r.shards.findRoute(kind, call.operation.Key)
	if target == nil || ctx.Err() != nil {
		r.executeCalls(ctx, kind, calls)
		return
	}
	c := target.getCoalescer(call.operation.Code)
	batch, queued := c.admitCall(call)
	if batch == nil {
		r.executeCalls(ctx, kind, calls)
		if next := c.takeBatch(); next != nil {
			go r.sendBatches(kind, c, next)
		}
		return
	}
	select {
	case <-batch.done:
		*call = *queued
	case <-ctx.Done():
		c.leaveBatch(batch)
		call.wasSent = true // the batch may still send it
		failCalls(kind, calls, ctx.Err())
	}
}

func (r *Router) sendBatches(kind Kind, c *coalescer, first *callBatch) {
	for batch := first; batch != nil; batch = c.takeBatch() {
		r.executeUntil(batch.ctx, batch.deadline, kind, batch.calls)
		batch.cancel()
		close(batch.done)
	}
}

// admitCall queues a copy of call, which outlives a caller that gives up. It returns nil if the caller
// must send call itself, and then call takeBatch.
func (c *coalescer) admitCall(call *routedCall) (batch *callBatch, queued *routedCall) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.runningCount < maxConcurrentRequests {
		c.runningCount++
		return nil, nil
	}
	if len(c.queue) == 0 || !c.queue[len(c.queue)-1].isOpen() {
		ctx, cancel := context.WithCancel(context.Background())
		c.queue = append(c.queue, &callBatch{ctx: ctx, cancel: cancel, done: make(chan struct{})})
	}
	batch, queued = c.queue[len(c.queue)-1], new(*call)
	batch.calls = append(batch.calls, queued)
	batch.byteCount += call.operation.Msgsize()
	batch.deadline = time.Now().Add(callTimeout)
	batch.waiterCount++
	return batch, queued
}

func (b *callBatch) isOpen() bool { return b.waiterCount > 0 && b.byteCount < maxCoalescedBytes }

// takeBatch ends a request, and returns the batch that the caller must send in its place, or nil.
func (c *coalescer) takeBatch() *callBatch {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.queue) == 0 {
		c.runningCount--
		return nil
	}
	batch := c.queue[0]
	c.queue[0] = nil
	c.queue = c.queue[1:]
	return batch
}

func (c *coalescer) leaveBatch(batch *callBatch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	batch.waiterCount--
	if batch.waiterCount == 0 {
		batch.cancel()
	}
}

func (r *route) getCoalescer(code uint8) *coalescer {
	existing, exists := r.coalescers.Load(code)
	if !exists {
		existing, _ = r.coalescers.LoadOrStore(code, &coalescer{})
	}
	return existing.(*coalescer)
}
