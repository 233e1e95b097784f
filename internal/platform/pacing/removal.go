package pacing

import (
	"context"
	"iter"
	"slices"
	"time"
)

const (
	// removalChunkLength keeps the log entry of a chunk about as short as a small save.
	removalChunkLength = 64
	// maxRemovalDelay bounds the pacing of one batch, so that many concurrent ones end before their clients' timeouts.
	maxRemovalDelay = 10 * time.Second
)

// removalPolicy counts the paths that a node deletes in batches, and the index entries that it reclaims.
// See journal/bulk-deletes.md.
var removalPolicy = Policy{MinRate: 500, FullRate: 100_000, AgedRate: 1000, AgingDelay: time.Minute}

// PaceRemovals yields items in order. While the node serves small requests, it yields a large batch in chunks, at the
// rate of pacer. Releases, acknowledgements and the erasure of blobs follow at that rate.
func PaceRemovals[Item any](ctx context.Context, pacer *Pacer, items []Item) iter.Seq[[]Item] {
	return func(yield func([]Item) bool) {
		if len(items) <= removalChunkLength || !pacer.congestion.hasRecentRequest() {
			yield(items)
			return
		}
		ctx, cancel := context.WithTimeout(ctx, maxRemovalDelay)
		defer cancel()
		for chunk := range slices.Chunk(items, removalChunkLength) {
			_, _ = pacer.ScheduleBatch(ctx, Batch{Count: 1, Size: len(chunk)}) // After the timeout, nothing waits.
			if !yield(chunk) {
				return
			}
		}
	}
}
