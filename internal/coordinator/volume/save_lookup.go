package volume

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wutong-build/dedupvol/internal/coordinator/repair"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/service/index"
)

// The steps in this file decide whether a save can do without its bytes. They change no path.

func (s *save) lookUpEntry(ctx context.Context) (step, error) {
	fingerprint := s.claim.Fingerprint
	if fingerprint == core.EmptyFingerprint {
		return s.acceptEntry(index.Entry{LinkEpoch: s.epochs.Now()}, nil)
	}
	cached, _ := s.entries.Get(fingerprint)
	// A forced recovery may have lost the entry although its epoch is recent.
	if s.runCounts[stepLookUp] == 1 && s.config.Watermark.IsRecent(cached.LinkEpoch) && !s.config.IsReclaimSuspended() {
		return s.acceptEntry(cached, nil)
	}
	found, err := s.index.FindOrClaim(ctx, s.claim)
	switch {
	case err != nil:
		return 0, err
	case found != nil:
		return s.acceptEntry(*found, nil)
	case s.source == bytesInBody || s.source == bytesStaged:
		return s.handleMiss(), nil
	}
	// The miss may come from a deposed leader. With a body that costs only an upload, but this save
	// reports it to a client.
	return stepRefresh, nil
}

func (s *save) handleMiss() step {
	if s.source == bytesStaged {
		return stepSeal
	}
	return notStored
}

// acceptEntry continues from an answer of the index.
func (s *save) acceptEntry(entry index.Entry, err error) (step, error) {
	s.entry = entry
	switch {
	case errors.Is(err, core.ErrContentMissing):
		return s.handleMiss(), nil
	case err != nil:
		return 0, err
	case s.size != core.UnknownSize && s.size != entry.Size:
		return 0, fmt.Errorf("%w: declared size %d, but the content with SHA-256 %s has %d bytes",
			core.ErrSizeMismatch, s.size, s.claim.Fingerprint, entry.Size)
	case entry.Size == 0:
		return stepLink, nil
	case s.next != stepRenew && !s.config.Watermark.IsRecent(entry.LinkEpoch):
		return stepRenew, nil
	}
	return stepProbe, nil
}

func (s *save) renewEntry(ctx context.Context) (step, error) {
	coverage.Mark("save renewed an entry")
	entry, err := s.index.RenewEntry(ctx, s.claim.Fingerprint)
	if errors.Is(err, core.ErrContentMissing) {
		return stepLookUp, nil // to take the claim
	}
	return s.acceptEntry(entry, refuseUnknown(err))
}

func (s *save) probeBlobs(ctx context.Context) redundancy.ProbeResult {
	return repair.ProbeDurability(ctx, s.config.Content, s.entry.ToContent(s.claim.Fingerprint))
}

// confirmReplicas precedes the link, because that is a write too: it may replace a good file, and is
// acknowledged as surviving the loss of any host.
func (s *save) confirmReplicas(ctx context.Context) (step, error) {
	probed := s.probeBlobs(ctx)
	if probed.IsDurable(s.config.Members) {
		s.confirmed = probed.SelectLocations(core.Present)
		return stepLink, nil
	}
	switch current, err := s.refreshEntry(ctx, s.claim.Fingerprint); {
	case errors.Is(err, core.ErrContentMissing):
		return stepLookUp, nil // to take the claim
	case err != nil || !slices.Equal(current.ListLocations(), s.entry.ListLocations()):
		return s.acceptEntry(current, err)
	case s.source == bytesStaged:
		coverage.Mark("duplicate upload healed its content")
		return stepSeal, nil
	case probed.CombinePresence() != core.Present && s.source != bytesUnavailable:
		return unconfirmed, nil
	}
	return stepRepair, nil
}

// awaitRepair also tells lost content from unreachable content.
func (s *save) awaitRepair(ctx context.Context) (step, error) {
	coverage.Mark("link waited for a repair")
	repaired, err := s.index.AwaitRepair(ctx, s.claim.Fingerprint)
	if err == nil {
		s.entry.Replicas, s.entry.Encoding = repaired.Replicas, repaired.Encoding
		if s.runCounts[stepRepair] == 1 && !s.config.Watermark.IsRecent(s.entry.LinkEpoch) { // the copy took long
			return stepRenew, nil
		}
		return stepProbe, nil // the repair is shared, so its confirmations may predate this save
	}
	if !errors.Is(err, core.ErrContentMissing) {
		return 0, refuseUnknown(err)
	}
	// The repair is shared and may predate this save, so it may have tried replicas that were replaced.
	current, err := s.refreshEntry(ctx, s.claim.Fingerprint)
	isUnchanged := err == nil && slices.Equal(current.ListLocations(), s.entry.ListLocations())
	if isUnchanged && s.probeBlobs(ctx).CombinePresence() != core.Present {
		return notStored, nil
	}
	return s.acceptEntry(current, err)
}
