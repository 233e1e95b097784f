package volume

import (
	"context"
	"errors"

	"github.com/wutong-build/dedupvol/internal/coordinator/repair"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/core/coverage"
	"github.com/wutong-build/dedupvol/internal/core/redundancy"
	"github.com/wutong-build/dedupvol/internal/platform/batching"
	"github.com/wutong-build/dedupvol/internal/platform/tracing"
	"github.com/wutong-build/dedupvol/internal/service/content"
	"github.com/wutong-build/dedupvol/internal/service/content/probe"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// maxConcurrentWaits bounds the goroutines of one batch of waiting saves.
const maxConcurrentWaits = 64

// performStep makes the call of one step for all of saves, and schedules their next steps. A save belongs to
// another goroutine once it is scheduled.
func (v *Volume) performStep(ctx context.Context, performed lane, saves []*save) {
	getFingerprint := func(s *save) core.Fingerprint { return s.claim.Fingerprint }
	switch performed.step {
	case stepLookUp:
		v.index.RequestClaimsHedged(ctx, batching.Map(saves, (*save).buildClaim), func(indexes []int, answers []index.ClaimAnswer) {
			answered := batching.Map(indexes, func(index int) *save { return saves[index] })
			advanceSaves(ctx, v, answered, answers, (*save).acceptLookup)
		})
	case stepRefresh:
		advanceSaves(ctx, v, saves, v.confirmMisses(ctx, saves), (*save).acceptRefresh)
	case stepRenew:
		advanceSaves(ctx, v, saves, v.index.RenewEntries(ctx, batching.Map(saves, getFingerprint)),
			(*save).acceptRenewal)
	case stepProbe:
		v.probeSaves(ctx, saves, performed.verification)
	case stepRecheck:
		advanceSaves(ctx, v, saves, v.refreshEntries(ctx, batching.Map(saves, getFingerprint)), (*save).acceptRecheck)
	case stepSeal:
		uploads := batching.Map(saves, func(s *save) *content.Upload { return s.upload })
		sealed := v.config.Content.SealAll(ctx, uploads)
		if saves[0].isMember {
			addExtraReplicas(ctx, sealed)
		}
		advanceSaves(ctx, v, saves, sealed, (*save).acceptAnySeal)
	case stepLink:
		v.sendLinks(ctx, saves)
		v.joinCalls(ctx, performed.step, saves)
	case stepCommit:
		if saves[0].hedgesCommit { // alone in its lane
			v.commitHedged(ctx, saves[0])
			return
		}
		for position, result := range v.index.CommitAll(ctx, batching.Map(saves, (*save).buildAcquisition)) {
			saves[position].commit = result
			saves[position].releaseLocks(result.Outcome == index.Listed, refuseUnknown(result.Err))
		}
		v.startExtraListings(saves)
		v.joinCalls(ctx, performed.step, saves)
	default:
		batching.ProcessAll(saves, maxConcurrentWaits, func(s *save) {
			s.enterStep(s.performWait(ctx))
			recordStep(ctx, stepNames[performed.step], []*save{s})
			v.scheduleSaves([]*save{s})
		})
	}
}

// advanceSaves passes each save its answer.
func advanceSaves[Answer any](
	ctx context.Context, v *Volume, saves []*save, answers []Answer, accept func(*save, Answer) step,
) {
	if len(saves) > 0 {
		recordStep(ctx, stepNames[saves[0].next], saves)
	}
	for position, s := range saves {
		s.enterStep(accept(s, answers[position]))
	}
	v.scheduleSaves(saves)
}

// probeSaves advances the saves whose hosts have answered while others wait for a silent one.
func (v *Volume) probeSaves(ctx context.Context, saves []*save, verification probe.Verification) {
	if verification.Timeout == 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, repair.ProbeTimeout)
		defer cancel()
	}
	contents := batching.Map(saves, func(s *save) core.Content { return s.entry.ToContent(s.claim.Fingerprint) })
	for positions, results := range v.config.Content.VerifyAll(ctx, contents, redundancy.MinReplicaCount, verification) {
		probed := batching.Map(positions, func(position int) *save { return saves[position] })
		advanceSaves(ctx, v, probed, results, (*save).acceptProbe)
	}
}

// sendLinks sets the result or the error of each save.
func (v *Volume) sendLinks(ctx context.Context, saves []*save) {
	calls := batching.Map(saves, func(s *save) *namespace.LinkCall {
		s.link.Caller = s.job.ctx
		s.link.Origin = s.target.buildOrigin(s.result.Deduplicated)
		s.link.MayMiss = s.source == bytesOnRequest
		s.link.Precondition.MinSize = s.reservation.ReplacedSize
		return &s.link
	})
	for position, result := range v.namespace.LinkAll(ctx, calls) {
		s := saves[position]
		if s.err = result.Err; s.err == nil {
			s.result = newSaveResult(&result)
		}
		v.logSave(s.job.ctx, s.target.Path, &result)
	}
}

// joinCalls advances those of saves whose link and commit have both ended.
func (v *Volume) joinCalls(ctx context.Context, performed step, saves []*save) {
	recordStep(ctx, stepNames[performed], saves)
	joined := saves[:0]
	for _, s := range saves {
		if s.runningCallCount.Add(-1) == 0 {
			s.enterStep(s.acceptLink())
			joined = append(joined, s)
		}
	}
	v.scheduleSaves(joined)
}

func (s *save) performWait(ctx context.Context) step {
	switch s.next {
	case stepOffer:
		return s.sendOffer(ctx)
	case stepCommitEncoding:
		return s.acceptEncodingCommit(s.index.CommitEncoding(ctx, s.entry.ToContent(s.claim.Fingerprint), s.entry.LinkEpoch))
	case stepAwaitClaim:
		return s.acceptLookup(s.index.AwaitClaim(ctx, s.claim, s.claimAnswer))
	case stepAwaitSeal:
		return s.awaitLock(ctx)
	case stepAwaitQuota:
		tracing.GetTrace(ctx).SetReadCheck(s.job.trace.MayRead) // The lane has one job.
		reservation, err := s.config.Quotas.Reserve(ctx, s.target.buildCharge(s.size))
		if err != nil {
			return s.fail(err)
		}
		s.reservation = &reservation
		return s.afterQuota
	case stepAwaitRepair:
		return s.awaitRepair(ctx)
	default:
		_, err := s.index.AwaitRepair(ctx, s.claim.Fingerprint)
		return s.acceptListing(err)
	}
}

// awaitRepair also tells lost content from unreachable content.
func (s *save) awaitRepair(ctx context.Context) step {
	coverage.Mark("link waited for a repair")
	fingerprint := s.claim.Fingerprint
	repaired, err := s.index.AwaitRepair(ctx, fingerprint)
	if err == nil {
		return s.acceptRepair(repaired)
	}
	if s.source == bytesStaged && !s.probed.HasMaxReplicas() && ctx.Err() == nil {
		return s.healContent()
	}
	if !errors.Is(err, core.ErrContentMissing) {
		return s.fail(refuseUnknown(err))
	}
	// The repair is shared and may predate this save, so it may have tried replicas that were replaced.
	current := s.refreshEntries(ctx, []core.Fingerprint{fingerprint})[0]
	if s.isUnchanged(current) {
		probed := repair.ProbeDurability(ctx, s.config.Content, s.entry.ToContent(fingerprint))
		if probed.CombinePresence() != core.Present {
			return notStored
		}
	}
	return s.acceptEntry(current.Entry, current.Err)
}
