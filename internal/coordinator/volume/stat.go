package volume

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
)

// Stat returns the file at path. The index has an entry for its content by then.
func (v *Volume) Stat(ctx context.Context, path core.Path) (core.File, error) {
	outcome := v.StatAll(ctx, []core.Path{path})[0]
	return outcome.File, outcome.Err
}

// StatAll is Stat for each of paths.
func (v *Volume) StatAll(ctx context.Context, paths []core.Path) []StatOutcome {
	return v.statPaths(ctx, paths, 1)
}

// statPaths is StatAll for a caller that holds memoryFactor copies of the attributes.
func (v *Volume) statPaths(ctx context.Context, paths []core.Path, memoryFactor int64) []StatOutcome {
	outcomes := make([]StatOutcome, len(paths))
	calls := make([]*pathCall[resolution], 0, len(paths))
	for position, path := range paths {
		if outcomes[position].Err = path.Validate(); outcomes[position].Err == nil {
			calls = append(calls, &pathCall[resolution]{
				path: path, state: resolution{StatOutcome: &outcomes[position]},
			})
		}
	}
	v.resolvePaths(ctx, calls, memoryFactor)
	for batch := range slices.Chunk(calls, maxBatchLength) {
		links := batching.Map(batch, func(call *pathCall[resolution]) resolution { return call.state })
		v.completeCommits(ctx, links)
		v.recordReads(ctx, links)
	}
	return outcomes
}

// resolution is the outcome of a path, and the acquisition of its link if that is still queued.
type resolution struct {
	*StatOutcome
	acquisition *namespace.Acquisition
	// isBounded makes attributes above maxUnreservedMemory fail with core.ErrTooLarge.
	isBounded bool
}

func (v *Volume) sendResolutions(ctx context.Context, calls []*pathCall[resolution]) {
	queries := make([]namespace.ResolveCall, len(calls))
	for position, call := range calls {
		if queries[position].Key = shard.Key(call.path); call.state.isBounded {
			queries[position].Request.MaxMemory = maxUnreservedMemory
		}
	}
	v.namespace.ResolveEach(ctx, queries)
	for position, answer := range queries {
		link := &calls[position].state
		link.File, link.acquisition, link.Err = answer.Response.File, answer.Response.Acquisition, answer.Err
		if errors.Is(answer.Err, core.ErrNotFound) {
			link.Err = cmp.Or(v.checkPeers(), answer.Err)
		}
	}
}

// recordReads is RecordRead for each of links that belongs to a user.
func (v *Volume) recordReads(ctx context.Context, links []resolution) {
	var unrecorded []resolution
	for _, link := range links {
		if link.Err == nil && !link.File.Path.IsHidden() && v.needsReadRecord(ctx, &link.File) {
			unrecorded = append(unrecorded, link)
		}
	}
	if len(unrecorded) > 0 {
		paths := batching.Map(unrecorded, func(link resolution) core.Path { return link.File.Path })
		for resultIndex, err := range v.sendReads(ctx, paths) {
			unrecorded[resultIndex].Err = err
		}
	}
}

// completeCommits lists the blobs of links that have overtaken their Commit, or whose coordinator died
// before that. Whoever sees such a link can then find the content by its hash. It sets Err after a failure.
func (v *Volume) completeCommits(ctx context.Context, resolved []resolution) {
	var links []resolution
	for _, link := range resolved {
		if link.Err == nil && link.acquisition != nil && len(link.acquisition.Content.Replicas) > 0 {
			links = append(links, link)
		}
	}
	if len(links) == 0 {
		return
	}
	fingerprints := batching.Map(links, func(link resolution) core.Fingerprint { return link.File.Fingerprint })
	var unlisted []resolution
	for position, found := range v.findEntries(ctx, fingerprints) {
		switch link := links[position]; {
		case found.Err != nil && !errors.Is(found.Err, core.ErrContentMissing):
			link.Err = found.Err
		case !slices.Contains(found.Entry.Replicas, link.acquisition.Content.Replicas[0]):
			coverage.Mark("read completed a commit")
			v.entries.Remove(link.File.Fingerprint)
			unlisted = append(unlisted, link)
		}
	}
	acquisitions := batching.Map(unlisted, func(link resolution) index.Acquisition {
		ref := index.Ref{Fingerprint: link.File.Fingerprint, ID: link.File.Ref, Epoch: link.acquisition.Epoch}
		return index.Acquisition{Ref: ref, Sealed: link.acquisition.Content}
	})
	for position, result := range v.index.CommitAll(ctx, acquisitions) {
		unlisted[position].Err = refuseUnknown(result.Err)
	}
}
