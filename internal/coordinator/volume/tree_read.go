package volume

import (
	"context"
	"io"
	"iter"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/admission"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
)

// The small files of a directory were usually saved in one request, and so sealed on the same hosts. A read of many
// therefore looks up only samples, and asks the host of each for its neighbors (journal/tree-reads.md).
const (
	// neighborCount is the number of consecutive members for each sample.
	neighborCount = 64
	// Another round takes its samples among the remaining members, if the last has found one in minYieldDivisor. A miss
	// costs about that share of a lookup.
	maxNeighborRounds = 3
	minYieldDivisor   = 5
	minNeighborCount  = 4
)

// OpenMember reads stored content by its hash. Something must keep it, or the result may be core.ErrContentMissing.
func (v *Volume) OpenMember(ctx context.Context, fingerprint core.Fingerprint, selected Range) (io.ReadCloser, error) {
	return v.openContent(ctx, fingerprint, selected)
}

// ReadMembers is GetAll for contents as OpenMember reads them. They should be in the order of their tree.
func (v *Volume) ReadMembers(ctx context.Context, members []Member, acceptsZstd bool) iter.Seq2[int, ReadOutcome] {
	return func(yield func(int, ReadOutcome) bool) {
		reads := make([]*batchRead, len(members))
		for position, member := range members {
			reads[position] = &batchRead{position: position, needsContent: member.Size > 0}
			reads[position].File = core.File{Fingerprint: member.Fingerprint, Size: member.Size}
		}
		memory := admission.NewReservation(ctx)
		defer memory.Release()
		readsNeighbors := len(reads) >= minNeighborCount && memory.TryGrow(windowMemoryFactor*maxWindowSize)
		for window := range batching.SplitBySize(reads, maxWindowSize, v.getBufferedSize) {
			if readsNeighbors {
				v.fetchFromNeighbors(ctx, window, acceptsZstd)
			}
			for position, outcome := range v.yieldReads(ctx, &GetAllRequest{AcceptsZstd: acceptsZstd}, func() []*batchRead { return window }) {
				if !yield(position, outcome) {
					return
				}
			}
		}
	}
}

// fetchFromNeighbors completes some of reads. It reports no error, since the others are then read as usual.
func (v *Volume) fetchFromNeighbors(ctx context.Context, reads []*batchRead, acceptsZstd bool) {
	isComplete := func(read *batchRead) bool { return v.getBufferedSize(read) == 0 }
	pending := slices.DeleteFunc(slices.Clone(reads), isComplete)
	for round := 0; round < maxNeighborRounds && len(pending) >= minNeighborCount; round++ {
		contents := batching.Map(pending, func(read *batchRead) core.Content {
			return core.Content{Fingerprint: read.File.Fingerprint, Size: read.File.Size}
		})
		for index, found := range v.config.Content.FindSmall(ctx, contents, v.guessHosts(ctx, contents)) {
			if read := pending[index]; acceptsZstd && found.Frames != nil {
				read.Data, read.IsZstd, read.needsContent = found.Frames, true, false
			} else if found.Data != nil {
				read.Data, read.needsContent = found.Data, false
			}
		}
		if pending = slices.DeleteFunc(pending, isComplete); (len(contents)-len(pending))*minYieldDivisor < len(contents) {
			return
		}
	}
}

// guessHosts returns a host for each of contents, or zero. It prefers one that it has chosen already, which saves a call.
func (v *Volume) guessHosts(ctx context.Context, contents []core.Content) (hosts []core.NodeID) {
	runs := slices.Collect(slices.Chunk(contents, neighborCount))
	samples := batching.Map(runs, func(run []core.Content) core.Fingerprint { return run[len(run)/2].Fingerprint })
	var host core.NodeID
	for index, found := range v.findEntries(ctx, samples) {
		if !slices.ContainsFunc(found.Entry.Replicas, func(replica core.Location) bool { return replica.Node == host }) {
			host, _ = v.config.Content.NewReadSelector(found.Entry.Replicas)(nil)
		}
		hosts = append(hosts, slices.Repeat([]core.NodeID{host}, len(runs[index]))...)
	}
	return hosts
}
