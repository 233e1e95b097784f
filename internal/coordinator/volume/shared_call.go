package volume

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/platform/tracing"
	"github.com/wutong-build/dedupvol/internal/storage/routing"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

const (
	// maxRunningBatches lets a second batch of a lane start while the first waits for its fsync.
	maxRunningBatches = 2
	// minRunningItems lets the requests of a moderate burst start at once. See journal/batched-saves.md.
	minRunningItems = 16
	// maxBatchLength keeps a call far below rpc.MaxFrameSize, and a log entry at a few milliseconds of work.
	maxBatchLength = 512
	// stallTimeout is the longest that items wait for the running batches of their lane.
	stallTimeout = 20 * time.Millisecond
	// batchPeerCount is the number of peers that a typical batch calls.
	batchPeerCount = 2
)

// job is what the items of one request share.
type job struct {
	ctx     context.Context
	trace   *tracing.Trace
	running sync.WaitGroup
}

// jobItem is an operation that may share a call with those of other requests.
type jobItem interface {
	getJob() *job
	// getQueueTime returns when the item was queued for its current call.
	getQueueTime() time.Time
}

func (j *job) getJob() *job { return j }

// newJobQueue returns a queue whose batches run in a context that ends with the last of their requests. It has
// a trace of its own, which process must pass on with recordStep.
func newJobQueue[Lane comparable, Item jobItem](
	process func(context.Context, Lane, []Item),
) *batching.Queue[Lane, Item] {
	processBatch := func(lane Lane, items []Item) {
		jobs := slices.Compact(batching.Map(items, Item.getJob))
		ctx := jobs[0].ctx
		if len(jobs) > 1 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithCancel(context.Background())
			defer cancel()
			defer cancelAfterJobs(ctx, jobs, cancel)()
		}
		ctx, _ = tracing.StartTrace(ctx, batchPeerCount)
		process(ctx, lane, items)
	}
	return &batching.Queue[Lane, Item]{
		Process: processBatch, MaxRunningCount: maxRunningBatches, MinRunningItems: minRunningItems,
		MaxLength: maxBatchLength, GetStallTimeout: func(Lane) time.Duration { return stallTimeout },
	}
}

// recordStep adds the time and the peers of the batch in ctx to the request of each of items, which it has served.
func recordStep[Item jobItem](ctx context.Context, name string, items []Item) {
	batch := tracing.GetTrace(ctx).CaptureBatch(name)
	for current, run := range splitByJob(items) {
		current.trace.AddBatch(&batch, run[0].getQueueTime())
	}
}

// splitByJob yields each run of consecutive items that belong to one job.
func splitByJob[Item jobItem](items []Item) iter.Seq2[*job, []Item] {
	return func(yield func(*job, []Item) bool) {
		for start, end := 0, 0; start < len(items); start = end {
			current := items[start].getJob()
			for end < len(items) && items[end].getJob() == current {
				end++
			}
			if !yield(current, items[start:end]) {
				return
			}
		}
	}
}

// cancelAfterJobs cancels shared once the requests of all jobs have ended. It watches one of them at a time.
func cancelAfterJobs(shared context.Context, jobs []*job, cancel context.CancelFunc) (stop func() bool) {
	return context.AfterFunc(jobs[0].ctx, func() {
		if len(jobs) == 1 {
			cancel()
			return
		}
		stopNext := cancelAfterJobs(shared, jobs[1:], cancel)
		context.AfterFunc(shared, func() { stopNext() }) // The context of a background task would retain jobs.
	})
}

// pathCall is an operation that needs one call to the namespace shard of path.
type pathCall[State any] struct {
	*job
	path     core.Path
	state    State
	queuedAt time.Time
}

func (c *pathCall[State]) getQueueTime() time.Time { return c.queuedAt }

// pathQueue lets the concurrent requests of a node share their calls to each namespace shard. A call starts after all
// its operations were queued, so it is linearizable for each of them.
type pathQueue[State any] struct {
	shards *routing.Map
	queue  *batching.Queue[shard.ID, *pathCall[State]]
}

// newPathQueue takes the name of the step in traces, and the function that makes the call and stores the result in the
// state of each operation.
func newPathQueue[State any](
	shards *routing.Map, name string, send func(context.Context, []*pathCall[State]),
) pathQueue[State] {
	return pathQueue[State]{shards, newJobQueue(func(ctx context.Context, _ shard.ID, calls []*pathCall[State]) {
		send(ctx, calls)
		recordStep(ctx, name, calls)
		for _, call := range calls {
			call.running.Done()
		}
	})}
}

// runCalls returns once all of calls were sent and have ended. A call that other requests share may outlast ctx.
func (q pathQueue[State]) runCalls(ctx context.Context, calls []*pathCall[State]) {
	current, now := &job{ctx: ctx, trace: tracing.GetTrace(ctx)}, time.Now()
	callsByShard := map[shard.ID][]*pathCall[State]{}
	current.running.Add(len(calls))
	for _, call := range calls {
		call.job, call.queuedAt = current, now
		id := q.shards.FindID(shard.Namespace, shard.Key(call.path))
		callsByShard[id] = append(callsByShard[id], call)
	}
	for id, shardCalls := range callsByShard {
		if len(callsByShard) == 1 {
			q.queue.AddOrProcess(id, shardCalls...)
		} else {
			q.queue.Add(id, shardCalls...)
		}
	}
	current.running.Wait()
}
