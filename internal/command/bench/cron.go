package bench

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

// agent is a build job with one connection of its own, which its first request opens.
type agent struct {
	// mutex makes a save wait for the connection. The wait counts as latency.
	mutex sync.Mutex
	store Store
}

func (a *agent) saveFile(ctx context.Context, r *run, f file) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.store.putFile(ctx, r.formatPath(f), r.generator.openContent(f))
}

// runCron divides r.Count saves among r.Clients agents, at random times within r.Duration.
func runCron(ctx context.Context, r *run) error {
	agents := make([]agent, r.Clients)
	for index := range agents {
		store, err := r.store.cloneForEndpoint(index)
		if err != nil {
			return err
		}
		defer store.closeConnections()
		agents[index].store = store
	}
	return r.withPool(ctx, r.Count, r.getFixedSize, func(drawFile func() file) error {
		operations := generateOperations(r.Count, func(index int) operation {
			o := r.chooseSave(drawFile, r.getFixedSize, enqueueAfter(agents[index%len(agents)].saveFile, &r.stored))
			o.offset = time.Duration(r.random.Int64N(int64(r.Duration)))
			o.file.pipeline = r.choosePipeline()
			return o
		})
		return r.runOpenLoop(ctx, slices.Values(slices.SortedFunc(operations, compareOffsets)))
	})
}

// choosePipeline returns pipeline 1 half of the time.
func (r *run) choosePipeline() int {
	if r.random.IntN(2) == 0 {
		return 1
	}
	return 2 + r.random.IntN(pipelineCount)
}

func compareOffsets(a, b operation) int { return cmp.Compare(a.offset, b.offset) }
