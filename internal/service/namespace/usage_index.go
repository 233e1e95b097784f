package namespace

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// The leader of a shard divides its links into blocks, and keeps their sums in memory. The usage of any prefix
// is the sum of the blocks inside it, plus a scan of the two at its ends. A command updates one block.
//
// Nothing is stored, so nothing can drift: a new leader, and one whose range has changed, reads its links once,
// after the first query. Until then it answers by scanning.

const resizeInterval = time.Second

// usageIndexes holds the usageIndex of each shard that the node leads.
type usageIndexes struct{ byShard sync.Map }

type usageIndex struct {
	// requested receives a value when a query finds no current blocks.
	requested chan struct{}

	mu sync.Mutex
	// blocks cover the range of the descriptor that has generation. They are nil before the first scan.
	blocks      []block
	generation  uint64
	needsResize bool
	// While isUpdating, changes holds what commands have done since the snapshot from which new blocks are made.
	isUpdating bool
	changes    []usageChange
}

type usageChange struct {
	key   shard.Key
	delta summary
}

// withIndex runs use under the lock of the shard's index, if it has one.
func (u *usageIndexes) withIndex(reader *fsm.Reader, use func(*usageIndex)) {
	if found, isLeading := u.byShard.Load(reader.Descriptor().ID); isLeading {
		index := found.(*usageIndex)
		index.mu.Lock()
		defer index.mu.Unlock()
		use(index)
	}
}

// recordChange must be called for every link that enters or leaves linkTable or trashTable.
func (u *usageIndexes) recordChange(tx *fsm.Transaction, file *core.File, summarize func(*core.File) summary) {
	u.withIndex(&tx.Reader, func(index *usageIndex) {
		change := usageChange{shard.Key(file.Path), summarize(file)}
		if index.isUpdating {
			index.changes = append(index.changes, change)
		}
		if index.isCurrent(tx.Descriptor()) {
			index.applyChange(change)
		}
	})
}

// getBlocks returns consecutive blocks that cover exactly the shard's part of keys.
func (u *usageIndexes) getBlocks(reader *fsm.Reader, keys keyRange) []block {
	keys.end = min(keys.end, getShardEnd(reader))
	var inner []block
	u.withIndex(reader, func(index *usageIndex) {
		blocks := index.blocks
		first := sort.Search(len(blocks), func(position int) bool { return blocks[position].start >= keys.start })
		if !index.isCurrent(reader.Descriptor()) {
			core.Notify(index.requested)
		} else if end := index.findBlock(keys.end); first < end {
			inner = slices.Clone(blocks[first:end])
		}
	})
	if len(inner) == 0 {
		return scanBlocks(reader, keys)
	}
	coverage.Mark("usage read from blocks")
	head, tail := keyRange{keys.start, inner[0].start}, keyRange{inner[len(inner)-1].end, keys.end}
	return slices.Concat(scanBlocks(reader, head), inner, scanBlocks(reader, tail))
}

// maintainIndex is the task that builds the shard's index and keeps its blocks small.
func (u *usageIndexes) maintainIndex(ctx context.Context, leader *multiraft.Leader) {
	id, index := leader.GetStatus().Descriptor.ID, &usageIndex{requested: make(chan struct{}, 1)}
	u.byShard.Store(id, index)
	defer u.byShard.CompareAndDelete(id, index)
	// The first delay leaves the CPU to the requests that have waited for this leader.
	for core.Sleep(ctx, resizeInterval) {
		changed := leader.Changed()
		if !index.isResizeDue(new(leader.GetStatus().Descriptor)) {
			select {
			case <-index.requested:
			case <-changed:
				continue
			case <-ctx.Done():
				return
			}
		}
		leader.LogFailure(ctx, "update the usage index", index.updateBlocks(ctx, leader))
	}
}

func (x *usageIndex) isResizeDue(descriptor *shard.Descriptor) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.needsResize && x.isCurrent(descriptor)
}

// updateBlocks scans without the lock, so that it delays no command.
func (x *usageIndex) updateBlocks(ctx context.Context, leader *multiraft.Leader) error {
	var next usageIndex
	err := leader.ReadSnapshot(ctx, func() {
		x.mu.Lock()
		defer x.mu.Unlock()
		next.blocks, next.generation, x.isUpdating = slices.Clone(x.blocks), x.generation, true
	}, func(reader *fsm.Reader) {
		if descriptor := reader.Descriptor(); next.isCurrent(descriptor) {
			next.blocks = resizeBlocks(reader, next.blocks)
		} else {
			next.blocks = scanBlocks(reader, keyRange{descriptor.Start, getShardEnd(reader)})
			next.generation = descriptor.Generation
		}
	})
	x.mu.Lock()
	defer x.mu.Unlock()
	if err == nil {
		x.blocks, x.generation, x.needsResize = next.blocks, next.generation, false
		for _, change := range x.changes {
			x.applyChange(change)
		}
	}
	x.isUpdating, x.changes = false, nil
	return err
}

// The remaining methods require mu.

func (x *usageIndex) isCurrent(descriptor *shard.Descriptor) bool {
	return x.blocks != nil && x.generation == descriptor.Generation
}

// findBlock returns the position of the first block that ends above key.
func (x *usageIndex) findBlock(key shard.Key) int {
	return sort.Search(len(x.blocks), func(position int) bool { return x.blocks[position].end > key })
}

// applyChange ignores a key that a merge has added. The blocks are not current then.
func (x *usageIndex) applyChange(change usageChange) {
	if position := x.findBlock(change.key); position < len(x.blocks) {
		changed := &x.blocks[position]
		changed.addSummary(change.delta)
		x.needsResize = x.needsResize || changed.rowCount > maxBlockRowCount || changed.rowCount == 0
	}
}
