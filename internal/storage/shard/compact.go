package shard

import (
	"bytes"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/core"
)

// A scan steps over every deleted row until Pebble compacts it away, which may be never on a node
// that has stopped writing. Replicas therefore request compactions of their primary table.

// minTombstoneCount is the number of deleted rows that is worth a compaction.
const minTombstoneCount = 4096

// compactor holds the requested span of each shard.
type compactor struct {
	wake chan struct{}

	mu    sync.Mutex
	spans map[ID]span
}

func (c *compactor) requestCompaction(id ID, bounds span) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.spans[id] = c.spans[id].extend(bounds)
	core.Notify(c.wake)
}

func (c *compactor) takeRequests() map[ID]span {
	c.mu.Lock()
	defer c.mu.Unlock()
	spans := c.spans
	c.spans = map[ID]span{}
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
			if err := s.config.DB.Compact(ctx, bounds.lower, bounds.upper, false); ctx.Err() != nil {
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
		r.store.compactor.requestCompaction(r.id, r.state.Descriptor.getSpan(r.machine.PrimaryTable, 0))
	}
}

// recordTombstones notes the rows that a finished scan of bounds has stepped over.
func (r *Reader) recordTombstones(iterator *pebble.Iterator, bounds span) {
	steps := iterator.Stats().ForwardStepCount
	count := steps[pebble.InternalIterCall] - steps[pebble.InterfaceCall]
	if count <= 0 || Table(bounds.lower[1]) != r.primaryTable {
		return
	}
	if iterator.Valid() {
		bounds.upper = append(bytes.Clone(iterator.Key()), 0)
	}
	r.tombstoneCount, r.tombstoneSpan = r.tombstoneCount+count, r.tombstoneSpan.extend(bounds)
}

// extend returns the smallest span that covers other and s, which may be the zero value.
func (s span) extend(other span) span {
	if s.lower == nil || bytes.Compare(other.lower, s.lower) < 0 {
		s.lower = other.lower
	}
	if bytes.Compare(other.upper, s.upper) > 0 {
		s.upper = other.upper
	}
	return s
}
