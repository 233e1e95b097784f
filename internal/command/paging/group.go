package paging

import (
	"iter"

	"github.com/wutong-build/dedupvol/client"
)

// maxGroupSize spreads the reading and hashing of a tree over the workers.
const maxGroupSize = 4 << 20

// GroupBySize yields consecutive small items together, which then share a namespace shard, and each large one alone.
func GroupBySize[Item any](items iter.Seq2[Item, error], getSize func(Item) int64) iter.Seq2[[]Item, error] {
	return func(yield func([]Item, error) bool) {
		var group []Item
		var groupSize int64
		for item, err := range items {
			if err != nil {
				yield(nil, err)
				return
			}
			if getSize(item) > client.MaxBatchFileSize {
				if !yield([]Item{item}, nil) {
					return
				}
				continue
			}
			group, groupSize = append(group, item), groupSize+getSize(item)
			if len(group) == client.MaxBatchLength || groupSize >= maxGroupSize {
				if !yield(group, nil) {
					return
				}
				group, groupSize = nil, 0
			}
		}
		if len(group) > 0 {
			yield(group, nil)
		}
	}
}
