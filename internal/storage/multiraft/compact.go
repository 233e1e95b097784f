package multiraft

import (
	"sync"
	"time"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// A scan steps over every deleted row until Pebble compacts it away, which may be never on a node
// that has stopped writing. Replicas therefore request compactions of their primary table.

// minTombstoneCount is the number of deleted rows that is worth a compaction.
const minTombstoneCount = 4096

// compactor holds the requested span of each shard.
type compactor struct {
	wake chan struct{}

	mu    sync.Mutex
	spans map[shard.ID]fsm.Span
}

func (c *compactor) requestCompaction(id shard.ID, bounds fsm.Span) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.spans[id] = c.spans[id].Extend(bounds)
	core.Notify(c.wake)
}

func (c *compactor) takeRequests() map[shard.ID]fsm.Span {
	c.mu.Lock()
	defer c.mu.Unlock()
	spans := c.spans
	c.spans = map[shard.ID]fsm.Span{}
	return spans
}

// runCompactions is busy at most half of the time.
func (s *Store) runCompactions() {
	for ctx := s.group.Context(); ctx.Err() == nil; {
		select {
		case <-s.compactor.wake:
		case <-ctx.Done():
			return
		}
		start := time.Now()
		for id, bounds := range s.compactor.takeRequests() {
			if err := s.config.DB.Compact(ctx, bounds.Lower, bounds.Upper, false); ctx.Err() != nil {
				return
			} else if err != nil {
				s.config.Logger.Warn("background action failed", "action", "compact deleted rows",
					"shard", id, "error", err)
			}
		}
		core.Sleep(ctx, max(time.Since(start), time.Second))
	}
}

// compactIfShrunk compacts the primary table each time that the shard has lost half of its rows,
// which rewrites at most one row for each deleted one.
func (r *replica) compactIfShrunk() {
	rowCount := r.state.Counters.Rows
	if r.peakRowCount = max(r.peakRowCount, rowCount); r.peakRowCount-rowCount >= max(rowCount, minTombstoneCount) {
		r.peakRowCount = rowCount
		r.store.compactor.requestCompaction(r.id, fsm.GetSpan(&r.state.Descriptor, r.machine.PrimaryTable, 0))
	}
}
