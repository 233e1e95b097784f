package maintenance

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/codec"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/platform/database"
)

// The placement marker spares a start the audit of the placement. It is a hash of the conditions under which the
// last audit still holds: the node's failure domain and, if some content is confined, the destinations. There is
// no marker while content awaits space.

const placementMarkerKey = "mp"

func computePlacementMarker(domain failureDomain, confinedUnder *redundancy.Topology) core.Fingerprint {
	conditions := fmt.Appendf(nil, "%q %q %d", domain.host, domain.zone, domain.changeCount)
	conditions = append(conditions, domain.site...)
	if confinedUnder != nil {
		conditions = append(conditions, confinedUnder.FormatDestinations()...)
	}
	return sha256.Sum256(conditions)
}

// readPlacementMarker returns zero, which matches no conditions, if there is no readable marker.
func readPlacementMarker(db *pebble.DB) (marker core.Fingerprint) {
	_, _ = database.Get(db, []byte(placementMarkerKey), &marker)
	return marker
}

// updatePlacement runs update and stores the resulting marker. That needs no sync: the catalog is in the same
// database, so a crash that undoes it also makes the blobs pending again that were confirmed afterwards.
func (s *Service) updatePlacement(update func(*placementAudit) (hasChanged bool)) {
	p := &s.placement
	p.markerLock <- struct{}{}
	defer func() { <-p.markerLock }()
	if !update(p) {
		return
	}
	var marker core.Fingerprint
	if p.markedDomain != (failureDomain{}) && !p.hasNewDestinations.Load() && p.awaitedBytes.Load() == 0 {
		marker = computePlacementMarker(p.markedDomain, p.confinedUnder.Load())
	}
	// Pebble ends the process after a failed commit.
	_ = s.config.DB.Set([]byte(placementMarkerKey), codec.Encode(&marker), pebble.NoSync)
}

// restorePlacementAudit returns the current failure domain if the marker from before this start covers it.
func (s *Service) restorePlacementAudit(ctx context.Context) (audited failureDomain) {
	marker := s.placement.initialMarker
	if marker == (core.Fingerprint{}) || !s.canHaveMisplacedBlobs(s.config.Repairer.GetTopology()) {
		return failureDomain{}
	}
	s.retryAuditStep(ctx, s.config.RefreshMembers) // An old disk has old members too.
	current, topology := s.getFailureDomain(), s.config.Repairer.GetTopology()
	switch {
	case ctx.Err() != nil || s.isHostShared():
		return failureDomain{}
	case marker == computePlacementMarker(current, topology):
		s.recordConfinement(topology, 0)
	case marker != computePlacementMarker(current, nil):
		return failureDomain{}
	}
	s.finishPlacementAudit(current)
	return current
}

func (s *Service) finishPlacementAudit(audited failureDomain) {
	s.updatePlacement(func(p *placementAudit) bool {
		p.markedDomain = audited
		p.auditedDomain.Store(&audited)
		return true
	})
}
