package batching

import (
	"iter"
	"sync"
	"sync/atomic"
)

// SplitBySize yields consecutive parts of items whose sizes add up to at most maxSize. A larger item is a part of its
// own.
func SplitBySize[Item any](items []Item, maxSize int64, getSize func(Item) int64) iter.Seq[[]Item] {
	return func(yield func([]Item) bool) {
		start, size := 0, int64(0)
		for index, item := range items {
			itemSize := getSize(item)
			if size += itemSize; size > maxSize && index > start {
				if !yield(items[start:index:index]) {
					return
				}
				start, size = index, itemSize
			}
		}
		if start < len(items) {
			yield(items[start:])
		}
	}
}

// ProcessAll runs process for each of items, on the caller's goroutine and at most maxConcurrency-1 others.
func ProcessAll[Item any](items []Item, maxConcurrency int, process func(Item)) {
	var takenCount atomic.Int64
	runWorker := func() {
		for count := takenCount.Add(1); count <= int64(len(items)); count = takenCount.Add(1) {
			process(items[count-1])
		}
	}
	var workers sync.WaitGroup
	for range min(len(items), maxConcurrency) - 1 {
		workers.Go(runWorker)
	}
	runWorker()
	workers.Wait()
}

// Map returns the result of convert for each of items.
func Map[Item, Result any](items []Item, convert func(Item) Result) []Result {
	results := make([]Result, len(items))
	for index, item := range items {
		results[index] = convert(item)
	}
	return results
}
