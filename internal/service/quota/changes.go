package quota

import (
	"context"
	"maps"
	"slices"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
)

// maxChangedPathCount bounds a pollRequest. The prefixes of further saves are measured whole.
const maxChangedPathCount = 1024

// changeSet holds what the collector must measure again, because of the saves that have ended since the last poll.
type changeSet struct {
	paths, prefixes map[core.Path]bool
}

func newChangeSet() changeSet {
	return changeSet{paths: map[core.Path]bool{}, prefixes: map[core.Path]bool{}}
}

// recordChange requires mu.
func (g *Guard) recordChange(charge Charge) {
	if len(g.changes.paths) < maxChangedPathCount {
		g.changes.paths[charge.Path] = true
	} else {
		g.addQuotaPrefixes(g.changes.prefixes, charge.getCoveredPath())
	}
}

func (g *Guard) addQuotaPrefixes(prefixes map[core.Path]bool, path core.Path) {
	for policy := range g.listPolicies().Match(path) {
		if policy.HasQuota() {
			prefixes[policy.Prefix] = true
		}
	}
}

// addWaiterCount makes each poll exact for all quotas of charge, for as long as a save waits with it.
func (g *Guard) addWaiterCount(charge Charge, delta int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.waitersByPath.addBytes(charge.getCoveredPath(), delta)
}

// takeChanges requires mu.
func (g *Guard) takeChanges() pollRequest {
	taken := g.changes
	g.changes = newChangeSet()
	for path := range g.waitersByPath {
		g.addQuotaPrefixes(taken.prefixes, path)
	}
	return pollRequest{ExactPrefixes: slices.Sorted(maps.Keys(taken.prefixes)), ChangedPaths: slices.Sorted(maps.Keys(taken.paths))}
}

// callCollector returns an empty measurement after a failure, and keeps request for the next poll.
func (g *Guard) callCollector(ctx context.Context, request *pollRequest) (response measurement) {
	var err error
	if g.router.Endpoint().Versions().IsActive(core.Version5) {
		response, err = pollQuery.Call(ctx, g.router, fsm.Header{}, request)
	} else {
		response, err = measureQuery.Call(ctx, g.router, fsm.Header{}, &codec.Empty{})
	}
	if err == nil {
		return response
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, prefix := range request.ExactPrefixes {
		g.changes.prefixes[prefix] = true
	}
	if len(g.changes.paths)+len(request.ChangedPaths) > maxChangedPathCount {
		request.ChangedPaths = nil
		for prefix := range g.accounts {
			g.changes.prefixes[prefix] = true
		}
	}
	for _, path := range request.ChangedPaths {
		g.changes.paths[path] = true
	}
	return measurement{}
}
