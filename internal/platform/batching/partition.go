package batching

import (
	"sync"
)

// ProcessPartitions passes the items whose index isSelected accepts to processSelected, and the others to processOthers.
// The two run concurrently, are not called without items, and may modify the items.
func ProcessPartitions[Item any](items []Item, isSelected func(index int) bool, processSelected, processOthers func([]Item)) {
	var selectedIndexes, otherIndexes []int
	for index := range items {
		if isSelected(index) {
			selectedIndexes = append(selectedIndexes, index)
		} else {
			otherIndexes = append(otherIndexes, index)
		}
	}
	processIndexes := func(indexes []int, process func([]Item)) {
		if len(indexes) == 0 {
			return
		}
		if len(indexes) == len(items) {
			process(items)
			return
		}
		partition := Map(indexes, func(index int) Item { return items[index] })
		process(partition)
		for itemIndex, index := range indexes {
			items[index] = partition[itemIndex]
		}
	}
	var running sync.WaitGroup
	if len(selectedIndexes) > 0 {
		running.Go(func() { processIndexes(selectedIndexes, processSelected) })
	}
	processIndexes(otherIndexes, processOthers)
	running.Wait()
}
