package volume

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

// A small duplicate sends its link while the probe runs, which saves a round trip. The link is
// speculative: it only creates a path, so it cannot replace a good file with lost content, and the save
// holds the bytes, so it can restore that content before it answers.

// canSpeculate reports whether a speculative link is allowed, and likely to succeed.
func (s *save) canSpeculate() bool {
	isDoubtful := func(replica core.Location) bool {
		member, isKnown := s.config.Members.GetMember(replica.Node)
		return !isKnown || !member.AcceptsReplicas()
	}
	// A front end takes a hidden link as proof that an upload is complete.
	isAllowed := s.source == bytesStaged && s.runCounts[stepProbe] == 1 && !s.target.Path.IsHidden()
	isWorthwhile := s.size < index.ClaimProgressBytes && s.newPaths.isExpected()
	isReplicated := len(s.entry.Replicas) >= redundancy.MinReplicaCount
	return isAllowed && isWorthwhile && isReplicated && !slices.ContainsFunc(s.entry.Replicas, isDoubtful)
}

// probeAndLink runs stepProbe and stepLink in parallel. Unless both succeed, the save continues as the
// probe decides, and ends with another link. If the speculative one has applied, that repeats its command.
func (s *save) probeAndLink(ctx context.Context) (next step, probeErr error) {
	prober := *s
	var probe sync.WaitGroup
	probe.Go(func() { next, probeErr = prober.confirmReplicas(ctx) })
	s.confirmed, s.isSpeculative = s.entry.Replicas, true
	afterLink, linkErr := s.linkStored(ctx)
	probe.Wait()
	s.entry, s.confirmed, s.isSpeculative = prober.entry, prober.confirmed, false
	switch {
	case errors.Is(linkErr, core.ErrPrecondition):
		coverage.Mark("speculative link was rejected")
		s.newPaths.recordOutcome(false)
	case linkErr != nil:
		return 0, linkErr
	case afterLink == linked && next == stepLink:
		return linked, nil
	case afterLink == linked:
		coverage.Mark("probe failed after a speculative link")
	}
	return next, probeErr
}
