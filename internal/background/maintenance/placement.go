package maintenance

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/service/fence"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
)

// Each node checks that its own blobs lie apart from the other blobs of their content: a new blob
// before it is confirmed, and all of them after a change of its host or zone. No index leader therefore needs to
// witness the change.

// placementAudit is the state of those checks.
type placementAudit struct {
	// auditedDomain is the node's recorded host and zone at its last audit, or else before its start.
	auditedDomain atomic.Pointer[failureDomain]
	// hasFindings holds from an audit's first misplaced entry until the last has been repaired.
	hasFindings atomic.Bool
	// hasPendingFindings holds from a misplaced pending blob until a pass over them finds none.
	// pendingFindingCount counts those blobs in the current pass.
	hasPendingFindings  atomic.Bool
	pendingFindingCount atomic.Int64
	// confinements receives a value when content is confined under a further topology.
	confinements chan struct{}

	// confinedUnder is the topology under which content was last left dependent on one zone, for lack of a
	// destination. hasNewDestinations means that an earlier one, since the last audit began, differed.
	confinedUnder      atomic.Pointer[redundancy.Topology]
	hasNewDestinations atomic.Bool
	// awaitedBytes is the size of the largest blob that was confined for lack of space, since the last audit began.
	awaitedBytes atomic.Int64
	// isReassessing holds during the audit that follows such a change.
	isReassessing atomic.Bool

	// markerLock is held to write confinedUnder, hasNewDestinations, awaitedBytes or markedDomain. That is zero during
	// an audit.
	markerLock    chan struct{}
	markedDomain  failureDomain
	initialMarker core.Fingerprint
}

// recordConfinement takes the result of ComputeAwaitedBytes, or zero.
func (s *Service) recordConfinement(topology *redundancy.Topology, awaitedBytes int64) {
	s.updatePlacement(func(p *placementAudit) bool {
		if p.mayMoveConfined(topology) {
			p.hasNewDestinations.Store(true)
		}
		hasChanged := p.confinedUnder.Swap(topology) != topology || awaitedBytes > p.awaitedBytes.Load()
		if p.awaitedBytes.Store(max(awaitedBytes, p.awaitedBytes.Load())); hasChanged {
			core.Notify(p.confinements)
		}
		return hasChanged
	})
}

// mayMoveConfined reports whether content that was confined to its zones may have a destination in current.
func (p *placementAudit) mayMoveConfined(current *redundancy.Topology) bool {
	previous := p.confinedUnder.Load()
	hasChanged := previous != nil && previous != current && current.HasSeveralZones() &&
		(!current.HasSameDestinations(previous) || current.HasGainedSpace(previous, p.awaitedBytes.Load()))
	return hasChanged || p.hasNewDestinations.Load()
}

type failureDomain struct {
	host, zone, site string
	changeCount      uint64
}

// getFailureDomain returns the zero value until the node has joined.
func (s *Service) getFailureDomain() failureDomain {
	member, _ := s.config.Members.GetMember(s.self)
	return failureDomain{host: member.Host, zone: member.Zone, site: member.Site, changeCount: s.config.CountDomainChanges(s.self)}
}

// HasMisplacedContent reports whether local blobs may share a host or a zone with other blobs of their
// content. It holds until their repair is complete.
func (s *Service) HasMisplacedContent() bool {
	audited := *s.placement.auditedDomain.Load()
	hasMoved := audited != failureDomain{} && audited != s.getFailureDomain()
	awaitsAudit := hasMoved || s.placement.mayMoveConfined(s.config.Repairer.GetTopology()) ||
		s.placement.isReassessing.Load()
	return awaitsAudit || s.placement.hasFindings.Load() || s.placement.hasPendingFindings.Load()
}

// AwaitsZoneSpace reports whether a local blob must leave its zone, and is too large for the hosts of the others.
func (s *Service) AwaitsZoneSpace() bool { return s.placement.awaitedBytes.Load() > 0 }

