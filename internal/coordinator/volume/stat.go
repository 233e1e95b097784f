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
)

// Stat returns the file at path. The index has an entry for its content by then.
func (v *Volume) Stat(ctx context.Context, path core.Path) (core.File, error) {
	outcome := v.StatAll(ctx, []core.Path{path})[0]
	return outcome.File, outcome.Err
}

// StatAll is Stat for each of paths.
func (v *Volume) StatAll(ctx context.Context, paths []core.Path) []StatOutcome {
	outcomes := make([]StatOutcome, len(paths))
	valid := make([]*StatOutcome, 0, len(paths))
	for position, path := range paths {
		if outcomes[position].Err = path.Validate(); outcomes[position].Err == nil {
			outcomes[position].File.Path = path
			valid = append(valid, &outcomes[position])
		}
	}
	for batch := range slices.Chunk(valid, maxBatchLength) {
		v.resolvePaths(ctx, batch)
	}
	return outcomes
}

// resolvePaths completes outcomes, which have only their File.Path.
func (v *Volume) resolvePaths(ctx context.Context, outcomes []*StatOutcome) {
	paths := batching.Map(outcomes, func(outcome *StatOutcome) core.Path { return outcome.File.Path })
	var uncommitted []uncommittedLink
	for position, call := range v.namespace.ResolveEach(ctx, paths) {
		outcome := outcomes[position]
		outcome.File, outcome.Err = call.Response.File, call.Err
		if errors.Is(call.Err, core.ErrNotFound) {
			outcome.Err = cmp.Or(v.checkPeers(), call.Err)
		}
		if call.Err == nil && call.Response.Acquisition != nil {
			uncommitted = append(uncommitted, uncommittedLink{outcome, call.Response.Acquisition})
		}
	}
	v.completeCommits(ctx, uncommitted)
	var unrecorded []*StatOutcome
	for _, outcome := range outcomes {
		if outcome.Err == nil && !outcome.File.Path.IsHidden() && !v.deferRead(ctx, &outcome.File) {
			unrecorded = append(unrecorded, outcome)
		}
	}
	if len(unrecorded) > 0 {
		paths = batching.Map(unrecorded, func(outcome *StatOutcome) core.Path { return outcome.File.Path })
		for rank, err := range v.sendReads(ctx, paths) {
			unrecorded[rank].Err = err
		}
	}
}

// uncommittedLink is a link whose acquisition is still queued.
type uncommittedLink struct {
	*StatOutcome
	acquisition *namespace.Acquisition
}

// completeCommits lists the blobs of links that have overtaken their Commit, or whose coordinator died
// before that. Whoever sees such a link can then find the content by its hash. It sets Err after a failure.
func (v *Volume) completeCommits(ctx context.Context, links []uncommittedLink) {
	links = slices.DeleteFunc(links, func(link uncommittedLink) bool { return len(link.acquisition.Content.Replicas) == 0 })
	fingerprints := batching.Map(links, func(link uncommittedLink) core.Fingerprint { return link.File.Fingerprint })
	var unlisted []uncommittedLink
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
	acquisitions := batching.Map(unlisted, func(link uncommittedLink) index.Acquisition {
		ref := index.Ref{Fingerprint: link.File.Fingerprint, ID: link.File.Ref, Epoch: link.acquisition.Epoch}
		return index.Acquisition{Ref: ref, Sealed: link.acquisition.Content}
	})
	for position, result := range v.index.CommitAll(ctx, acquisitions) {
		unlisted[position].Err = refuseUnknown(result.Err)
	}
}
