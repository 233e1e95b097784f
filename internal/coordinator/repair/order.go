package repair

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

const (
	// A batch has at most maxBatchLength contents, and maxBatchBlockCount blocks on each source.
	maxBatchLength     = 256
	maxBatchBlockCount = 32
	// A fragment of more than maxShortBlockCount blocks takes longer to read than to find, and joins no batch.
	maxShortBlockCount = 8
)

// candidate is content that needs a repair.
type candidate struct {
	fingerprint core.Fingerprint
	tolerance   int
	refCount    int64
	// anchor is zero unless the content has short fragments on disks. All hosts append fragments in about the order
	// of their encodings, so the position of this one stands for those of the others.
	anchor       core.Location
	position     blob.Position
	fragmentSize int64
	// smallSize is nonzero for small replicas on a departing node. Those with the same keptNodeSum probably have the same
	// sources and the same target.
	smallSize   int64
	keptNodeSum core.NodeID
}

// batch holds contents that are repaired in order. If there are several, their fragments are neighbors on the
// disks and are loaded together, or they are small replicas that are copied together.
type batch struct {
	candidates []candidate
	// sourceSeed is that of content.Service.Rebuild.
	sourceSeed uint64
	// isRequested means that a node has reported the contents, and only a probe tells which fragments are lost.
	isRequested bool
}

func countCandidates(batches []batch) (count int) {
	for _, current := range batches {
		count += len(current.candidates)
	}
	return count
}

func listFingerprints(candidates []candidate) []core.Fingerprint {
	return batching.Map(candidates, func(current candidate) core.Fingerprint { return current.fingerprint })
}

func (r *Repairer) newCandidate(
	topology *redundancy.Topology, fingerprint core.Fingerprint, entry *index.Entry, departing []core.NodeID,
) candidate {
	stored := entry.ToContent(fingerprint)
	added := candidate{fingerprint: fingerprint, refCount: entry.RefCount}
	added.tolerance = redundancy.PredictProbe(topology, stored).CountToleratedFailures(topology)
	if encoding := stored.Encoding; encoding != nil && r.config.Content.IsOnDisks(stored.Size) {
		added.fragmentSize = encoding.StoredSize / int64(encoding.Scheme.DataCount)
		if added.fragmentSize <= maxShortBlockCount*int64(r.config.BlockSize) {
			added.anchor = r.chooseAnchor(encoding.Fragments, departing)
		}
	}
	return added
}

func (r *Repairer) orderCandidates(ctx context.Context, candidates []candidate) []batch {
	r.fetchPositions(ctx, candidates)
	return groupIntoBatches(candidates, maxBatchBlockCount*int64(r.config.BlockSize))
}

// chooseAnchor prefers a fragment that will be copied. Otherwise the lowest node makes the choice the same for
// most contents.
func (r *Repairer) chooseAnchor(fragments []core.Location, departing []core.NodeID) (anchor core.Location) {
	for _, fragment := range fragments {
		switch {
		case !r.config.Content.Peers.GetStatus(fragment.Node).IsResponsive():
		case slices.Contains(departing, fragment.Node):
			return fragment
		case anchor.Node == 0 || fragment.Node < anchor.Node:
			anchor = fragment
		}
	}
	return anchor
}

// fetchPositions leaves those that it cannot get zero, which costs only seeks.
func (r *Repairer) fetchPositions(ctx context.Context, candidates []candidate) {
	byNode := map[core.NodeID][]*candidate{}
	for index := range candidates {
		if node := candidates[index].anchor.Node; node != 0 {
			byNode[node] = append(byNode[node], &candidates[index])
		}
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, node := range slices.Sorted(maps.Keys(byNode)) {
		calls.Go(func() {
			var keys []blob.Key
			for _, current := range byNode[node] {
				keys = append(keys, blob.Key{Fingerprint: current.fingerprint, ID: current.anchor.Blob})
			}
			for index, position := range r.config.Content.FetchPositions(ctx, node, keys) {
				byNode[node][index].position = position
			}
		})
	}
}

// groupIntoBatches puts neighbors in one extent into batches of at most maxBytes on each source, and small replicas into
// batches of one block. It returns first the batches with the least redundancy left, and of those the ones with the most
// referenced content. The others are in random order, which spreads the reads over all hosts and disks.
func groupIntoBatches(candidates []candidate, maxBytes int64) []batch {
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(a.tolerance-b.tolerance, cmp.Compare(a.anchor.Node, b.anchor.Node),
			a.position.Compare(b.position), cmp.Compare(min(a.smallSize, 1), min(b.smallSize, 1)),
			cmp.Compare(a.keptNodeSum, b.keptNodeSum), bytes.Compare(a.fingerprint[:], b.fingerprint[:]))
	})
	var batches []batch
	for len(candidates) > 0 {
		length, size := 1, candidates[0].getWeight()
		for ; length < min(len(candidates), maxBatchLength) && candidates[0].canJoin(candidates[length]); length++ {
			if size += candidates[length].getWeight(); size > maxBytes {
				break
			}
		}
		batches = append(batches, batch{candidates: candidates[:length], sourceSeed: rand.Uint64()})
		candidates = candidates[length:]
	}
	slices.SortFunc(batches, func(a, b batch) int {
		return cmp.Or(
			a.candidates[0].tolerance-b.candidates[0].tolerance,
			cmp.Compare(b.getMaxRefCount(), a.getMaxRefCount()),
			cmp.Compare(a.sourceSeed, b.sourceSeed),
		)
	})
	return batches
}

// getWeight returns the share of c in the maxBytes of groupIntoBatches.
func (c candidate) getWeight() int64 { return c.fragmentSize + c.smallSize*maxBatchBlockCount }

func (c candidate) canJoin(other candidate) bool {
	other.position.Offset = c.position.Offset
	isInSameExtent := c.position.Extent != 0 && c.anchor.Node == other.anchor.Node && c.position == other.position
	return (isInSameExtent || c.smallSize > 0 && other.smallSize > 0) && c.tolerance == other.tolerance
}

func (b batch) getMaxRefCount() (refCount int64) {
	for index := range b.candidates {
		refCount = max(refCount, b.candidates[index].refCount)
	}
	return refCount
}

// prefetchBatch has the hosts load the fragments that the repairs of upcoming will read.
func (r *Repairer) prefetchBatch(ctx context.Context, upcoming batch) {
	if len(upcoming.candidates) == 1 || upcoming.candidates[0].smallSize > 0 || r.isPassFailing.Load() {
		return
	}
	fingerprints := listFingerprints(upcoming.candidates)
	var contents []core.Content
	for position, answer := range r.index.LookupEach(ctx, fingerprints) {
		if answer.Err == nil && answer.Entry.Encoding != nil {
			contents = append(contents, answer.Entry.ToContent(fingerprints[position]))
		}
	}
	// The first content stands for all. If its disk has returned, nothing is loaded.
	var damaged []core.NodeID
	if upcoming.isRequested && len(contents) > 0 {
		damaged = core.ListNodes(r.probeBlobs(ctx, contents[0], false).SelectLocations(core.Missing))
	}
	departing := r.listDepartures()
	r.config.Content.PrefetchSources(ctx, contents, slices.Concat(departing.lost, departing.draining), damaged, upcoming.sourceSeed)
}
