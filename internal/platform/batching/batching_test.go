package batching

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type startedBatch struct {
	start time.Duration
	items []int
}

// runQueue lets each batch take as many milliseconds as its first item says.
func runQueue(
	t *testing.T, minRunningItems int, addItems func(add func(key string, items ...int)),
) (batches []startedBatch) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		start := time.Now()
		queue := &Queue[string, int]{
			MaxRunningCount: 1, MinRunningItems: minRunningItems, MaxLength: 3,
			GetStallTimeout: func(string) time.Duration { return 50 * time.Millisecond },
			Process: func(_ string, items []int) {
				mu.Lock()
				batches = append(batches, startedBatch{time.Since(start), items})
				mu.Unlock()
				time.Sleep(time.Duration(items[0]) * time.Millisecond)
			},
		}
		addItems(func(key string, items ...int) {
			queue.Add(key, items...)
			synctest.Wait()
		})
		time.Sleep(time.Hour)
		queue.mu.Lock()
		defer queue.mu.Unlock()
		require.Empty(t, queue.lanes)
	})
	return batches
}

func TestItemsThatArriveDuringABatchShareTheNext(t *testing.T) {
	batches := runQueue(t, 0, func(add func(string, ...int)) {
		for _, item := range []int{10, 20, 1, 2, 3} {
			add("a", item)
		}
		add("b", 4)
	})
	require.Equal(t, []startedBatch{
		{0, []int{10}}, {0, []int{4}}, {10 * time.Millisecond, []int{20, 1, 2}}, {30 * time.Millisecond, []int{3}},
	}, batches)
}

func TestItemsWaitOnlyWhileMinRunningItemsRun(t *testing.T) {
	batches := runQueue(t, 2, func(add func(string, ...int)) {
		for _, item := range []int{10, 15, 20, 1, 2, 3} {
			add("a", item)
		}
	})
	// At 15 ms three items are running, so the second worker exits instead of taking the last item.
	require.Equal(t, []startedBatch{
		{0, []int{10}}, {0, []int{15}}, {10 * time.Millisecond, []int{20, 1, 2}}, {30 * time.Millisecond, []int{3}},
	}, batches)
}

func TestCallerProcessesItsItemsOnlyWhileTheLaneHasCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		batches, start := make(chan startedBatch, 3), time.Now()
		queue := &Queue[string, int]{
			MaxRunningCount: 1, MaxLength: 3, GetStallTimeout: func(string) time.Duration { return time.Hour },
			Process: func(_ string, items []int) {
				batches <- startedBatch{time.Since(start), items}
				time.Sleep(time.Second)
			},
		}
		time.AfterFunc(time.Millisecond, func() {
			queue.AddOrProcess("a", 2)
			queue.AddOrProcess("a", 3)
		})
		queue.AddOrProcess("a", 1)
		require.Equal(t, time.Second, time.Since(start), "the caller processes one batch")
		require.Equal(t, startedBatch{0, []int{1}}, <-batches)
		require.Equal(t, startedBatch{time.Second, []int{2, 3}}, <-batches)
		time.Sleep(time.Minute)
		queue.AddOrProcess("a", 4)
		require.Empty(t, queue.lanes)
	})
}

func TestStalledBatchDelaysItsKeyOnlyOnce(t *testing.T) {
	batches := runQueue(t, 0, func(add func(string, ...int)) {
		add("a", 10_000)
		add("a", 1)
		time.Sleep(time.Second)
		add("a", 2)
	})
	require.Equal(t, []startedBatch{{0, []int{10_000}}, {50 * time.Millisecond, []int{1}}, {time.Second, []int{2}}},
		batches)
}

func TestSplitBySize(t *testing.T) {
	parts := SplitBySize([]int64{9, 2, 3, 1, 7, 0, 5}, 5, func(item int64) int64 { return item })
	require.Equal(t, [][]int64{{9}, {2, 3}, {1}, {7}, {0, 5}}, slices.Collect(parts))
}

func TestProcessAllBoundsItsConcurrency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		ProcessAll(slices.Repeat([]time.Duration{time.Second}, 7), 3, time.Sleep)
		require.Equal(t, 3*time.Second, time.Since(start))
	})
}