// watchPlacement audits the placement when the node's recorded host or zone changes,
// and when content that depends on one zone may have got a destination in another.
func (s *Service) watchPlacement(ctx context.Context) {
	for audited := s.restorePlacementAudit(ctx); ctx.Err() == nil; {
		_, membersChanged := s.config.Members.ListMembers()
		current := s.getFailureDomain()
		topology := s.config.Repairer.GetTopology()
		if !topology.HasSeveralZones() {
			// A trim can now leave confirmed replicas in one zone, and no new blob would show that.
			s.recordConfinement(topology, 0)
		}
		mayMoveConfined := s.placement.mayMoveConfined(topology)
		if current != audited || mayMoveConfined {
			s.placement.isReassessing.Store(mayMoveConfined)
			s.updatePlacement(func(p *placementAudit) bool {
				p.confinedUnder.Store(nil)
				p.hasNewDestinations.Store(false)
				p.awaitedBytes.Store(0)
				p.markedDomain = failureDomain{}
				return true
			})
			if s.retryAuditStep(ctx, s.auditPlacement); ctx.Err() != nil {
				return
			}
			s.placement.isReassessing.Store(false)
			audited = current
			s.finishPlacementAudit(current)
		}
		select {
		case <-membersChanged:
		case <-s.placement.confinements:
		case <-ctx.Done():
		}
	}
}

// auditPlacement returns nil once no local blob belongs to a misplaced entry. It requests all repairs
// before it waits for any, so that the index leaders work in parallel.
func (s *Service) auditPlacement(ctx context.Context) error {
	if topology := s.config.Repairer.GetTopology(); !s.canHaveMisplacedBlobs(topology) {
		s.recordConfinement(topology, 0)
		s.placement.hasFindings.Store(false)
		return nil
	}
	err := s.inspectAllBlobs(ctx, false)
	if err == nil && s.placement.hasFindings.Load() {
		s.config.Logger.Warn("replicas share a host or a zone, and are being moved apart")
		err = s.inspectAllBlobs(ctx, true)
	}
	if err == nil {
		s.placement.hasFindings.Store(false)
	}
	return err
}

// canHaveMisplacedBlobs is false in one zone, unless another member has this node's host.
func (s *Service) canHaveMisplacedBlobs(topology *redundancy.Topology) bool {
	return topology.HasSeveralZones() || s.isHostShared()
}

func (s *Service) isHostShared() bool {
	members, _ := s.config.Members.ListMembers()
	host := s.getFailureDomain().host
	sharesHost := func(member core.Member) bool {
		return member.Host == host && member.ID != s.self && member.Role != core.Removed
	}
	return slices.ContainsFunc(members, sharesHost)
}

// inspectAllBlobs repeats each batch until the index has answered and, with waitsForRepairs, until
// none of its entries is misplaced.
func (s *Service) inspectAllBlobs(ctx context.Context, waitsForRepairs bool) error {
	return VisitBlobs(s.config.Blobs.Scan, func(infos []blob.Info) error {
		for delay := auditPause; core.Sleep(ctx, delay); delay = retryInterval {
			outcomes, misplaced := s.inspectBlobs(ctx, infos, s.lookUpCurrentEntries)
			hasMisplaced := len(misplaced) > 0
			if hasMisplaced {
				s.placement.hasFindings.Store(true)
			}
			needsRepeat := slices.Contains(outcomes, fence.Unknown) || waitsForRepairs && hasMisplaced
			if !needsRepeat {
				return nil
			}
		}
		return ctx.Err()
	})
}

// inspectBlobs reports whether an entry lists each of infos now, and requests the repair of those
// entries that are misplaced. If that request fails, all outcomes are fence.Unknown.
func (s *Service) inspectBlobs(
	ctx context.Context, infos []blob.Info, lookUp entryLookup,
) (outcomes []fence.Outcome, misplaced []core.Fingerprint) {
	outcomes = make([]fence.Outcome, len(infos))
	entries := lookUp(ctx, infos)
	topology := s.config.Repairer.GetTopology()
	for position, entry := range entries {
		key := infos[position].Key
		switch {
		case entry == nil:
			outcomes[position] = fence.Unknown
		case !slices.Contains(entry.ListLocations(), core.Location{Node: s.self, Blob: key.ID}):
			outcomes[position] = fence.Absent
		default:
			outcomes[position] = fence.Present
			switch content := entry.ToContent(key.Fingerprint); topology.AssessPlacement(content) {
			case redundancy.Misplaced:
				misplaced = append(misplaced, key.Fingerprint)
			case redundancy.Confined:
				s.recordConfinement(topology, topology.ComputeAwaitedBytes(content))
			}
		}
	}
	if s.index.RequestRepairs(ctx, misplaced) != nil {
		clear(outcomes)
	}
	return outcomes, misplaced
}
